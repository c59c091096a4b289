package com.rubicell.api;

import com.rubicell.transport.Credentials;
import com.rubicell.transport.Identity;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.Pem;
import com.rubicell.transport.TlsProvider;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The HTTP/1.1 and HTTP/2 listener of an api node, on one thread beside the node thread. */
public final class ApiServer {
  private final NodeContext node;
  private final CallerLimits limits;
  private final Map<HttpConnection, X509Certificate> certificates = new HashMap<>();

  private ApiServer(NodeContext node, CallerLimits limits) {
    this.node = node;
    this.limits = limits;
  }

  /** Lets {@code routes} register the endpoints, and returns them once the server listens. */
  public static List<ApiRouter.Endpoint> start(NodeContext node, Consumer<ApiRouter> routes)
      throws IOException, InterruptedException {
    Vertx vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(1)
                .setWorkerPoolSize(2)
                .setPreferNativeTransport(true)
                .setUseDaemonThread(true)
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)));
    var apiServer = new ApiServer(node, new CallerLimits(vertx));
    var router = new ApiRouter(vertx, node, apiServer.limits);
    routes.accept(router);
    try (InputStream input = ApiServer.class.getResourceAsStream("openapi.yaml")) {
      byte[] document = input.readAllBytes();
      router.addGet(
          "/v1/openapi.yaml",
          ApiRouter.READERS,
          request -> request.sendBytes(200, "application/yaml", document));
    }
    HttpServer server =
        vertx
            .createHttpServer(createOptions(node.getTlsProvider().map(TlsProvider::getCredentials)))
            .requestHandler(router.getRouter());
    node.getTlsProvider()
        .ifPresent(
            tls -> {
              server.connectionHandler(apiServer::addConnection);
              tls.addRenewalListener(
                  credentials ->
                      server.updateSSLOptions(
                          createOptions(Optional.of(credentials)).getSslOptions()));
            });
    Context context = vertx.getOrCreateContext();
    node.getRevocations()
        .addListener(() -> context.runOnContext(_ -> apiServer.closeRevokedConnections()));
    InetSocketAddress address = node.getServiceAddress();
    try {
      server
          .listen(address.getPort(), address.getHostString())
          .toCompletionStage()
          .toCompletableFuture()
          .get();
    } catch (ExecutionException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getCause(), e);
    }
    // Requests in progress get a second to finish.
    node.addShutdownTask(
        () ->
            server
                .shutdown(1, TimeUnit.SECONDS)
                .eventually(vertx::close)
                .toCompletionStage()
                .toCompletableFuture()
                .completeOnTimeout(null, 2, TimeUnit.SECONDS)
                .join());
    return router.getEndpoints();
  }

  private static HttpServerOptions createOptions(Optional<Credentials> optionalCredentials) {
    var options =
        new HttpServerOptions()
            .setIdleTimeout(300)
            .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(4096));
    optionalCredentials.ifPresent(
        credentials ->
            options
                .setSsl(true)
                .setUseAlpn(true)
                .setSslEngineOptions(new OpenSSLEngineOptions().setUseWorkerThread(true))
                .setClientAuth(ClientAuth.REQUIRED)
                .setTrustOptions(
                    new PemTrustOptions()
                        .addCertValue(
                            Buffer.buffer(
                                Pem.formatCertificate(credentials.authorityCertificate()))))
                .setKeyCertOptions(
                    new PemKeyCertOptions()
                        .setCertValue(
                            Buffer.buffer(Pem.formatCertificate(credentials.certificate())))
                        .setKeyValue(
                            Buffer.buffer(Pem.formatPrivateKey(credentials.privateKey())))));
    return options;
  }

  private void addConnection(HttpConnection connection) {
    X509Certificate certificate = Identity.getPeerCertificate(connection.sslSession());
    Identity caller = Identity.fromCertificate(certificate);
    certificates.put(connection, certificate);
    connection.closeHandler(
        _ -> {
          certificates.remove(connection);
          limits.removeConnection(caller);
        });
    if (!limits.addConnection(caller)) {
      connection.close();
    }
  }

  private void closeRevokedConnections() {
    new HashMap<>(certificates)
        .forEach(
            (connection, certificate) -> {
              if (node.getRevocations().isRevoked(certificate)) {
                connection.close();
              }
            });
  }
}
