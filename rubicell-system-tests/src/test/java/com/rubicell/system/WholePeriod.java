package com.rubicell.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.SyntheticFleet;
import com.rubicell.vectors.SyntheticJournals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Writes a stress period to the disks of a new cluster's replicas, and starts the cluster. That
 * then seals, publishes, archives and exports the period as it would any other.
 */
@Command(name = "whole-period", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class WholePeriod implements Callable<Integer> {
  private static final int PERIOD_SECONDS = 1800;

  @Parameters(description = "The directory needs 4.5 kB a battery for each copy.")
  private Path root = Path.of("");

  @Option(names = "--batteries")
  private int batteryCount = 2_000_000;

  @Option(names = "--shards")
  private int shardCount = 4;

  @Option(names = "--layout", description = "The order of the fleet: ${COMPLETION-CANDIDATES}.")
  private SyntheticFleet.Layout layout = SyntheticFleet.Layout.SHUFFLED;

  @Option(names = "--settlers")
  private int settlerCount = 1;

  @Option(names = "--lead-s", description = "How long the settlers may replay before the seal.")
  private int leadSeconds = 180;

  @Option(names = "--archive", description = "A key of the [archive] table.")
  private Map<String, String> archiveSettings = new TreeMap<>();

  @Option(names = "--seed-only", description = "A later run on the directory continues.")
  private boolean seedsOnly;

  @Option(names = "--hold-s", description = "How long the cluster stays up at the end.")
  private int holdSeconds;

  private final Map<NodeRole, Duration> cpuTimeByRole = new TreeMap<>();
  private long stepStartNanos = System.nanoTime();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new WholePeriod()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Path clusterRoot = root.resolve("cluster");
    boolean isSeeded = Files.exists(clusterRoot);
    try (LocalCluster cluster =
        isSeeded
            ? LocalCluster.open(clusterRoot)
            : LocalCluster.create(clusterRoot, createTopology())) {
      ClusterDirectory directory = cluster.getDirectory();
      long period = cluster.getSettings().settlementStartSecond() / PERIOD_SECONDS;
      if (!isSeeded) {
        seedReplicas(directory, period);
      }
      printStep("seeding", cluster);
      if (seedsOnly) {
        return 0;
      }
      Instant sealTime = scheduleSeal(directory, period);
      List<NodeId> settlers = cluster.getSettings().getSettlers();
      for (NodeId node : cluster.getNodes()) {
        if (node.role() != NodeRole.GATEWAY) {
          cluster.startNode(node);
        }
      }
      while (Instant.now().isBefore(sealTime)) {
        Thread.sleep(Math.clamp(Duration.between(Instant.now(), sealTime).toMillis(), 0, 30_000));
        printStep("before the seal", cluster);
      }
      JsonNode report = waitForSeal(cluster, settlers.getFirst(), "complete_seal");
      printStep("until complete; published after " + report.get("seal_to_statement_ms"), cluster);
      waitForSeal(cluster, settlers.getFirst(), "archived_seal");
      printStep("archive", cluster);
      Path bundle = root.resolve("bundle");
      runCommand("export", "--cluster", directory.root(), "--period", period, "--output", bundle);
      printStep("export", cluster);
      runCommand("verify", bundle, "--trust", directory.getTrustFile());
      printStep("verify", cluster);
      Thread.sleep(Duration.ofSeconds(holdSeconds));
    }
    return 0;
  }

  private ObjectNode createTopology() {
    ObjectNode document = LocalTopology.createDocument(shardCount, 1, 1);
    document
        .withObjectProperty("hosts")
        .withArrayProperty(LocalTopology.HOST)
        .removeIf(
            name -> {
              NodeId node = NodeId.parse(name.asText());
              return (node.role() == NodeRole.DISPATCH && node.index() >= 3)
                  || (node.role() == NodeRole.SETTLER && node.index() >= settlerCount);
            });
    document
        .withObjectProperty("cluster")
        .put(
            "settlement_start",
            (Instant.now().getEpochSecond() / PERIOD_SECONDS - 1) * PERIOD_SECONDS)
        .put("election_timeout_ms", 1000);
    archiveSettings.forEach((key, value) -> document.withObjectProperty("archive").put(key, value));
    return document;
  }

  private void seedReplicas(ClusterDirectory directory, long period) throws IOException {
    List<JournalSeeder> seeders =
        IntStream.rangeClosed(0, shardCount)
            .mapToObj(journal -> new JournalSeeder(directory, journal))
            .toList();
    var journals =
        new SyntheticJournals(
            new Genesis(
                directory.configuration().getSettings().clusterId(),
                PERIOD_SECONDS,
                period * PERIOD_SECONDS,
                shardCount),
            Ruleset.createDefault(Ruleset.LATEST_ALGORITHM_VERSION, 60),
            entry -> seeders.get(entry.header().journalId()).addEntry(entry));
    journals.useCurrentEntryTypes();
    new SyntheticFleet(journals, PERIOD_SECONDS, batteryCount, 1, layout)
        .streamPeriod(period, () -> {});
    for (JournalSeeder seeder : seeders) {
      seeder.finishReplicas();
    }
  }

  /** Sets the nodes' clocks to the period's end, and the grace time to {@code --lead-s}. */
  private Instant scheduleSeal(ClusterDirectory directory, long period) throws IOException {
    Instant now = Instant.now();
    long offsetMillis = (period + 1) * PERIOD_SECONDS * 1000 - now.toEpochMilli();
    for (NodeId node : directory.getTopology().getNodes()) {
      Files.writeString(
          directory.getNodeDirectory(node).resolve("jvm.options"),
          "-Drubicell.initialClockOffsetMillis=" + offsetMillis + "\n",
          StandardOpenOption.APPEND);
    }
    Path file =
        directory
            .getHostDirectory(directory.getTopology().getNodes().getFirst())
            .resolve("cluster.toml");
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll("close_grace_s = \\d+", "close_grace_s = " + leadSeconds));
    return now.plusSeconds(leadSeconds);
  }

  private static JsonNode waitForSeal(LocalCluster cluster, NodeId settler, String field)
      throws InterruptedException {
    while (true) {
      JsonNode report = cluster.fetchStatus(List.of(settler)).getReport(settler);
      if (report.path(field).asLong() > 0) {
        return report;
      }
      if (!cluster.getProcesses().values().stream().allMatch(ProcessHandle::isAlive)) {
        throw new IllegalStateException("a node has stopped; see its log");
      }
      Thread.sleep(200);
    }
  }

  private static void runCommand(Object... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("bash", "-c", "time \"$@\"", "bash"));
    command.add(System.getProperty("rubicell.root") + "/bin/rubicell");
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    int exitStatus = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitStatus != 0) {
      throw new IOException(arguments[0] + " exited with " + exitStatus);
    }
  }

  /** Prints the wall time since the last call, and each role's CPU time. */
  private void printStep(String name, LocalCluster cluster) {
    var totals = new TreeMap<NodeRole, Duration>();
    cluster
        .getProcesses()
        .forEach(
            (node, process) ->
                totals.merge(
                    node.role(),
                    process.info().totalCpuDuration().orElse(Duration.ZERO),
                    Duration::plus));
    System.out.printf(
        "%tT %s: %.1f s; CPU s:",
        System.currentTimeMillis(), name, (System.nanoTime() - stepStartNanos) / 1e9);
    totals.forEach(
        (role, total) ->
            System.out.printf(
                " %s %.1f",
                role,
                total.minus(cpuTimeByRole.getOrDefault(role, Duration.ZERO)).toMillis() / 1e3));
    System.out.println();
    cpuTimeByRole.putAll(totals);
    stepStartNanos = System.nanoTime();
  }
}
