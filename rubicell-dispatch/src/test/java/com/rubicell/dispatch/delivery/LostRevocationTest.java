package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LostRevocationTest {
  private final DeliveryCluster cluster = new DeliveryCluster(1, 4, 5);
  private final TestBattery battery = cluster.batteries.getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsBatteryThatMovedWhileItsLinkWasSilent(boolean missesSetpoint) {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(500);
    battery.isReachable = false;
    if (missesSetpoint) {
      cluster.submitInstruction(0, 2000);
    }
    cluster.runForMillis(5500);
    cluster.submitInstruction(0, 0);
    cluster.runForMillis(500);
    battery.disconnect();
    cluster.moveFirstBattery();
    cluster.runForMillis(500);
    assertEquals(1000, battery.getPowerWatts());

    battery.isReachable = true;
    battery.connectTo(cluster.gateways.getFirst());
    cluster.runForMillis(500);
    assertEquals(0, battery.getPowerWatts());
  }
}
