package com.rubicell.api;

import com.rubicell.security.Credentials;
import com.rubicell.security.Pem;
import com.rubicell.security.TlsProvider;
import com.rubicell.transport.NodeContext;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.TCPSSLOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Creates the HTTP/1.1 and HTTP/2 listeners of an api node. */
public final class HttpListeners {
  /** With the default of 64 KiB, a fleet file of 180,000 rows needs over 100 round trips. */
  private static final int STREAM_WINDOW_BYTES = 1 << 20;

  private HttpListeners() {}

  /** Returns a Vert.x instance with one HTTP thread. */
  public static Vertx createVertx() {
    return Vertx.vertx(
        new VertxOptions()
            .setEventLoopPoolSize(1)
            .setWorkerPoolSize(2)
            .setPreferNativeTransport(true)
            .setUseDaemonThread(true)
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false)));
  }

  /** Returns once the port is open. The node's shutdown closes it, and {@code vertx} too. */
  public static void startListener(
      NodeContext node,
      Vertx vertx,
      InetSocketAddress address,
      Function<Optional<Credentials>, HttpServerOptions> optionsFactory,
      Handler<HttpConnection> connectionHandler,
      Handler<HttpServerRequest> requestHandler)
      throws IOException, InterruptedException {
    HttpServer server =
        createServer(
                vertx, optionsFactory.apply(node.getTlsProvider().map(TlsProvider::getCredentials)))
            .connectionHandler(connectionHandler)
            .requestHandler(requestHandler);
    node.getTlsProvider()
        .ifPresent(
            tls ->
                tls.addRenewalListener(
                    credentials ->
                        server.updateSSLOptions(
                            optionsFactory.apply(Optional.of(credentials)).getSslOptions())));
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
  }

  static HttpServer createServer(Vertx vertx, HttpServerOptions options) {
    return vertx
        .createHttpServer(options)
        .invalidRequestHandler(HttpListeners::refuseUndecodableRequest);
  }

  private static void refuseUndecodableRequest(HttpServerRequest request) {
    ApiException problem =
        switch (request.decoderResult().cause()) {
          case TooLongHttpLineException _ ->
              new ApiException(
                  414,
                  "invalid",
                  "the request line exceeds the limit of "
                      + HttpServerOptions.DEFAULT_MAX_INITIAL_LINE_LENGTH
                      + " bytes");
          case TooLongHttpHeaderException _ ->
              new ApiException(
                  431,
                  "invalid",
                  "the headers exceed the limit of "
                      + HttpServerOptions.DEFAULT_MAX_HEADER_SIZE
                      + " bytes");
          default -> ApiException.createInvalid("the request line or a header is malformed");
        };
    request
        .response()
        .setStatusCode(problem.getStatus())
        .putHeader("content-type", "application/problem+json")
        .putHeader("connection", "close")
        .end(problem.toProblem() + "\n")
        .onComplete(_ -> request.connection().close());
  }

  public static HttpServerOptions createOptions(
      Optional<Credentials> optionalCredentials, ClientAuth clientAuth) {
    var options =
        new HttpServerOptions()
            .setIdleTimeout(300)
            .setHttp2ConnectionWindowSize(2 * STREAM_WINDOW_BYTES)
            .setInitialSettings(
                new Http2Settings()
                    .setMaxConcurrentStreams(4096)
                    .setInitialWindowSize(STREAM_WINDOW_BYTES));
    optionalCredentials.ifPresent(
        credentials -> configureTls(options.setClientAuth(clientAuth), credentials));
    return options;
  }

  /** Makes a server or a client present {@code credentials} and trust their authority. */
  static void configureTls(TCPSSLOptions options, Credentials credentials) {
    options
        .setSsl(true)
        .setUseAlpn(true)
        .setSslEngineOptions(new OpenSSLEngineOptions().setUseWorkerThread(true))
        .setTrustOptions(
            new PemTrustOptions()
                .addCertValue(
                    Buffer.buffer(Pem.formatCertificates(credentials.authorityCertificates()))))
        .setKeyCertOptions(
            new PemKeyCertOptions()
                .setCertValue(Buffer.buffer(Pem.formatCertificate(credentials.certificate())))
                .setKeyValue(Buffer.buffer(Pem.formatPrivateKey(credentials.privateKey()))));
  }
}
