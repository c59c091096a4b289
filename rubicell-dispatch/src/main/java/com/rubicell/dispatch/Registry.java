package com.rubicell.dispatch;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.model.dispatch.RefusedAttempts;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.protocol.Digest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The committed administrative state: shards, rulesets, revocations, archive progress and what
 * makes commands idempotent.
 */
final class Registry {
  private static final int MAX_FACT_COUNT = 20_000;

  private final IntArrayList shardSizes;
  private final LongArrayList archivedIndexes;
  private final List<RulesetEntry> rulesets;
  private final List<String> revokedSerialNumbers;
  private final LinkedHashMap<String, Fact> factBySubject = new LinkedHashMap<>();
  private int epoch;

  /** The latest entry about a subject, such as the system price of one period. */
  record Fact(String subject, long index, Digest payloadHash) {}

  record Snapshot(
      int epoch,
      int[] shardSizes,
      long[] archivedIndexes,
      List<RulesetEntry> rulesets,
      List<String> revokedSerialNumbers,
      List<Fact> facts) {
    static final Snapshot EMPTY =
        new Snapshot(1, new int[0], new long[0], List.of(), List.of(), List.of());
  }

  Registry(Snapshot snapshot) {
    epoch = snapshot.epoch();
    shardSizes = new IntArrayList(snapshot.shardSizes());
    archivedIndexes = new LongArrayList(snapshot.archivedIndexes());
    rulesets = new ArrayList<>(snapshot.rulesets());
    revokedSerialNumbers = new ArrayList<>(snapshot.revokedSerialNumbers());
    snapshot.facts().forEach(fact -> factBySubject.put(fact.subject(), fact));
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        epoch,
        copyShardSizes(),
        archivedIndexes.toLongArray(),
        List.copyOf(rulesets),
        List.copyOf(revokedSerialNumbers),
        List.copyOf(factBySubject.values()));
  }

  /** Returns the subject of an entry whose repetition would add nothing. */
  static Optional<String> findSubject(DispatchEntry entry) {
    Optional<Object> key =
        switch (entry) {
          case RulesetEntry ruleset -> Optional.of(ruleset.effectivePeriod());
          case Baseline _, BidOfferPrices _, SystemPrice _ -> Optional.of(entry.getHeaderPeriod());
          case StatementDigest statement ->
              Optional.of(statement.period() + "/" + statement.revision());
          case ArchiveProgress progress -> Optional.of(progress.settlerIndex());
          case KeyAnnouncement announcement ->
              Optional.of(announcement.signerName() + "/" + announcement.firstSeal());
          case Revocation revocation -> Optional.of(revocation.serialNumber());
          case RefusedAttempts attempts -> Optional.of(attempts.apiIndex());
          default -> Optional.empty();
        };
    return key.map(value -> entry.getType() + "/" + value);
  }

  Optional<Fact> findFact(DispatchEntry entry) {
    return findSubject(entry).map(factBySubject::get);
  }

  void applyEntry(EntryHeader header, DispatchEntry entry) {
    switch (entry) {
      case Genesis genesis -> shardSizes.size(genesis.shardCount());
      case EpochChange change -> epoch = change.epoch();
      case ShardAddition _ -> shardSizes.add(0);
      case Enrolment enrolment ->
          enrolment.batteries().forEach(battery -> shardSizes.elements()[battery.shard()]++);
      case RulesetEntry ruleset -> rulesets.add(ruleset);
      case Revocation revocation -> revokedSerialNumbers.add(revocation.serialNumber());
      case ArchiveProgress progress -> {
        long[] indexes = progress.lastIndexByJournalId();
        archivedIndexes.size(Math.max(archivedIndexes.size(), indexes.length));
        for (int journalId = 0; journalId < indexes.length; journalId++) {
          archivedIndexes.set(journalId, Math.max(indexes[journalId], getArchivedIndex(journalId)));
        }
      }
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

  int getEpoch() {
    return epoch;
  }

  /** Returns the number of shards, which is 0 before the genesis entry. */
  int getShardCount() {
    return shardSizes.size();
  }

  /** Returns the number of batteries ever enrolled in each shard. */
  int[] copyShardSizes() {
    return shardSizes.toIntArray();
  }

  long getArchivedIndex(int journalId) {
    return journalId < archivedIndexes.size() ? archivedIndexes.getLong(journalId) : 0;
  }

  List<RulesetEntry> getRulesets() {
    return Collections.unmodifiableList(rulesets);
  }

  List<String> getRevokedSerialNumbers() {
    return Collections.unmodifiableList(revokedSerialNumbers);
  }
}
