package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.security.DeviceContexts;
import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MqttListenerTest {
  private static final byte[] PING_REQUEST = {(byte) 0xC0, 0};
  private static final int CONNACK_HEADER = 0x20;

  @Test
  void closesConnectionsBeyondTheLimitUntilOneEnds() throws Exception {
    Gateway gateway = new GatewayFixture().gateway;
    EventLoopGroup group = NettyTransport.createEventLoopGroup("node", 1);
    try (var listener =
        new MqttListener(gateway, group.next(), Optional.empty(), new GatewayOptions(2, 1))) {
      InetSocketAddress address =
          listener.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (Socket first = openSocket(address);
          Socket second = openSocket(address);
          Socket excess = openSocket(address)) {
        assertEquals(-1, excess.getInputStream().read());
        assertServed(first);
        // Waits for the task that closed the socket, then for the release that it queued.
        group.submit(() -> {}).sync();
        group.submit(() -> {}).sync();
        try (Socket replacement = openSocket(address)) {
          assertServed(replacement);
        }
        assertServed(second);
      }
      assertEquals(1, gateway.getCounters().getCount(GatewayCounter.CONNECTIONS_OVER_LIMIT));
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void closesExcessConnectionsWhileAHandshakeThreadIsBlocked() throws Exception {
    EventLoopGroup group = NettyTransport.createEventLoopGroup("node", 1);
    var tlsContext = new CompletableFuture<DeviceContexts>();
    try (var listener =
        new MqttListener(
            new GatewayFixture().gateway,
            group.next(),
            Optional.of(tlsContext::join),
            new GatewayOptions(1, 2))) {
      InetSocketAddress address =
          listener.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (Socket _ = openSocket(address);
          Socket firstExcess = openSocket(address);
          Socket secondExcess = openSocket(address)) {
        assertEquals(-1, firstExcess.getInputStream().read());
        assertEquals(-1, secondExcess.getInputStream().read());
      } finally {
        tlsContext.cancel(false);
      }
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static Socket openSocket(InetSocketAddress address) throws IOException {
    var socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(20_000);
    return socket;
  }

  /** The gateway answers a packet before CONNECT with a refusal, and closes the connection. */
  private static void assertServed(Socket socket) throws IOException {
    socket.getOutputStream().write(PING_REQUEST);
    assertEquals(CONNACK_HEADER, socket.getInputStream().readAllBytes()[0]);
  }
}
