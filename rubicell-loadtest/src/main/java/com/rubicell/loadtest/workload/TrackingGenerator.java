package com.rubicell.loadtest.workload;

import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.settlement.Money;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Generates levels that each region holds for minutes, with steps, bookings, reversals and ramps
 * between them.
 */
final class TrackingGenerator {
  static final Range UTILIZATION = new Range(0.05, 0.70);

  /** An instruction outlasts its hold by this much, so that its successor always replaces it. */
  private static final int OVERLAP_SECONDS = 10;

  private enum Change {
    STEP,
    BOOKING,
    REVERSAL,
    RAMP
  }

  private final GeneratorOptions options;
  private final GeneratedFleet fleet;
  private final RandomGenerator random;
  private final long[] exportWatts;
  private final long[] importWatts;
  private final List<ScheduledInstruction> instructions = new ArrayList<>();

  TrackingGenerator(GeneratorOptions options, GeneratedFleet fleet, RandomGenerator random) {
    this.options = options;
    this.fleet = fleet;
    this.random = random;
    exportWatts =
        fleet.sumRegionWatts(
            FleetRow::maxDischargeWatts, GeneratedFleet.MAX_SHORT_ROUND_TRIP_MILLIS);
    importWatts =
        fleet.sumRegionWatts(FleetRow::maxChargeWatts, GeneratedFleet.MAX_SHORT_ROUND_TRIP_MILLIS);
  }

  /** The last instruction stops the fleet, which keeps it running for the whole duration. */
  List<ScheduledInstruction> generateInstructions() {
    long startMillis = options.quietSeconds() * 1_000L;
    long endMillis = startMillis + options.durationSeconds() * 1_000L;
    for (int region = 0; region < exportWatts.length; region++) {
      addLevels(region, startMillis + random.nextInt(1_000), endMillis);
    }
    instructions.sort(Comparator.comparingLong(ScheduledInstruction::offsetMillis));
    instructions.add(
        new ScheduledInstruction(
            endMillis,
            "stop",
            List.of(),
            0,
            1,
            BigDecimal.valueOf(0, Money.PRICE_SCALE),
            List.of(),
            0));
    return instructions;
  }

  private void addLevels(int region, long firstStartMillis, long endMillis) {
    boolean isExport = random.nextBoolean();
    double utilization = 0;
    long previousWatts = 0;
    long startMillis = firstStartMillis;
    while (startMillis < endMillis) {
      Change change = Change.values()[random.nextInt(Change.values().length)];
      isExport ^= change == Change.REVERSAL;
      utilization = drawUtilization(utilization);
      long watts = (long) (utilization * (isExport ? exportWatts[region] : -importWatts[region]));
      int rampSeconds = change == Change.RAMP ? random.nextInt(10, 61) : 0;
      int lengthSeconds = rampSeconds + random.nextInt(60, 301);
      int durationSeconds = lengthSeconds + OVERLAP_SECONDS;
      int startDelayMillis =
          change == Change.BOOKING
              ? (int) Math.min(startMillis - firstStartMillis, random.nextInt(5_000, 30_000))
              : 0;
      instructions.add(
          new ScheduledInstruction(
              startMillis - startDelayMillis,
              "instruction-" + instructions.size(),
              List.of(fleet.regionIds().get(region)),
              watts,
              durationSeconds,
              StressGenerator.drawPrice(isExport, random),
              change == Change.RAMP
                  ? List.of(
                      new Point(0, previousWatts),
                      new Point(rampSeconds * 1_000, watts),
                      new Point(durationSeconds * 1_000, watts))
                  : List.of(),
              startDelayMillis));
      previousWatts = watts;
      startMillis += lengthSeconds * 1_000L;
    }
  }

  /** A change is at least as large as the smallest level, so that its response can be measured. */
  private double drawUtilization(double previous) {
    Range range = UTILIZATION.scaleTo(options.utilization());
    double utilization;
    do {
      utilization = range.drawValue(random);
    } while (Math.abs(utilization - previous) < range.minimum());
    return utilization;
  }
}
