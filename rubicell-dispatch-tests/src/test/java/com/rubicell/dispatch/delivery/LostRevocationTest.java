package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.battery.StatusExtension;
import java.time.Duration;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @ValueSource(ints = {500, 7500})
  void stopsMovedBatteryThatMissedContinuations(int silenceMillis) {
    loseContinuations();
    cluster.runForMillis(silenceMillis);
    battery.disconnect();
    cluster.moveFirstBattery();
    cluster.runForMillis(500);
    assertEquals(1000, battery.getPowerWatts());

    battery.isReachable = true;
    battery.connectTo(cluster.gateways.getFirst());
    cluster.runForMillis(500);
    assertEquals(0, battery.getPowerWatts());
  }

  @Test
  void stopsMovedBatteryThatMissesTheRevocationAtItsFirstReturn() {
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(500);
    battery.disconnect();
    cluster.moveFirstBattery();
    cluster.runForMillis(500);
    battery.connectTo(cluster.gateways.getFirst());
    cluster.simulation.runUntil(() -> battery.session != null, Duration.ofSeconds(1));
    battery.isReachable = false;
    cluster.runForMillis(500);
    assertEquals(1000, battery.getPowerWatts());

    battery.isReachable = true;
    battery.connectTo(cluster.gateways.getFirst());
    cluster.runForMillis(500);
    assertEquals(0, battery.getPowerWatts());
  }

  /** Only a revocation fits the new link, and it must name the setpoint that the battery holds. */
  @Test
  void stopsBatteryOnASlowLinkThatMissedContinuations() {
    loseContinuations();
    battery.isReachable = true;
    battery.delayMillis = 400;
    cluster.submitInstruction(0, 0);
    cluster.runForMillis(5000);
    assertEquals(0, battery.getPowerWatts());
  }

  /** The battery honours one continuation, and misses the next two. */
  private void loseContinuations() {
    battery.extension = StatusExtension.CONTINUATIONS_ONLY;
    cluster.runForMillis(1000);
    for (int count = 0; count < 4; count++) {
      battery.isReachable = count < 2;
      cluster.submitInstruction(0, 1000);
      cluster.runForMillis(200);
    }
  }
}
