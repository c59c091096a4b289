package com.rubicell.client.operator;

import com.rubicell.security.Credentials;
import com.rubicell.transport.ApiHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;

/**
 * Single requests over the JDK's client. By itself, that uses only the first address of a name, and
 * keeps an HTTP/2 connection that no longer answers. Thread-safe.
 */
final class HttpTransport {
  /**
   * One address of an api node.
   *
   * @param serverName its host name, if {@code uri} lacks it
   * @param connectionIndex selects one of several connections, each with its own thread
   */
  record Target(URI uri, Optional<String> serverName, int connectionIndex) {
    Target(URI uri, Optional<String> serverName) {
      this(uri, serverName, 0);
    }

    Target resolve(String path) {
      return new Target(uri.resolve(path), serverName, connectionIndex);
    }

    Target selectConnection(int index) {
      return new Target(uri, serverName, index);
    }

    private ClientKey getClientKey() {
      return new ClientKey(serverName, connectionIndex);
    }
  }

  private record ClientKey(Optional<String> serverName, int connectionIndex) {}

  record Request(String method, Map<String, String> headers, byte[] body, Duration timeout) {}

  /** A HEAD request for {@code path} that is sent while an answer is awaited. */
  record Probe(String path, Duration interval, Duration timeout) {}

  /** The connection stopped answering, and the next request opens another. */
  static final class SilenceException extends IOException {
    private static final long serialVersionUID = 1;

    SilenceException(Throwable cause) {
      super("stopped answering during the request", cause);
    }
  }

  /** Collects a body with one copy, and calls {@code listener} for each part of it. */
  private record ObservedBody(BodySubscriber<byte[]> delegate, Runnable listener)
      implements BodySubscriber<byte[]> {
    ObservedBody(Runnable listener) {
      this(HttpResponse.BodySubscribers.ofByteArray(), listener);
    }

    @Override
    public CompletionStage<byte[]> getBody() {
      return delegate.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      delegate.onSubscribe(subscription);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
      listener.run();
      delegate.onNext(buffers);
    }

    @Override
    public void onError(Throwable cause) {
      delegate.onError(cause);
    }

    @Override
    public void onComplete() {
      listener.run();
      delegate.onComplete();
    }
  }

  private final EpochTracker epochs;
  private final Map<ClientKey, HttpClient> clients = new HashMap<>();
  private final Map<String, Long> lastReceiveNanosByAuthority = new ConcurrentHashMap<>();

  /** One element for each call of {@link #send} in progress, whose probes need its client. */
  private final List<HttpClient> busyClients = new ArrayList<>();

  private Optional<Credentials> credentials;
  private boolean isClosed;

  HttpTransport(Optional<Credentials> credentials, EpochTracker epochs) {
    this.credentials = credentials;
    this.epochs = epochs;
  }

  /** Returns {@code endpoint}, and then a target for each further address of its name. */
  static List<Target> listTargets(URI endpoint) {
    List<Target> targets = new ArrayList<>(List.of(new Target(endpoint, Optional.empty())));
    try {
      InetAddress[] addresses = InetAddress.getAllByName(endpoint.getHost());
      for (int i = 1; i < addresses.length; i++) {
        String host = addresses[i].getHostAddress();
        var uri = new URI(endpoint.getScheme(), null, host, endpoint.getPort(), "/", null, null);
        targets.add(new Target(uri, Optional.of(endpoint.getHost())));
      }
    } catch (UnknownHostException | URISyntaxException _) {
      // The request to the first target reports an unknown host.
    }
    return targets;
  }

  CompletableFuture<ApiResponse> sendAsync(Target target, Request request) {
    return sendAsync(getClient(target), target.uri(), request);
  }

  /**
   * Waits for the answer while the node answers probes or sends anything else. Over HTTP/2 the
   * probes share the connection, so the node does not close it as idle.
   */
  ApiResponse send(Target target, Request request, Probe probe)
      throws ExecutionException, InterruptedException {
    HttpClient client = acquireClient(target);
    try {
      return awaitResponse(client, target, request, probe);
    } finally {
      releaseClient(client);
    }
  }

  private ApiResponse awaitResponse(HttpClient client, Target target, Request request, Probe probe)
      throws ExecutionException, InterruptedException {
    CompletableFuture<ApiResponse> response = sendAsync(client, target.uri(), request);
    try {
      while (true) {
        try {
          return response.get(probe.interval().toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          long startNanos = System.nanoTime();
          CompletableFuture<ApiResponse> answer =
              sendAsync(
                  client,
                  target.uri().resolve(probe.path()),
                  new Request("HEAD", Map.of(), new byte[0], probe.timeout()));
          CompletableFuture.anyOf(response, answer).handle((_, _) -> true).get();
          if (!response.isDone()
              && answer.isCompletedExceptionally()
              && !hasReceivedSince(target, startNanos)) {
            discardClient(target, client);
            throw new ExecutionException(new SilenceException(answer.exceptionNow()));
          }
        }
      }
    } finally {
      response.cancel(true);
    }
  }

  /** Starts a GET whose body is read as it arrives, on a connection that has not been used. */
  HttpResponse<InputStream> openStream(Target target, Duration timeout)
      throws IOException, InterruptedException {
    discardClient(target, getClient(target));
    return getClient(target)
        .send(
            HttpRequest.newBuilder(target.uri()).timeout(timeout).build(),
            HttpResponse.BodyHandlers.ofInputStream());
  }

  synchronized void close() {
    isClosed = true;
    clients.values().forEach(HttpClient::shutdownNow);
    busyClients.forEach(HttpClient::shutdownNow);
  }

  /** On a slow link, the answer to a probe waits behind the bodies of other answers. */
  private boolean hasReceivedSince(Target target, long startNanos) {
    return lastReceiveNanosByAuthority.getOrDefault(target.uri().getAuthority(), startNanos)
            - startNanos
        > 0;
  }

  private CompletableFuture<ApiResponse> sendAsync(HttpClient client, URI uri, Request request) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(uri)
            .timeout(request.timeout())
            .method(
                request.method(),
                request.body().length == 0
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(request.body()));
    request.headers().forEach(builder::header);
    return client
        .sendAsync(
            builder.build(),
            _ ->
                new ObservedBody(
                    () -> lastReceiveNanosByAuthority.put(uri.getAuthority(), System.nanoTime())))
        .thenApply(
            response ->
                epochs.checkEpoch(
                    new ApiResponse(response.statusCode(), response.body()),
                    response.headers().firstValue(ApiHeaders.EPOCH).orElse(null)))
        // The request's own timeout ends when the response headers arrive.
        .orTimeout(2 * request.timeout().toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns false if {@code renewed} are already in use. Open requests still finish. */
  synchronized boolean renewCredentials(Credentials renewed) {
    if (credentials.equals(Optional.of(renewed))) {
      return false;
    }
    credentials = Optional.of(renewed);
    clients.values().stream()
        .filter(client -> !busyClients.contains(client))
        .forEach(HttpClient::shutdown);
    clients.clear();
    return true;
  }

  private synchronized HttpClient acquireClient(Target target) {
    busyClients.add(getClient(target));
    return busyClients.getLast();
  }

  private synchronized void releaseClient(HttpClient client) {
    busyClients.remove(client);
    if (!busyClients.contains(client) && !clients.containsValue(client)) {
      client.shutdown();
    }
  }

  private synchronized HttpClient getClient(Target target) {
    HttpClient client =
        clients.computeIfAbsent(target.getClientKey(), key -> createClient(key.serverName()));
    if (isClosed) {
      client.shutdownNow();
    }
    return client;
  }

  /** The JDK's client cannot close one connection. Its other requests may still finish. */
  private synchronized void discardClient(Target target, HttpClient client) {
    clients.remove(target.getClientKey(), client);
    client.shutdown();
  }

  private HttpClient createClient(Optional<String> serverName) {
    HttpClient.Builder builder = HttpClient.newBuilder().connectTimeout(Duration.ofSeconds(5));
    credentials.ifPresent(present -> builder.sslContext(present.createJdkContext()));
    serverName.ifPresent(
        name -> {
          // The server's certificate is then checked against this name.
          var parameters = new SSLParameters();
          parameters.setServerNames(List.of(new SNIHostName(name.replaceFirst("\\.$", ""))));
          builder.sslParameters(parameters);
        });
    // Decoding responses on the selector thread saves thread switches. Callers' callbacks still run
    // in the common pool.
    return builder.executor(Runnable::run).build();
  }
}
