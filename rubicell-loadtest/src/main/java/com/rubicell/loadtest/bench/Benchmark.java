package com.rubicell.loadtest.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.bench.FaultInjector.InjectedFault;
import com.rubicell.loadtest.bench.ResourceMonitor.Usage;
import com.rubicell.loadtest.check.CheckOptions;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.OperatorHistory;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadDirectory;
import com.rubicell.loadtest.workload.WorkloadEvent.Fault;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultTarget;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.node.cluster.ClusterStatus;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;

/**
 * Runs a workload against a fresh local cluster. Closing it stops every process that it started.
 */
public final class Benchmark implements AutoCloseable {
  /** Leaves room, below a limit of 20,000 open files, for the connections of one failed gateway. */
  private static final int CONNECTIONS_PER_GATEWAY = 15_000;

  private static final int CONNECTIONS_PER_SIMULATOR = 18_000;

  /** The third of the clients that fail over keep their first sockets meanwhile. */
  private static final int CONNECTIONS_PER_SIMULATOR_WITH_SITES = 14_000;

  private static final int BATTERIES_PER_PROCESS = 250_000;
  private static final int BATTERIES_PER_SHARD = 500_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** The time for the operator to connect and for availability to reach the journal. */
  private static final int PREPARATION_SECONDS = 3;

  private final Workload workload;
  private final BenchmarkOptions options;
  private final RunDirectory directory;
  private final Consumer<String> progress;
  private final LocalCluster cluster;
  private final FleetProcesses fleet;

  /**
   * Writes the workload and the cluster's configuration to {@code directory}, which must be empty.
   */
  public Benchmark(
      Workload workload,
      BenchmarkOptions options,
      RunDirectory directory,
      Consumer<String> progress)
      throws IOException {
    this.workload = workload;
    this.options = options;
    this.directory = directory;
    this.progress = progress;
    if (!PathUtils.isEmptyDirectory(Files.createDirectories(directory.root()))) {
      throw new IllegalArgumentException(
          "the output directory " + directory.root() + " must be empty");
    }
    WorkloadDirectory.writeWorkload(workload, directory.getWorkload());
    cluster = LocalCluster.create(directory.getCluster(), createTopology());
    Files.copy(cluster.getDirectory().getTrustFile(), directory.getTrustFile());
    fleet = new FleetProcesses(directory);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  /** Starts the cluster and the fleet, replays and audits the workload, and returns the report. */
  public ObjectNode runWorkload() throws IOException, InterruptedException {
    progress.accept("Starting " + cluster.getNodes().size() + " server processes");
    cluster.start();
    cluster.waitUntilReady(START_TIMEOUT);
    progress.accept("Enrolling " + workload.fleet().size() + " batteries");
    Administration.enrolFleet(cluster.getDirectory(), workload.fleet());
    progress.accept("Connecting the fleet");
    fleet.startProcesses(
        countProcesses(
            hasSiteFault() ? CONNECTIONS_PER_SIMULATOR_WITH_SITES : CONNECTIONS_PER_SIMULATOR),
        options.fieldArguments());
    fleet.waitUntilConnected();
    ObjectNode serverFigures = replayWorkload();

    ObjectNode report =
        new AuditorRun(
                cluster.getDirectory(),
                workload,
                new CheckOptions(cluster.getSettings(), options.hasLinkDelay(), 0),
                progress)
            .auditRun(directory.getHistory(), directory.getBundles());
    report.setAll(serverFigures);
    report.set("seal_to_statement_ms", summarizePublicationDelays());
    ArrayNode stoppedNodes = report.putArray("stopped_nodes");
    cluster
        .getProcesses()
        .forEach(
            (node, process) -> {
              if (!process.isAlive()) {
                stoppedNodes.add(node.toString());
              }
            });
    return report;
  }

  @Override
  public void close() throws IOException {
    fleet.close();
    cluster.close();
  }

  private ObjectNode replayWorkload() throws IOException, InterruptedException {
    FaultInjector injector =
        new FaultInjector(cluster, directory.root().resolve("disk-copies"), progress);
    injector.copyDisks(workload.listEvents(Fault.class));
    progress.accept("Warming up for " + options.warmUpSeconds() + " s");
    long startNanos =
        HistoryClock.getEpochNanos()
            + SECONDS.toNanos(PREPARATION_SECONDS + options.warmUpSeconds());
    fleet.sendStartTime(startNanos);
    long endNanos = startNanos + MILLISECONDS.toNanos(workload.computeEndMillis());
    try (TaskGroup<OperatorHistory> operator = new TaskGroup<>();
        TaskGroup<InjectedFault> faults = new TaskGroup<>();
        var leaderThread = new LeaderThreadMonitor(cluster, startNanos, endNanos)) {
      operator.startTask(
          () ->
              new OperatorRun(cluster.getDirectory(), workload, progress)
                  .replayWorkload(startNanos, options.warmUpSeconds(), directory.getHistory()));
      workload
          .listEvents(Fault.class)
          .forEach(fault -> faults.startTask(() -> injector.injectFault(fault, startNanos)));
      HistoryClock.sleepUntil(startNanos - SECONDS.toNanos(1));
      long initialTerms = sumTerms();
      ObjectNode figures = measureUsage(startNanos, endNanos);
      operator.waitForResults();

      List<InjectedFault> injectedFaults = faults.waitForResults();
      figures.put("election_count", sumTerms() - initialTerms);
      figures.set(
          "leader_thread",
          leaderThread.summarizeSamples(
              sample -> injectedFaults.stream().noneMatch(fault -> affectsSample(fault, sample))));
      progress.accept("Draining readings");
      fleet.waitForExit();
      figures.set(
          "faults", FaultFigures.summarizeFaults(injectedFaults, workload, directory.getHistory()));
      return figures;
    }
  }

  /** A pause of the process would count as a long task, and as idle time. */
  private static boolean affectsSample(InjectedFault fault, LeaderThreadMonitor.Sample sample) {
    return fault.nodes().contains(sample.node())
        && sample.endNanos() >= fault.startNanos()
        && sample.startNanos() <= fault.endNanos() + LeaderThreadMonitor.TASK_RETENTION_NANOS;
  }

  private ObjectNode measureUsage(long startNanos, long endNanos) throws InterruptedException {
    HistoryClock.sleepUntil(startNanos);
    ResourceMonitor monitor = new ResourceMonitor(cluster::getProcesses, fleet.getHandles());
    Usage usage;
    ArrayNode snapshots = JsonNodeFactory.instance.arrayNode();
    do {
      HistoryClock.sleepUntil(
          Math.min(endNanos, HistoryClock.getEpochNanos() + SECONDS.toNanos(1)));
      usage = monitor.sampleUsage();
      if (HistoryClock.getEpochNanos() - startNanos >= MINUTES.toNanos(snapshots.size() + 1L)) {
        snapshots.add(ResourceSnapshot.measureResources(cluster));
      }
    } while (HistoryClock.getEpochNanos() < endNanos);
    ObjectNode figures = JsonNodeFactory.instance.objectNode();
    figures.put(
        "server_cores",
        roundCores(usage.coresByRole().values().stream().mapToDouble(Double::doubleValue).sum()));
    ObjectNode coresByRole = figures.putObject("server_cores_by_role");
    usage.coresByRole().forEach((role, cores) -> coresByRole.put(role, roundCores(cores)));
    figures.put(
        "server_rss_mb",
        usage.residentMegabytesByRole().values().stream().mapToLong(Long::longValue).sum());
    usage.residentMegabytesByRole().forEach(figures.putObject("server_rss_mb_by_role")::put);
    figures.set("resources_by_minute", snapshots);
    return figures
        .put("simulator_cores", roundCores(usage.simulatorCores()))
        .put("stolen_cores", roundCores(usage.stolenCores()));
  }

  /** Summarizes every settler's recent times from a seal to a signed revision 0. */
  private ObjectNode summarizePublicationDelays() {
    long[] delaysMillis =
        cluster.fetchStatus(cluster.getSettings().getSettlers()).reports().values().stream()
            .flatMap(status -> status.path("seal_to_statement_ms").valueStream())
            .mapToLong(JsonNode::asLong)
            .sorted()
            .toArray();
    ObjectNode summary = JsonNodeFactory.instance.objectNode();
    return delaysMillis.length == 0
        ? summary
        : summary
            .put("p50", delaysMillis[delaysMillis.length / 2])
            .put("max", delaysMillis[delaysMillis.length - 1]);
  }

  /** Each election, won or not, increments its journal's term. */
  private long sumTerms() {
    ClusterStatus status = cluster.fetchStatus(cluster.getNodes());
    return IntStream.rangeClosed(0, cluster.getSettings().meteringShardCount())
        .mapToLong(
            journalId ->
                JournalIds.getReplicas(cluster.getSettings(), journalId).stream()
                    .mapToLong(status::getTerm)
                    .max()
                    .orElse(0))
        .sum();
  }

  private boolean hasSiteFault() {
    return workload.listEvents(Fault.class).stream()
        .anyMatch(fault -> fault.target() == FaultTarget.SITE);
  }

  private ObjectNode createTopology() {
    boolean hasSites = hasSiteFault();
    int gatewayCount =
        Math.max(
            countProcesses(CONNECTIONS_PER_SIMULATOR) + 1, countProcesses(CONNECTIONS_PER_GATEWAY));
    if (hasSites) {
      int siteCount = LocalTopology.SITES.size();
      gatewayCount = siteCount * Math.ceilDiv(gatewayCount, siteCount - 1);
    }
    ObjectNode document =
        LocalTopology.createDocument(
            options.shardCount() > 0
                ? options.shardCount()
                : Math.max(2, Math.ceilDiv(workload.fleet().size(), BATTERIES_PER_SHARD)),
            options.gatewayCount() > 0 ? options.gatewayCount() : gatewayCount,
            hasSites ? LocalTopology.SITES.size() : 2);
    if (hasSites) {
      LocalTopology.distributeOverSites(document);
    }
    int periodSeconds = options.periodSeconds();
    int windowSeconds = Math.clamp(periodSeconds / 6, 1, 60);
    while (periodSeconds % windowSeconds != 0) {
      windowSeconds--;
    }
    // Each outage can extend a battery's readings further into the past.
    long backlogSeconds =
        workload.listEvents(Outage.class).stream().mapToLong(Outage::backlogSeconds).sum();
    long firstPeriod = (Instant.now().getEpochSecond() - backlogSeconds) / periodSeconds;
    ObjectNode settings =
        document
            .withObjectProperty("cluster")
            .put("plaintext", options.isPlaintext())
            .put("period_s", periodSeconds)
            .put("close_grace_s", Math.clamp(periodSeconds / 30, 3, 60))
            .put("assessment_window_s", windowSeconds)
            .put("settlement_start", firstPeriod * periodSeconds);
    if (options.electionTimeoutMillis() > 0) {
      settings.put("election_timeout_ms", options.electionTimeoutMillis());
    }
    return document;
  }

  private int countProcesses(int connectionsPerProcess) {
    int connectionCount = workload.listConnectionRows().length;
    return Math.clamp(
        Math.ceilDiv(workload.fleet().size(), BATTERIES_PER_PROCESS),
        Math.ceilDiv(connectionCount, connectionsPerProcess),
        connectionCount);
  }

  private static double roundCores(double cores) {
    return Math.round(cores * 100) / 100.0;
  }
}
