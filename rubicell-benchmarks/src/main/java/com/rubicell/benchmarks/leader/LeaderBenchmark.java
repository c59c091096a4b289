package com.rubicell.benchmarks.leader;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.bench.Administration;
import com.rubicell.loadtest.workload.GeneratorOptions;
import com.rubicell.loadtest.workload.NamedWorkload;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Loads five real dispatch replicas as a large cluster would, on a few cores. The gateways and the
 * submitting api node are threads of this process, with real TLS links to the replicas.
 */
@Command(
    name = "leader-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measure the dispatch leader under load, and through the loss of a site.")
public final class LeaderBenchmark implements Callable<Integer> {
  static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private static final int MIN_GATEWAY_COUNT = 168;
  private static final Duration LEADER_PAUSE = Duration.ofSeconds(2);

  private enum LostReplicas {
    NONE,
    FOLLOWERS,
    LEADER
  }

  @Option(names = "--batteries", description = "Fleet size.")
  private int batteryCount = 2_000_000;

  @Option(names = "--regions", description = "Region count.")
  private int regionCount = GeneratorOptions.DEFAULT_REGION_COUNT;

  @Option(names = "--gateways", description = "Gateway count.")
  private int gatewayCount = MIN_GATEWAY_COUNT;

  @Option(names = "--batteries-per-connection", description = "Consecutive rows on one gateway.")
  private int batteriesPerConnection = 1;

  @Option(names = "--production-gateways", description = "Run the gateways' own delivery logic.")
  private boolean usesProductionGateways;

  @Option(names = "--instructions-per-minute", description = "Rate of the stress workload.")
  private int instructionsPerMinute = 6_000;

  @Option(names = "--seed", description = "Seed of the workload.")
  private long seed = 1;

  @Option(names = "--round-trip-ms", description = "Every battery's link delay.")
  private int roundTripMillis = 100;

  @Option(names = "--state-changes-per-s", description = "For each battery of a light gateway.")
  private double stateChangesPerSecond = 0.01;

  @Option(names = "--warm-up-s", description = "Time in which the instruction rate rises from 0.")
  private int warmUpSeconds = 10;

  @Option(names = "--duration-s", description = "Measured time.")
  private int durationSeconds = 40;

  @Option(
      names = "--lost-replicas",
      description = "Lose a third of the gateways with NONE, two FOLLOWERS, or the LEADER and one.")
  private Optional<LostReplicas> lostReplicas = Optional.empty();

  @Option(names = "--pause-leader", description = "Stop the leader for 2 s, 2 s after the fault.")
  private boolean pausesLeader;

  @Option(
      names = "--extra-load",
      description = "What another identity sends from --fault-at-s on: ${COMPLETION-CANDIDATES}.")
  private Optional<ExtraLoad> extraLoad = Optional.empty();

  @Option(names = "--fault-at-s", description = "Time of the loss, from the start of the load.")
  private int faultSecond = 20;

  @Option(names = "--return-at-s", description = "Time at which the lost site resumes.")
  private int returnSecond = Integer.MAX_VALUE;

  @Option(names = "--reconnect-s", description = "Time over which the lost batteries reconnect.")
  private int reconnectSeconds = 6;

  @Option(names = "--directory", description = "Keeps the cluster and its logs.")
  private Optional<Path> keptDirectory = Optional.empty();

  @Option(names = "--template", description = "Caches the enrolled cluster of one fleet.")
  private Optional<Path> templateDirectory = Optional.empty();

  @Option(names = "--replica-option", description = "A JVM option, in which NODE is the replica.")
  private List<String> replicaOptions = new ArrayList<>();

  @Option(
      names = "--cpus",
      arity = "2",
      description = "Two lists for taskset: the leader's CPUs, and those of the other processes.")
  private List<String> cpuLists = List.of();

  private final List<NodeId> pausedReplicas = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LeaderBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload =
        NamedWorkload.STRESS.generateWorkload(
            NamedWorkload.STRESS
                .createOptions(
                    batteryCount, instructionsPerMinute, warmUpSeconds + durationSeconds, seed)
                .withRegionCount(regionCount));
    Path temporaryDirectory = Files.createTempDirectory("leader-benchmark");
    try {
      Path template = templateDirectory.orElse(temporaryDirectory.resolve("template"));
      if (!Files.exists(template)) {
        createTemplate(template, workload.fleet());
      }
      Path directory = keptDirectory.orElse(temporaryDirectory).resolve("cluster");
      FileUtils.copyDirectory(template.toFile(), directory.toFile());
      try (LocalCluster cluster = LocalCluster.open(directory)) {
        startReplicas(cluster);
        runWorkload(cluster, workload);
      }
    } finally {
      FileUtils.deleteDirectory(temporaryDirectory.toFile());
    }
    return 0;
  }

  static void startNode(LocalCluster cluster, NodeId node, NodeContext.RoleStarter starter)
      throws IOException, InterruptedException, ExecutionException {
    new NodeContext(cluster.getDirectory().getNodeDirectory(node), Throwable::printStackTrace)
        .start(starter);
  }

  /** The gateways have their own address, because their ports exceed the block that is reserved. */
  private void createTemplate(Path directory, List<FleetRow> fleet)
      throws IOException, InterruptedException {
    ObjectNode document = LocalTopology.createDocument(1, 0, 1);
    ArrayNode nodes = document.withObjectProperty("hosts").putArray("127.0.0.2");
    for (int index = 0; index < Math.max(MIN_GATEWAY_COUNT, gatewayCount); index++) {
      nodes.add(NodeId.of(NodeRole.GATEWAY, index).toString());
    }
    Files.createDirectories(directory);
    try (LocalCluster cluster = LocalCluster.create(directory, document)) {
      List<NodeId> startedNodes = new ArrayList<>(cluster.getSettings().getDispatchReplicas());
      startedNodes.addFirst(NodeId.of(NodeRole.API, 0));
      for (NodeId node : startedNodes) {
        cluster.startNode(node);
      }
      cluster.waitUntilReady(START_TIMEOUT);
      long startNanos = System.nanoTime();
      Administration.enrolFleet(cluster.getDirectory(), fleet);
      System.out.printf(Locale.ROOT, "# import_s=%.1f%n", (System.nanoTime() - startNanos) / 1e9);
      startedNodes.forEach(cluster::stopNode);
    }
  }

  private void startReplicas(LocalCluster cluster) throws IOException, InterruptedException {
    for (NodeId replica : cluster.getSettings().getDispatchReplicas()) {
      Files.write(
          cluster.getDirectory().getNodeDirectory(replica).resolve("jvm.options"),
          replicaOptions.stream()
              .map(option -> option.replace("NODE", replica.toString()))
              .toList(),
          StandardOpenOption.APPEND);
      Files.deleteIfExists(cluster.getDirectory().getLogFile(replica));
      cluster.startNode(replica);
    }
    cluster.waitUntilReady(START_TIMEOUT);
  }

  private BenchmarkGateway createGateway(NodeContext context) {
    return usesProductionGateways
        ? new InMemoryGateway(context.getEnvironment(), context.getSettings(), roundTripMillis)
        : new CompactGateway(
            context.getEnvironment(),
            context.getSettings(),
            roundTripMillis,
            stateChangesPerSecond);
  }

  private void runWorkload(LocalCluster cluster, Workload workload)
      throws IOException, InterruptedException, ExecutionException {
    var gateways = new GatewayHosts(workload.fleet(), batteriesPerConnection, gatewayCount);
    gateways.startGateways(cluster, this::createGateway);
    var random = new Random(1);
    List<ScheduledInstruction> instructions =
        workload.instructions().stream()
            .filter(row -> row.offsetMillis() >= random.nextInt(warmUpSeconds * 1000 + 1))
            .toList();
    long startSecond = System.currentTimeMillis() / 1000 + 3;
    long startNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(startSecond * 1000 - System.currentTimeMillis());
    var operator =
        new BenchmarkOperator(
            cluster.findLeader(JournalIds.DISPATCH),
            instructions,
            leader -> assignCpus(cluster, leader));
    assignCpus(cluster, operator.getLeader());
    startNode(
        cluster,
        NodeId.of(NodeRole.API, 0),
        context -> operator.scheduleRequests(context, startNanos));
    System.out.println("# start_epoch_s=" + startSecond);

    int endSecond = warmUpSeconds + durationSeconds;
    var sampler = new LoadSampler(cluster);
    List<String> rows = new ArrayList<>();
    for (int second = 0; second <= endSecond; second++) {
      TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
      rows.add(sampler.sampleLoad(operator.getLeader()) + " " + gateways.sampleState());
      injectFaults(cluster, second, operator.getLeader(), gateways);
      if (second == faultSecond) {
        extraLoad.ifPresent(load -> operator.startExtraLoad(load, workload));
      }
    }
    int unansweredCount = operator.awaitAnswers();
    for (int second = 0; second < endSecond; second++) {
      System.out.printf(
          Locale.ROOT,
          "second=%d %s %s%n",
          second,
          rows.get(second + 1),
          operator.describeAnswers(second, second + 1));
    }
    // An instruction of the second before a fault may still be waiting when it comes.
    int[] boundaries = {warmUpSeconds, faultSecond - 1, returnSecond - 1, endSecond};
    List<String> phases = List.of("before", "after", "returned");
    for (int i = 0; i < phases.size() && boundaries[i] < endSecond; i++) {
      int phaseEndSecond = Math.min(boundaries[i + 1], endSecond);
      System.out.printf(
          "# %s %s %s%n",
          phases.get(i),
          sampler.describeNodeThread(boundaries[i] + 1, phaseEndSecond + 1),
          operator.describeAnswers(boundaries[i], phaseEndSecond));
    }
    System.out.println(
        "# unanswered="
            + unansweredCount
            + " leader_changes="
            + operator.getLeaderChangeCount()
            + " extra="
            + operator.describeExtraAnswers());
  }

  /** Keeps the other processes off the leader's CPUs, as if it had its own host. */
  private void assignCpus(LocalCluster cluster, NodeId leader) {
    if (!cpuLists.isEmpty()) {
      Thread.startVirtualThread(
          () -> {
            cluster
                .getProcesses()
                .forEach(
                    (node, process) ->
                        setAffinity(process, cpuLists.get(node.equals(leader) ? 0 : 1)));
            setAffinity(ProcessHandle.current(), cpuLists.get(1));
          });
    }
  }

  private static void setAffinity(ProcessHandle process, String cpuList) {
    try {
      new ProcessBuilder("taskset", "-a", "-p", "-c", cpuList, Long.toString(process.pid()))
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void injectFaults(LocalCluster cluster, int second, NodeId leader, GatewayHosts gateways)
      throws IOException, InterruptedException {
    if (second == faultSecond && lostReplicas.isPresent()) {
      gateways.pauseSite(reconnectSeconds);
      List<NodeId> replicas = cluster.getSettings().getDispatchReplicas();
      int firstIndex = leader.index() + (lostReplicas.get() == LostReplicas.LEADER ? 0 : 1);
      for (int i = 0; i < 2 && lostReplicas.get() != LostReplicas.NONE; i++) {
        pausedReplicas.add(replicas.get((firstIndex + i) % replicas.size()));
        cluster.pauseNode(pausedReplicas.getLast());
      }
    } else if (second == faultSecond + 2 && pausesLeader) {
      cluster.pauseNode(leader);
      Thread.sleep(LEADER_PAUSE);
      cluster.resumeNode(leader);
    } else if (second == returnSecond) {
      gateways.resumeSite();
      for (NodeId replica : pausedReplicas) {
        cluster.resumeNode(replica);
      }
    }
  }
}
