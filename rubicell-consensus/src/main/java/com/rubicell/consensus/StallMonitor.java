package com.rubicell.consensus;

import com.rubicell.protocol.Environment;

/** Measures how long the node thread has been busy or paused, from the gaps between its ticks. */
final class StallMonitor {
  /** A stall is recent for one to two of these intervals. */
  private static final long RECENT_INTERVAL_NANOS = 1_000_000_000;

  private final Environment environment;
  private final ReplicaOptions options;
  private long activityNanos;
  private long tickNanos;
  private long longStallEndNanos;
  private long intervalStartNanos;
  private long intervalMaxNanos;
  private long previousIntervalMaxNanos;

  StallMonitor(Environment environment, ReplicaOptions options) {
    this.environment = environment;
    this.options = options;
    activityNanos = environment.getMonotonicNanos();
    longStallEndNanos = activityNanos;
    intervalStartNanos = activityNanos;
    tickNanos = activityNanos;
  }

  /** Must be called at each heartbeat interval. A tick is also late after many short tasks. */
  void recordTick() {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - intervalStartNanos >= RECENT_INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      previousIntervalMaxNanos = intervalMaxNanos;
      intervalMaxNanos = 0;
    }
    intervalMaxNanos =
        Math.max(intervalMaxNanos, nowNanos - tickNanos - options.getHeartbeatIntervalNanos());
    tickNanos = nowNanos;
  }

  /**
   * Must be called on each tick, and may be on any input. Returns the stall since the last call.
   */
  long recordActivity() {
    long nowNanos = environment.getMonotonicNanos();
    long stallNanos = Math.max(0, nowNanos - activityNanos - options.getHeartbeatIntervalNanos());
    activityNanos = nowNanos;
    if (stallNanos > options.electionTimeoutNanos() / 2) {
      longStallEndNanos = nowNanos;
    }
    return stallNanos;
  }

  long getLongestRecentStallMillis() {
    return Math.max(intervalMaxNanos, previousIntervalMaxNanos) / 1_000_000;
  }

  /** Returns whether a message that arrives now may have been sent during a long stall. */
  boolean hasJustResumed() {
    return activityNanos - longStallEndNanos < options.electionTimeoutNanos();
  }
}
