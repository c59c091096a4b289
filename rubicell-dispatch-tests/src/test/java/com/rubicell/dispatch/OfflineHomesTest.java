package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchReply.FleetStatus;
import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.FleetImportPart;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An offline battery may be switched off, so no level rests on its home's last own use. */
final class OfflineHomesTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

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

    var laterQuery = new DispatchRequest.GetFleet(60, Optional.of(fixture.getNowMillis() + 60_000));
    for (RegionStatus north :
        List.of(
            cluster.listRegions().getFirst(),
            cluster.runQuery(laterQuery, FleetStatus.class).regions().getFirst())) {
      assertEquals(List.of(0L, 0L), List.of(north.exportCapacityWatts(), north.requiredWatts()));
    }
    fixture.dispatchNow("both", 60, 10_000, "north", "south");
    cluster.runForMillis(1_000);
    assertEquals(10_000, cluster.sumPowerWatts("south"));
  }
}
