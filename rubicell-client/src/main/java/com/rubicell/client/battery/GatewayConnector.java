package com.rubicell.client.battery;

import com.rubicell.transport.NettyTransport;
import com.rubicell.transport.mqtt.TlsHandoff;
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
import java.util.function.Consumer;
import java.util.function.Function;

/** Opens connections to gateways. */
@FunctionalInterface
public interface GatewayConnector {
  /** The timeout of the TCP connection, and again of the TLS handshake. */
  int TIMEOUT_MILLIS = 20_000;

  /**
   * Connects, then calls {@code initializer} with the channel on {@code eventLoop}. The result
   * fails if that point is not reached.
   */
  Future<?> openChannel(
      InetSocketAddress gateway, EventLoop eventLoop, Consumer<Channel> initializer);

  /** Returns a connector for a plaintext cluster on loopback. */
  static GatewayConnector createPlaintext() {
    return (gateway, eventLoop, initializer) -> {
      ChannelFuture connection =
          new Bootstrap()
              .group(eventLoop)
              .channel(NettyTransport.getSocketChannelClass())
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
              .handler(NettyTransport.createInitializer(_ -> {}))
              .connect(gateway);
      return connection.addListener(
          _ -> {
            if (connection.isSuccess()) {
              initializer.accept(connection.channel());
            }
          });
    };
  }

  /**
   * Returns a connector that creates TLS handlers and runs handshakes on {@code handshakeGroup}.
   */
  static GatewayConnector createTls(
      EventLoopGroup handshakeGroup, Function<InetSocketAddress, SslHandler> handlerFactory) {
    return (gateway, eventLoop, initializer) -> {
      Promise<Channel> result = eventLoop.newPromise();
      Consumer<Channel> handshakeStarter =
          channel -> {
            SslHandler tls = handlerFactory.apply(gateway);
            tls.setHandshakeTimeoutMillis(TIMEOUT_MILLIS);
            TlsHandoff.startHandshake(channel, tls, eventLoop, initializer)
                .addListener(new PromiseNotifier<>(result));
          };
      createPlaintext()
          .openChannel(gateway, handshakeGroup.next(), handshakeStarter)
          .addListener(
              connection -> {
                if (!connection.isSuccess()) {
                  result.setFailure(connection.cause());
                }
              });
      return result;
    };
  }
}
