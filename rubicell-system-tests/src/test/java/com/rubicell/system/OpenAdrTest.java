package com.rubicell.system;

import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.client.operator.InstructionStatus;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.client.operator.RestrictionClient;
import com.rubicell.client.operator.ScheduledSpan;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.openadr.TestVtn;
import java.io.IOException;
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
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two {@code rubicell openadr} processes follow one server, as docs/openadr.md describes. */
class OpenAdrTest {
  private static final List<String> REGION_IDS = List.of("north", "south", "east", "west");
  private static final List<Process> ADAPTERS = new ArrayList<>();

  @TempDir static Path directory;
  private static SettlingCluster site;
  private static TestVtn server;
  private static OperatorClient operator;
  private static int webhookPort;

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
    server = new TestVtn();
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      webhookPort = socket.getLocalPort();
    }
    startAdapter(
        "listen = '127.0.0.1:%1$d'\nwebhook_url = 'http://127.0.0.1:%1$d/hook'\n"
            .formatted(webhookPort));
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

  @Test
  void followsCreationPriorityChangeAndDeletionThroughAKill() throws Exception {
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
    server.deleteEvent("high");
    waitForSchedule(
        "north", start, "0-600 2000", "600-900 2000", "900-1200 2000", "1200-1800 2000");
    server.deleteEvent("low");
    waitForSchedule("north", start);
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
        () -> fetchText("/metrics").contains("rubicell_openadr_refusals{target=\"south\"} 2.0"));
    assertEquals(List.of(), operator.fetchSchedule("south"));
    assertEquals("a b", fetchText("/hook?echo=a+b"));
    assertTrue(fetchText("/hook").contains("bearer token"));
  }

  @Test
  void reportsTheEnergyOfTheStatementsAndTheCapacity() throws Exception {
    long firstPeriod = Instant.now().getEpochSecond() / SettlingCluster.PERIOD_SECONDS + 3;
    Instant start = Instant.ofEpochSecond(firstPeriod * SettlingCluster.PERIOD_SECONDS);
    putEvent(
        "metered",
        "east",
        "'reportDescriptors': [{'payloadType': 'USAGE'}]",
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

    JsonNode payloads = waitForReport("metered").findValue("payloads");
    // A late reading revises a statement, so the report lies between the first and last revisions.
    Map<Long, List<Long>> joulesByPeriod = new HashMap<>();
    for (StatementSummary summary : site.statements.listStatements(firstPeriod, firstPeriod + 3)) {
      JsonNode statement =
          new ObjectMapper()
              .readTree(site.statements.getStatement(summary.period(), summary.revision()));
      assertEquals("east", statement.at("/regions/0/region_id").asText());
      joulesByPeriod
          .computeIfAbsent(summary.period(), _ -> new ArrayList<>())
          .add(statement.at("/regions/0/energy/metered_j").asLong());
    }
    long reportedJoules = Math.round(payloads.at("/0/values/0").asDouble() * -3_600_000);
    assertTrue(
        reportedJoules >= joulesByPeriod.values().stream().mapToLong(List::getFirst).sum(),
        payloads + " " + joulesByPeriod);
    assertTrue(
        reportedJoules <= joulesByPeriod.values().stream().mapToLong(List::getLast).sum(),
        payloads + " " + joulesByPeriod);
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

  private static void startAdapter(String keys) throws IOException {
    String name = "openadr-" + ADAPTERS.size();
    Path file =
        server.writeConfiguration(
            directory.resolve(name + ".toml"),
            keys
                + "poll_interval_s = 1\n[[program]]\nid = 'p'\nprice_per_mwh = 160.5\n"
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

  private static String fetchText(String path) throws IOException, InterruptedException {
    try (var client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + webhookPort + path)).build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }
}
