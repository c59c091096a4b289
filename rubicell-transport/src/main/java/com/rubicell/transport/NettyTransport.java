package com.rubicell.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Selects Netty's transport: epoll on Linux, NIO elsewhere. */
public final class NettyTransport {
  private static final ChannelOption<Integer> IP_LOCAL_PORT_RANGE =
      new IntegerUnixChannelOption("IP_LOCAL_PORT_RANGE", /* level= */ 0, /* optname= */ 51);

  /** Ports 1 to 65,535, which the kernel narrows to its ephemeral range. */
  private static final int ALL_PORTS = 0xFFFF_0001;

  private NettyTransport() {}

  /**
   * Lets an unconnected channel take an odd or an even port. Linux otherwise tries every even one
   * first, which is slow beyond 14,000 connections to one address.
   */
  public static void allowAllLocalPorts(Channel channel) {
    try {
      channel.config().setOption(IP_LOCAL_PORT_RANGE, ALL_PORTS);
    } catch (ChannelException expected) {
      // The option exists from Linux 6.3.
    }
  }

  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Creates a group of daemon threads. */
  public static EventLoopGroup createEventLoopGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), createIoHandlerFactory());
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Listens on {@code address} and passes each accepted channel to {@code initializer}. Must not be
   * called on a thread of {@code group}.
   */
  static void listen(EventLoopGroup group, InetSocketAddress address, Consumer<Channel> initializer)
      throws IOException {
    listen(new ServerBootstrap().group(group), address, initializer);
  }

  /** Listens with the groups and options of {@code bootstrap}, and returns the server channel. */
  public static Channel listen(
      ServerBootstrap bootstrap, InetSocketAddress address, Consumer<Channel> initializer)
      throws IOException {
    var binding =
        bootstrap
            .channel(getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(initializer))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    return binding.channel();
  }

  public static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  /**
   * Closes a connection whose peer is silent, so that the end of a partition does not wait for
   * TCP's exponential backoff.
   */
  public static void enableDeadPeerDetection(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 10);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, 3000);
  }
}
