package com.rubicell.transport;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.Topology;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.UnsupportedVersionException;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import com.rubicell.security.TlsProvider;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one node to the others, used only on the thread of one event loop.
 *
 * <p>A node connects when it first sends, and either end sends on the newest connection of a lane.
 * A reply therefore needs no address, so new gateways and api nodes join without a change on the
 * replicas. A frame is dropped when its connection is down or its queue is full.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class PeerLinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);
  private static final long MIN_RECONNECT_DELAY_MILLIS = 50;
  private static final long MAX_RECONNECT_DELAY_MILLIS = 500;
  private static final long WARM_UP_INTERVAL_MILLIS = 500;
  private static final long PEER_CHECK_INTERVAL_MILLIS = 250;

  private static final int CHECKS_PER_HEARTBEAT = 8;

  /** How often a link that uses an outgoing authority's certificate opens its replacement. */
  private static final int CHECKS_PER_REPLACEMENT = 20;

  /** The time in which the frames on a replaced link arrive. */
  private static final long REPLACED_LINK_LINGER_MILLIS = 2000;

  /**
   * Five heartbeat intervals. TCP notices a dead path sooner, but not a proxy that acknowledges
   * data and forwards none.
   */
  private static final int READ_TIMEOUT_SECONDS = 10;

  /** Each name look-up has its own thread, so that a slow one delays no other link. */
  private static final Executor LOOKUP_EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("lookup-", 0).daemon().factory());

  private static final int MAX_FRAMES_WHILE_CONNECTING = 64;
  private static final WriteBufferWaterMark QUEUE_LIMIT =
      new WriteBufferWaterMark(16 << 20, 32 << 20);

  record LinkKey(NodeId peer, Lane lane) {}

  private final NodeId localNode;
  private final Supplier<ClusterConfiguration> configuration;
  private final Optional<TlsProvider> tlsProvider;
  private final LinkAuthenticator authenticator;
  private final EventLoop eventLoop;
  private final Executor handshakeExecutor;
  private final BiConsumer<NodeId, ByteBuf> frameConsumer;
  private final Counter droppedFrames;
  private final Counter unsupportedMessages;
  private final Map<LinkKey, Link> sendingLinks = new HashMap<>();
  private final Map<LinkKey, Long> reconnectDelaysMillis = new HashMap<>();
  private final Map<LinkKey, Integer> connectCounts = new HashMap<>();
  private final Set<Link> openLinks = new HashSet<>();
  private final SequencedSet<Channel> unflushedChannels = new LinkedHashSet<>();
  private boolean isBatching;
  private Consumer<LinkKey> acceptListener = _ -> {};
  private long lastWarningNanos = System.nanoTime() - TimeUnit.SECONDS.toNanos(1);

  /** {@code handshakeExecutor} runs the expensive steps of TLS handshakes. */
  PeerLinks(
      NodeId localNode,
      Supplier<ClusterConfiguration> configuration,
      Optional<TlsProvider> tlsProvider,
      LinkAuthenticator authenticator,
      EventLoop eventLoop,
      Executor handshakeExecutor,
      MeterRegistry meterRegistry,
      BiConsumer<NodeId, ByteBuf> frameConsumer) {
    this.localNode = localNode;
    this.configuration = configuration;
    this.tlsProvider = tlsProvider;
    this.authenticator = authenticator;
    this.eventLoop = eventLoop;
    this.handshakeExecutor = handshakeExecutor;
    this.frameConsumer = frameConsumer;
    this.droppedFrames = meterRegistry.counter("rubicell.link.dropped.messages");
    this.unsupportedMessages = meterRegistry.counter("rubicell.link.unsupported.messages");
    eventLoop.scheduleWithFixedDelay(
        () -> List.copyOf(openLinks).forEach(Link::checkPeer),
        PEER_CHECK_INTERVAL_MILLIS,
        PEER_CHECK_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Sets the receiver of the peer and lane of each accepted connection. */
  void setAcceptListener(Consumer<LinkKey> listener) {
    acceptListener = listener;
  }

  Topology getTopology() {
    return configuration.get().getTopology();
  }

  void countDroppedMessage() {
    droppedFrames.increment();
  }

  void acceptChannel(Channel channel) {
    tlsProvider.ifPresent(
        tls ->
            channel
                .pipeline()
                .addLast(tls.getServerContext().newHandler(channel.alloc(), handshakeExecutor)));
    new Link(null).attachChannel(channel);
  }

  /** Buffers frames until {@link #endBatch}, so that each connection needs one system call. */
  void startBatch() {
    isBatching = true;
  }

  /** Flushes the connections in the order of their first frames. */
  void endBatch() {
    isBatching = false;
    while (!unflushedChannels.isEmpty()) {
      unflushedChannels.removeFirst().flush();
    }
  }

  void send(NodeId destination, Message message) {
    Link link = findOrConnectLink(new LinkKey(destination, message.getLane()));
    if (link == null) {
      droppedFrames.increment();
      return;
    }
    link.send(message);
    if (message.getLane() == Lane.CONTROL
        && !LinkThreads.servesLink(localNode, destination, Lane.BULK)) {
      // An idle BULK link is reopened too, so that the first payload after a failover waits for no
      // handshake.
      findOrConnectLink(new LinkKey(destination, Lane.BULK));
    }
  }

  /**
   * Connects to this node's own listener and drops the connection as a killed process would, {@code
   * roundCount} times. The code that handles this would otherwise first be loaded, and invalidate
   * the compiled I/O path, during the election that follows a kill. See journal/failover.md.
   */
  void warmUpDisconnection(int roundCount) {
    for (Link link : List.copyOf(openLinks)) {
      Channel channel = Objects.requireNonNull(link.readyChannel);
      if (channel.isOpen()) {
        channel.config().setOption(ChannelOption.SO_LINGER, roundCount % 2 == 0 ? 0 : -1);
        channel.pipeline().firstContext().close(); // Sends no TLS close_notify.
      }
    }
    if (roundCount > 0 && !eventLoop.isShuttingDown()) {
      connectLink(new LinkKey(localNode, Lane.CONTROL));
      eventLoop.schedule(
          () -> warmUpDisconnection(roundCount - 1),
          WARM_UP_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** Returns null if there is no link and the peer has no configured address. */
  private @Nullable Link findOrConnectLink(LinkKey key) {
    Link link = sendingLinks.get(key);
    if (link == null && configuration.get().getTopology().contains(key.peer())) {
      link = connectLink(key);
      sendingLinks.put(key, link);
    }
    return link;
  }

  private Link connectLink(LinkKey key) {
    Link link = new Link(key);
    Topology topology = configuration.get().getTopology();
    InetSocketAddress address =
        LinkThreads.selectsThreads(topology, localNode, key.peer(), key.lane())
            ? topology.getLinkThreadAddress(key.peer())
            : topology.getPeerAddress(key.peer());
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NettyTransport.getSocketChannelClass())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 1000)
            .handler(
                NettyTransport.createInitializer(
                    channel -> {
                      tlsProvider.ifPresent(
                          tls -> {
                            // Read first: the context can then only be newer than this.
                            link.localCertificate =
                                CertificateSummary.fromCertificate(
                                    tls.getCredentials().certificate());
                            channel
                                .pipeline()
                                .addLast(
                                    tls.getClientContext()
                                        .newHandler(
                                            channel.alloc(),
                                            address.getHostString(),
                                            address.getPort(),
                                            handshakeExecutor));
                          });
                      link.attachChannel(channel);
                    }));
    int attemptIndex = connectCounts.merge(key, 1, Integer::sum) - 1;
    LOOKUP_EXECUTOR.execute(
        () ->
            bootstrap
                .connect(resolveAddress(address, attemptIndex))
                .addListener(
                    result -> {
                      if (!result.isSuccess() && !eventLoop.isShuttingDown()) {
                        eventLoop.execute(link::discardLink);
                      }
                    }));
    return link;
  }

  /** Successive attempts rotate over the addresses of a name. Blocks. */
  private static InetSocketAddress resolveAddress(InetSocketAddress address, int attemptIndex) {
    try {
      InetAddress[] addresses = InetAddress.getAllByName(address.getHostString());
      return new InetSocketAddress(
          addresses[Math.floorMod(attemptIndex, addresses.length)], address.getPort());
    } catch (UnknownHostException _) {
      return InetSocketAddress.createUnresolved(address.getHostString(), address.getPort());
    }
  }

  /** Logs at most one warning a second, since the causes repeat on every message or connection. */
  private void logWarning(String format, Object peer, Throwable cause) {
    if (System.nanoTime() - lastWarningNanos >= TimeUnit.SECONDS.toNanos(1)) {
      lastWarningNanos = System.nanoTime();
      LOGGER.warn(format, peer, cause.toString());
    }
  }

  /**
   * One connection, which is ready once the peer's hello has arrived. {@code key} is null on an
   * accepted connection until then.
   */
  private final class Link extends SimpleChannelInboundHandler<ByteBuf> {
    private final ArrayDeque<Message> waitingMessages = new ArrayDeque<>();
    private @Nullable LinkKey key;
    private @Nullable Channel readyChannel;
    private @Nullable CertificateSummary peerCertificate;
    private @Nullable LinkHello peerHello;
    private @Nullable CertificateSummary localCertificate;
    private @Nullable Link replacedLink;
    private final boolean isOutbound;
    private boolean isReplaced;
    private boolean isClosed;
    private int formatVersion;
    private int checkCount;

    Link(@Nullable LinkKey key) {
      this.key = key;
      isOutbound = key != null;
      // Spreads the replacements of a node's links over their interval.
      checkCount = ThreadLocalRandom.current().nextInt(CHECKS_PER_REPLACEMENT);
    }

    void attachChannel(Channel channel) {
      NettyTransport.enableDeadPeerDetection(channel);
      channel.config().setWriteBufferWaterMark(QUEUE_LIMIT);
      channel
          .pipeline()
          .addLast(
              new ReadTimeoutHandler(READ_TIMEOUT_SECONDS),
              new LengthFieldBasedFrameDecoder(
                  Environment.MAX_MESSAGE_BYTES + 2 * Integer.BYTES,
                  0,
                  Integer.BYTES,
                  0,
                  Integer.BYTES),
              this);
    }

    void send(Message message) {
      if (readyChannel != null && readyChannel.isWritable()) {
        try {
          readyChannel.write(
              MessageRouter.encodeFrame(message, formatVersion), readyChannel.voidPromise());
        } catch (UnsupportedVersionException | MessageRouter.OversizedMessageException e) {
          (e instanceof UnsupportedVersionException ? unsupportedMessages : droppedFrames)
              .increment();
          logWarning("dropping a message for {}: {}", Objects.requireNonNull(key).peer(), e);
          return;
        }
        if (isBatching) {
          unflushedChannels.add(readyChannel);
        } else {
          readyChannel.flush();
        }
      } else if (readyChannel == null
          && !isClosed
          && waitingMessages.size() < MAX_FRAMES_WHILE_CONNECTING) {
        waitingMessages.add(message);
      } else {
        droppedFrames.increment();
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (tlsProvider.isEmpty() && key != null) {
        sendHello(context.channel(), key, /* checksValidity= */ true);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent completion
          && completion.isSuccess()
          && key != null
          && readyChannel == null) {
        sendHello(context.channel(), key, /* checksValidity= */ true);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (isClosed) {
        return;
      }
      if (readyChannel == null) {
        handleHello(context.channel(), authenticator.decodeHello(frame));
      } else if (frame.isReadable()) {
        frameConsumer.accept(Objects.requireNonNull(key).peer(), frame);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // A stopped peer causes a connection reset, which needs no warning.
      if (!(cause instanceof IOException)) {
        logWarning(
            "closing the link with {}: {}",
            key == null ? context.channel().remoteAddress() : key.peer(),
            cause);
      }
      discardLink();
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      discardLink();
    }

    /**
     * Sends a heartbeat, which is an empty frame, when one is due. Closes the link if its peer has
     * since been revoked or replaced, or has expired.
     */
    void checkPeer() {
      Channel channel = Objects.requireNonNull(readyChannel);
      if (++checkCount % CHECKS_PER_HEARTBEAT == 0) {
        channel.writeAndFlush(Unpooled.copyInt(0), channel.voidPromise());
      }
      LinkHello hello = Objects.requireNonNull(peerHello);
      try {
        if (peerCertificate != null) {
          authenticator.checkValidity(peerCertificate);
        }
        authenticator.checkEpoch(hello);
        authenticator.checkInstallations(hello);
      } catch (FormatException e) {
        channel.pipeline().fireExceptionCaught(e);
      }
      if (checkCount % CHECKS_PER_REPLACEMENT == 0 && needsReplacement()) {
        connectLink(Objects.requireNonNull(key)).replacedLink = this;
      }
    }

    /**
     * The retirement of an authority would close this link, and the pause until the next one can
     * exceed the election timeout. So once this node has its new certificate, it opens the next
     * link first.
     */
    private boolean needsReplacement() {
      return isOutbound
          && !isClosed
          && !isReplaced
          && Stream.of(localCertificate, peerCertificate)
              .anyMatch(certificate -> certificate != null && authenticator.isOutgoing(certificate))
          && !authenticator.isOutgoing(
              CertificateSummary.fromCertificate(
                  tlsProvider.orElseThrow().getCredentials().certificate()));
    }

    void discardLink() {
      if (isClosed) {
        return;
      }
      isClosed = true;
      droppedFrames.increment(waitingMessages.size());
      waitingMessages.clear();
      openLinks.remove(this);
      LinkKey closedKey = key;
      if (closedKey != null && !eventLoop.isShuttingDown()) {
        eventLoop.schedule(
            () -> sendingLinks.remove(closedKey, this),
            reconnectDelaysMillis.merge(
                closedKey,
                MIN_RECONNECT_DELAY_MILLIS,
                (delayMillis, _) -> Math.min(2 * delayMillis, MAX_RECONNECT_DELAY_MILLIS)),
            TimeUnit.MILLISECONDS);
      }
    }

    private void sendHello(Channel channel, LinkKey linkKey, boolean checksValidity) {
      authenticatePeer(channel, linkKey.peer());
      if (checksValidity && peerCertificate != null) {
        authenticator.checkValidity(peerCertificate);
      }
      LinkHello hello = authenticator.createHello(linkKey.peer(), linkKey.lane());
      channel.writeAndFlush(MessageRouter.encodeFrame(hello), channel.voidPromise());
    }

    private void handleHello(Channel channel, LinkHello hello) {
      var acceptedKey = new LinkKey(hello.source(), hello.lane());
      if (key == null) {
        authenticator.checkAnswer(hello);
        // Also tells a replaced peer why it is refused. A peer of an earlier epoch, which
        // checkEpoch refuses, must get this epoch even if its certificate is revoked.
        sendHello(channel, acceptedKey, !authenticator.hasEarlierEpoch(hello));
      } else {
        authenticator.recordAnswer(key.peer(), hello);
      }
      authenticator.checkEpoch(hello);
      authenticator.checkInstallations(hello);
      if (isClosed) {
        return; // The write failed.
      }
      if (key == null) {
        key = acceptedKey;
        sendingLinks.put(acceptedKey, this);
        acceptListener.accept(acceptedKey);
      } else {
        connectCounts.merge(key, -1, Integer::sum); // The next attempt uses this address again.
      }
      NodeId peer = key.peer();
      peerHello = hello;
      formatVersion = hello.selectVersion();
      readyChannel = channel;
      reconnectDelaysMillis.keySet().removeIf(delayedKey -> delayedKey.peer().equals(peer));
      openLinks.add(this);
      if (replacedLink != null) {
        sendingLinks.put(key, this);
        replacedLink.isReplaced = true;
        Channel replacedChannel = Objects.requireNonNull(replacedLink.readyChannel);
        eventLoop.schedule(
            () -> replacedChannel.close(), REPLACED_LINK_LINGER_MILLIS, TimeUnit.MILLISECONDS);
        replacedLink = null;
      }
      while (!waitingMessages.isEmpty()) {
        send(waitingMessages.remove());
      }
    }

    private void authenticatePeer(Channel channel, NodeId peer) {
      if (tlsProvider.isPresent()) {
        peerCertificate =
            CertificateSummary.fromCertificate(
                Identity.getPeerCertificate(
                    channel.pipeline().get(SslHandler.class).engine().getSession()));
        authenticator.checkIdentity(peer, peerCertificate);
      }
    }
  }
}
