package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OverloadTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 100, 5);
  private final TestGateway gateway = cluster.gateways.getFirst();
  private final SimulatedNetwork network = cluster.simulation.getNetwork();

  @ParameterizedTest
  @ValueSource(ints = {400, 3000, 7000})
  void batteriesStayAvailableWhileTheirGatewayReadsLate(int lagMillis) {
    gateway.inputLagMillis = lagMillis;
    for (int watts = 1; watts <= 40; watts++) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(500);
      assertTrue(RegionAvailability.isAvailable(cluster.getAvailability(0)), "watts=" + watts);
    }
    cluster.runForMillis(lagMillis);
    cluster.assertRegionFollows(0, 40);
  }

  @Test
  void gatewayThatReadsLateAddsNoProbes() {
    gateway.inputLagMillis = 400;
    cluster.runForMillis(65_000);

    // Each of the 100 batteries gets one after 0, 1, 3, 7, 15, 31 and 63 s at most.
    assertTrue(gateway.probeCount <= 700, "probeCount=" + gateway.probeCount);
  }

  @Test
  void slowLinksAreNotProbedInEverySecond() {
    cluster.batteries.forEach(battery -> battery.delayMillis = 300);
    cluster.runForMillis(60_000);
    int probeCount = gateway.probeCount;
    cluster.runForMillis(12_000);

    assertEquals(RegionAvailability.SLOW_LINK, cluster.getAvailability(0));
    assertEquals(300, gateway.probeCount - probeCount, 50);
  }

  @Test
  void queueingDuringBurstsLengthensNoLaterWindow() {
    var large = new DeliveryCluster(1, 1000, 20);
    large.runForMillis(15_000);
    large.gateways.getFirst().bottleneckNanos = 20_000;
    for (int watts = 1; watts <= 16; watts++) {
      large.submitInstruction(0, watts);
      large.runForMillis(400);
    }
    large.gateways.getFirst().bottleneckNanos = 0;
    large.batteries.forEach(battery -> battery.isReachable = false);
    large.submitInstruction(0, 100);
    large.runForMillis(5);

    long waitMillis = large.awaitAcknowledgement(large.submitInstruction(0, 200));

    // Without any queueing, a round trip of 40 ms has a window of 52 to 55 ms.
    assertTrue(waitMillis > 40 && waitMillis <= 60, "waitMillis=" + waitMillis);
  }

  @Test
  void setpointsDoNotExpireWhileTheirGatewayReadsLate() {
    cluster.runForMillis(35_000);
    raiseInputLag(3000, 0);
    cluster.runForMillis(15_000);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(500);
    cluster.assertRegionFollows(0, 1000);
  }

  @Test
  void setpointDoesNotWaitForAnAnswerInTheBacklog() {
    raiseInputLag(7000, 0);
    cluster.runForMillis(7000);
    for (int watts = 1000; watts <= 3000; watts += 1000) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(2000);
      cluster.assertRegionFollows(0, watts);
    }
  }

  @Test
  void lateAnswersAndLateGrantsTogetherExcludeNoShortLink() {
    gateway.inputLagMillis = 400;
    DeliveryCluster.SETTINGS
        .getDispatchReplicas()
        .forEach(
            replica ->
                network.setLinkDelay(
                    replica, gateway.environment.getNodeId(), Duration.ofMillis(45)));
    for (int watts = 1; watts <= 50; watts++) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(600);
      cluster.assertRegionFollows(0, watts);
    }
  }

  @Test
  void inputThatAccumulatesInASocketMakesNoLinkSlow() {
    raiseInputLag(8000, 6500);
    for (int watts = 1; watts <= 30; watts++) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(1000);
      assertTrue(RegionAvailability.isAvailable(cluster.getAvailability(0)), "watts=" + watts);
    }
  }

  @Test
  void grantsDoNotQueueBehindSupersededSetpoints() {
    for (NodeId replica : DeliveryCluster.SETTINGS.getDispatchReplicas()) {
      network.setLinkBandwidth(replica, gateway.environment.getNodeId(), 30_000);
    }
    for (int watts = 1; watts <= 2000; watts++) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(3);
      int delayMillis = 3 * (watts - cluster.batteries.getFirst().getPowerWatts());
      assertTrue(delayMillis < 3000, "delayMillis=" + delayMillis);
    }
  }

  private void raiseInputLag(int lagMillis, int unmeasuredMillis) {
    while (gateway.inputLagMillis < lagMillis) {
      gateway.inputLagMillis += 500;
      gateway.unmeasuredLagMillis =
          Math.max(0, gateway.inputLagMillis - lagMillis + unmeasuredMillis);
      cluster.runForMillis(500);
    }
  }

  @Test
  void inputLagHidesNeitherASlowLinkNorASilentBattery() {
    gateway.inputLagMillis = 300;
    cluster.batteries.get(0).delayMillis = 150;
    cluster.batteries.get(2).isReachable = false;
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(7000);
    assertEquals(RegionAvailability.SLOW_LINK, cluster.getAvailability(0));
    assertEquals(RegionAvailability.OFFLINE, cluster.getAvailability(2));
  }
}
