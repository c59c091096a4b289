package com.rubicell.system;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Starts the smallest cluster that has every role, for tests that do not need the full one. */
public final class TestCluster {
  private TestCluster() {}

  /** Starts one shard, gateway and api node, with periods of 5 s. The caller closes the cluster. */
  public static LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    return startCluster(directory, _ -> {});
  }

  /** As {@link #startCluster(Path)}, after {@code editor} has changed the topology document. */
  public static LocalCluster startCluster(Path directory, Consumer<ObjectNode> editor)
      throws IOException, InterruptedException {
    ObjectNode document = LocalTopology.createDocument(1, 1, 1);
    document
        .withObjectProperty("cluster")
        .put("period_s", 5)
        .put("close_grace_s", 2)
        .put("assessment_window_s", 1);
    editor.accept(document);
    LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), document);
    try {
      cluster.start();
      cluster.waitUntilReady(Duration.ofMinutes(2));
    } catch (IOException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  /** Runs {@code rubicell} with {@code arguments} and the {@code --cluster} option. */
  public static CommandResult runCommand(LocalCluster cluster, Object... arguments)
      throws IOException, InterruptedException {
    List<Object> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--cluster=" + cluster.getDirectory().root());
    return CommandResult.runRubicell(allArguments.toArray());
  }

  public static void enrolFleet(LocalCluster cluster, List<FleetRow> fleet)
      throws IOException, InterruptedException {
    Path file = Files.createTempFile(cluster.getDirectory().root(), "fleet", ".csv");
    try (Writer writer = Files.newBufferedWriter(file)) {
      FleetCsv.write(fleet, writer);
    }
    runCommand(cluster, "fleet", "import", file).requireSuccess();
  }
}
