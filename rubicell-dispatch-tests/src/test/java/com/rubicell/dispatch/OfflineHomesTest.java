package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchReply.FleetStatus;
import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.FleetImportPart;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An offline battery may be switched off, so no level rests on its home's last own use. */
final class OfflineHomesTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  /** The homes export 24 kW for five minutes, which takes 2 kWh of the connected batteries. */
  @Test
  void givesNoShareOfAnImportedBaselineToBatteriesThatNeverConnected() {
    long firstPeriod = fixture.originMillis / 1000 / DispatchFixture.PERIOD_SECONDS + 2;
    var segment = new Baseline.Segment(0, 0, DispatchFixture.PERIOD_SECONDS, 24_000, 24_000);
    for (long period = firstPeriod; period < firstPeriod + 10; period++) {
      cluster.appendEntry(new Baseline("administrator:test", period, List.of(segment)));
    }
    cluster.importRows(DispatchFixture.createRows("north", 20), false);

    assertEquals(40_000, fetchNorthOffer(60, 60).importCapacityWatts());
    assertEquals((70_000 - 2_000) / 2, fetchNorthOffer(600, 7_200).exportCapacityWatts());
  }

  @Test
  void offersNothingOfAnOfflineRegionAndGivesItNoLevel() {
    List<FleetImportPart.Row> rows = DispatchFixture.createRows("north", 10);
    for (FleetImportPart.Row row : rows) {
      var inverter = new TestInverter();
      inverter.homeWatts = 2_000;
      cluster.connectInverter(row.batteryId(), inverter);
    }
    cluster.runForMillis(20_000);
    rows.forEach(row -> cluster.disconnectBattery(row.batteryId()));
    cluster.runForMillis(10_000);

    for (RegionStatus north : List.of(cluster.listRegions().getFirst(), fetchNorthOffer(600, 60))) {
      assertEquals(List.of(0L, 0L), List.of(north.exportCapacityWatts(), north.requiredWatts()));
    }
    fixture.dispatchNow("both", 60, 10_000, "north", "south");
    cluster.runForMillis(1_000);
    assertEquals(10_000, cluster.sumPowerWatts("south"));
  }

  /** The level counts the last own use of north-0, which the nine others must import too. */
  @Test
  void deductsTheHomeOfAnOfflineBatteryFromTheOtherDirection() {
    var inverter = new TestInverter();
    inverter.homeWatts = 2_000;
    cluster.connectInverter("north-0", inverter);
    cluster.runForMillis(20_000);
    cluster.disconnectBattery("north-0");
    cluster.runForMillis(10_000);

    for (RegionStatus north : List.of(cluster.listRegions().getFirst(), fetchNorthOffer(600, 60))) {
      assertEquals(
          List.of(45_000L, 34_000L),
          List.of(north.exportCapacityWatts(), north.importCapacityWatts()));
    }
  }

  private RegionStatus fetchNorthOffer(int startSecond, int durationSeconds) {
    Optional<Long> startMillis = Optional.of(fixture.originMillis + 1000L * startSecond);
    return cluster
        .runQuery(new DispatchRequest.GetFleet(durationSeconds, startMillis), FleetStatus.class)
        .regions()
        .getFirst();
  }
}
