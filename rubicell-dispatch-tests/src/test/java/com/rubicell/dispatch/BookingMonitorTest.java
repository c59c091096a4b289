package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.EnergyDeficit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The shortages of bookings that no instruction or restriction causes. */
class BookingMonitorTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @Test
  void reportsABookingThatOfflineBatteriesLeaveShort() {
    long index = fixture.bookNorth("later", 600, 960, 50_000).index();
    cluster.disconnectBattery("north-0");

    fixture.runUntil(60);

    assertEquals(500, fixture.fetchNorthSchedule().spans().getFirst().missingWattHours());
    assertEquals(List.of(new EnergyDeficit(index, 0, 500)), listDeficits());
  }

  @Test
  void reportsAgainOnlyWhenAShortageHasDoubledOrReturned() {
    fixture.bookNorth("later", 600, 960, 50_000);
    List.of("north-0", "north-1").forEach(cluster::disconnectBattery);
    fixture.runUntil(30);
    cluster.disconnectBattery("north-2");
    fixture.runUntil(60);
    cluster.disconnectBattery("north-3");
    fixture.runUntil(90);
    List.of("north-0", "north-1", "north-2", "north-3")
        .forEach(id -> cluster.connectBattery(id, 8_000));
    fixture.runUntil(120);
    cluster.disconnectBattery("north-0");
    fixture.runUntil(150);

    assertEquals(
        List.of(1_000L, 2_000L, 500L),
        listDeficits().stream().map(EnergyDeficit::missingWattHours).toList());
  }

  @Test
  void reportsAnExclusionThatALeaderDidNotCheckBeforeItFailed() {
    long index = fixture.bookNorth("later", 600, 960, 50_000).index();
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test", DispatchRequest.BatteryAction.EXCLUDE, List.of("north-0")));
    assertEquals(List.of(), listDeficits());
    cluster.restartReplica(cluster.awaitLeader());

    fixture.runUntil(30);

    assertEquals(List.of(new EnergyDeficit(index, 0, 500)), listDeficits());
  }

  @Test
  void reportsABookingThatBecomesShortAfterItsStart() {
    long index = fixture.bookNorth("running", 10, 370, 50_000).index();
    fixture.runUntil(60);
    assertEquals(List.of(), listDeficits());
    cluster.disconnectBattery("north-0");

    fixture.runUntil(120);

    assertEquals(
        List.of(index), listDeficits().stream().map(EnergyDeficit::instructionIndex).toList());
  }

  @Test
  void repeatsNoShortageThatAnInstructionHasReported() {
    fixture.bookNorth("later", 2 * BookingFixture.HOUR, 4 * BookingFixture.HOUR, 35_000);
    fixture.dispatchNow("now", BookingFixture.HOUR, 20_000, "north");
    assertEquals(1, listDeficits().size());

    fixture.runUntil(60);

    assertEquals(1, listDeficits().size());
  }

  private List<EnergyDeficit> listDeficits() {
    return cluster.listEvents().stream()
        .flatMap(event -> event.getChange().atRisk().stream())
        .toList();
  }
}
