package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply.Imported;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart.Row;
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

  private static Row createRow(
      String batteryId, int capacityWattHours, Optional<Integer> reserveWattHours) {
    return new Row(
        batteryId, "north", new BatteryRating(5000, 5000, capacityWattHours, ""), reserveWattHours);
  }
}
