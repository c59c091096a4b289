package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.journal.JournalIds;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterStatus;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.PrivateFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/sites.md on a running cluster, and checks the clients' histories. */
class SiteLossTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void resumesAfterARestartAndRebuildsALostSiteUnderLoad() throws Exception {
    String workload = "--workload=" + directory.resolve("workload");
    String history = "--history=" + directory.resolve("history");
    CommandResult.runRubicell(
            "simulate",
            "workload",
            "--workload=stress",
            "--scale=0.001",
            "--instructions-per-minute=200",
            "--duration-s=60",
            "--seed=1",
            "--output=" + directory.resolve("workload"))
        .requireSuccess();
    try (LocalCluster cluster =
            TestCluster.startCluster(
                directory,
                document -> {
                  document.withArray("/hosts/127.0.0.1").add("api-1").add("gateway-1");
                  LocalTopology.distributeOverSites(document);
                });
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      runCommand(cluster, "simulate", "enrol", workload).requireSuccess();
      var fleet =
          executor.submit(() -> runCommand(cluster, "simulate", "fleet", workload, history));
      var operator =
          executor.submit(() -> runCommand(cluster, "simulate", "operator", workload, history));
      waitUntil(
          "site a is safe to lose",
          () -> runCommand(cluster, "cluster", "status", "--safe-to-lose=a").exitStatus() == 0);
      TestCluster.waitForAcceptedInstruction(cluster);

      ClusterDirectory original = cluster.getDirectory();
      original.getTopology().getSiteNodes("a").forEach(cluster::killNode);
      assertFailsWith(
          "site c is not safe to lose",
          runCommand(cluster, "cluster", "status", "--safe-to-lose=c"));
      restartAndResume(cluster, NodeId.parse("dispatch-2"), NodeId.parse("metering-0-1"));
      rebuildSite(cluster);
      assertReturningSiteIsRefused(original);

      fleet.get().requireSuccess();
      operator.get().requireSuccess();
      JsonNode report =
          new ObjectMapper()
              .readTree(
                  runCommand(
                          cluster,
                          "simulate",
                          "check",
                          workload,
                          history,
                          "--bundles=" + directory.resolve("bundles"))
                      .requireSuccess());
      assertEquals(0, report.get("violations").asInt());
      assertTrue(report.at("/readings/counted").asInt() > 50 * 180, report.toString());

      // The rebuilt replicas make a majority with the last one of another site.
      original.getTopology().getSiteNodes("b").forEach(cluster::killNode);
      cluster.findLeader(JournalIds.DISPATCH);
      cluster.findLeader(JournalIds.forShard(0));
      cluster.waitUntilReady(TIMEOUT);
    }
  }

  private static void restartAndResume(
      LocalCluster cluster, NodeId dispatchNode, NodeId meteringNode) throws Exception {
    List<NodeId> nodes = List.of(dispatchNode, meteringNode);
    for (NodeId node : nodes) {
      cluster.killNode(node);
      cluster.startNode(node);
    }
    waitUntil(
        "both wait for their peers",
        () -> {
          ClusterStatus status = cluster.fetchStatus(cluster.getNodes());
          return nodes.stream().allMatch(status::lacksRecoveryQuorum);
        });
    assertFailsWith(
        dispatchNode + " on 127.0.0.3 cannot recover", runCommand(cluster, "cluster", "status"));
    try (ApiClient viewer = cluster.getDirectory().createApiClient(AccessRole.VIEWER)) {
      assertEquals(
          403,
          viewer
              .send(
                  "PUT",
                  cluster.getDirectory().getAdminEndpoint(dispatchNode) + "/resume?reason=none",
                  "",
                  new byte[0])
              .status());
    }
    runCommand(
            cluster,
            "cluster",
            "resume",
            dispatchNode,
            meteringNode,
            "--reason=only the processes restarted")
        .requireSuccess();
    for (NodeId node : nodes) {
      assertFalse(cluster.fetchStatus(cluster.getNodes()).lacksRecoveryQuorum(node));
    }
  }

  private static void rebuildSite(LocalCluster cluster) throws Exception {
    Path file = cluster.getDirectory().root().resolve("cluster.toml");
    PrivateFiles.write(file, Files.readString(file).replace("127.0.0.1", "127.0.0.4"));
    runCommand(cluster, "cluster", "update").requireSuccess();
    cluster.reloadConfiguration();
    cluster.start();
    cluster.waitUntilReady(TIMEOUT);
  }

  private static void assertReturningSiteIsRefused(ClusterDirectory original) throws Exception {
    List<NodeId> nodes = List.of(NodeId.parse("dispatch-0"), NodeId.parse("dispatch-3"));
    List<ProcessHandle> processes = new ArrayList<>();
    try (ApiClient viewer = original.createApiClient(AccessRole.VIEWER)) {
      for (NodeId node : nodes) {
        processes.add(new NodeProcesses(original).startNode(node));
      }
      for (NodeId node : nodes) {
        waitUntil(
            "the old " + node + " is refused",
            () -> Files.readString(original.getLogFile(node)).contains("stop the old machine"));
        assertFalse(ClusterStatus.fetch(original, viewer, nodes).isReady(node));
      }
    } finally {
      NodeProcesses.stopProcesses(processes, Duration.ZERO);
    }
  }

  private static void assertFailsWith(String expectedText, CommandResult result) {
    assertEquals(1, result.exitStatus(), result::toString);
    assertTrue(result.standardOutput().contains(expectedText), result::toString);
  }
}
