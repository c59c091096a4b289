package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.List;
import java.util.Optional;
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
  void batteryResumesItsSetpointWhenALoweredRatingIsRestoredBeforeAResplit() {
    fixture.requireAccepted(fixture.createRequest("a", 50_000, "north"));
    fixture.runForMillis(100);
    changeRating("north-0", new BatteryRating(4_000, 4_950, 16_000, ""));
    fixture.runForMillis(500);
    assertEquals(45_000, fixture.sumPowerWatts("north"));
    changeRating("north-0", DispatchFixture.RATING);
    fixture.runForMillis(5_000);
    assertEquals(50_000, fixture.sumPowerWatts("north"));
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

  @Test
  void movedBatteryFollowsABookingFromTheStartOfItsPeriod() {
    fixture.importRows(
        List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true);
    long nowMillis = fixture.simulation.getTimeMillis();
    long periodMillis = DispatchFixture.PERIOD_SECONDS * 1000L;
    long startMillis = (nowMillis / periodMillis + 1) * periodMillis;
    fixture.requireAccepted(
        new InstructionRequest(
            "booking",
            nowMillis,
            List.of("south"),
            0,
            Optional.of(startMillis),
            new int[] {0, 10_000},
            new long[] {55_000, 55_000}));
    fixture.runForMillis(startMillis + 250 - fixture.simulation.getTimeMillis());
    assertEquals(50_000, fixture.sumPowerWatts("south"));
    assertEquals(5_000, fixture.sumPowerWatts("north-0"));
  }

  @Test
  void movedBatteryStopsItsFormerSetpointAndIsAvailableInItsNewRegion() {
    fixture.requireAccepted(fixture.createRequest("a", 50_000, "north"));
    fixture.importRows(
        List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true);
    long periodMillis = DispatchFixture.PERIOD_SECONDS * 1000L;
    fixture.runForMillis(periodMillis - fixture.simulation.getTimeMillis() % periodMillis - 50);
    assertEquals(5_000, fixture.sumPowerWatts("north-0"));
    fixture.runForMillis(500);

    assertEquals(0, fixture.sumPowerWatts("north-0"));
    assertEquals(11, fixture.listRegions().getLast().availableCount());
    fixture.requireAccepted(fixture.createRequest("b", 55_000, "south"));
    fixture.runForMillis(20_000);
    assertEquals(5_000, fixture.sumPowerWatts("north-0"));
  }

  @Test
  void batteryThatDisconnectsAsItMovesIsOfflineInItsNewRegion() {
    fixture.importRows(
        List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true);
    long periodMillis = DispatchFixture.PERIOD_SECONDS * 1000L;
    fixture.runForMillis(periodMillis - fixture.simulation.getTimeMillis() % periodMillis - 1);
    fixture.disconnectBattery("north-0");
    fixture.runForMillis(500);

    assertEquals(1, fixture.listRegions().getLast().offlineCount());
  }

  @Test
  void importSkipsAnEqualRowUntilItsBatterysRetirementTakesEffect() {
    var rows = List.of(new FleetImportPart.Row("north-0", "north", DispatchFixture.RATING));
    fixture.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.RETIRE, List.of("north-0")));

    assertEquals(new DispatchReply.Imported(1, 0, 0, 0), fixture.importRows(rows, true));
    assertInstanceOf(
        DispatchReply.Rejected.class,
        fixture.importRows(
            List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true));
    fixture.runForMillis(DispatchFixture.PERIOD_SECONDS * 1000L);
    assertInstanceOf(DispatchReply.Rejected.class, fixture.importRows(rows, true));
  }

  private void changeRating(String batteryId, BatteryRating rating) {
    var row =
        new FleetImportPart.Row(batteryId, batteryId.substring(0, batteryId.indexOf('-')), rating);
    assertInstanceOf(DispatchReply.Imported.class, fixture.importRows(List.of(row), true));
  }
}
