package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.transport.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            directory,
            document -> document.set("hosts", LocalTopology.createDocument(1, 2, 1).get("hosts")));
    client = cluster.getDirectory().createApiClient(AccessRole.OPERATOR);
    TestCluster.enrolFleet(
        cluster,
        List.of(new FleetRow("b1", "north", 5_000, 5_000, 13_500, 0, 0, Optional.empty())));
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
    client.close();
    cluster.close();
  }

  @ParameterizedTest(name = "journalId={0}")
  @ValueSource(ints = {0, 1})
  void slowLeaderHandsOverAndIsNamed(int journalId) throws Exception {
    NodeId leader = cluster.findLeader(journalId);
    cluster.delayNode(leader, 30);
    waitUntil("the leader is slow", () -> cluster.fetchStatus(List.of(leader)).isSlow(leader));
    cluster.delayNode(leader, 60);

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
    waitForStatusLine(leader + " on 127.0.0.1 is cut off from api-0");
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
      if (Files.readString(cluster.getDirectory().getLogFile(node)).contains(text)) {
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
}
