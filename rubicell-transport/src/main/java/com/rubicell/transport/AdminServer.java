package com.rubicell.transport;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import com.rubicell.security.Revocations;
import com.rubicell.security.TlsProvider;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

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
  private static final long CERTIFICATE_CHECK_INTERVAL_MILLIS = 500;

  /**
   * Callers without a certificate share one answer for this long, so they cannot load the node
   * thread.
   */
  private static final long READINESS_LIFETIME_NANOS = 100_000_000;

  private final NettyEnvironment environment;
  private final Optional<TlsProvider> tlsProvider;
  private final Revocations revocations;
  private final PrometheusMeterRegistry meterRegistry;
  private final Supplier<NodeStatus> statusSource;
  private final Map<String, AdminCommand> commandsByRoute;
  private final boolean allowsFaultInjection;
  private @Nullable CompletableFuture<Boolean> readiness;
  private long readinessNanos;

  AdminServer(
      NettyEnvironment environment,
      Optional<TlsProvider> tlsProvider,
      Revocations revocations,
      PrometheusMeterRegistry meterRegistry,
      Supplier<NodeStatus> statusSource,
      Map<String, AdminCommand> commandsByRoute,
      boolean allowsFaultInjection) {
    this.environment = environment;
    this.tlsProvider = tlsProvider;
    this.commandsByRoute = commandsByRoute;
    this.revocations = revocations;
    this.meterRegistry = meterRegistry;
    this.statusSource = statusSource;
    this.allowsFaultInjection = allowsFaultInjection;
  }

  void acceptChannel(Channel channel) {
    tlsProvider.ifPresent(
        tls -> channel.pipeline().addLast(tls.getAdminContext().newHandler(channel.alloc())));
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(120),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new HttpObjectAggregator(1024),
            new SimpleChannelInboundHandler<FullHttpRequest>() {
              private boolean isCertificateMonitored;

              @Override
              protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
                handleRequest(channel, request);
                if (!isCertificateMonitored && tlsProvider.isPresent() && !isAnonymous(channel)) {
                  isCertificateMonitored = true;
                  monitorCertificate(channel);
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            });
  }

  /** Closes the connection once its certificate is refused, which may be now. */
  private void monitorCertificate(Channel channel) {
    if (channel.isActive() && isAllowed(channel, EnumSet.allOf(AccessRole.class))) {
      channel
          .eventLoop()
          .schedule(
              () -> monitorCertificate(channel),
              CERTIFICATE_CHECK_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    } else {
      channel.close();
    }
  }

  private void handleRequest(Channel channel, FullHttpRequest request) {
    var target = new QueryStringDecoder(request.uri());
    Set<AccessRole> allowedRoles =
        request.method().equals(HttpMethod.GET) ? READERS : Set.of(AccessRole.ADMINISTRATOR);
    String route = request.method() + " " + target.path();
    boolean isAnonymous = isAnonymous(channel);
    if (isAnonymous && route.equals("GET /readyz")) {
      sendReadinessCode(channel);
      return;
    }
    if (isAnonymous || !isAllowed(channel, allowedRoles)) {
      sendResponse(
          channel,
          HttpResponseStatus.FORBIDDEN,
          TEXT,
          "this endpoint needs a valid certificate with a role in " + allowedRoles + "\n");
      return;
    }
    switch (route) {
      case "GET /metrics" ->
          sendResponse(channel, HttpResponseStatus.OK, TEXT, meterRegistry.scrape());
      case "GET /healthz", "GET /status" -> sendStatus(channel, false);
      case "GET /readyz" -> sendStatus(channel, true);
      case String _ when commandsByRoute.containsKey(route) ->
          runCommand(
              channel,
              commandsByRoute.get(route),
              name -> target.parameters().getOrDefault(name, List.of("")).getFirst());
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

  private void runCommand(Channel channel, AdminCommand command, UnaryOperator<String> parameters) {
    String reason = parameters.apply("reason");
    if (reason.isBlank()) {
      sendResponse(
          channel, HttpResponseStatus.BAD_REQUEST, TEXT, "the query parameter reason is missing\n");
      return;
    }
    String caller =
        tlsProvider.isEmpty()
            ? AccessRole.ADMINISTRATOR.getLabel()
            : Identity.fromCertificate(getCertificate(channel)).toString();
    CompletableFuture.supplyAsync(
            () -> command.runCommand(caller, reason, parameters), environment::execute)
        .thenAcceptAsync(
            answer ->
                sendResponse(
                    channel,
                    HttpResponseStatus.OK,
                    "application/json",
                    MAPPER.<ObjectNode>valueToTree(answer) + "\n"),
            channel.eventLoop())
        .exceptionally(
            failure -> {
              sendResponse(
                  channel, HttpResponseStatus.BAD_REQUEST, TEXT, failure.getCause() + "\n");
              return null;
            });
  }

  /** Asks the node thread, so that a node whose thread is blocked is reported as unhealthy. */
  private CompletableFuture<NodeStatus> fetchStatus() {
    return CompletableFuture.supplyAsync(statusSource, environment::execute)
        .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Answers a load balancer, with no body. */
  private void sendReadinessCode(Channel channel) {
    if (readiness == null
        || (readiness.isDone() && System.nanoTime() - readinessNanos > READINESS_LIFETIME_NANOS)) {
      readinessNanos = System.nanoTime();
      readiness = fetchStatus().thenApply(NodeStatus::ready).exceptionally(_ -> false);
    }
    readiness.thenAcceptAsync(
        isReady ->
            sendResponse(
                channel,
                isReady ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                TEXT,
                ""),
        channel.eventLoop());
  }

  private void sendStatus(Channel channel, boolean requiresReadiness) {
    fetchStatus()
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

  private boolean isAnonymous(Channel channel) {
    try {
      return tlsProvider.isPresent()
          && channel
                  .pipeline()
                  .get(SslHandler.class)
                  .engine()
                  .getSession()
                  .getPeerCertificates()
                  .length
              == 0;
    } catch (SSLPeerUnverifiedException e) {
      return true;
    }
  }

  private static X509Certificate getCertificate(Channel channel) {
    return Identity.getPeerCertificate(
        channel.pipeline().get(SslHandler.class).engine().getSession());
  }

  private boolean isAllowed(Channel channel, Set<AccessRole> allowedRoles) {
    if (tlsProvider.isEmpty()) {
      return true;
    }
    try {
      X509Certificate certificate = getCertificate(channel);
      return revocations.findRefusal(certificate).isEmpty()
          && allowedRoles.contains(Identity.fromCertificate(certificate).role());
    } catch (IllegalArgumentException e) {
      return false;
    }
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
