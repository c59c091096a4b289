package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inverters deliver nothing of a setpoint below 100 W. */
class MinimumSetpointTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  /** Each battery's capacity is 166 W for 6 hours, and 83 W for 12. A re-split has twice that. */
  @ParameterizedTest
  @ValueSource(ints = {6, 12, 24})
  void deliversALongInstructionFromLowBatteries(int hourCount) {
    IntStream.range(0, 10).forEach(i -> cluster.connectBattery("north-" + i, 2_500));
    cluster.runForMillis(3_000);
    fixture.dispatchNow("long", hourCount * BookingFixture.HOUR, 400, "north");
    assertDeliverableWattsAfter(1_000, 400);
  }

  /** In proportion to the peak, setpoints would be below 100 W for 2% of each ramp. */
  @ParameterizedTest
  @CsvSource({"0, 50000, 2", "0, 50000, 0", "50000, 0, 2", "-40000, 40000, 2", "40000, -40000, 0"})
  void deliversALongRampNearZero(long firstWatts, long lastWatts, int startSecond) {
    var points = new ProfilePoints(new int[] {0, 1_000_000}, new long[] {firstWatts, lastWatts});
    InstructionRequest request =
        startSecond > 0
            ? fixture.createRequest("ramp", startSecond, points, "north")
            : new InstructionRequest(
                "ramp",
                fixture.getNowMillis(),
                List.of("north"),
                0,
                Optional.empty(),
                points.offsetsMillis(),
                points.watts());
    long startMillis = cluster.requireAccepted(request).startMillis();
    var level = new Profile(startMillis, points.offsetsMillis(), points.watts());
    cluster.runForMillis(10); // An acceptance can precede the setpoints.
    for (int second = startSecond + 1; second < 1_000; second++) {
      fixture.runUntil(second);
      long watts = level.computeWatts(fixture.getNowMillis());
      if (Math.abs(watts) >= 450) {
        assertEquals((double) watts, (double) sumDeliverableWatts(), 20, "second " + second);
      }
    }
  }

  @Test
  void deliversTheStartOfARampFromZero() {
    cluster.requireAccepted(
        fixture.createRequest(
            "ramp", 2, new ProfilePoints(new int[] {0, 100_000}, new long[] {0, 50_000}), "north"));
    fixture.runUntil(3);
    assertTrue(IntStream.range(0, 10).anyMatch(i -> cluster.sumPowerWatts("north-" + i) >= 100));
  }

  @Test
  void deliversALowStepBeforeThePeak() {
    cluster.requireAccepted(
        new InstructionRequest(
            "steps",
            fixture.getNowMillis(),
            List.of("north"),
            0,
            Optional.empty(),
            new int[] {0, 10_000, 10_000, 20_000},
            new long[] {750, 750, 40_000, 40_000}));
    assertDeliverableWattsAfter(1_000, 750);
    assertDeliverableWattsAfter(10_000, 40_000);
  }

  /**
   * The profile takes 96% of the 26 Wh that each battery can export, and the peak needs all ten.
   */
  @Test
  void lowStepFitsTheEnergyOfEachBattery() {
    var rating = new BatteryRating(200, 200, 30, "");
    cluster.importRows(
        IntStream.range(0, 10)
            .mapToObj(i -> new FleetImportPart.Row("west-" + i, "west", rating))
            .toList(),
        false);
    List<TestInverter> inverters = Stream.generate(TestInverter::new).limit(10).toList();
    int[] storedJoules = new int[10];
    for (int i = 0; i < 10; i++) {
      storedJoules[i] = 30 * 3600;
      inverters.get(i).chargeWattHours = 30;
      cluster.connectInverter("west-" + i, inverters.get(i));
    }
    fixture.runUntil(40);
    cluster.requireAccepted(
        fixture.createRequest(
            "steps",
            40,
            new ProfilePoints(
                new int[] {0, 1_343_500, 1_343_500, 1_463_500},
                new long[] {500, 500, 2_000, 2_000}),
            "west"));
    for (int second = 1; second <= 1_463; second++) {
      fixture.runUntil(40 + second);
      int deliveredWatts = 0;
      for (int i = 0; i < 10; i++) {
        int watts = (int) cluster.sumPowerWatts("west-" + i);
        storedJoules[i] -= watts;
        assertTrue(storedJoules[i] >= 0, "second " + second);
        inverters.get(i).chargeWattHours = storedJoules[i] / 3600;
        deliveredWatts += watts < 100 ? 0 : watts;
      }
      assertEquals(second <= 1_343 ? 500 : 2_000, deliveredWatts, "second " + second);
    }
  }

  private void assertDeliverableWattsAfter(long delayMillis, long expectedWatts) {
    cluster.runForMillis(delayMillis);
    assertEquals(expectedWatts, sumDeliverableWatts());
  }

  private long sumDeliverableWatts() {
    return IntStream.range(0, 10)
        .mapToLong(i -> cluster.sumPowerWatts("north-" + i))
        .filter(watts -> Math.abs(watts) >= 100)
        .sum();
  }
}
