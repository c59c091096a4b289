package com.rubicell.verifier.replay;

import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.Rounding;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.math.BigInteger;
import java.util.BitSet;

/**
 * The readings of a region's batteries in the seconds of one measurement. A <em>position</em> is a
 * battery's rank within that region. See docs/spec/baselines.md. Not thread-safe.
 */
final class MeasuredSeconds {
  /** A reading of a greater age is taken not to be in the telemetry that the leader measured. */
  private static final long MAX_TIMELY_AGE_MILLIS = 5_000;

  private final Measurement measurement;
  private final int batteryCount;
  private final int secondCount;
  private final BitSet[] positionsBySecond;
  private final Int2IntMap ownUseWattsByPosition = new Int2IntOpenHashMap();

  /** The original values that the leader could measure, and the corrected values that count. */
  private final Sum timely = new Sum();

  private final Sum counted = new Sum();
  private boolean isOutdated;

  private static final class Sum {
    /** The readings, each less its battery's own use if that is known. */
    long joules;

    /** The number of those readings whose battery has no known own use. */
    long unlistedCount;
  }

  MeasuredSeconds(Measurement measurement, int batteryCount) {
    this.measurement = measurement;
    this.batteryCount = batteryCount;
    secondCount = (int) (measurement.endSecond() - measurement.startSecond());
    positionsBySecond = new BitSet[secondCount];
    for (int offset = 0; offset < secondCount; offset++) {
      positionsBySecond[offset] = new BitSet();
    }
  }

  Measurement getMeasurement() {
    return measurement;
  }

  /** Records the own use of an offline battery, unless it has one. Call it before any reading. */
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
      int position, long ageMillis, int joules, int correctedJoules, boolean isEligible) {
    boolean isTimely = ageMillis <= MAX_TIMELY_AGE_MILLIS;
    isOutdated |= !isTimely || correctedJoules != joules;
    if (isTimely) {
      addToSum(timely, position, joules);
    }
    if (isEligible) {
      addToSum(counted, position, correctedJoules);
    }
  }

  /** Records that the leader's value may lack a timely reading. */
  void markOutdated() {
    isOutdated = true;
  }

  /**
   * Returns the mean output, which is the leader's value if that had all readings as they count.
   */
  long computeWatts() {
    if (!isOutdated) {
      return measurement.watts();
    }
    long listedJoules =
        secondCount * ownUseWattsByPosition.values().intStream().asLongStream().sum();
    long unlistedCount = (long) secondCount * (batteryCount - ownUseWattsByPosition.size());
    // The leader's assumption for all the values that neither a timely reading nor a list explains.
    long assumedJoules = secondCount * measurement.watts() - listedJoules - timely.joules;
    long assumedCount = Math.max(1, unlistedCount - timely.unlistedCount);
    long missingCount = Math.min(assumedCount, unlistedCount - counted.unlistedCount);
    long missingJoules =
        BigInteger.valueOf(assumedJoules)
            .multiply(BigInteger.valueOf(missingCount))
            .divide(BigInteger.valueOf(assumedCount))
            .longValueExact();
    return Math.clamp(
        Rounding.divideAndRound(listedJoules + counted.joules + missingJoules, secondCount),
        -InstructionRequest.MAX_WATTS,
        InstructionRequest.MAX_WATTS);
  }

  private void addToSum(Sum sum, int position, int joules) {
    sum.joules += (long) joules - ownUseWattsByPosition.get(position);
    sum.unlistedCount += ownUseWattsByPosition.containsKey(position) ? 0 : 1;
  }
}
