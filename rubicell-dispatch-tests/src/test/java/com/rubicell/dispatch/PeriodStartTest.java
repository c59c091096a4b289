package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves and retirements at the start of the period from which they apply. */
class PeriodStartTest {
  private static final int BOUNDARY_SECOND = DispatchFixture.PERIOD_SECONDS;

  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @ParameterizedTest
  @ValueSource(strings = {"north", "east"})
  void startsABookingOnTimeAfterManyRetirements(String regionId) {
    List<FleetImportPart.Row> rows = DispatchFixture.createRows(regionId, 610).subList(10, 610);
    cluster.importRows(rows, false);
    fixture.dispatchNow("older", 600, 12_000, "north");
    fixture.bookNorth("booking", BOUNDARY_SECOND, 90, -8_000);
    rows.forEach(row -> retireBattery(row.batteryId()));
    fixture.runUntil(BOUNDARY_SECOND);
    cluster.runForMillis(250);
    assertEquals(-8_000, cluster.sumPowerWatts("north"));
  }

  @Test
  void keepsBatteriesWhoseMoveWasUndone() {
    List<FleetImportPart.Row> rows = DispatchFixture.createRows("north", 10);
    cluster.importRows(
        rows.stream()
            .map(row -> new FleetImportPart.Row(row.batteryId(), "south", row.rating()))
            .toList(),
        true);
    cluster.importRows(rows, true);
    fixture.bookNorth("booking", 10, 90, 12_000);
    cluster.getReplicas().forEach(cluster::restartReplica);
    fixture.assertNorthPowerAt(BOUNDARY_SECOND + 1, 12_000);
    fixture.assertNorthPowerAt(BOUNDARY_SECOND + 20, 12_000);
  }

  @Test
  void keepsTheOffsetsOfAJournalWithoutBatching() {
    var fleet = new Fleet(Fleet.Snapshot.EMPTY);
    fleet.applyEnrolment(
        new Enrolment(
            "administrator:test",
            0,
            List.of("north", "south"),
            0,
            List.of(new Enrolment.Battery("a", 0, 0, DispatchFixture.RATING))));
    for (int regionIndex : new int[] {1, 0}) {
      fleet.planMove(
          new BatteryMove(
              "administrator:test", 7, List.of(), new int[] {0}, new int[] {regionIndex}));
    }
    fleet.applyDueChanges(7, 10, _ -> new BitSet());
    assertEquals(1, fleet.getBattery(0).regionIndex());
    fleet.applyDueChanges(7, 11, _ -> new BitSet());
    assertEquals(1, fleet.getBattery(0).regionOffset());
  }

  @Test
  void dispatchesNoBatteryBeforeItsEnrolment() {
    cluster.appendEntry(
        new FleetImportPart(
            "administrator:test",
            1,
            0,
            1,
            Optional.of(fixture.originMillis / 1000 + 10),
            false,
            DispatchFixture.createRows("east", 1)));
    cluster.connectInverter("east-0", new TestInverter());
    fixture.runUntil(9);
    fixture.requireRefused(
        RefusalReason.INSUFFICIENT_CAPACITY, cluster.createRequest("early", 1_000, "east"));
    fixture.runUntil(13);
    fixture.dispatchNow("enrolled", 60, 1_000, "east");
  }

  @Test
  void refusesPowerOfABatteryThatHasJustRetired() {
    retireBattery("north-0");
    fixture.runUntil(BOUNDARY_SECOND);
    assertEquals(
        45_000,
        fixture
            .requireRefused(
                RefusalReason.INSUFFICIENT_CAPACITY, cluster.createRequest("a", 50_000, "north"))
            .availableWatts());
  }

  private void retireBattery(String batteryId) {
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.RETIRE, List.of(batteryId)));
  }
}
