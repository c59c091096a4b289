package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalSubscriberTest implements EntryListener {
  private static final NodeId SETTLER = NodeId.of(NodeRole.SETTLER, 0);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
  private final JournalSubscriber subscriber =
      new JournalSubscriber(cluster.simulation.startNode(SETTLER), cluster.settings);
  private final List<String> events = new ArrayList<>();

  @Override
  public void handleEntry(Entry entry) {
    cluster.history.recordEntry(entry);
    events.add("entry " + entry.header().index());
  }

  @Override
  public void handleHeader(EntryHeader header) {
    events.add("header " + header.index());
  }

  @Override
  public void handleDeletedPrefix(long firstAvailableIndex) {
    events.add("deleted");
  }

  @Test
  void deliversOnlyHeadersOfUnselectedTypes() {
    subscriber.subscribe(JournalIds.DISPATCH, 1, Set.of(SimulatedCluster.ENTRY_TYPE), this);
    cluster.commitEntries(2);
    cluster.runForMillis(200);
    assertEquals(List.of("header 1", "entry 2", "entry 3"), events);
  }

  @Test
  void deliversNothingWhilePausedOrAfterCancellation() {
    Subscription subscription = subscriber.subscribe(JournalIds.DISPATCH, 2, this);
    subscription.pause();
    cluster.commitEntries(2);
    cluster.runForMillis(1_000);
    assertEquals(List.of(), events);

    subscription.resume();
    cluster.runForMillis(1_000);
    subscription.cancel();
    cluster.commitEntries(1);
    cluster.runForMillis(1_000);
    assertEquals(List.of("entry 2", "entry 3"), events);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void leavesAReplicaThatIsCutOffFromItsPeers(int replicaIndex) {
    subscriber.subscribe(JournalIds.DISPATCH, 1, this);
    cluster.runForMillis(1_000);
    cluster.replicas.forEach(
        peer -> cluster.network.blockLink(peer.nodeId, cluster.replicas.get(replicaIndex).nodeId));
    cluster.runForMillis(1_000);
    cluster.commitEntries(3);
    cluster.runForMillis(300);
    assertEquals(cluster.history.getLastIndex(), events.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void leavesAFollowerWhoseDiskHangs(int followerOffset) {
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica follower = cluster.getPeer(leader, followerOffset);
    subscribeTo(follower);
    follower.disk.setLatency(Duration.ofHours(1), Duration.ofHours(1));
    appendEntries(leader, 200, 15_000);
    cluster.runForMillis(3_000);

    assertTrue(follower.getStatus().commitIndex() < cluster.history.getLastIndex());
    assertEquals(cluster.history.getLastIndex(), events.size());
  }

  @Test
  void leavesAFollowerThatGetsEntriesSlowly() {
    SimulatedReplica leader = cluster.waitForLeader();
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    subscribeTo(follower);
    cluster.replicas.forEach(
        peer -> cluster.network.setLinkBandwidth(peer.nodeId, follower.nodeId, 100_000));
    appendEntries(leader, 2_000, 2_000);
    cluster.runForMillis(500);

    assertTrue(follower.getStatus().commitIndex() < cluster.history.getLastIndex());
    assertEquals(cluster.history.getLastIndex(), events.size());
  }

  @Test
  void deliversCommittedEntriesWhileEveryReplicaLags() {
    cluster.commitEntries(300);
    cluster.runForMillis(200);
    for (SimulatedReplica source : cluster.replicas) {
      cluster.replicas.forEach(peer -> cluster.network.blockLink(source.nodeId, peer.nodeId));
    }
    cluster.runForMillis(3_000);
    subscriber.subscribe(JournalIds.DISPATCH, 1, this);
    cluster.runForMillis(1_000);
    assertEquals(cluster.history.getLastIndex(), events.size());
  }

  @Test
  void reportsADeletedPrefixOnce() {
    cluster.commitEntries(300);
    cluster.replicas.forEach(replica -> replica.getJournal().setArchivedIndex(200));
    cluster.runForMillis(1_000);
    subscriber.subscribe(JournalIds.DISPATCH, 1, this);
    cluster.runForMillis(2_000);
    assertEquals(List.of("deleted"), events);
  }

  private void subscribeTo(SimulatedReplica follower) {
    cluster.runForMillis(1_000);
    cluster.replicas.stream()
        .filter(replica -> !replica.equals(follower))
        .forEach(replica -> cluster.network.blockLink(SETTLER, replica.nodeId));
    subscriber.subscribe(JournalIds.DISPATCH, 1, this);
    cluster.runForMillis(2_000);
    cluster.network.unblockAllLinks();
  }

  private void appendEntries(SimulatedReplica leader, int entryCount, int payloadBytes) {
    for (int i = 0; i < entryCount; i++) {
      leader
          .getJournal()
          .append(SimulatedCluster.ENTRY_TYPE, EntryHeader.NO_PERIOD, new byte[payloadBytes]);
      cluster.runForMillis(5);
    }
  }
}
