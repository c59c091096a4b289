package com.rubicell.simulation;

import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.MqttProtocolException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection between a battery client and a gateway: in order, with delays, stalls
 * and a limited bandwidth.
 */
final class SimulatedSocket implements ByteStream {
  /** One direction of the path between the two ends. */
  interface Link {
    long drawDelayNanos();

    long getNanosPerByte();
  }

  private final RunContext context;
  private final Executor inputExecutor;
  private final Link link;
  private @Nullable SimulatedSocket peer;
  private @Nullable Receiver receiver;
  private long transmissionEndNanos;
  private long earliestArrivalNanos;
  private boolean isClosed;
  private boolean dropsOutput;

  /** {@code inputExecutor} runs the receiver, in the process that owns this end. */
  SimulatedSocket(RunContext context, Executor inputExecutor, Link link) {
    this.context = context;
    this.inputExecutor = inputExecutor;
    this.link = link;
  }

  void connectTo(SimulatedSocket other) {
    peer = other;
    other.peer = this;
  }

  SimulatedSocket getPeer() {
    return Objects.requireNonNull(peer, "the socket is not connected");
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Holds back later output, as a retransmission does. */
  void stallOutput(long durationNanos) {
    earliestArrivalNanos = Math.max(earliestArrivalNanos, context.getNowNanos() + durationNanos);
  }

  /** Loses all later output, so that the peer's end stays open when this one closes. */
  void dropOutput() {
    dropsOutput = true;
  }

  /**
   * Closes the peer's end after the output in transit, as the kernel also does for a process that
   * died.
   */
  void sendEndOfStream() {
    sendPacket(getPeer()::close);
  }

  @Override
  public void startReceiving(Receiver started) {
    receiver = started;
  }

  @Override
  public void sendBytes(byte[] bytes, int length) {
    int firstLength = context.drawBoolean(0.05) ? context.getRandom().nextInt(length) + 1 : length;
    sendSegment(Arrays.copyOf(bytes, firstLength));
    if (firstLength < length) {
      sendSegment(Arrays.copyOfRange(bytes, firstLength, length));
    }
  }

  @Override
  public long getUnsentByteCount() {
    return 0;
  }

  @Override
  public void close() {
    if (!isClosed) {
      sendEndOfStream();
      isClosed = true;
      inputExecutor.execute(getReceiver()::handleStreamClosed);
    }
  }

  private void sendSegment(byte[] segment) {
    transmissionEndNanos =
        Math.max(transmissionEndNanos, context.getNowNanos())
            + segment.length * link.getNanosPerByte();
    sendPacket(() -> getPeer().receiveSegment(segment));
  }

  /**
   * Both ends follow the protocol, so an exception fails the run, unless input piled up during a
   * pause.
   */
  private void receiveSegment(byte[] segment) {
    try {
      getReceiver().receiveBytes(segment, segment.length);
    } catch (MqttProtocolException e) {
      if (e.getReason() != Disconnect.MESSAGE_RATE_TOO_HIGH) {
        throw e;
      }
      getReceiver().handleFailure(e);
    }
  }

  private void sendPacket(Runnable delivery) {
    if (isClosed || dropsOutput) {
      return;
    }
    SimulatedSocket destination = getPeer();
    stallOutput(Math.max(0, transmissionEndNanos - context.getNowNanos()) + link.drawDelayNanos());
    context
        .simulation()
        .schedule(
            earliestArrivalNanos - context.getNowNanos(),
            () -> destination.receivePacket(delivery));
  }

  private void receivePacket(Runnable delivery) {
    inputExecutor.execute(
        () -> {
          if (!isClosed) {
            delivery.run();
          }
        });
  }

  private Receiver getReceiver() {
    return Objects.requireNonNull(receiver, "the socket has no receiver");
  }
}
