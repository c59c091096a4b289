package com.rubicell.loadtest.workload;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.InstructionRequest;

/**
 * The size, shape and seed of a named workload. {@link NamedWorkload#createOptions} has the
 * defaults.
 *
 * @param regionCount the number of regions; a small fleet has fewer, of 50 batteries on average
 * @param durationSeconds the length of the workload after {@code quietSeconds}
 * @param utilization the largest share of its regions' power that an instruction requests
 * @param regionSkew the Zipf exponent with which instructions prefer the largest regions
 * @param quietUtilization the share of its power that each region exports during {@code
 *     quietSeconds}
 */
public record GeneratorOptions(
    int batteryCount,
    int regionCount,
    int instructionsPerMinute,
    int durationSeconds,
    long seed,
    double utilization,
    BurstPattern bursts,
    double regionSkew,
    int quietSeconds,
    double quietUtilization) {
  /** The fleet size at scale 1. */
  public static final int FULL_BATTERY_COUNT = 180_000;

  public static final int DEFAULT_REGION_COUNT = 40;

  public GeneratorOptions {
    Fields.requireRange("the battery count (180000 times the scale)", batteryCount, 1, 8_000_000);
    Fields.requireRange(
        "the number of regions", regionCount, 1, InstructionRequest.MAX_REGION_COUNT);
    Fields.requireRange("instructions per minute", instructionsPerMinute, 1, 20_000);
    Fields.requireRange("duration in seconds", durationSeconds, 5, 86_400);
    Fields.requireRange("quiet time in seconds", quietSeconds, 0, 3_600);
    requireRange("utilization", utilization, 0.001, 1);
    requireRange("region skew", regionSkew, 0, 4);
    requireRange("quiet utilization", quietUtilization, 0, 1);
  }

  public GeneratorOptions withRegionCount(int newRegionCount) {
    return new GeneratorOptions(
        batteryCount,
        newRegionCount,
        instructionsPerMinute,
        durationSeconds,
        seed,
        utilization,
        bursts,
        regionSkew,
        quietSeconds,
        quietUtilization);
  }

  private static void requireRange(String name, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          name + " must be within " + new Range(minimum, maximum) + ", but was " + value);
    }
  }
}
