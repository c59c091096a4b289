package com.rubicell.benchmarks.journal;

/** One replica of a replicated log whose state machine does nothing. Methods are thread-safe. */
interface BenchmarkedLog {
  /** The logs that the benchmark compares. */
  enum Implementation {
    RUBICELL,
    SOFAJRAFT,
    ROOFLINE
  }

  boolean isLeader();

  /**
   * Appends {@code payload}, and runs {@code completion} if this replica applies it as the leader.
   */
  void appendEntry(byte[] payload, Runnable completion);
}
