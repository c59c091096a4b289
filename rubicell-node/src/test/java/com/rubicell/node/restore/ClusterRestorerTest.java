package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.consensus.storage.SegmentFormat;
import com.rubicell.consensus.storage.StoredLog;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.node.restore.RestoreReport.Gap;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Directories;
import com.rubicell.settler.archive.DirectoryArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores clusters that have no archived seal, from replicas whose logs each test writes. */
class ClusterRestorerTest {
  private static final int SHARD = JournalIds.forShard(0);

  private final List<Entry> dispatchLog = new ArrayList<>();
  private final List<Entry> shardLog = new ArrayList<>();
  @TempDir private Path directory;
  private ClusterDirectory cluster;
  private ClusterSettings settings;
  private long timeMillis;

  @BeforeEach
  void createClusterWithoutData() throws IOException {
    cluster =
        LocalCluster.create(directory.resolve("cluster"), LocalTopology.createDocument(1, 1, 1))
            .getDirectory();
    settings = cluster.configuration().getSettings();
    for (NodeId node : cluster.getTopology().getNodes()) {
      Directories.deleteRecursively(cluster.getDataDirectory(node));
    }
    timeMillis = settings.settlementStartSecond() * 1000;
    appendEntry(
        dispatchLog,
        1,
        new Genesis(
            settings.clusterId(), settings.periodSeconds(), settings.settlementStartSecond(), 1));
    enrolBattery(0, List.of("north"));
  }

  @Test
  void keepsTheMostUpToDateLogAndNamesItsUncertainTail() throws IOException {
    var deposedLog = new ArrayList<>(dispatchLog);
    appendEntry(deposedLog, 1, new BatteryExclusion("a", false, new int[] {0}));
    appendEntry(deposedLog, 1, new BatteryExclusion("b", false, new int[] {0}));
    appendEntry(dispatchLog, 2, new BatteryExclusion("c", true, new int[] {0}));
    writeReplica("dispatch-0", deposedLog, 2);
    writeReplica("dispatch-1", dispatchLog, 2);

    RestoreReport report = createRestorer(false).restoreCluster();

    RestoreReport.Journal journal = report.journals().getFirst();
    assertEquals(
        List.of(2L, 3L, false),
        List.of(journal.commitIndex(), journal.lastIndex(), journal.complete()));
    assertEquals(6, report.ignoredDisks().size());
    assertLogStartsWith(dispatchLog, "dispatch-4");
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void billsOnlyWhileTheDispatchJournalIsKnownToBeComplete(int replicaCount, boolean isComplete)
      throws IOException {
    appendReadings(0);
    writeReplica("metering-0-0", shardLog, 1);
    for (int i = 0; i < replicaCount; i++) {
      writeReplica("dispatch-" + i, dispatchLog, 2);
    }

    RestoreReport report = createRestorer(false).restoreCluster();

    var cease = (Instruction) DispatchEntry.decode(readLog("dispatch-4").get(3)).orElseThrow();
    assertEquals(isComplete, report.journals().getFirst().complete());
    assertArrayEquals(new long[2], cease.totalWatts());
    assertEquals(
        (isComplete ? shardLog : dispatchLog).getLast().header().timeMillis(), cease.startMillis());
    assertLogStartsWith(shardLog, "metering-0-2");
  }

  @Test
  void combinesReplicasThatAreDamagedAtDifferentEntries() throws IOException {
    IntStream.range(0, 3).forEach(_ -> appendReadings(0));
    writeReplica("dispatch-0", dispatchLog, 2);
    for (int i = 0; i < 2; i++) {
      writeReplica("metering-0-" + i, shardLog, 3);
      damagePayload("metering-0-" + i, shardLog, i + 1);
    }

    assertTrue(createRestorer(false).restoreCluster().journals().get(SHARD).complete());

    assertLogStartsWith(shardLog, "metering-0-2");
  }

  @Test
  void continuesAfterANamedGapOnlyIfGapsAreAccepted() throws IOException {
    IntStream.range(0, 3).forEach(_ -> appendReadings(0));
    writeReplica("dispatch-0", dispatchLog, 2);
    writeReplica("metering-0-0", shardLog, 3);
    damagePayload("metering-0-0", shardLog, 2);

    assertRefused("from entry 2 of journal 1 to entry 2");
    RestoreReport report = createRestorer(true).restoreCluster();

    assertEquals(List.of(new Gap(2, 2)), report.journals().get(SHARD).gaps());
    assertArrayEquals(shardLog.get(2).payload(), readLog("metering-0-1").get(1).payload());
  }

  @Test
  void discardsOnlyTheReadingsOfBatteriesWhoseEnrolmentIsLost() throws IOException {
    appendReadings(0);
    appendReadings(0, 1);
    appendReadings(1);
    writeReplica("dispatch-0", dispatchLog, 2);
    writeReplica("metering-0-0", shardLog, 3);

    RestoreReport report = createRestorer(false).restoreCluster();

    assertEquals(2, report.journals().get(SHARD).discardedReadingCount());
    var batch = new ReadingBatch();
    var batteryIndexes = new ArrayList<Integer>();
    for (Entry entry : readLog("metering-0-1")) {
      if (entry.header().type() == ReadingBatch.ENTRY_TYPE) {
        batch.decode(entry.payload(), settings.periodSeconds());
        Arrays.stream(batch.getBatteryIndexes(), 0, batch.getReadingCount())
            .forEach(batteryIndexes::add);
      }
    }
    assertEquals(List.of(0, 0), batteryIndexes);
  }

  @Test
  void annulsASealOfLostReadingsAndKeepsTheEntriesAfterIt() throws IOException {
    appendReadings(0);
    long period = shardLog.getFirst().header().period();
    appendEntry(
        dispatchLog,
        1,
        new Seal(
            1,
            Digest.ZERO,
            period,
            period,
            List.of(createCut(dispatchLog), createCut(shardLog)),
            new long[] {period},
            false,
            Digest.ZERO));
    enrolBattery(1, List.of());
    writeReplica("dispatch-0", dispatchLog, 4);

    assertEquals(List.of(1L), createRestorer(false).restoreCluster().annulledSeals());

    List<Entry> restoredLog = readLog("dispatch-1");
    assertEquals(Optional.empty(), DispatchEntry.decode(restoredLog.get(2)));
    assertArrayEquals(dispatchLog.get(3).payload(), restoredLog.get(3).payload());
  }

  @Test
  void refusesDisksWithConflictingCommittedEntries() throws IOException {
    var otherLog = new ArrayList<>(dispatchLog);
    appendEntry(otherLog, 9, new BatteryExclusion("a", true, new int[] {0}));
    enrolBattery(1, List.of());
    writeReplica("dispatch-0", otherLog, 3);
    writeReplica("dispatch-1", dispatchLog, 3);

    assertRefused("conflict with the other copies of journal 0");
  }

  private ClusterRestorer createRestorer(boolean acceptsGaps) throws IOException {
    return new ClusterRestorer(
        cluster, 2, new DirectoryArchive(directory.resolve("archive")), List.of(), acceptsGaps);
  }

  private void assertRefused(String expectedMessage) {
    var error = assertThrows(IOException.class, () -> createRestorer(false).restoreCluster());
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
    assertFalse(Files.exists(cluster.getDataDirectory(NodeId.parse("dispatch-4"))));
  }

  private void assertLogStartsWith(List<Entry> expectedEntries, String node) {
    assertEquals(
        expectedEntries.stream().map(Entry::header).toList(),
        readLog(node).stream().limit(expectedEntries.size()).map(Entry::header).toList());
  }

  private void enrolBattery(int batteryIndex, List<String> newRegionIds) {
    var battery =
        new Enrolment.Battery(
            "battery-" + batteryIndex, 0, 0, new BatteryRating(5000, 5000, 9000, ""));
    appendEntry(
        dispatchLog,
        1,
        new Enrolment(
            "test",
            settings.settlementStartSecond(),
            newRegionIds,
            batteryIndex,
            List.of(battery)));
  }

  private void appendReadings(int... batteryIndexes) {
    var builder = new ReadingBatchBuilder();
    Arrays.stream(batteryIndexes)
        .forEach(battery -> builder.addReading(battery, shardLog.size(), 100, 0));
    appendEntry(
        shardLog,
        SHARD,
        1,
        ReadingBatch.ENTRY_TYPE,
        settings.settlementStartSecond() / settings.periodSeconds(),
        builder.encode());
  }

  private void appendEntry(List<Entry> log, long term, DispatchEntry entry) {
    appendEntry(
        log, JournalIds.DISPATCH, term, entry.getType(), entry.getHeaderPeriod(), entry.encode());
  }

  private void appendEntry(
      List<Entry> log, int journalId, long term, int type, long period, byte[] payload) {
    timeMillis += 1000;
    log.add(
        Entry.create(
            journalId,
            log.size() + 1L,
            term,
            timeMillis,
            type,
            period,
            payload,
            log.isEmpty() ? Digest.ZERO : createCut(log).hash()));
  }

  private static Cut createCut(List<Entry> log) {
    EntryHeader header = log.getLast().header();
    return new Cut(header.journalId(), header.index(), header.computeHash());
  }

  /** Combines the segment of the whole log with the metadata of its committed part. */
  private void writeReplica(String node, List<Entry> log, int commitIndex) throws IOException {
    Path dataDirectory = cluster.getDataDirectory(NodeId.parse(node));
    seedDirectory(dataDirectory, node, log);
    seedDirectory(directory.resolve(node), node, log.subList(0, commitIndex));
    Files.copy(
        directory.resolve(node).resolve("journal/metadata"),
        dataDirectory.resolve("journal/metadata"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private void seedDirectory(Path dataDirectory, String node, List<Entry> log) {
    ReplicaSeeder seeder =
        JournalReplica.createSeeder(Replicas.openDisk(dataDirectory), settings, NodeId.parse(node));
    log.forEach(seeder::addEntry);
    seeder.finish();
  }

  private void damagePayload(String node, List<Entry> log, int index) throws IOException {
    Path segment =
        cluster.getDataDirectory(NodeId.parse(node)).resolve("journal/segment-000000000000000001");
    byte[] bytes = Files.readAllBytes(segment);
    long endOffset =
        log.stream()
            .limit(index)
            .map(Entry::header)
            .mapToLong(SegmentFormat::computeFrameBytes)
            .sum();
    bytes[(int) endOffset - 1] ^= 1;
    Files.write(segment, bytes);
  }

  private List<Entry> readLog(String node) {
    StoredLog log =
        StoredLog.openLog(Replicas.openDisk(cluster.getDataDirectory(NodeId.parse(node))))
            .orElseThrow();
    return LongStream.rangeClosed(1, log.getCommitBoundary().index())
        .mapToObj(index -> log.readEntry(index).orElseThrow())
        .toList();
  }
}
