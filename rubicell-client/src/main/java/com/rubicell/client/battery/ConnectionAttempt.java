package com.rubicell.client.battery;

import com.rubicell.mqtt.ByteStream;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;

/**
 * Opens one connection from concurrent handshakes. The first to complete is the result, and the
 * others are cancelled. It fails once all have failed.
 */
final class ConnectionAttempt {
  private final EventLoop eventLoop;
  private final GatewayConnector connector;
  private final BiFunction<ByteStream, InetSocketAddress, GatewayConnection> connectionFactory;
  private final Promise<GatewayConnection> result;
  private final List<Future<?>> handshakes = new ArrayList<>(2);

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
    handshakes.add(handshake);
    handshake.addListener(
        _ -> {
          handshakes.remove(handshake);
          GatewayConnection connection = opened.get();
          if (handshake.isSuccess()
              && connection != null
              && !connection.isClosed()
              && result.trySuccess(connection)) {
            List.copyOf(handshakes).forEach(other -> other.cancel(false));
            return;
          }
          if (connection != null) {
            connection.closeConnection();
          }
          if (handshakes.isEmpty()) {
            result.tryFailure(
                handshake.isSuccess() ? new ClosedChannelException() : handshake.cause());
          } else {
            addHandshake(gateways);
          }
        });
  }
}
