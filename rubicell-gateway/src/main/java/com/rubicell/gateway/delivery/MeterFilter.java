package com.rubicell.gateway.delivery;

import java.math.BigInteger;

/**
 * Bounds one battery's power from its readings. A run is a sequence of readings that one constant
 * power explains. The energy of its first {@code n} readings is wrong by less than one step of the
 * meter, so the bounds narrow with {@code 1 / n}. A reading that no power within them explains ends
 * the run. See journal/control-loop.md.
 *
 * <p>It is a superclass so that a battery's whole monitor is one object, which saves cache misses.
 */
abstract class MeterFilter {
  /** A meter may count in steps of up to 10 Wh. */
  static final int MAX_STEP_JOULES = 36_000;

  private static final int MIN_STEP_JOULES = 3_600;

  /** One reading may be wrong by this fraction of its value. */
  private static final int ERROR_DIVISOR = 100;

  private static final int MIN_ERROR_JOULES = 2;
  private static final int NOISE_DECAY_DIVISOR = 512;
  private static final int MAX_NOISE_GROWTH = 8;

  /** Readings are limited to this magnitude, so that their bounds and differences are ints. */
  static final int MAX_JOULES = 1 << 28;

  /** The bounds of the two latest readings together, which one wrong reading cannot narrow. */
  int minWatts;

  int maxWatts;

  /** The step of which every reading has been a multiple, or 0 if that is below 1 Wh. */
  int stepJoules = MAX_STEP_JOULES;

  /** Whether any reading was not 0 J. Until then, the step is only an upper bound. */
  boolean hasOutput;

  int runLength;
  int lastJoules;

  private long runJoules;
  private int runMinWatts;
  private int runMaxWatts;

  /** The recent amplitude of readings that rose and fell again under one command. */
  private int noiseJoules;

  private int lastChangeJoules;

  /**
   * Returns whether the reading ended a run. {@code isSettled} says that no command can explain a
   * change.
   */
  final boolean filterReading(int readingJoules, boolean isSettled) {
    int joules = Math.clamp(readingJoules, -MAX_JOULES, MAX_JOULES);
    if (stepJoules != 0 && joules != 0 && joules % stepJoules != 0) {
      reduceStep(joules);
    }
    hasOutput |= joules != 0;
    // The error of a meter with steps must not vary with the reading.
    int errorJoules =
        stepJoules != 0
            ? stepJoules + stepJoules / ERROR_DIVISOR
            : Math.max(noiseJoules, Math.abs(joules) / ERROR_DIVISOR + MIN_ERROR_JOULES);
    minWatts = runMinWatts;
    maxWatts = runMaxWatts;
    boolean endsRun = runLength > 0 && !extendRun(joules, errorJoules);
    if (endsRun || runLength == 0) {
      runMinWatts = joules - errorJoules;
      runMaxWatts = joules + errorJoules;
      runJoules = joules;
      // A reading that ends a run may be wrong, so the next run starts after it.
      runLength = endsRun ? 0 : 1;
    }
    minWatts = Math.min(minWatts, runMinWatts);
    maxWatts = Math.max(maxWatts, runMaxWatts);
    // A change within the error needs no record, and testing its sign would often mispredict.
    boolean mayBeNoise =
        isSettled && stepJoules == 0 && Math.abs(joules - lastJoules) > errorJoules;
    recordNoise(mayBeNoise ? joules - lastJoules : 0, errorJoules);
    lastJoules = joules;
    return endsRun;
  }

  /** Makes later bounds independent of the readings so far. */
  final void endRun() {
    runLength = 0;
  }

  /** Returns whether the latest bounds are at least {@code distanceWatts} from {@code watts}. */
  final boolean excludesWatts(int watts, long distanceWatts) {
    return runMinWatts >= watts + distanceWatts || runMaxWatts <= watts - distanceWatts;
  }

  /** Returns the power within the latest bounds that is nearest to {@code watts}. */
  final int findNearestWatts(long watts) {
    // Without steps, a reading is more exact than any assumption.
    return stepJoules == 0 && noiseJoules == 0
        ? lastJoules
        : Math.clamp(watts, runMinWatts, runMaxWatts);
  }

  final int getMiddleWatts() {
    return (minWatts + maxWatts) / 2;
  }

  /**
   * Returns {@code watts} if it is within the bounds. Otherwise it moves towards their middle, in
   * proportion to how far it was outside.
   */
  final int correctWatts(int watts) {
    if (watts < minWatts) {
      return (int) Math.min(getMiddleWatts(), minWatts + 3L * (minWatts - watts));
    }
    return watts > maxWatts
        ? (int) Math.max(getMiddleWatts(), maxWatts - 3L * (watts - maxWatts))
        : watts;
  }

  /** Returns false if no power explains the run with this reading. */
  private boolean extendRun(int joules, int errorJoules) {
    runJoules += joules;
    long length = ++runLength;
    // Most readings of a long run narrow nothing, and need no division.
    if (runJoules - errorJoules >= (runMinWatts + 1) * length) {
      runMinWatts = (int) Math.floorDiv(runJoules - errorJoules, length);
    }
    if (runJoules + errorJoules <= (runMaxWatts - 1) * length) {
      runMaxWatts = (int) Math.ceilDiv(runJoules + errorJoules, length);
    }
    return runMinWatts <= runMaxWatts && runLength < Integer.MAX_VALUE;
  }

  private void reduceStep(int joules) {
    if (joules % MIN_STEP_JOULES == 0) {
      stepJoules = BigInteger.valueOf(stepJoules).gcd(BigInteger.valueOf(joules)).intValue();
    } else {
      stepJoules = 0;
      endRun();
    }
  }

  private void recordNoise(int changeJoules, int errorJoules) {
    noiseJoules -= Math.ceilDiv(noiseJoules, NOISE_DECAY_DIVISOR);
    if ((long) changeJoules * lastChangeJoules < 0) {
      int amplitudeJoules = Math.min(Math.abs(changeJoules), Math.abs(lastChangeJoules));
      // One wrong reading raises it by only a factor, and so does not blunt the filter for long.
      noiseJoules =
          Math.clamp(
              Math.min(
                  amplitudeJoules + amplitudeJoules / 4, MAX_NOISE_GROWTH * (long) errorJoules),
              noiseJoules,
              MAX_JOULES);
    }
    lastChangeJoules = changeJoules;
  }
}
