package com.rubicell.transport;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A monotonic clock that also advances while the host is suspended. On Linux, {@link
 * System#nanoTime} does not, so a grant from before a suspension would still look recent after it.
 */
public final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;
  private static final @Nullable MethodHandle CLOCK_GETTIME =
      "Linux".equals(System.getProperty("os.name")) ? linkClockGettime() : null;

  /**
   * Suspending and resuming a host's devices takes milliseconds of {@link System#nanoTime}, so no
   * suspension fits between two calls that are this close. They skip the slower clock.
   */
  private static final long MAX_SAMPLE_AGE_NANOS = 100_000;

  private static final ThreadLocal<MemorySegment> TIMESPECS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, 2));
  private static final AtomicLong SUSPENDED_NANOS = new AtomicLong();
  private static volatile long sampleNanos = System.nanoTime() - MAX_SAMPLE_AGE_NANOS;

  private BootClock() {}

  /** Returns nanoseconds from an arbitrary origin. */
  public static long getNanos() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= MAX_SAMPLE_AGE_NANOS) {
      // In this order the difference is never too high, so its maximum is the best estimate.
      SUSPENDED_NANOS.accumulateAndGet(readBootNanos() - System.nanoTime(), Math::max);
      sampleNanos = nowNanos;
    }
    return nowNanos + SUSPENDED_NANOS.get();
  }

  private static long readBootNanos() {
    if (CLOCK_GETTIME == null) {
      return System.nanoTime();
    }
    MemorySegment timespec = TIMESPECS.get();
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, timespec.address());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_BOOTTIME) returned " + result);
    }
    return timespec.get(ValueLayout.JAVA_LONG, 0) * 1_000_000_000
        + timespec.get(ValueLayout.JAVA_LONG, Long.BYTES);
  }

  /** A critical call has no thread state transition, and a plain address needs no scope check. */
  @SuppressWarnings("restricted")
  private static MethodHandle linkClockGettime() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG),
        Linker.Option.critical(false));
  }
}
