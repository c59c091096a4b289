package com.rubicell.dispatch;

/** The work of consecutive decisions, after which the node thread must run its other tasks. */
final class TimeSlice {
  /** With at most 64 submissions in a slice, a backlog forms in the queue and not in a socket. */
  private static final long MAX_SETPOINT_COUNT = 64 * SetpointBudget.MIN_SETPOINT_COUNT;

  /** Projecting this many levels takes about as long as {@link #MAX_SETPOINT_COUNT}. */
  private static final long MAX_LEVEL_COUNT = 50_000;

  /**
   * One booking can take as long as ten slices. The pause after it must fit a commit and a barrier,
   * whose steps would otherwise each wait for another booking.
   */
  private static final long PAUSE_NANOS_PER_LEVEL = 20;

  /** Ends a slice whose decisions cost more than their counts suggest, as with cold caches. */
  private static final long MIN_TIMEOUT_NANOS = 3_000_000;

  private static final long MAX_TIMEOUT_NANOS = 8_000_000;

  private final long timeoutNanos;

  private long elapsedNanos;
  private long setpointCount;
  private long levelCount;

  /**
   * A slice that other tasks have delayed by {@code latenessNanos} may take as long, so that a
   * backlog gets about half of a saturated thread.
   */
  TimeSlice(long latenessNanos) {
    timeoutNanos = Math.clamp(latenessNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  void addCost(InstructionProcessor.Cost cost) {
    setpointCount += SetpointBudget.addOverhead(cost.setpointCount());
    elapsedNanos += cost.elapsedNanos();
    levelCount += cost.projectedLevelCount();
  }

  boolean isExhausted() {
    return setpointCount >= MAX_SETPOINT_COUNT
        || levelCount >= MAX_LEVEL_COUNT
        || elapsedNanos >= timeoutNanos;
  }

  long getPauseNanos() {
    return levelCount * PAUSE_NANOS_PER_LEVEL;
  }
}
