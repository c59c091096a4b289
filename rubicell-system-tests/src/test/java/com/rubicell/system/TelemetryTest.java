package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.Declaration;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.TelemetrySample;
import com.rubicell.client.operator.TelemetryStream;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Credentials;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Reads telemetry and declarations from a running cluster, as docs/telemetry.md describes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TelemetryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir static Path directory;
  private static SettlingCluster site;
  private static OperatorClient operator;
  private static OpenApiDocument document;

  @BeforeAll
  static void startCluster() throws Exception {
    site =
        new SettlingCluster(
            directory,
            topology -> ((ArrayNode) topology.get("hosts").elements().next()).add("api-1"));
    site.startFleet("first,north,5000,5000,13500,9000,0\nsecond,south,4000,4000,13500,7000,0\n");
    operator = new OperatorClient(site.apiClient);
    document = new OpenApiDocument(site.apiClient.get("/v1/openapi.yaml").body());
    TestCluster.waitUntil(
        "every region has capacity",
        () ->
            operator.fetchCapacity(Instant.now(), 60).stream()
                .allMatch(region -> region.exportWatts() > 0));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (site != null) {
      site.close();
    }
  }

  @Test
  void resumesOnAnotherNodeWithTheSameSamples() throws Exception {
    NodeId firstNode = NodeId.of(NodeRole.API, 0);
    List<TelemetrySample> samples = new ArrayList<>();
    try (TelemetryStream stream = operator.openTelemetry(List.of("south"), OptionalLong.empty())) {
      while (samples.size() < 2) {
        samples.add(stream.awaitSample(TIMEOUT));
      }
      site.cluster.pauseNode(firstNode);
      while (samples.size() < 6) {
        samples.add(stream.awaitSample(TIMEOUT));
      }
    } finally {
      site.cluster.resumeNode(firstNode);
    }
    document.assertValidSchema("TelemetrySample", samples.getLast().body());
    TelemetrySample.Region south = samples.getLast().listRegions().getFirst();
    assertEquals(
        List.of("south", 1, 1),
        List.of(south.regionId(), south.batteryCount(), south.reportingCount()));
    assertEquals(7_000.0, (double) south.measurement().orElseThrow().storedWattHours(), 20);

    var apiClient =
        new ApiClient(
            site.apiClient.getEndpoints().reversed(),
            Optional.of(
                Credentials.load(
                    site.cluster.getDirectory().getCredentialsDirectory(AccessRole.VIEWER))));
    try (apiClient;
        TelemetryStream stream =
            new OperatorClient(apiClient)
                .openTelemetry(List.of("south"), OptionalLong.of(samples.get(1).getId()))) {
      for (TelemetrySample expected : samples.subList(2, samples.size())) {
        assertEquals(expected, stream.awaitSample(TIMEOUT));
      }
    }
  }

  /** It runs last, because the outage disturbs the samples and the capacity. */
  @Test
  @Order(Integer.MAX_VALUE)
  void refusesANewStreamWithoutALeaderButKeepsAnEventSourceRetrying() throws Exception {
    List<NodeId> replicas = site.cluster.getSettings().getDispatchReplicas();
    Path credentials = site.cluster.getDirectory().getCredentialsDirectory(AccessRole.VIEWER);
    var request =
        HttpRequest.newBuilder(site.apiClient.getEndpoints().getFirst().resolve("/v1/telemetry"));
    for (NodeId replica : replicas) {
      site.cluster.pauseNode(replica);
    }
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(Credentials.load(credentials).createJdkContext())
            .build()) {
      TestCluster.waitUntil(
          "a new stream is refused",
          () -> client.send(request.build(), BodyHandlers.discarding()).statusCode() == 503);

      request.header("Last-Event-ID", Long.toString(Instant.now().getEpochSecond()));
      HttpResponse<String> response = client.send(request.build(), BodyHandlers.ofString());

      assertEquals(List.of(200, "retry: 500\n\n"), List.of(response.statusCode(), response.body()));
    } finally {
      for (NodeId replica : replicas) {
        site.cluster.resumeNode(replica);
      }
    }
  }

  @Test
  void printsSamplesAndNamesAnUnknownRegion() throws Exception {
    String output =
        TestCluster.runCommand(site.cluster, "dispatch", "telemetry", "--count=2")
            .requireSuccess()
            .toString();
    assertEquals(2, Pattern.compile("Z +north +0 ").matcher(output).results().count(), output);
    for (String command : List.of("telemetry", "declarations")) {
      CommandResult result =
          TestCluster.runCommand(site.cluster, "dispatch", command, "--regions=north,west");
      assertTrue(
          result.exitStatus() != 0 && result.toString().contains("there is no region 'west'"),
          result.toString());
    }
  }

  @Test
  void declaresABookingInJsonAndCsvAndInTheFeed() throws Exception {
    document.assertValidResponse(
        "GET", "/v1/declarations", 200, site.apiClient.getJson("/v1/declarations"));
    Declaration before = operator.fetchDeclarations(List.of("north")).get(3);
    assertEquals(5_000, before.exportLimitWatts());
    TestCluster.runCommand(
            site.cluster,
            "dispatch",
            "send",
            "--regions=north",
            "--power-w=4000",
            "--duration-s=5400",
            "--price-per-mwh=90",
            "--start-at=" + before.startAt().plusSeconds(3600))
        .requireSuccess();
    List<Declaration> declarations = operator.fetchDeclarations(List.of());
    assertEquals(2 * 96, declarations.size());
    // Nine levels of 843.75 Wh are usable, and the booking takes 6,000 Wh.
    assertEquals(3_187, declarations.get(1).exportLimitWatts());
    String csv =
        TestCluster.runCommand(site.cluster, "dispatch", "declarations")
            .requireSuccess()
            .toString();
    assertTrue(
        csv.matches(
            "(?s).*\nnorth,%s[^,]*,[^,]*,0,3187,.*"
                .formatted(before.startAt().toString().substring(0, 16))),
        csv);
    TestCluster.waitUntil(
        "the feed has the change",
        () -> {
          JsonNode page = site.apiClient.getJson("/v1/events");
          document.assertValidResponse("GET", "/v1/events", 200, page);
          return page.findValuesAsText("event").contains("declarations_changed");
        });
  }
}
