package com.rubicell.transport;

import io.netty.channel.EventLoop;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs all tasks of one millisecond from one event-loop timer. Tasks with the same delay run in the
 * order in which they were scheduled.
 */
public final class TimerWheel {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimerWheel.class);
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final FastThreadLocal<TimerWheel> WHEELS = new FastThreadLocal<>();

  private final EventLoop eventLoop;
  private final LongObjectHashMap<List<Runnable>> tasksByMillis = new LongObjectHashMap<>();
  private final PriorityQueue<Long> dueTimesMillis = new PriorityQueue<>();

  private TimerWheel(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns the wheel of {@code eventLoop}. Call it on that loop. */
  public static TimerWheel getWheel(EventLoop eventLoop) {
    if (!WHEELS.isSet() || !WHEELS.get().eventLoop.equals(eventLoop)) {
      WHEELS.set(new TimerWheel(eventLoop));
    }
    return WHEELS.get();
  }

  /** Runs {@code task} at the millisecond boundary nearest to the end of {@code delayNanos}. */
  public void scheduleTask(long delayNanos, Runnable task) {
    long nowNanos = eventLoop.ticker().nanoTime();
    long dueMillis = Math.floorDiv(nowNanos + delayNanos + NANOS_PER_MILLI / 2, NANOS_PER_MILLI);
    List<Runnable> tasks = tasksByMillis.get(dueMillis);
    if (tasks == null) {
      tasks = new ArrayList<>();
      tasksByMillis.put(dueMillis, tasks);
      dueTimesMillis.add(dueMillis);
      var _ =
          eventLoop.schedule(
              this::runEarliestTasks, dueMillis * NANOS_PER_MILLI - nowNanos, TimeUnit.NANOSECONDS);
    }
    tasks.add(task);
  }

  /** The loop's timers take relative delays, so a preemption in between can reorder them. */
  private void runEarliestTasks() {
    List<Runnable> tasks = tasksByMillis.remove(dueTimesMillis.remove().longValue());
    for (Runnable task : tasks) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOGGER.error("a timer task failed", e);
      }
    }
  }
}
