package com.rubicell.mqtt;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamHandoffTest {

  @Test
  void failsIfThePeerClosedTheChannelBeforeTheHandshake() throws SSLException {
    var channel = new EmbeddedChannel();
    SslHandler tls = SslContextBuilder.forClient().build().newHandler(channel.alloc());
    channel.close().syncUninterruptibly();

    Future<?> result =
        StreamHandoff.startHandoff(
            channel, tls, channel.eventLoop(), _ -> fail("a closed channel needs no receiver"));
    channel.runPendingTasks();

    assertInstanceOf(ClosedChannelException.class, result.cause());
  }

  @Test
  void deliversEveryByteOnTheTargetLoop(@TempDir Path directory) throws Exception {
    var authority = CertificateAuthority.create(directory, "test");
    var serverContext =
        authority
            .issueCredentials(new Identity(AccessRole.NODE, "gateway-0"), List.of("localhost"))
            .createServerContext();
    var clientContext =
        authority
            .issueCredentials(new Identity(AccessRole.BATTERY, "b1"), List.of())
            .createJdkContext();
    EventLoopGroup handshakeGroup = NettyTransport.createEventLoopGroup("handshake", 1);
    EventLoopGroup targetGroup = NettyTransport.createEventLoopGroup("target", 1);
    EventLoop targetLoop = targetGroup.next();
    var closures = new Semaphore(0);
    try {
      Channel server =
          NettyTransport.listen(
              new ServerBootstrap().group(handshakeGroup),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              channel -> {
                var _ =
                    StreamHandoff.startHandoff(
                        channel,
                        serverContext.newHandler(channel.alloc()),
                        targetLoop,
                        stream -> new EchoReceiver(stream, targetLoop, closures));
              });
      int port = ((InetSocketAddress) server.localAddress()).getPort();
      // The first byte follows the handshake at once, so it arrives before, during or after the
      // move.
      for (int attempt = 0; attempt < 100; attempt++) {
        try (Socket socket =
            clientContext.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
          socket.setSoTimeout(20_000);
          socket.setTcpNoDelay(true);
          for (int value = 0; value < 3; value++) {
            socket.getOutputStream().write(value);
            assertEquals(value, socket.getInputStream().read());
          }
        }
      }
      // Nothing is read until all is written, so the echo overflows the socket's buffers.
      byte[] expectedBytes = new byte[24 << 20];
      new SplittableRandom(1).nextBytes(expectedBytes);
      try (Socket socket =
          clientContext.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(expectedBytes);
        assertArrayEquals(expectedBytes, socket.getInputStream().readNBytes(expectedBytes.length));
      }
      assertTrue(closures.tryAcquire(101, 20, TimeUnit.SECONDS));
    } finally {
      handshakeGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
      targetGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private record EchoReceiver(ByteStream stream, EventLoop expectedLoop, Semaphore closures)
      implements ByteStream.Receiver {
    @Override
    public void receiveBytes(byte[] bytes, int length) {
      if (expectedLoop.inEventLoop()) {
        stream.sendBytes(bytes, length);
      }
    }

    @Override
    public void handleFailure(Throwable cause) {
      stream.close();
    }

    @Override
    public void handleStreamClosed() {
      closures.release();
    }
  }
}
