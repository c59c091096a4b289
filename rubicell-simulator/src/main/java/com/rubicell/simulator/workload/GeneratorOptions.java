package com.rubicell.simulator.workload;

import com.rubicell.model.dispatch.Fields;

/** The size and seed of a named workload. */
public record GeneratorOptions(
    int batteryCount, int instructionsPerMinute, int durationSeconds, long seed) {
  /** The fleet size at scale 1. */
  public static final int FULL_BATTERY_COUNT = 180_000;

  public GeneratorOptions {
    Fields.requireRange("the battery count (180000 times the scale)", batteryCount, 1, 8_000_000);
    Fields.requireRange("instructions per minute", instructionsPerMinute, 1, 20_000);
    Fields.requireRange("duration in seconds", durationSeconds, 5, 86_400);
  }

  /** Returns 40, or fewer at rates at which bursts of 40 would be more than 1.2 s apart. */
  public int getBurstSize() {
    return Math.clamp(instructionsPerMinute / 50, 1, 40);
  }
}
