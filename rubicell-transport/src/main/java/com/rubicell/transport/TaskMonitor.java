package com.rubicell.transport;

import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures the load of the node thread. All methods must be called on that thread. */
final class TaskMonitor {
  /** A task is recent for one to two of these intervals. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long interval;
  private long maxNanos;
  private long previousMaxNanos;

  void recordTask(long startNanos, long endNanos) {
    long endInterval = Math.floorDiv(endNanos, INTERVAL_NANOS);
    if (endInterval != interval) {
      previousMaxNanos = endInterval == interval + 1 ? maxNanos : 0;
      maxNanos = 0;
      interval = endInterval;
    }
    maxNanos = Math.max(maxNanos, endNanos - startNanos);
  }

  /** Returns the thread's total CPU time, and the elapsed time of its longest recent task. */
  Map<String, Long> describeLoad() {
    return Map.of(
        "cpu_ms",
        TimeUnit.NANOSECONDS.toMillis(
            ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()),
        "max_task_ms",
        TimeUnit.NANOSECONDS.toMillis(Math.max(maxNanos, previousMaxNanos)));
  }
}
