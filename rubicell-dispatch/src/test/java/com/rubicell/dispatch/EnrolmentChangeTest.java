package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The fixture's batteries do not reconnect, so a dropped session stays offline. */
class EnrolmentChangeTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void ratingChangeKeepsTheSessionAndUpdatesItsChargeLevel() {
    changeRating("north-0", new BatteryRating(4_000, 5_000, 160_000, ""));
    fixture.runForMillis(2_000);
    assertEquals(10, fixture.listRegions().getFirst().availableCount());
    assertEquals(45_000, fixture.listRegions().getFirst().exportCapacityWatts());
  }

  @Test
  void changeDuringFailoverDropsOnlyTheSessionOfItsBattery() {
    for (int count = 1; count <= 260; count++) {
      changeRating("south-0", new BatteryRating(4_000 + count, 5_000, 16_000, ""));
    }
    var leader = fixture.awaitLeader().environment();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (source, _, message) ->
                !(source.equals(leader.getNodeId()) && message instanceof GatewayUpdate));
    changeRating("north-0", new BatteryRating(4_000, 5_000, 16_000, "hub"));
    leader.crash();
    fixture.runForMillis(8_000);
    assertEquals(9, fixture.listRegions().getFirst().availableCount());
  }

  private void changeRating(String batteryId, BatteryRating rating) {
    var row =
        new FleetImportPart.Row(batteryId, batteryId.substring(0, batteryId.indexOf('-')), rating);
    assertInstanceOf(DispatchReply.Imported.class, fixture.importRows(List.of(row), true));
  }
}
