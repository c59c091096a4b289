package com.rubicell.api;

import com.rubicell.api.console.ConsoleLogin;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import com.rubicell.security.Revocations;
import com.rubicell.transport.ApiHeaders;
import com.rubicell.transport.NodeContext;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator API, which requires a client certificate, on one thread beside the node thread. */
public final class ApiServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);
  private static final long CERTIFICATE_CHECK_INTERVAL_MILLIS = 250;

  private final NodeContext node;
  private final Revocations revocations;
  private final CallerLimits limits;
  private final String epochText;
  private final BooleanSupplier hasCurrentRevocations;
  private final Map<HttpConnection, CertificateSummary> certificates = new HashMap<>();
  private final long startNanos = System.nanoTime();
  private List<ApiRouter.Endpoint> endpoints = List.of();

  ApiServer(
      NodeContext node,
      Revocations revocations,
      CallerLimits limits,
      BooleanSupplier hasCurrentRevocations) {
    this.node = node;
    this.revocations = revocations;
    this.limits = limits;
    this.epochText = Integer.toString(node.getSettings().epoch());
    this.hasCurrentRevocations = hasCurrentRevocations;
  }

  /**
   * Lets {@code routes} register the endpoints, and returns once the server listens.
   *
   * @param hasCurrentRevocations whether a dispatch leader has recently confirmed the revocations
   */
  public static ApiServer start(
      NodeContext node, BooleanSupplier hasCurrentRevocations, Consumer<ApiRouter> routes)
      throws IOException, InterruptedException {
    Vertx vertx = HttpListeners.createVertx();
    var server =
        new ApiServer(node, node.getRevocations(), new CallerLimits(vertx), hasCurrentRevocations);
    var router = new ApiRouter(vertx, server::authenticateCaller);
    routes.accept(router);
    try (InputStream input = ApiServer.class.getResourceAsStream("openapi.yaml")) {
      byte[] document = input.readAllBytes();
      router.addGet(
          "/v1/openapi.yaml",
          ApiRouter.READERS,
          request -> request.sendBytes(200, "application/yaml", document));
    }
    Context context = vertx.getOrCreateContext();
    // The name selects the thread's scheduling class.
    context.runOnContext(_ -> Thread.currentThread().setName("operator-http"));
    node.getRevocations()
        .addListener(() -> context.runOnContext(_ -> server.closeRefusedConnections()));
    context.runOnContext(
        _ ->
            vertx.setPeriodic(
                CERTIFICATE_CHECK_INTERVAL_MILLIS, _ -> server.closeRefusedConnections()));
    HttpListeners.startListener(
        node,
        vertx,
        node.getServiceAddress(),
        credentials -> HttpListeners.createOptions(credentials, ClientAuth.REQUIRED),
        server::addConnection,
        router.getRouter());
    server.endpoints = router.getEndpoints();
    return server;
  }

  public List<ApiRouter.Endpoint> getEndpoints() {
    return endpoints;
  }

  /** Returns what shows whether the operators have reconnected after a restart. Thread-safe. */
  public Map<String, Object> getStatusDetails() {
    return Map.of(
        "operators",
        limits.listConnectedOperators(),
        "uptime_s",
        (System.nanoTime() - startNanos) / 1_000_000_000);
  }

  Identity authenticateCaller(RoutingContext routing, ApiRouter.Endpoint endpoint) {
    routing.response().putHeader(ApiHeaders.EPOCH, epochText);
    if (node.getTlsProvider().isEmpty()) {
      return new Identity(Collections.min(endpoint.allowedRoles()), "plaintext");
    }
    var certificate =
        CertificateSummary.fromCertificate(
            Identity.getPeerCertificate(routing.request().sslSession()));
    // Any other POST goes to the leader, and has its own form of refusal without one.
    boolean mayBypassLeader =
        endpoint.method().equals(HttpMethod.GET)
            || endpoint.path().equals(ConsoleLogin.LINK_PATH)
            || endpoint.path().equals(RenewalServer.REENROLL_PATH);
    if (mayBypassLeader && !hasCurrentRevocations.getAsBoolean()) {
      throw ApiException.createStaleRevocations(node.getNodeId());
    }
    Optional<String> refusal = findRefusal(certificate);
    if (refusal.isPresent()) {
      routing.addEndHandler(_ -> routing.request().connection().shutdown(1, TimeUnit.SECONDS));
      throw new ApiException(403, "forbidden", refusal.get());
    }
    // Only now, because a revoked certificate shares its identity with its replacement.
    limits.checkRequestRate(certificate.identity(), routing, endpoint);
    ApiRequest.setCertificate(routing, certificate);
    return certificate.identity();
  }

  void addConnection(HttpConnection connection) {
    if (node.getTlsProvider().isEmpty()) {
      return;
    }
    CertificateSummary certificate;
    try {
      certificate =
          CertificateSummary.fromCertificate(Identity.getPeerCertificate(connection.sslSession()));
    } catch (IllegalArgumentException e) {
      closeConnection(connection, String.valueOf(e.getMessage()));
      return;
    }
    Identity caller = certificate.identity();
    certificates.put(connection, certificate);
    if (findRefusal(certificate).isPresent()) {
      return; // It is not counted, and closes after its first 403 or at the next check.
    }
    connection.closeHandler(
        _ -> {
          certificates.remove(connection);
          limits.removeConnection(caller);
        });
    if (!limits.addConnection(caller)) {
      connection.close();
    }
  }

  private void closeRefusedConnections() {
    new HashMap<>(certificates)
        .forEach(
            (connection, certificate) -> {
              Optional<String> refusal = findRefusal(certificate);
              if (refusal.isPresent()) {
                closeConnection(connection, refusal.get());
              }
            });
  }

  private void closeConnection(HttpConnection connection, String reason) {
    LOGGER.warn("closing a connection from {}: {}", connection.remoteAddress(), reason);
    certificates.remove(connection);
    connection.close();
  }

  private Optional<String> findRefusal(CertificateSummary certificate) {
    return revocations.findRefusal(certificate, System.currentTimeMillis());
  }
}
