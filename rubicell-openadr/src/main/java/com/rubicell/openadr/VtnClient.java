package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.oauth2.sdk.AccessTokenResponse;
import com.nimbusds.oauth2.sdk.ClientCredentialsGrant;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.token.AccessToken;
import com.nimbusds.oauth2.sdk.util.JSONObjectUtils;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** HTTP access to an OpenADR server with OAuth client credentials. Thread-safe. */
final class VtnClient implements AutoCloseable {
  private static final int PAGE_SIZE = 50;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long MAX_RETRY_DELAY_SECONDS = 300;
  private static final long DEFAULT_TOKEN_SECONDS = 3600;

  private final AdapterConfiguration configuration;
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private final Semaphore requestPermits = new Semaphore(16, true);
  private volatile long resumeNanos = System.nanoTime();
  private String authorization = "";
  private long tokenExpiryNanos = System.nanoTime();
  private volatile long tokenIssueNanos = System.nanoTime();

  /** A server may return fewer objects than {@code limit}, so only a shorter page is the last. */
  private final Map<String, Integer> largestPageSizeByPath = new ConcurrentHashMap<>();

  /** The server answered with a status other than success. */
  static final class RejectionException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;

    private RejectionException(int status, String message) {
      super(message);
      this.status = status;
    }

    int getStatus() {
      return status;
    }
  }

  VtnClient(AdapterConfiguration configuration) {
    this.configuration = configuration;
  }

  /**
   * Returns all objects of a collection. Pages overlap by one object, which reveals a concurrent
   * change of the offsets. That could hide an event, whose bookings would then be cancelled.
   */
  List<JsonNode> listObjects(String path, Map<String, String> filters)
      throws IOException, InterruptedException {
    String query = path + "?" + encodeForm(filters) + "&limit=" + PAGE_SIZE + "&skip=";
    List<JsonNode> objects = new ArrayList<>();
    for (int restartCount = 0; restartCount < MAX_ATTEMPT_COUNT; ) {
      boolean isFirstPage = objects.isEmpty();
      JsonNode page = send("GET", query + Math.max(0, objects.size() - 1), null);
      if (!page.isArray()) {
        throw new IOException(
            "GET " + path + " must return an array, but returned " + page.getNodeType());
      }
      if (!objects.isEmpty() && !objects.removeLast().path("id").equals(page.path(0).path("id"))) {
        objects.clear();
        restartCount++;
        continue;
      }
      page.forEach(objects::add);
      if (page.size() <= (isFirstPage ? 0 : 1)
          || page.size() < largestPageSizeByPath.merge(path, page.size(), Math::max)) {
        Set<JsonNode> ids = new HashSet<>();
        objects.removeIf(object -> !ids.add(object.path("id")));
        return objects;
      }
    }
    throw new IOException(
        "the pages of GET " + path + " changed during " + MAX_ATTEMPT_COUNT + " attempts");
  }

  /** Sends a request, and returns the body of its success. Deleting an absent object succeeds. */
  JsonNode send(String method, String path, @Nullable Record body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(configuration.serverUrl() + path))
            .header("Content-Type", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(Model.MAPPER.writeValueAsString(body)));
    String usedHeader = obtainAuthorization("");
    HttpResponse<String> response = sendWithBackoff(request.setHeader("Authorization", usedHeader));
    // Some servers answer 403 to a token that they no longer accept, but a new one may not help.
    if (response.statusCode() == 401
        || (response.statusCode() == 403
            && System.nanoTime() - tokenIssueNanos > configuration.pollInterval().toNanos())) {
      response =
          sendWithBackoff(request.setHeader("Authorization", obtainAuthorization(usedHeader)));
    }
    return method.equals("DELETE") && response.statusCode() == 404
        ? Model.MAPPER.missingNode()
        : parseSuccess(response);
  }

  static String getObjectPath(String collectionPath, String id) {
    return collectionPath + "/" + URLEncoder.encode(id, StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  /** Returns the header with a token that has not expired, and differs from a rejected one. */
  private synchronized String obtainAuthorization(String rejectedHeader)
      throws IOException, InterruptedException {
    if (authorization.equals(rejectedHeader) || System.nanoTime() - tokenExpiryNanos >= 0) {
      AccessToken token = requestToken();
      authorization = token.toAuthorizationHeader();
      long lifetimeSeconds = token.getLifetime() > 0 ? token.getLifetime() : DEFAULT_TOKEN_SECONDS;
      tokenIssueNanos = System.nanoTime();
      tokenExpiryNanos = tokenIssueNanos + TimeUnit.SECONDS.toNanos(lifetimeSeconds) / 10 * 9;
    }
    return authorization;
  }

  private AccessToken requestToken() throws IOException, InterruptedException {
    JsonNode server =
        parseSuccess(
            sendWithBackoff(
                HttpRequest.newBuilder(URI.create(configuration.serverUrl() + "/auth/server"))));
    URI url =
        AdapterConfiguration.parseUrl(
            "tokenURL", Model.bind(server, Model.AuthServer.class).tokenURL());
    HTTPRequest request =
        new TokenRequest.Builder(
                url,
                new ClientSecretPost(
                    new ClientID(configuration.clientId()),
                    new Secret(configuration.readClientSecret())),
                new ClientCredentialsGrant())
            .build()
            .toHTTPRequest();
    // The library's own sender would not obey a 429.
    HttpResponse<String> answer =
        sendWithBackoff(
            HttpRequest.newBuilder(url)
                .header("Content-Type", request.getEntityContentType().getType())
                .POST(HttpRequest.BodyPublishers.ofString(request.getBody())));
    var _ = parseSuccess(answer);
    try {
      return AccessTokenResponse.parse(JSONObjectUtils.parse(answer.body()))
          .getTokens()
          .getAccessToken();
    } catch (ParseException e) {
      throw new IOException("POST " + url + " returned no valid token: " + e.getMessage(), e);
    }
  }

  /** A 429 pauses all requests, because the server's limit applies to the client. */
  private HttpResponse<String> sendWithBackoff(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    requestPermits.acquire();
    try {
      for (int attemptCount = 1; ; attemptCount++) {
        TimeUnit.NANOSECONDS.sleep(resumeNanos - System.nanoTime());
        HttpResponse<String> response = sendOnce(request.build());
        if (response.statusCode() != 429 || attemptCount == MAX_ATTEMPT_COUNT) {
          return response;
        }
        long delaySeconds = findRetryDelaySeconds(response.headers()).orElse(1L << attemptCount);
        resumeNanos =
            System.nanoTime()
                + TimeUnit.SECONDS.toNanos(Math.min(delaySeconds, MAX_RETRY_DELAY_SECONDS));
      }
    } finally {
      requestPermits.release();
    }
  }

  /** A date counts from the server's own {@code Date}. */
  static Optional<Long> findRetryDelaySeconds(HttpHeaders headers) {
    String text = headers.firstValue("Retry-After").orElse("");
    if (text.matches("\\d{1,9}")) {
      return Optional.of(Long.valueOf(text));
    }
    try {
      Instant now = headers.firstValue("Date").map(VtnClient::parseDate).orElseGet(Instant::now);
      return Optional.of(Math.max(1, Duration.between(now, parseDate(text)).toSeconds()));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  private static Instant parseDate(String text) {
    return DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from);
  }

  /** The request's own timeout would not cover the response's body. */
  private HttpResponse<String> sendOnce(HttpRequest request)
      throws IOException, InterruptedException {
    var response = httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    try {
      return response.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(
          request.method()
              + " "
              + request.uri()
              + " got no answer: "
              + Objects.requireNonNullElse(e.getCause(), e),
          e);
    } finally {
      response.cancel(true);
    }
  }

  private static JsonNode parseSuccess(HttpResponse<String> response) throws IOException {
    if (response.statusCode() / 100 != 2) {
      String body = response.body().replaceAll("\\s+", " ");
      throw new RejectionException(
          response.statusCode(),
          response.request().method()
              + " "
              + response.uri()
              + " returned HTTP "
              + response.statusCode()
              + ": "
              + body.substring(0, Math.min(body.length(), 300)));
    }
    return Model.MAPPER.readTree(response.body());
  }

  private static String encodeForm(Map<String, String> parameters) {
    return parameters.entrySet().stream()
        .map(
            entry ->
                entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), StandardCharsets.UTF_8))
        .collect(Collectors.joining("&"));
  }
}
