package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OwnUseExpirerTest {

  private static final long PERIOD_MILLIS = 1_800_000;

  @Test
  void dropsOnlyABatteryThatHasStayedOfflineAndOnlyAtAPeriodsEnd() {
    var fleet = new Fleet(Fleet.Snapshot.EMPTY);
    var rating = new BatteryRating(5000, 5000, 10_000, "");
    fleet.applyEnrolment(
        new Enrolment(
            "test",
            0,
            List.of("north"),
            0,
            IntStream.range(0, 2)
                .mapToObj(index -> new Enrolment.Battery("battery-" + index, 0, 0, rating))
                .toList()));
    Region region = fleet.getRegion(0);
    region.getOwnUse().setValue(0, 700);
    region.getOwnUse().setValue(1, 30);
    var expirer =
        new OwnUseExpirer(
            fleet,
            new MarketLedger(
                PERIOD_MILLIS, List.of(), MarketLedger.Snapshot.createEmpty(List.of())));

    long lastPeriod = 1 + OwnUseExpirer.MAX_OFFLINE_MILLIS / PERIOD_MILLIS;
    for (long period = 1; period <= lastPeriod; period++) {
      byte state = period == 5 ? RegionAvailability.AVAILABLE : RegionAvailability.OFFLINE;
      region.applyAvailability(new RegionAvailability(0, new int[] {1}, new byte[] {state}));
      assertTrue(expirer.takeNextEntry(period * PERIOD_MILLIS - 60_000).isEmpty());
      expirer.takeNextEntry(period * PERIOD_MILLIS - 5_000).ifPresent(fleet::applyOwnUse);

      assertEquals(period < lastPeriod ? 730 : 30, region.getOwnUse().sumWatts());
    }
    assertEquals(30, region.getOwnUse().getTransferredWatts());
  }
}
