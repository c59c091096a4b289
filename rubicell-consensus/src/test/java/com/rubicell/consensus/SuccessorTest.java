package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.ReplicaMessage.SnapshotChunk;
import com.rubicell.consensus.ReplicaMessage.VoteRequest;
import com.rubicell.testkit.SimulatedNetwork.MessageFilter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A replica that has synced every entry, but has not applied them, is no successor. */
class SuccessorTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final SimulatedReplica leader = cluster.waitForLeader();
  private final SimulatedReplica follower = cluster.getPeer(leader, 1);

  @Test
  void replacesACorruptSnapshotThatIsNewerThanEveryPeers() {
    // The lowest replica index has the shortest snapshot interval.
    SimulatedReplica damaged = cluster.replicas.getFirst();
    while (cluster.replicas.stream()
        .skip(1)
        .anyMatch(
            peer -> peer.getStatus().snapshotIndex() + 1 >= damaged.getStatus().firstIndex())) {
      assertTrue(cluster.history.getLastIndex() < 2_000);
      cluster.commitEntries(1);
      damaged.getJournal().setArchivedIndex(cluster.history.getLastIndex());
      cluster.runForMillis(600);
    }
    restartWithCorruptSnapshot(damaged);
    cluster.runUntil(cluster::isConverged);
  }

  @Test
  void stoppingLeaderSkipsAFollowerThatLacksASnapshot() {
    withholdSnapshot();
    leader.getJournal().retire(leader.getEnvironment()::crash);
    cluster.runForMillis(30);
    assertEquals(0, follower.getStatus().electionCount());
    assertEquals(1, cluster.getLeaders().size());
  }

  @Test
  void stoppingLeaderSkipsAFollowerThatIsStopping() {
    cluster.runForMillis(1_000);
    follower.getJournal().retire(() -> {});
    cluster.runForMillis(30);
    leader.getJournal().retire(leader.getEnvironment()::crash);
    cluster.runForMillis(30);
    assertEquals(1, cluster.getLeaders().size());
  }

  @Test
  void electedReplicaThatLacksASnapshotHandsOver() {
    withholdSnapshot();
    MessageFilter filter =
        (source, _, message) -> !(message instanceof VoteRequest) || source.equals(follower.nodeId);
    cluster.network.addFilter(filter);
    leader.losePower();
    cluster.runUntil(() -> follower.getStatus().electionCount() == 1);
    cluster.network.removeFilter(filter);
    assertNotEquals(follower, cluster.waitForLeader());
  }

  @Test
  void restartedReplicaIsNotReadyUntilItHasReplayedItsLog() {
    cluster.commitEntries(300);
    cluster.runForMillis(3_000);
    follower.disk.setLatency(Duration.ofMillis(20), Duration.ofMillis(20));
    restartWithCorruptSnapshot(follower);
    cluster.runUntil(() -> follower.getStatus().isReady());
    assertEquals(cluster.history.getLastIndex(), follower.getStatus().appliedIndex());
  }

  private void withholdSnapshot() {
    cluster.commitEntries(300);
    follower.getJournal().setArchivedIndex(200);
    cluster.runForMillis(1_500);
    cluster.network.addFilter((_, _, message) -> !(message instanceof SnapshotChunk));
    restartWithCorruptSnapshot(follower);
    cluster.runForMillis(1_000);
    assertTrue(follower.hasRecovered());
    assertFalse(follower.getStatus().isReady());
  }

  private static void restartWithCorruptSnapshot(SimulatedReplica replica) {
    replica.losePower();
    assertTrue(replica.disk.corruptRandomBit("snapshot"));
    replica.restart();
  }
}
