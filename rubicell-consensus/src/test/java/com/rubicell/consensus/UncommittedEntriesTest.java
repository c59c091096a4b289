package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.ReplicaMessage.FollowerProgress;
import com.rubicell.consensus.ReplicaMessage.LeaderHeartbeat;
import com.rubicell.journal.EntryHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UncommittedEntriesTest {
  private static final int OUTAGE_MILLIS = 5_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final SimulatedReplica leader = cluster.waitForLeader();

  UncommittedEntriesTest() {
    cluster.runUntil(cluster::isConverged);
  }

  @ParameterizedTest(name = "firstPausedOffset={0}")
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void discardsAnEntryThatAPausedMajorityLeftUncommitted(int firstPausedOffset) {
    EntryHeader header = cluster.appendEntry(leader);
    cluster.runForMillis(0);
    pauseMajority(firstPausedOffset);
    endOutage();
    assertNotEquals(header, cluster.history.getHeader(header.index()));
  }

  @Test
  void keepsAnEntryThatOnlyItsLeaderKnowsToBeCommitted() {
    EntryHeader header = cluster.appendEntry(leader);
    long term = header.term();
    cluster.network.addFilter(
        (_, _, message) ->
            !(message instanceof LeaderHeartbeat heartbeat && heartbeat.sender().term() == term));
    cluster.runUntil(() -> cluster.history.getLastIndex() == header.index());
    pauseMajority(1);
    endOutage();
    assertEquals(
        header.computeHash(), cluster.history.getHeader(header.index() + 1).previousHash());
  }

  @Test
  void keepsAnEntryWhoseLeaderHasRestarted() {
    EntryHeader header = cluster.appendEntry(leader);
    pauseMajority(1);
    cluster.runForMillis(20);
    leader.restart();
    endOutage();
    assertEquals(header, cluster.history.getHeader(header.index()));
  }

  @Test
  void keepsAnEntryThatALaterLeaderCommitted() {
    cluster.network.addFilter(
        (_, destination, message) ->
            !(message instanceof FollowerProgress progress
                && progress.sender().term() == 1
                && destination.equals(leader.nodeId)));
    EntryHeader header = cluster.appendEntry(leader);
    cluster.runUntil(() -> cluster.history.getLastIndex() > header.index());
    pauseMajority(2);
    endOutage();
    assertEquals(header, cluster.history.getHeader(header.index()));
    assertTrue(cluster.waitForLeader().getStatus().term() > header.term() + 1);
  }

  private void pauseMajority(int firstOffset) {
    for (int offset = firstOffset; offset < firstOffset + 3; offset++) {
      cluster.getPeer(leader, offset).getEnvironment().pause();
    }
  }

  private void endOutage() {
    cluster.runForMillis(OUTAGE_MILLIS);
    cluster.replicas.forEach(replica -> replica.getEnvironment().resume());
    cluster.runForMillis(1_000);
    cluster.commitEntries(1);
    cluster.runUntil(cluster::isConverged);
  }
}
