package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.HttpTransport.Probe;
import com.rubicell.client.operator.HttpTransport.Request;
import com.rubicell.client.operator.HttpTransport.Target;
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
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** HTTP access to a cluster's api nodes under one identity. Thread-safe. */
public class ApiClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** A market file may have 200,000 periods, and each takes up to 90 ms on a busy machine. */
  private static final Duration IMPORT_TIMEOUT = Duration.ofHours(6);

  private static final Duration PROBE_INTERVAL = Duration.ofMinutes(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(4);

  private static final Probe REQUEST_PROBE =
      new Probe("/", Duration.ofSeconds(2), Duration.ofSeconds(8));

  /** The changes of which one can undo another. */
  private static final Pattern VERSIONED_PATH =
      Pattern.compile("/v1/(fleet|restrictions|rulesets|market)\\b.*");

  private static final int MAX_VERSION_CONFLICT_COUNT = 100;
  private static final Duration CREDENTIALS_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiClient.class);

  private final List<URI> endpoints;
  private final Duration probeInterval;
  private final HttpTransport transport;

  private final Map<URI, ApiConnection> connections = new HashMap<>();
  private final EpochTracker epochs = new EpochTracker();
  private @Nullable EventLoopGroup eventLoopGroup;
  private volatile Optional<Credentials> credentials;
  private @Nullable Thread credentialsMonitor;
  private volatile int preferredIndex;
  private volatile @Nullable Target preferredTarget;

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
    transport = new HttpTransport(credentials, epochs);
  }

  /**
   * Returns a client that follows the renewals in {@code credentialsDirectory} until it is closed.
   */
  public static ApiClient open(List<URI> endpoints, Path credentialsDirectory) throws IOException {
    var client = new ApiClient(endpoints, Optional.of(Credentials.load(credentialsDirectory)));
    synchronized (client) {
      client.credentialsMonitor =
          Thread.startVirtualThread(() -> client.monitorCredentials(credentialsDirectory));
    }
    return client;
  }

  /** Opens new connections with {@code renewed}. Open requests finish on the old ones. */
  public synchronized void renewCredentials(Credentials renewed) {
    credentials = Optional.of(renewed);
    transport.renewCredentials(renewed);
    connections.values().forEach(connection -> connection.replaceSession(createHttp2Context()));
  }

  private void monitorCredentials(Path directory) {
    String lastFailure = "";
    try {
      while (true) {
        Thread.sleep(CREDENTIALS_CHECK_INTERVAL);
        try {
          Credentials stored = Credentials.load(directory);
          if (!stored.equals(credentials.orElseThrow())) {
            stored.requireRenewalOf(credentials.orElseThrow());
            renewCredentials(stored);
          }
        } catch (IOException | IllegalArgumentException e) {
          if (!e.toString().equals(lastFailure) && !Thread.currentThread().isInterrupted()) {
            lastFailure = e.toString();
            LOGGER.warn("keeping the previous credentials of {}: {}", directory, lastFailure);
          }
        }
      }
    } catch (InterruptedException _) {
      // The client is closed.
    }
  }

  public List<URI> getEndpoints() {
    return endpoints;
  }

  public ApiResponse get(String path) throws IOException {
    return send("GET", path, "", new byte[0]);
  }

  /** One connection decrypts on one thread, so a large download uses several. */
  public ApiResponse get(String path, int connectionIndex) throws IOException {
    return connectionIndex == 0 ? get(path) : send("GET", path, "", new byte[0], connectionIndex);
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
   * interrupted attempt, which the dispatch journal keeps under the import's id.
   */
  public JsonNode importFile(String path, byte[] content) throws IOException {
    String parameter = (path.contains("?") ? "&" : "?") + "import_id=" + UUID.randomUUID();
    return send("POST", path + parameter, "text/csv", content).requireSuccess().parseJson();
  }

  /**
   * Sends an idempotent request to each api node in turn, until one is reachable and does not
   * answer 503.
   *
   * @throws HttpTimeoutException if a node began an answer, but none was complete in time
   */
  public ApiResponse send(String method, String path, String contentType, byte[] body)
      throws IOException {
    return send(method, path, contentType, body, /* connectionIndex= */ 0);
  }

  private ApiResponse send(
      String method, String path, String contentType, byte[] body, int connectionIndex)
      throws IOException {
    Set<String> failures = new LinkedHashSet<>();
    ApiResponse response = null;
    boolean hasBodyTimeout = false;
    var request = createRequest(method, contentType, body, REQUEST_TIMEOUT);
    int firstIndex = preferredIndex;
    List<Target> silentTargets = new ArrayList<>();
    // Behind a load balancer, a new connection may reach another node, so a second pass repeats the
    // request to the silent targets.
    for (int i = 0; i < 2 * endpoints.size(); i++) {
      int index = (firstIndex + i) % endpoints.size();
      boolean isFirstPass = i < endpoints.size();
      if (!isFirstPass && silentTargets.isEmpty()) {
        break;
      }
      for (Target target : listTargets(endpoints.get(index))) {
        if (!isFirstPass && !silentTargets.remove(target)) {
          continue;
        }
        try {
          response =
              sendWithVersion(target.resolve(path).selectConnection(connectionIndex), request);
          if (response.status() != 503) {
            preferredIndex = index;
            preferredTarget = target;
            return response;
          }
        } catch (ExecutionException e) {
          if (isFirstPass && e.getCause() instanceof HttpTransport.SilenceException) {
            silentTargets.add(target);
          }
          hasBodyTimeout |= e.getCause() instanceof TimeoutException;
          failures.add(
              target.uri() + ": " + describeFailure(Objects.requireNonNullElse(e.getCause(), e)));
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted during " + method + " " + path);
        }
      }
    }
    if (response == null) {
      String message =
          "no api node answered " + method + " " + path + ": " + String.join("; ", failures);
      throw hasBodyTimeout ? new HttpTimeoutException(message) : new IOException(message);
    }
    return response;
  }

  private List<Target> listTargets(URI endpoint) {
    return HttpTransport.listTargets(endpoint).stream()
        .sorted(Comparator.comparing(target -> !target.equals(preferredTarget)))
        .toList();
  }

  /**
   * A change names the version that it expects, so it cannot undo a later one once this client has
   * abandoned it. While this client still waits, it repeats a change that another has overtaken.
   */
  private ApiResponse sendWithVersion(Target target, Request request)
      throws ExecutionException, InterruptedException, IOException {
    if (!request.method().equals("POST")
        || !VERSIONED_PATH.matcher(target.uri().getPath()).matches()) {
      return sendWithProbes(target, request);
    }
    for (int conflictCount = 0; ; conflictCount++) {
      ApiResponse version =
          sendWithProbes(
              target.resolve("/v1/change-version"),
              createRequest("GET", "", new byte[0], REQUEST_TIMEOUT));
      if (version.status() != 200) {
        return version;
      }
      var headers = new HashMap<>(request.headers());
      headers.put(ApiHeaders.EXPECTED_VERSION, version.parseJson().path("version").asText());
      ApiResponse response =
          sendWithProbes(target, new Request("POST", headers, request.body(), request.timeout()));
      if (response.status() != 412 || conflictCount == MAX_VERSION_CONFLICT_COUNT) {
        return response;
      }
    }
  }

  private ApiResponse sendWithProbes(Target target, Request request)
      throws ExecutionException, InterruptedException {
    return request.headers().containsValue("text/csv")
        ? transport.send(
            target,
            new Request(request.method(), request.headers(), request.body(), IMPORT_TIMEOUT),
            new Probe("/v1/regions", probeInterval, PROBE_TIMEOUT))
        : transport.send(target, request, REQUEST_PROBE);
  }

  /** Sends one request to one node. */
  public CompletableFuture<ApiResponse> sendAsync(
      URI uri, String method, String contentType, byte[] body, Duration timeout) {
    return transport.sendAsync(
        new Target(uri, Optional.empty()), createRequest(method, contentType, body, timeout));
  }

  private static Request createRequest(
      String method, String contentType, byte[] body, Duration timeout) {
    return new Request(
        method,
        contentType.isEmpty() ? Map.of() : Map.of("Content-Type", contentType),
        body,
        timeout);
  }

  Optional<Credentials> getCredentials() {
    return credentials;
  }

  /** Returns a transport that shares no connection with other requests. The caller closes it. */
  HttpTransport createTransport() {
    return new HttpTransport(credentials, epochs);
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
    if (credentialsMonitor != null) {
      credentialsMonitor.interrupt();
    }
    transport.close();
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
  static String describeFailure(Throwable failure) {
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
