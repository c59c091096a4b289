package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.security.Credentials;
import com.rubicell.transport.ApiHeaders;
import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** HTTP access to a cluster's api nodes under one identity. Thread-safe. */
public class ApiClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** A market file may have 200,000 periods, and each takes up to 90 ms on a busy machine. */
  private static final Duration IMPORT_TIMEOUT = Duration.ofHours(6);

  private static final Duration PROBE_INTERVAL = Duration.ofMinutes(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(4);

  private final List<URI> endpoints;
  private final Duration probeInterval;
  private final HttpClient httpClient;
  private final Optional<Credentials> credentials;
  private final Map<URI, ApiConnection> connections = new HashMap<>();
  private final EpochTracker epochs = new EpochTracker();
  private @Nullable EventLoopGroup eventLoopGroup;
  private volatile int preferredIndex;

  /** {@code credentials} is empty only for a plaintext loopback cluster. */
  public ApiClient(List<URI> endpoints, Optional<Credentials> credentials) {
    this(endpoints, credentials, PROBE_INTERVAL);
  }

  ApiClient(List<URI> endpoints, Optional<Credentials> credentials, Duration probeInterval) {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("endpoints must name at least one api node");
    }
    for (URI endpoint : endpoints) {
      if (endpoint.getHost() == null || endpoint.getPort() > 65_535) {
        throw new IllegalArgumentException(
            "the URL of an api node needs a valid host name and a port of at most 65535, but was "
                + endpoint);
      }
    }
    this.endpoints = List.copyOf(endpoints);
    this.credentials = credentials;
    this.probeInterval = probeInterval;
    HttpClient.Builder builder = HttpClient.newBuilder().connectTimeout(Duration.ofSeconds(5));
    credentials.ifPresent(present -> builder.sslContext(present.createJdkContext()));
    // Decoding responses on the selector thread saves thread switches. Callers' callbacks still run
    // in the common pool.
    builder.executor(Runnable::run);
    this.httpClient = builder.build();
  }

  public List<URI> getEndpoints() {
    return endpoints;
  }

  public ApiResponse get(String path) throws IOException {
    return send("GET", path, "", new byte[0]);
  }

  /** Returns the body of a successful GET. */
  public JsonNode getJson(String path) throws IOException {
    return get(path).requireSuccess().parseJson();
  }

  /** Returns the body of a successful POST. */
  public JsonNode postJson(String path, JsonNode body) throws IOException {
    return send("POST", path, "application/json", body.toString().getBytes(StandardCharsets.UTF_8))
        .requireSuccess()
        .parseJson();
  }

  /**
   * Returns the answer to the import of a fleet or market file. It includes the changes of an
   * interrupted attempt, unless its {@code warnings} say otherwise.
   */
  public JsonNode importFile(String path, byte[] content) throws IOException {
    return new FileImport(this, path, content).importFile();
  }

  /**
   * Sends an idempotent request to each api node in turn, until one is reachable and does not
   * answer 503.
   *
   * @throws HttpTimeoutException if a node began an answer, but none was complete in time
   */
  public ApiResponse send(String method, String path, String contentType, byte[] body)
      throws IOException {
    return sendToAnyNode(method, path, contentType, body, _ -> {});
  }

  /**
   * {@code interruptionListener} receives each node whose failed attempt may have had an effect.
   */
  ApiResponse sendToAnyNode(
      String method,
      String path,
      String contentType,
      byte[] body,
      Consumer<URI> interruptionListener)
      throws IOException {
    List<String> failures = new ArrayList<>();
    ApiResponse response = null;
    boolean hasBodyTimeout = false;
    int firstIndex = preferredIndex;
    for (int i = 0; i < endpoints.size(); i++) {
      int index = (firstIndex + i) % endpoints.size();
      try {
        URI uri = endpoints.get(index).resolve(path);
        response =
            contentType.equals("text/csv")
                ? sendFile(uri, method, body)
                : sendAsync(uri, method, contentType, body, REQUEST_TIMEOUT).get();
        if (response.status() != 503) {
          preferredIndex = index;
          break;
        }
        interruptionListener.accept(endpoints.get(index));
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof ConnectException
            || e.getCause() instanceof HttpConnectTimeoutException)) {
          interruptionListener.accept(endpoints.get(index));
        }
        hasBodyTimeout |= e.getCause() instanceof TimeoutException;
        failures.add(
            endpoints.get(index)
                + ": "
                + describeFailure(Objects.requireNonNullElse(e.getCause(), e)));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted during " + method + " " + path);
      }
    }
    if (response == null) {
      String message =
          "no api node answered " + method + " " + path + ": " + String.join("; ", failures);
      throw hasBodyTimeout ? new HttpTimeoutException(message) : new IOException(message);
    }
    return response;
  }

  /**
   * Waits for the answer while the node answers probes. Over HTTP/2 these share the connection, so
   * the node does not close it as idle.
   */
  private ApiResponse sendFile(URI uri, String method, byte[] body)
      throws ExecutionException, InterruptedException {
    CompletableFuture<ApiResponse> response =
        sendAsync(uri, method, "text/csv", body, IMPORT_TIMEOUT);
    try {
      while (true) {
        try {
          return response.get(probeInterval.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          CompletableFuture<ApiResponse> probe =
              sendAsync(uri.resolve("/v1/regions"), "HEAD", "", new byte[0], PROBE_TIMEOUT)
                  .exceptionallyCompose(
                      failure ->
                          CompletableFuture.failedFuture(
                              new IOException("stopped answering during the import", failure)));
          CompletableFuture.anyOf(response, probe).get();
        }
      }
    } finally {
      response.cancel(true);
    }
  }

  /** Sends one request to one node. */
  public CompletableFuture<ApiResponse> sendAsync(
      URI uri, String method, String contentType, byte[] body, Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .timeout(timeout)
            .method(
                method,
                body.length == 0
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(body));
    if (!contentType.isEmpty()) {
      request.header("Content-Type", contentType);
    }
    return httpClient
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(
            response ->
                epochs.checkEpoch(
                    new ApiResponse(response.statusCode(), response.body()),
                    response.headers().firstValue(ApiHeaders.EPOCH).orElse(null)))
        // The request's own timeout ends when the response headers arrive.
        .orTimeout(2 * timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the persistent connection to {@code uri}, which ends when this client is closed. */
  synchronized ApiConnection getConnection(URI uri) {
    return connections.computeIfAbsent(uri, this::createConnection);
  }

  private ApiConnection createConnection(URI uri) {
    if (eventLoopGroup == null) {
      eventLoopGroup = NettyTransport.createEventLoopGroup("operator", 1);
    }
    Optional<SslContext> tlsContext =
        uri.getScheme().equalsIgnoreCase("https")
            ? Optional.of(createHttp2Context())
            : Optional.empty();
    return new ApiConnection(eventLoopGroup.next(), uri, tlsContext, epochs);
  }

  @Override
  public synchronized void close() {
    httpClient.shutdownNow();
    if (eventLoopGroup != null) {
      var _ = eventLoopGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private SslContext createHttp2Context() {
    try {
      return credentials
          .map(Credentials::createClientBuilder)
          .orElseGet(SslContextBuilder::forClient)
          .applicationProtocolConfig(
              new ApplicationProtocolConfig(
                  ApplicationProtocolConfig.Protocol.ALPN,
                  ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                  ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                  ApplicationProtocolNames.HTTP_2))
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot create a TLS context for " + endpoints, e);
    }
  }

  /** The JDK's client reports a refused connection and an unknown host without a message. */
  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case ConnectException _ ->
          "cannot connect; check the host and port, and that the node is running";
      case SSLException _ ->
          "TLS failed; check that the credentials are current and from this cluster ("
              + failure.getMessage()
              + ")";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
