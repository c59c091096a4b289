package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.testkit.KnownIssue;
import com.rubicell.testkit.SimulatedDisk;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All replicas start with {@link LogOrigin#PRESUMED}, as after an upgrade from format 2. */
class UnmarkedLogTest {
  @ParameterizedTest(name = "replicaCount={0}")
  @ValueSource(ints = {3, 5})
  void recoversAfterALaggingMinorityHasVerifiedItselfFirst(int replicaCount) {
    SimulatedCluster cluster = createClusterWithLaggingMinority(replicaCount);
    int majority = replicaCount / 2 + 1;
    cluster.replicas.subList(0, majority).forEach(SimulatedReplica::restart);
    cluster.runForMillis(2_000);
    // The last of five replicas stays down.
    cluster.replicas.get(majority).restart();
    cluster.commitEntries(1);
  }

  @Test
  void recoversWithOneEmptyAndOneLaggingPeer() {
    SimulatedCluster cluster = createClusterWithLaggingMinority(3);
    cluster.replicas.get(1).disk = new SimulatedDisk(cluster.simulation);
    cluster.replicas.forEach(SimulatedReplica::restart);
    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
  }

  @Test
  void recoversAlthoughTheEntryAtThePeersCommitIndexIsCorrupt() {
    var cluster = new SimulatedCluster(1, 3);
    SimulatedReplica damaged = cluster.waitForLeader();
    cluster.runForMillis(1_500);
    SimulatedDisk[] oldDisks =
        cluster.replicas.stream()
            .map(replica -> replica.disk.copyImage())
            .toArray(SimulatedDisk[]::new);
    cluster.commitEntries(1);
    cluster.runForMillis(1_500);
    stopAndRemoveMarkers(cluster);
    cluster.replicas.stream()
        .filter(replica -> !replica.equals(damaged))
        .forEach(replica -> replica.disk = oldDisks[replica.nodeId.index()]);
    damaged.disk.corruptByte(
        damaged.disk.listFiles().stream()
            .filter(name -> name.startsWith("segment"))
            .findFirst()
            .orElseThrow(),
        20);
    assertFalse(damaged.isLogIntact());

    cluster.replicas.forEach(SimulatedReplica::restart);

    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
  }

  @Test
  void verifiesItsLogWithoutAnAssertionWhileItsOnlyRunningPeerIsLagging() {
    SimulatedCluster cluster = createClusterWithLaggingMinority(3);
    cluster.replicas.subList(0, 2).forEach(SimulatedReplica::restart);
    cluster.runForMillis(30_000);

    KnownIssue.expectFailure(
        "a lagging peer cannot verify an unmarked log",
        () -> assertNotEquals(Optional.of(LogOrigin.PRESUMED), cluster.replicas.get(1).origin));
  }

  @Test
  void resumesWhileItsOnlyRunningPeerIsLagging() {
    SimulatedCluster cluster = createClusterWithLaggingMinority(3);
    cluster.replicas.subList(0, 2).forEach(SimulatedReplica::restart);
    cluster.runForMillis(5_000);
    assertEquals(Optional.empty(), resumeReplica(cluster, 1));
    cluster.runForMillis(1_000);
    assertEquals(Optional.empty(), resumeReplica(cluster, 0));
    cluster.commitEntries(1);
  }

  @Test
  void doesNotResumeAfterItsLaggingPeerHasStopped() {
    SimulatedCluster cluster = createClusterWithLaggingMinority(3);
    cluster.replicas.subList(0, 2).forEach(SimulatedReplica::restart);
    cluster.runForMillis(5_000);
    cluster.replicas.getFirst().losePower();
    cluster.runForMillis(5_000);
    assertTrue(resumeReplica(cluster, 1).isPresent());
    assertEquals(Optional.of(LogOrigin.PRESUMED), cluster.replicas.get(1).origin);
  }

  @Test
  void waitsForAnAssertionIfOnePeerIsLaggingAndTheOtherHasAnOldDisk() {
    var cluster = new SimulatedCluster(1, 3);
    cluster.commitEntries(1);
    cluster.runForMillis(1_500);
    SimulatedDisk oldDisk = cluster.replicas.getLast().disk.copyImage();
    makeMinorityLag(cluster);
    cluster.replicas.getLast().disk = oldDisk;
    cluster.replicas.forEach(SimulatedReplica::restart);
    cluster.runForMillis(5_000);
    assertFalse(cluster.replicas.get(1).hasRecovered());

    assertEquals(Optional.empty(), resumeReplica(cluster, 1));

    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
  }

  private static Optional<String> resumeReplica(SimulatedCluster cluster, int index) {
    return cluster.replicas.get(index).getJournal().resumeFromDisk("admin", "test").refusal();
  }

  /** The first replicas hold only entries that the majority has deleted. All are stopped. */
  private static SimulatedCluster createClusterWithLaggingMinority(int replicaCount) {
    var cluster = new SimulatedCluster(1, replicaCount);
    makeMinorityLag(cluster);
    return cluster;
  }

  private static void makeMinorityLag(SimulatedCluster cluster) {
    int replicaCount = cluster.replicas.size();
    cluster.commitEntries(10);
    cluster.runForMillis(1_500);
    cluster.replicas.subList(0, replicaCount / 2).forEach(SimulatedReplica::losePower);
    cluster.commitEntries(300);
    cluster
        .replicas
        .subList(replicaCount / 2, replicaCount)
        .forEach(replica -> replica.getJournal().setArchivedIndex(200));
    cluster.runForMillis(1_500);
    assertTrue(cluster.replicas.getLast().getStatus().firstIndex() > 100);
    stopAndRemoveMarkers(cluster);
  }

  private static void stopAndRemoveMarkers(SimulatedCluster cluster) {
    for (SimulatedReplica replica : cluster.replicas) {
      replica.losePower();
      replica.origin = Optional.of(LogOrigin.PRESUMED);
    }
  }
}
