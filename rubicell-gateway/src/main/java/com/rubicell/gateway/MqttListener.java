package com.rubicell.gateway;

import com.rubicell.mqtt.HandshakeThreads;
import com.rubicell.mqtt.StreamHandoff;
import com.rubicell.mqtt.TlsServerHandler;
import com.rubicell.security.DeviceContexts;
import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections and completes their TLS handshakes, then gives them to the node thread. */
public final class MqttListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MqttListener.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Handshakes that are in progress for longer than this are abandoned. */
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 20;

  private final Gateway gateway;
  private final EventLoop nodeLoop;
  private final Optional<Supplier<DeviceContexts>> tlsContext;
  private final int maxConnectionCount;
  private final EventLoopGroup handshakeGroup;
  private final ServerBootstrap bootstrap = new ServerBootstrap();
  private final Map<EventLoop, HandshakeQueue> queuesByLoop = new ConcurrentHashMap<>();
  private @Nullable ChannelFuture binding;
  private volatile @Nullable String lastHandshakeFailure;
  private long warningNanos;

  /** {@code tlsContext} is empty for plaintext. */
  public MqttListener(
      Gateway gateway,
      EventLoop nodeLoop,
      Optional<Supplier<DeviceContexts>> tlsContext,
      GatewayOptions options) {
    this.gateway = gateway;
    this.nodeLoop = nodeLoop;
    this.tlsContext = tlsContext;
    this.maxConnectionCount = options.maxConnections();
    this.handshakeGroup = HandshakeThreads.createGroup(options.handshakeThreads());
  }

  /** Starts to accept connections and returns the bound address. */
  public InetSocketAddress bindAddress(InetSocketAddress address) throws IOException {
    bootstrap
        .group(handshakeGroup)
        .handler(
            NettyTransport.createInitializer(
                channel -> channel.pipeline().addLast(new LimitHandler())))
        .option(ChannelOption.SO_BACKLOG, maxConnectionCount);
    Channel channel = NettyTransport.listen(bootstrap, address, this::acceptChannel);
    bootstrap.localAddress(channel.localAddress());
    binding = channel.newSucceededFuture();
    return (InetSocketAddress) channel.localAddress();
  }

  /**
   * Closes or reopens the port without blocking, so that clients and TCP health checks fail at
   * once. It also stays closed while too many handshakes wait. Each call on the node thread retries
   * a binding that has failed.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A later call sees whether the port has closed.
  public void setListening(boolean acceptsConnections) {
    boolean isRequested =
        acceptsConnections && queuesByLoop.values().stream().noneMatch(HandshakeQueue::isFull);
    if (binding == null
        || !binding.isDone()
        || handshakeGroup.isShuttingDown()
        || isRequested == isListening()) {
      return;
    }
    if (isRequested) {
      binding = bootstrap.bind();
    } else {
      binding.channel().close();
    }
  }

  public boolean isListening() {
    return binding != null && binding.channel().isActive();
  }

  /** Returns the number of open connections, including those in a handshake. Thread-safe. */
  public int getConnectionCount() {
    return gateway.connectionCount.get();
  }

  /** Returns the peer and the cause of the last TLS error in a handshake. Thread-safe. */
  public Optional<String> findLastHandshakeFailure() {
    return Optional.ofNullable(lastHandshakeFailure);
  }

  /** Stops accepting. Established connections stay open. */
  @Override
  public void close() {
    handshakeGroup
        .shutdownGracefully(0, 1, TimeUnit.SECONDS)
        .awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private void acceptChannel(Channel channel) {
    if (tlsContext.isEmpty()) {
      startHandoff(channel, null, Optional::empty);
      return;
    }
    EventLoop loop = channel.eventLoop();
    Promise<X509Certificate> handshake = loop.newPromise();
    Future<?> timeout =
        loop.schedule(
            () -> {
              var _ = channel.close();
            },
            HANDSHAKE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
    handshake.addListener(_ -> timeout.cancel(false));
    ChannelFutureListener closeListener =
        _ -> {
          timeout.cancel(false);
          countFailure(GatewayCounter.HANDSHAKES_FAILED);
        };
    channel.closeFuture().addListener(closeListener);
    channel
        .pipeline()
        .addLast(
            new CertificateSelector(
                tlsContext.get().get(),
                queuesByLoop.computeIfAbsent(
                    loop, _ -> new HandshakeQueue(loop, gateway::admitHandshake)),
                context -> {
                  if (channel.isActive()) {
                    channel.closeFuture().removeListener(closeListener);
                    startHandoff(
                        channel,
                        new TlsServerHandler(context, handshake),
                        () -> Optional.of(handshake.resultNow()));
                  }
                }));
  }

  private void startHandoff(
      Channel channel,
      @Nullable TlsServerHandler tls,
      Supplier<Optional<X509Certificate>> certificate) {
    SocketAddress peerAddress = channel.remoteAddress();
    StreamHandoff.startHandoff(
            channel, tls, nodeLoop, stream -> gateway.acceptStream(stream, certificate.get()))
        .addListener(
            handoff -> {
              if (!handoff.isSuccess()) {
                countFailure(GatewayCounter.HANDSHAKES_FAILED);
                if (handoff.cause() instanceof SSLException failure) {
                  reportHandshakeFailure(peerAddress + ": " + failure.getMessage());
                }
              }
            });
  }

  /**
   * Counts each socket as it is accepted. One that waited uncounted for its handshake thread could
   * take a reserved file descriptor.
   */
  private final class LimitHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      if (gateway.countNewConnection() > maxConnectionCount) {
        countFailure(GatewayCounter.CONNECTIONS_OVER_LIMIT);
        // The channel has no event loop yet, which close() needs.
        ((Channel) accepted).unsafe().closeForcibly();
      } else {
        context.fireChannelRead(accepted);
      }
    }
  }

  private synchronized void reportHandshakeFailure(String description) {
    if (lastHandshakeFailure == null
        || System.nanoTime() - warningNanos >= WARNING_INTERVAL_NANOS) {
      warningNanos = System.nanoTime();
      LOGGER.warn("a TLS handshake failed: {}", description);
    }
    lastHandshakeFailure = description;
  }

  private void countFailure(GatewayCounter counter) {
    gateway.connectionCount.decrementAndGet();
    gateway.counters.incrementShared(counter);
  }
}
