package com.rubicell.cli;

import com.rubicell.journal.JournalIds;
import com.rubicell.node.LoggingConfigurator;
import com.rubicell.node.NodeMain;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/**
 * Runs every role and a small workload in one process, so that the JVM can archive the classes they
 * load.
 *
 * <p>{@code bin/rubicell} runs it once per build. See journal/start-up.md for the gain.
 */
public final class StartupTraining {
  private StartupTraining() {}

  /** The argument is an empty scratch directory. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    long startSecond = Instant.now().getEpochSecond() / 2 * 2;
    var settings = new ClusterSettings("training", 1, 3, 1, 1, 2, 1, 2, startSecond, 1000, 15, 200);
    LoggingConfigurator.selectServerFormat();
    try (LocalCluster cluster =
        LocalCluster.create(directory.resolve("cluster"), settings, 1, 1, false)) {
      for (NodeId node : cluster.getNodes()) {
        NodeMain.startNode(cluster.getDirectory().getNodeDirectory(node));
      }
      cluster.findLeader(JournalIds.DISPATCH);
      String clusterOption = "--cluster=" + cluster.getDirectory().root();
      String workloadOption = "--workload=" + directory.resolve("workload");
      String historyOption = "--history=" + Files.createDirectories(directory.resolve("history"));
      runCommand(
          "simulate",
          "workload",
          "--workload=stress",
          "--scale=0.0003",
          "--duration-s=5",
          "--output=" + directory.resolve("workload"));
      runCommand("simulate", "enrol", clusterOption, workloadOption);
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> runCommand("simulate", "fleet", clusterOption, workloadOption, historyOption));
      runCommand("simulate", "operator", clusterOption, workloadOption, historyOption);
    }
    System.exit(0);
  }

  private static void runCommand(String... arguments) {
    int status = Main.createCommandLine(arguments).execute(arguments);
    if (status != 0) {
      throw new IllegalStateException(List.of(arguments) + " exited with status " + status);
    }
  }
}
