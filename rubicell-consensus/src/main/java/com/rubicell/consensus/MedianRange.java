package com.rubicell.consensus;

import java.util.Arrays;

/** The two middle values of an even number of offsets, or twice the median of an odd number. */
record MedianRange(long lowerMillis, long upperMillis) {
  /** Sorts {@code offsetsMillis}, which must not be empty. */
  static MedianRange compute(long[] offsetsMillis) {
    Arrays.sort(offsetsMillis);
    return new MedianRange(
        offsetsMillis[(offsetsMillis.length - 1) / 2], offsetsMillis[offsetsMillis.length / 2]);
  }

  /** Returns {@code offsetMillis}, unless more than half of the offsets are on one side of it. */
  long clampOffset(long offsetMillis) {
    return Math.clamp(offsetMillis, lowerMillis, upperMillis);
  }
}
