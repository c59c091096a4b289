package com.rubicell.node.scheduling;

/** How a thread competes for CPUs. Linux honours a requested time slice from version 6.12. */
enum ThreadClass {
  /** Preempts other classes when it wakes. */
  CRITICAL(LinuxScheduler.SCHED_OTHER, Integer.MIN_VALUE, 500_000),

  /**
   * Never preempts. It keeps its weight, because a critical thread or a process that it starts
   * inherits that weight, and raising it needs a privilege.
   */
  SUPPORT(LinuxScheduler.SCHED_BATCH, Integer.MIN_VALUE, 0),

  /** Never preempts, and has a fraction of the default weight. */
  BULK(LinuxScheduler.SCHED_BATCH, selectBulkNice(), 0),

  /** Like {@link #BULK}, for a loop that yields after each batch and so forfeits a time slice. */
  YIELDING_BULK(LinuxScheduler.SCHED_BATCH, selectBulkNice(), 500_000),

  /** Has a fifth to a ninth of the weight of {@link #BULK}. Less would delay safepoints. */
  BACKGROUND(LinuxScheduler.SCHED_BATCH, selectBulkNice() + (hasManyCpus() ? 7 : 10), 0),

  /**
   * For a process that nothing urgent waits for. With many CPUs, any waking thread preempts it;
   * with few, that could starve it.
   */
  DEFERRABLE(
      hasManyCpus() ? LinuxScheduler.SCHED_IDLE : LinuxScheduler.SCHED_BATCH,
      hasManyCpus() ? Integer.MIN_VALUE : 19,
      0);

  final int policy;
  final int minNice;

  /** 0 selects the kernel's default. */
  final long sliceNanos;

  ThreadClass(int policy, int minNice, long sliceNanos) {
    this.policy = policy;
    this.minNice = minNice;
    this.sliceNanos = sliceNanos;
  }

  /**
   * With few CPUs, one starting JVM at the default weight would take most of the gateways' time.
   */
  private static int selectBulkNice() {
    return hasManyCpus() ? 9 : 4;
  }

  private static boolean hasManyCpus() {
    return Runtime.getRuntime().availableProcessors() >= 16;
  }
}
