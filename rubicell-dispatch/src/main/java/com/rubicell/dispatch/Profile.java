package com.rubicell.dispatch;

import java.util.Arrays;

/** Power that is linear between points, whose offsets count from {@code startMillis}. */
record Profile(long startMillis, int[] offsetsMillis, long[] watts) {

  long getEndMillis() {
    return startMillis + offsetsMillis[offsetsMillis.length - 1];
  }

  /** Returns the power at a time, rounded towards the earlier point, or 0 outside the profile. */
  long computeWatts(long timeMillis) {
    if (timeMillis < startMillis || timeMillis >= getEndMillis()) {
      return 0;
    }
    int index = findSegment(timeMillis);
    int segmentMillis = offsetsMillis[index + 1] - offsetsMillis[index];
    return watts[index]
        + Proportions.scaleValue(
            watts[index + 1] - watts[index],
            timeMillis - startMillis - offsetsMillis[index],
            segmentMillis);
  }

  /**
   * Returns the profile without the segments that ended by {@code timeMillis}. The last segment
   * always remains.
   */
  Profile dropSegmentsBefore(long timeMillis) {
    int first = findSegment(timeMillis);
    int shiftMillis = offsetsMillis[first];
    return new Profile(
        startMillis + shiftMillis,
        Arrays.stream(offsetsMillis, first, offsetsMillis.length)
            .map(offset -> offset - shiftMillis)
            .toArray(),
        Arrays.copyOfRange(watts, first, watts.length));
  }

  /** Returns the point with the greatest power in a direction, or -1 if no point has any. */
  int findPeakIndex(Direction direction) {
    int peakIndex = -1;
    long peakWatts = 0;
    for (int i = 0; i < watts.length; i++) {
      if (direction.getMagnitude(watts[i]) > peakWatts) {
        peakIndex = i;
        peakWatts = direction.getMagnitude(watts[i]);
      }
    }
    return peakIndex;
  }

  /**
   * Returns how long the peak power in a direction takes to move the energy that the profile moves
   * in that direction from {@code fromMillis}. It is an upper bound: flow in the other direction is
   * not credited.
   */
  long computeFullPowerMillis(Direction direction, long fromMillis) {
    long peakWatts = direction.getMagnitude(watts[findPeakIndex(direction)]);
    long totalMillis = 0;
    for (int i = 0; i + 1 < watts.length; i++) {
      long segmentStartMillis = startMillis + offsetsMillis[i];
      long remainingMillis =
          startMillis + offsetsMillis[i + 1] - Math.max(fromMillis, segmentStartMillis);
      if (remainingMillis > 0) {
        long firstWatts = fromMillis > segmentStartMillis ? computeWatts(fromMillis) : watts[i];
        totalMillis +=
            Proportions.scaleValue(
                remainingMillis,
                direction.getMagnitude(firstWatts) + direction.getMagnitude(watts[i + 1]),
                2 * peakWatts);
      }
    }
    return Math.max(1, totalMillis);
  }

  private int findSegment(long timeMillis) {
    int index = 0;
    while (index + 2 < offsetsMillis.length
        && startMillis + offsetsMillis[index + 1] <= timeMillis) {
      index++;
    }
    return index;
  }
}
