package com.rubicell.client.operator;

import com.rubicell.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Posts JSON to one URI over a single HTTP/2 connection, which it reopens in the background. It
 * exists because the JDK's client is too slow for a burst; see journal/api-latency.md. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure completes a caller's future.
final class ApiConnection {
  private static final int RECONNECT_DELAY_MILLIS = 500;

  private final EventLoop eventLoop;
  private final String host;
  private final int port;

  private final Http2Headers headers;
  private final EpochTracker epochs;

  private Optional<SslContext> tlsContext;

  /** The end of a chain of stages, so that requests that wait for the session keep their order. */
  private @Nullable CompletableFuture<Http2Session> session;

  /** {@code tlsContext} is empty for plaintext. Futures complete on {@code eventLoop}. */
  ApiConnection(
      EventLoop eventLoop, URI uri, Optional<SslContext> tlsContext, EpochTracker epochs) {
    this.epochs = epochs;
    this.eventLoop = eventLoop;
    // A URI has an IPv6 address in brackets, and a certificate without them.
    host = uri.getHost().replaceAll("[\\[\\]]", "");
    this.tlsContext = tlsContext;
    int defaultPort = tlsContext.isPresent() ? 443 : 80;
    port = uri.getPort() < 0 ? defaultPort : uri.getPort();
    headers =
        new DefaultHttp2Headers()
            .method(HttpMethod.POST.asciiName())
            .scheme(uri.getScheme())
            .authority(uri.getRawAuthority())
            .path(uri.getRawPath())
            .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
  }

  /** Opens the connection unless it is open. */
  CompletableFuture<?> connect() {
    return CompletableFuture.supplyAsync(this::getSession, eventLoop)
        .thenCompose(opening -> opening);
  }

  /**
   * Sends {@code body}. The result fails with a {@link ConnectException} only if nothing was sent.
   */
  CompletableFuture<ApiResponse> postJson(byte[] body, Duration timeout) {
    if (eventLoop.isShuttingDown()) {
      return CompletableFuture.failedFuture(new ConnectException("the client is closed"));
    }
    var response = new CompletableFuture<ApiResponse>();
    // The loop reads its sockets only once its task queue is empty, which a burst of requests can
    // prevent. Scheduled tasks run after the next read; see journal/reconnect-storm.md.
    eventLoop.execute(
        () ->
            eventLoop
                .schedule(() -> sendRequest(body, timeout, response), 0, TimeUnit.NANOSECONDS)
                .addListener(
                    sending -> {
                      if (!sending.isSuccess()) {
                        response.completeExceptionally(
                            new IOException("cannot send the request", sending.cause()));
                      }
                    }));
    return response;
  }

  /**
   * Uses {@code renewed} from now on. An open session takes the requests until its successor is
   * open, so none waits for a handshake.
   */
  void replaceSession(SslContext renewed) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(
          () -> {
            tlsContext = tlsContext.map(_ -> renewed);
            openSuccessor(renewed);
          });
    }
  }

  private void openSuccessor(SslContext renewed) {
    if (session == null || !tlsContext.equals(Optional.of(renewed))) {
      return;
    }
    CompletableFuture<Http2Session> opening = startOpening();
    opening.whenCompleteAsync(
        (_, failure) -> {
          if (failure == null) {
            Objects.requireNonNull(session).thenAccept(Http2Session::closeWhenIdle);
            session = session.handle((_, _) -> opening.join());
          } else {
            eventLoop.schedule(
                () -> openSuccessor(renewed), RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
          }
        },
        eventLoop);
  }

  private void sendRequest(byte[] body, Duration timeout, CompletableFuture<ApiResponse> response) {
    session =
        getSession()
            .whenComplete(
                (open, failure) -> {
                  if (failure == null) {
                    open.sendRequest(headers, body, response);
                    scheduleTimeout(response, timeout);
                  } else {
                    response.completeExceptionally(failure);
                  }
                });
  }

  private void scheduleTimeout(CompletableFuture<ApiResponse> response, Duration timeout) {
    var timer =
        eventLoop.schedule(
            () ->
                response.completeExceptionally(
                    new TimeoutException("no response in " + timeout.toMillis() + " ms")),
            timeout.toNanos(),
            TimeUnit.NANOSECONDS);
    response.whenComplete((_, _) -> timer.cancel(false));
  }

  private CompletableFuture<Http2Session> getSession() {
    if (session == null) {
      eventLoop.scheduleWithFixedDelay(
          this::getSession, RECONNECT_DELAY_MILLIS, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
    if (session == null
        || session.isCompletedExceptionally()
        || (session.isDone() && !session.join().isOpen())) {
      session = startOpening();
    }
    return session;
  }

  private CompletableFuture<Http2Session> startOpening() {
    var opening = new CompletableFuture<Http2Session>();
    // A name look-up blocks.
    CompletableFuture.supplyAsync(this::resolveHost, Thread::startVirtualThread)
        .thenAcceptAsync(
            addresses ->
                new SessionOpener(eventLoop, addresses, this::openSession, opening).start(),
            eventLoop)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                opening.completeExceptionally(new ConnectException(failure.toString()));
              }
            });
    return opening;
  }

  private List<InetAddress> resolveHost() {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Channel openSession(InetAddress address, CompletableFuture<Http2Session> opening) {
    var newSession = new Http2Session(opening, epochs);
    ChannelFuture connection =
        new Bootstrap()
            .group(eventLoop)
            .channel(NettyTransport.getSocketChannelClass())
            .disableResolver()
            .handler(
                NettyTransport.createInitializer(channel -> initializeChannel(channel, newSession)))
            .connect(new InetSocketAddress(address, port));
    Channel channel = connection.channel();
    connection.addListener(
        result ->
            channel
                .closeFuture()
                .addListener(
                    _ ->
                        newSession.failOpening(
                            result.isSuccess()
                                ? "no HTTP/2 settings arrived"
                                : result.cause().toString())));
    return channel;
  }

  private void initializeChannel(Channel channel, Http2Session newSession) {
    NettyTransport.enableDeadPeerDetection(channel);
    tlsContext.ifPresent(
        tls ->
            channel
                .pipeline()
                .addLast(tls.newHandler(channel.alloc(), host, port, Thread::startVirtualThread)));
    newSession.attachChannel(channel);
  }
}
