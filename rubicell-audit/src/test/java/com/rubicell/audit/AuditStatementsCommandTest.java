package com.rubicell.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.attestation.SigningKey;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class AuditStatementsCommandTest {
  @Test
  void judgesOverdueStatementsAtTheTimeOfTheListing(@TempDir Path root) throws IOException {
    var time = new AtomicReference<>(Instant.now());
    long period = time.get().getEpochSecond() / 1800;
    Path trustFile = writeTrustFile(root);
    var summary = new StatementSummary(period, 0, 1, "a", "", "", 1, "0", 0, 0, List.of());
    var verified =
        new AuditHistory.Period(
            1, List.of("a"), "0", "", new ReceiptCheck(0, 0, 0, "", List.of(), List.of()));
    try (var directory = new StateDirectory(root)) {
      directory.writeHistory(
          new AuditHistory(
              new AuditHistory.Snapshot(
                  AuditHistory.FORMAT_VERSION,
                  1800,
                  Map.of(period, verified),
                  Map.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  Map.of())));
    }
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          time.set(time.get().plusSeconds(86_400));
          byte[] body =
              StatementJson.encodeValue(new StatementPage(List.of(summary), false, List.of()));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    var command =
        new AuditStatementsCommand() {
          @Override
          protected ApiClient createApiClient() {
            return new ApiClient(
                List.of(URI.create("http://localhost:" + server.getAddress().getPort())),
                Optional.empty());
          }

          @Override
          Instant getTime() {
            return time.get();
          }
        };

    server.start();
    try {
      assertEquals(0, new CommandLine(command).execute("--state=" + root, "--trust=" + trustFile));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void raisesOverdueIfNoRunHasVerifiedAStatement(@TempDir Path root) throws IOException {
    var settings =
        new Auditor.Settings(
            writeTrustFile(root), List.of(), List.of(), Set.of(), Set.of(), Set.of(), "0", 900);
    var alarmKinds = new ArrayList<List<Alarm.Kind>>();
    for (int run = 0; run < 2; run++) {
      try (var directory = new StateDirectory(root)) {
        alarmKinds.add(
            new Auditor(settings, directory, new PrintWriter(new StringWriter()))
                .listAlarms(Instant.now()).stream().map(Alarm::kind).toList());
      }
      Files.setLastModifiedTime(
          root.resolve("lock"), FileTime.from(Instant.now().minusSeconds(3600)));
    }

    assertEquals(List.of(List.of(), List.of(Alarm.Kind.OVERDUE)), alarmKinds);
  }

  private static Path writeTrustFile(Path root) throws IOException {
    return Files.writeString(
        root.resolve("trusted-keys.pem"),
        "cluster: test\nthreshold: 1\nsigner: settler-0\n"
            + SigningKey.generate(new SecureRandom()).getVerificationKey().toPem());
  }
}
