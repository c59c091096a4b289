package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.loadtest.field.BatteryModel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** 1,000 field batteries can export 5 MW, and their homes draw about 560 kW. */
class FieldTrackingTest {
  private static final int BATTERY_COUNT = 1_000;
  private static final BatteryModel MODEL =
      BatteryModel.FIELD.withParameters("stuck_percent=1;meter_step_j=3600;meter_step_percent=33");

  @ParameterizedTest
  @CsvSource({"2000000, false", "2000000, true", "400000, true", "-600000, true"})
  void holdsAFirstLevelWithinOnePercentAfter30Seconds(long watts, boolean hasHomes) {
    var region = new FieldRegion(1, BATTERY_COUNT, MODEL, hasHomes);
    region.fixture.requireAccepted(region.fixture.createRequest("level", watts, "north"));
    region.fixture.runForMillis(30_000);
    for (int second = 30; second < 90; second += 10) {
      assertEquals(
          (double) watts, region.measureOutputWatts(10), Math.abs(watts) / 100.0, "at " + second);
    }
  }

  /** The new leader first hears of two thirds of the homes, and their batteries arrive unknown. */
  @ParameterizedTest
  @ValueSource(longs = {2_000_000, 400_000, -600_000})
  void holdsALevelWithHomesThroughTheLossOfASite(long watts) {
    var region = new FieldRegion(1, BATTERY_COUNT, MODEL, /* hasHomes= */ true);
    region.fixture.requireAccepted(region.fixture.createRequest("level", watts, "north"));
    region.fixture.runForMillis(30_000);
    region.loseSite(/* hasLeader= */ true, 3_000, 6_000);
    for (int second = 0; second < 40; second += 2) {
      double toleranceWatts = Math.abs(watts) * (second < 16 ? 0.05 : 0.01);
      assertEquals((double) watts, region.measureOutputWatts(2), toleranceWatts, "at " + second);
    }
  }

  /**
   * Leases end 8 to 15 s after the loss, and many batteries arrive while they ramp to their homes.
   */
  @ParameterizedTest
  @CsvSource({"false, 14000", "true, 30000"})
  void holdsALevelWhileLeasesEndBeforeTheirBatteriesReturn(boolean hasLeader, int maxMillis) {
    var region = startLevel(3_000_000);
    region.loseSite(hasLeader, 2_000, maxMillis);
    assertWindows(region, 3_000_000, 4, 0.01);
  }

  /** A quarter of the level is the output of released homes, of which two gateways count 3%. */
  @Test
  void countsAHomeOnceWhileItsBatteryMovesBack() {
    var region = startLevel(1_500_000);
    region.loseSite(/* hasLeader= */ false, 2_000, 6_000);
    region.fixture.runForMillis(20_000);
    region.restoreSite(30_000);
    assertWindows(region, 1_500_000, 3, 0.01);
  }

  /**
   * A hub confirms its setpoints before it sends a reading, so those batteries are held and
   * missing.
   */
  @Test
  void countsAHeldBatteryOnceBeforeItsFirstReading() {
    var region = startLevel(1_900_000);
    region.loseSite(/* hasLeader= */ false, 0, 500);
    region.delayReadings(4_500);
    assertWindows(region, 1_900_000, 3, 0.01);
  }

  private static FieldRegion startLevel(long watts) {
    var region = new FieldRegion(1, 3 * BATTERY_COUNT / 2, MODEL, /* hasHomes= */ true);
    region.fixture.requireAccepted(region.fixture.createRequest("level", watts, "north"));
    region.fixture.runForMillis(30_000);
    return region;
  }

  private static void assertWindows(
      FieldRegion region, long watts, int windowCount, double tolerance) {
    for (int window = 0; window < windowCount; window++) {
      assertEquals(
          (double) watts, region.measureOutputWatts(10), tolerance * watts, "window " + window);
    }
  }
}
