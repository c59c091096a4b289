package com.rubicell.loadtest.fleet;

import com.rubicell.client.battery.GatewayConnector;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Bounds the attempts in progress on one event loop while a run's fleet first connects, which no
 * real fleet does at once. Reconnections are not delayed.
 */
final class ConnectQueue {
  /** With more, attempts stall and move to other gateways, and then return during the workload. */
  private static final int MAX_ATTEMPT_COUNT = 96;

  private final EventLoop eventLoop;
  private final ArrayDeque<Runnable> waitingAttempts = new ArrayDeque<>();
  private int attemptCount;

  ConnectQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns one client's connector, whose attempts wait in this queue until one has succeeded. */
  GatewayConnector paceFirstConnection(GatewayConnector connector) {
    var hasConnected = new AtomicBoolean();
    return (gateway, loop, receiverFactory) ->
        hasConnected.get()
            ? connector.openStream(gateway, loop, receiverFactory)
            : enqueueAttempt(() -> connector.openStream(gateway, loop, receiverFactory))
                .addListener(result -> hasConnected.compareAndSet(false, result.isSuccess()));
  }

  private Future<?> enqueueAttempt(Supplier<Future<?>> attempt) {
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
