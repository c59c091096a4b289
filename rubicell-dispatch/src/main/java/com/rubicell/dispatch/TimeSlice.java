package com.rubicell.dispatch;

/** The work of consecutive decisions, after which the node thread must run its other tasks. */
final class TimeSlice {
  private static final long MAX_SETPOINT_COUNT = 400_000;

  /** Projecting this many levels takes about as long as {@link #MAX_SETPOINT_COUNT}. */
  private static final long MAX_LEVEL_COUNT = 50_000;

  /**
   * One booking can take as long as ten slices. The pause after it must fit a commit and a barrier,
   * whose steps would otherwise each wait for another booking.
   */
  private static final long PAUSE_NANOS_PER_LEVEL = 20;

  /**
   * The least cost of a submission. With at most 64 in a slice, a backlog forms in the queue, where
   * others can pass it, and not in a socket.
   */
  private static final long MIN_SETPOINTS_PER_SUBMISSION = MAX_SETPOINT_COUNT / 64;

  private long setpointCount;
  private long levelCount;

  void addCost(InstructionProcessor.Cost cost) {
    setpointCount += Math.max(MIN_SETPOINTS_PER_SUBMISSION, cost.setpointCount());
    levelCount += cost.projectedLevelCount();
  }

  boolean isExhausted() {
    return setpointCount >= MAX_SETPOINT_COUNT || levelCount >= MAX_LEVEL_COUNT;
  }

  long getPauseNanos() {
    return levelCount * PAUSE_NANOS_PER_LEVEL;
  }
}
