package com.rubicell.transport;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serves a node's metrics, health, readiness and status, on a thread other than the node thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed response needs no handling.
final class AdminServer {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Set<AccessRole> READERS =
      EnumSet.of(AccessRole.ADMINISTRATOR, AccessRole.VIEWER);
  private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";
  private static final int STATUS_TIMEOUT_SECONDS = 5;

  private final NettyEnvironment environment;
  private final Optional<TlsProvider> tlsProvider;
  private final Revocations revocations;
  private final PrometheusMeterRegistry meterRegistry;
  private final Supplier<NodeStatus> statusSource;
  private final boolean allowsFaultInjection;

  AdminServer(
      NettyEnvironment environment,
      Optional<TlsProvider> tlsProvider,
      Revocations revocations,
      PrometheusMeterRegistry meterRegistry,
      Supplier<NodeStatus> statusSource,
      boolean allowsFaultInjection) {
    this.environment = environment;
    this.tlsProvider = tlsProvider;
    this.revocations = revocations;
    this.meterRegistry = meterRegistry;
    this.statusSource = statusSource;
    this.allowsFaultInjection = allowsFaultInjection;
  }

  void acceptChannel(Channel channel) {
    tlsProvider.ifPresent(
        tls -> channel.pipeline().addLast(tls.getServerContext().newHandler(channel.alloc())));
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(120),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new HttpObjectAggregator(1024),
            new SimpleChannelInboundHandler<FullHttpRequest>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
                handleRequest(channel, request);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            });
  }

  private void handleRequest(Channel channel, FullHttpRequest request) {
    var target = new QueryStringDecoder(request.uri());
    Set<AccessRole> allowedRoles =
        request.method().equals(HttpMethod.GET) ? READERS : Set.of(AccessRole.ADMINISTRATOR);
    if (!isAllowed(channel, allowedRoles)) {
      sendResponse(
          channel,
          HttpResponseStatus.FORBIDDEN,
          TEXT,
          "this endpoint needs an unrevoked certificate with a role in " + allowedRoles + "\n");
      return;
    }
    String route = request.method() + " " + target.path();
    switch (route) {
      case "GET /metrics" ->
          sendResponse(channel, HttpResponseStatus.OK, TEXT, meterRegistry.scrape());
      case "GET /healthz", "GET /status" -> sendStatus(channel, false);
      case "GET /readyz" -> sendStatus(channel, true);
      case String _ when allowsFaultInjection && route.equals("PUT /faults") -> {
        environment.setFaults(InjectedFaults.parseQuery(target.parameters()));
        sendResponse(channel, HttpResponseStatus.OK, TEXT, "");
      }
      default ->
          sendResponse(
              channel,
              HttpResponseStatus.NOT_FOUND,
              TEXT,
              "the endpoints are /metrics, /healthz, /readyz and /status\n");
    }
  }

  /** Asks the node thread, so that a node whose thread is blocked is reported as unhealthy. */
  private void sendStatus(Channel channel, boolean requiresReadiness) {
    CompletableFuture.supplyAsync(statusSource, environment::execute)
        .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenAcceptAsync(
            status -> {
              ObjectNode body =
                  MAPPER
                      .createObjectNode()
                      .put("node", environment.getNodeId().toString())
                      .put("ready", status.ready());
              body.setAll(MAPPER.<ObjectNode>valueToTree(new TreeMap<>(status.details())));
              sendResponse(
                  channel,
                  status.ready() || !requiresReadiness
                      ? HttpResponseStatus.OK
                      : HttpResponseStatus.SERVICE_UNAVAILABLE,
                  "application/json",
                  body + "\n");
            },
            channel.eventLoop())
        .exceptionally(
            failure -> {
              sendResponse(
                  channel,
                  HttpResponseStatus.SERVICE_UNAVAILABLE,
                  TEXT,
                  "the node thread gave no status: " + failure + "\n");
              return null;
            });
  }

  private boolean isAllowed(Channel channel, Set<AccessRole> allowedRoles) {
    if (tlsProvider.isEmpty()) {
      return true;
    }
    X509Certificate certificate =
        Identity.getPeerCertificate(channel.pipeline().get(SslHandler.class).engine().getSession());
    return !revocations.isRevoked(certificate)
        && allowedRoles.contains(Identity.fromCertificate(certificate).role());
  }

  private static void sendResponse(
      Channel channel, HttpResponseStatus status, String contentType, String body) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(body, StandardCharsets.UTF_8));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
    channel.writeAndFlush(response);
  }
}
