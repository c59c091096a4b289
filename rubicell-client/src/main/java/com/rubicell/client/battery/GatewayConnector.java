package com.rubicell.client.battery;

import com.rubicell.mqtt.ByteStream;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.List;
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
   * Replaces each host name in {@code gateways} by its addresses. The result completes on {@code
   * eventLoop}. By default, the list stays as it is.
   */
  default Future<List<InetSocketAddress>> resolveGateways(
      List<InetSocketAddress> gateways, EventLoop eventLoop) {
    return eventLoop.newSucceededFuture(gateways);
  }

  /**
   * Returns a connector that resolves names, connects and runs handshakes on {@code
   * handshakeGroup}.
   *
   * @param tlsFactory is called on the thread of the connected channel, and gives no handler for a
   *     plaintext cluster
   */
  static GatewayConnector createConnector(
      EventLoopGroup handshakeGroup,
      BiFunction<InetSocketAddress, Channel, Optional<SslHandler>> tlsFactory) {
    return new TcpConnector(handshakeGroup, tlsFactory);
  }
}
