package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EnergyCommandTest {
  private static final String HEADER =
      "battery_id,region_id,readings_counted,readings_expected,metered_j,uninstructed_j,invalid_reference_j\n";

  @Test
  void sumsTheLatestRevisionsOfTheSelectedBatteriesByRegion() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var page =
        new StatementPage(
            List.of(createSummary(1, 0), createSummary(1, 1), createSummary(2, 0)),
            false,
            List.of());
    serveBytes(server, "/v1/statements", StatementJson.encodeValue(page));
    serveRows(server, "1/0", "'-a,north,1,2,5,0,0\n");
    serveRows(server, "1/1", "'-a,north,2,2,10,1,0\nb,north,2,2,7,0,0\nc,north,2,2,9,0,0\n");
    serveRows(server, "2/0", "'-a,north,2,2,-30,2,0\nb,south,1,2,8,0,0\n");
    server.start();
    try {
      var output = new StringWriter();
      String[] arguments = {
        "energy", "--api=http://localhost:" + server.getAddress().getPort(), "--battery=-a,b"
      };
      assertEquals(
          0, Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments));
      assertEquals(
          HEADER + "'-a,north,4,4,-20,3,0\nb,north,2,2,7,0,0\nb,south,1,2,8,0,0\n",
          output.toString());
    } finally {
      server.stop(0);
    }
  }

  @Test
  void waitsForAPendingCorrection() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var pendingPage =
        (ObjectNode)
            StatementJson.decodeValue(
                StatementJson.encodeValue(
                    new StatementPage(List.of(createSummary(1, 0)), false, List.of())),
                JsonNode.class);
    pendingPage.putArray("pending_periods").add(1);
    var correctedPage =
        new StatementPage(List.of(createSummary(1, 0), createSummary(1, 1)), false, List.of());
    var listingCount = new AtomicInteger();
    server.createContext(
        "/v1/statements",
        exchange -> {
          try (exchange) {
            byte[] body =
                listingCount.incrementAndGet() <= 3
                    ? pendingPage.toString().getBytes(UTF_8)
                    : StatementJson.encodeValue(correctedPage);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    serveRows(server, "1/0", "a,north,1,2,5,0,0\n");
    serveRows(server, "1/1", "a,north,2,2,10,0,0\n");
    server.start();
    try {
      var output = new StringWriter();
      String[] arguments = {"energy", "--api=http://localhost:" + server.getAddress().getPort()};
      assertEquals(
          0, Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments));
      assertEquals(HEADER + "a,north,2,2,10,0,0\n", output.toString());
    } finally {
      server.stop(0);
    }
  }

  private static StatementSummary createSummary(long period, int revision) {
    return new StatementSummary(period, revision, 1, "", "", "", 1, "0", 0, 0, List.of());
  }

  private static void serveRows(HttpServer server, String revisionPath, String rows) {
    serveBytes(
        server,
        "/v1/statements/" + revisionPath + "/bundle/batteries.csv",
        (HEADER + rows).getBytes(UTF_8));
  }

  private static void serveBytes(HttpServer server, String path, byte[] body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
