package com.rubicell.loadtest.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PowerCheckTest {
  @ParameterizedTest
  @CsvSource({
    "1000, 1000, 1, 0, 0, true",
    "1000, 1000, 3600, 0, 0, true",
    "2500, 2500, 3600, 0, 0, true",
    "1000, 1000, 1, 3, 0, true",
    "1000, 900, 36000, 45, 0, true",
    "-1000, -1000, 36000, 45, 1000, true",
    "1000, 1000, 3600, 45, 0, true",
    "5000, 4500, 36000, 45, 0, true",
    "3000, 3000, 3600, 45, 0, true",
    "5000, 5000, 3600, 45, 0, true",
    "200, 200, 36000, 45, 0, true",
    "1000, -1000, 1, 0, 0, false",
    "1000, 0, 1, 0, 0, false",
    "1000, 1, 1, 0, 0, false",
    "1000, 2000, 1, 3, 0, false",
    "1000, 2000, 3600, 3, 0, false",
    "-1000, -2000, 1, 3, 1000, false",
    "1000, 500, 36000, 0, 0, false",
  })
  void allowsForADeadTimeAndTheStepsOfAMeter(
      int expectedWatts,
      int watts,
      int stepJoules,
      int deadTimeSeconds,
      int previousWatts,
      boolean isAccepted) {
    var check = new PowerCheck(expectedWatts, /* isChange= */ true);
    boolean hasPassed = false;
    int uncountedJoules = 0;
    for (int second = 0; !hasPassed && !check.hasFailed(); second++) {
      uncountedJoules += second < deadTimeSeconds ? previousWatts : watts;
      int joules = uncountedJoules / stepJoules * stepJoules;
      uncountedJoules -= joules;
      hasPassed = check.addReading(joules);
    }
    assertEquals(isAccepted, hasPassed);
  }

  @Test
  void refusesAPowerThatOnlyPassesThroughTheExpectedOne() {
    assertTrue(checkReadings(true, second -> Math.min(500 * second, 1000)));
    assertFalse(checkReadings(true, second -> Math.min(500 * second, 3000)));
    assertFalse(checkReadings(true, second -> second % 20 < 2 ? 1000 : 0));
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "25, 1", "100, 3600", "25, 3600", "25, 36000"})
  void acceptsASlowRampOnlyIfItEndsAtTheExpectedPower(int wattsPerSecond, int stepJoules) {
    for (int finalWatts : new int[] {1000, 3000}) {
      IntUnaryOperator countJoules =
          seconds ->
              IntStream.range(0, seconds)
                      .map(second -> Math.min(wattsPerSecond * second, finalWatts))
                      .sum()
                  / stepJoules
                  * stepJoules;
      assertEquals(
          finalWatts == 1000,
          checkReadings(
              true, second -> countJoules.applyAsInt(second + 1) - countJoules.applyAsInt(second)),
          "finalWatts=" + finalWatts);
    }
  }

  @Test
  void allowsNoDeadTimeForAnUnchangedPower() {
    assertTrue(checkReadings(false, _ -> 1000));
    assertTrue(checkReadings(false, second -> second % 36 == 35 ? 36_000 : 0));
    assertFalse(checkReadings(false, second -> second < 40 ? 0 : 1000));
  }

  private static boolean checkReadings(boolean isChange, IntUnaryOperator joulesBySecond) {
    var check = new PowerCheck(1000, isChange);
    for (int second = 0; !check.hasFailed(); second++) {
      if (check.addReading(joulesBySecond.applyAsInt(second))) {
        return true;
      }
    }
    return false;
  }
}
