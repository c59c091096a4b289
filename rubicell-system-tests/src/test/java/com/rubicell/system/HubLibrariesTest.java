package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.model.battery.StatusExtension;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Hubs on four MQTT libraries renumber their slots, restart, and lose a gateway and a shard. Each
 * battery has a region and an energy of its own, so statements show whose reading was counted.
 */
final class HubLibrariesTest {
  private static final int PERIOD_SECONDS = 5;
  private static final int LATE_BATTERY = 3;
  private static final NodeId GATEWAY = NodeId.parse("gateway-0");

  @TempDir private Path directory;
  private final List<StockLibraryHub> hubs = new ArrayList<>();

  /** By period, each region's readings and joules. */
  private final Map<Long, Map<String, List<Long>>> expectedTotals = new TreeMap<>();

  private LocalCluster cluster;
  private long nextSecond;

  @AfterEach
  void stopProcesses() throws Exception {
    hubs.forEach(StockLibraryHub::close);
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void losesAndMisattributesNoReading() throws Exception {
    createHubs();
    cluster =
        TestCluster.startCluster(
            directory,
            document -> document.set("hosts", LocalTopology.createDocument(1, 2, 1).get("hosts")));
    nextSecond = Instant.now().getEpochSecond();
    long firstSecond = nextSecond;
    importBatteries(firstSecond, 0, 1, 2);
    restartHubs(/* gatewayIndex= */ 0);
    reportUntil("each hub has attached", hub -> hub.getRenumberingCount() >= 1);
    reportUntil("each hub has a PUBACK", hub -> hub.getReasonCodes().contains(0));

    // The libraries resend what the gateway's crash leaves unacknowledged.
    List<NodeId> majority = cluster.getSettings().getMeteringReplicas(0).subList(0, 2);
    majority.forEach(cluster::killNode);
    reportUntil(
        "the shard's outage shows",
        hub ->
            hub.countStoredMessages() >= 3
                && (!hub.readsReasonCodes || hub.getReasonCodes().contains(0x97)));
    cluster.killNode(GATEWAY);
    cluster.startNode(GATEWAY);
    for (NodeId node : majority) {
      cluster.startNode(node);
    }
    reportUntil("each hub has reconnected", hub -> hub.getRenumberingCount() >= 2);

    // New processes publish the stored payloads, to a gateway that has never seen these hubs.
    cluster.killNode(GATEWAY);
    reportUntil("each hub has stored messages", hub -> hub.countStoredMessages() >= 3);
    Map<StockLibraryHub, Integer> previousCounts = new HashMap<>();
    hubs.forEach(hub -> previousCounts.put(hub, hub.getRenumberingCount()));
    restartHubs(/* gatewayIndex= */ 1);
    reportUntil(
        "each hub has restarted", hub -> hub.getRenumberingCount() > previousCounts.get(hub));

    hubs.forEach(hub -> storeReadings(hub, firstSecond, LATE_BATTERY));
    reportUntil(
        "a reading of an unknown battery is kept by the hub or the cluster",
        hub ->
            hub.readsReasonCodes
                ? hub.getReasonCodes().contains(0x87)
                : !hub.hasStoredReading(LATE_BATTERY));
    importBatteries(firstSecond, LATE_BATTERY);
    waitUntil(
        "each outbox is empty",
        () -> {
          hubs.forEach(StockLibraryHub::publishOutbox);
          return hubs.stream().allMatch(hub -> hub.countStoredMessages() == 0);
        });

    for (StockLibraryHub hub : hubs) {
      assertFalse(hub.getReasonCodes().contains(0x83), hub.name);
      assertEquals(hub.readsReasonCodes, hub.getReasonCodes().contains(0x87), hub.name);
    }
    checkStatements();
  }

  private void createHubs() throws Exception {
    String python =
        ExampleBattery.findInterpreter().orElseGet(() -> abort(ExampleBattery.SKIP_REASON));
    assumeTrue(runProgram("node", "-e", "require('mqtt')"), "NODE_PATH lacks MQTT.js");
    assumeTrue(
        ExternalPrograms.isInstalled("gcc") && Files.exists(Path.of("/usr/include/mosquitto.h")),
        "gcc or libmosquitto-dev is not installed");
    String mosquitto = directory.resolve("mosquitto_adapter").toString();
    assertTrue(
        runProgram("gcc", findAdapter("mosquitto_adapter.c"), "-lmosquitto", "-o", mosquitto));
    String mqttJs = findAdapter("mqttjs-adapter.cjs");
    hubs.add(new StockLibraryHub("paho", false, 0, python, findAdapter("test_paho_adapter.py")));
    hubs.add(new StockLibraryHub("mqttjs-default", false, 0, "node", mqttJs, "{}"));
    hubs.add(
        new StockLibraryHub(
            "mqttjs",
            true,
            0,
            "node",
            mqttJs,
            "{\"properties\":{\"requestProblemInformation\":true}}"));
    hubs.add(new StockLibraryHub("mosquitto", true, 0, mosquitto));
    hubs.add(
        new StockLibraryHub(
            "hivemq",
            true,
            StatusExtension.REASON_CODE_FEATURE,
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            HiveMqAdapter.class.getName()));
  }

  private void restartHubs(int gatewayIndex) throws Exception {
    for (StockLibraryHub hub : hubs) {
      Path credentials = directory.resolve(hub.name);
      if (Files.notExists(credentials)) {
        CertificateAuthority.load(cluster.getDirectory().getAuthorityDirectory())
            .issueCredentials(new Identity(AccessRole.HUB, hub.name), List.of())
            .save(credentials);
      }
      hub.restartAdapter(
          cluster.getDirectory().getGatewayAddresses().get(gatewayIndex).getPort(), credentials);
    }
  }

  /** Reports each second that ends, until every hub meets {@code condition}. */
  private void reportUntil(String description, Predicate<StockLibraryHub> condition)
      throws Exception {
    try {
      waitUntil(
          description,
          () -> {
            for (; nextSecond < Instant.now().getEpochSecond(); nextSecond++) {
              for (StockLibraryHub hub : hubs) {
                storeReadings(hub, nextSecond, 0, 1, 2);
                hub.publishOutbox();
              }
            }
            return hubs.stream().allMatch(condition);
          });
    } catch (AssertionError e) {
      throw new AssertionError(
          "failed for " + hubs.stream().filter(condition.negate()).toList(), e);
    }
  }

  private void storeReadings(StockLibraryHub hub, long second, int... batteryNumbers) {
    List<String> records = new ArrayList<>();
    for (int number : batteryNumbers) {
      String batteryId = hub.name + "-" + number;
      long joules = 1000L * number + second % 997 + 1;
      records.add(
          "{'type':'reading','battery_id':'%s','second':%d,'energy_j':%d,'instruction_index':0}"
              .formatted(batteryId, second, joules));
      expectedTotals
          .computeIfAbsent(second / PERIOD_SECONDS, _ -> new TreeMap<>())
          .merge(
              batteryId,
              List.of(1L, joules),
              (totals, _) -> List.of(totals.getFirst() + 1, totals.getLast() + joules));
    }
    hub.storeMessage(records.toString().replace('\'', '"'));
  }

  private void importBatteries(long firstSecond, int... batteryNumbers) throws Exception {
    List<String> lines =
        new ArrayList<>(
            List.of("battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,hub_id"));
    for (StockLibraryHub hub : hubs) {
      IntStream.of(batteryNumbers)
          .mapToObj(
              number -> "%1$s-%2$d,%1$s-%2$d,5000,5000,13500,%1$s".formatted(hub.name, number))
          .forEach(lines::add);
    }
    Path file = Files.write(directory.resolve("fleet.csv"), lines);
    runCommand(
            cluster,
            "fleet",
            "import",
            "--enrolled-from=" + Instant.ofEpochSecond(firstSecond),
            file)
        .requireSuccess();
  }

  private void checkStatements() throws Exception {
    try (ApiClient client = new RetryingApiClient(cluster, AccessRole.OPERATOR)) {
      for (var period : expectedTotals.entrySet()) {
        try {
          waitUntil(
              "period " + period.getKey() + " counts every reading",
              () -> period.getValue().equals(fetchTotals(client, period.getKey())));
        } catch (AssertionError e) {
          assertEquals(period.getValue(), fetchTotals(client, period.getKey()));
          throw e;
        }
      }
    }
  }

  private static Map<String, List<Long>> fetchTotals(ApiClient client, long period)
      throws Exception {
    Map<String, List<Long>> totals = new TreeMap<>();
    ApiResponse response = client.get("/v1/statements/" + period + "/latest");
    if (response.status() == 200) {
      for (JsonNode region : response.parseJson().findParents("region_id")) {
        long readingCount = region.path("readings_counted").asLong();
        if (readingCount > 0) {
          totals.put(
              region.path("region_id").asText(),
              List.of(readingCount, region.at("/energy/metered_j").asLong()));
        }
      }
    }
    return totals;
  }

  private static String findAdapter(String fileName) throws Exception {
    return Path.of(HubLibrariesTest.class.getResource("/mqtt-adapters/" + fileName).toURI())
        .toString();
  }

  private static boolean runProgram(String... command) throws Exception {
    return ExternalPrograms.isInstalled(command[0])
        && new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor()
            == 0;
  }
}
