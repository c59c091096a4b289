package com.rubicell.transport.mqtt;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.transport.AccessRole;
import com.rubicell.transport.CertificateAuthority;
import com.rubicell.transport.Identity;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsHandoffTest {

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
    try {
      Channel server =
          NettyTransport.listen(
              new ServerBootstrap().group(handshakeGroup),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              channel -> {
                var _ =
                    TlsHandoff.startHandshake(
                        channel,
                        serverContext.newHandler(channel.alloc()),
                        targetLoop,
                        _ -> addEchoHandler(channel, targetLoop));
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
    } finally {
      handshakeGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
      targetGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static void addEchoHandler(Channel channel, EventLoop expectedLoop) {
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                var _ =
                    expectedLoop.inEventLoop() ? context.writeAndFlush(message) : context.close();
              }
            });
  }
}
