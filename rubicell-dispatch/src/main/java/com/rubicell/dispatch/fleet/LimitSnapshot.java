package com.rubicell.dispatch.fleet;

/**
 * A copy of the power limits of a region's batteries, which another thread may read.
 *
 * @param wattsByClass by direction and class
 */
public record LimitSnapshot(int[] classByOffset, int[][] wattsByClass) {
  /** Returns the limits by offset. */
  public long[] listWatts(Direction direction) {
    int[] classWatts = wattsByClass[direction.ordinal()];
    long[] watts = new long[classByOffset.length];
    for (int offset = 0; offset < watts.length; offset++) {
      watts[offset] = classWatts[classByOffset[offset]];
    }
    return watts;
  }
}
