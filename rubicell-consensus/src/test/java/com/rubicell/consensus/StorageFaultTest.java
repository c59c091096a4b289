package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.storage.LogAnchor;
import com.rubicell.consensus.storage.ReplicaDirectory;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.FormatException;
import com.rubicell.testkit.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageFaultTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

  private static List<String> listFiles(SimulatedReplica replica, String prefix) {
    return replica.disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Test
  void repairsDifferentCorruptEntriesOnEveryReplica() {
    cluster.commitEntries(35);
    cluster.runForMillis(1_500);
    for (SimulatedReplica replica : cluster.replicas) {
      replica.losePower();
      replica.disk.corruptByte(listFiles(replica, "segment").get(replica.nodeId.index()), 20);
      assertFalse(replica.isLogIntact());
    }
    cluster.replicas.forEach(SimulatedReplica::restart);
    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
    assertTrue(cluster.replicas.stream().allMatch(SimulatedReplica::isLogIntact));
  }

  @Test
  void scrubRepairsADeletedSegmentThatNothingElseReads() {
    cluster.commitEntries(100);
    cluster.runForMillis(1_000);
    SimulatedReplica leader = cluster.waitForLeader();
    leader.disk.delete(listFiles(leader, "segment").get(2));
    assertFalse(leader.isLogIntact());
    cluster.runForMillis(20_000);
    leader.losePower();
    assertTrue(leader.isLogIntact());
  }

  @Test
  void takesASnapshotFromAPeerWhenACorruptEntryIsDeletedEverywhereElse() {
    cluster.commitEntries(300);
    SimulatedReplica damaged = cluster.replicas.getLast();
    cluster.replicas.stream()
        .limit(2)
        .forEach(replica -> replica.getJournal().setArchivedIndex(200));
    cluster.runForMillis(1_500);
    damaged.losePower();
    damaged.disk.corruptByte(listFiles(damaged, "segment").getFirst(), 20);
    // The peers must also replace their snapshots, which they do not know to be corrupt.
    cluster.replicas.forEach(replica -> assertTrue(replica.disk.corruptRandomBit("snapshot")));
    damaged.restart();
    cluster.runUntil(cluster::isConverged);
    assertEquals(301, damaged.getStatus().snapshotIndex());
  }

  @Test
  void scrubRepairsAnEntryThatIsStillInMemory() {
    cluster.commitEntries(1);
    cluster.runForMillis(1_500);
    SimulatedReplica follower = cluster.getPeer(cluster.waitForLeader(), 1);
    follower.disk.corruptByte(listFiles(follower, "segment").getFirst(), 20);
    assertFalse(follower.isLogIntact());
    cluster.runForMillis(3_000);
    follower.losePower();
    assertTrue(follower.isLogIntact());
  }

  @Test
  void scrubReturnsToTheFirstEntryWhileTheLogGrows() {
    cluster.commitEntries(20);
    SimulatedReplica follower = cluster.getPeer(cluster.waitForLeader(), 1);
    for (int step = 0; step < 100; step++) {
      if (step == 10) {
        follower.disk.corruptByte(listFiles(follower, "segment").getFirst(), 20);
      }
      cluster.commitEntries(4);
      cluster.runForMillis(400);
    }
    assertTrue(follower.isLogIntact());
  }

  @Test
  void scrubReplacesTheCorruptSnapshotOfARunningReplica() {
    cluster.commitEntries(60);
    cluster.runForMillis(1_000);
    SimulatedReplica follower = cluster.getPeer(cluster.waitForLeader(), 1);
    SnapshotFiles.checkSnapshot(follower.disk);
    assertTrue(follower.disk.corruptRandomBit("snapshot"));
    assertThrows(FormatException.class, () -> SnapshotFiles.checkSnapshot(follower.disk));
    cluster.runForMillis(10_000);
    assertTrue(SnapshotFiles.readSnapshot(follower.disk).isPresent());
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void repairsAnUnreadableSegmentAndSnapshot(boolean restarts) {
    cluster.commitEntries(60);
    cluster.runForMillis(1_500);
    SimulatedReplica follower = cluster.getPeer(cluster.waitForLeader(), 1);
    follower.disk.failReadsAt(listFiles(follower, "segment").getFirst(), 1_000);
    follower.disk.failReadsAt(listFiles(follower, "snapshot").getFirst(), 1_000);
    if (restarts) {
      follower.restart();
    }

    cluster.runForMillis(20_000);

    assertTrue(follower.isRunning());
    assertTrue(follower.isLogIntact());
    assertTrue(SnapshotFiles.readSnapshot(follower.disk).isPresent());
  }

  @Test
  void checkDoesNotReportEntriesThatWereDeletedAfterItReadTheAnchor() {
    cluster.commitEntries(300);
    cluster.runForMillis(1_000);
    SimulatedReplica replica = cluster.replicas.getFirst();
    LogAnchor anchor = ReplicaDirectory.readMetadata(replica.disk).orElseThrow().anchor();
    replica.getJournal().setArchivedIndex(200);
    cluster.runForMillis(1_000);

    assertEquals(
        replica.getStatus().firstIndex(),
        ReplicaDirectory.checkEntries(replica.disk, anchor).firstIndex());
    assertThrows(
        ReplicaDirectory.DeletedEntryException.class,
        () -> ReplicaDirectory.scanEntries(replica.disk, 1, 300, _ -> {}));
  }

  @ParameterizedTest(name = "emptyDisk={0}")
  @ValueSource(booleans = {false, true})
  void copiesFromAnotherPeerIfTheLeaderCannotReadAnArchivedEntry(boolean emptyDisk) {
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica lagging = cluster.getPeer(leader, 2);
    cluster.runUntil(cluster::isConverged);
    cluster.network.isolateNodes(List.of(lagging.nodeId));
    cluster.commitEntries(300);
    cluster.getPeer(leader, 1).getJournal().setArchivedIndex(200);
    cluster.runForMillis(1_500);
    leader.disk.corruptByte(listFiles(leader, "segment").get(3), 20);

    cluster.network.unblockAllLinks();
    if (emptyDisk) {
      lagging.restartWith(new SimulatedDisk(cluster.simulation));
    }
    cluster.runUntil(cluster::isConverged);
  }

  @Test
  void leaderWhoseDiskHangsHandsOverAlthoughFewBytesArePending() {
    SimulatedReplica leader = cluster.waitForLeader();
    leader.disk.setLatency(Duration.ofHours(1), Duration.ofHours(1));
    cluster.commitEntries(1);
    cluster.runForMillis(3_000);
    assertNotEquals(leader, cluster.waitForLeader());
  }

  @Test
  void deletesOnlyArchivedSegments() {
    cluster.commitEntries(500);
    cluster.runForMillis(1_000);
    SimulatedReplica leader = cluster.waitForLeader();
    assertEquals(1, leader.getStatus().firstIndex());
    int segmentCount = listFiles(leader, "segment").size();

    leader.getJournal().setArchivedIndex(400);
    cluster.runForMillis(1_000);
    assertTrue(leader.getStatus().firstIndex() <= 401);
    assertTrue(listFiles(leader, "segment").size() < segmentCount / 3);
  }

  @Test
  void movesTheLeadershipOffAFullDiskThenRefusesUntilSpaceIsFreed() {
    SimulatedReplica firstLeader = cluster.waitForLeader();
    firstLeader.disk.setFreeBytes(500_000);
    cluster.runForMillis(1_000);
    assertNotEquals(firstLeader, cluster.waitForLeader());
    assertEquals(Admission.OPEN, cluster.waitForLeader().getJournal().getAdmission());

    cluster.replicas.forEach(replica -> replica.disk.setFreeBytes(500_000));
    cluster.runForMillis(1_000);
    assertEquals(Admission.DISK_FULL, cluster.waitForLeader().getJournal().getAdmission());

    cluster.replicas.forEach(replica -> replica.disk.setFreeBytes(1L << 40));
    cluster.runForMillis(1_000);
    assertEquals(Admission.OPEN, cluster.waitForLeader().getJournal().getAdmission());
  }

  @Test
  void stoppedReplicaDoesNotCountAsHavingDiskSpace() {
    SimulatedReplica leader = cluster.waitForLeader();
    cluster.getPeer(leader, 1).losePower();
    cluster.getPeer(leader, 2).disk.setFreeBytes(500_000);
    cluster.runForMillis(1_000);
    assertEquals(Admission.DISK_FULL, leader.getJournal().getAdmission());
    cluster.commitEntries(1);
  }

  @Test
  void hasNoLeaderAndNoElectionsWhileNoMajorityCanStoreAnEntry() {
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica exhausted = cluster.getPeer(leader, 2);
    cluster.getPeer(leader, 1).losePower();
    exhausted.disk.setFreeBytes(100_000);
    long term = leader.getStatus().term();
    cluster.runForMillis(10_000);
    assertFalse(leader.getStatus().isReady());
    assertEquals(term, leader.getStatus().term());

    exhausted.disk.setFreeBytes(1L << 40);
    cluster.commitEntries(1);
  }

  @Test
  void exhaustedFollowerDeletesTheEntriesThatAreArchivedLater() {
    cluster.commitEntries(300);
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    follower.disk.setFreeBytes(100_000);
    cluster.runForMillis(1_000);
    // The follower takes no entry, and so not the one that reports the archive's progress.
    leader.getJournal().setArchivedIndex(300);
    cluster.runForMillis(1_000);
    assertTrue(follower.getStatus().firstIndex() > 200);
  }

  @Test
  void exhaustedReplicaThatRestartsBehindDeletesItsArchivedEntries() {
    cluster.commitEntries(300);
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    follower.disk.setFreeBytes(100_000);
    cluster.runForMillis(1_000);
    cluster.commitEntries(5);
    follower.restart();
    cluster.runForMillis(1_000);

    leader.getJournal().setArchivedIndex(300);
    cluster.runForMillis(1_500);

    assertFalse(follower.hasRecovered());
    assertTrue(follower.getStatus().firstIndex() > 200);
  }

  @Test
  void lowDiskDeletesArchivedEntriesBeforeTheSnapshotIntervalEnds() {
    cluster.commitEntries(25);
    cluster.replicas.forEach(replica -> replica.disk.setFreeBytes(500_000));
    cluster.runForMillis(1_000);
    SimulatedReplica leader = cluster.waitForLeader();
    assertEquals(0, leader.getStatus().snapshotIndex());
    leader.getJournal().setArchivedIndex(25);
    cluster.runForMillis(1_500);
    assertTrue(leader.getStatus().firstIndex() > 1);
  }

  @Test
  void isNotReadyWhileItsDiskCannotStoreAnEntry() {
    SimulatedReplica follower = cluster.getPeer(cluster.waitForLeader(), 1);
    cluster.runUntil(cluster::isConverged);
    follower.disk.setFreeBytes(100_000);
    cluster.runForMillis(1_000);
    assertFalse(follower.getStatus().isReady());
    follower.disk.setFreeBytes(1L << 40);
    cluster.runUntil(cluster::isConverged);
  }

  @Test
  void refusesWorkWhileTooManyBytesArePending() {
    JournalReplica journal = cluster.waitForLeader().getJournal();
    journal.append(SimulatedCluster.ENTRY_TYPE, 0, new byte[1 << 20]);
    assertEquals(Admission.OVERLOADED, journal.getAdmission());
    cluster.runForMillis(20);
    assertEquals(Admission.OPEN, journal.getAdmission());
  }

  @Test
  void commitsNothingBeforeAMajorityHasSynced() {
    SimulatedReplica leader = cluster.waitForLeader();
    cluster.runForMillis(20);
    List<SimulatedReplica> followers =
        List.of(cluster.getPeer(leader, 1), cluster.getPeer(leader, 2));
    for (SimulatedReplica follower : followers) {
      follower.disk.setLatency(Duration.ofMillis(100), Duration.ofMillis(100));
      follower.disk.failNextSync();
    }
    EntryHeader header = cluster.appendEntry(leader);
    cluster.runForMillis(1_000);
    assertEquals(header.index() - 1, leader.getStatus().commitIndex());
    assertTrue(followers.stream().noneMatch(SimulatedReplica::isRunning));
  }

  @Test
  void refusesTheDiskOfAnotherNode() {
    SimulatedDisk otherDisk = cluster.replicas.get(1).disk.copyImage();
    assertEquals(
        "the journal directory belongs to dispatch-1 of cluster test in epoch 1, but this is dispatch-0 of cluster test in epoch 1",
        assertThrows(
                IllegalStateException.class,
                () -> cluster.replicas.getFirst().restartWith(otherDisk))
            .getMessage());
  }

  @Test
  void refusesToFormatAnExistingReplica() {
    SimulatedReplica replica = cluster.replicas.getFirst();
    assertThrows(
        IllegalStateException.class,
        () -> JournalReplica.format(replica.disk, cluster.settings, replica.nodeId));
  }

  @Test
  void refusesAnUnknownStorageVersion() {
    SimulatedDisk disk = new SimulatedDisk(cluster.simulation);
    JournalReplica.format(disk, cluster.settings, cluster.replicas.getFirst().nodeId);
    byte[] bytes = disk.read("metadata", 0, 4096);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(8, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 4, bytes.length - 4);
    buffer.putInt(0, (int) checksum.getValue());
    disk.write("metadata", 0, List.of(bytes));
    assertEquals(
        "storage format version of metadata must be 1 or 6, but was 2",
        assertThrows(FormatException.class, () -> cluster.replicas.getFirst().restartWith(disk))
            .getMessage());
  }
}
