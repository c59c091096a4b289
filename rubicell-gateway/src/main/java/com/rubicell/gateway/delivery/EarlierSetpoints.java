package com.rubicell.gateway.delivery;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * The setpoints that a battery may follow instead of the last confirmed one. One is
 * <em>unconfirmed</em> if it needs a revocation, and <em>replaced</em> if it has had a revocation
 * or a continuation. Neither command has an answer, and either may be lost.
 */
final class EarlierSetpoints {
  /** Enough for most bursts. An array that is allocated later does not lie beside its session. */
  private static final int INITIAL_CAPACITY = 3;

  /** The index of each replaced setpoint, and the negated index of each unconfirmed one. */
  private long[] values = new long[INITIAL_CAPACITY];

  private int count;

  int getCount() {
    return count;
  }

  /** See {@link SessionPrefetcher}. */
  long prefetchValues() {
    return values[0];
  }

  boolean hasUnconfirmed() {
    for (int position = 0; position < count; position++) {
      if (values[position] < 0) {
        return true;
      }
    }
    return false;
  }

  void copyIndexes(LongSet target) {
    for (int position = 0; position < count; position++) {
      target.add(Math.abs(values[position]));
    }
  }

  void addReplaced(long setpointIndex) {
    internIndex(setpointIndex);
  }

  void addUnconfirmed(long setpointIndex) {
    int position = internIndex(setpointIndex);
    values[position] = -setpointIndex;
  }

  void markAllUnconfirmed() {
    for (int position = 0; position < count; position++) {
      values[position] = -Math.abs(values[position]);
    }
  }

  /** Marks one unconfirmed setpoint below {@code endIndex} as replaced, and returns it or 0. */
  long replaceUnconfirmed(long endIndex) {
    for (int position = 0; position < count; position++) {
      if (values[position] < 0 && -values[position] < endIndex) {
        values[position] = -values[position];
        return values[position];
      }
    }
    return 0;
  }

  void removeReplacedBelow(long endIndex) {
    removeBetween(0, endIndex);
  }

  void removeAllBelow(long endIndex) {
    removeBetween(-endIndex, endIndex);
  }

  private void removeBetween(long lowerValue, long upperValue) {
    int keptCount = 0;
    for (int position = 0; position < count; position++) {
      if (values[position] <= lowerValue || values[position] >= upperValue) {
        values[keptCount++] = values[position];
      }
    }
    count = keptCount;
  }

  private int internIndex(long setpointIndex) {
    for (int position = 0; position < count; position++) {
      if (Math.abs(values[position]) == setpointIndex) {
        return position;
      }
    }
    if (count == values.length) {
      values = Arrays.copyOf(values, 2 * count + 1);
    }
    values[count] = setpointIndex;
    return count++;
  }
}
