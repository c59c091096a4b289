package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves a fleet from one shard to four under load, while nodes are killed. */
class RebalanceSystemTest {
  private static final int SHARD_COUNT = 4;

  @TempDir Path directory;

  @Test
  void countsEveryReadingOnce() throws Exception {
    Path workloadDirectory = directory.resolve("workload");
    String workload = "--workload=" + workloadDirectory;
    String history = "--history=" + directory.resolve("history");
    CommandResult.runRubicell(
            "simulate",
            "workload",
            "--workload=stress",
            "--scale=0.001",
            "--instructions-per-minute=100",
            "--duration-s=30",
            "--seed=1",
            "--output=" + workloadDirectory)
        .requireSuccess();
    List<FleetRow> fleet = FleetCsv.read(workloadDirectory.resolve("fleet.csv"));
    try (LocalCluster cluster =
            TestCluster.startCluster(
                directory,
                document -> {
                  document.set(
                      "hosts", LocalTopology.createDocument(SHARD_COUNT, 2, 1).get("hosts"));
                  document.withObjectProperty("cluster").put("initial_shard_count", 1);
                });
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      TestCluster.enrolFleet(cluster, fleet);
      String refusal = runCommand(cluster, "cluster", "rebalance").standardError();
      assertTrue(refusal.contains("has one metering shard"), refusal);
      for (int shard = 1; shard < SHARD_COUNT; shard++) {
        runCommand(cluster, "cluster", "add-shard", shard).requireSuccess();
      }
      String clusterOption = "--cluster=" + cluster.getDirectory().root();
      var batteries =
          executor.submit(
              () ->
                  CommandResult.runRubicell("simulate", "fleet", clusterOption, workload, history));
      var operator =
          executor.submit(
              () ->
                  CommandResult.runRubicell(
                      "simulate", "operator", clusterOption, workload, history));
      TestCluster.waitForAcceptedInstruction(cluster);

      // The gateway's batteries resend readings from before the boundary after it.
      NodeId gateway = NodeId.parse("gateway-0");
      runCommand(cluster, "cluster", "rebalance", "--wait").requireSuccess();
      cluster.killNode(gateway);
      cluster.killNode(cluster.findLeader(JournalIds.forShard(0)));
      cluster.killNode(cluster.findLeader(JournalIds.DISPATCH));
      cluster.start();

      batteries.get().requireSuccess();
      operator.get().requireSuccess();
      cluster.waitUntilReady(Duration.ofMinutes(2));
      var mapper = new ObjectMapper();
      JsonNode report =
          mapper.readTree(
              runCommand(
                      cluster,
                      "simulate",
                      "check",
                      workload,
                      history,
                      "--bundles=" + directory.resolve("bundles"))
                  .requireSuccess());
      assertEquals(0, report.get("violations").asInt());
      assertTrue(report.at("/readings/counted").asInt() > 25 * fleet.size(), report.toString());
      for (int shard = 1; shard < SHARD_COUNT; shard++) {
        NodeId leader = cluster.findLeader(JournalIds.forShard(shard));
        assertTrue(
            TestCluster.waitForReport(cluster, leader).get("commit_index").asLong() > 10,
            "shard " + shard + " must hold readings");
      }
    }
  }
}
