package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import com.rubicell.testkit.ExampleBattery;
import com.rubicell.testkit.ExternalPrograms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the readings of stock MQTT clients through faults. Each battery has its own region. */
final class MeteringSystemTest {
  private static final int PERIOD_SECONDS = 5;
  private static final NodeId GATEWAY = NodeId.parse("gateway-0");
  private static final String STATUS =
      "{\"type\":\"status\",\"boot_id\":1,\"uptime_ms\":1,\"soc_wh\":7000}";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static ApiClient client;

  private final List<Process> processes = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            directory,
            document -> document.set("hosts", LocalTopology.createDocument(1, 2, 1).get("hosts")));
    client = new RetryingApiClient(cluster, AccessRole.OPERATOR);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @AfterEach
  void stopClients() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void judgesAReadingByTheRatingOfItsSecond() throws Exception {
    importBattery("derated", 5000, "");
    long second = Instant.now().getEpochSecond() + 1;
    waitUntil("that second has ended", () -> Instant.now().getEpochSecond() > second);
    importBattery("derated", 3000, "");
    int joules = 5000 + ProtocolLimits.METER_STEP_JOULES;
    int refusedCount = getGatewayStatus("readings_refused_exceeds_rating").asInt();

    publishRecords(
        "derated",
        formatReading(second, joules),
        formatReading(Instant.now().getEpochSecond() + 1, joules));

    waitForRegionValue("derated", second, "/energy/metered_j", joules);
    assertEquals(refusedCount + 1, getGatewayStatus("readings_refused_exceeds_rating").asInt());
  }

  @Test
  void countsAnEarlyReadingUntilItsTrueValueArrivesAndRefusesAnAbsurdDate() throws Exception {
    importBattery("early", 5000, "");
    long second = Instant.now().getEpochSecond() + 8;

    publishRecords("early", formatReading(4_000_000_000L, 1), formatReading(second, 77));

    assertEquals(1, getGatewayStatus("readings_refused_in_future").asInt());
    waitForRegionValue("early", second, "/energy/metered_j", 77);

    publishRecords("early", formatReading(second, 3000));

    waitForRegionValue("early", second, "/energy/metered_j", 3000);
  }

  @Test
  void showsABatteryWhoseClockIsBehind() throws Exception {
    importBattery("behind", 5000, "");
    startMosquitto("mosquitto_sub", "behind", "-t", "v1/json/#");

    waitUntil(
        "the skew is shown",
        () -> {
          publishRecords("behind", STATUS, formatReading(Instant.now().getEpochSecond() - 1500, 0));
          return getAvailability("behind").equals("clock_skew");
        });

    assertTrue(hasRegionValue(client.get("/v1/regions"), "behind", "/clock_skew_count", 1));
    JsonNode skew = getGatewayStatus("most_skewed").get(0);
    assertEquals("behind", skew.path("battery_id").asText());
    assertEquals(-1500, skew.path("skew_s").asDouble(), 10);
  }

  @Test
  void leavesARefusedReadingOutOfMeteredPower() throws Exception {
    importBattery("garbled", 5000, "");
    startMosquitto("mosquitto_sub", "garbled", "-t", "v1/json/#");

    waitUntil(
        "only the valid reading is metered",
        () -> {
          long second = Instant.now().getEpochSecond();
          publishRecords(
              "garbled", STATUS, formatReading(second - 1, 40), formatReading(second, 13_485_600));
          return hasRegionValue(client.get("/v1/regions"), "garbled", "/metered_w", 40);
        });
  }

  @Test
  void showsTwoDevicesWithOneIdentityOnDifferentGateways() throws Exception {
    importBattery("cloned", 5000, "");
    startExampleBattery("cloned", 0);
    startExampleBattery("cloned", 1);

    waitUntil("the conflict is shown", () -> getAvailability("cloned").equals("identity_conflict"));
  }

  @Test
  void losesNoReadingWhenClocksStep() throws Exception {
    importBattery("stepped", 5000, "");
    int refusedCount = getGatewayStatus("readings_refused").asInt();
    try {
      for (NodeId node : cluster.getSettings().getDispatchReplicas()) {
        cluster.offsetWallClock(node, 30_000);
      }
      startExampleBattery("stepped", 0);
      waitUntil("it is available", () -> getAvailability("stepped").equals("available"));
      for (NodeId node : cluster.getNodes()) {
        cluster.offsetWallClock(node, -10_000);
      }
      waitForRegionValue(
          "stepped",
          Instant.now().getEpochSecond() + PERIOD_SECONDS,
          "/readings_counted",
          PERIOD_SECONDS);
    } finally {
      for (NodeId node : cluster.getNodes()) {
        cluster.healNode(node);
      }
    }
    assertEquals(refusedCount, getGatewayStatus("readings_refused").asInt());
  }

  @Test
  void shardOutageIsNamedAndLeavesTheBatteryAvailable() throws Exception {
    importBattery("stranded", 5000, "");
    startExampleBattery("stranded", 0);
    waitUntil("it is available", () -> getAvailability("stranded").equals("available"));
    List<NodeId> majority = cluster.getSettings().getMeteringReplicas(0).subList(0, 2);
    String feedPath = "/v1/events?after=" + client.getJson("/v1/regions").get("index");
    long startSecond = Instant.now().getEpochSecond();
    try {
      for (NodeId node : majority) {
        cluster.partitionNode(node);
      }
      waitUntil(
          "Paho's 20 messages and the status timeout have passed",
          () -> {
            assertNotEquals("offline", getAvailability("stranded"));
            return Instant.now().getEpochSecond() > startSecond + 28;
          });
      waitUntil(
          "the feed names the shard",
          () -> client.getJson(feedPath).findPath("missing_shards").toString().equals("[0]"));
    } finally {
      for (NodeId node : majority) {
        cluster.healNode(node);
      }
    }
    waitForRegionValue("stranded", startSecond + 20, "/readings_counted", PERIOD_SECONDS);
  }

  private void startExampleBattery(String batteryId, int gatewayIndex) throws Exception {
    startProcess(
        findPython(),
        ExampleBattery.SCRIPT,
        batteryId,
        "127.0.0.1:" + getGatewayPort(gatewayIndex),
        "--credentials=" + issueCredentials(AccessRole.BATTERY, batteryId));
  }

  private void publishRecords(String batteryId, String... records) throws Exception {
    Process publisher =
        startMosquitto(
            "mosquitto_pub", batteryId, "-q", 1, "-t", "v1/json/report", "-m", List.of(records));
    waitUntil("the message is acknowledged", () -> !publisher.isAlive());
  }

  private Process startMosquitto(String program, String batteryId, Object... options)
      throws Exception {
    assumeTrue(ExternalPrograms.isInstalled(program), program + " is not installed");
    Path credentials = issueCredentials(AccessRole.BATTERY, batteryId);
    List<Object> command =
        new ArrayList<>(List.of(program, "-V", 5, "-h", "127.0.0.1", "-p", getGatewayPort(0)));
    command.addAll(List.of("--cafile", credentials.resolve("ca.pem")));
    command.addAll(List.of("--cert", credentials.resolve("certificate.pem")));
    command.addAll(List.of("--key", credentials.resolve("key.pem")));
    command.addAll(List.of(options));
    return startProcess(command.toArray());
  }

  private Process startProcess(Object... command) throws Exception {
    processes.add(
        new ProcessBuilder(Stream.of(command).map(String::valueOf).toList())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start());
    return processes.getLast();
  }

  private static void waitForRegionValue(
      String regionId, long second, String pointer, long expected) throws Exception {
    waitUntil(
        pointer + " of " + regionId + " is " + expected,
        () ->
            hasRegionValue(
                client.get("/v1/statements/" + second / PERIOD_SECONDS + "/latest"),
                regionId,
                pointer,
                expected));
  }

  private static boolean hasRegionValue(
      ApiResponse response, String regionId, String pointer, long expected) throws Exception {
    return response.status() == 200
        && response.parseJson().findParents("region_id").stream()
            .filter(region -> region.path("region_id").asText().equals(regionId))
            .anyMatch(region -> region.at(pointer).asLong() == expected);
  }

  private static void importBattery(String batteryId, int ratedWatts, String hubId)
      throws Exception {
    Path file = directory.resolve(batteryId + ".csv");
    Files.writeString(
        file,
        "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,hub_id\n"
            + "%1$s,%1$s,%2$d,%2$d,13500,%3$s\n".formatted(batteryId, ratedWatts, hubId));
    runCommand(cluster, "fleet", "import", "--allow-changes", file).requireSuccess();
    TestCluster.waitForGateways(cluster);
  }

  private static Path issueCredentials(AccessRole role, String name) throws Exception {
    Path credentials = directory.resolve(name);
    if (!Files.exists(credentials)) {
      CertificateAuthority.load(cluster.getDirectory().getAuthorityDirectory())
          .issueCredentials(new Identity(role, name), List.of())
          .save(credentials);
    }
    return credentials;
  }

  private static String findPython() throws Exception {
    return ExampleBattery.findInterpreter().orElseGet(() -> abort(ExampleBattery.SKIP_REASON));
  }

  private static String getAvailability(String batteryId) throws Exception {
    return SettlingCluster.waitForValue(
        "the state of " + batteryId,
        () ->
            Optional.of(
                client.getJson("/v1/batteries/" + batteryId).path("availability").asText()));
  }

  private static JsonNode getGatewayStatus(String name) throws Exception {
    return TestCluster.waitForReport(cluster, GATEWAY).findPath(name);
  }

  private static int getGatewayPort(int gatewayIndex) {
    return cluster.getDirectory().getGatewayAddresses().get(gatewayIndex).getPort();
  }

  private static String formatReading(long second, int joules) {
    return "{\"type\":\"reading\",\"second\":%d,\"energy_j\":%d,\"instruction_index\":0}"
        .formatted(second, joules);
  }
}
