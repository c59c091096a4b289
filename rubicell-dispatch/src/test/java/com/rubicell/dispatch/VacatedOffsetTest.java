package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.FleetImportPart;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Delivery counts of a region of 10 batteries, from which one has moved and one has retired. */
class VacatedOffsetTest {
  private static final int PERIOD_SECONDS = DispatchFixture.PERIOD_SECONDS;

  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @BeforeEach
  void vacateOffsets() {
    cluster.importRows(
        List.of(new FleetImportPart.Row("north-0", "south", DispatchFixture.RATING)), true);
    retireBattery("north-1");
    fixture.runUntil(PERIOD_SECONDS + 5);
  }

  @Test
  void laterInstructionHasNoSetpointForAFormerBattery() {
    fixture.dispatchNow("later", 5, 40_000, "north");
    assertEquals(new DeliveryCounts(0, 0, 0, 0, 8, 0, 0), fetchCounts("later"));
    cluster.runForMillis(3_000);
    assertEquals(new DeliveryCounts(8, 0, 0, 0, 0, 0, 0), fetchCounts("later"));
    cluster.getReplicas().forEach(cluster::restartReplica);
    cluster.runForMillis(10_000);
    assertEquals(new DeliveryCounts(8, 0, 0, 0, 0, 0, 0), fetchCounts("later"));
  }

  @Test
  void cancelledBookingHasNoSetpointForAFormerBattery() {
    fixture.bookNorth("booking", 100, 200, 40_000);
    fixture.cancelInstruction("booking");
    assertEquals(new DeliveryCounts(0, 8, 0, 0, 0, 0, 0), fetchCounts("booking"));
  }

  @Test
  void batteriesThatLeaveDuringAnInstructionKeepTheirOutcomes() {
    cluster.disconnectBattery("north-2");
    retireBattery("north-2");
    retireBattery("north-3");
    fixture.runUntil(2 * PERIOD_SECONDS - 5);
    fixture.dispatchNow("open", 10, 0, "north");
    fixture.runUntil(2 * PERIOD_SECONDS + 2);
    assertEquals(new DeliveryCounts(7, 0, 1, 0, 0, 0, 0), fetchCounts("open"));
    fixture.runUntil(3 * PERIOD_SECONDS + 5);
    assertEquals(new DeliveryCounts(7, 0, 1, 0, 0, 0, 0), fetchCounts("open"));
  }

  private DeliveryCounts fetchCounts(String instructionId) {
    return fixture.fetchStatus(instructionId).delivery();
  }

  private void retireBattery(String batteryId) {
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.RETIRE, List.of(batteryId)));
  }
}
