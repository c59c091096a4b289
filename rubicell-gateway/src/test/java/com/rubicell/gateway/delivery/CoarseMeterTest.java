package com.rubicell.gateway.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.PowerLimits;
import java.util.ArrayDeque;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An inverter with a dead time and a ramp, at each of several phases of its meter's counter. */
class CoarseMeterTest {
  private static final int PHASE_COUNT = 36;

  private static final class MeteredInverter {
    final ResponseMonitor monitor = new ResponseMonitor();
    int minWatts = -5_000;
    int maxWatts = 5_000;

    private final ArrayDeque<Integer> commands;
    private final int rampWattsPerSecond;
    private final int stepJoules;
    private int outputWatts;
    private int uncountedJoules;
    private long second;

    MeteredInverter(int deadTimeSeconds, int rampWattsPerSecond, int stepJoules, int phase) {
      commands = new ArrayDeque<>(Collections.nCopies(deadTimeSeconds, 0));
      this.rampWattsPerSecond = rampWattsPerSecond;
      this.stepJoules = stepJoules;
      uncountedJoules = stepJoules * phase / PHASE_COUNT;
      runSeconds(15, 0);
    }

    /** Returns whether the monitor reported a failure in that time. */
    boolean runSeconds(int seconds, int commandWatts) {
      boolean hasFailed = false;
      for (int i = 0; i < seconds; i++) {
        commands.addLast(commandWatts);
        int targetWatts = Math.clamp(commands.removeFirst(), minWatts, maxWatts);
        outputWatts +=
            Math.clamp((long) targetWatts - outputWatts, -rampWattsPerSecond, rampWattsPerSecond);
        int totalJoules = uncountedJoules + outputWatts;
        uncountedJoules = Math.floorMod(totalJoules, stepJoules);
        second++;
        monitor.recordReading(second, totalJoules - uncountedJoules, commandWatts, second * 1000);
        hasFailed |= monitor.getFailedLimits() != PowerLimits.NONE;
      }
      return hasFailed;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, 500, 36000, 306, 3655",
    "2, 200, 36000, -194, -2849",
    "22, 500, 36000, 226, 949",
    "40, 5000, 36000, 2000, -100",
    "25, 200, 36000, 3000, -100",
    "1, 70, 36000, 3000, -100",
    "4, 70, 36000, 1500, -2500",
    "44, 5000, 3600, 978, -306",
    "4, 70, 1, 4281, 148",
  })
  void flagsNoHealthyInverter(
      int deadTimeSeconds, int rampWattsPerSecond, int stepJoules, int firstWatts, int nextWatts) {
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      var inverter = new MeteredInverter(deadTimeSeconds, rampWattsPerSecond, stepJoules, phase);
      assertFalse(inverter.runSeconds(300, firstWatts), "phase " + phase);
      assertFalse(inverter.runSeconds(300, nextWatts), "phase " + phase);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "36000, 0, 3000, 60",
    "36000, 3000, -3000, 70",
    "36000, 2000, -100, 82",
    "36000, 500, -3000, 120",
    "3600, 500, -3000, 61",
    "1, 500, -3000, 49",
  })
  void flagsAStuckInverter(int stepJoules, int stuckWatts, int commandWatts, int maxSeconds) {
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      var inverter = new MeteredInverter(2, 5_000, stepJoules, phase);
      inverter.runSeconds(300, stuckWatts);
      inverter.minWatts = stuckWatts;
      inverter.maxWatts = stuckWatts;
      assertTrue(inverter.runSeconds(maxSeconds, commandWatts), "phase " + phase);
    }
  }

  /** A meter of 10 Wh steps each 12 s at 3,000 W, and each 36 s at 1,000 W. */
  @ParameterizedTest
  @CsvSource({"5000, 1000, 1000", "1000, 5000, 3000"})
  void findsAChangeOfALimitWithinThirtySeconds(int firstLimit, int nextLimit, int expectedWatts) {
    long totalWatts = 0;
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      var inverter = new MeteredInverter(2, 5_000, 36_000, phase);
      inverter.maxWatts = firstLimit;
      inverter.runSeconds(150, 3_000);
      inverter.maxWatts = nextLimit;
      inverter.runSeconds(30, 3_000);
      totalWatts += inverter.monitor.outputWatts;
    }
    assertEquals(expectedWatts, (double) totalWatts / PHASE_COUNT, 200);
  }
}
