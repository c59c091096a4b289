package com.rubicell.loadtest.conformance;

/**
 * Decides whether consecutive readings show a power. An inverter may respond late, and a meter may
 * count in steps, so only the mean from one step to a later one describes the power.
 */
final class PowerCheck {
  private static final int TOLERANCE_PERCENT = 25;

  private static final int MAX_RESPONSE_SECONDS = 45;

  /** 10 Wh, and the tolerance. */
  private static final int MAX_STEP_JOULES = 36_000 * 100 / (100 - TOLERANCE_PERCENT);

  private final int expectedWatts;

  /** The readings so far, as positive values in the direction of {@link #expectedWatts}. */
  private final long[] joules;

  private int readingCount;

  PowerCheck(int expectedWatts) {
    this.expectedWatts = expectedWatts;
    joules = new long[computeTimeoutSeconds(expectedWatts)];
  }

  /** Returns the time for the longest response and two steps of the coarsest meter. */
  static int computeTimeoutSeconds(int watts) {
    return MAX_RESPONSE_SECONDS + 2 * Math.ceilDiv(MAX_STEP_JOULES, Math.abs(watts));
  }

  /** Returns whether the readings up to this one show the power. */
  boolean addReading(int energyJoules) {
    joules[readingCount++] = (long) Integer.signum(expectedWatts) * energyJoules;
    if (joules[readingCount - 1] <= 0) {
      return false;
    }
    long sumJoules = 0;
    for (int first = readingCount - 1; first >= 0 && joules[first] >= 0; first--) {
      sumJoules += joules[first];
      long expectedJoules = (long) Math.abs(expectedWatts) * (readingCount - first);
      if ((readingCount == 1 || (first > 0 && joules[first - 1] > 0))
          && Math.abs(sumJoules - expectedJoules) * 100 <= TOLERANCE_PERCENT * expectedJoules) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether no later reading can explain those so far. */
  boolean hasFailed() {
    return readingCount == joules.length
        || (readingCount > MAX_RESPONSE_SECONDS + 1 && joules[readingCount - 1] < 0);
  }
}
