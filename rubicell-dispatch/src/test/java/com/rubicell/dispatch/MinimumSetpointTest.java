package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.testkit.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inverters deliver nothing of a setpoint below 100 W. */
class MinimumSetpointTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  /** Each battery's capacity is 166 W for 6 hours, and 83 W for 12. */
  @ParameterizedTest
  @ValueSource(ints = {6, 12})
  void deliversALongInstructionFromLowBatteries(int hourCount) {
    IntStream.range(0, 10).forEach(i -> cluster.connectBattery("north-" + i, 1_500));
    cluster.runForMillis(3_000);
    fixture.dispatchNow("long", hourCount * BookingFixture.HOUR, 400, "north");
    assertDeliverableWattsAfter(1_000, 400);
  }

  @Test
  void deliversTheStartOfARampFromZero() {
    cluster.requireAccepted(
        fixture.createRequest(
            "ramp", 2, new ProfilePoints(new int[] {0, 100_000}, new long[] {0, 50_000}), "north"));
    fixture.runUntil(3);
    KnownIssue.expectFailure(
        "a ramp near 0 W has setpoints below 100 W",
        () ->
            assertTrue(
                IntStream.range(0, 10).anyMatch(i -> cluster.sumPowerWatts("north-" + i) >= 100)));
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

  @Test
  void lowStepFitsTheEnergyOfEachBattery() {
    IntStream.range(0, 10).forEach(i -> cluster.connectBattery("north-" + i, 1_500));
    cluster.runForMillis(3_000);
    int stepMillis = 16 * 3_600_000;
    cluster.requireAccepted(
        new InstructionRequest(
            "steps",
            fixture.getNowMillis(),
            List.of("north"),
            0,
            Optional.empty(),
            new int[] {0, stepMillis, stepMillis, stepMillis + 1_800_000},
            new long[] {500, 500, 2_000, 2_000}));
    cluster.runForMillis(1_000);
    KnownIssue.expectFailure(
        "a gathered low step drains its batteries before the peak",
        () ->
            assertTrue(
                IntStream.range(0, 10)
                    .allMatch(i -> 16 * cluster.sumPowerWatts("north-" + i) <= 1_500)));
  }

  private void assertDeliverableWattsAfter(long delayMillis, long expectedWatts) {
    cluster.runForMillis(delayMillis);
    assertEquals(
        expectedWatts,
        IntStream.range(0, 10)
            .mapToLong(i -> cluster.sumPowerWatts("north-" + i))
            .filter(watts -> watts >= 100)
            .sum());
  }
}
