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
 * <p>They start in order, except that one that has waited long yields to all newer ones, because
 * its client is the most likely to give up before the end. One starts in each turn of the event
 * loop, so handshakes in progress, new connections and closed ones are all handled before the next.
 */
final class HandshakeQueue {
  /** Leaves the round trips of a slow link within a client's timeout of 20 s. */
  static final int MAX_WAIT_SECONDS = 15;

  /** After this time a client may start a second handshake, or give up. */
  static final int OVERDUE_SECONDS = 5;

  /** A queue that takes longer than this is full. Its clients soon start a second handshake. */
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The mean time between two starts covers about this many, and so several fan-outs. */
  private static final int MEAN_SAMPLE_COUNT = 512;

  private static final int RETRY_INTERVAL_MILLIS = 5;

  private record Entry(Runnable starter, ChannelFutureListener closeListener, long arrivalNanos) {}

  private final EventLoop eventLoop;
  private final BooleanSupplier canStart;
  private final SequencedMap<Channel, Entry> entries = new LinkedHashMap<>();
  private final SequencedMap<Channel, Entry> overdueEntries = new LinkedHashMap<>();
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
    ChannelFutureListener closeListener =
        _ -> {
          entries.remove(channel);
          overdueEntries.remove(channel);
        };
    long nowNanos = eventLoop.ticker().nanoTime();
    if (countEntries() == 0) {
      intervalStartNanos = nowNanos;
    }
    entries.putLast(channel, new Entry(starter, closeListener, nowNanos));
    channel.closeFuture().addListener(closeListener);
    scheduleTurn(0);
  }

  private int countEntries() {
    return entries.size() + overdueEntries.size();
  }

  private void scheduleTurn(int delayMillis) {
    if (!isScheduled && countEntries() > 0) {
      isScheduled = true;
      var _ = eventLoop.schedule(this::startNext, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  private static boolean hasWaited(SequencedMap<Channel, Entry> map, int seconds, long nowNanos) {
    return !map.isEmpty()
        && nowNanos - map.firstEntry().getValue().arrivalNanos()
            > TimeUnit.SECONDS.toNanos(seconds);
  }

  private void startNext() {
    isScheduled = false;
    long nowNanos = eventLoop.ticker().nanoTime();
    while (hasWaited(entries, OVERDUE_SECONDS, nowNanos)) {
      var oldest = entries.pollFirstEntry();
      overdueEntries.putLast(oldest.getKey(), oldest.getValue());
    }
    while (hasWaited(overdueEntries, MAX_WAIT_SECONDS, nowNanos)) {
      var _ = overdueEntries.pollFirstEntry().getKey().close();
    }
    isFull = countEntries() * meanIntervalNanos > MAX_DRAIN_NANOS / (isFull ? 2 : 1);
    if (countEntries() == 0 || !canStart.getAsBoolean()) {
      scheduleTurn(RETRY_INTERVAL_MILLIS);
      return;
    }
    meanIntervalNanos += (nowNanos - intervalStartNanos - meanIntervalNanos) / MEAN_SAMPLE_COUNT;
    intervalStartNanos = nowNanos;
    var next = entries.isEmpty() ? overdueEntries.pollLastEntry() : entries.pollFirstEntry();
    next.getKey().closeFuture().removeListener(next.getValue().closeListener());
    scheduleTurn(0);
    next.getValue().starter().run();
  }
}
