package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Imported;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.FleetImportPart.Row;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.protocol.RecordCodec;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class FleetImportChangeTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(3);

  @Test
  void countsEachBatteryWhoseReserveOrRatingChangesOnce() {
    assertEquals(
        new Imported(3, 3, 0, 0),
        fixture.importRows(
            List.of(
                createRow("a", 9000, Optional.of(4000)),
                createRow("b", 9000, Optional.of(4000)),
                createRow("c", 9000, Optional.of(4000))),
            false));
    assertEquals(
        new Imported(4, 1, 2, 0),
        fixture.importRows(
            List.of(
                createRow("a", 9000, Optional.of(0)),
                createRow("b", 8000, Optional.of(0)),
                createRow("c", 9000, Optional.of(4000)),
                createRow("d", 9000, Optional.of(4000))),
            true));
    assertEquals(
        new Imported(1, 0, 1, 0),
        fixture.importRows(List.of(createRow("b", 8000, Optional.of(1))), true));
  }

  @Test
  void refusesACapacityBelowTheEnrolledReserve() {
    fixture.importRows(List.of(createRow("a", 9000, Optional.of(8000))), false);
    assertInstanceOf(
        Rejected.class, fixture.importRows(List.of(createRow("a", 5000, Optional.empty())), true));
  }

  @Test
  void assignsZonesAndHouseholdsAndKeepsThemWithoutTheColumns() {
    List<Row> rows =
        List.of(
            createZoneRow("a", "north", "z1", "h1"), createZoneRow("north-0", "north", "z1", ""));
    assertInstanceOf(Rejected.class, fixture.importRows(rows, false));
    assertEquals(new Imported(2, 1, 1, 0), fixture.importRows(rows, true));
    assertEquals(new Imported(2, 0, 0, 0), fixture.importRows(rows, false));
    assertEquals(
        new Imported(1, 0, 1, 0),
        fixture.importRows(List.of(createRow("a", 9000, Optional.empty())), true));
    assertEquals(List.of("z1/h1", "z1/"), listZonesAndHouseholds());
    assertEquals(
        new Imported(2, 0, 2, 0),
        fixture.importRows(
            List.of(
                createZoneRow("a", "north", "", "h2"),
                createZoneRow("north-0", "north", "z2", "h3")),
            true));
    fixture.getReplicas().forEach(fixture::restartReplica);
    assertEquals(List.of("/h2", "z2/h3"), listZonesAndHouseholds());
  }

  @Test
  void leavesThePresentPeriodToAHouseholdThatIsRemovedAndThenReplaced() {
    for (String householdId : List.of("h1", "", "h2")) {
      fixture.importRows(List.of(createZoneRow("a", "north", "z1", householdId)), true);
      fixture.getReplicas().forEach(fixture::restartReplica);
    }

    List<Long> periods =
        fixture.readEntries().stream()
            .filter(
                entry -> entry.header().type() == DispatchEntryType.HOUSEHOLD_CHANGE.getNumber())
            .map(entry -> RecordCodec.of(HouseholdChange.class).decode(entry.payload()))
            .map(HouseholdChange::effectivePeriod)
            .toList();
    long period = periods.getFirst();
    assertEquals(List.of(period, period + 1, period + 1), periods);
  }

  @Test
  void keepsAZoneWithinOneRegion() {
    fixture.importRows(List.of(createZoneRow("a", "north", "z1", "")), false);
    for (Row row :
        List.of(
            createZoneRow("b", "south", "z1", ""),
            createZoneRow("b", "north", "Z1", ""),
            new Row("a", "south", DispatchFixture.RATING))) {
      assertInstanceOf(Rejected.class, fixture.importRows(List.of(row), true), row::toString);
    }
    assertEquals(
        new Imported(1, 0, 1, 1),
        fixture.importRows(List.of(createZoneRow("a", "south", "z2", "")), true));
  }

  private List<String> listZonesAndHouseholds() {
    return fixture
        .runQuery(
            new DispatchRequest.FindBatteries(List.of("a", "north-0")),
            DispatchReply.Batteries.class)
        .batteries()
        .stream()
        .map(battery -> battery.zoneId() + "/" + battery.householdId())
        .toList();
  }

  private static Row createZoneRow(
      String batteryId, String regionId, String zoneId, String householdId) {
    return new Row(
        batteryId,
        regionId,
        DispatchFixture.RATING,
        Optional.empty(),
        Optional.of(zoneId),
        Optional.of(householdId));
  }

  private static Row createRow(
      String batteryId, int capacityWattHours, Optional<Integer> reserveWattHours) {
    return new Row(
        batteryId, "north", new BatteryRating(5000, 5000, capacityWattHours, ""), reserveWattHours);
  }
}
