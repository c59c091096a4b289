package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.ProfilePoints;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** Four of the ten inverters derate to 1 kW without declaring it, which leaves 34 kW. */
  @ParameterizedTest
  @CsvSource({"45000, true", "-36000, true", "30000, false", "-24000, false"})
  void reportsAnUndeclaredLimitThatOtherBatteriesCannotMakeUpFor(long watts, boolean isShort) {
    List<TestInverter> inverters = connectInverters(1);
    fixture.bookNorth("running", 30, 110, watts);
    fixture.runUntil(38);
    for (TestInverter inverter : inverters.subList(0, 4)) {
      inverter.response = setpointWatts -> Math.clamp(setpointWatts, -1_000, 1_000);
    }

    fixture.runUntil(isShort ? 58 : 110);

    assertEquals(isShort, !listDeficits().isEmpty(), listDeficits().toString());
  }

  @Test
  void reportsNoLossWhileSlowInvertersFollowARamp() {
    for (TestInverter inverter : connectInverters(6)) {
      inverter.rampWattsPerSecond = 500;
      inverter.response = setpointWatts -> setpointWatts * 95 / 100;
    }
    var points =
        new ProfilePoints(
            new int[] {0, 60_000, 120_000, 180_000}, new long[] {10_000, 40_000, -30_000, -30_000});
    cluster.requireAccepted(fixture.createRequest("ramp", 40, points, "north"));

    fixture.runUntil(220);

    assertEquals(List.of(), listDeficits());
  }

  private List<TestInverter> connectInverters(int delaySeconds) {
    List<TestInverter> inverters = Stream.generate(TestInverter::new).limit(10).toList();
    for (int i = 0; i < inverters.size(); i++) {
      inverters.get(i).delaySeconds = delaySeconds;
      cluster.connectInverter("north-" + i, inverters.get(i));
    }
    fixture.runUntil(20);
    return inverters;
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
