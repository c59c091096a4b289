package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderPlacementTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final SimulatedReplica leader = cluster.waitForLeader();
  private final Map<NodeId, LeaderTracker> trackerByClient = new TreeMap<>();
  private final List<NodeId> nodes = new ArrayList<>(cluster.settings.getDispatchReplicas());

  LeaderPlacementTest() {
    for (String name : List.of("api-0", "api-1", "gateway-0", "gateway-1", "gateway-2")) {
      NodeId client = NodeId.parse(name);
      var tracker = new LeaderTracker(cluster.simulation.startNode(client), cluster.settings);
      tracker.track(JournalIds.DISPATCH, _ -> {});
      trackerByClient.put(client, tracker);
      nodes.add(client);
    }
    cluster.runForMillis(3_000);
  }

  @ParameterizedTest
  @CsvSource({
    "API,true,true,160",
    "API,true,false,160",
    "API,false,true,160",
    "GATEWAY,true,true,1100",
    "GATEWAY,true,false,1100",
    "GATEWAY,false,true,1100"
  })
  void leaderThatIsCutOffFromARoleHandsOver(
      NodeRole role, boolean blocksOutput, boolean blocksInput, int limitMillis) {
    for (NodeId client : nodes.stream().filter(node -> node.role() == role).toList()) {
      if (blocksOutput) {
        cluster.network.blockLink(leader.nodeId, client);
      }
      if (blocksInput) {
        cluster.network.blockLink(client, leader.nodeId);
      }
    }
    assertSingleHandover(cluster.getPeer(leader, 1), limitMillis);
  }

  @ParameterizedTest
  @CsvSource({"api-1,950", "gateway-1,1900"})
  void leaderThatIsCutOffFromOneClientHandsOver(String client, int limitMillis) {
    cluster.network.blockLink(NodeId.parse(client), leader.nodeId);
    assertSingleHandover(cluster.getPeer(leader, 1), limitMillis);
  }

  @ParameterizedTest
  @CsvSource({"SETTLER,true", "SETTLER,false", "METERING,true", "METERING,false"})
  void leaderThatIsCutOffFromSettlementHandsOver(NodeRole role, boolean blocksOutput) {
    NodeId client = startSettlementClient(role);
    cluster.network.blockLink(
        blocksOutput ? leader.nodeId : client, blocksOutput ? client : leader.nodeId);
    assertSingleHandover(cluster.getPeer(leader, 1), 4_500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SETTLER", "METERING"})
  void leaderThatIsCutOffFromSettlementHandsOverInABareMajority(NodeRole role) {
    NodeId client = startSettlementClient(role);
    cluster.getPeer(leader, 3).losePower();
    cluster.getPeer(leader, 4).losePower();
    cluster.network.blockLink(client, leader.nodeId);
    assertSingleHandover(cluster.getPeer(leader, 1), 4_500);
  }

  @Test
  void settlerThatReachesOnlyAnIsolatedFollowerCausesNoHandover() {
    NodeId settler = startSettlementClient(NodeRole.SETTLER);
    List<NodeId> minority = List.of(settler, cluster.getPeer(leader, 1).nodeId);
    for (NodeId other : nodes.stream().filter(node -> !minority.contains(node)).toList()) {
      for (NodeId isolated : minority) {
        cluster.network.blockLink(isolated, other);
        cluster.network.blockLink(other, isolated);
      }
    }
    assertTermStays(1);
  }

  @Test
  void slowOrBrieflyCutSettlerCausesNoHandover() {
    NodeId settler = startSettlementClient(NodeRole.SETTLER);
    cluster.network.setLinkDelay(settler, leader.nodeId, Duration.ofMillis(300));
    cluster.runForMillis(3_000);
    cluster.network.blockLink(settler, leader.nodeId);
    cluster.runForMillis(2_000);
    cluster.network.unblockAllLinks();
    assertTermStays(1);
  }

  @Test
  void leaderThatIsCutOffFromDispatchHandsOverUnlessAllReplicasAre() {
    cluster.replicas.forEach(replica -> replica.getJournal().setReachesDispatch(false));
    assertTermStays(1);
    cluster.getPeer(leader, 2).getJournal().setReachesDispatch(true);
    assertSingleHandover(cluster.getPeer(leader, 2), 1_200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"API", "GATEWAY", "DISPATCH"})
  void leaderThatIsSlowTowardARoleHandsOver(NodeRole role) {
    nodes.stream()
        .filter(node -> node.role() == role)
        .forEach(node -> cluster.network.setLinkDelay(leader.nodeId, node, Duration.ofMillis(40)));
    assertSingleHandover(cluster.getPeer(leader, 1), 1_300);
  }

  @Test
  void leaderWithoutBandwidthForItsEntriesHandsOver() {
    cluster.replicas.forEach(
        peer -> cluster.network.setLinkBandwidth(leader.nodeId, peer.nodeId, 50_000));
    for (int entryCount = 0; entryCount < 4 && leader.getJournal().isLeader(); entryCount++) {
      leader
          .getJournal()
          .append(SimulatedCluster.ENTRY_TYPE, EntryHeader.NO_PERIOD, new byte[15_000]);
      cluster.runForMillis(500);
    }
    assertSingleHandover(cluster.getPeer(leader, 1), 100);
  }

  /** So it is for a leader with more work than CPU time, whichever replica that is. */
  @Test
  void delayThatFollowsTheLeadershipCausesOneHandover() {
    for (int i = 0; i < 250; i++) {
      List<NodeId> leaders = cluster.getLeaders().stream().map(replica -> replica.nodeId).toList();
      for (NodeId replica : cluster.settings.getDispatchReplicas()) {
        Duration delay = Duration.ofMillis(leaders.contains(replica) ? 70 : 0);
        trackerByClient
            .keySet()
            .forEach(client -> cluster.network.setLinkDelay(replica, client, delay));
      }
      cluster.runForMillis(100);
    }
    assertEquals(2, cluster.waitForLeader().getStatus().term());
  }

  @Test
  void slowLeaderSkipsASlowFollower() {
    delayNode(leader.nodeId, 30);
    delayNode(cluster.getPeer(leader, 1).nodeId, 20);
    assertSingleHandover(cluster.getPeer(leader, 2), 1_000);
  }

  @Test
  void slowLeaderPrefersAFollowerThatIsOnlySlightlyFaster() {
    delayNode(leader.nodeId, 40);
    delayNode(cluster.getPeer(leader, 1).nodeId, 6);
    assertSingleHandover(cluster.getPeer(leader, 2), 1_300);
  }

  /** The cut starts in each of the rounds in which the gateways skip the followers. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600})
  void gatewaysThatBrieflyLoseEveryReplicaCauseNoHandover(int startMillis) {
    cluster.runForMillis(startMillis);
    for (int cutMillis = 600; cutMillis <= 1_000; cutMillis += 200) {
      cluster.network.isolateNodes(
          nodes.stream()
              .filter(node -> node.role() == NodeRole.GATEWAY)
              .collect(Collectors.toSet()));
      cluster.runForMillis(cutMillis);
      cluster.network.unblockAllLinks();
      cluster.runForMillis(4_000 - cutMillis);
    }
    assertTermStays(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "40, 40"})
  void gatewayWatchesAFollowerLessOftenWhileItsLeaderIsPrompt(int delayMillis, int expectedCount) {
    NodeId gateway = NodeId.parse("gateway-0");
    NodeId follower = cluster.getPeer(leader, 1).nodeId;
    cluster.network.setLinkDelay(gateway, leader.nodeId, Duration.ofMillis(delayMillis));
    cluster.runForMillis(1_000);
    var watchCount = new AtomicInteger();
    cluster.network.addFilter(
        (source, destination, _) -> {
          watchCount.addAndGet(source.equals(gateway) && destination.equals(follower) ? 1 : 0);
          return true;
        });

    cluster.runForMillis(8_000);

    assertEquals(expectedCount, watchCount.get());
    assertEquals(List.of(), getHealth(gateway).unreachableReplicas());
  }

  @Test
  void retiringLeaderSkipsAFollowerThatNoApiNodeReaches() {
    trackerByClient
        .keySet()
        .forEach(client -> cluster.network.blockLink(cluster.getPeer(leader, 1).nodeId, client));
    cluster.runForMillis(500);
    leader.getJournal().retire(() -> {});
    assertSingleHandover(cluster.getPeer(leader, 2), 30);
  }

  @Test
  void delayOnEveryNodeCausesNoHandover() {
    nodes.forEach(node -> delayNode(node, 30));
    assertTermStays(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"api-0", "gateway-0", "dispatch-3"})
  void slowNodeReportsItselfAndCausesNoHandover(String name) {
    delayNode(NodeId.parse(name), 300);
    assertTermStays(1);
    assertEquals(
        List.of(NodeId.parse(name)),
        nodes.stream().filter(node -> getHealth(node).isSlow()).toList());
  }

  @Test
  void clientsThatLoseEveryReplicaCauseNoHandover() {
    cluster.network.isolateNodes(trackerByClient.keySet());
    cluster.runForMillis(3_000);
    cluster.network.unblockAllLinks();
    assertTermStays(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void stallsOfTheLeadersNodeThreadCauseNoHandover(int reportDelayMillis) {
    for (int delayMillis = 20; delayMillis <= reportDelayMillis; delayMillis += 20) {
      for (NodeId client : trackerByClient.keySet()) {
        delayNode(client, delayMillis);
      }
      cluster.runForMillis(200);
    }
    var keepalive =
        new ReplicaMessage.ReplicaKeepalive(
            new ReplicaMessage.SenderState(
                1, new long[] {1, 1, 1, 1, 1}, 0, false, Optional.empty()),
            leader.nodeId.index());
    for (int stallMillis = 40; stallMillis < 340; stallMillis += 10) {
      leader.getEnvironment().pause();
      for (int elapsedMillis = 0; elapsedMillis < stallMillis; elapsedMillis += 10) {
        cluster.replicas.forEach(
            replica -> leader.getEnvironment().send(replica.nodeId, keepalive));
        cluster.runForMillis(10);
      }
      leader.getEnvironment().resume();
      cluster.runForMillis(stallMillis / 3);
    }
    assertTermStays(1);
  }

  @Test
  void followerThatTheLeaderCannotHearIsNotReady() {
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    assertTrue(follower.getStatus().isReady());
    cluster.network.blockLink(follower.nodeId, leader.nodeId);
    cluster.runForMillis(1_100);
    assertFalse(follower.getStatus().isReady());
  }

  @Test
  void followerWhoseDiskHangsIsNotReady() {
    SimulatedReplica follower = cluster.getPeer(leader, 1);
    follower.disk.setLatency(Duration.ofSeconds(10), Duration.ofSeconds(10));
    cluster.commitEntries(1);
    assertTrue(follower.getStatus().isReady());
    cluster.runForMillis(2_100);
    assertFalse(follower.getStatus().isReady());
  }

  private NodeId startSettlementClient(NodeRole role) {
    NodeId client = NodeId.parse(role == NodeRole.SETTLER ? "settler-0" : "metering-0-0");
    new LeaderTracker(cluster.simulation.startNode(client), cluster.settings)
        .track(JournalIds.DISPATCH, _ -> {});
    cluster.runForMillis(3_000);
    return client;
  }

  private LinkHealth getHealth(NodeId node) {
    return node.role() == NodeRole.DISPATCH
        ? cluster.replicas.get(node.index()).getStatus().peerLinks()
        : trackerByClient.get(node).listLinkHealth().getFirst();
  }

  private void delayNode(NodeId source, int delayMillis) {
    nodes.forEach(
        node -> cluster.network.setLinkDelay(source, node, Duration.ofMillis(delayMillis)));
  }

  private void assertSingleHandover(SimulatedReplica expectedLeader, int limitMillis) {
    cluster.runForMillis(limitMillis);
    assertEquals(List.of(expectedLeader), cluster.getLeaders());
    assertTermStays(2);
  }

  private void assertTermStays(long expectedTerm) {
    cluster.runForMillis(10_000);
    assertEquals(expectedTerm, cluster.waitForLeader().getStatus().term());
  }
}
