package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Enrolment;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlannedRetirementTest {
  @Test
  void tellsGatewaysOfARetirementBeforeItTakesEffect() {
    var state = new DispatchState(DispatchFixture.SETTINGS);
    state
        .getFleet()
        .applyEnrolment(
            new Enrolment(
                "administrator:test",
                0,
                List.of("north"),
                0,
                Stream.of("a", "b", "c")
                    .map(id -> new Enrolment.Battery(id, 0, 0, DispatchFixture.RATING))
                    .toList()));
    state.getFleet().planRetirement(new BatteryRetirement("administrator:test", 7, new int[] {0}));
    assertRetirement(state, "a", 7 * DispatchFixture.PERIOD_SECONDS, false);
    state.getFleet().planRetirement(new BatteryRetirement("administrator:test", 8, new int[] {1}));
    assertRetirement(state, "a", 7 * DispatchFixture.PERIOD_SECONDS, false);
    assertRetirement(state, "b", 8 * DispatchFixture.PERIOD_SECONDS, false);
    state.getFleet().applyDueChanges(7, 1, _ -> new BitSet());
    assertRetirement(state, "a", 7 * DispatchFixture.PERIOD_SECONDS, true);
    assertRetirement(state, "c", BatteryEnrolment.NOT_RETIRED, false);
  }

  private static void assertRetirement(
      DispatchState state, String batteryId, long expectedSecond, boolean isInEffect) {
    BatteryEnrolment enrolment = state.findBattery(batteryId).orElseThrow();
    assertEquals(expectedSecond, enrolment.retirementSecond());
    assertEquals(isInEffect, enrolment.isRetired());
  }
}
