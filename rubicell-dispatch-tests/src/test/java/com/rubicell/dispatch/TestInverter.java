package com.rubicell.dispatch;

import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.StatusExtension;
import java.util.ArrayDeque;
import java.util.function.IntUnaryOperator;

/** A battery whose output follows its setpoint late, gradually, partly or not at all. */
class TestInverter {
  final BatteryState state = new BatteryState(1);
  int delaySeconds = 1;
  int rampWattsPerSecond = 10_000;
  IntUnaryOperator response = watts -> watts;
  StatusExtension extension = StatusExtension.NONE;
  boolean sendsReadings = true;

  /** Readings wait in {@link #unsentReadings} for this long. */
  int readingDelaySeconds;

  final ArrayDeque<Runnable> unsentReadings = new ArrayDeque<>();
  int chargeWattHours = 8_000;
  int outputWatts;

  /** The output while the battery follows no setpoint. */
  int homeWatts;

  int meterStepJoules = 1;
  long uncountedJoules;

  /** Is added to the next reading only. */
  int readingErrorJoules;

  /** The part of the present second in which the battery had no setpoint. */
  int idlePercent;

  private final ArrayDeque<Integer> delayedWatts = new ArrayDeque<>();

  int advanceSecond(long uptimeMillis) {
    delayedWatts.addLast(
        state.isActive(uptimeMillis)
            ? state.getPowerWatts(uptimeMillis) * (100 - idlePercent) / 100
            : homeWatts);
    idlePercent = 0;
    int targetWatts =
        delayedWatts.size() > delaySeconds ? response.applyAsInt(delayedWatts.removeFirst()) : 0;
    outputWatts +=
        Math.clamp((long) targetWatts - outputWatts, -rampWattsPerSecond, rampWattsPerSecond);
    long totalJoules = uncountedJoules + outputWatts + readingErrorJoules;
    readingErrorJoules = 0;
    uncountedJoules = Math.floorMod(totalJoules, meterStepJoules);
    return (int) (totalJoules - uncountedJoules);
  }
}
