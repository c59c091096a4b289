package com.rubicell.node.restore;

import com.rubicell.attestation.Receipt;
import com.rubicell.consensus.storage.EntryBoundary;
import com.rubicell.consensus.storage.Membership;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.node.restore.RestoreReport.Gap;
import com.rubicell.protocol.Digest;
import com.rubicell.settler.history.ArchivedHistory;
import com.rubicell.settler.history.JournalMerger;
import com.rubicell.settler.history.RestrictionKind;
import com.rubicell.settler.snapshot.ArchivedSnapshots;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The longest valid log that the surviving copies of one journal give together. Its <em>tail</em>
 * is the entries after the last signed seal.
 */
final class RecoveredJournal implements ArchivedHistory.RetainedEntries {
  private final int journalId;
  private final ArchivedHistory history;
  private final ArchivedSnapshots snapshots;
  private final List<SurvivingReplica> replicas;
  private final Cut signedEnd;

  /** The hashes of the signed end and of the tail. */
  private final NavigableMap<Long, Digest> hashByIndex = new TreeMap<>();

  private final NavigableMap<Long, Gap> gapByLastIndex = new TreeMap<>();
  private final Set<String> sourceNames = new TreeSet<>();
  private final NavigableMap<Long, Entry> restrictionByIndex = new TreeMap<>();
  private Optional<EntryHeader> lastHeader = Optional.empty();
  private long commitIndex;

  RecoveredJournal(
      int journalId,
      ArchivedHistory history,
      ArchivedSnapshots snapshots,
      List<SurvivingReplica> replicas) {
    this.journalId = journalId;
    this.history = history;
    this.snapshots = snapshots;
    this.replicas = replicas;
    signedEnd = history.getSignedEnd(journalId);
    hashByIndex.put(signedEnd.index(), signedEnd.hash());
  }

  /**
   * Determines the tail, and passes its entries to {@code consumer}. It continues after a gap,
   * unless that holds the genesis entry.
   */
  void scanTail(Consumer<Entry> consumer) throws IOException {
    JournalMerger merger = openMerger();
    long recordedCommitIndex =
        replicas.stream()
            .mapToLong(replica -> replica.log().getCommitBoundary().index())
            .max()
            .orElse(0);
    for (long index = signedEnd.index() + 1; ; index++) {
      Optional<Entry> entry = merger.readEntry(index);
      if (entry.isPresent()) {
        hashByIndex.put(index, entry.get().header().computeHash());
        lastHeader = Optional.of(entry.get().header());
        recordRestriction(entry.get());
        consumer.accept(entry.get());
      } else if ((index > recordedCommitIndex && !merger.hasStoredIndex(index))
          || (journalId == JournalIds.DISPATCH && index == 1)) {
        break;
      } else {
        addGap(index, index);
      }
    }
    commitIndex = Math.max(signedEnd.index(), merger.getCommitIndex());
    for (SurvivingReplica replica : replicas) {
      requireSameHistory(replica);
    }
  }

  private void recordRestriction(Entry entry) {
    if (journalId == JournalIds.DISPATCH
        && RestrictionKind.classifyEntry(entry) != RestrictionKind.NONE) {
      restrictionByIndex.put(entry.header().index(), entry);
    }
  }

  /** Returns the tail's entries of each {@link RestrictionKind} but {@code NONE}, in order. */
  List<Entry> listRestrictions() {
    return List.copyOf(restrictionByIndex.values());
  }

  /** Returns whether each of {@code payloads} is that of a restriction after {@code index}. */
  boolean hasRestrictionsAfter(long index, List<byte[]> payloads) {
    return payloads.stream()
        .allMatch(
            payload ->
                restrictionByIndex.tailMap(index, false).values().stream()
                    .anyMatch(entry -> Arrays.equals(entry.payload(), payload)));
  }

  Set<Long> getRestrictionIndexes() {
    return restrictionByIndex.keySet();
  }

  /** Returns whether the tail has a gap at {@code index}. */
  boolean isLostEntry(long index) {
    return !hashByIndex.containsKey(index);
  }

  /**
   * Returns whether the tail has that restriction. An earlier restore may have changed its entry
   * hash.
   */
  boolean hasRestriction(EntryHeader header) {
    Entry entry = restrictionByIndex.get(header.index());
    return entry != null
        && entry.header().term() == header.term()
        && entry.header().timeMillis() == header.timeMillis()
        && entry.header().payloadHash().equals(header.payloadHash());
  }

  /**
   * Passes the entries from {@code firstIndex} to {@code consumer}. A missing entry up to {@code
   * snapshotIndex} is not needed for the state, and is not a gap.
   */
  void readEntries(long firstIndex, long snapshotIndex, Consumer<Entry> consumer)
      throws IOException {
    JournalMerger merger = openMerger();
    for (long index = firstIndex; index <= getLastIndex(); index++) {
      Optional<Entry> entry = merger.readEntry(index);
      Optional<Digest> hash = entry.map(present -> present.header().computeHash());
      boolean hasKnownHash =
          index > signedEnd.index() || (index == signedEnd.index() && entry.isPresent());
      if (hasKnownHash && !hash.equals(Optional.ofNullable(hashByIndex.get(index)))) {
        throw new IOException(
            history.describeEntry(journalId, index)
                + " must have the hash "
                + hashByIndex.get(index)
                + ", but has "
                + hash.orElse(null));
      }
      if (entry.isPresent()) {
        lastHeader = Optional.of(entry.get().header());
        consumer.accept(entry.get());
      } else if (index > snapshotIndex && index <= signedEnd.index()) {
        if (journalId == JournalIds.DISPATCH) {
          throw createSignedGapError(
              history.describeEntry(journalId, index),
              history.findSealBefore(journalId, index) + 1);
        }
        addGap(index, index);
      }
    }
    sourceNames.addAll(merger.listUsedSources());
  }

  static IOException createSignedGapError(String missingData, long sealNumber) {
    return new IOException(
        "no intact copy of "
            + missingData
            + " exists, and the journal cannot continue without it. To restore up to seal "
            + (sealNumber - 1)
            + " and issue all later statements again, move the manifests and files of seal "
            + sealNumber
            + " and later out of the archive and the settlers' data directories");
  }

  /** Returns the newest snapshot of this chain whose index is at most {@code maxIndex}. */
  Optional<Snapshot> findSnapshot(long maxIndex) throws IOException {
    Optional<Snapshot> surviving =
        replicas.stream()
            .flatMap(replica -> SnapshotFiles.readSnapshot(replica.disk()).stream())
            .filter(
                snapshot -> snapshot.lastHeader().index() <= maxIndex && isOfThisChain(snapshot))
            .max(Comparator.comparingLong(snapshot -> snapshot.lastHeader().index()));
    long minIndex = surviving.map(snapshot -> snapshot.lastHeader().index()).orElse(0L) + 1;
    return minIndex > signedEnd.index()
        ? surviving
        : snapshots
            .findSnapshot(journalId, minIndex, maxIndex, this::isOfThisChain)
            .or(() -> surviving);
  }

  private boolean isOfThisChain(Snapshot snapshot) {
    EntryHeader header = snapshot.lastHeader();
    if (header.index() >= signedEnd.index()) {
      return hasTailEntry(header.index(), header.computeHash());
    }
    JournalMerger merger = openMerger();
    return merger
        .readEntry(header.index())
        .map(entry -> entry.header().computeHash())
        .or(() -> merger.readEntry(header.index() + 1).map(entry -> entry.header().previousHash()))
        .equals(Optional.of(header.computeHash()));
  }

  /** Returns an intact copy of a file that a metering snapshot lists, and names by its digest. */
  Optional<byte[]> findIntervalFile(String name, Disk replayDisk) throws IOException {
    Predicate<byte[]> isIntact = content -> name.endsWith(Digest.compute(content).toHex());
    Optional<byte[]> content =
        Stream.concat(Stream.of(replayDisk), replicas.stream().map(SurvivingReplica::disk))
            .map(disk -> disk.read(name, 0, Math.toIntExact(disk.getSize(name))))
            .filter(isIntact)
            .findFirst();
    return content.isPresent()
        ? content
        : snapshots.readIntervalFiles(name).stream().filter(isIntact).findFirst();
  }

  /** Returns the receipts that name no entry of this journal, in their given order. */
  List<Receipt> listUnmatchedReceipts(List<Receipt> receipts) {
    JournalMerger merger = openMerger();
    NavigableMap<Long, List<Receipt>> receiptsByIndex =
        receipts.stream()
            .filter(receipt -> !hasTailEntry(receipt.index(), receipt.entryHash()))
            .collect(Collectors.groupingBy(Receipt::index, TreeMap::new, Collectors.toList()));
    var unmatched = new HashSet<Receipt>();
    receiptsByIndex.forEach(
        (index, candidates) -> {
          Optional<Entry> entry =
              index > getLastIndex()
                  ? Optional.empty()
                  : merger
                      .readEntry(index)
                      .filter(
                          copy ->
                              index < signedEnd.index()
                                  || hasTailEntry(index, copy.header().computeHash()));
          candidates.stream()
              .filter(receipt -> entry.filter(copy -> matchesReceipt(copy, receipt)).isEmpty())
              .forEach(unmatched::add);
        });
    return receipts.stream().filter(unmatched::contains).toList();
  }

  /** An earlier restore may have changed the entry's hash. */
  private static boolean matchesReceipt(Entry entry, Receipt receipt) {
    return entry.header().computeHash().equals(receipt.entryHash())
        || DispatchEntry.decode(entry)
            .filter(
                payload ->
                    DispatchTail.findInstructionId(payload)
                        .equals(Optional.of(receipt.instructionId())))
            .flatMap(
                payload ->
                    payload instanceof Cancellation cancellation
                        ? Optional.of(cancellation.requestDigest())
                        : payload.findInstruction().map(Instruction::requestDigest))
            .equals(Optional.of(receipt.requestDigest()));
  }

  /** Returns whether the tail has every entry up to {@code cut}. */
  boolean reachesCut(Cut cut) {
    return hasTailEntry(cut.index(), cut.hash()) && cut.index() <= getLastContiguousIndex();
  }

  /** Returns the last index before the first gap of the tail. */
  long getLastContiguousIndex() {
    Map.Entry<Long, Gap> gap = gapByLastIndex.higherEntry(signedEnd.index());
    return gap == null ? getLastIndex() : gap.getValue().firstIndex() - 1;
  }

  /**
   * Returns whether the replicas of {@code epoch} include a member of every majority of the newest
   * voters that they know. If none of them has the signed end, they are old copies.
   */
  boolean intersectsEveryMajority(int epoch) {
    List<SurvivingReplica> voters =
        replicas.stream()
            .filter(
                replica ->
                    replica.epoch() == epoch
                        && replica.hasRun()
                        && !replica.log().getMetadata().voterState().blank())
            .toList();
    int survivors =
        Membership.createBitmap(
            voters.stream()
                .filter(replica -> !replica.isOfFormerHost())
                .map(SurvivingReplica::node)
                .toList());
    return voters.stream()
            .map(replica -> replica.log().getMetadata().voterState().membership())
            .reduce((first, second) -> second.isNewerThan(first) ? second : first)
            .filter(membership -> membership.intersectsEveryMajority(survivors))
            .isPresent()
        && voters.stream()
            .anyMatch(replica -> replica.log().getLastBoundary().index() >= signedEnd.index())
        && gapByLastIndex.higherEntry(getLastIndex()) == null;
  }

  int getJournalId() {
    return journalId;
  }

  /** Returns the first index in any replica's log, or {@link Long#MAX_VALUE}. */
  long getFirstRetainedIndex() {
    return replicas.stream()
        .mapToLong(replica -> replica.log().getMetadata().anchor().firstIndex())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Tests the union of the replicas' logs, which has a gap after that of a lagging replica. */
  @Override
  public boolean containsRange(long firstIndex, long lastIndex) {
    return firstIndex > lastIndex
        || replicas.stream()
            .filter(replica -> replica.log().getMetadata().anchor().firstIndex() <= firstIndex)
            .map(replica -> replica.log().getLastBoundary().index())
            .max(Comparator.naturalOrder())
            .filter(endIndex -> endIndex >= firstIndex && containsRange(endIndex + 1, lastIndex))
            .isPresent();
  }

  Cut getSignedEnd() {
    return signedEnd;
  }

  long getLastIndex() {
    return hashByIndex.lastKey();
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the time of the last entry that was read, or 0. */
  long getLastTimeMillis() {
    return lastHeader.map(EntryHeader::timeMillis).orElse(0L);
  }

  RestoreReport.Journal createReport(
      boolean isComplete, long snapshotIndex, long discardedReadingCount) {
    return new RestoreReport.Journal(
        journalId,
        getLastIndex(),
        lastHeader
            .filter(header -> header.index() == getLastIndex())
            .map(header -> Instant.ofEpochMilli(header.timeMillis()).toString())
            .orElse(""),
        commitIndex,
        isComplete,
        snapshotIndex,
        List.copyOf(sourceNames),
        List.copyOf(gapByLastIndex.values()),
        discardedReadingCount);
  }

  boolean hasTailEntry(long index, Digest hash) {
    return hash.equals(hashByIndex.get(index));
  }

  boolean hasGap() {
    return !gapByLastIndex.isEmpty();
  }

  private void addGap(long firstIndex, long lastIndex) {
    Gap adjacentGap = gapByLastIndex.remove(firstIndex - 1);
    gapByLastIndex.put(
        lastIndex, new Gap(adjacentGap == null ? firstIndex : adjacentGap.firstIndex(), lastIndex));
  }

  /** Committed entries never conflict within one cluster, so the operator must choose. */
  private void requireSameHistory(SurvivingReplica replica) throws IOException {
    EntryBoundary committed = replica.log().getCommitBoundary();
    boolean followsSignedEnd =
        replica
            .openCommittedEntries()
            .reader()
            .apply(signedEnd.index() + 1)
            .map(entry -> entry.header().previousHash().equals(signedEnd.hash()))
            .orElse(true);
    if (!followsSignedEnd
        || !hashByIndex
            .getOrDefault(committed.index(), committed.hash())
            .equals(committed.hash())) {
      throw new IOException(
          "the committed entries in "
              + replica.dataDirectory()
              + " conflict with the other copies of journal "
              + journalId
              + "; move aside the data that belongs to another cluster, or pass --from-epoch if the archive also has an abandoned restore");
    }
  }

  /** Unless a disk is of {@code lastEpoch}, a spool without an epoch may be the latest. */
  void requireLatestHistory(int lastEpoch) throws IOException {
    if (Math.max(getReplicaEpoch(), history.findLastSpoolEpoch(journalId)) >= lastEpoch) {
      return;
    }
    Optional<String> store = history.findConflictingSpoolWithoutEpoch(journalId, hashByIndex);
    if (store.isPresent()) {
      throw new IOException(
          "the spool in "
              + store.get()
              + " names no epoch, and conflicts with the other copies of journal "
              + journalId
              + "; move aside the data of the machines that were not in service last");
    }
  }

  private int getReplicaEpoch() {
    return replicas.stream().mapToInt(SurvivingReplica::epoch).max().orElse(0);
  }

  /** Signed entries take precedence, then committed ones, then the most up-to-date log. */
  JournalMerger openMerger() {
    var sources = new ArrayList<>(history.openSignedSources(journalId));
    replicas.forEach(replica -> sources.add(replica.openCommittedEntries()));
    sources.addAll(history.openUnsignedSources(journalId, getReplicaEpoch()));
    replicas.forEach(replica -> sources.add(replica.openUncertainEntries()));
    return new JournalMerger(sources, hashByIndex);
  }
}
