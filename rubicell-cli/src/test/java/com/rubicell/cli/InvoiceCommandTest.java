package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvoiceCommandTest {
  private static final String LISTING =
      """
      {"truncated": false, "pending_periods": [%s], "statements": [
       {"period": 7, "revision": 0, "seal": 1, "sha256": "", "period_start": "", "settlement_date": "1970-01-01",
        "settlement_period": 1, "net_pence": "0", "readings_counted": 0, "readings_expected": 0, "signers": []}]}
      """;

  @ParameterizedTest
  @CsvSource({"'', '', 0", "7, 7, 1", "'', 7, 1"})
  void printsNoInvoiceWhileACorrectionIsPending(
      String firstPeriods, String laterPeriods, int expectedStatus) throws IOException {
    // A listing of several pages misses what becomes pending on its first page.
    var pendingPeriods = new AtomicReference<>(firstPeriods);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isListing = exchange.getRequestURI().getPath().equals("/v1/statements");
            byte[] body =
                (isListing ? LISTING.replace("%s", pendingPeriods.getAndSet(laterPeriods)) : "[]")
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    try {
      var output = new StringWriter();
      String[] arguments = {
        "invoice", "--api=http://localhost:" + server.getAddress().getPort(), "--from=7", "--to=7"
      };
      assertEquals(
          expectedStatus,
          Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments));
      assertEquals(expectedStatus != 0, output.toString().isEmpty());
    } finally {
      server.stop(0);
    }
  }
}
