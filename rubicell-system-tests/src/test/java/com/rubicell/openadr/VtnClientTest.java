package com.rubicell.openadr;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpHeaders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VtnClientTest {
  private static final String TABLES =
      "[[program]]\nid = 'p'\nprice_per_mwh = 160.0\n[[target]]\nname = 'a'\nregion_id = 'north'\n";
  private static final Map<String, String> FILTERS = Map.of("targets", "a");

  @TempDir Path directory;

  @Test
  void listsEveryEventWhileADeletionShiftsThePages() throws Exception {
    try (var server = new TestVtn();
        var client = new VtnClient(loadConfiguration(server, TABLES))) {
      for (int i = 0; i < 150; i++) {
        server.putEvent("e" + i, "{'targets': ['a']}");
      }
      server.runAfterNextPage(() -> server.deleteEvent("e3"));
      assertEquals(
          IntStream.range(0, 150).filter(i -> i != 3).mapToObj(i -> "e" + i).toList(),
          client.listObjects("/events", FILTERS).stream()
              .map(json -> json.path("id").asText())
              .toList());
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 1, 21", "20, 1, 119", "50, 2, 1", "50, 2, 60"})
  void listsEachEventOnceFromSmallPagesOrRepeatedRows(int pageSize, int copyCount, int eventCount)
      throws Exception {
    try (var server = new TestVtn();
        var client = new VtnClient(loadConfiguration(server, TABLES))) {
      server.maxPageSize = pageSize;
      server.copyCount = copyCount;
      for (int i = 0; i < eventCount; i++) {
        server.putEvent("e" + i, "{'targets': ['a']}");
      }
      for (int poll = 0; poll < 2; poll++) {
        assertEquals(eventCount, client.listObjects("/events", FILTERS).size());
      }
    }
  }

  @Test
  void renewsATokenThatGets403() throws Exception {
    try (var server = new TestVtn();
        var client = new VtnClient(loadConfiguration(server, "poll_interval_s = 1\n" + TABLES))) {
      server.invalidTokenStatus = 403;
      assertEquals(List.of(), client.listObjects("/events", FILTERS));
      server.expireTokens();
      Thread.sleep(1100);
      assertEquals(List.of(), client.listObjects("/events", FILTERS));
    }
  }

  @Test
  void countsARetryDateFromTheServersClock() {
    var headers =
        Map.of(
            "Date", List.of("Sun, 10 Jan 2027 17:00:00 GMT"),
            "Retry-After", List.of("Sun, 10 Jan 2027 17:00:15 GMT"));
    assertEquals(
        Optional.of(15L), VtnClient.findRetryDelaySeconds(HttpHeaders.of(headers, (_, _) -> true)));
  }

  @Test
  void sendsUniquelyNamedReportsBesideARejectedOne() throws Exception {
    try (var server = new TestVtn();
        var client = new VtnClient(loadConfiguration(server, TABLES))) {
      server.rejectedEventId = "a";
      var target = new AdapterConfiguration.Target("a", false, "north");
      var reporter = new Reporter(client, null, "fleet", target);
      for (String id : List.of("a", "b", "c")) {
        server.putEvent(id, "{'targets': ['a']}");
        reporter.sendRefusal(new Refusal(id, Optional.empty(), "invalid", "the same detail"));
      }

      assertEquals(
          2,
          server.listObjects("reports").stream()
              .map(report -> report.get("reportName"))
              .distinct()
              .count());
      assertThrows(IOException.class, reporter::requireNoRejection);

      // Format version 6 wrote names without their last part.
      for (ObjectNode report : server.listObjects("reports")) {
        report.put("reportName", report.get("reportName").asText().replaceFirst("-\\w+$", ""));
      }
      new Reporter(client, null, "fleet", target)
          .sendRefusal(new Refusal("b", Optional.empty(), "invalid", "the same detail"));
      assertEquals(2, server.listObjects("reports").size());
    }
  }

  @Test
  void renewsAnExpiredTokenAndObeysRetryAfter() throws Exception {
    try (var server = new TestVtn();
        var client = new VtnClient(loadConfiguration(server, TABLES))) {
      server.putEvent("e", "{'targets': ['a']}");
      assertEquals(1, client.listObjects("/events", FILTERS).size());
      server.expireTokens();
      server.throttleRequests(1);
      long startNanos = System.nanoTime();
      assertEquals(1, client.listObjects("/events", FILTERS).size());
      assertTrue(System.nanoTime() - startNanos >= 1_000_000_000);
    }
  }

  @Test
  void failsWithAWrongSecretAndReadsItsReplacement() throws Exception {
    try (var server = new TestVtn();
        var client = new VtnClient(loadConfiguration(server, TABLES))) {
      Files.writeString(directory.resolve("secret"), "wrong");
      var failure = assertThrows(IOException.class, () -> client.listObjects("/events", FILTERS));
      assertTrue(failure.toString().contains("/auth/token returned HTTP 401"), failure.toString());
      Files.writeString(directory.resolve("secret"), TestVtn.CLIENT_SECRET);
      assertEquals(List.of(), client.listObjects("/events", FILTERS));
    }
  }

  @Test
  void hasAServerThatRefusesWhatBreaksTheContract() throws Exception {
    try (var server = new TestVtn();
        var client = new VtnClient(loadConfiguration(server, TABLES))) {
      server.assertContractIsKept();
      var subscription =
          new Model.Subscription(
              "",
              "fleet",
              List.of(),
              List.of(
                  new Model.ObjectOperation(
                      List.of("EVENT"), List.of("POST"), "https://ven.invalid", "")));
      assertThrows(IOException.class, () -> client.send("POST", "/subscriptions", subscription));
      assertThrows(IOException.class, () -> client.listObjects("/events", Map.of("target", "a")));
    }
  }

  @Test
  void namesTheInvalidKeyOfAConfiguration() throws Exception {
    try (var server = new TestVtn()) {
      Map.of(
              "poll_s = 1\n" + TABLES,
              "unknown key poll_s",
              "poll_interval_s = 0\n" + TABLES,
              "poll_interval_s must be",
              "metrics_listen = '80'\n" + TABLES,
              "metrics_listen must be HOST:PORT",
              "listen = '0.0.0.0:80'\nwebhook_url = 'https://ven.invalid'\n" + TABLES,
              "listen needs tls_certificate_file",
              "listen = '127.0.0.1:80'\nwebhook_url = 'http://ven.invalid'\n" + TABLES,
              "webhook_url must be an https",
              "listen = \n" + TABLES,
              "line 5",
              TABLES.replace("160.0", "'high'"),
              "price_per_mwh must be",
              TABLES + "zone_id = 'z'\n",
              "exactly one of region_id and zone_id",
              TABLES + "[[target]]\nname = 'b'\nregion_id = 'north'\n",
              "region_id north is listed twice")
          .forEach(
              (text, expected) -> {
                var failure =
                    assertThrows(
                        IllegalArgumentException.class, () -> loadConfiguration(server, text));
                assertTrue(failure.toString().contains(expected), failure.toString());
              });
    }
  }

  private AdapterConfiguration loadConfiguration(TestVtn server, String text) throws IOException {
    return AdapterConfiguration.load(
        server.writeConfiguration(directory.resolve("openadr.toml"), text));
  }
}
