package com.rubicell.simulator.fleet;

import com.rubicell.transport.TimerWheel;
import com.rubicell.transport.mqtt.ByteStream;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a stream and its receiver, and delays bytes by half the round trip in each
 * direction. Bytes in transit are lost when the connection closes, as on a real link.
 */
final class DelayedStream implements ByteStream, ByteStream.Receiver {
  private final ByteStream stream;
  private final TimerWheel wheel;
  private final long delayNanos;
  private @Nullable Receiver receiver;

  DelayedStream(ByteStream stream, EventLoop eventLoop, int roundTripMillis) {
    this.stream = stream;
    this.wheel = TimerWheel.getWheel(eventLoop);
    this.delayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis) / 2;
  }

  @Override
  public void startReceiving(Receiver started) {
    receiver = started;
  }

  @Override
  public void sendBytes(byte[] bytes, int length) {
    byte[] copy = Arrays.copyOf(bytes, length);
    wheel.scheduleTask(delayNanos, () -> stream.sendBytes(copy, length));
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
    byte[] copy = Arrays.copyOf(bytes, length);
    wheel.scheduleTask(delayNanos, () -> deliverBytes(copy));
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
