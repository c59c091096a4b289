package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.schedule.Profile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The tenth of a long ramp that is next to 0 W. Setpoints in proportion to the peak would be too
 * small for inverters there, so it runs on fewer batteries, and a step leads to all of them. See
 * journal/ramps-near-zero.md.
 */
final class LowRampSegment {
  /** The least setpoint at the end of such a segment that is not at 0 W. */
  static final int MIN_WATTS = 1_250;

  private static final int SEGMENT_DIVISOR = 10;

  /** On a shorter ramp, the inverters' response to the step would cost more than it gains. */
  private static final int MIN_RAMP_MILLIS = 100_000;

  private LowRampSegment() {}

  /** Adds the two points of a step to each long ramp that starts or ends at 0 W. */
  static Profile addSteps(Profile profile) {
    var offsetsMillis = new IntArrayList(profile.offsetsMillis());
    var watts = new LongArrayList(profile.watts());
    for (int i = profile.watts().length - 2; i >= 0; i--) {
      int rampMillis = offsetsMillis.getInt(i + 1) - offsetsMillis.getInt(i);
      long changeWatts = Math.abs(watts.getLong(i + 1) - watts.getLong(i));
      boolean isRising = isZero(watts.getLong(i), changeWatts);
      if (rampMillis < MIN_RAMP_MILLIS
          || changeWatts < SEGMENT_DIVISOR * Capacity.MIN_WATTS
          || !(isRising || isZero(watts.getLong(i + 1), changeWatts))) {
        continue;
      }
      // Points of equal power share their setpoints, so the step lasts for 2 W of the ramp.
      int stepMillis = (int) Math.ceilDiv(2L * rampMillis, changeWatts);
      int firstMillis =
          isRising
              ? offsetsMillis.getInt(i) + rampMillis / SEGMENT_DIVISOR
              : offsetsMillis.getInt(i + 1) - rampMillis / SEGMENT_DIVISOR - stepMillis;
      for (int offsetMillis : new int[] {firstMillis + stepMillis, firstMillis}) {
        offsetsMillis.add(i + 1, offsetMillis);
        watts.add(i + 1, profile.interpolateWatts(i, profile.startMillis() + offsetMillis));
      }
    }
    return new Profile(profile.startMillis(), offsetsMillis.toIntArray(), watts.toLongArray());
  }

  /** Returns whether a point of {@code endWatts} is the end of a long ramp from or to 0 W. */
  static boolean endsAt(Profile profile, long endWatts, long peakWatts) {
    long[] watts = profile.watts();
    for (int i = 0; i + 1 < watts.length; i++) {
      int segmentMillis = profile.offsetsMillis()[i + 1] - profile.offsetsMillis()[i];
      if (segmentMillis >= MIN_RAMP_MILLIS / SEGMENT_DIVISOR
          && ((watts[i] == endWatts && isZero(watts[i + 1], peakWatts))
              || (watts[i + 1] == endWatts && isZero(watts[i], peakWatts)))) {
        return !isZero(endWatts, peakWatts)
            && Math.abs(endWatts) * (SEGMENT_DIVISOR - 2) <= peakWatts;
      }
    }
    return false;
  }

  /** A point where a ramp passes 0 W is rounded, and the released output may move it a little. */
  private static boolean isZero(long watts, long peakWatts) {
    return Math.abs(watts) * SEGMENT_DIVISOR * SEGMENT_DIVISOR <= peakWatts;
  }
}
