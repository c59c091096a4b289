package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.loadtest.bench.Polling;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.ArchiveSetup;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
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
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Starts the smallest cluster that has every role, for tests that do not need the full one. */
public final class TestCluster {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern TEMPORARY_FAILURE =
      Pattern.compile("\\(HTTP 503\\)|no_quorum|repeat the command later");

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
      if (ArchiveSetup.findRequiredStep(cluster.getDirectory()).isPresent()) {
        runCommand(cluster, "archive", "init").requireSuccess();
      }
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

  /**
   * Runs {@code rubicell} with {@code arguments} and the {@code --cluster} option, and repeats it
   * for up to two minutes while its failure is temporary.
   */
  public static CommandResult runCommand(LocalCluster cluster, Object... arguments)
      throws IOException, InterruptedException {
    List<Object> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--cluster=" + cluster.getDirectory().root());
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    CommandResult result;
    do {
      result = CommandResult.runRubicell(allArguments.toArray());
    } while (result.exitStatus() != 0
        && TEMPORARY_FAILURE.matcher(result.toString()).find()
        && System.nanoTime() - deadlineNanos < 0);
    return result;
  }

  /** Submits {@code instruction} until it is accepted or finally refused. */
  static InstructionResult submitUntilFinal(OperatorClient client, OperatorInstruction instruction)
      throws IOException, InterruptedException {
    return Polling.waitForValue(
        "the outcome of " + instruction.instructionId(),
        () ->
            Optional.of(client.submit(instruction).join())
                .filter(result -> RetryingApiClient.isFinal(result.body())));
  }

  /** Returns the status of {@code node}. A single request can time out on a busy machine. */
  static JsonNode waitForReport(LocalCluster cluster, NodeId node)
      throws IOException, InterruptedException {
    return Polling.waitForValue(
        "the status of " + node,
        () ->
            Optional.of(cluster.fetchStatus(List.of(node)).getReport(node))
                .filter(report -> report.has("ready")));
  }

  /** Waits until every gateway has applied the fleet changes that are committed by now. */
  static void waitForGateways(LocalCluster cluster) throws Exception {
    try (var client = new RetryingApiClient(cluster, AccessRole.VIEWER)) {
      long index = client.getJson("/v1/regions").required("index").asLong();
      for (NodeId gateway : cluster.getDirectory().getTopology().getNodes(NodeRole.GATEWAY)) {
        waitUntil(
            gateway + " has applied entry " + index,
            () -> waitForReport(cluster, gateway).path("applied_index").asLong() >= index);
      }
    }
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
    try (ApiClient client = new RetryingApiClient(cluster, AccessRole.VIEWER)) {
      waitUntil(
          "an instruction is accepted",
          () ->
              client
                  .get("/v1/events?limit=1000")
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
