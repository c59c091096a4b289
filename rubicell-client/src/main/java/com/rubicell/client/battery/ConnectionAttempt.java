package com.rubicell.client.battery;

import com.rubicell.mqtt.ByteStream;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Opens one connection from concurrent handshakes. The first to complete is the result, and the
 * others are cancelled. It fails once all have failed.
 */
final class ConnectionAttempt {
  /** The mean backoff after a refused connection. */
  private static final int RETRY_INTERVAL_MILLIS = 2000;

  private final EventLoop eventLoop;
  private final GatewayConnector connector;
  private final BiFunction<ByteStream, InetSocketAddress, GatewayConnection> connectionFactory;
  private final Promise<GatewayConnection> result;
  private final Map<InetSocketAddress, Future<?>> handshakes = new LinkedHashMap<>();

  ConnectionAttempt(
      EventLoop eventLoop,
      GatewayConnector connector,
      BiFunction<ByteStream, InetSocketAddress, GatewayConnection> connectionFactory) {
    this.eventLoop = eventLoop;
    this.connector = connector;
    this.connectionFactory = connectionFactory;
    result = eventLoop.newPromise();
  }

  Future<GatewayConnection> getResult() {
    return result;
  }

  /**
   * Adds a handshake with one of {@code gateways} if there is no result after {@code delayMillis},
   * and another every few seconds, until each site has one in progress.
   */
  void addHandshakesIfStalled(Supplier<Stream<InetSocketAddress>> gateways, long delayMillis) {
    if (!result.isDone()) {
      Future<?> timer =
          eventLoop.scheduleWithFixedDelay(
              () -> addHandshake(selectUntried(gateways.get())),
              delayMillis,
              RETRY_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
      result.addListener(_ -> timer.cancel(false));
    }
  }

  /** Without another site, a second gateway of the same one is tried. */
  private Iterator<InetSocketAddress> selectUntried(Stream<InetSocketAddress> gateways) {
    return gateways
        .filter(each -> handshakes.size() == 1 ? !handshakes.containsKey(each) : !hasSite(each))
        .sorted(Comparator.comparing(this::hasSite))
        .iterator();
  }

  private boolean hasSite(InetSocketAddress gateway) {
    return handshakes.keySet().stream()
        .anyMatch(other -> other.getHostString().equals(gateway.getHostString()));
  }

  /** Adds a handshake with the first of {@code gateways}, and with the next whenever that fails. */
  void addHandshake(Iterator<InetSocketAddress> gateways) {
    if (result.isDone() || !gateways.hasNext()) {
      return;
    }
    InetSocketAddress gateway = gateways.next();
    var opened = new AtomicReference<GatewayConnection>();
    Future<?> handshake =
        connector.openStream(
            gateway,
            eventLoop,
            stream -> {
              GatewayConnection created = connectionFactory.apply(stream, gateway);
              opened.set(created);
              if (result.isDone()) {
                // The cancellation came too late, and the stream cannot be used in this call.
                eventLoop.execute(created::closeConnection);
              }
              return created;
            });
    handshakes.put(gateway, handshake);
    handshake.addListener(
        _ -> {
          handshakes.remove(gateway);
          GatewayConnection connection = opened.get();
          if (handshake.isSuccess()
              && connection != null
              && !connection.isClosed()
              && result.trySuccess(connection)) {
            List.copyOf(handshakes.values()).forEach(other -> other.cancel(false));
            return;
          }
          if (connection != null) {
            connection.closeConnection();
          }
          if (handshakes.isEmpty() && !gateways.hasNext()) {
            result.tryFailure(
                handshake.isSuccess() ? new ClosedChannelException() : handshake.cause());
          } else {
            addHandshake(gateways);
          }
        });
  }
}
