package com.rubicell.gateway;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** At most one deadline for each index. Finding the due ones takes time in proportion to them. */
final class DeadlineWheel {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int BUCKET_MILLIS = 16;
  private static final int BUCKET_COUNT = 256;

  /** Each holds the indexes whose deadline is or was in its interval, in any turn of the wheel. */
  private final IntArrayList[] buckets = new IntArrayList[BUCKET_COUNT];

  private long[] deadlinesMillis = {};

  /** No deadline is in a bucket for an earlier time. */
  private long startMillis;

  DeadlineWheel() {
    Arrays.setAll(buckets, _ -> new IntArrayList());
  }

  long getDeadlineMillis(int index) {
    return index < deadlinesMillis.length ? deadlinesMillis[index] : NO_DEADLINE;
  }

  /** Sets the deadline of {@code index}, unless it has an earlier one. */
  void advanceDeadline(int index, long timeMillis) {
    int length = deadlinesMillis.length;
    if (index >= length) {
      deadlinesMillis = Arrays.copyOf(deadlinesMillis, index + 1024);
      Arrays.fill(deadlinesMillis, length, deadlinesMillis.length, NO_DEADLINE);
    }
    long deadlineMillis = Math.max(timeMillis, startMillis);
    if (deadlineMillis < deadlinesMillis[index]) {
      deadlinesMillis[index] = deadlineMillis;
      buckets[getBucket(deadlineMillis)].add(index);
    }
  }

  void cancelDeadline(int index) {
    if (index < deadlinesMillis.length) {
      deadlinesMillis[index] = NO_DEADLINE;
    }
  }

  /**
   * Removes the deadlines up to {@code dueMillis}, and adds their indexes to {@code target}.
   *
   * @param nowMillis at most {@code dueMillis}, and at least that of the previous call
   */
  void removeDueIndexes(long nowMillis, long dueMillis, IntArrayList target) {
    long count =
        Math.min(BUCKET_COUNT, dueMillis / BUCKET_MILLIS - startMillis / BUCKET_MILLIS + 1);
    for (int step = 0; step < count; step++) {
      int number = (getBucket(startMillis) + step) % BUCKET_COUNT;
      int[] indexes = buckets[number].elements();
      int keptCount = 0;
      for (int position = 0; position < buckets[number].size(); position++) {
        int index = indexes[position];
        long deadlineMillis = deadlinesMillis[index];
        if (deadlineMillis == NO_DEADLINE) {
          continue;
        }
        if (deadlineMillis <= dueMillis) {
          deadlinesMillis[index] = NO_DEADLINE;
          target.add(index);
        } else if (getBucket(deadlineMillis) == number) {
          indexes[keptCount++] = index;
        }
      }
      buckets[number].size(keptCount);
    }
    startMillis = nowMillis;
  }

  private static int getBucket(long timeMillis) {
    return (int) (timeMillis / BUCKET_MILLIS % BUCKET_COUNT);
  }
}
