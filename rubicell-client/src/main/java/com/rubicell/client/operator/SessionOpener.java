package com.rubicell.client.operator;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * Opens one session to any address of a host. Attempts overlap as in RFC 8305, and the first to
 * succeed is kept. An address that stays silent is tried again, because a load balancer may by then
 * choose another node. Used only on one event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure completes the result.
final class SessionOpener {
  private static final int NEXT_ADDRESS_DELAY_MILLIS = 250;
  private static final int SAME_ADDRESS_DELAY_MILLIS = 1000;
  private static final int TIMEOUT_MILLIS = 5000;

  private final EventLoop eventLoop;
  private final List<InetAddress> addresses;
  private final BiFunction<InetAddress, CompletableFuture<Http2Session>, Channel> connector;
  private final CompletableFuture<Http2Session> result;
  private final List<Channel> pendingChannels = new ArrayList<>();
  private int attemptCount;

  /** {@code connector} starts one attempt, and completes its second argument. */
  SessionOpener(
      EventLoop eventLoop,
      List<InetAddress> addresses,
      BiFunction<InetAddress, CompletableFuture<Http2Session>, Channel> connector,
      CompletableFuture<Http2Session> result) {
    this.eventLoop = eventLoop;
    this.addresses = addresses;
    this.connector = connector;
    this.result = result;
  }

  void start() {
    eventLoop.schedule(
        () ->
            result.completeExceptionally(
                new ConnectException("no HTTP/2 settings arrived in " + TIMEOUT_MILLIS + " ms")),
        TIMEOUT_MILLIS,
        TimeUnit.MILLISECONDS);
    result.whenComplete((_, _) -> List.copyOf(pendingChannels).forEach(Channel::close));
    startAttempt(0);
  }

  /** Does nothing if that attempt has already started. */
  private void startAttempt(int attemptIndex) {
    if (result.isDone() || attemptIndex != attemptCount) {
      return;
    }
    attemptCount++;
    var attempt = new CompletableFuture<Http2Session>();
    Channel channel = connector.apply(addresses.get(attemptIndex % addresses.size()), attempt);
    pendingChannels.add(channel);
    eventLoop.schedule(
        () -> startAttempt(attemptIndex + 1),
        attemptCount < addresses.size() ? NEXT_ADDRESS_DELAY_MILLIS : SAME_ADDRESS_DELAY_MILLIS,
        TimeUnit.MILLISECONDS);
    attempt.whenComplete(
        (session, failure) -> {
          pendingChannels.remove(channel);
          if (failure == null) {
            if (!result.complete(session)) {
              channel.close();
            }
          } else if (attemptCount < addresses.size()) {
            startAttempt(attemptCount);
          } else if (pendingChannels.isEmpty()) {
            result.completeExceptionally(failure);
          }
        });
  }
}
