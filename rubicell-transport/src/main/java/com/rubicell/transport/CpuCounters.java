package com.rubicell.transport;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The kernel's counters that tell why a thread did not run. An unavailable counter is 0.
 *
 * @param runQueueMillis the time for which the thread was runnable without a CPU
 * @param processMillis the CPU time of the process
 * @param stealMillis the time that the hypervisor withheld, summed over the machine's CPUs
 */
record CpuCounters(long timeNanos, long runQueueMillis, long processMillis, long stealMillis) {
  private static final long MILLIS_PER_CLOCK_TICK = 10;

  /** Reads the counters of the calling thread. */
  static CpuCounters readCounters(long timeNanos) {
    return new CpuCounters(
        timeNanos,
        readField("/proc/thread-self/schedstat", 1) / 1_000_000,
        (readField("/proc/self/stat", 13) + readField("/proc/self/stat", 14))
            * MILLIS_PER_CLOCK_TICK,
        readField("/proc/stat", 8) * MILLIS_PER_CLOCK_TICK);
  }

  String describeChangeSince(CpuCounters earlier) {
    return "in the last "
        + (timeNanos - earlier.timeNanos) / 1_000_000
        + " ms: run_queue_wait_ms="
        + (runQueueMillis - earlier.runQueueMillis)
        + " process_cpu_ms="
        + (processMillis - earlier.processMillis)
        + " machine_steal_ms="
        + (stealMillis - earlier.stealMillis);
  }

  private static long readField(String fileName, int fieldIndex) {
    try (BufferedReader reader = Files.newBufferedReader(Path.of(fileName))) {
      String[] fields = String.valueOf(reader.readLine()).split(" +", -1);
      return fieldIndex < fields.length ? Long.parseLong(fields[fieldIndex]) : 0;
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }
}
