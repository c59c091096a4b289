package com.rubicell.model.battery;

/**
 * One battery's setpoint, with every time expressed in that battery's uptime. An implementation may
 * be a reused flyweight, so a receiver copies what it keeps. Accessors are named so that a record
 * can implement them.
 */
public interface SetpointView {
  int MAX_POINT_COUNT = 8;

  /** The boot whose uptime the times refer to. */
  long bootId();

  boolean mayDefer();

  /** The cluster's epoch. Setpoints are ordered by epoch, then by {@link #setpointIndex}. */
  int epoch();

  /** The journal entry that holds the setpoint: an instruction or a re-split. */
  long setpointIndex();

  /** The journal entry of the instruction, which readings name. */
  long instructionIndex();

  /** The last uptime at which the battery may start the setpoint. */
  long applyByUptimeMillis();

  /** The uptime at which the battery goes idle unless its lease is renewed. */
  long holdUntilUptimeMillis();

  /** The uptime of the profile's first point; negative if that was before the boot. */
  long startUptimeMillis();

  /** The number of profile points, from 2 to {@link #MAX_POINT_COUNT}. */
  int pointCount();

  /** The time of a point after the start. The first is 0, and the last ends the setpoint. */
  int pointOffsetMillis(int pointIndex);

  /** The power at a point; positive is export. */
  int pointWatts(int pointIndex);

  /** Interpolates the profile at {@code offsetMillis}, which is clamped to the profile's span. */
  default int interpolateWatts(long offsetMillis) {
    if (offsetMillis <= pointOffsetMillis(0)) {
      return pointWatts(0);
    }
    for (int point = 1; point < pointCount(); point++) {
      if (offsetMillis < pointOffsetMillis(point)) {
        long segmentStartMillis = pointOffsetMillis(point - 1);
        long changeWatts = (long) pointWatts(point) - pointWatts(point - 1);
        long durationMillis = pointOffsetMillis(point) - segmentStartMillis;
        return (int)
            (pointWatts(point - 1)
                + changeWatts * (offsetMillis - segmentStartMillis) / durationMillis);
      }
    }
    return pointWatts(pointCount() - 1);
  }
}
