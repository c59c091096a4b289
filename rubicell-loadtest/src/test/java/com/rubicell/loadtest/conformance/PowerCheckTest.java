package com.rubicell.loadtest.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
    var check = new PowerCheck(expectedWatts);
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
}
