package com.rubicell.simulator.fleet;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A timing wheel with one event-loop timer for all tasks of a millisecond. Tasks with the same
 * delay run in the order in which they were scheduled.
 */
final class DelayWheel {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final EventLoop eventLoop;
  private final Long2ObjectOpenHashMap<List<Runnable>> tasksByMillis =
      new Long2ObjectOpenHashMap<>();

  /** The last millisecond whose tasks have started. */
  private long currentMillis;

  private boolean isRunning;

  DelayWheel(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Runs {@code task} at the millisecond boundary nearest to the end of the delay. */
  void scheduleTask(long delayNanos, Runnable task) {
    long nowNanos = System.nanoTime();
    if (!isRunning) {
      isRunning = true;
      currentMillis = Math.floorDiv(nowNanos, NANOS_PER_MILLI);
      scheduleTick();
    }
    long dueMillis =
        Math.max(
            currentMillis + 1,
            Math.floorDiv(nowNanos + delayNanos + NANOS_PER_MILLI / 2, NANOS_PER_MILLI));
    tasksByMillis.computeIfAbsent(dueMillis, (long _) -> new ArrayList<>()).add(task);
  }

  private void scheduleTick() {
    long delayNanos = (currentMillis + 1) * NANOS_PER_MILLI - System.nanoTime();
    var _ = eventLoop.schedule(this::runDueTasks, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void runDueTasks() {
    long nowMillis = Math.floorDiv(System.nanoTime(), NANOS_PER_MILLI);
    while (currentMillis < nowMillis) {
      List<Runnable> tasks = tasksByMillis.remove(++currentMillis);
      if (tasks != null) {
        tasks.forEach(Runnable::run);
      }
    }
    isRunning = !tasksByMillis.isEmpty();
    if (isRunning) {
      scheduleTick();
    }
  }
}
