package com.rubicell.dispatch.fleet;

import com.rubicell.journal.EntryHeader;
import com.rubicell.metering.ShardMap;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.RefusedAttempts;
import com.rubicell.model.dispatch.RevocationEntry;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The committed administrative state: shards, revocations, archive progress and what makes commands
 * idempotent.
 */
public final class Registry {
  private static final int MAX_FACT_COUNT = 20_000;

  private final IntArrayList shardSizes;
  private final Map<Integer, ArchiveProgress> progressBySettler = new TreeMap<>();
  private final List<String> revocationKeys;
  private final LinkedHashMap<String, Fact> factBySubject = new LinkedHashMap<>();
  private ShardMap shardMap;
  private int epoch;

  /** The latest entry about a subject, such as the ruleset from one period. */
  public record Fact(String subject, long index, Digest payloadHash) {}

  public record Snapshot(
      int epoch,
      int[] shardSizes,
      List<ArchiveProgress> archiveProgress,
      List<RulesetEntry> rulesets,
      List<String> revocationKeys,
      List<Fact> facts,
      @Since(6) ShardMap shardMap) {
    public static final Snapshot EMPTY =
        new Snapshot(1, new int[0], List.of(), List.of(), List.of(), List.of(), ShardMap.EMPTY);
  }

  public Registry(Snapshot snapshot) {
    epoch = snapshot.epoch();
    shardMap = snapshot.shardMap();
    shardSizes = new IntArrayList(snapshot.shardSizes());
    snapshot
        .archiveProgress()
        .forEach(progress -> progressBySettler.put(progress.settlerIndex(), progress));

    revocationKeys = new ArrayList<>(snapshot.revocationKeys());
    snapshot.facts().forEach(fact -> factBySubject.put(fact.subject(), fact));
  }

  public Snapshot captureSnapshot(List<RulesetEntry> rulesets) {
    return new Snapshot(
        epoch,
        copyShardSizes(),
        List.copyOf(progressBySettler.values()),
        List.copyOf(rulesets),
        List.copyOf(revocationKeys),
        List.copyOf(factBySubject.values()),
        shardMap);
  }

  /** Returns the subject of an entry whose repetition would add nothing. */
  static Optional<String> findSubject(DispatchEntry entry) {
    Optional<Object> key =
        switch (entry) {
          case RulesetEntry ruleset -> Optional.of(ruleset.effectivePeriod());
          case RulesetWithdrawal withdrawal -> Optional.of(withdrawal.effectivePeriod());
          case StatementDigest statement ->
              Optional.of(statement.period() + "/" + statement.revision());
          case MeasurementRevision revision -> Optional.of(Digest.compute(revision.encode()));
          case ArchiveProgress progress -> Optional.of(progress.settlerIndex());
          case KeyAnnouncement announcement ->
              Optional.of(announcement.signerName() + "/" + announcement.firstSeal());
          case RevocationEntry revocation -> Optional.of(revocation.getKey());
          case RefusedAttempts attempts -> Optional.of(attempts.apiIndex());
          default -> Optional.empty();
        };
    return key.map(value -> entry.getType() + "/" + value);
  }

  public Optional<Fact> findFact(DispatchEntry entry) {
    return findSubject(entry).map(factBySubject::get);
  }

  public void applyEntry(EntryHeader header, DispatchEntry entry) {
    switch (entry) {
      case Genesis genesis -> shardSizes.size(genesis.shardCount());
      case EpochChange change -> {
        epoch = change.epoch();
        discardArchiveProgress();
      }
      case ShardAddition _ -> shardSizes.add(0);
      case Enrolment enrolment ->
          enrolment.batteries().forEach(battery -> shardSizes.elements()[battery.shard()]++);
      case RulesetWithdrawal withdrawal ->
          factBySubject.remove(
              DispatchEntryType.RULESET.getNumber() + "/" + withdrawal.effectivePeriod());
      case RulesetEntry ruleset ->
          factBySubject.remove(
              DispatchEntryType.RULESET_WITHDRAWAL.getNumber() + "/" + ruleset.effectivePeriod());
      case RevocationEntry revocation -> revocationKeys.add(revocation.getKey());
      case ArchiveProgress progress ->
          progressBySettler.merge(
              progress.settlerIndex(),
              progress,
              (earlier, later) -> later.sealNumber() < earlier.sealNumber() ? earlier : later);
      default -> {}
    }
    findSubject(entry)
        .ifPresent(
            subject ->
                factBySubject.putLast(
                    subject, new Fact(subject, header.index(), header.payloadHash())));
    if (factBySubject.size() > MAX_FACT_COUNT) {
      factBySubject.pollFirstEntry();
    }
  }

  /** {@code rebalance} starts at {@code firstSecond}, and divides {@code batteryCount} equally. */
  public void applyRebalance(ShardRebalance rebalance, long firstSecond, int batteryCount) {
    int[] endIndexes = rebalance.endIndexByShard();
    shardMap = shardMap.withAssignment(new ShardMap.Assignment(firstSecond, endIndexes));
    for (int shard = 0; shard < endIndexes.length; shard++) {
      shardSizes.set(shard, batteryCount / endIndexes.length);
    }
  }

  public ShardMap getShardMap() {
    return shardMap;
  }

  /** Returns the fact of the last {@link KeyAnnouncement} of {@code signerName}. */
  public Optional<Fact> findLastAnnouncement(String signerName) {
    String prefix = DispatchEntryType.KEY_ANNOUNCEMENT.getNumber() + "/" + signerName + "/";
    return factBySubject.reversed().values().stream()
        .filter(fact -> fact.subject().startsWith(prefix))
        .findFirst();
  }

  /** Returns the periods for which the first release recorded bid and offer prices. */
  public List<Long> listPricedPeriods() {
    String prefix = DispatchEntryType.BID_OFFER_PRICES.getNumber() + "/";
    return factBySubject.keySet().stream()
        .filter(subject -> subject.startsWith(prefix))
        .map(subject -> Long.valueOf(subject.substring(prefix.length())))
        .toList();
  }

  public int getEpoch() {
    return epoch;
  }

  /** Returns the number of shards, which is 0 before the genesis entry. */
  public int getShardCount() {
    return shardSizes.size();
  }

  /** Returns the batteries that each shard got from the last rebalance and later enrolments. */
  int[] copyShardSizes() {
    return shardSizes.toIntArray();
  }

  /**
   * Returns the highest index that {@code quorumSize} settlers have archived. One settler's archive
   * may be one disk.
   */
  public long getArchivedIndex(int journalId, int quorumSize) {
    return progressBySettler.values().stream()
        .map(ArchiveProgress::lastIndexByJournalId)
        .filter(indexes -> journalId < indexes.length)
        .map(indexes -> indexes[journalId])
        .sorted(Comparator.reverseOrder())
        .skip(quorumSize - 1L)
        .findFirst()
        .orElse(0L);
  }

  /** Returns whether a settler has reported an archived seal, in any epoch. */
  public boolean hasArchivedSeals() {
    return !progressBySettler.isEmpty();
  }

  /**
   * The archive of a restore may be an old copy, so each settler must report its progress again. An
   * empty report remains, for {@link #hasArchivedSeals}.
   */
  private void discardArchiveProgress() {
    progressBySettler
        .values()
        .forEach(progress -> factBySubject.remove(findSubject(progress).orElseThrow()));
    progressBySettler.replaceAll(
        (settlerIndex, _) -> new ArchiveProgress(settlerIndex, 0, new long[0]));
  }

  public List<String> getRevocationKeys() {
    return Collections.unmodifiableList(revocationKeys);
  }
}
