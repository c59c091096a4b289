package com.rubicell.loadtest.fleet;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Bounds the connection attempts in progress on one event loop. The simulator computes every
 * battery's side of the handshake on a few threads, so thousands of simultaneous attempts would
 * time out in the simulator itself.
 */
final class ConnectQueue {
  private static final int MAX_ATTEMPT_COUNT = 512;

  private final EventLoop eventLoop;
  private final ArrayDeque<Runnable> waitingAttempts = new ArrayDeque<>();
  private int attemptCount;

  ConnectQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  Future<?> enqueueAttempt(Supplier<Future<?>> attempt) {
    Promise<Boolean> result = eventLoop.newPromise();
    waitingAttempts.addLast(
        () -> {
          Future<?> started = result.isCancelled() ? result : attempt.get();
          result.addListener(_ -> started.cancel(false));
          started.addListener(completed -> finishAttempt(completed, result));
        });
    startAttempt();
    return result;
  }

  void discardAttempts() {
    waitingAttempts.clear();
  }

  private void startAttempt() {
    if (attemptCount < MAX_ATTEMPT_COUNT && !waitingAttempts.isEmpty()) {
      attemptCount++;
      eventLoop.execute(waitingAttempts.removeFirst());
    }
  }

  private void finishAttempt(Future<?> completed, Promise<Boolean> result) {
    attemptCount--;
    if (completed.isSuccess()) {
      result.trySuccess(true);
    } else {
      result.tryFailure(completed.cause());
    }
    startAttempt();
  }
}
