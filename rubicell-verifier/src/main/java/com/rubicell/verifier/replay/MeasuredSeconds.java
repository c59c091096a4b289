package com.rubicell.verifier.replay;

import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.Rounding;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.period.AssessmentPlan;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The readings of a region's batteries in the seconds of one measurement. A <em>position</em> is a
 * battery's rank within that region. See docs/spec/baselines.md. Not thread-safe.
 */
final class MeasuredSeconds {
  /** A reading of a greater age is taken not to be in the telemetry that the leader measured. */
  private static final long MAX_TIMELY_AGE_MILLIS = 5_000;

  private final Measurement measurement;
  private final int secondCount;
  private final int[] batteryIndexes;
  private final BitSet[] positionsBySecond;
  private final BatterySums[] sumsByPosition;
  private final Int2IntMap ownUseWattsByPosition = new Int2IntOpenHashMap();
  private boolean isOutdated;

  private static final class BatterySums {
    /** The original values that the leader could measure. */
    long timelyJoules;

    int timelyCount;

    /** The corrected values that count, and what corrections added to them. */
    long joules;

    long correctionJoules;
    int count;

    /** The late readings that name an instruction, as those of a slow clock do. */
    int instructedCount;
  }

  /** {@code batteryIndexes} is by position. */
  MeasuredSeconds(Measurement measurement, int[] batteryIndexes) {
    this.measurement = measurement;
    this.batteryIndexes = batteryIndexes;
    secondCount = (int) (measurement.endSecond() - measurement.startSecond());
    positionsBySecond = new BitSet[secondCount];
    Arrays.setAll(positionsBySecond, _ -> new BitSet());
    sumsByPosition = new BatterySums[batteryIndexes.length];
    Arrays.setAll(sumsByPosition, _ -> new BatterySums());
  }

  Measurement getMeasurement() {
    return measurement;
  }

  /** Records the own use of an offline battery, unless it has one. */
  void addOwnUse(int position, int watts) {
    ownUseWattsByPosition.putIfAbsent(position, watts);
  }

  /** Returns whether {@code second} is measured, and this is the battery's first reading of it. */
  boolean claimReading(int position, long second) {
    long offset = second - measurement.startSecond();
    if (offset < 0 || offset >= secondCount || positionsBySecond[(int) offset].get(position)) {
      return false;
    }
    positionsBySecond[(int) offset].set(position);
    return true;
  }

  /** Adds a claimed reading that was journaled {@code ageMillis} after the end of its second. */
  void addReading(
      int position,
      long ageMillis,
      boolean namesInstruction,
      int joules,
      int correctedJoules,
      boolean isEligible) {
    BatterySums sums = sumsByPosition[position];
    boolean isTimely = ageMillis <= MAX_TIMELY_AGE_MILLIS;
    isOutdated |= !isTimely || correctedJoules != joules;
    if (isTimely) {
      sums.timelyJoules += joules;
      sums.timelyCount++;
    }
    if (!isTimely && namesInstruction) {
      sums.instructedCount++;
    } else if (isEligible) {
      sums.joules += correctedJoules;
      sums.correctionJoules += (long) correctedJoules - joules;
      sums.count++;
    }
  }

  /** Records that the leader's value may lack a timely reading. */
  void markOutdated() {
    isOutdated = true;
  }

  /**
   * Returns the power nearest to the leader's that the readings allow. It lies between that and the
   * true one, whichever readings are missing.
   */
  long computeWatts(AssessmentPlan plan) {
    boolean isCapped = false;
    long listedJoules = 0;
    long unlistedJoules = secondCount * measurement.watts();
    long minJoules = 0;
    long maxJoules = 0;
    for (int position = 0; position < sumsByPosition.length; position++) {
      BatterySums sums = sumsByPosition[position];
      int count = sums.count == 0 ? 0 : sums.count + sums.instructedCount;
      long joules = count == 0 ? 0 : sums.joules * count / sums.count;
      long exportJoules = plan.getMaxExportJoules(batteryIndexes[position]);
      long importJoules = plan.getMaxImportJoules(batteryIndexes[position]);
      long upperCap = secondCount * exportJoules + Ruleset.METER_STEP_JOULES;
      long lowerCap = -secondCount * importJoules - Ruleset.METER_STEP_JOULES;
      isCapped |= joules > upperCap || joules < lowerCap;
      long missingCount = (long) secondCount - count;
      long least =
          Math.clamp(
              joules - missingCount * (importJoules + Ruleset.METER_STEP_JOULES),
              lowerCap,
              upperCap);
      long greatest =
          Math.clamp(
              joules + missingCount * (exportJoules + Ruleset.METER_STEP_JOULES),
              lowerCap,
              upperCap);
      if (ownUseWattsByPosition.containsKey(position)) {
        long assumedJoules =
            sums.timelyJoules
                + (long) (secondCount - sums.timelyCount) * ownUseWattsByPosition.get(position);
        unlistedJoules -= assumedJoules;
        listedJoules += Math.clamp(assumedJoules + sums.correctionJoules, least, greatest);
      } else {
        unlistedJoules += sums.correctionJoules;
        minJoules += least;
        maxJoules += greatest;
      }
    }
    if (!isOutdated && !isCapped) {
      return measurement.watts();
    }
    return Math.clamp(
        Rounding.divideAndRound(
            listedJoules + Math.clamp(unlistedJoules, minJoules, maxJoules), secondCount),
        -InstructionRequest.MAX_WATTS,
        InstructionRequest.MAX_WATTS);
  }
}
