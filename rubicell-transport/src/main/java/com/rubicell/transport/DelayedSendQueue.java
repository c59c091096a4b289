package com.rubicell.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Applies an injected delay to the sends of one event loop, and keeps their order. */
@SuppressWarnings("FutureReturnValueIgnored") // A timer ends with its event loop.
final class DelayedSendQueue {
  private record DelayedSend(long dueNanos, Runnable action) {}

  private final EventLoop eventLoop;
  private final Executor delayedSendRunner;
  private final ArrayDeque<DelayedSend> queue = new ArrayDeque<>();

  /** {@code delayedSendRunner} runs a send that has become due, on the calling thread. */
  DelayedSendQueue(EventLoop eventLoop, Executor delayedSendRunner) {
    this.eventLoop = eventLoop;
    this.delayedSendRunner = delayedSendRunner;
  }

  /** Runs {@code action} after {@code delayMillis} and after every earlier send. */
  void submitSend(int delayMillis, Runnable action) {
    if (delayMillis == 0 && queue.isEmpty()) {
      action.run();
      return;
    }
    queue.add(
        new DelayedSend(
            eventLoop.ticker().nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis), action));
    eventLoop.schedule(this::runDueSends, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void runDueSends() {
    while (!queue.isEmpty() && queue.element().dueNanos() - eventLoop.ticker().nanoTime() <= 0) {
      delayedSendRunner.execute(queue.remove().action());
    }
  }
}
