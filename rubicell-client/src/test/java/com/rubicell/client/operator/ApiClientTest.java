package com.rubicell.client.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiClientTest {
  /** A {@code firstStatus} of 0 closes the connection without an answer. */
  @ParameterizedTest
  @CsvSource({"200, 0", "503, 1", "0, 1"})
  void reportsThatAnImportWasRepeated(int firstStatus, int expectedWarningCount)
      throws IOException {
    var isFirst = new AtomicBoolean(true);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            int status = isFirst.getAndSet(false) ? firstStatus : 200;
            if (status != 0) {
              byte[] body = "{\"unchanged_count\": 1}".getBytes(UTF_8);
              exchange.sendResponseHeaders(status, body.length);
              exchange.getResponseBody().write(body);
            }
          }
        });
    server.start();
    var endpoint = URI.create("http://localhost:" + server.getAddress().getPort());
    try (var client = new ApiClient(List.of(endpoint, endpoint), Optional.empty())) {
      JsonNode result = client.importFile("/v1/market/system-prices", new byte[1]);
      assertEquals(1, result.path("unchanged_count").asInt());
      assertEquals(expectedWarningCount, result.path("warnings").size());
    } finally {
      server.stop(0);
    }
  }
}
