package com.rubicell.loadtest.conformance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether consecutive readings show a power. An inverter may respond late, and a meter may
 * count in steps, so only the mean from one step to a later one describes the power. Two such means
 * in a row must match and be steady, because a ramp to another power passes through the expected
 * one.
 */
final class PowerCheck {
  private static final int TOLERANCE_PERCENT = 25;
  private static final int MAX_RESPONSE_SECONDS = 45;
  private static final int MIN_CONFIRMATION_SECONDS = 4;

  /** A steady output changes by at most the expected power in this time. */
  private static final int MIN_RAMP_SECONDS = 80;

  /** 10 Wh, and the tolerance. */
  private static final int MAX_STEP_JOULES = 36_000 * 100 / (100 - TOLERANCE_PERCENT);

  private final int expectedWatts;
  private final boolean isChange;

  /** The readings so far, as positive values in the direction of {@link #expectedWatts}. */
  private final long[] joules;

  /** The matching means, by the reading that ended them. */
  private final Map<Integer, List<Mean>> matchesByReading = new HashMap<>();

  private int readingCount;
  private long totalJoules;
  private long largestJoules;

  /** The steps at its ends are dated to a second, so {@code errorWatts} is a second's energy. */
  private record Mean(long watts, long errorWatts, int seconds) {}

  /** Without {@code isChange}, the device must have had the power before the first reading. */
  PowerCheck(int expectedWatts, boolean isChange) {
    this.expectedWatts = expectedWatts;
    this.isChange = isChange;
    joules = new long[computeTimeoutSeconds(expectedWatts)];
  }

  /**
   * Returns the time for the longest response, two steady means and three steps of the coarsest
   * meter.
   */
  static int computeTimeoutSeconds(int watts) {
    return MAX_RESPONSE_SECONDS
        + MIN_RAMP_SECONDS / 2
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
    boolean hasSteps = false;
    for (int first = last; first >= 0 && joules[first] >= 0; first--) {
      sumJoules += joules[first];
      hasSteps |= joules[first] == 0;
      long expectedJoules = (long) Math.abs(expectedWatts) * (readingCount - first);
      if ((last == 0 || (first > 0 && joules[first - 1] > 0))
          && Math.abs(sumJoules - expectedJoules) * 100 <= TOLERANCE_PERCENT * expectedJoules) {
        int seconds = readingCount - first;
        long watts = sumJoules / seconds;
        var mean = new Mean(watts, hasSteps ? watts / seconds : 0, seconds);
        matchesByReading.computeIfAbsent(last, _ -> new ArrayList<>()).add(mean);
        if (seconds >= MIN_CONFIRMATION_SECONDS
            && matchesByReading.getOrDefault(first - 1, List.of()).stream()
                .anyMatch(earlier -> !isChange || isSteady(earlier, mean))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isSteady(Mean earlier, Mean later) {
    long changeWatts =
        Math.abs(later.watts() - earlier.watts()) + earlier.errorWatts() + later.errorWatts();
    // The middles of the two means are half of their total time apart.
    return 2 * changeWatts * MIN_RAMP_SECONDS
        <= (long) Math.abs(expectedWatts) * (earlier.seconds() + later.seconds());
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
