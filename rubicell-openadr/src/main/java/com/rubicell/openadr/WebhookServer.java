package com.rubicell.openadr;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the webhook and the metrics. They have separate ports, because only the first is public.
 */
final class WebhookServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookServer.class);
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setUseDaemonThread(true)
              .setFileSystemOptions(
                  new FileSystemOptions()
                      .setClassPathResolvingEnabled(false)
                      .setFileCachingEnabled(false)));
  private final byte[] authorization;

  WebhookServer(String bearerToken) {
    authorization = ("Bearer " + bearerToken).getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns once the port is open. The certificate and key are read again at each poll interval.
   */
  void serveWebhook(
      AdapterConfiguration configuration,
      InetSocketAddress address,
      Consumer<Model.EventHeader> listener)
      throws IOException {
    var options = new HttpServerOptions().setIdleTimeout(IDLE_TIMEOUT_SECONDS);
    Optional<AdapterConfiguration.TlsFiles> tls = configuration.tlsFiles();
    if (tls.isPresent()) {
      options.setSsl(true).setKeyCertOptions(readKeyPair(tls.get()));
    }
    HttpServer server = listen(address, options, request -> handleRequest(request, listener));
    tls.ifPresent(
        files ->
            vertx.setPeriodic(
                configuration.pollInterval().toMillis(),
                _ -> renewCertificate(server, options, files)));
  }

  void serveMetrics(InetSocketAddress address, Supplier<String> metrics) throws IOException {
    var _ =
        listen(
            address,
            new HttpServerOptions().setIdleTimeout(IDLE_TIMEOUT_SECONDS),
            request -> sendMetrics(request, metrics));
  }

  @Override
  public void close() {
    vertx.close();
  }

  private HttpServer listen(
      InetSocketAddress address, HttpServerOptions options, Handler<HttpServerRequest> handler)
      throws IOException {
    try {
      return vertx
          .createHttpServer(options)
          .requestHandler(handler)
          .listen(address.getPort(), address.getHostString())
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getCause(), e);
    }
  }

  private static KeyCertOptions readKeyPair(AdapterConfiguration.TlsFiles files)
      throws IOException {
    return new PemKeyCertOptions()
        .setCertValue(Buffer.buffer(Files.readAllBytes(files.certificateFile())))
        .setKeyValue(Buffer.buffer(Files.readAllBytes(files.keyFile())));
  }

  private static void renewCertificate(
      HttpServer server, HttpServerOptions options, AdapterConfiguration.TlsFiles files) {
    Consumer<Throwable> failureLogger =
        cause ->
            LOG.warn(
                "keeping the former certificate, because {} is invalid: {}",
                files,
                cause.toString());
    try {
      server
          .updateSSLOptions(options.getSslOptions().copy().setKeyCertOptions(readKeyPair(files)))
          .onFailure(failureLogger::accept);
    } catch (IOException e) {
      failureLogger.accept(e);
    }
  }

  private void handleRequest(HttpServerRequest request, Consumer<Model.EventHeader> listener) {
    String credentials = Objects.requireNonNullElse(request.getHeader("Authorization"), "");
    if (request.method().equals(HttpMethod.GET) && request.getParam("echo") != null) {
      sendResponse(request, 200, request.getParam("echo"));
    } else if (!MessageDigest.isEqual(
        authorization, credentials.getBytes(StandardCharsets.UTF_8))) {
      sendResponse(request, 401, "the request needs the subscription's bearer token\n");
    } else {
      Buffer body = Buffer.buffer();
      request
          .handler(
              chunk -> {
                if (body.length() <= MAX_BODY_BYTES) {
                  body.appendBuffer(chunk);
                }
              })
          .endHandler(_ -> handleNotification(request, body, listener));
    }
  }

  private static void handleNotification(
      HttpServerRequest request, Buffer body, Consumer<Model.EventHeader> listener) {
    try {
      byte[] bytes = body.getBytes(0, Math.min(body.length(), MAX_BODY_BYTES));
      Optional.ofNullable(Model.MAPPER.readValue(bytes, Model.Notification.class))
          .map(Model.Notification::object)
          .ifPresent(listener);
      sendResponse(request, 200, "");
    } catch (IOException _) {
      sendResponse(request, 400, "the body must be a notification of at most 1 MiB\n");
    }
  }

  /** A scrape of hundreds of targets would delay the notifications. */
  private void sendMetrics(HttpServerRequest request, Supplier<String> metrics) {
    vertx.executeBlocking(metrics::get).onSuccess(text -> sendResponse(request, 200, text));
  }

  private static void sendResponse(HttpServerRequest request, int status, String text) {
    request
        .response()
        .setStatusCode(status)
        .putHeader("Content-Type", "text/plain; charset=utf-8")
        .putHeader("X-Content-Type-Options", "nosniff")
        .end(text);
  }
}
