package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.EntryHeader;
import com.rubicell.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowTransferTest {
  /** A batch of the small options then takes two seconds, or 17 request timeouts. */
  private static final int BYTES_PER_SECOND = 2_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private long sentEntryCount;
  private long sentSnapshotBytes;
  private long snapshotFileBytes;

  @Test
  void followerPullsNoEntryThatIsQueuedOnASlowLink() {
    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    cluster.network.setLinkBandwidth(leader.nodeId, follower.nodeId, BYTES_PER_SECOND);
    cluster.network.addFilter(
        (_, destination, message) -> {
          if (destination.equals(follower.nodeId)
              && message instanceof ReplicaMessage.EntryBatch batch) {
            sentEntryCount += batch.entries().size();
          }
          return true;
        });

    int entryCount = 5;
    for (int i = 0; i < entryCount; i++) {
      leader.getJournal().append(SimulatedCluster.ENTRY_TYPE, EntryHeader.NO_PERIOD, new byte[300]);
      cluster.runForMillis(50);
    }
    cluster.runUntil(cluster::isConverged);

    assertEquals(entryCount, sentEntryCount);
  }

  @Test
  void followersPullALostEntryBeforeTheRequestTimeout() {
    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
    SimulatedReplica leader = cluster.waitForLeader();
    long expectedIndex = leader.getStatus().lastIndex() + 1;
    cluster.network.addFilter(
        (_, _, message) ->
            !(message instanceof ReplicaMessage.EntryBatch batch && batch.nonce() == 0));

    leader.getJournal().append(SimulatedCluster.ENTRY_TYPE, EntryHeader.NO_PERIOD, new byte[300]);
    cluster.runForMillis(60);

    assertEquals(expectedIndex, leader.getStatus().commitIndex());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyReplicaCopiesEverythingOnceOverASlowLink(boolean needsSnapshot) {
    cluster.commitEntries(200);
    cluster.replicas.forEach(
        replica -> replica.getJournal().setArchivedIndex(needsSnapshot ? 150 : 0));
    cluster.runForMillis(2_000);
    SimulatedReplica follower = cluster.getPeer(cluster.waitForLeader(), 1);
    cluster.replicas.forEach(
        peer -> cluster.network.setLinkBandwidth(peer.nodeId, follower.nodeId, BYTES_PER_SECOND));
    cluster.network.addFilter(
        (_, _, message) -> {
          if (message instanceof ReplicaMessage.EntryBatch batch) {
            sentEntryCount += batch.entries().size();
          } else if (message instanceof ReplicaMessage.SnapshotChunk chunk) {
            sentSnapshotBytes += chunk.bytes().length;
            snapshotFileBytes = chunk.fileBytes();
          }
          return true;
        });

    follower.restartWith(new SimulatedDisk(cluster.simulation));
    cluster.runUntil(cluster::isConverged);

    ReplicaStatus status = follower.getStatus();
    assertEquals(status.lastIndex() - status.firstIndex() + 1, sentEntryCount);
    assertEquals(needsSnapshot, snapshotFileBytes > 0);
    assertEquals(snapshotFileBytes, sentSnapshotBytes);
  }
}
