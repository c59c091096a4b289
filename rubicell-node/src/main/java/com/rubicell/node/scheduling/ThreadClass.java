package com.rubicell.node.scheduling;

/** How a thread competes for CPUs. Linux honours a requested time slice from version 6.12. */
public enum ThreadClass {
  /** Preempts other classes when it wakes, and runs on the process's dedicated CPUs. */
  CRITICAL(LinuxScheduler.SCHED_OTHER, Integer.MIN_VALUE, 500_000),

  /**
   * Preempts like {@link #CRITICAL}, but runs on the shared CPUs, in parallel with those threads.
   */
  URGENT(LinuxScheduler.SCHED_OTHER, Integer.MIN_VALUE, 500_000),

  /** Never preempts the thread that woke it, and runs on the shared CPUs. */
  BATCH(LinuxScheduler.SCHED_BATCH, Integer.MIN_VALUE, 0),

  /** Like {@link #BATCH}, but runs on the process's dedicated CPUs. */
  PINNED_BATCH(LinuxScheduler.SCHED_BATCH, Integer.MIN_VALUE, 0),

  /**
   * Never preempts, has half the default weight, and runs on any CPU. Less would delay safepoints.
   */
  BACKGROUND(LinuxScheduler.SCHED_BATCH, 3, 0),

  /**
   * Like {@link #BACKGROUND} with a ninth of the weight, for processes without critical threads.
   */
  DEFERRABLE(LinuxScheduler.SCHED_BATCH, 10, 0);

  final int policy;
  final int minNice;

  /** 0 selects the kernel's default. */
  final long sliceNanos;

  ThreadClass(int policy, int minNice, long sliceNanos) {
    this.policy = policy;
    this.minNice = minNice;
    this.sliceNanos = sliceNanos;
  }
}
