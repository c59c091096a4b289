package com.rubicell.client.battery;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayConnectorTest {
  private static final int TLS_HANDSHAKE_RECORD = 22;

  @Test
  void addsTheAddressesOfANameToTheGivenOne() throws Exception {
    EventLoopGroup group = NettyTransport.createEventLoopGroup("test", 1);
    try {
      var given =
          new InetSocketAddress(
              InetAddress.getByAddress("localhost", new byte[] {127, 0, 0, 9}), 1);
      List<InetSocketAddress> addresses =
          GatewayConnector.createConnector(group, (_, _) -> Optional.empty())
              .resolveGateways(List.of(given), group.next())
              .get();

      assertEquals(
          Stream.concat(
                  Stream.of(given.getAddress()), Stream.of(InetAddress.getAllByName("localhost")))
              .distinct()
              .toList(),
          addresses.stream().map(InetSocketAddress::getAddress).toList());
    } finally {
      var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Test
  void failsAndClosesTheSocketIfTheTlsFactoryThrows() throws Exception {
    var failure = new IllegalStateException("the credentials are unreadable");
    EventLoopGroup group = NettyTransport.createEventLoopGroup("test", 1);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Future<?> result =
          GatewayConnector.createConnector(
                  group,
                  (_, _) -> {
                    throw failure;
                  })
              .openStream(
                  (InetSocketAddress) server.getLocalSocketAddress(), group.next(), _ -> fail());
      try (Socket socket = server.accept()) {
        assertTrue(result.await(GatewayConnector.TIMEOUT_MILLIS));
        assertEquals(failure, result.cause());
        socket.setSoTimeout(GatewayConnector.TIMEOUT_MILLIS);
        assertEquals(-1, socket.getInputStream().read());
      }
    } finally {
      var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Test
  void closesTheSocketOfACancelledHandshake() throws IOException {
    SslContext context = SslContextBuilder.forClient().build();
    EventLoopGroup group = NettyTransport.createEventLoopGroup("test", 1);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Future<?> result =
          GatewayConnector.createConnector(
                  group, (_, channel) -> Optional.of(context.newHandler(channel.alloc())))
              .openStream(
                  (InetSocketAddress) server.getLocalSocketAddress(), group.next(), _ -> fail());
      try (Socket socket = server.accept()) {
        assertEquals(TLS_HANDSHAKE_RECORD, socket.getInputStream().read());
        assertTrue(result.cancel(false));

        socket.setSoTimeout(GatewayConnector.TIMEOUT_MILLIS * 3 / 4);
        assertDoesNotThrow(() -> socket.getInputStream().readAllBytes());
      }
    } finally {
      var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
