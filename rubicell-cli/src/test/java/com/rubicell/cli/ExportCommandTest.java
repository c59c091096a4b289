package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.ListedStatement;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementSummary;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportCommandTest {
  private static final StatementSummary ORIGINAL = createSummary(7, 0, 1);
  private static final StatementSummary CORRECTION = createSummary(7, 1, 2);
  private static final StatementSummary NEXT_PERIOD = createSummary(8, 0, 2);

  /** A listing reports no pending period if the seal was published between two of its pages. */
  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void exportsEveryCorrectionOfTheExportedSeals(
      boolean reportsPending, int incompleteListingCount, @TempDir Path outputDirectory)
      throws IOException {
    var incompletePage =
        new ListedStatement.Page(
            ListedStatement.markSuperseded(List.of(ORIGINAL, NEXT_PERIOD)),
            false,
            reportsPending ? List.of(7L) : List.of());
    var completePage =
        new ListedStatement.Page(
            ListedStatement.markSuperseded(List.of(ORIGINAL, CORRECTION, NEXT_PERIOD)),
            false,
            List.of());
    var listingCount = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            Object answer = new BundleListing(ORIGINAL, List.of(), List.of());
            if (exchange.getRequestURI().getPath().equals("/v1/statements")) {
              answer =
                  listingCount.getAndIncrement() < incompleteListingCount
                      ? incompletePage
                      : completePage;
            }
            byte[] body = StatementJson.encodeValue(answer);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    try {
      var output = new StringWriter();
      String[] arguments = {
        "export",
        "--api=http://localhost:" + server.getAddress().getPort(),
        "--all",
        "--output=" + outputDirectory
      };
      assertEquals(
          0, Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments));
      assertEquals(
          List.of("7-r0", "7-r1", "8-r0"),
          output.toString().lines().map(line -> Path.of(line).getFileName().toString()).toList());
    } finally {
      server.stop(0);
    }
  }

  @Test
  void takesNoStatementThatWasPublishedDuringTheSearchAndPrecedesTheEntry() throws IOException {
    byte[] listing =
        StatementJson.encodeValue(
            new ListedStatement.Page(
                ListedStatement.markSuperseded(List.of(ORIGINAL)), false, List.of()));
    byte[] checkpoint = InvoiceCommandTest.formatCheckpoint("test", 100, 1).getBytes(UTF_8);
    var checkpointRequestCount = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isListing = exchange.getRequestURI().getPath().equals("/v1/statements");
            byte[] body = isListing ? listing : checkpoint;
            exchange.sendResponseHeaders(
                !isListing && checkpointRequestCount.getAndIncrement() == 0 ? 404 : 200,
                body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    URI endpoint = URI.create("http://localhost:" + server.getAddress().getPort());
    try (var apiClient = new ApiClient(List.of(endpoint), Optional.empty())) {
      var client = new StatementClient(apiClient);

      IOException failure = assertThrows(IOException.class, () -> client.getStatementOfEntry(101));

      assertEquals("no published statement covers entry 101", failure.getMessage());
    } finally {
      server.stop(0);
    }
  }

  private static StatementSummary createSummary(long period, int revision, long seal) {
    return new StatementSummary(period, revision, seal, "", "", "", 1, "0", 0, 0, List.of());
  }
}
