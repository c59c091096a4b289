package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Starts the smallest cluster that has every role, for tests that do not need the full one. */
public final class TestCluster {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final List<String> LIGHT_JVM_OPTIONS =
      List.of(
          "-XX:ActiveProcessorCount=2",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:CompileThresholdScaling=4",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-Xms64m",
          "-Xmx2g");

  private TestCluster() {}

  /** Starts one shard, gateway and api node, with periods of 5 s. The caller closes the cluster. */
  public static LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    return startCluster(directory, _ -> {});
  }

  /** As {@link #startCluster(Path)}, after {@code editor} has changed the topology document. */
  public static LocalCluster startCluster(Path directory, Consumer<ObjectNode> editor)
      throws IOException, InterruptedException {
    LocalCluster cluster = createCluster(directory, editor);
    try {
      cluster.start();
      cluster.waitUntilReady(TIMEOUT);
    } catch (IOException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  /** As {@link #startCluster(Path, Consumer)}, but starts no node. */
  static LocalCluster createCluster(Path directory, Consumer<ObjectNode> editor)
      throws IOException {
    ObjectNode document = LocalTopology.createDocument(1, 1, 1);
    document
        .withObjectProperty("cluster")
        .put("period_s", 5)
        .put("close_grace_s", 2)
        .put("assessment_window_s", 1);
    // Small segments make replicas take snapshots and delete archived entries within a test.
    document.withObjectProperty("journal").put("segment_kib", 4);
    editor.accept(document);
    LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), document);
    try {
      // These clusters carry little load. DemoTest and FaultsUnderLoadTest use the default options.
      for (NodeId node : cluster.getNodes()) {
        Files.write(
            cluster.getDirectory().getNodeDirectory(node).resolve("jvm.options"),
            LIGHT_JVM_OPTIONS);
      }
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

  /** Polls {@code condition} for up to two minutes. */
  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertTrue(System.nanoTime() - deadlineNanos < 0, "timed out waiting until " + description);
      Thread.sleep(100);
    }
  }

  static void waitForAcceptedInstruction(LocalCluster cluster) throws Exception {
    try (ApiClient client = cluster.getDirectory().createApiClient(AccessRole.VIEWER)) {
      waitUntil(
          "an instruction is accepted",
          () ->
              client
                  .get("/v1/events")
                  .parseJson()
                  .findValuesAsText("outcome")
                  .contains("accepted"));
    }
  }

  /** Issues a battery's credentials into a new directory, and returns that. */
  public static Path issueBatteryCredentials(LocalCluster cluster, String batteryId)
      throws IOException {
    Path credentials = cluster.getDirectory().root().resolve(batteryId);
    CertificateAuthority.load(cluster.getDirectory().getAuthorityDirectory())
        .issueCredentials(new Identity(AccessRole.BATTERY, batteryId), List.of())
        .save(credentials);
    return credentials;
  }
}
