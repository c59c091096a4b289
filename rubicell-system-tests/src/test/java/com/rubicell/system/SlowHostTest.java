package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.bench.Polling;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests nodes that are slow, stalled or partly cut off, on a cluster with two gateways. */
final class SlowHostTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static ApiClient client;
  private static Process fleet;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            directory,
            document -> document.set("hosts", LocalTopology.createDocument(1, 2, 1).get("hosts")));
    client = new RetryingApiClient(cluster, AccessRole.OPERATOR);
    Path workload = Files.createDirectories(directory.resolve("workload"));
    Files.writeString(
        workload.resolve("fleet.csv"),
        "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,initial_soc_wh,link_rtt_ms\nb1,north,5000,5000,13500,7000,0\n");
    // The fleet runs until the workload's last instruction, which no operator process submits.
    Files.writeString(
        workload.resolve("instructions.csv"),
        "offset_ms,instruction_id,region_ids,power_w,duration_s,price_per_mwh\n900000,last,north,0,1,0\n");
    runCommand(cluster, "fleet", "import", workload.resolve("fleet.csv")).requireSuccess();
    fleet =
        CommandResult.createRubicellProcess(
                "simulate",
                "fleet",
                "--workload",
                workload,
                "--history",
                directory.resolve("history"),
                "--cluster",
                cluster.getDirectory().root())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("fleet.log").toFile())
            .start();
  }

  @AfterEach
  void healCluster() throws Exception {
    for (NodeId node : cluster.getNodes()) {
      cluster.healNode(node);
    }
    cluster.waitUntilReady(Duration.ofMinutes(2));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    fleet.destroyForcibly().waitFor();
    client.close();
    cluster.close();
  }

  @ParameterizedTest(name = "journalId={0}")
  @ValueSource(ints = {0, 1})
  void slowLeaderHandsOverAndIsNamed(int journalId) throws Exception {
    NodeId leader = cluster.findLeader(journalId);
    // The threshold is 5/12 of this timeout, which a small machine raises.
    int timeoutMillis = cluster.getSettings().electionTimeoutMillis();
    cluster.delayNode(leader, timeoutMillis / 2);
    waitUntil("the leader is slow", () -> cluster.fetchStatus(List.of(leader)).isSlow(leader));
    cluster.delayNode(leader, timeoutMillis);

    waitUntil("another replica leads", () -> !cluster.findLeader(journalId).equals(leader));
    waitForStatusLine(leader + " on 127.0.0.1 is slow");
    try (ApiClient viewer = cluster.getDirectory().createApiClient(AccessRole.VIEWER)) {
      URI metrics = cluster.getDirectory().getAdminEndpoint(leader).resolve("/metrics");
      waitUntil(
          "the metric is set",
          () ->
              new String(
                      viewer
                          .sendAsync(metrics, "GET", "", new byte[0], Duration.ofSeconds(30))
                          .join()
                          .body(),
                      StandardCharsets.UTF_8)
                  .contains("rubicell_link_slow 1"));
    }
  }

  @Test
  void leaderThatIsCutOffFromItsClientsHandsOverAndIsNamed() throws Exception {
    NodeId leader = cluster.findLeader(JournalIds.DISPATCH);
    cluster.partitionNode(leader, Set.of(NodeRole.API, NodeRole.GATEWAY));

    waitForAcceptance();
    waitForStatusLine(leader + " on 127.0.0.1 is cut off from api-0, gateway-0, gateway-1");
  }

  @Test
  void gatewayThatCannotSendClosesItsPortAndShedsItsBattery() throws Exception {
    NodeId gateway = waitForBatteryConnection();
    InetSocketAddress address = cluster.getDirectory().getGatewayAddresses().get(gateway.index());
    cluster.partitionNode(gateway, Set.of(NodeRole.DISPATCH));

    waitUntil("the battery has moved", () -> !waitForBatteryConnection().equals(gateway));
    assertFalse(cluster.fetchStatus(List.of(gateway)).isReady(gateway));
    assertThrows(
        ConnectException.class,
        () -> new Socket(address.getHostString(), address.getPort()).close());
  }

  @Test
  void gatewayThatKeepsStallingShedsItsBattery() throws Exception {
    NodeId gateway = waitForBatteryConnection();
    waitUntil(
        "the gateway moves its battery",
        () -> {
          cluster.pauseNode(gateway);
          Thread.sleep(700);
          cluster.resumeNode(gateway);
          return hasLogLine(gateway, "stalls or gets its grants late")
              && countConnections(NodeId.of(NodeRole.GATEWAY, 1 - gateway.index())) == 1;
        });
  }

  /** Heals the cluster after a refusal, which is right once no gateway could send for 2 s. */
  private Optional<OperatorInstruction> submitWithoutUsableGrant() throws Exception {
    waitUntil(
        "the battery is available",
        () -> client.getJson("/v1/regions").at("/regions/0/available_count").asInt() == 1);
    // The gateways stay registered and report their results, but every grant is too old to use.
    for (NodeId gateway : cluster.getDirectory().getTopology().getNodes(NodeRole.GATEWAY)) {
      cluster.delayNode(gateway, 300);
      waitUntil(
          "the grant has expired", () -> !cluster.fetchStatus(List.of(gateway)).isReady(gateway));
    }
    OperatorInstruction instruction = createInstruction(-1_000);
    InstructionResult result =
        TestCluster.submitUntilFinal(new OperatorClient(client), instruction);
    if (result.getReason().equals("insufficient_capacity")) {
      healCluster();
      // The 2 s start again only after 1.5 s with usable grants.
      Thread.sleep(2_000);
      return Optional.empty();
    }
    return Optional.of(instruction);
  }

  @Test
  void reportsAnInstructionThatNoGatewayCouldSend() throws Exception {
    OperatorInstruction instruction =
        SettlingCluster.waitForValue(
            "an instruction with capacity", this::submitWithoutUsableGrant);
    InstructionResult result =
        TestCluster.submitUntilFinal(new OperatorClient(client), instruction);
    assertEquals(InstructionResult.Status.ACCEPTED, result.status(), result::toString);

    waitUntil(
        "the feed reports it",
        () ->
            client
                .getJson("/v1/events?after=" + result.getIndex())
                .findValues("instructions")
                .toString()
                .contains(result.body().path("instruction_id").asText()));
    assertTrue(TestCluster.submitUntilFinal(new OperatorClient(client), instruction).isUnsent());
    String status =
        TestCluster.runCommand(cluster, "dispatch", "status", instruction.instructionId())
            .requireSuccess();
    assertTrue(status.contains("NOT sent"), status);
  }

  @Test
  void refusesAnInstructionThatAPausedMajorityLeftUncommitted() throws Exception {
    // The instruction must be appended in the 180 ms before the leader notices the pause.
    waitUntil(
        "a leader has discarded an entry",
        () -> {
          waitForAcceptance();
          NodeId leader = cluster.findLeader(JournalIds.DISPATCH);
          List<NodeId> majority =
              cluster.getSettings().getDispatchReplicas().stream()
                  .filter(node -> !node.equals(leader))
                  .limit(3)
                  .toList();
          OperatorInstruction instruction = createInstruction(0);
          CompletableFuture<InstructionResult> result;
          try {
            for (NodeId node : majority) {
              cluster.pauseNode(node);
            }
            result = new OperatorClient(client).submit(instruction);
            Thread.sleep(6_000);
          } finally {
            for (NodeId node : majority) {
              cluster.resumeNode(node);
            }
          }
          assertEquals(
              InstructionResult.Status.REFUSED, result.join().status(), result.join()::toString);
          return result.join().getReason().equals("expired")
              && hasDispatchLogLine("Discarding entries");
        });
  }

  private static boolean hasDispatchLogLine(String text) throws IOException {
    for (NodeId node : cluster.getSettings().getDispatchReplicas()) {
      if (hasLogLine(node, text)) {
        return true;
      }
    }
    return false;
  }

  private static void waitForStatusLine(String text) throws Exception {
    waitUntil(
        "cluster status prints " + text,
        () -> runCommand(cluster, "cluster", "status").standardOutput().contains(text));
  }

  @Test
  void majorityThatRestartsThirtyDaysAheadKeepsJournalTime() throws Exception {
    List<NodeId> majority = cluster.getSettings().getDispatchReplicas().subList(0, 3);
    for (NodeId node : majority) {
      cluster.killNode(node);
      Files.writeString(
          cluster.getDirectory().getNodeDirectory(node).resolve("jvm.options"),
          "-Drubicell.initialClockOffsetMillis=" + Duration.ofDays(30).toMillis() + "\n",
          StandardOpenOption.APPEND);
    }
    cluster.start();
    cluster.waitUntilReady(Duration.ofMinutes(2));

    // After a step, every instruction would be refused as expired.
    waitForAcceptance();
    assertTrue(hasLogLine(majority.getFirst(), "The wall clock has stepped"));
  }

  private static void waitForAcceptance() throws Exception {
    waitUntil(
        "an instruction is accepted",
        () ->
            new OperatorClient(client).submit(createInstruction(0)).join().status()
                == InstructionResult.Status.ACCEPTED);
  }

  private static OperatorInstruction createInstruction(long watts) {
    return OperatorInstruction.createConstant(
        "instruction-" + System.nanoTime(),
        Instant.ofEpochMilli(System.currentTimeMillis()),
        List.of("north"),
        BigDecimal.ZERO,
        watts,
        4);
  }

  private static boolean hasLogLine(NodeId node, String text) throws IOException {
    return Files.readString(cluster.getDirectory().getLogFile(node)).contains(text);
  }

  private static int countConnections(NodeId gateway) {
    return cluster.fetchStatus(List.of(gateway)).getReport(gateway).path("connections").asInt();
  }

  /** Returns the gateway that holds the battery. */
  private static NodeId waitForBatteryConnection() throws Exception {
    return Polling.waitForValue(
        "the battery's connection",
        () ->
            cluster.getDirectory().getTopology().getNodes(NodeRole.GATEWAY).stream()
                .filter(gateway -> countConnections(gateway) == 1)
                .findFirst());
  }
}
