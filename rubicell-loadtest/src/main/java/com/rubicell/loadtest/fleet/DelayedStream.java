package com.rubicell.loadtest.fleet;

import com.rubicell.loadtest.field.LinkModel;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.transport.TimerWheel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a stream and its receiver, and delays bytes in each direction as a {@link
 * LinkModel} says. Bytes in transit are lost when the connection closes, as on a real link.
 */
final class DelayedStream implements ByteStream, ByteStream.Receiver {
  /** The packets in transit in one direction. A late packet holds up those behind it, as in TCP. */
  private final class Direction implements Runnable {
    private final ArrayDeque<byte[]> packets = new ArrayDeque<>(2);
    private final Consumer<byte[]> consumer;
    private long lastDueNanos = Long.MIN_VALUE;

    Direction(Consumer<byte[]> consumer) {
      this.consumer = consumer;
    }

    void addPacket(byte[] bytes, int length) {
      long nowNanos = ticker.nanoTime();
      lastDueNanos =
          Math.max(lastDueNanos, nowNanos + model.drawDelayNanos(roundTripMillis, random));
      packets.addLast(Arrays.copyOf(bytes, length));
      wheel.scheduleTask(lastDueNanos - nowNanos, this);
    }

    @Override
    public void run() {
      consumer.accept(packets.removeFirst());
    }
  }

  private final ByteStream stream;
  private final TimerWheel wheel;
  private final Ticker ticker;
  private final LinkModel model;
  private final int roundTripMillis;
  private final RandomGenerator random;
  private final Direction upstream;
  private final Direction downstream;
  private @Nullable Receiver receiver;

  DelayedStream(
      ByteStream stream,
      EventLoop eventLoop,
      LinkModel model,
      int roundTripMillis,
      RandomGenerator random) {
    this.stream = stream;
    this.wheel = TimerWheel.getWheel(eventLoop);
    this.ticker = eventLoop.ticker();
    this.model = model;
    this.roundTripMillis = roundTripMillis;
    this.random = random;
    upstream = new Direction(packet -> stream.sendBytes(packet, packet.length));
    downstream = new Direction(this::deliverBytes);
  }

  @Override
  public void startReceiving(Receiver started) {
    receiver = started;
  }

  @Override
  public void sendBytes(byte[] bytes, int length) {
    upstream.addPacket(bytes, length);
  }

  @Override
  public long getUnsentByteCount() {
    return stream.getUnsentByteCount();
  }

  @Override
  public void close() {
    stream.close();
  }

  @Override
  public void receiveBytes(byte[] bytes, int length) {
    downstream.addPacket(bytes, length);
  }

  @Override
  public void handleFailure(Throwable cause) {
    Objects.requireNonNull(receiver).handleFailure(cause);
  }

  @Override
  public void handleStreamClosed() {
    Objects.requireNonNull(receiver).handleStreamClosed();
  }

  private void deliverBytes(byte[] bytes) {
    try {
      Objects.requireNonNull(receiver).receiveBytes(bytes, bytes.length);
    } catch (RuntimeException e) {
      handleFailure(e);
    }
  }
}
