package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.loadtest.field.BatteryModel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new level arrives after the gateway of a third of 600 field batteries was lost. */
class LostGatewayLevelTest {
  private static final long FIRST_WATTS = 1_500_000;

  /** A tenth of the first level covers the inverters' ramps. The lost batteries give a third. */
  private static final double TOLERANCE_WATTS = FIRST_WATTS / 10.0;

  @ParameterizedTest
  @CsvSource({
    "-150000, 1500, false, false, 60000, 90000",
    "-150000, 1500, true, false, 60000, 90000",
    "-150000, 1500, true, true, 60000, 90000",
    "-150000, 100, true, false, 60000, 90000",
    "700000, 3000, true, false, 60000, 50000",
    "700000, 100, false, false, 60000, 50000",
    "700000, 1000, true, true, 14000, 50000",
    "0, 1500, true, false, 14000, 110000",
  })
  void othersOffsetItsBatteriesUntilTheyReturnOrTheirLeasesEnd(
      long watts,
      int delayMillis,
      boolean hasHomes,
      boolean hasLeader,
      int lastReturnMillis,
      int leaseToleranceWatts) {
    var region = new FieldRegion(1, 600, BatteryModel.FIELD, hasHomes);
    instructPower(region, FIRST_WATTS);
    region.fixture.runForMillis(30_000);
    region.loseSite(hasLeader, lastReturnMillis / 4, lastReturnMillis);
    region.fixture.runForMillis(delayMillis);

    instructPower(region, watts);
    region.fixture.runForMillis(8_000 - delayMillis);

    for (int second = 8; second < 26; second += 2) {
      double toleranceWatts =
          second < 10 ? TOLERANCE_WATTS : second < 18 ? leaseToleranceWatts : TOLERANCE_WATTS / 10;
      assertEquals((double) watts, region.measureOutputWatts(2), toleranceWatts, "at " + second);
    }
  }

  private static void instructPower(FieldRegion region, long watts) {
    region.fixture.requireAccepted(region.fixture.createRequest("power" + watts, watts, "north"));
  }
}
