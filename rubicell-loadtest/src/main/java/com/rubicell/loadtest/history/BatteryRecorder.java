package com.rubicell.loadtest.history;

/**
 * Receives what simulated batteries send and receive.
 *
 * <p>An instance belongs to one thread, and all events of one battery go to one instance, in order.
 * {@code row} is the battery's zero-based row in {@code fleet.csv}. {@code timeNanos} is a value of
 * {@link System#nanoTime()} while recording, and nanoseconds since the Unix epoch during replay.
 */
public interface BatteryRecorder {
  /** The battery's connection, or that of its hub, became ready for readings and setpoints. */
  default void recordConnected(int row, long timeNanos) {}

  /** The battery's connection, or that of its hub, closed. */
  default void recordDisconnected(int row, long timeNanos) {}

  /**
   * The battery received a setpoint.
   *
   * @param timeNanos the same clock value that the battery compared with {@code apply_by}
   * @param entryIndex the entry that holds the setpoint: an instruction or a re-split
   * @param powerWatts the power at the setpoint's first profile point
   * @param isApplied whether the battery started it; false if stale, expired or a repeat
   */
  default void recordSetpoint(
      int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {}

  /**
   * One point of the setpoint that the battery has just started, unless its power is constant.
   *
   * @param timeNanos the point's own time, which may be in the past or the future
   */
  default void recordProfilePoint(int row, long timeNanos, int powerWatts) {}

  /**
   * The battery honoured a continuation to {@code entryIndex}, with these powers before and after
   * it.
   */
  default void recordContinuation(
      int row, long timeNanos, long entryIndex, int previousWatts, int powerWatts) {}

  /** The battery stopped following its setpoint: the setpoint ended or its lease expired. */
  default void recordIdle(int row, long timeNanos) {}

  /** The battery measured a reading. Called once per (battery, second), also for a backlog. */
  default void recordReadingCreated(int row, long timeNanos, long second, int energyJoules) {}

  /** The reading was acknowledged and left the battery's buffer. Called once per reading. */
  default void recordReadingAcknowledged(int row, long timeNanos, long second, int energyJoules) {}

  /** The reading was refused and left the battery's buffer. Called once per reading. */
  default void recordReadingRefused(int row, long timeNanos, long second, int energyJoules) {}
}
