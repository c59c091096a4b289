package com.rubicell.node.restore;

import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.EpochChange;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.ArchiveConfiguration;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.settler.history.ArchivedHistory;
import com.rubicell.settler.history.StoredSeal;
import com.rubicell.settler.history.UnsealedRestrictions;
import com.rubicell.settler.snapshot.ArchivedSnapshots;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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
  private static final String CALLER = "administrator:restore";

  private final ClusterDirectory cluster;
  private final ClusterSettings settings;
  private final List<FileSource> stores;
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

  /**
   * Unless {@code acceptsGaps}, a committed entry that is needed and exists nowhere is an error.
   */
  public ClusterRestorer(
      ClusterDirectory oldCluster,
      int epoch,
      FileSource archive,
      List<Receipt> receipts,
      boolean acceptsGaps)
      throws IOException {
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
    TrustFile trustFile = TrustInputs.readTrustFile(cluster.getTrustFile());
    stores = listStores(cluster, archive);
    history = new ArchivedHistory(stores, trustFile);
    snapshots = new ArchivedSnapshots(stores, trustFile, history.getLastManifestNumber());
    lastArchivedSeal = new ArchivedHistory(List.of(archive), trustFile).findLastSignedSeal();
  }

  /** Does everything that {@link #restoreCluster} does, except for writing. */
  public RestoreReport checkRestore() throws IOException {
    return rebuildJournals(_ -> List.of());
  }

  public RestoreReport restoreCluster() throws IOException {
    try (var stagingArea = new StagingArea(cluster)) {
      RestoreReport report = rebuildJournals(stagingArea::createSeeders);
      stagingArea.installDirectories();
      return report;
    }
  }

  /** Returns the archive, each settler's data directory, and each host's own archive directory. */
  private static List<FileSource> listStores(ClusterDirectory cluster, FileSource archive) {
    var configuration =
        cluster
            .configuration()
            .getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class);
    Stream<FileSource> directories =
        cluster.getTopology().getNodes(NodeRole.SETTLER).stream()
            .flatMap(
                settler ->
                    Stream.of(
                        cluster.getDataDirectory(settler),
                        configuration.resolveDirectory(cluster.getHostDirectory(settler))))
            .filter(Files::isDirectory)
            .map(DirectoryArchive::new);
    return Stream.concat(Stream.of(archive), directories).distinct().toList();
  }

  private RestoreReport rebuildJournals(IntFunction<List<ReplicaSeeder>> seedersOfJournal)
      throws IOException {
    scanTails();
    RecoveredJournal dispatch = journals.get(JournalIds.DISPATCH);
    Optional<Seal> signedSeal = history.findLastSignedSeal().map(StoredSeal::seal);
    long signedSealNumber = signedSeal.map(Seal::number).orElse(0L);
    long lastUnchangedIndex = dispatchTail.findLastReplayableIndex(journals);
    List<Long> annulledSeals = dispatchTail.listSealsAfter(lastUnchangedIndex);
    long lastSealNumber =
        signedSealNumber + dispatchTail.listSealsAfter(0).size() - annulledSeals.size();
    if (lastSealNumber < history.getLastManifestNumber()) {
      throw RecoveredJournal.createSignedGapError(
          "the entries of seal " + (lastSealNumber + 1), lastSealNumber + 1);
    }

    var builder = new SnapshotBuilder(settings, JournalIds.DISPATCH);
    var rebuilder =
        new JournalRebuilder(dispatch, builder, seedersOfJournal.apply(JournalIds.DISPATCH));
    long snapshotIndex =
        rebuilder.copyEntries(
            findFirstLogIndex(dispatch),
            lastUnchangedIndex,
            entry -> DispatchTail.annulLaterSeal(entry, lastSealNumber));
    DispatchReplica state = builder.getDispatchReplica();
    requireMatchingConfiguration(state);
    List<DispatchEntry> restrictions = readLostRestrictions(state, signedSealNumber);
    boolean isComplete =
        intersectsEveryMajority(dispatch)
            && restrictions.isEmpty()
            && shardTails.stream()
                .allMatch(tail -> tail.getMaxInstructionIndex() <= dispatch.getLastIndex());
    // A lost entry may have ended any instruction, so billing stops where certainty does.
    long idleMillis =
        isComplete
            ? journals.stream().mapToLong(RecoveredJournal::getLastTimeMillis).max().orElseThrow()
            : dispatch.getLastTimeMillis();
    for (DispatchEntry entry :
        Stream.concat(createFirstEntries(state, idleMillis).stream(), restrictions.stream())
            .toList()) {
      rebuilder.appendEntry(entry.getType(), idleMillis, entry.encode());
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
    return new RestoreReport(
        settings.epoch(),
        signedSealNumber,
        signedSeal.map(Seal::lastClosedPeriod).orElse(-1L),
        Instant.ofEpochMilli(idleMillis).toString(),
        reports,
        dispatch.listUnmatchedReceipts(receipts).stream()
            .map(Receipt::instructionId)
            .distinct()
            .toList(),
        dispatchTail.listInstructionIdsAfter(dispatch.getCommitIndex()),
        annulledSeals,
        dispatchTail.listInstructionIdsAfter(lastUnchangedIndex),
        restrictions.size(),
        ignoredDisks);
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
      shardTails.add(new ShardTail(settings.periodSeconds()));
      scanTail(JournalIds.forShard(shard), shardTails.getLast()::addEntry);
    }
  }

  private void scanTail(int journalId, Consumer<Entry> consumer) throws IOException {
    List<SurvivingReplica> replicas =
        SurvivingReplica.findReplicas(cluster, journalId, ignoredDisks::add);
    for (SurvivingReplica replica : replicas) {
      requireNewEpoch(settings.epoch(), replica.epoch(), replica.dataDirectory().toString());
      previousEpoch = Math.max(previousEpoch, replica.epoch());
    }
    journals.add(new RecoveredJournal(journalId, history, snapshots, replicas));
    journals.getLast().scanTail(consumer);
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

  /** Returns the archived exclusions and revocations that the recovered journal lacks. */
  private List<DispatchEntry> readLostRestrictions(DispatchReplica state, long signedSealNumber)
      throws IOException {
    var restrictions = new ArrayList<DispatchEntry>();
    for (int epoch = state.getEpoch();
        epoch <= Math.max(state.getEpoch(), previousEpoch);
        epoch++) {
      UnsealedRestrictions.readRestrictions(stores, epoch, signedSealNumber).stream()
          .filter(entry -> entry.header().index() > journals.getFirst().getLastIndex())
          .map(entry -> DispatchEntry.decode(entry).orElseThrow())
          .map(
              entry ->
                  entry instanceof BatteryExclusion(String caller, boolean excluded, int[] indexes)
                      ? new BatteryExclusion(
                          caller,
                          excluded,
                          Arrays.stream(indexes)
                              .filter(index -> index < state.getBatteryCount())
                              .toArray())
                      : entry)
          .forEach(restrictions::add);
    }
    return restrictions;
  }

  /** Returns the start of the new epoch, and a cease that ends every instruction and booking. */
  private List<DispatchEntry> createFirstEntries(DispatchReplica state, long timeMillis) {
    var entries = new ArrayList<DispatchEntry>(List.of(new EpochChange(settings.epoch())));
    int[] regionSizes = state.listRegionSizes();
    if (regionSizes.length > 0) {
      var cease =
          new InstructionRequest(
              "rubicell-restore-epoch-" + settings.epoch(),
              timeMillis,
              List.of(),
              /* price= */ 0,
              Optional.empty(),
              new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS},
              new long[2]);
      List<RegionSplit> splits =
          IntStream.range(0, regionSizes.length)
              .mapToObj(
                  region ->
                      new RegionSplit(
                          region,
                          cease.totalWatts(),
                          new byte[cease.totalWatts().length],
                          List.of(IntColumn.encode(new int[regionSizes[region]]))))
              .toList();
      entries.add(
          new Instruction(
              cease.instructionId(),
              CALLER,
              cease.computeDigest(),
              timeMillis,
              cease.price(),
              /* requestsAllRegions= */ true,
              cease.startAtMillis(),
              timeMillis,
              cease.pointOffsetsMillis(),
              cease.totalWatts(),
              splits));
    }
    return entries;
  }

  /** The new logs hold every unsigned entry, and every unarchived one that the old logs held. */
  private long findFirstLogIndex(RecoveredJournal journal) {
    Function<StoredSeal, Long> nextIndexOfSeal =
        seal -> seal.getCut(journal.getJournalId()).index() + 1;
    long firstRetainedIndex =
        journal.getReplicas().stream()
            .mapToLong(replica -> replica.log().getMetadata().anchor().firstIndex())
            .min()
            .orElse(Long.MAX_VALUE);
    return Math.clamp(
        firstRetainedIndex,
        lastArchivedSeal.map(nextIndexOfSeal).orElse(1L),
        history.findLastSignedSeal().map(nextIndexOfSeal).orElse(1L));
  }

  private boolean intersectsEveryMajority(RecoveredJournal journal) {
    return journal.intersectsEveryMajority(
        JournalIds.getReplicas(settings, journal.getJournalId()).size(), previousEpoch);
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
