package com.rubicell.loadtest.conformance;

import com.rubicell.loadtest.conformance.DeviceEvent.ProtocolError;
import com.rubicell.loadtest.conformance.DeviceEvent.Reading;
import com.rubicell.mqtt.ChannelStream;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Listens like a gateway, and lets one thread send commands and wait for the device's reactions.
 */
public final class ScriptedGateway implements AutoCloseable {
  private static final int MAX_QUEUED_EVENTS = 100_000;

  /** The device did not do what the protocol requires. */
  static final class CheckFailure extends Exception {
    CheckFailure(String message) {
      super(message);
    }
  }

  private final EventLoopGroup eventLoop = NettyTransport.createEventLoopGroup("conformance", 1);
  private final BlockingQueue<DeviceEvent> events = new LinkedBlockingQueue<>(MAX_QUEUED_EVENTS);
  private final Map<Long, Reading> readingsBySecond = new HashMap<>();
  private final Channel listener;
  private volatile @Nullable ScriptedConnection subscriber;

  public ScriptedGateway(InetSocketAddress address, Optional<SslContext> tlsContext)
      throws IOException {
    listener =
        NettyTransport.listen(
            new ServerBootstrap().group(eventLoop),
            address,
            channel -> {
              tlsContext.ifPresent(
                  context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
              var stream = new ChannelStream(channel);
              stream.startReceiving(new ScriptedConnection(stream, channel.eventLoop(), this));
            });
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  ScriptedConnection getSubscriber() {
    return Objects.requireNonNull(subscriber, "the device has not subscribed");
  }

  void setSubscriber(ScriptedConnection connection) {
    subscriber = connection;
    addEvent(new DeviceEvent.Subscription());
  }

  void addEvent(DeviceEvent event) {
    if (event instanceof Reading reading) {
      Reading first = readingsBySecond.computeIfAbsent(reading.second(), _ -> reading);
      if (!first.equals(reading)) {
        events.offer(new ProtocolError("reused a second: sent " + first + ", then " + reading));
      }
    }
    events.offer(event);
  }

  /** Discards events until one of class {@code type} satisfies {@code condition}. */
  <E extends DeviceEvent> E waitForEvent(
      String description, Duration timeout, Class<E> type, Predicate<E> condition)
      throws CheckFailure, InterruptedException {
    long deadlineMillis = getMonotonicMillis() + timeout.toMillis();
    while (true) {
      DeviceEvent event = events.poll(deadlineMillis - getMonotonicMillis(), TimeUnit.MILLISECONDS);
      if (event == null) {
        throw new CheckFailure("expected " + description + " within " + timeout.toSeconds() + " s");
      }
      if (event instanceof ProtocolError error) {
        throw new CheckFailure(error.description());
      }
      if (type.isInstance(event) && condition.test(type.cast(event))) {
        return type.cast(event);
      }
    }
  }
}
