package com.rubicell.verifier.replay;

import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.Rounding;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.period.AssessmentPlan;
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
  private boolean isOutdated;

  private static final class BatterySums {
    /** The corrected values that count, and what corrections added to the timely ones. */
    long joules;

    long correctionJoules;
    int count;

    /** The readings that name an instruction, as those of a slow clock do. */
    int instructedCount;

    /** The original values that the leader could measure. */
    long timelyJoules;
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
    sums.timelyJoules += isTimely && isEligible ? joules : 0;
    if (namesInstruction) {
      sums.instructedCount++;
    } else if (isEligible) {
      sums.joules += correctedJoules;
      sums.correctionJoules += isTimely ? (long) correctedJoules - joules : 0;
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
   *
   * @param silentBatteries the batteries that the instructed period counts at their own use
   */
  long computeWatts(AssessmentPlan plan, BitSet silentBatteries) {
    boolean isCapped = false;
    long leaderJoules = secondCount * measurement.watts();
    long minJoules = 0;
    long maxJoules = 0;
    for (int position = 0; position < sumsByPosition.length; position++) {
      BatterySums sums = sumsByPosition[position];
      if (sums.count == 0 && silentBatteries.get(batteryIndexes[position])) {
        long ownUseJoules = (long) secondCount * plan.getOwnUseWatts(batteryIndexes[position]);
        minJoules += ownUseJoules;
        maxJoules += ownUseJoules;
        continue;
      }
      int count = sums.count == 0 ? 0 : sums.count + sums.instructedCount;
      long joules = count == 0 ? 0 : sums.joules * count / sums.count;
      long exportJoules = plan.getMaxExportJoules(batteryIndexes[position]);
      long importJoules = plan.getMaxImportJoules(batteryIndexes[position]);
      long upperCap = secondCount * exportJoules + Ruleset.METER_STEP_JOULES;
      long lowerCap = -secondCount * importJoules - Ruleset.METER_STEP_JOULES;
      isCapped |= sums.timelyJoules > upperCap || sums.timelyJoules < lowerCap;
      long missingCount = (long) secondCount - count;
      minJoules +=
          Math.clamp(
              joules - missingCount * (importJoules + Ruleset.METER_STEP_JOULES),
              lowerCap,
              upperCap);
      maxJoules +=
          Math.clamp(
              joules + missingCount * (exportJoules + Ruleset.METER_STEP_JOULES),
              lowerCap,
              upperCap);
      leaderJoules += sums.correctionJoules;
    }
    if (!isOutdated && !isCapped) {
      return measurement.watts();
    }
    return Math.clamp(
        Rounding.divideAndRound(Math.clamp(leaderJoules, minJoules, maxJoules), secondCount),
        -InstructionRequest.MAX_WATTS,
        InstructionRequest.MAX_WATTS);
  }
}
