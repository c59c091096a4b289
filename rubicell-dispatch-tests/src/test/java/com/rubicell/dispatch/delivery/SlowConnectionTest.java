package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One hub serves all of region 0. The batteries of region 1 have their own connections. */
final class SlowConnectionTest {
  private static final int REGION_SIZE = 600;

  private final DeliveryCluster cluster = new DeliveryCluster(1, REGION_SIZE, 10);
  private final TestGateway gateway = cluster.gateways.getFirst();
  private final List<TestBattery> hubBatteries = cluster.batteries.subList(0, REGION_SIZE);
  private final TestHub hub = new TestHub(cluster, hubBatteries, gateway);

  @ParameterizedTest
  @CsvSource({"600, false", "2000, false", "6000, false", "1200, true", "5000, true"})
  void slowHubGetsEverySetpointAtAThirdOfItsRate(long setpointMicros, boolean relaysSingly) {
    slowHub(setpointMicros, relaysSingly);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(20_000);
    cluster.assertRegionFollows(0, 1000);

    long expiredCount = gateway.delivery.getStatistics().expiredCount();
    for (int watts = 2000; watts <= 4000; watts += 1000) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(3 * REGION_SIZE * setpointMicros / 1000);
      cluster.assertRegionFollows(0, watts);
      assertTrue(RegionAvailability.isAvailable(cluster.getAvailability(REGION_SIZE - 1)));
    }
    assertEquals(expiredCount, gateway.delivery.getStatistics().expiredCount());
  }

  @ParameterizedTest
  @ValueSource(longs = {1200, 5000, 50_000})
  void slowHubDelaysNoOtherConnection(long setpointMicros) {
    cluster.batteries.stream().skip(REGION_SIZE + 10).forEach(TestBattery::disconnect);
    slowHub(setpointMicros, /* relaysSingly= */ true);
    for (int watts = 1; watts <= 60; watts++) {
      if (watts % 10 == 1) {
        cluster.submitInstruction(0, watts);
      }
      cluster.submitInstruction(1, watts);
      cluster.runForMillis(50);
      assertEquals(watts, cluster.batteries.get(REGION_SIZE).getPowerWatts());
      cluster.runForMillis(250);
    }
  }

  @Test
  void slowHubServesAllItsBatteriesWhileInstructionsExceedItsRate() {
    slowHub(2000, /* relaysSingly= */ false);
    for (int watts = 1000; watts < 1100; watts++) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(200);
    }
    for (int offset = 0; offset < REGION_SIZE; offset++) {
      int baseWatts = hubBatteries.get(offset).getPowerWatts() - offset;
      assertTrue(baseWatts >= 1085, "offset=" + offset + ", baseWatts=" + baseWatts);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hubThatBecomesSlowGetsEverySetpoint(boolean relaysSingly) {
    cluster.runForMillis(5000);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(1000);
    slowHub(2000, relaysSingly);
    for (int watts = 2000; watts <= 4000; watts += 1000) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(watts == 2000 ? 12_000 : 3000);
      cluster.assertRegionFollows(0, watts);
    }
  }

  @Test
  void hubRegainsItsRateOnceItsLinkIsFastAgain() {
    slowHub(5000, /* relaysSingly= */ false);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(15_000);
    hub.setpointNanos = 0;
    for (int watts = 2000; watts <= 2500; watts += 500) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(200);
      cluster.assertRegionFollows(0, watts);
    }

    cluster.submitInstruction(0, 3000);
    cluster.runForMillis(25);
    cluster.assertRegionFollows(0, 3000);
  }

  /** A battery with the delay 0 is lost. */
  @ParameterizedTest
  @CsvSource({"1, 0", "50, 0", "1, 200", "50, 200"})
  void lostOrSlowBatteriesOfAFastHubDoNotLimitItsOthers(int failedCount, int delayMillis) {
    cluster.runForMillis(5000);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(1000);
    for (int count = 0; count < failedCount; count++) {
      TestBattery battery = hubBatteries.get(12 * count + 1);
      battery.isReachable = delayMillis > 0;
      battery.delayMillis = delayMillis;
    }
    for (int watts = 2000; watts <= 4000; watts += 1000) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(25);
      int offset = REGION_SIZE - 1;
      assertEquals(watts + offset, hubBatteries.get(offset).getPowerWatts());
      cluster.runForMillis(3500);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 140, 180})
  void setpointsAllowForTheUploadTimeOfStatuses(int uploadMillis) {
    reconnectWithUploadTime(uploadMillis);
    for (int watts = 1000; watts <= 3000; watts += 1000) {
      cluster.submitInstruction(0, watts);
      cluster.runForMillis(watts == 1000 ? 1500 : 100);
      cluster.assertRegionFollows(0, watts);
    }
  }

  @Test
  void batteryWhoseUploadTimeExceedsEveryWindowIsReportedAsFailed() {
    reconnectWithUploadTime(400);
    cluster.submitInstruction(0, 1000);
    cluster.runForMillis(50_000);
    assertEquals(PowerLimits.FAILED_IN_BOTH_DIRECTIONS, cluster.getPowerLimits(0));
  }

  private void slowHub(long setpointMicros, boolean relaysSingly) {
    hub.setpointNanos = 1000 * setpointMicros;
    hub.relaysSingly = relaysSingly;
    cluster.runForMillis(5000);
  }

  private void reconnectWithUploadTime(int uploadMillis) {
    cluster.runForMillis(1000);
    for (TestBattery battery : hubBatteries) {
      battery.statusUploadMillis = uploadMillis;
      battery.connectTo(gateway);
    }
    cluster.runForMillis(20_000);
  }
}
