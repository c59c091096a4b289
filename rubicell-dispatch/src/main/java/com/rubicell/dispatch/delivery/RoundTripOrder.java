package com.rubicell.dispatch.delivery;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A region's batteries in buckets of similar round trips. A fan-out takes them from the shortest or
 * the longest bucket that remains.
 */
final class RoundTripOrder {
  static final int NO_BUCKET = -1;

  private static final int BUCKET_MILLIS = 16;

  /** Only one battery in this many is taken from the long end. */
  private static final int LONG_SHARE_DIVISOR = 4;

  private final List<IntArrayList> offsetsByBucket = new ArrayList<>();
  private int[] remainingCounts = {};
  private int remainingLongCount;

  void addBattery(int offset, int roundTripMillis) {
    while (offsetsByBucket.size() <= roundTripMillis / BUCKET_MILLIS) {
      offsetsByBucket.add(new IntArrayList());
    }
    offsetsByBucket.get(roundTripMillis / BUCKET_MILLIS).add(offset);
  }

  /** Makes every battery available again, unless their round trips are too similar to matter. */
  void startFanOut() {
    remainingCounts = new int[offsetsByBucket.size()];
    int batteryCount = 0;
    boolean hasSpread = false;
    for (int bucket = 0; bucket < remainingCounts.length; bucket++) {
      remainingCounts[bucket] = offsetsByBucket.get(bucket).size();
      batteryCount += remainingCounts[bucket];
      hasSpread |= batteryCount > 0 && bucket < remainingCounts.length - 2;
    }
    remainingLongCount = batteryCount / LONG_SHARE_DIVISOR;
    if (!hasSpread) {
      remainingCounts = new int[0];
    }
  }

  int findShortestBucket() {
    for (int bucket = 0; bucket < remainingCounts.length; bucket++) {
      if (remainingCounts[bucket] > 0) {
        return bucket;
      }
    }
    return NO_BUCKET;
  }

  int findLongestBucket() {
    for (int bucket = remainingCounts.length - 1; bucket >= 0 && remainingLongCount > 0; bucket--) {
      if (remainingCounts[bucket] > 0) {
        return bucket;
      }
    }
    return NO_BUCKET;
  }

  /** Returns the offset of the next battery of {@code bucket}, which must have one. */
  int takeBattery(int bucket, boolean isLongEnd) {
    remainingLongCount -= isLongEnd ? 1 : 0;
    IntArrayList offsets = offsetsByBucket.get(bucket);
    return offsets.getInt(offsets.size() - remainingCounts[bucket]--);
  }
}
