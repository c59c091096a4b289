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
  void regionCountsEachBatteryOnceForItsLatestSetpoints() {
    fixture.dispatchNow("first", 20, 30_000, "north");
    cluster.runForMillis(2_000);
    fixture.dispatchNow("second", 5, 40_000, "north");
    assertEquals(
        new DeliveryCounts(0, 0, 0, 0, 8, 0, 0), cluster.listRegions().getFirst().delivery());
    cluster.runForMillis(10_000);

    DeliveryCounts counts = cluster.listRegions().getFirst().delivery();
    assertEquals(8, counts.applied() + counts.continued());
    assertEquals(0, counts.pending());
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

  @Test
  void gatewayFailureAfterALeaderChangeAddsNoSetpointForAFormerBattery() {
    fixture.dispatchNow("later", 20, 0, "north");
    cluster.runForMillis(3_000);
    assertEquals(new DeliveryCounts(8, 0, 0, 0, 0, 0, 0), fetchCounts("later"));

    restartLeaderAndGateway();

    DeliveryCounts counts = fetchFinalCounts("later");
    assertEquals(8, counts.applied());
    assertEquals(0, counts.unconfirmed());
  }

  /** The battery counts as reachable for 6 s after its gateway has failed. */
  @Test
  void countsTheSetpointOfABatteryThatLeavesBeforeItIsOffline() {
    retireBattery("north-2");
    fixture.runUntil(2 * PERIOD_SECONDS - 5);
    cluster.restartGateway();
    cluster.runForMillis(1_200);
    for (int offset = 3; offset < 10; offset++) {
      cluster.connectBattery("north-" + offset, 8_000);
    }
    fixture.runUntil(2 * PERIOD_SECONDS - 3);
    fixture.dispatchNow("open", 10, 0, "north");
    fixture.runUntil(2 * PERIOD_SECONDS - 1);
    assertEquals(new DeliveryCounts(7, 0, 0, 0, 1, 0, 0), fetchCounts("open"));

    DeliveryCounts counts = fetchFinalCounts("open");
    assertEquals(7, counts.applied());
    assertEquals(1, counts.undelivered());
  }

  /** The battery confirms, disconnects and leaves before the provisional record. */
  @Test
  void countsAnAppliedSetpointOnceIfItsBatteryLeavesWhileOffline() {
    retireBattery("north-2");
    fixture.runUntil(2 * PERIOD_SECONDS - 1);
    cluster.runForMillis(400);
    fixture.dispatchNow("open", 10, 0, "north");
    cluster.runForMillis(50);
    cluster.disconnectBattery("north-2");

    DeliveryCounts counts = fetchFinalCounts("open");
    assertEquals(8, counts.applied());
    assertEquals(0, counts.undelivered());
  }

  /** The south region has no offset that was vacated before the instruction. */
  @Test
  void countsAnUnconfirmedSetpointOnceIfItsBatteryLeavesWhileOffline() {
    cluster.disconnectBattery("south-2");
    retireBattery("south-2");
    fixture.runUntil(2 * PERIOD_SECONDS - 10);
    fixture.dispatchNow("open", 15, 44_000, "south");
    fixture.runUntil(2 * PERIOD_SECONDS + 2);

    restartLeaderAndGateway();

    // The battery north-0 has moved to this region, and has not reconnected.
    DeliveryCounts counts = fetchFinalCounts("open");
    assertEquals(9, counts.applied());
    assertEquals(2, counts.undelivered() + counts.unconfirmed());
  }

  private void restartLeaderAndGateway() {
    cluster.restartReplica(cluster.awaitLeader());
    cluster.awaitLeader();
    cluster.runForMillis(1_000);
    cluster.restartGateway();
  }

  private DeliveryCounts fetchFinalCounts(String instructionId) {
    fixture.runUntil(4 * PERIOD_SECONDS);
    DeliveryCounts counts = fetchCounts(instructionId);
    assertEquals(0, counts.pending());
    return counts;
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
