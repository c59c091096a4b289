package com.rubicell.loadtest.history;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The time base of histories: the monotonic clock, anchored once per process to the wall clock.
 * Processes on one host agree within microseconds; hosts agree as well as their wall clocks do.
 */
public final class HistoryClock {
  private static final int CALIBRATION_SAMPLE_COUNT = 1_000;
  private static final long MAX_STEP_MILLIS = 2_000;
  private static final long EPOCH_OFFSET_NANOS = measureOffset();

  private HistoryClock() {}

  /** Returns the current time in nanoseconds since the Unix epoch. */
  public static long getEpochNanos() {
    return toEpochNanos(System.nanoTime());
  }

  /** Blocks until {@code epochNanos}. */
  public static void sleepUntil(long epochNanos) throws InterruptedException {
    for (long remaining; (remaining = epochNanos - getEpochNanos()) > 0; ) {
      LockSupport.parkNanos(remaining);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** Converts a value of {@link System#nanoTime()}. */
  public static long toEpochNanos(long monotonicNanos) {
    return monotonicNanos + EPOCH_OFFSET_NANOS;
  }

  /**
   * Rejects a {@code wallClockTime} that has left this time base, as after a suspension of the
   * machine. The histories of different processes are then not comparable, and instructions carry a
   * wrong {@code issued_at}.
   */
  public static void requireSteadyWallClock(Instant wallClockTime) throws IOException {
    long stepMillis = wallClockTime.toEpochMilli() - getEpochNanos() / 1_000_000;
    if (Math.abs(stepMillis) > MAX_STEP_MILLIS) {
      throw new IOException(
          "the wall clock stepped by "
              + stepMillis
              + " ms during the run (limit "
              + MAX_STEP_MILLIS
              + "), so its histories cannot be checked; was the machine suspended?");
    }
  }

  /** Uses the fastest sample, because the thread can be preempted between two clock reads. */
  private static long measureOffset() {
    long shortestNanos = Long.MAX_VALUE;
    long offsetNanos = 0;
    for (int sample = 0; sample < CALIBRATION_SAMPLE_COUNT; sample++) {
      long before = System.nanoTime();
      Instant now = Instant.now();
      long elapsed = System.nanoTime() - before;
      if (elapsed < shortestNanos) {
        shortestNanos = elapsed;
        offsetNanos = ChronoUnit.NANOS.between(Instant.EPOCH, now) - before - elapsed / 2;
      }
    }
    return offsetNanos;
  }
}
