package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateway 0 holds the batteries with even indexes. */
class SlowGatewayTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 4, 5);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();
  private final SimulatedEnvironment gateway = cluster.gateways.getFirst().environment;

  SlowGatewayTest() {
    cluster.runForMillis(5_000);
  }

  @Test
  void batteriesOfACutOffGatewayAreDeprioritizedAndThenOffline() {
    network.isolateNodes(List.of(gateway.getNodeId()));
    assertStatesAfter(800, "deprioritized preferred deprioritized preferred");
    assertStatesAfter(7_000, "deprioritized preferred deprioritized preferred");
    assertStatesAfter(5_000, "deprioritized preferred offline preferred");
    assertStatesAfter(1_700, "offline preferred offline preferred");
    network.unblockAllLinks();
    assertStatesAfter(1_000, "preferred preferred preferred preferred");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void changeOfLeaderKeepsTheirCapacity(int failoverMillis) {
    network.isolateNodes(List.of(gateway.getNodeId()));
    cluster.runForMillis(failoverMillis);
    cluster.awaitLeader().environment.pause();
    assertStatesAfter(1_000, "deprioritized preferred deprioritized preferred");
    assertStatesAfter(6_800 - failoverMillis, "deprioritized preferred deprioritized preferred");
    assertStatesAfter(5_000, "deprioritized preferred offline preferred");
    assertStatesAfter(2_000, "offline preferred offline preferred");
  }

  @Test
  void gatewayThatRunsOnlyForMomentsIsRoutedAround() {
    for (int cycle = 0; cycle < 20; cycle++) {
      gateway.pause();
      cluster.runForMillis(700);
      gateway.resume();
      cluster.runForMillis(40);
      if (cycle < 7 || cycle > 8) {
        assertStatesAfter(
            0,
            cycle < 7
                ? "deprioritized preferred deprioritized preferred"
                : "offline preferred offline preferred");
      }
    }
    assertStatesAfter(2_000, "preferred preferred preferred preferred");
  }

  @Test
  void slowGatewayIsDeprioritizedButStillServesShortLinks() {
    delayNode(gateway.getNodeId(), 140);
    assertStatesAfter(1_000, "deprioritized preferred deprioritized preferred");
    assertStatesAfter(10_000, "deprioritized preferred deprioritized preferred");
    cluster.submitInstruction(0, 1_000);
    cluster.runForMillis(500);
    cluster.assertRegionFollows(0, 1_000);
  }

  @Test
  void delayOnEveryNodeCostsOnlyTheLinksThatNoLongerFit() {
    TestBattery distantBattery = cluster.batteries.get(3);
    distantBattery.delayMillis = 80;
    distantBattery.connectTo(cluster.gateways.get(1));
    assertStatesAfter(5_000, "preferred preferred preferred preferred");

    cluster.gateways.forEach(each -> delayNode(each.environment.getNodeId(), 35));
    DeliveryCluster.SETTINGS.getDispatchReplicas().forEach(replica -> delayNode(replica, 35));
    assertStatesAfter(2_500, "preferred preferred preferred deprioritized");
    assertStatesAfter(6_000, "preferred preferred preferred slow_link");
    cluster.submitInstruction(1, 1_000);
    cluster.runForMillis(20_000);
    cluster.assertRegionFollows(1, 1_000);
  }

  @Test
  void leaderWithoutBandwidthToTheGatewaysHandsOver() {
    limitBandwidth(cluster.awaitLeader().environment.getNodeId());
    cluster.submitInstruction(0, 1_000);
    cluster.runForMillis(2_000);
    cluster.assertRegionFollows(0, 1_000);
  }

  @Test
  void eachReplicaLeadsOnceIfNoneHasBandwidth() {
    long term = cluster.awaitLeader().journal.getStatus().term();
    DeliveryCluster.SETTINGS.getDispatchReplicas().forEach(this::limitBandwidth);
    cluster.runForMillis(50_000);
    assertEquals(term + 2, cluster.awaitLeader().journal.getStatus().term());
  }

  @Test
  void setpointsThatEndWithoutAUsableGrantAreUndelivered() {
    cluster.gateways.forEach(each -> delayNode(each.environment.getNodeId(), 300));
    cluster.runForMillis(1_000);
    long index = cluster.awaitLeader().appendCommand(new TestReplica.Instruct(0, 1_000, 2_000));
    cluster.runForMillis(5_000);
    assertEquals(4, cluster.awaitLeader().getDelivery(index).undelivered());
  }

  @Test
  void batteryThatLateGrantsCannotServeIsStoppedWhenItsSetpointIsSuperseded() {
    TestBattery distantBattery = cluster.batteries.getFirst();
    distantBattery.delayMillis = 80;
    distantBattery.connectTo(cluster.gateways.getFirst());
    cluster.submitInstruction(0, 1_000);
    cluster.runForMillis(5_000);
    delayNode(gateway.getNodeId(), 140);
    cluster.runForMillis(2_000);
    assertEquals(1_000, distantBattery.getPowerWatts());

    cluster.submitInstruction(0, -2_000);
    cluster.runForMillis(1_500);
    assertEquals(0, distantBattery.getPowerWatts());
  }

  @Test
  void silentBatteryIsDeprioritizedUntilItIsOffline() {
    cluster.batteries.get(2).isReachable = false;
    assertStatesAfter(1_700, "preferred preferred deprioritized preferred");
    assertStatesAfter(2_000, "preferred preferred deprioritized preferred");
    assertStatesAfter(2_600, "preferred preferred offline preferred");
  }

  private void limitBandwidth(NodeId replica) {
    cluster.gateways.forEach(
        each -> network.setLinkBandwidth(replica, each.environment.getNodeId(), 1_500));
  }

  private void delayNode(NodeId source, int delayMillis) {
    Stream.concat(
            DeliveryCluster.SETTINGS.getDispatchReplicas().stream(),
            cluster.gateways.stream().map(each -> each.environment.getNodeId()))
        .forEach(node -> network.setLinkDelay(source, node, Duration.ofMillis(delayMillis)));
  }

  private void assertStatesAfter(int durationMillis, String expectedStates) {
    cluster.runForMillis(durationMillis);
    assertEquals(
        expectedStates,
        IntStream.range(0, 4)
            .mapToObj(index -> describeState(cluster.awaitLeader().getAvailability(0)[index]))
            .collect(Collectors.joining(" ")));
  }

  private static String describeState(byte state) {
    if (!RegionAvailability.isAvailable(state)) {
      return List.of("offline", "slow_link").get(state);
    }
    return RegionAvailability.getLinkClass(state) == RegionAvailability.DEPRIORITIZED_LINK_CLASS
        ? "deprioritized"
        : "preferred";
  }
}
