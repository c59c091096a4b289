package com.rubicell.node.restore;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.node.cluster.ArchiveSetup;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.EpochLayout;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.history.ArchivedHistory;
import com.rubicell.settler.history.RebuiltInputs;
import com.rubicell.settler.history.StoredSeal;
import com.rubicell.settler.snapshot.ArchivedSnapshots;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rebuilds the replicas of a stopped cluster under a new epoch, from its archive and every
 * surviving data directory. Existing data is renamed, never deleted, and only after every journal
 * has been read and checked. An instance is used once. See journal/restore.md.
 */
public final class ClusterRestorer {
  /** The caller of the cease that a restore journals. */
  public static final String CALLER = Instruction.RESTORE_CALLER;

  private final ClusterDirectory oldCluster;
  private final ClusterDirectory cluster;
  private final ClusterSettings settings;
  private final RestoreSources sources;
  private final ArchivedHistory history;
  private final ArchivedSnapshots snapshots;
  private final Optional<StoredSeal> lastArchivedSeal;
  private final List<Receipt> receipts;
  private final boolean acceptsGaps;
  private final List<RecoveredJournal> journals = new ArrayList<>();
  private final DispatchTail dispatchTail = new DispatchTail();
  private final List<ShardTail> shardTails = new ArrayList<>();
  private final List<String> ignoredDisks = new ArrayList<>();
  private int previousEpoch;

  public ClusterRestorer(
      ClusterDirectory oldCluster,
      int epoch,
      ListableSource archive,
      List<Receipt> receipts,
      boolean acceptsGaps)
      throws IOException {
    this(oldCluster, epoch, OptionalInt.empty(), archive, receipts, acceptsGaps);
  }

  /**
   * Unless {@code acceptsGaps}, a committed entry that is needed and exists nowhere is an error.
   *
   * @param continuedEpoch selects a history of the archive; see {@link HistorySelector}
   */
  public ClusterRestorer(
      ClusterDirectory oldCluster,
      int epoch,
      OptionalInt continuedEpoch,
      ListableSource archive,
      List<Receipt> receipts,
      boolean acceptsGaps)
      throws IOException {
    this.oldCluster = oldCluster;
    this.receipts = receipts;
    this.acceptsGaps = acceptsGaps;
    previousEpoch = oldCluster.configuration().getSettings().epoch();
    requireNewEpoch(epoch, previousEpoch, ClusterConfiguration.FILE_NAME);
    cluster =
        new ClusterDirectory(
            oldCluster.root(),
            oldCluster
                .configuration()
                .edit(document -> document.withObjectProperty("cluster").put("epoch", epoch)));
    settings = cluster.configuration().getSettings();
    sources = new RestoreSources(oldCluster, archive, continuedEpoch);
    EpochLayout layout = sources.getLayout();
    requireNewEpoch(epoch, sources.getEpochs().getLastEpoch(), "the archive");
    previousEpoch = Math.max(previousEpoch, layout.findLastEpoch());
    TrustFile trustFile = sources.getTrustFile();
    List<ListableSource> stores = sources.getStores();
    history = new ArchivedHistory(stores, trustFile);
    sources
        .getEpochs()
        .listOtherHistories(history)
        .forEach(other -> ignoredDisks.add("the archive's other history, of " + other));
    snapshots = new ArchivedSnapshots(stores, trustFile, history.getLastManifestNumber());
    lastArchivedSeal =
        new ArchivedHistory(List.of(layout.createView(archive)), trustFile).findLastSignedSeal();
  }

  public boolean hasEmptyArchive() {
    return sources.getLastArchivedSeal() == 0;
  }

  /** Does everything that {@link #restoreCluster} does, except for writing. */
  public RestoreReport checkRestore() throws IOException {
    try (var locks = new NodeLocks()) {
      locks.acquireLocks(cluster, /* createsFiles= */ false);
      RestoreReport report = rebuildJournals(_ -> List.of());
      var _ = rebuildInputs();
      return report;
    } finally {
      history.closeFiles();
    }
  }

  public RestoreReport restoreCluster() throws IOException {
    return restoreCluster(_ -> {});
  }

  /**
   * Calls {@code reportListener} before the first replica is replaced. If the restore is then
   * interrupted, its repetition cannot always give the same report.
   */
  public RestoreReport restoreCluster(Consumer<RestoreReport> reportListener) throws IOException {
    try (var locks = new NodeLocks()) {
      locks.acquireLocks(cluster, /* createsFiles= */ true);
      try (var stagingArea = new StagingArea(oldCluster, cluster)) {
        RestoreReport report = rebuildJournals(stagingArea::createSeeders);
        RebuiltInputs inputs = rebuildInputs();
        for (NodeId settler : settings.getSettlers()) {
          inputs.writeFiles(cluster.getDataDirectory(settler));
        }
        if (hasEmptyArchive()) {
          ArchiveSetup.createOwnArchives(cluster, settings.getSettlers(), cluster.root());
        }
        reportListener.accept(report);
        stagingArea.installDirectories(createConfiguration(report.journals().getFirst()));
        return report;
      }
    } finally {
      history.closeFiles();
    }
  }

  private RebuiltInputs rebuildInputs() throws IOException {
    return new RebuiltInputs(history, journalId -> journals.get(journalId).openMerger());
  }

  private ClusterConfiguration createConfiguration(RestoreReport.Journal dispatch) {
    EpochLayout layout =
        sources.getLayout().addEpoch(settings.epoch(), history.getLastManifestNumber() + 1);
    // A directory that missed a restore does not know whether that one lost entries.
    boolean isDirectoryCurrent = previousEpoch == oldCluster.configuration().getSettings().epoch();
    return cluster
        .configuration()
        .edit(
            document -> {
              ObjectNode table = document.withObjectProperty("cluster");
              layout.formatStarts().forEach(table.putArray("epoch_first_seals")::add);
              // The index of a lost entry is reused, which invalidates the event feed's positions.
              if (!(dispatch.complete() && dispatch.gaps().isEmpty() && isDirectoryCurrent)) {
                table.put("feed_epoch", settings.epoch());
              }
            });
  }

  private RestoreReport rebuildJournals(IntFunction<List<ReplicaSeeder>> seedersOfJournal)
      throws IOException {
    scanTails();
    RecoveredJournal dispatch = journals.get(JournalIds.DISPATCH);
    Optional<Seal> signedSeal = history.findLastSignedSeal().map(StoredSeal::seal);
    long signedSealNumber = signedSeal.map(Seal::number).orElse(0L);
    long lastUnchangedIndex =
        Math.min(dispatchTail.findLastReplayableIndex(journals), dispatch.getLastContiguousIndex());
    List<Long> annulledSeals = dispatchTail.listSealsAfter(lastUnchangedIndex);
    long lastSealNumber =
        signedSealNumber + dispatchTail.listSealsAfter(0).size() - annulledSeals.size();
    if (lastSealNumber < history.getLastManifestNumber()) {
      throw RecoveredJournal.createSignedGapError(
          "the entries of seal " + (lastSealNumber + 1), lastSealNumber + 1);
    }

    List<Long> missingSeals = sources.listMissingSeals(history, journals);
    if (!acceptsGaps) {
      sources.requireNoMissingSeals(missingSeals);
    }

    var builder = new SnapshotBuilder(settings, JournalIds.DISPATCH);
    DispatchReplica state = builder.getDispatchReplica();
    var dependencies = new EntryDependencies(state, settings);
    var gapEditor = new DispatchGapEditor(dispatch, dependencies);
    var rebuilder =
        new JournalRebuilder(dispatch, builder, seedersOfJournal.apply(JournalIds.DISPATCH));
    long snapshotIndex =
        rebuilder.copyEntries(
            findFirstLogIndex(dispatch),
            lastUnchangedIndex,
            entry -> gapEditor.editEntry(DispatchTail.annulLaterSeal(entry, lastSealNumber)));
    requireMatchingConfiguration(state);
    if (!acceptsGaps) {
      sources.requireArchive(state.getRegistry());
    }
    sources.requireSigningKeys(signedSealNumber + 1);
    LostRestrictions restrictions =
        readLostRestrictions(state, gapEditor.getPartsInGaps(), signedSealNumber);
    OptionalInt rebalancedShard = findLastShardOfLostRebalance(state);
    boolean isComplete =
        intersectsEveryMajority(dispatch)
            && rebalancedShard.isEmpty()
            && restrictions.entries().isEmpty()
            && restrictions.missingPaths().isEmpty()
            && shardTails.stream().noneMatch(ShardTail::showsLostInstruction);
    // A lost entry may have ended any instruction, so billing stops where certainty does.
    long idleMillis =
        isComplete
            ? journals.stream().mapToLong(RecoveredJournal::getLastTimeMillis).max().orElseThrow()
            : dispatch.getLastTimeMillis();
    // The first leader journals the new epoch, because its time must follow every lost instruction.
    var lastEntries = new ArrayList<DispatchEntry>();
    FleetCease.createCease(
            dependencies, Instruction.RESTORE_ID_PREFIX + settings.epoch(), idleMillis)
        .ifPresent(lastEntries::add);
    restrictions.listEntriesAfter(state.getPendingRestrictionParts()).stream()
        .map(dependencies::removeUnenrolledBatteries)
        .forEach(lastEntries::add);
    lastEntries.addAll(gapEditor.listDeferredApprovals());
    long idlePeriod = idleMillis / 1000 / settings.periodSeconds();
    if ((dispatch.hasGap() || !isComplete)
        && state.copyRulesets().usesMarketInputs(idlePeriod, Long.MAX_VALUE)) {
      lastEntries.add(new PriceReset());
    }
    for (DispatchEntry entry : lastEntries) {
      rebuilder.appendEntry(entry.getType(), idleMillis, entry.encode());
    }
    rebalancedShard.ifPresent(shard -> repeatRebalance(state, shard, rebuilder, idleMillis));
    sources.requireCurrentTrustFile(state.getRegistry(), signedSealNumber);
    List<String> retiredAuthorities = sources.listRetiredAuthorities(state.getRegistry());
    if (!acceptsGaps && !retiredAuthorities.isEmpty()) {
      throw new IOException(
          "the cluster directory trusts the retired authorities "
              + retiredAuthorities
              + ". Use one from after 'authority retire'. If none exists, pass --accept-gaps, and replace the authority again at once");
    }
    List<String> retiredReceiptKeys = sources.listRetiredReceiptKeys(state.getRegistry());
    if (!acceptsGaps && !retiredReceiptKeys.isEmpty()) {
      throw new IOException(
          "the cluster directory has the replaced receipt keys of "
              + retiredReceiptKeys
              + ". Use one from after 'rotate-key --activate'. If none exists, pass --accept-gaps, and replace those keys again at once");
    }
    rebuilder.finishReplicas(idleMillis);

    var reports =
        new ArrayList<>(List.of(checkGaps(dispatch.createReport(isComplete, snapshotIndex, 0))));
    for (int shard = 0; shard < shardTails.size(); shard++) {
      reports.add(
          checkGaps(
              rebuildShard(
                  shard,
                  state.getBatteryCount(),
                  idleMillis,
                  seedersOfJournal.apply(JournalIds.forShard(shard)))));
    }
    Set<String> discardedIds = gapEditor.getDiscardedInstructionIds();
    dispatchTail.removeInstructions(discardedIds);
    return new RestoreReport(
        settings.epoch(),
        signedSealNumber,
        signedSeal.map(Seal::lastClosedPeriod).orElse(-1L),
        Instant.ofEpochMilli(idleMillis).toString(),
        reports,
        Stream.concat(
                dispatch.listUnmatchedReceipts(receipts).stream().map(Receipt::instructionId),
                discardedIds.stream())
            .distinct()
            .toList(),
        dispatchTail.listInstructionIdsAfter(dispatch.getCommitIndex()),
        annulledSeals,
        dispatchTail.listInstructionIdsAfter(lastUnchangedIndex),
        dispatchTail.listInstructionIdsAfter(dispatch.getLastContiguousIndex()),
        restrictions.lostEntryCount(),
        restrictions.missingPaths(),
        missingSeals,
        gapEditor.getDiscardedEntries(),
        ignoredDisks,
        retiredAuthorities,
        retiredReceiptKeys,
        history.listDamagedManifests());
  }

  private void scanTails() throws IOException {
    scanTail(JournalIds.DISPATCH, dispatchTail::addEntry);
    if (journals.getFirst().getLastIndex() == 0) {
      throw new IOException(
          history
              + " holds no complete seal, and no replica holds the start of the dispatch journal");
    }
    for (int shard = 0;
        shard <= cluster.getTopology().getNodes(NodeRole.METERING).getLast().shard();
        shard++) {
      shardTails.add(
          new ShardTail(
              settings.periodSeconds(),
              journals.getFirst().getLastIndex(),
              journals.getFirst().getLastTimeMillis()));
      scanTail(JournalIds.forShard(shard), shardTails.getLast()::addEntry);
    }
  }

  private void scanTail(int journalId, Consumer<Entry> consumer) throws IOException {
    var replicas = new ArrayList<SurvivingReplica>();
    for (SurvivingReplica replica :
        SurvivingReplica.findReplicas(oldCluster, journalId, ignoredDisks::add)) {
      recordUsedEpoch(replica.epoch(), replica.dataDirectory().toString());
      if (history.conflictsWithLaterEpoch(
          journalId,
          replica.epoch(),
          replica.log().getCommitBoundary().index(),
          replica.log()::readEntry)) {
        ignoredDisks.add(replica.describeEarlierEpoch());
      } else {
        replicas.add(replica);
      }
    }
    recordUsedEpoch(history.findLastSpoolEpoch(journalId), "a settler's spool");
    if (!replicas.isEmpty()
        && replicas.stream().noneMatch(SurvivingReplica::hasRun)
        && history.findLastSpoolEpoch(JournalIds.DISPATCH) < replicas.getFirst().epoch()) {
      SurvivingReplica restored = replicas.getFirst();
      for (Map.Entry<String, EntryHeader> spooled :
          history.findLastSpooledHeaders(journalId, restored.epoch()).entrySet()) {
        restored.requireRestoredEntry(spooled.getKey(), spooled.getValue());
      }
    }
    journals.add(new RecoveredJournal(journalId, history, snapshots, replicas));
    journals.getLast().scanTail(consumer);
    journals.getLast().requireLatestHistory(previousEpoch);
  }

  private void recordUsedEpoch(int usedEpoch, String source) {
    requireNewEpoch(settings.epoch(), usedEpoch, source);
    previousEpoch = Math.max(previousEpoch, usedEpoch);
  }

  /**
   * Readings outside the shard of their enrolment prove a rebalance. Returns the last shard with
   * such readings, if that rebalance or the shard's addition is lost.
   */
  private OptionalInt findLastShardOfLostRebalance(DispatchReplica state) {
    boolean hasRebalance = !state.getRegistry().getShardMap().assignments().isEmpty();
    return IntStream.range(hasRebalance ? state.getShardCount() : 0, shardTails.size())
        .filter(
            shard ->
                shardTails
                    .get(shard)
                    .streamBatteryIndexes(state.getBatteryCount())
                    .anyMatch(battery -> state.getEnrolledShard(battery) != shard))
        .max();
  }

  /** Without these entries, no seal could include the moved batteries' readings. */
  private void repeatRebalance(
      DispatchReplica state, int lastShard, JournalRebuilder rebuilder, long timeMillis) {
    for (int shard = state.getShardCount(); shard <= lastShard; shard++) {
      var addition = new ShardAddition(CALLER, shard);
      rebuilder.appendEntry(addition.getType(), timeMillis, addition.encode());
    }
    ShardRebalance rebalance =
        state.planRebalance(CALLER, timeMillis / 1000 / settings.periodSeconds() + 1);
    rebuilder.appendEntry(rebalance.getType(), timeMillis, rebalance.encode());
  }

  private RestoreReport.Journal rebuildShard(
      int shard, int batteryCount, long idleMillis, List<ReplicaSeeder> seeders)
      throws IOException {
    RecoveredJournal journal = journals.get(JournalIds.forShard(shard));
    ShardTail tail = shardTails.get(shard);
    var rebuilder =
        new JournalRebuilder(
            journal, new SnapshotBuilder(settings, journal.getJournalId()), seeders);
    long snapshotIndex =
        rebuilder.copyEntries(
            findFirstLogIndex(journal),
            tail.findLastEnrolledIndex(batteryCount),
            entry -> tail.removeUnenrolledReadings(entry, batteryCount));
    rebuilder.finishReplicas(Math.max(idleMillis, journal.getLastTimeMillis()));
    return journal.createReport(
        intersectsEveryMajority(journal), snapshotIndex, tail.getDiscardedReadingCount());
  }

  private LostRestrictions readLostRestrictions(
      DispatchReplica state, List<Entry> partsInGaps, long signedSealNumber) throws IOException {
    var restrictions =
        LostRestrictions.findRestrictions(
            journals.getFirst(),
            partsInGaps,
            sources.getStores(),
            settings.getSettlers(),
            state.getEpoch(),
            Math.max(state.getEpoch(), previousEpoch),
            signedSealNumber);
    if (!acceptsGaps && !restrictions.missingPaths().isEmpty()) {
      throw new IOException(
          "no intact copy exists of the exclusion, restriction or revocation in "
              + restrictions.missingPaths().getFirst()
              + ". Supply one, or pass --accept-gaps and repeat it after the restore; with --dry-run, that lists every such object");
    }
    return restrictions;
  }

  /** The new logs hold every unsigned entry, and every unarchived one that the old logs held. */
  private long findFirstLogIndex(RecoveredJournal journal) {
    Function<StoredSeal, Long> nextIndexOfSeal =
        seal -> seal.getCut(journal.getJournalId()).index() + 1;
    return Math.clamp(
        journal.getFirstRetainedIndex(),
        lastArchivedSeal.map(nextIndexOfSeal).orElse(1L),
        history.findLastSignedSeal().map(nextIndexOfSeal).orElse(1L));
  }

  private boolean intersectsEveryMajority(RecoveredJournal journal) {
    return journal.intersectsEveryMajority(previousEpoch);
  }

  private RestoreReport.Journal checkGaps(RestoreReport.Journal report) throws IOException {
    if (!acceptsGaps && !report.gaps().isEmpty()) {
      RestoreReport.Gap gap = report.gaps().getFirst();
      throw new IOException(
          "no intact copy exists from "
              + history.describeEntry(report.journalId(), gap.firstIndex())
              + " to entry "
              + gap.lastIndex()
              + ". Supply one, or pass --accept-gaps to restore without those entries; with --dry-run, that lists every gap");
    }
    return report;
  }

  private void requireMatchingConfiguration(DispatchReplica state) {
    requireNewEpoch(settings.epoch(), state.getEpoch(), "the dispatch journal");
    if (shardTails.size() < state.getShardCount()) {
      throw new IllegalArgumentException(
          "the dispatch journal has "
              + state.getShardCount()
              + " metering shards, but [hosts] lists "
              + shardTails.size());
    }
  }

  private static void requireNewEpoch(int epoch, int usedEpoch, String source) {
    if (epoch <= usedEpoch) {
      throw new IllegalArgumentException(
          "--epoch must be greater than "
              + usedEpoch
              + ", the epoch in "
              + source
              + ", but was "
              + epoch);
    }
  }
}
