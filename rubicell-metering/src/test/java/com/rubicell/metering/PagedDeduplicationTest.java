package com.rubicell.metering;

import static com.rubicell.metering.MeteringFixture.START_SECOND;
import static com.rubicell.metering.MeteringFixture.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.disk.Disk;
import com.rubicell.metering.MeteringFixture.Reading;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.NetworkConditions;
import com.rubicell.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PagedDeduplicationTest {
  private static final List<NodeId> REPLICAS = MeteringFixture.SETTINGS.getMeteringReplicas(0);

  private final MeteringFixture fixture = new MeteringFixture();

  @Test
  void journalsEachReadingOfAShuffledAndRepeatedDayOnce() {
    fixture.simulation.getNetwork().setConditions(NetworkConditions.FAULTY);
    List<Reading> expected = createReadings(86_400, 1);
    List<Reading> sent = new ArrayList<>(expected);
    sent.addAll(expected.subList(0, 13_600));
    Collections.shuffle(sent, new SplittableRandom(1));
    for (int start = 0; start < sent.size(); start += 2000) {
      fixture.submitReadings(true, sent.subList(start, start + 2000));
      fixture.simulation.runFor(Duration.ofMillis(60));
      if (start % 30_000 == 0) {
        fixture.losePower();
      }
    }
    fixture.simulation.runUntil(() -> fixture.committedTokens.size() == 50, TIMEOUT);

    assertEquals(List.of(), fixture.refusals);
    assertEquals(expected, readSortedJournal());
    assertTrue(listIntactFiles(fixture.waitForLeader(0)).size() > 1);
  }

  @Test
  void findsAReadingThatIsPagedOutWhileItsDuplicateAwaitsTheDisk() {
    List<Reading> expected = createReadings(4000, 1);
    fixture.commitReadings(createReadings(4000, 40));
    fixture.getDisk(fixture.waitForLeader(0)).setLatency(Duration.ZERO, Duration.ofMillis(150));
    List<Reading> sent = new ArrayList<>(expected);
    Collections.shuffle(sent, new SplittableRandom(2));
    for (int start = 0; start < sent.size(); start += 200) {
      fixture.submitReadings(true, sent.subList(Math.max(0, start - 800), start + 200));
      fixture.simulation.runFor(Duration.ofMillis(50));
    }
    fixture.simulation.runUntil(() -> fixture.committedTokens.size() == 21, TIMEOUT);

    assertEquals(expected, readSortedJournal());
  }

  @Test
  void findsDuplicatesInFilesThatAwaitTheirWrite() {
    NodeId leader = fixture.waitForLeader(0);
    for (int i = 0; i < 100_000; i++) {
      fixture.getDisk(leader).execute(Disk.Queue.BACKGROUND, () -> {}, () -> {});
    }
    List<Reading> readings = createReadings(8000, 2);
    fixture.commitReadings(readings);

    fixture.commitReadings(readings);

    assertEquals(readings, readSortedJournal());
    assertEquals(List.of(), listIntactFiles(leader));
    fixture.simulation.runFor(Duration.ofMinutes(5));
    assertFalse(listIntactFiles(leader).isEmpty());
  }

  @Test
  void replicasReplacedInTurnCopyTheFiles() {
    List<Reading> readings = commitPagedReadings();
    List<String> expectedFiles = listIntactFiles(REPLICAS.getFirst());
    for (NodeId replica : REPLICAS) {
      REPLICAS.forEach(node -> fixture.getReplica(node).setArchivedIndex(Long.MAX_VALUE));
      fixture.simulation.runFor(Duration.ofSeconds(3));
      fixture.restartWithEmptyDisk(replica);
      fixture.simulation.runFor(Duration.ofSeconds(10));
      assertTrue(fixture.getReplica(replica).getStatus().firstIndex() > 1);
      assertEquals(expectedFiles, listIntactFiles(replica));
    }

    fixture.commitReadings(readings);

    assertEquals(readings.size(), fixture.uploader.getStatistics().duplicateCount());
  }

  @Test
  void leaderRepairsACorruptFileBeforeItAnswers() {
    List<Reading> readings = commitPagedReadings();
    NodeId leader = fixture.waitForLeader(0);
    List<String> expectedFiles = listIntactFiles(leader);
    expectedFiles.forEach(name -> fixture.getDisk(leader).corruptByte(name, 5));

    fixture.commitReadings(readings);

    assertEquals(readings, readSortedJournal());
    assertEquals(expectedFiles, listIntactFiles(leader));
  }

  @Test
  void leaderRepairsAnUnreadableFileBeforeItAnswers() {
    List<Reading> readings = commitPagedReadings();
    NodeId leader = fixture.waitForLeader(0);
    List<String> expectedFiles = listIntactFiles(leader);
    expectedFiles.forEach(name -> fixture.getDisk(leader).failReadsAt(name, 5));

    fixture.commitReadings(readings);

    assertEquals(readings, readSortedJournal());
    assertEquals(expectedFiles, listIntactFiles(leader));
  }

  @Test
  void scrubRepairsAFileThatNothingReads() {
    commitPagedReadings();
    NodeId replica = REPLICAS.getLast();
    List<String> expectedFiles = listIntactFiles(replica);
    assertTrue(fixture.getDisk(replica).corruptRandomBit(IntervalFile.NAME_PREFIX));

    fixture.simulation.runUntil(() -> listIntactFiles(replica).equals(expectedFiles), TIMEOUT);
  }

  @Test
  void filesThatNoReplicaHasLoseNoReading() {
    commitPagedReadings();
    REPLICAS.forEach(node -> listIntactFiles(node).forEach(fixture.getDisk(node)::delete));
    var lateReading = new Reading(0, START_SECOND - 39_999, 7);

    fixture.commitReadings(List.of(lateReading));

    assertTrue(fixture.readJournal(0).contains(lateReading));
  }

  private List<Reading> commitPagedReadings() {
    List<Reading> readings = createReadings(40_000, 2);
    for (int start = 0; start < readings.size(); start += 4000) {
      fixture.commitReadings(readings.subList(start, start + 4000));
    }
    fixture.simulation.runFor(Duration.ofSeconds(2));
    assertFalse(listIntactFiles(REPLICAS.getFirst()).isEmpty());
    return readings;
  }

  private List<String> listIntactFiles(NodeId replica) {
    SimulatedDisk disk = fixture.getDisk(replica);
    return disk.listFiles().stream()
        .filter(name -> name.endsWith(Digest.compute(disk.read(name, 0, 1 << 20)).toHex()))
        .toList();
  }

  private List<Reading> readSortedJournal() {
    return fixture.readJournal(0).stream()
        .sorted(Comparator.comparingLong(Reading::second))
        .toList();
  }

  private static List<Reading> createReadings(int spanSeconds, int stepSeconds) {
    List<Reading> readings = new ArrayList<>();
    for (int offset = 0; offset < spanSeconds; offset += stepSeconds) {
      readings.add(new Reading(0, START_SECOND - spanSeconds + offset, offset * 997 % 4000));
    }
    return readings;
  }
}
