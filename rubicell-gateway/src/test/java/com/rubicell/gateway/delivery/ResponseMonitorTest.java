package com.rubicell.gateway.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.PowerLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseMonitorTest {
  private final ResponseMonitor monitor = new ResponseMonitor();
  private long second;
  private int uncountedJoules;

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 20, 45})
  void keepsAnOldCommandInItsRangeForTheMeasuredDeadTime(int deadTimeSeconds) {
    recordReadings(3, 0, 0);
    recordReadings(deadTimeSeconds, 0, 3_000);
    recordReadings(10, 3_000, 3_000);
    assertEquals(3_000, monitor.minCommandWatts);

    recordReadings(deadTimeSeconds + 1, 3_000, 1_000);
    assertEquals(3_000, monitor.maxCommandWatts);
    recordReadings(4, 1_000, 1_000);
    assertEquals(1_000, monitor.maxCommandWatts);
    assertEquals(PowerLimits.NONE, monitor.getFailedLimits());
  }

  @ParameterizedTest
  @CsvSource({"3600, 750", "36000, 750", "36000, 150", "36000, -4000"})
  void takesTheStepsOfAMeterForNoLossAndNoFailure(int stepJoules, int watts) {
    recordReadings(3, 0, 0);
    long outputJoules = 0;
    for (long elapsed = 1; elapsed <= 1_000; elapsed++) {
      long stepCount = elapsed * watts / stepJoules - (elapsed - 1) * watts / stepJoules;
      recordReadings(1, (int) stepCount * stepJoules, watts);
      assertEquals(PowerLimits.NONE, monitor.getFailedLimits(), "second " + elapsed);
      outputJoules += elapsed > 500 ? monitor.outputWatts : 0;
    }
    assertEquals(500.0 * watts, (double) outputJoules, Math.abs(watts));
  }

  @ParameterizedTest
  @CsvSource({"1000, 2430", "1000, 1150", "360, 500"})
  void learnsAStepThatIsNoWholeWattHourAsNoise(int stepJoules, int watts) {
    recordReadings(3, 0, 0);
    for (long elapsed = 1; elapsed <= 600; elapsed++) {
      long stepCount = elapsed * watts / stepJoules - (elapsed - 1) * watts / stepJoules;
      recordReadings(1, (int) stepCount * stepJoules, watts);
      if (elapsed > 60) {
        assertEquals(watts, (double) monitor.predictWatts(), watts / 50.0, "second " + elapsed);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 0, -1_500})
  void flagsAnInverterThatKeepsItsOutput(int commandWatts) {
    recordReadings(60, 5_000, 5_000);
    recordReadings(45, 5_000, commandWatts);
    assertEquals(PowerLimits.NONE, monitor.getFailedLimits());
    recordReadings(5, 5_000, commandWatts);
    assertEquals(
        commandWatts < 0 ? PowerLimits.createFailed(-1) : PowerLimits.FAILED_IN_BOTH_DIRECTIONS,
        monitor.getFailedLimits());
  }

  @ParameterizedTest
  @CsvSource({"3600, 2500, 0, 55", "36000, 4000, 0, 70", "36000, 4000, 500, 90"})
  void flagsAnInverterThatKeepsItsOutputBehindAMeterWithSteps(
      int stepJoules, int watts, int commandWatts, int detectionSeconds) {
    recordReadings(20, 0, ResponseMonitor.RELEASED);
    recordSteps(120, stepJoules, watts, watts);
    int command = commandWatts == 0 ? ResponseMonitor.RELEASED : commandWatts;

    recordSteps(detectionSeconds, stepJoules, watts, command);

    assertEquals(PowerLimits.FAILED_IN_BOTH_DIRECTIONS, monitor.getFailedLimits());
  }

  @ParameterizedTest
  @CsvSource({
    "3600, 2500, 0, 0",
    "36000, 4000, 0, 0",
    "36000, 4000, 500, 500",
    "36000, 300, 0, 0",
    "36000, -300, 0, -20"
  })
  void doesNotFlagALateReductionBehindAMeterWithSteps(
      int stepJoules, int watts, int commandWatts, int finalWatts) {
    recordReadings(20, 0, ResponseMonitor.RELEASED);
    recordSteps(434, stepJoules, watts, watts);
    int command = commandWatts == 0 ? ResponseMonitor.RELEASED : commandWatts;
    for (int elapsed = 0; elapsed < 300; elapsed++) {
      recordSteps(1, stepJoules, elapsed < 45 ? watts : finalWatts, command);
      assertEquals(PowerLimits.NONE, monitor.getFailedLimits(), "second " + elapsed);
    }
  }

  @Test
  void doesNotFlagAReleasedBatteryThatServesItsHome() {
    recordReadings(60, 5_000, 5_000);
    for (int i = 0; i < 120; i++) {
      recordReadings(1, 1_000, ResponseMonitor.RELEASED);
      assertEquals(PowerLimits.NONE, monitor.getFailedLimits());
    }
  }

  @Test
  void keepsACommandBetweenTwoReadingsInItsRange() {
    recordReadings(3, 1_000, 1_000);
    monitor.recordCommand(5_000, second * 1000 + 250);
    monitor.recordCommand(1_000, second * 1000 + 750);
    recordReadings(1, 3_000, 1_000);
    assertEquals(1_000, (double) monitor.predictWatts(), 10);
    assertTrue(monitor.maxCommandWatts >= 5_000);
  }

  /** Each row has a lossless battery's reading, and the commands that follow it in one second. */
  @Test
  void takesReversalsWithinASecondForNoGain() {
    int[][] rows = {
      {-3_771, -1_277, -3_767, 1_250},
      {1_248, 1_250},
      {1_246, 2_430},
      {2_435},
      {2_425},
      {2_432},
      {2_433, -2_848, 2_653},
      {2_650, -2_848, 3_548},
      {3_553, 2_051, 3_417},
      {3_419, 2_886},
      {2_886, 2_051},
      {2_046},
      {2_051}
    };
    recordReadings(3, 0, 0);
    recordReadings(5, -3_767, -3_767);
    int commandWatts = -3_767;
    for (int[] row : rows) {
      recordReadings(1, row[0], commandWatts);
      assertEquals(commandWatts, (double) monitor.predictWatts(), 20, "second " + second);
      assertFalse(monitor.isUnresponsive());
      for (int index = 1; index < row.length; index++) {
        commandWatts = row[index];
        monitor.recordCommand(commandWatts, second * 1000 + 200L * index);
      }
    }
  }

  @Test
  void takesAHoldAtZeroForNoHome() {
    recordReadings(60, 0, 0);
    for (int elapsed = 1; elapsed <= 30; elapsed++) {
      recordReadings(1, elapsed % 6 == 0 ? 3_600 : 0, ResponseMonitor.RELEASED);
      assertTrue(elapsed > 12 || !monitor.hasHomePower, "second " + elapsed);
    }
    assertEquals(600, monitor.homeWatts, 150);
  }

  /** A setpoint that equals the home power shows no response time. */
  @Test
  void findsWithinTheUsualResponseTimeThatAHomeHasChanged() {
    recordReadings(5, 2_450, ResponseMonitor.RELEASED);
    recordReadings(60, 2_500, 2_500);
    recordReadings(15, 500, ResponseMonitor.RELEASED);
    assertEquals(500, monitor.homeWatts);
  }

  @Test
  void takesABatteryThatReconnectsWhileHeldAtZeroForNoEarlierFailure() {
    monitor.recordEarlierFailure();
    recordReadings(5, 0, 0);
    recordReadings(45, 0, 3_000);
    assertEquals(PowerLimits.NONE, monitor.getFailedLimits());
  }

  private void recordSteps(int readingCount, int stepJoules, int watts, int commandWatts) {
    for (int i = 0; i < readingCount; i++) {
      uncountedJoules += watts;
      int joules = uncountedJoules / stepJoules * stepJoules;
      uncountedJoules -= joules;
      recordReadings(1, joules, commandWatts);
    }
  }

  private void recordReadings(int readingCount, int joules, int commandWatts) {
    for (int i = 0; i < readingCount; i++) {
      second++;
      monitor.recordReading(second, joules, commandWatts, second * 1000);
    }
  }
}
