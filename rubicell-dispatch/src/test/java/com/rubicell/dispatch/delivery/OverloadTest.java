package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.RegionAvailability;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OverloadTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 100, 5);
  private final TestGateway gateway = cluster.gateways.getFirst();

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
