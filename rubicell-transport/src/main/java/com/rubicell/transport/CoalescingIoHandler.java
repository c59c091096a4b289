package com.rubicell.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Coalesces the wake-ups of an event loop, as a network adapter coalesces interrupts.
 *
 * <p>A thread that keeps up with a stream of packets blocks after each one, and waking it costs an
 * inter-processor interrupt that is as expensive as the packet. So above 8,000 events a second, the
 * loop sleeps briefly before it polls, and finds a batch. Below that rate nothing is delayed. See
 * {@code journal/gateway-io.md}.
 */
final class CoalescingIoHandler implements IoHandler {
  private static final long SLEEP_NANOS = 200_000;
  private static final long MAX_EVENT_INTERVAL_NANOS = 125_000;

  /** A burst must have about this many events before the loop starts to sleep. */
  private static final int BATCH_EVENT_COUNT = 16;

  private static final long BURST_THRESHOLD_NANOS = BATCH_EVENT_COUNT * MAX_EVENT_INTERVAL_NANOS;

  private final IoHandler delegate;

  /** A leaky bucket: each event adds {@link #MAX_EVENT_INTERVAL_NANOS}, and time drains it. */
  private long levelNanos;

  private long lastRunNanos = System.nanoTime();
  private int lastEventCount;

  CoalescingIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (levelNanos > BURST_THRESHOLD_NANOS
        && lastEventCount < BATCH_EVENT_COUNT
        && context.canBlock()) {
      LockSupport.parkNanos(Math.min(SLEEP_NANOS, context.delayNanos(System.nanoTime())));
    }
    lastEventCount = delegate.run(context);
    long nowNanos = System.nanoTime();
    levelNanos =
        Math.clamp(
            levelNanos + lastEventCount * MAX_EVENT_INTERVAL_NANOS - (nowNanos - lastRunNanos),
            0,
            2 * BURST_THRESHOLD_NANOS);
    lastRunNanos = nowNanos;
    return lastEventCount;
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }
}
