package com.rubicell.client.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.transport.ApiHeaders;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiClientTest {
  private static final String MARKET_PATH = "/v1/market/system-prices";

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private HttpServer server;
  private ApiClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(executor);
    server.start();
    var versionCount = new AtomicInteger();
    handleRequests(
        "/v1/change-version",
        _ -> createResponse(200, "{\"version\": \"1." + versionCount.incrementAndGet() + "\"}"));
    var endpoint = URI.create("http://localhost:" + server.getAddress().getPort());
    client = new ApiClient(List.of(endpoint, endpoint), Optional.empty(), Duration.ofMillis(10));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.stop(0);
    executor.shutdownNow();
  }

  @Test
  void passesOverANodeFromBeforeARestore() throws IOException {
    var epochs = new ArrayDeque<>(List.of("2", "1", "2", "1", "1"));
    server.createContext(
        "/v1/regions",
        exchange -> {
          String epoch = epochs.remove();
          exchange.getResponseHeaders().add(ApiHeaders.EPOCH, epoch);
          exchange.sendResponseHeaders(epoch.equals("2") ? 200 : 404, -1);
          exchange.close();
        });

    assertEquals(200, client.get("/v1/regions").status());
    assertEquals(200, client.get("/v1/regions").status());
    String message = assertThrows(IOException.class, () -> client.get("/v1/regions")).getMessage();
    assertTrue(message.contains("has epoch 1, but the cluster was restored as epoch 2"), message);
  }

  @Test
  @Timeout(120)
  void triesTheOtherNodeBeforeItRepeatsARequestToASilentOne() throws IOException {
    var requestCount = new AtomicInteger();
    HttpServer silentServer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    silentServer.createContext("/", _ -> {});
    silentServer.createContext("/v1/regions", _ -> requestCount.incrementAndGet());
    silentServer.start();
    handleRequests("/v1/regions", _ -> createResponse(200, "{}"));
    var silentEndpoint = URI.create("http://127.0.0.1:" + silentServer.getAddress().getPort());
    try (var twoNodeClient =
        new ApiClient(
            List.of(silentEndpoint, client.getEndpoints().getFirst()), Optional.empty())) {
      assertEquals(200, twoNodeClient.get("/v1/regions").status());
      assertEquals(1, requestCount.get());
    } finally {
      silentServer.stop(0);
    }
  }

  /** A {@code firstStatus} of 0 closes the connection without an answer. */
  @ParameterizedTest
  @CsvSource({"200, 1", "0, 2", "412, 2", "503, 2"})
  void repeatsAMarketFileWithTheSameImportId(int firstStatus, int expectedRequestCount)
      throws IOException {
    List<String> queries = new CopyOnWriteArrayList<>();
    handleRequests("/v1/regions", _ -> createResponse(200, ""));
    handleRequests(
        MARKET_PATH,
        query -> {
          queries.add(query);
          return createResponse(queries.size() == 1 ? firstStatus : 200, "{}");
        });

    JsonNode result = client.importFile(MARKET_PATH, new byte[1]);

    assertEquals("import_id", queries.getFirst().split("=", -1)[0]);
    assertEquals(Collections.nCopies(expectedRequestCount, queries.getFirst()), queries);
    assertEquals(0, result.path("warnings").size());
  }

  @Test
  @Timeout(60)
  void waitsForAnImportWhileItsNodeAnswersProbes() throws IOException {
    var probes = new Semaphore(0);
    handleRequests(
        "/v1/regions",
        _ -> {
          probes.release();
          return createResponse(503, "");
        });
    handleRequests(
        "/v1/fleet",
        _ -> {
          probes.acquireUninterruptibly(3);
          return createResponse(200, "{\"row_count\": 1}");
        });

    assertEquals(1, client.importFile("/v1/fleet", new byte[1]).path("row_count").asInt());
  }

  @Test
  @Timeout(60)
  void finishesAnImportThroughARenewalOfTheCredentials(@TempDir Path directory) throws IOException {
    Credentials renewed =
        CertificateAuthority.create(directory.resolve("authority"), "test")
            .issueCredentials(new Identity(AccessRole.ADMINISTRATOR, "a"), List.of());
    var probes = new Semaphore(0);
    var importCount = new AtomicInteger();
    handleRequests(
        "/v1/regions",
        _ -> {
          probes.release();
          return createResponse(200, "");
        });
    handleRequests(
        "/v1/fleet",
        _ -> {
          importCount.incrementAndGet();
          client.renewCredentials(renewed);
          probes.drainPermits();
          probes.acquireUninterruptibly(3);
          return createResponse(200, "{}");
        });

    client.importFile("/v1/fleet", new byte[1]);

    assertEquals(1, importCount.get());
  }

  @Test
  @Timeout(60)
  void abandonsAnImportWhoseNodeFailsAProbe() {
    handleRequests("/v1/regions", _ -> createResponse(0, ""));
    server.createContext("/v1/fleet", _ -> {});

    var failure =
        assertThrows(IOException.class, () -> client.importFile("/v1/fleet", new byte[1]));

    assertTrue(
        String.valueOf(failure.getMessage()).contains("stopped answering"), failure::toString);
  }

  @Test
  void repeatsAnOvertakenChangeWithANewVersion() throws IOException {
    var sentVersions = new CopyOnWriteArrayList<String>();
    server.createContext(
        "/v1/fleet/include",
        exchange -> {
          try (exchange) {
            sentVersions.add(exchange.getRequestHeaders().getFirst("rubicell-expected-version"));
            exchange.sendResponseHeaders(sentVersions.size() == 1 ? 412 : 200, -1);
          }
        });

    assertEquals(200, client.send("POST", "/v1/fleet/include", "", new byte[0]).status());
    assertEquals(List.of("1.1", "1.2"), sentVersions);
  }

  private void handleRequests(String path, Function<String, ApiResponse> queryHandler) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            ApiResponse response =
                queryHandler.apply(
                    Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), ""));
            if (response.status() != 0) {
              int length = response.body().length;
              exchange.sendResponseHeaders(response.status(), length == 0 ? -1 : length);
              exchange.getResponseBody().write(response.body());
            }
          }
        });
  }

  private static ApiResponse createResponse(int status, String body) {
    return new ApiResponse(status, body.getBytes(UTF_8));
  }
}
