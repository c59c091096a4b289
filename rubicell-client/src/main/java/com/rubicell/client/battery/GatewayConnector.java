package com.rubicell.client.battery;

import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.StreamHandoff;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Opens connections to gateways. */
@FunctionalInterface
public interface GatewayConnector {
  /** The timeout of the TCP connection, and again of the TLS handshake. */
  int TIMEOUT_MILLIS = 20_000;

  /**
   * Connects, then calls {@code receiverFactory} on {@code eventLoop}. The result completes on that
   * loop, and fails if the factory was not called. The client cancels a result that it no longer
   * needs, which should end the handshake.
   */
  Future<?> openStream(
      InetSocketAddress gateway,
      EventLoop eventLoop,
      Function<ByteStream, ByteStream.Receiver> receiverFactory);

  /**
   * Returns a connector that connects and runs handshakes on {@code handshakeGroup}.
   *
   * @param tlsFactory is called on the thread of the connected channel, and gives no handler for a
   *     plaintext cluster
   */
  static GatewayConnector createConnector(
      EventLoopGroup handshakeGroup,
      BiFunction<InetSocketAddress, Channel, Optional<SslHandler>> tlsFactory) {
    return (gateway, eventLoop, receiverFactory) -> {
      Promise<Object> result = eventLoop.newPromise();
      ChannelFuture connection =
          new Bootstrap()
              .group(handshakeGroup)
              .channel(NettyTransport.getSocketChannelClass())
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
              .handler(NettyTransport.createInitializer(NettyTransport::allowAllLocalPorts))
              .connect(gateway);
      connection.addListener(
          _ -> {
            if (!connection.isSuccess()) {
              result.tryFailure(connection.cause());
              return;
            }
            Optional<SslHandler> tls = tlsFactory.apply(gateway, connection.channel());
            tls.ifPresent(handler -> handler.setHandshakeTimeoutMillis(TIMEOUT_MILLIS));
            tls.ifPresent(
                handler ->
                    closeOnCancellation(result, connection.channel(), handler.handshakeFuture()));
            StreamHandoff.startHandoff(
                    connection.channel(), tls.orElse(null), eventLoop, receiverFactory)
                .addListener(new PromiseNotifier<Object, Future<Object>>(false, result));
          });
      closeOnCancellation(result, connection.channel(), connection);
      return result;
    };
  }

  /** Closes {@code channel} only during {@code step}, because a stream later takes its socket. */
  private static void closeOnCancellation(Future<?> result, Channel channel, Future<?> step) {
    result.addListener(
        _ -> {
          if (result.isCancelled() && !step.isDone()) {
            channel
                .eventLoop()
                .execute(
                    () -> {
                      if (!step.isDone()) {
                        var _ = channel.close();
                      }
                    });
          }
        });
  }
}
