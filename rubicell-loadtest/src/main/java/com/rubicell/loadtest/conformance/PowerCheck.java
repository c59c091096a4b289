package com.rubicell.loadtest.conformance;

import java.util.BitSet;

/**
 * Decides whether consecutive readings show a power. An inverter may respond late, and a meter may
 * count in steps, so only the mean from one step to a later one describes the power. Two such means
 * in a row must match, because a ramp to another power passes through the expected one.
 */
final class PowerCheck {
  private static final int TOLERANCE_PERCENT = 25;
  private static final int MAX_RESPONSE_SECONDS = 45;
  private static final int MIN_CONFIRMATION_SECONDS = 4;

  /** 10 Wh, and the tolerance. */
  private static final int MAX_STEP_JOULES = 36_000 * 100 / (100 - TOLERANCE_PERCENT);

  private final int expectedWatts;
  private final boolean isChange;

  /** The readings so far, as positive values in the direction of {@link #expectedWatts}. */
  private final long[] joules;

  /** The readings that ended a matching mean. */
  private final BitSet matches = new BitSet();

  private int readingCount;
  private long totalJoules;
  private long largestJoules;

  /** Without {@code isChange}, the device must have had the power before the first reading. */
  PowerCheck(int expectedWatts, boolean isChange) {
    this.expectedWatts = expectedWatts;
    this.isChange = isChange;
    joules = new long[computeTimeoutSeconds(expectedWatts)];
  }

  /** Returns the time for the longest response and three steps of the coarsest meter. */
  static int computeTimeoutSeconds(int watts) {
    return MAX_RESPONSE_SECONDS
        + 2 * MIN_CONFIRMATION_SECONDS
        + 3 * Math.ceilDiv(MAX_STEP_JOULES, Math.abs(watts));
  }

  /** Returns whether the readings up to this one show the power. */
  boolean addReading(int energyJoules) {
    int last = readingCount++;
    joules[last] = (long) Integer.signum(expectedWatts) * energyJoules;
    totalJoules += joules[last];
    largestJoules = Math.max(largestJoules, joules[last]);
    if (joules[last] <= 0 || hasInterruption()) {
      return false;
    }
    long sumJoules = 0;
    for (int first = last; first >= 0 && joules[first] >= 0; first--) {
      sumJoules += joules[first];
      long expectedJoules = (long) Math.abs(expectedWatts) * (readingCount - first);
      if ((last == 0 || (first > 0 && joules[first - 1] > 0))
          && Math.abs(sumJoules - expectedJoules) * 100 <= TOLERANCE_PERCENT * expectedJoules) {
        matches.set(last);
        if (readingCount - first >= MIN_CONFIRMATION_SECONDS && matches.get(first - 1)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether no later reading can explain those so far. */
  boolean hasFailed() {
    return readingCount == joules.length
        || hasInterruption()
        || (readingCount > MAX_RESPONSE_SECONDS + 1 && joules[readingCount - 1] < 0);
  }

  /** Returns whether an unchanged power lacks more energy than a step of the meter can hide. */
  private boolean hasInterruption() {
    return !isChange
        && totalJoules != 0
        && (totalJoules + largestJoules) * 100
            < (100L - TOLERANCE_PERCENT) * Math.abs(expectedWatts) * readingCount;
  }
}
