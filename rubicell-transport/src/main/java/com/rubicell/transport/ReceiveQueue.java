package com.rubicell.transport;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Passes the messages of the {@link LinkThreads}, and the results of the worker, to the node
 * thread. The first message wakes that thread. While more follow it polls instead, because a
 * wake-up costs more than most handlers.
 */
@SuppressWarnings("FutureReturnValueIgnored") // taskRunner handles a task's failure.
final class ReceiveQueue {
  private static final long POLL_INTERVAL_MICROS = 1_000;

  /** After this long, the replicas' and api nodes' sockets are read first. */
  private static final long MAX_POLL_NANOS = 2_000_000;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** The tasks that are queued, or that the last poll ran. It is 0 only while no poll is due. */
  private final AtomicInteger taskCount = new AtomicInteger();

  private final EventLoop nodeThread;
  private final Consumer<Runnable> taskRunner;
  private int finishedCount;

  ReceiveQueue(EventLoop nodeThread, Consumer<Runnable> taskRunner) {
    this.nodeThread = nodeThread;
    this.taskRunner = taskRunner;
  }

  /** Returns false if the queue is full. Any thread may call it. */
  boolean offerTask(Runnable task) {
    if (taskCount.get() >= LinkThreads.MAX_QUEUED_MESSAGE_COUNT) {
      return false;
    }
    addTask(task);
    return true;
  }

  /** As {@link #offerTask}, for a source whose tasks are bounded and must not be dropped. */
  void addTask(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      try {
        nodeThread.execute(this::pollTasks);
      } catch (RejectedExecutionException expected) {
        // The node is stopping.
      }
    }
  }

  private void pollTasks() {
    int waitingCount = taskCount.addAndGet(-finishedCount);
    finishedCount = 0;
    if (waitingCount > 0) {
      taskRunner.accept(() -> runPolledTasks(waitingCount));
    }
    if (waitingCount > 0 && !nodeThread.isShuttingDown()) {
      nodeThread.schedule(
          this::pollTasks,
          waitingCount > finishedCount ? 0 : POLL_INTERVAL_MICROS,
          TimeUnit.MICROSECONDS);
    }
  }

  /** They are one task, so that they share their flushes and wake-ups. */
  private void runPolledTasks(int waitingCount) {
    long endNanos = System.nanoTime() + MAX_POLL_NANOS;
    do {
      finishedCount++;
      tasks.remove().run();
    } while (finishedCount < waitingCount && System.nanoTime() - endNanos < 0);
  }
}
