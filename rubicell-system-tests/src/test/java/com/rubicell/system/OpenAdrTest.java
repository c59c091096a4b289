package com.rubicell.system;

import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.client.operator.InstructionStatus;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.client.operator.RestrictionClient;
import com.rubicell.client.operator.ScheduledSpan;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.openadr.TestVtn;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.Credentials;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two {@code rubicell openadr} processes follow one server, as docs/openadr.md describes. */
class OpenAdrTest {
  private static final List<String> REGION_IDS =
      List.of("north", "south", "east", "west", "inner", "resumed", "stopped", "stream");
  private static final List<Process> ADAPTERS = new ArrayList<>();

  @TempDir static Path directory;
  private static SettlingCluster site;
  private static TestVtn server;
  private static OperatorClient operator;
  private static int webhookPort;
  private static int metricsPort;
  private static SSLContext tlsContext;
  private static String webhookKeys;

  @BeforeAll
  static void startProcesses() throws Exception {
    site = new SettlingCluster(directory);
    operator = new OperatorClient(site.apiClient);
    site.startFleet(
        REGION_IDS.stream()
            .map(id -> id + "-1," + id + ",5000,5000,13500,9000,0\n")
            .collect(Collectors.joining()));
    Path zones =
        Files.writeString(
            directory.resolve("zones.csv"),
            "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,zone_id\nzoned,other,5000,5000,13500,elm\n");
    TestCluster.runCommand(site.cluster, "fleet", "import", zones).requireSuccess();
    waitUntil(
        "every region has capacity",
        () ->
            operator.fetchCapacity(Instant.now(), 60).stream()
                    .filter(region -> region.exportWatts() > 0)
                    .count()
                == REGION_IDS.size());
    Path nodeDirectory = site.cluster.getDirectory().getNodeDirectory(NodeId.of(NodeRole.API, 0));
    tlsContext = Credentials.load(nodeDirectory).createJdkContext();
    server = new TestVtn(tlsContext);
    try (var first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      webhookPort = first.getLocalPort();
      metricsPort = second.getLocalPort();
    }
    webhookKeys =
        """
        listen = '127.0.0.1:%1$d'
        webhook_url = 'https://127.0.0.1:%1$d/hook'
        metrics_listen = '127.0.0.1:%2$d'
        tls_certificate_file = '%3$s/certificate.pem'
        tls_key_file = '%3$s/key.pem'
        """
            .formatted(webhookPort, metricsPort, nodeDirectory);
    startAdapter(webhookKeys);
    startAdapter("");
    waitUntil("the webhook is subscribed", () -> server.listObjects("subscriptions").size() == 1);
  }

  @AfterAll
  static void stopProcesses() throws Exception {
    ADAPTERS.forEach(Process::destroyForcibly);
    for (AutoCloseable resource : Arrays.asList(server, site)) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @AfterEach
  void checkContract() {
    if (server.hasContract()) {
      server.assertContractIsKept();
    }
  }

  @Test
  void followsCreationPriorityChangeAndDeletionThroughKills() throws Exception {
    Instant start = Instant.now().plusSeconds(3600).truncatedTo(ChronoUnit.SECONDS);
    putSetpoint("low", "north", 5, start, 1800, "-2");
    waitForSchedule("north", start, "0-1800 2000");
    putSetpoint("high", "north", 1, start.plusSeconds(600), 600, "1");
    waitForSchedule("north", start, "0-600 2000", "600-1200 -1000", "1200-1800 2000");

    ADAPTERS.getLast().destroyForcibly().waitFor();
    server.expireTokens();
    server.throttleRequests(2);
    putSetpoint("high", "north", 1, start.plusSeconds(600), 300, "-3");
    startAdapter("");
    waitForSchedule(
        "north", start, "0-600 2000", "600-900 3000", "900-1200 2000", "1200-1800 2000");
    ADAPTERS.getFirst().destroyForcibly().waitFor();
    NodeId leader = site.cluster.findLeader(JournalIds.DISPATCH);
    site.cluster.killNode(leader);
    server.deleteEvent("high");
    waitForSchedule(
        "north", start, "0-600 2000", "600-900 2000", "900-1200 2000", "1200-1800 2000");
    site.cluster.startNode(leader);
    startAdapter(webhookKeys);
    server.deleteEvent("low");
    waitForSchedule("north", start);
    waitUntil(
        "the restarted instance listens",
        () -> Files.readString(directory.resolve("openadr-3.log")).contains("following"));
  }

  @Test
  void reportsARefusalOnceAndDoesNotUndoACease() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    putSetpoint("large", "south", 1, start.plusSeconds(7200), 600, "-900");
    assertEquals(
        "insufficient_capacity", waitForReport("large").findValue("values").get(0).asText());

    putSetpoint("active", "south", 1, start, 1200, "-1");
    waitUntil("the event is booked", () -> operator.fetchSchedule("south").size() == 1);
    String firstId = operator.fetchSchedule("south").getFirst().instructionId();
    putSetpoint("active", "south", 1, start, 1200, "-2");
    waitUntil(
        "the changed event is booked",
        () ->
            operator.fetchSchedule("south").stream()
                .anyMatch(span -> span.profile().getFirst().powerWatts() == 2000));
    assertEquals(
        Optional.of(InstructionStatus.State.SUPERSEDED),
        operator.fetchStatus(firstId).flatMap(InstructionStatus::findState));
    TestCluster.submitUntilFinal(
        operator, OperatorInstruction.createCease("stop", Instant.now(), List.of("south")));
    waitForSchedule("south", start);
    assertEquals("overridden", waitForReport("active").findValue("values").get(0).asText());
    waitUntil(
        "the metric counts both refusals",
        () ->
            fetchText("http", metricsPort, "/metrics")
                .contains("rubicell_openadr_refusals{target=\"south\"} 2.0"));
    assertEquals(List.of(), operator.fetchSchedule("south"));
    assertEquals("a b", fetchText("https", webhookPort, "/hook?echo=a+b"));
    assertTrue(fetchText("https", webhookPort, "/hook").contains("bearer token"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void keepsAnInstructionThatWasAcceptedDuringAListing(int delayMillis) throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    String id = "direct-" + delayMillis;
    server.runBeforeNextListing(
        "north",
        () ->
            assertDoesNotThrow(
                () -> {
                  Thread.sleep(delayMillis + 2);
                  TestCluster.submitUntilFinal(
                      operator,
                      OperatorInstruction.createConstant(
                          id, Instant.now(), List.of("north"), BigDecimal.ONE, -1000, 600));
                  putSetpoint(id, "north", 1, start, 300, "-2");
                }));
    try {
      assertEquals("overridden", waitForReport(id).findValue("values").get(0).asText());
      assertEquals(id, operator.fetchSchedule("north").getFirst().instructionId());
    } finally {
      server.deleteEvent(id);
      TestCluster.submitUntilFinal(
          operator, OperatorInstruction.createCease("end-" + id, Instant.now(), List.of("north")));
      waitForSchedule("north", start);
    }
  }

  @Test
  void booksAlthoughAnUnrelatedInstructionIsAcceptedDuringEveryListing() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(3600);
    var isStreaming = new AtomicBoolean(true);
    sendInstructionDuringListings(isStreaming);
    try {
      putSetpoint("beside", "stream", 1, start, 60, "-2");
      waitUntil(
          "the event is booked",
          () ->
              operator.fetchSchedule("stream").stream()
                  .anyMatch(span -> span.startAt().equals(start)));
    } finally {
      isStreaming.set(false);
    }
  }

  private static void sendInstructionDuringListings(AtomicBoolean isStreaming) {
    server.runBeforeNextListing(
        "stream",
        () -> {
          if (isStreaming.get()) {
            assertDoesNotThrow(
                () ->
                    TestCluster.submitUntilFinal(
                        operator,
                        OperatorInstruction.createConstant(
                            UUID.randomUUID().toString(),
                            Instant.now(),
                            List.of("stream"),
                            BigDecimal.ONE,
                            1000,
                            5)));
            sendInstructionDuringListings(isStreaming);
          }
        });
  }

  @Test
  void reportsARefusedEventInsideABookedOne() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(3600);
    putSetpoint("outer", "inner", 5, start, 600, "-2");
    waitForSchedule("inner", start, "0-600 2000");
    putSetpoint("inside", "inner", 0, start.plusSeconds(300), 60, "-50");

    assertEquals(
        "insufficient_capacity", waitForReport("inside").findValue("values").get(0).asText());
    waitForSchedule("inner", start, "0-300 2000", "360-600 2000");
  }

  @Test
  void booksARefusedRemainderAgainOnceItsRangeHasChanged() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(3600);
    putSetpoint("long", "resumed", 5, start, 9000, "-2.4");
    waitForSchedule("resumed", start, "0-9000 2400");
    putSetpoint("urgent", "resumed", 0, start, 4500, "-4.9");
    assertEquals(
        "insufficient_capacity", waitForReport("long").findValue("values").get(0).asText());
    server.deleteEvent("urgent");

    waitForSchedule("resumed", start, "0-9000 2400");
  }

  /** Another event masks the whole interval for a while, so that the instances forget the cease. */
  @Test
  void keepsACeaseThatItsOwnBookingWouldHide() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(3600);
    putSetpoint("base", "stopped", 5, start, 600, "-2");
    waitForSchedule("stopped", start, "0-600 2000");
    TestCluster.submitUntilFinal(
        operator,
        OperatorInstruction.createCease("later-stop", Instant.now(), List.of("stopped"))
            .withStartAt(start.plusSeconds(45)));
    putSetpoint("peak", "stopped", 0, start.plusSeconds(20), 5, "-3");
    String[] expectedSpans = {"0-20 2000", "20-25 3000", "25-45 2000", "45-46 0"};
    waitForSchedule("stopped", start, expectedSpans);
    putSetpoint("mask", "stopped", 1, start, 600, "0");
    waitForSchedule("stopped", start, "0-20 0", "20-25 3000", "25-600 0");
    server.deleteEvent("mask");

    waitForSchedule("stopped", start, expectedSpans);
    assertEquals("overridden", waitForReport("base").findValue("values").get(0).asText());
  }

  @Test
  void reportsTheEnergyOfTheStatementsAndTheCapacity() throws Exception {
    long firstPeriod = Instant.now().getEpochSecond() / SettlingCluster.PERIOD_SECONDS + 3;
    Instant start = Instant.ofEpochSecond(firstPeriod * SettlingCluster.PERIOD_SECONDS);
    putEvent(
        "metered",
        "east",
        "'reportDescriptors': [{'payloadType': 'USAGE'}, {'payloadType': 'BASELINE', 'units': 'KWH'}]",
        start,
        8,
        "DISPATCH_SETPOINT",
        "-3.6");
    putEvent(
        "offer",
        "west",
        "'reportDescriptors': [{'payloadType': 'STORAGE_MAX_DISCHARGE_POWER', 'historical': false}]",
        start.plusSeconds(3600),
        600,
        "DISPATCH_SETPOINT",
        "0");
    assertEquals(5, waitForReport("offer").findValue("values").get(0).asDouble(), 0.1);

    waitForSettledReport("usage", "/energy/metered_j", firstPeriod);
    waitForSettledReport("baseline", "/assessment/baseline_j", firstPeriod);

    Instant halfHour = operator.fetchDeclarations(List.of("west")).get(4).startAt();
    putEvent(
        "forecast",
        "west",
        "'reportDescriptors': [{'payloadType': 'BASELINE', 'historical': false}]",
        halfHour,
        1800,
        "DISPATCH_SETPOINT",
        "0");
    assertEquals("OK", waitForReport("forecast").findValues("values").getLast().get(0).asText());
  }

  /** A late reading revises a statement, and then the report. */
  private static void waitForSettledReport(String type, String pointer, long firstPeriod)
      throws Exception {
    waitUntil(
        "the " + type + " report equals the latest statements",
        () -> {
          Map<Long, Long> joulesByPeriod = new HashMap<>();
          for (StatementSummary summary :
              site.statements.listStatements(firstPeriod, firstPeriod + 3)) {
            JsonNode region =
                new ObjectMapper()
                    .readTree(site.statements.getStatement(summary.period(), summary.revision()))
                    .at("/regions/0");
            assertEquals("east", region.path("region_id").asText());
            joulesByPeriod.put(summary.period(), region.at(pointer).asLong());
          }
          return server.listObjects("reports").stream()
              .filter(
                  report ->
                      report.path("eventID").asText().equals("metered")
                          && report.path("reportName").asText().startsWith(type))
              .map(report -> report.findValue("values").get(0))
              .filter(JsonNode::isNumber)
              .map(value -> Math.round(value.asDouble() * -3_600_000))
              .toList()
              .equals(List.of(joulesByPeriod.values().stream().mapToLong(Long::longValue).sum()));
        });
  }

  @Test
  void turnsZoneLimitsIntoRestrictions() throws Exception {
    Instant start = Instant.now().minusSeconds(60);
    putEvent("limit", "elm", "'priority': 1", start, 3600, "EXPORT_CAPACITY_LIMIT", "4");
    waitForExportLimits(4000);
    putEvent("limit", "elm", "'priority': 1", start, 3600, "EXPORT_CAPACITY_LIMIT", "2.5");
    waitForExportLimits(2500);
    server.deleteEvent("limit");
    waitForExportLimits();
  }

  @Test
  void refusesAValueInItsProgramsOtherUnits() throws Exception {
    server.putProgram(
        "q",
        """
        {'programName': 'shares', 'payloadDescriptors': [{'objectType': 'EVENT_PAYLOAD_DESCRIPTOR',
         'payloadType': 'IMPORT_CAPACITY_LIMIT', 'units': 'PERCENT'}]}
        """);
    Instant start = Instant.now().plusSeconds(3600);
    putEvent("percent", "elm", "'programID': 'q'", start, 600, "IMPORT_CAPACITY_LIMIT", "60");

    assertTrue(waitForReport("percent").findValue("values").toString().contains("PERCENT"));
    server.deleteEvent("percent");
  }

  @Test
  void keepsALimitButAddsNoneWhileItsProgramCannotBeRead() throws Exception {
    server.putProgram("q", "{'programName': 'limits'}");
    Instant start = Instant.now().plusSeconds(7200).truncatedTo(ChronoUnit.SECONDS);
    putEvent("kept", "elm", "'programID': 'q'", start, 600, "EXPORT_CAPACITY_LIMIT", "7");
    waitForExportLimits(7000);

    server.deleteProgram("q");
    putEvent(
        "new",
        "elm",
        "'programID': 'q'",
        start.plusSeconds(600),
        600,
        "EXPORT_CAPACITY_LIMIT",
        "8");

    assertEquals("unknown_units", waitForReport("new").findValue("values").get(0).asText());
    waitForExportLimits(7000);
    List.of("kept", "new").forEach(server::deleteEvent);
    waitForExportLimits();
  }

  private static void startAdapter(String keys) throws IOException {
    String name = "openadr-" + ADAPTERS.size();
    Path file =
        server.writeConfiguration(
            directory.resolve(name + ".toml"),
            keys
                + "poll_interval_s = 1\n[[program]]\nid = 'p'\nprice_per_mwh = 160.5\n"
                + "[[program]]\nid = 'q'\nprice_per_mwh = 1\n"
                + "[[target]]\nname = 'elm'\nzone_id = 'elm'\n"
                + REGION_IDS.stream()
                    .map("[[target]]\nname = '%1$s'\nregion_id = '%1$s'\n"::formatted)
                    .collect(Collectors.joining()));
    ADAPTERS.add(
        CommandResult.createRubicellProcess(
                "openadr", file, "--cluster", site.cluster.getDirectory().root())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start());
  }

  private static void putSetpoint(
      String id, String target, int priority, Instant start, int seconds, String kilowatts)
      throws IOException {
    putEvent(id, target, "'priority': " + priority, start, seconds, "DISPATCH_SETPOINT", kilowatts);
  }

  private static void putEvent(
      String id,
      String target,
      String member,
      Instant start,
      int seconds,
      String type,
      String kilowatts)
      throws IOException {
    server.putEvent(
        id,
        """
        {'programID': 'p', 'targets': ['%s'], %s,
         'intervalPeriod': {'start': '%s', 'duration': 'PT%dS'},
         'intervals': [{'id': 0, 'payloads': [{'type': '%s', 'values': [%s]}]}]}
        """
            .formatted(target, member, start, seconds, type, kilowatts));
  }

  /** Compares the power at each second, because equal adjacent spans may or may not be one. */
  private static void waitForSchedule(String regionId, Instant origin, String... expectedSpans)
      throws Exception {
    Map<Long, Long> expected = new HashMap<>();
    for (String span : expectedSpans) {
      String[] fields = span.split("[- ]", 3);
      for (long second = Long.parseLong(fields[0]); second < Long.parseLong(fields[1]); second++) {
        expected.put(second, Long.valueOf(fields[2]));
      }
    }
    waitUntil(
        regionId + " has the spans " + List.of(expectedSpans),
        () -> {
          Map<Long, Long> actual = new HashMap<>();
          for (ScheduledSpan span : operator.fetchSchedule(regionId)) {
            for (Instant time = span.startAt();
                time.isBefore(span.endAt());
                time = time.plusSeconds(1)) {
              actual.put(
                  Duration.between(origin, time).toSeconds(),
                  span.profile().getFirst().powerWatts());
            }
          }
          return actual.equals(expected);
        });
  }

  private static void waitForExportLimits(Integer... expectedWatts) throws Exception {
    waitUntil(
        "the export limits are " + List.of(expectedWatts),
        () ->
            new RestrictionClient(site.apiClient)
                .listRestrictions(Map.of("zone_id", "elm")).stream()
                    .map(status -> status.json().path("max_export_w").asInt())
                    .toList()
                    .equals(List.of(expectedWatts)));
  }

  private static JsonNode waitForReport(String eventId) throws Exception {
    return SettlingCluster.waitForValue(
        "exactly one report for " + eventId,
        () ->
            Optional.of(
                    server.listObjects("reports").stream()
                        .filter(report -> report.path("eventID").asText().equals(eventId))
                        .toList())
                .filter(reports -> reports.size() == 1)
                .map(List::getFirst));
  }

  private static String fetchText(String scheme, int port, String path)
      throws IOException, InterruptedException {
    try (var client = HttpClient.newBuilder().sslContext(tlsContext).build()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create(scheme + "://127.0.0.1:" + port + path)).build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }
}
