package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.Receipt;
import com.rubicell.consensus.storage.SegmentFormat;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.metering.EarlyReading;
import com.rubicell.metering.EarlyReadingChange;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.ReserveChange;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.restore.RestoreReport.Gap;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.DirectoryArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores clusters that have no archived seal, from replicas whose logs each test writes. */
class ClusterRestorerTest extends RestoreFixture {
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

    var cease = (Instruction) DispatchEntry.decode(readLog("dispatch-4").get(2)).orElseThrow();
    assertEquals(isComplete, report.journals().getFirst().complete());
    assertEquals(
        isComplete ? 1 : 2, ClusterDirectory.open(cluster.root()).configuration().getFeedEpoch());
    assertArrayEquals(new long[2], cease.totalWatts());
    assertEquals(
        (isComplete ? shardLog : dispatchLog).getLast().header().timeMillis(), cease.startMillis());
    assertLogStartsWith(shardLog, "metering-0-2");
  }

  /** Every majority has a member with the signed entries, unless the disks are old copies. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void isCompleteOnlyIfASurvivingLogReachesTheLastSeal(boolean hasCurrentLog) throws IOException {
    var oldLog = new ArrayList<>(dispatchLog);
    appendEntry(dispatchLog, 1, new BatteryExclusion("a", false, new int[] {0}));
    appendReadings(0);
    appendSeal(1);
    publishSeals(directory.resolve("archive"));
    for (int i = 0; i < 3; i++) {
      writeReplica("dispatch-" + i, i == 0 && hasCurrentLog ? dispatchLog : oldLog, 2);
    }

    RestoreReport report = openRestorer().restoreCluster();

    assertEquals(hasCurrentLog, report.journals().getFirst().complete());
  }

  @Test
  void endsTheFeedPositionsIfTheDirectoryMissedARestore() throws IOException {
    settings =
        cluster
            .configuration()
            .edit(document -> document.withObjectProperty("cluster").put("epoch", 2))
            .getSettings();
    writeReplica("metering-0-0", shardLog, 0);
    for (int i = 0; i < 5; i++) {
      writeReplica("dispatch-" + i, dispatchLog, 2);
    }

    RestoreReport report =
        new ClusterRestorer(
                cluster, 3, new DirectoryArchive(directory.resolve("archive")), List.of(), false)
            .restoreCluster();

    assertTrue(report.journals().getFirst().complete());
    assertEquals(3, ClusterDirectory.open(cluster.root()).configuration().getFeedEpoch());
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
  void keepsTheDispatchEntriesAfterAnAcceptedGap() throws IOException {
    appendEntry(dispatchLog, 1, new AvailabilityEntry(List.of()));
    enrolBattery(1, List.of());
    writeReplica("dispatch-0", dispatchLog, 4);
    damagePayload("dispatch-0", dispatchLog, 3);

    assertRefused("from entry 3 of journal 0");
    createRestorer(true).restoreCluster();

    List<Digest> payloadHashes =
        readLog("dispatch-1").stream().map(entry -> entry.header().payloadHash()).toList();
    assertTrue(payloadHashes.contains(dispatchLog.getLast().header().payloadHash()));
  }

  @Test
  void findsTheEntriesAfterADamagedHeader() throws IOException {
    IntStream.range(0, 4).forEach(_ -> appendReadings(0));
    writeReplica("dispatch-0", dispatchLog, 2);
    writeReplica("metering-0-0", shardLog, 4);
    Path segment =
        cluster
            .getDataDirectory(NodeId.parse("metering-0-0"))
            .resolve("journal/segment-000000000000000001");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[(int) SegmentFormat.computeFrameBytes(shardLog.getFirst().header())] ^= 1;
    Files.write(segment, bytes);

    RestoreReport report = createRestorer(true).restoreCluster();

    assertEquals(List.of(new Gap(2, 2)), report.journals().get(SHARD).gaps());
    assertArrayEquals(shardLog.get(3).payload(), readLog("metering-0-1").get(2).payload());
  }

  @Test
  void endsInstructionsAtAGapAndKeepsTheLaterOnes() throws IOException {
    appendInstruction("before", 1000);
    appendInstruction("lost", 0);
    appendInstruction("after", 2000);
    writeReplica("dispatch-0", dispatchLog, 5);
    damagePayload("dispatch-0", dispatchLog, 4);

    RestoreReport report = createRestorer(true).restoreCluster();

    List<Entry> restoredLog = readLog("dispatch-1");
    var cease = (Instruction) DispatchEntry.decode(restoredLog.get(3)).orElseThrow();
    assertArrayEquals(new long[2], cease.totalWatts());
    assertEquals(dispatchLog.get(2).header().timeMillis(), cease.startMillis());
    assertArrayEquals(dispatchLog.get(4).payload(), restoredLog.get(4).payload());
    assertEquals(List.of(new Gap(4, 4)), report.journals().getFirst().gaps());
    assertEquals(List.of("after"), report.rehashedInstructionIds());
    assertEquals(List.of("after"), report.instructionIdsAfterGap());
  }

  @Test
  void discardsAndNamesOnlyTheEntriesThatDependOnAGap() throws IOException {
    enrolBattery(1, List.of());
    enrolBattery(2, List.of());
    appendInstruction("dependent", 1000, 1000, 1000);
    appendEntry(dispatchLog, 1, new ReserveChange("test", new int[] {2}, new int[] {100}));
    appendEntry(dispatchLog, 1, new ReserveChange("test", new int[] {0}, new int[] {100}));
    appendReadings(0);
    appendSeal(1);
    writeReplica("dispatch-0", dispatchLog, 8);
    writeReplica("metering-0-0", shardLog, 1);
    damagePayload("dispatch-0", dispatchLog, 3);

    RestoreReport report = createRestorer(true).restoreCluster();

    assertEquals(
        List.of(4L, 5L, 6L),
        report.discardedEntries().stream().map(RestoreReport.DiscardedEntry::index).toList());
    assertEquals(List.of("dependent"), report.lostInstructionIds());
    assertEquals(List.of(), report.rehashedInstructionIds());
    assertEquals(List.of(1L), report.annulledSeals());
    assertArrayEquals(dispatchLog.get(6).payload(), readLog("dispatch-1").get(6).payload());
  }

  @Test
  void ceasesOnlyTheRegionsOfADiscardedInstruction() throws IOException {
    var battery = new Enrolment.Battery("battery-1", 1, 0, new BatteryRating(5000, 5000, 9000, ""));
    appendEntry(
        dispatchLog,
        1,
        new Enrolment(
            "test", settings.settlementStartSecond(), List.of("south"), 1, List.of(battery)));
    enrolBattery(2, List.of());
    appendInstruction(/* regionIndex= */ 1, "kept", 1000);
    appendInstruction("dependent", 1000, 1000);
    writeReplica("dispatch-0", dispatchLog, 6);
    damagePayload("dispatch-0", dispatchLog, 4);

    assertEquals(List.of("dependent"), createRestorer(true).restoreCluster().lostInstructionIds());

    var cease = (Instruction) DispatchEntry.decode(readLog("dispatch-1").get(5)).orElseThrow();
    assertEquals(List.of(0), cease.regions().stream().map(RegionSplit::regionIndex).toList());
    assertEquals(
        cease.reconstructRequest(List.of("north", "south")).computeDigest(), cease.requestDigest());
  }

  @Test
  void removesTheChangesOfOffsetsThatALostMoveMayHaveShifted() throws IOException {
    var battery = new Enrolment.Battery("battery-1", 1, 0, new BatteryRating(5000, 5000, 9000, ""));
    appendEntry(
        dispatchLog,
        1,
        new Enrolment(
            "test", settings.settlementStartSecond(), List.of("south"), 1, List.of(battery)));
    long movePeriod = settings.settlementStartSecond() / settings.periodSeconds() + 1;
    appendEntry(
        dispatchLog,
        1,
        new BatteryMove("test", movePeriod, List.of(), new int[] {1}, new int[] {0}));
    timeMillis += 1000L * settings.periodSeconds();
    // The moved battery has offset 1, which this one takes once the move is lost.
    enrolBattery(2, List.of());
    var changes = List.of(new RegionAvailability(0, new int[] {0, 1}, new byte[] {40, 41}));
    appendEntry(dispatchLog, 1, new AvailabilityEntry(changes));
    appendEntry(dispatchLog, 1, new PowerLimitEntry(changes));
    var ownUse = OwnUseEntry.Region.encodeRows(0, new int[] {0, 1}, new int[] {400, 410}, 2);
    appendEntry(dispatchLog, 1, new OwnUseEntry(List.of(ownUse)));
    writeReplica("dispatch-0", dispatchLog, 8);
    damagePayload("dispatch-0", dispatchLog, 4);

    createRestorer(true).restoreCluster();

    var expected = List.of(new RegionAvailability(0, new int[] {0}, new byte[] {40}));
    List<Entry> restoredLog = readLog("dispatch-1");
    assertArrayEquals(new AvailabilityEntry(expected).encode(), restoredLog.get(5).payload());
    assertArrayEquals(new PowerLimitEntry(expected).encode(), restoredLog.get(6).payload());
    var expectedOwnUse = OwnUseEntry.Region.encodeRows(0, new int[] {0}, new int[] {400}, 1);
    assertArrayEquals(
        new OwnUseEntry(List.of(expectedOwnUse)).encode(), restoredLog.get(7).payload());
  }

  @Test
  void listsAnInstructionWhosePricesWereInAGap() throws IOException {
    long period = settings.settlementStartSecond() / settings.periodSeconds();
    for (long offerPrice : List.of(11L, 100L)) {
      appendEntry(
          dispatchLog,
          1,
          new BidOfferPrices(
              "test", period, List.of(new BidOfferPrices.RegionPrices(0, offerPrice, 0))));
    }
    appendInstruction("after", 1000);
    writeReplica("dispatch-0", dispatchLog, 5);
    damagePayload("dispatch-0", dispatchLog, 4);

    assertEquals(List.of("after"), createRestorer(true).restoreCluster().instructionIdsAfterGap());

    List<Long> offerPrices =
        readLog("dispatch-1").stream()
            .flatMap(entry -> DispatchEntry.decode(entry).stream())
            .filter(BidOfferPrices.class::isInstance)
            .map(prices -> ((BidOfferPrices) prices).regions().getFirst().offerPrice())
            .toList();
    assertEquals(List.of(11L), offerPrices.stream().distinct().toList());
  }

  @Test
  void keepsEveryEntryAndTheIdleTimeIfItIsRepeatedBeforeAStart() throws IOException {
    appendInstruction("running", 1000);
    appendReadings(0);
    writeReplica("metering-0-0", shardLog, 1);
    for (int i = 0; i < 3; i++) {
      writeReplica("dispatch-" + i, dispatchLog, 3);
    }
    String expectedIdleTime = openRestorer().restoreCluster().idleFrom();
    List<Entry> expectedLog = readLog("dispatch-4");

    assertEquals(expectedIdleTime, openRestorer().restoreCluster().idleFrom());

    assertLogStartsWith(expectedLog, "dispatch-4");
    assertLogStartsWith(shardLog, "metering-0-2");
  }

  @Test
  void matchesAReceiptWhoseEntryAnEarlierRestoreRehashed() throws IOException {
    appendReadings(0);
    appendSeal(1);
    appendInstruction("kept", 1000);
    writeReplica("dispatch-0", dispatchLog, 4);
    Digest entryHash = createCut(dispatchLog).hash();
    assertEquals(List.of("kept"), openRestorer().restoreCluster().rehashedInstructionIds());
    List<Receipt> receipts =
        Stream.of("kept", "lost")
            .map(id -> new Receipt(settings.clusterId(), id, 4, entryHash, Digest.ZERO, ""))
            .toList();

    RestoreReport report =
        new ClusterRestorer(ClusterDirectory.open(cluster.root()), 3, getArchive(), receipts, false)
            .checkRestore();

    assertEquals(List.of("lost"), report.lostInstructionIds());
  }

  private void appendInstruction(String instructionId, int... setpointWatts) {
    appendInstruction(/* regionIndex= */ 0, instructionId, setpointWatts);
  }

  private void appendInstruction(int regionIndex, String instructionId, int... setpointWatts) {
    long[] levels = new long[2];
    Arrays.fill(levels, Arrays.stream(setpointWatts).sum());
    long startMillis = timeMillis + 1000;
    appendEntry(
        dispatchLog,
        1,
        new Instruction(
            instructionId,
            "test",
            Digest.ZERO,
            startMillis,
            /* price= */ 0,
            /* requestsAllRegions= */ true,
            Optional.empty(),
            startMillis,
            new int[] {0, 60_000},
            levels,
            List.of(
                new RegionSplit(
                    regionIndex, levels, new byte[2], List.of(IntColumn.encode(setpointWatts))))));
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
  void discardsTheEarlyReadingsOfBatteriesWhoseEnrolmentIsLost() throws IOException {
    var kept = new EarlyReading(0, settings.settlementStartSecond(), 100, 0);
    var lost = new EarlyReading(1, settings.settlementStartSecond(), 100, 0);
    appendEntry(
        shardLog,
        SHARD,
        1,
        EarlyReadingChange.ENTRY_TYPE,
        EntryHeader.NO_PERIOD,
        new EarlyReadingChange(List.of(kept, lost), List.of()).encode());
    writeReplica("dispatch-0", dispatchLog, 2);
    writeReplica("metering-0-0", shardLog, 1);

    RestoreReport report = createRestorer(false).restoreCluster();

    assertEquals(1, report.journals().get(SHARD).discardedReadingCount());
    assertEquals(
        List.of(kept),
        EarlyReadingChange.decode(readLog("metering-0-1").getFirst().payload()).added());
  }

  @Test
  void keepsTheRankOfABatchFromWhichItDiscardsReadings() throws IOException {
    var builder = new ReadingBatchBuilder();
    builder.addReading(0, 0, 100, 0);
    builder.addReading(1, 0, 100, 0);
    long period = settings.settlementStartSecond() / settings.periodSeconds();
    appendEntry(shardLog, SHARD, 1, ReadingBatch.ENTRY_TYPE, period, builder.encodeEarly());
    writeReplica("dispatch-0", dispatchLog, 2);
    writeReplica("metering-0-0", shardLog, 1);

    createRestorer(false).restoreCluster();

    var batch = new ReadingBatch();
    batch.decode(readLog("metering-0-1").getFirst().payload(), settings.periodSeconds());
    assertEquals(1, batch.getReadingCount());
    assertTrue(batch.isEarly());
  }

  @Test
  void annulsASealOfLostReadingsAndKeepsTheEntriesAfterIt() throws IOException {
    appendReadings(0);
    appendSeal(1);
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
}
