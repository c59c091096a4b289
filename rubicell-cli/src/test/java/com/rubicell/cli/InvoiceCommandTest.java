package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settlement.statement.Statement;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvoiceCommandTest {
  private static final String LISTING =
      """
      {"truncated": false, "pending_periods": [%s], "statements": [
       {"period": 7, "revision": 0, "seal": 1, "sha256": "", "period_start": "1970-01-01T03:30:00Z", "settlement_date": "1970-01-01",
        "settlement_period": 1, "net_pence": "0", "readings_counted": 0, "readings_expected": 0, "signers": []}]}
      """;
  private static final String TOTALS =
      """
      [{"region_id": "north", "readings_counted": "1", "metered_j": "1", "net_pence": "33"}]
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

  @ParameterizedTest
  @CsvSource({
    "test, 5, 1, 7, 0",
    "test, 5, 1, 8, 0",
    "other, 5, 1, 7, 2",
    "test, 4, 1, 7, 2",
    "test, 5, 2, 7, 2"
  })
  void acceptsOnlyACheckpointThatTheClusterPublishes(
      String clusterId,
      long treeSize,
      long sealNumber,
      long periodOfSeal,
      int expectedStatus,
      @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("checkpoint.txt"), formatCheckpoint(clusterId, treeSize, sealNumber));
    String listing = LISTING.replace("%s", "");
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String uri = exchange.getRequestURI().toString();
            String text = "[]";
            if (uri.equals("/v1/statements/" + periodOfSeal + "/0/bundle/checkpoint.txt")) {
              text = formatCheckpoint("test", 5, 1);
            } else if (uri.startsWith("/v1/statements?from=7")) {
              text = periodOfSeal == 7 ? listing : listing.replace("\"seal\": 1", "\"seal\": 0");
            } else if (uri.startsWith("/v1/statements?")) {
              text = listing.replace("\"period\": 7", "\"period\": " + periodOfSeal);
            }
            exchange.sendResponseHeaders(200, text.getBytes(UTF_8).length);
            exchange.getResponseBody().write(text.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      var output = new StringWriter();
      String[] arguments = {
        "invoice",
        "--api=http://localhost:" + server.getAddress().getPort(),
        "--from=7",
        "--to=7",
        "--invoiced-periods=7-7",
        "--checkpoint=" + file
      };
      assertEquals(
          expectedStatus,
          Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments));
      assertEquals(expectedStatus != 0, output.toString().isEmpty());
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"5-7, 33", "7-9, 33", "5-6, 0", "8-9, 0"})
  void countsOnlyInvoicedPeriodsAsPrevious(
      String invoicedPeriods, long expectedPence, @TempDir Path directory) throws IOException {
    String checkpoint = formatCheckpoint("test", 5, 1);
    Path file = Files.writeString(directory.resolve("checkpoint.txt"), checkpoint);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String text =
                switch (exchange.getRequestURI().getPath()) {
                  case "/v1/statements" -> LISTING.replace("%s", "");
                  case "/v1/statement-files" -> TOTALS;
                  case "/v1/meter-corrections" -> "{}";
                  default -> checkpoint;
                };
            exchange.sendResponseHeaders(200, text.getBytes(UTF_8).length);
            exchange.getResponseBody().write(text.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      var output = new StringWriter();
      String[] arguments = {
        "invoice",
        "--api=http://localhost:" + server.getAddress().getPort(),
        "--from=7",
        "--to=7",
        "--csv",
        "--checkpoint=" + file,
        "--invoiced-periods=" + invoicedPeriods
      };
      assertEquals(
          0, Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments));
      assertEquals(
          "1970-01-01,north,1,33," + expectedPence + ",0",
          output.toString().lines().toList().getLast());
    } finally {
      server.stop(0);
    }
  }

  /** The invoice's only period is from 03:30 to 04:00. Seal 1 yielded it and its predecessor. */
  @ParameterizedTest
  @CsvSource({
    "applied, 03:00, 05:00, other, 2, 1",
    "approved, 03:59, 04:00, other, 2, 1",
    "applied, 03:00, 05:00, c1, 1, 1",
    "applied, 03:00, 05:00, c1, 2, 0",
    "applied, 03:00, 03:30, other, 2, 1",
    "applied, 03:00, 03:30, c1, 2, 0",
    "applied, 04:00, 05:00, other, 2, 0",
    "pending, 03:00, 05:00, other, 2, 0"
  })
  void printsNoInvoiceThatLacksAnApprovedCorrection(
      String state,
      String startTime,
      String endTime,
      String appliedId,
      long newestSeal,
      int expectedStatus)
      throws IOException {
    String correction =
        """
        {"correction_id": "c1", "state": "%s",
         "rows": [{"start_at": "1970-01-01T%s:00Z", "end_at": "1970-01-01T%s:00Z"}]}
        """
            .formatted(state, startTime, endTime);
    byte[] statement = createStatement(appliedId).toCanonicalJson();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String text =
                switch (exchange.getRequestURI().getPath()) {
                  case "/v1/statements" ->
                      LISTING
                          .replace("%s", "")
                          .replace(
                              "\"seal\": 1",
                              "\"seal\": "
                                  + (exchange
                                          .getRequestURI()
                                          .getQuery()
                                          .endsWith("=" + Long.MAX_VALUE)
                                      ? newestSeal
                                      : 1));
                  case "/v1/statements/6/0", "/v1/statements/7/0" -> new String(statement, UTF_8);
                  case "/v1/meter-corrections" -> "{\"corrections\": [" + correction + "]}";
                  case "/v1/meter-corrections/c1" -> correction;
                  default -> TOTALS;
                };
            exchange.sendResponseHeaders(200, text.getBytes(UTF_8).length);
            exchange.getResponseBody().write(text.getBytes(UTF_8));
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

  private static Statement createStatement(String correctionId) {
    var energy = new Statement.Energy(0, 0, 0, 0, 0L);
    var references = List.of(new Statement.CorrectionReference(correctionId, Digest.ZERO));
    var effect = new Statement.CorrectionEffect(references, 0, 0);
    return new Statement(
        Statement.FORMATS.getLast(),
        "test",
        7,
        "",
        1800,
        "",
        1,
        0,
        new Statement.RulesetReference("", Digest.ZERO),
        new Statement.SealReference(1, Digest.ZERO),
        List.of(),
        Digest.ZERO,
        new Statement.Readings(0, 0, 0, 0),
        energy,
        Digest.ZERO,
        List.of(new Statement.Region("north", 0, 0, energy, 0, null, null, null, effect)),
        0,
        null,
        null);
  }

  static String formatCheckpoint(String clusterId, long treeSize, long sealNumber) {
    var checkpoint = new Checkpoint(clusterId, treeSize, Digest.ZERO, sealNumber);
    SigningKey key = SigningKey.generate(new SecureRandom());
    var signature =
        SignedCheckpoint.NoteSignature.create(
            TrustedKey.createUnbounded(NodeId.parse("settler-0"), key.getVerificationKey()),
            key.signMessage(checkpoint.encodeSignedMessage()));
    return new SignedCheckpoint(checkpoint, List.of(signature)).format();
  }
}
