package com.rubicell.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The connections of one handshake thread that have sent a ClientHello. Use it only on that thread.
 *
 * <p>The newest starts first, because its client is the least likely to give up before the end. One
 * starts in each turn of the event loop, so handshakes in progress, new connections and closed ones
 * are all handled before the next.
 */
final class HandshakeQueue {
  /** Leaves the round trips of a slow link within a client's timeout of 20 s. */
  static final int MAX_WAIT_SECONDS = 15;

  /** A queue that takes longer than this is full. Its clients soon start a second handshake. */
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The mean time between two starts covers about this many, and so several fan-outs. */
  private static final int MEAN_SAMPLE_COUNT = 512;

  private static final int RETRY_INTERVAL_MILLIS = 2;

  private record Entry(Runnable starter, ChannelFutureListener closeListener, long deadlineNanos) {}

  private final EventLoop eventLoop;
  private final BooleanSupplier canStart;
  private final SequencedMap<Channel, Entry> entries = new LinkedHashMap<>();
  private boolean isScheduled;
  private long intervalStartNanos;
  private long meanIntervalNanos = 1_000_000;
  private volatile boolean isFull;

  HandshakeQueue(EventLoop eventLoop, BooleanSupplier canStart) {
    this.eventLoop = eventLoop;
    this.canStart = canStart;
  }

  /** Returns whether a new connection would probably displace another. Thread-safe. */
  boolean isFull() {
    return isFull;
  }

  /** Runs {@code starter} later, unless {@code channel} closes first or waits too long. */
  void addHandshake(Channel channel, Runnable starter) {
    ChannelFutureListener closeListener = _ -> entries.remove(channel);
    long nowNanos = eventLoop.ticker().nanoTime();
    if (entries.isEmpty()) {
      intervalStartNanos = nowNanos;
    }
    long deadlineNanos = nowNanos + TimeUnit.SECONDS.toNanos(MAX_WAIT_SECONDS);
    entries.putLast(channel, new Entry(starter, closeListener, deadlineNanos));
    channel.closeFuture().addListener(closeListener);
    scheduleTurn(0);
  }

  private void scheduleTurn(int delayMillis) {
    if (!isScheduled && !entries.isEmpty()) {
      isScheduled = true;
      var _ = eventLoop.schedule(this::startNewest, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void startNewest() {
    isScheduled = false;
    long nowNanos = eventLoop.ticker().nanoTime();
    while (!entries.isEmpty() && nowNanos - entries.firstEntry().getValue().deadlineNanos() > 0) {
      var _ = entries.pollFirstEntry().getKey().close();
    }
    isFull = entries.size() * meanIntervalNanos > MAX_DRAIN_NANOS / (isFull ? 2 : 1);
    if (entries.isEmpty() || !canStart.getAsBoolean()) {
      scheduleTurn(RETRY_INTERVAL_MILLIS);
      return;
    }
    meanIntervalNanos += (nowNanos - intervalStartNanos - meanIntervalNanos) / MEAN_SAMPLE_COUNT;
    intervalStartNanos = nowNanos;
    var newest = entries.pollLastEntry();
    newest.getKey().closeFuture().removeListener(newest.getValue().closeListener());
    scheduleTurn(0);
    newest.getValue().starter().run();
  }
}
