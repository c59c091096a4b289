package com.rubicell.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.verifier.trust.TrustInputs;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RotateKeyCommandTest {
  @ParameterizedTest
  @CsvSource({"40, 40, 43", "0, 480, 13"})
  void startsTheKeyAfterEverySealThatIsJournaledOrDue(
      long lastSeal, long periodCount, long expectedFirstSeal, @TempDir Path root)
      throws IOException {
    ObjectNode document = LocalTopology.createDocument(1, 1, 1);
    document
        .withObjectProperty("cluster")
        .put("settlement_start", (Instant.now().getEpochSecond() / 1800 - periodCount) * 1800);
    ClusterDirectory cluster =
        ClusterInitializer.createCluster(root, new ClusterConfiguration(document));
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    serveJson(server, "/v1/regions", "{\"last_seal\":" + lastSeal + "}");
    serveJson(server, "/v1/statements", "{\"statements\":[],\"truncated\":false}");
    var retirement = new AtomicReference<>("");
    serveJson(server, "/v1/revocations", "{\"index\":1}")
        .getFilters()
        .add(
            Filter.beforeHandler(
                "record",
                exchange ->
                    retirement.set(
                        new Scanner(exchange.getRequestBody(), StandardCharsets.UTF_8)
                            .nextLine())));
    server.start();
    try {
      String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
      assertEquals(
          0,
          new CommandLine(new RotateKeyCommand())
              .execute("settler-0", "--cluster=" + root, "--api=" + endpoint));
    } finally {
      server.stop(0);
    }

    assertEquals(
        expectedFirstSeal,
        TrustInputs.readTrustFile(cluster.getTrustFile()).keys().getLast().firstSeal());
    assertTrue(
        retirement.toString().contains("\"first_seal\":" + expectedFirstSeal),
        retirement::toString);
  }

  private static HttpContext serveJson(HttpServer server, String path, String json) {
    return server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, json.length());
            exchange.getResponseBody().write(json.getBytes(StandardCharsets.UTF_8));
          }
        });
  }
}
