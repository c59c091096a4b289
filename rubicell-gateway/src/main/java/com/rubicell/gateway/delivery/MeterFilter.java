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

  /** A smaller step counts as noise. */
  private static final int MIN_OBSERVED_STEP_JOULES = 1_000;

  /**
   * A ramp of {@code r} W/s ends a run within the square root of this many errors over {@code r}.
   */
  private static final int RAMP_RUN_FACTOR = 16;

  /** One reading may be wrong by this fraction of its value. */
  private static final int ERROR_DIVISOR = 100;

  /** A meter may show a step this much later than another. */
  private static final int STEP_JITTER_SECONDS = 2;

  private static final int MIN_ERROR_JOULES = 2;
  private static final int NOISE_DECAY_DIVISOR = 512;
  private static final int MAX_NOISE_GROWTH = 8;

  /** Readings are limited to this magnitude, so that their bounds and differences are ints. */
  static final int MAX_JOULES = 1 << 28;

  /** The bounds of the two latest readings together, which one wrong reading cannot narrow. */
  int minWatts;

  int maxWatts;

  /**
   * The step of which every reading has been a multiple, or 0. One of 1, 2, 2.5, 5 or 10 Wh is
   * assumed at once, and any other once a reading has differed from both of its neighbours by it.
   */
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

  /** The greatest common divisor of the readings, until that is too small for a step. */
  private int divisorJoules;

  /** The reading before the last, and how many equal ones ended with it. */
  private int secondLastJoules;

  private int equalCount;

  /** The readings of 0 J since the last step, and that step's sign, or 0 if it is unknown. */
  private short zeroCount;

  private byte lastStepSign;

  /**
   * Returns whether the reading ended a run. {@code isSettled} says that no command can explain a
   * change, and {@code isHeld} that the power follows no home.
   */
  final boolean filterReading(int readingJoules, boolean isSettled, boolean isHeld) {
    int joules = Math.clamp(readingJoules, -MAX_JOULES, MAX_JOULES);
    if (stepJoules != 0 && joules != 0 && joules % stepJoules != 0) {
      reduceStep(joules);
    }
    if (divisorJoules == 0 || divisorJoules >= MIN_OBSERVED_STEP_JOULES) {
      observeStep(joules);
    }
    hasOutput |= joules != 0;
    int errorJoules = computeErrorJoules(joules);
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
    if (isHeld && stepJoules != 0 && hasOutput) {
      endsRun |= applyStepInterval(joules, errorJoules);
    } else {
      discardStepInterval();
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

  /**
   * Returns whether a ramp of {@code watts} in {@code seconds} would have ended the present run.
   */
  final boolean excludesRamp(long watts, long seconds) {
    long length = Math.min(runLength, Short.MAX_VALUE);
    return length * length * watts >= RAMP_RUN_FACTOR * seconds * computeErrorJoules(lastJoules);
  }

  /** Makes later bounds independent of the readings so far. */
  final void endRun() {
    runLength = 0;
    discardStepInterval();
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

  /**
   * Narrows the run by the time since the last step, which shows a change of power several steps
   * sooner than the run's energy does. Returns whether that time ended the run.
   */
  private boolean applyStepInterval(int joules, int errorJoules) {
    int greatestWatts =
        zeroCount > STEP_JITTER_SECONDS && Math.abs(joules) <= stepJoules
            ? errorJoules / (zeroCount - STEP_JITTER_SECONDS)
            : Math.abs(joules) + errorJoules;
    int leastWatts =
        joules * (long) lastStepSign > 0
            ? Math.abs(joules) / (zeroCount + 2 + STEP_JITTER_SECONDS)
            : -greatestWatts;
    int lowerWatts = joules < 0 ? -greatestWatts : leastWatts;
    int upperWatts = joules < 0 ? -leastWatts : greatestWatts;
    boolean endsRun = lowerWatts > runMaxWatts || upperWatts < runMinWatts;
    if (endsRun || runLength == 0) {
      // These bounds rest on several readings, so the next run keeps them.
      runMinWatts = joules - errorJoules;
      runMaxWatts = joules + errorJoules;
      runJoules = joules;
      runLength = 1;
    }
    runMinWatts = Math.max(runMinWatts, lowerWatts);
    runMaxWatts = Math.min(runMaxWatts, upperWatts);
    zeroCount = (short) (joules == 0 ? Math.min(zeroCount + 1, Short.MAX_VALUE) : 0);
    lastStepSign = joules == 0 ? lastStepSign : (byte) Integer.signum(joules);
    return endsRun;
  }

  private void discardStepInterval() {
    zeroCount = 0;
    lastStepSign = 0;
  }

  /** The error of a meter with steps must not vary with the reading. */
  private int computeErrorJoules(int joules) {
    return stepJoules != 0
        ? stepJoules + stepJoules / ERROR_DIVISOR
        : Math.max(noiseJoules, Math.abs(joules) / ERROR_DIVISOR + MIN_ERROR_JOULES);
  }

  /** Equal readings prove no step, since an exact meter gives them at a constant power. */
  private void observeStep(int joules) {
    if (joules != 0 && (divisorJoules == 0 || joules % divisorJoules != 0)) {
      divisorJoules = computeDivisor(divisorJoules, joules);
    }
    if (joules == secondLastJoules
        && Math.abs(joules - lastJoules) == divisorJoules
        && divisorJoules > Math.max(stepJoules, MIN_OBSERVED_STEP_JOULES - 1)
        && divisorJoules <= MAX_STEP_JOULES) {
      stepJoules = divisorJoules;
      noiseJoules = 0;
      // The run restarts before the step, which may be a home's only one in a minute.
      int errorJoules = computeErrorJoules(joules);
      runLength = Math.max(1, equalCount);
      runJoules = (long) runLength * joules;
      runMinWatts = joules - Math.ceilDiv(errorJoules, runLength);
      runMaxWatts = joules + Math.ceilDiv(errorJoules, runLength);
      var _ = extendRun(lastJoules, errorJoules);
    }
    equalCount = lastJoules == secondLastJoules ? Math.min(equalCount + 1, Short.MAX_VALUE) : 1;
    secondLastJoules = lastJoules;
  }

  private static int computeDivisor(int firstJoules, int secondJoules) {
    return BigInteger.valueOf(firstJoules).gcd(BigInteger.valueOf(secondJoules)).intValue();
  }

  private void reduceStep(int joules) {
    int divisor = computeDivisor(stepJoules, joules);
    if (joules % MIN_STEP_JOULES == 0 || divisor % (MAX_STEP_JOULES / 4) == 0) {
      stepJoules = divisor;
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
