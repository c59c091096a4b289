package com.rubicell.loadtest.check;

import java.util.Arrays;

/**
 * The readings of one period by fleet row, as the batteries recorded them. Threads update disjoint
 * rows. An outstanding reading was created and has had no answer.
 */
final class PeriodTotals {
  final int[] acknowledgedCounts;
  final long[] acknowledgedJoules;
  final ReadingSeconds acknowledgedSeconds;
  final int[] outstandingCounts;

  PeriodTotals(int batteryCount) {
    acknowledgedCounts = new int[batteryCount];
    acknowledgedJoules = new long[batteryCount];
    acknowledgedSeconds = new ReadingSeconds(batteryCount);
    outstandingCounts = new int[batteryCount];
  }

  long countAcknowledged() {
    return Arrays.stream(acknowledgedCounts).asLongStream().sum();
  }

  long countOutstanding() {
    return Arrays.stream(outstandingCounts).asLongStream().sum();
  }
}
