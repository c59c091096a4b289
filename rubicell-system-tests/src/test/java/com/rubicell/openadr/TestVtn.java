package com.rubicell.openadr;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/**
 * An OpenADR 3.1 server in memory, which checks each request against the {@link Contract} if it has
 * that.
 */
public final class TestVtn implements AutoCloseable {
  public static final String CLIENT_SECRET = "s3cret&=";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Optional<Contract> contract = Contract.findContract();
  private final List<String> violations = new ArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpClient httpClient;
  private final Map<String, Map<String, ObjectNode>> collections = new HashMap<>();
  private int tokenNumber;
  private int objectCount;
  private int throttledCount;
  private final Map<String, Runnable> listingListenerByTarget = new LinkedHashMap<>();
  private Runnable pageListener = () -> {};

  // These imitate real servers' behaviour.
  volatile int maxPageSize = 50;
  volatile int copyCount = 1;
  volatile int invalidTokenStatus = 401;
  volatile String rejectedEventId = "";

  private record Answer(int status, Object body) {}

  public TestVtn() throws IOException, NoSuchAlgorithmException {
    this(SSLContext.getDefault());
  }

  /** {@code webhookContext} must trust the subscribers' certificates. */
  public TestVtn(SSLContext webhookContext) throws IOException {
    httpClient = HttpClient.newBuilder().sslContext(webhookContext).build();
    server.createContext("/", this::handleRequest);
    server.start();
    putProgram("p", "{'programName': 'flexibility'}");
  }

  /** Writes a configuration for this server, followed by {@code text}, and returns its path. */
  public Path writeConfiguration(Path file, String text) throws IOException {
    Files.writeString(file.resolveSibling("secret"), CLIENT_SECRET + "\n");
    return Files.writeString(
        file,
        "server_url = '"
            + getUrl()
            + "'\nclient_name = 'fleet'\nclient_id = 'fleet'\nclient_secret_file = 'secret'\n"
            + text);
  }

  /** Creates or replaces an event, whose JSON may use single quotes, and calls the webhooks. */
  public synchronized void putEvent(String id, String json) throws IOException {
    var event = (ObjectNode) MAPPER.readTree(json.replace('\'', '"'));
    storeObject("events", id, event.put("objectType", "EVENT"));
    notifySubscribers(event);
  }

  public synchronized void putProgram(String id, String json) throws IOException {
    storeObject("programs", id, (ObjectNode) MAPPER.readTree(json.replace('\'', '"')));
  }

  public synchronized void deleteProgram(String id) {
    getCollection("programs").remove(id);
  }

  public synchronized void deleteEvent(String id) {
    notifySubscribers(Objects.requireNonNull(getCollection("events").remove(id)));
  }

  public synchronized List<ObjectNode> listObjects(String collection) {
    return List.copyOf(getCollection(collection).values());
  }

  public boolean hasContract() {
    return contract.isPresent();
  }

  /** Skips the calling test without the contract. It covers the requests so far, and the events. */
  public synchronized void assertContractIsKept() {
    assumeTrue(contract.isPresent(), "shared/data/openadr-3.1 is absent");
    listObjects("events")
        .forEach(event -> violations.addAll(contract.orElseThrow().checkObject("event", event)));
    assertEquals(List.of(), violations);
  }

  public synchronized void expireTokens() {
    tokenNumber++;
  }

  /** Answers the next {@code requestCount} requests with 429. */
  public synchronized void throttleRequests(int requestCount) {
    throttledCount = requestCount;
  }

  /** Runs {@code action} once, when the next request for the target's events has arrived. */
  public synchronized void runBeforeNextListing(String target, Runnable action) {
    listingListenerByTarget.put(target, action);
  }

  synchronized void runAfterNextPage(Runnable action) {
    pageListener = action;
  }

  @Override
  public void close() {
    server.stop(0);
    httpClient.shutdownNow();
  }

  private String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private Map<String, ObjectNode> getCollection(String name) {
    return collections.computeIfAbsent(name, _ -> new LinkedHashMap<>());
  }

  private void storeObject(String collection, String id, ObjectNode object) {
    String time = Instant.now().toString();
    ObjectNode previous = getCollection(collection).put(id, object);
    object
        .put("id", id)
        .put("modificationDateTime", time)
        .put(
            "createdDateTime", previous == null ? time : previous.path("createdDateTime").asText());
  }

  private void notifySubscribers(ObjectNode event) {
    for (ObjectNode subscription : listObjects("subscriptions")) {
      JsonNode operation = subscription.at("/objectOperations/0");
      var _ =
          httpClient.sendAsync(
              HttpRequest.newBuilder(URI.create(operation.path("callbackUrl").asText()))
                  .header("Authorization", "Bearer " + operation.path("bearerToken").asText())
                  .POST(
                      HttpRequest.BodyPublishers.ofString(
                          "{\"objectType\":\"EVENT\",\"object\":" + event + "}"))
                  .build(),
              HttpResponse.BodyHandlers.discarding());
    }
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Answer answer =
          computeAnswer(
              exchange,
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
      byte[] body = MAPPER.writeValueAsBytes(answer.body());
      exchange.getResponseHeaders().set("Retry-After", "1");
      exchange.sendResponseHeaders(answer.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Answer computeAnswer(HttpExchange exchange, String body) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (path.equals("/events")) {
      Optional.ofNullable(
              listingListenerByTarget.remove(
                  parseForm(exchange.getRequestURI().getRawQuery()).get("targets")))
          .ifPresent(Runnable::run);
    }
    if (throttledCount > 0) {
      throttledCount--;
      return new Answer(429, "too many requests");
    }
    if (path.equals("/auth/server")) {
      return new Answer(200, Map.of("tokenURL", getUrl() + "/auth/token"));
    }
    if (path.equals("/auth/token")) {
      return parseForm(body)
              .equals(
                  Map.of(
                      "grant_type",
                      "client_credentials",
                      "client_id",
                      "fleet",
                      "client_secret",
                      CLIENT_SECRET))
          ? new Answer(
              200,
              Map.of("access_token", "t" + tokenNumber, "token_type", "Bearer", "expires_in", 3600))
          : new Answer(401, "invalid_client");
    }
    if (!("Bearer t" + tokenNumber)
        .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      return new Answer(invalidTokenStatus, "invalid token");
    }
    List<String> errors =
        contract.isEmpty()
            ? List.of()
            : contract
                .get()
                .checkRequest(
                    exchange.getRequestMethod(),
                    path,
                    parseForm(
                        Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "")),
                    MAPPER.readTree(body));
    if (!errors.isEmpty()) {
      violations.addAll(errors);
      return new Answer(400, errors);
    }
    String[] parts = path.split("/", -1);
    return switch (exchange.getRequestMethod()) {
      case "GET" ->
          parts.length == 2
              ? listPage(parts[1], parseForm(exchange.getRequestURI().getRawQuery()))
              : Optional.ofNullable(getCollection(parts[1]).get(parts[2]))
                  .map(object -> new Answer(200, object))
                  .orElse(new Answer(404, "not found"));
      case "DELETE" ->
          new Answer(getCollection(parts[1]).remove(parts[2]) == null ? 404 : 200, Map.of());
      default ->
          writeObject(
              parts[1],
              parts.length > 2 ? parts[2] : "o" + objectCount++,
              (ObjectNode) MAPPER.readTree(body));
    };
  }

  private Answer writeObject(String collection, String id, ObjectNode object) {
    if (collection.equals("reports")
        && (!getCollection("events").containsKey(object.path("eventID").asText())
            || object.path("eventID").asText().equals(rejectedEventId))) {
      return new Answer(409, "unknown eventID");
    }
    storeObject(collection, id, object);
    return new Answer(201, object);
  }

  private Answer listPage(String collection, Map<String, String> query) {
    int limit = Integer.parseInt(query.getOrDefault("limit", "50"));
    List<ObjectNode> page =
        listObjects(collection).stream()
            .filter(
                object ->
                    !query.containsKey("eventID")
                        || object.path("eventID").asText().equals(query.get("eventID")))
            .filter(
                object ->
                    !collection.equals("events")
                        || object
                            .path("targets")
                            .valueStream()
                            .anyMatch(name -> name.asText().equals(query.get("targets"))))
            .flatMap(object -> Collections.nCopies(copyCount, object).stream())
            .skip(Integer.parseInt(query.getOrDefault("skip", "0")))
            .limit(Math.min(limit, maxPageSize))
            .toList();
    pageListener.run();
    pageListener = () -> {};
    return limit > 50 ? new Answer(400, "limit must be at most 50") : new Answer(200, page);
  }

  private static Map<String, String> parseForm(String text) {
    return Arrays.stream(text.split("&", -1))
        .filter(pair -> !pair.isEmpty())
        .map(pair -> pair.split("=", 2))
        .collect(
            Collectors.toMap(
                pair -> pair[0], pair -> URLDecoder.decode(pair[1], StandardCharsets.UTF_8)));
  }
}
