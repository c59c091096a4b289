package com.rubicell.benchmarks.leader;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.gateway.delivery.DeliveryStatistics;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.bench.Administration;
import com.rubicell.loadtest.workload.NamedWorkload;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    description = "Measure the dispatch leader against the numbers of batteries and gateways.")
public final class LeaderBenchmark implements Callable<Integer> {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration FIRST_STATUS_DELAY = Duration.ofSeconds(4);
  private static final Duration PAUSE = Duration.ofSeconds(2);

  @Option(names = "--batteries", description = "Fleet size.")
  private int batteryCount = 1_000_000;

  @Option(names = "--gateways", description = "Gateway count.")
  private int gatewayCount = 100;

  @Option(names = "--batteries-per-connection", description = "Consecutive rows on one gateway.")
  private int batteriesPerConnection = 1;

  @Option(names = "--instructions-per-minute", description = "Rate of the stress workload.")
  private int instructionsPerMinute = 2_000;

  @Option(names = "--round-trip-ms", description = "Every battery's link delay.")
  private int roundTripMillis;

  @Option(names = "--warm-up-s", description = "Load before the measured time.")
  private int warmUpSeconds = 10;

  @Option(names = "--duration-s", description = "Measured time.")
  private int durationSeconds = 20;

  @Option(names = "--pause-leader", description = "Stop the leader for 2 s, during a burst.")
  private boolean pausesLeader;

  private final List<NodeContext> contexts = new ArrayList<>();
  private final List<InMemoryGateway> gateways = new ArrayList<>();
  private final AtomicInteger leaderCount = new AtomicInteger();

  private record Answer(boolean isAccepted, long ackMicros, long commitMicros) {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LeaderBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload =
        NamedWorkload.STRESS.generateWorkload(
            NamedWorkload.STRESS.createOptions(
                batteryCount, instructionsPerMinute, warmUpSeconds + durationSeconds, 1));
    Path directory = Files.createTempDirectory("leader-benchmark");
    try (LocalCluster cluster = LocalCluster.create(directory, createTopology())) {
      enrolFleet(cluster, workload.fleet());
      startGateways(cluster, workload.fleet());
      measureWorkload(cluster, workload.instructions());
      for (NodeContext context : contexts) {
        context.close();
      }
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
    return 0;
  }

  /** The gateways have their own address, because their ports exceed the block that is reserved. */
  private ObjectNode createTopology() {
    ObjectNode document = LocalTopology.createDocument(1, 0, 1);
    ArrayNode nodes = document.withObjectProperty("hosts").putArray("127.0.0.2");
    for (int index = 0; index < gatewayCount; index++) {
      nodes.add(NodeId.of(NodeRole.GATEWAY, index).toString());
    }
    return document;
  }

  private static void enrolFleet(LocalCluster cluster, List<FleetRow> fleet)
      throws IOException, InterruptedException {
    NodeId apiNode = NodeId.of(NodeRole.API, 0);
    cluster.startNode(apiNode);
    for (NodeId replica : cluster.getSettings().getDispatchReplicas()) {
      cluster.startNode(replica);
    }
    cluster.waitUntilReady(START_TIMEOUT);
    long startNanos = System.nanoTime();
    Administration.enrolFleet(cluster.getDirectory(), fleet);
    System.out.printf(Locale.ROOT, "import_s=%.1f%n", (System.nanoTime() - startNanos) / 1e9);
    cluster.stopNode(apiNode);
  }

  private void startGateways(LocalCluster cluster, List<FleetRow> fleet)
      throws IOException, InterruptedException, ExecutionException {
    var attachments = new CountDownLatch(fleet.size());
    for (NodeId node : cluster.getDirectory().getTopology().getNodes(NodeRole.GATEWAY)) {
      List<FleetRow> batteries =
          IntStream.range(0, fleet.size())
              .filter(row -> row / batteriesPerConnection % gatewayCount == node.index())
              .mapToObj(fleet::get)
              .toList();
      startNode(
          cluster,
          node,
          context ->
              gateways.add(
                  new InMemoryGateway(
                      context.getEnvironment(),
                      context.getSettings(),
                      batteries,
                      roundTripMillis,
                      attachments)));
    }
    if (!attachments.await(START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new IOException(attachments.getCount() + " batteries were not attached in time");
    }
    Thread.sleep(FIRST_STATUS_DELAY);
  }

  private void measureWorkload(LocalCluster cluster, List<ScheduledInstruction> instructions)
      throws IOException, InterruptedException, ExecutionException {
    long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    List<CompletableFuture<Answer>> futures = new ArrayList<>();
    startNode(
        cluster,
        NodeId.of(NodeRole.API, 0),
        context -> futures.addAll(scheduleRequests(context, instructions, startNanos)));
    long measuredStartNanos = startNanos + TimeUnit.SECONDS.toNanos(warmUpSeconds);
    TimeUnit.NANOSECONDS.sleep(measuredStartNanos - System.nanoTime());
    NodeId leader = cluster.findLeader(JournalIds.DISPATCH);
    long processId = Objects.requireNonNull(cluster.getProcesses().get(leader)).pid();
    System.out.println("leader_pid=" + processId);
    long startCpuNanos = readNodeThreadNanos(processId);
    long startSentCount = sumStatistic(DeliveryStatistics::sentCount);
    long startExpiredCount = sumStatistic(DeliveryStatistics::expiredCount);
    if (pausesLeader) {
      long offsetMillis =
          instructions.get(instructions.size() - futures.size() / 2 + 15).offsetMillis();
      TimeUnit.NANOSECONDS.sleep(
          startNanos + TimeUnit.MILLISECONDS.toNanos(offsetMillis) - System.nanoTime());
      cluster.pauseNode(leader);
      Thread.sleep(PAUSE);
      cluster.resumeNode(leader);
    }
    List<Answer> answers = futures.stream().map(CompletableFuture::join).toList();
    System.out.printf(
        Locale.ROOT,
        "ack_ms=%s commit_ms=%s not_accepted=%d elections=%d leader_thread_percent=%.1f"
            + " setpoints_sent=%d setpoints_expired=%d%n",
        formatPercentiles(answers, Answer::ackMicros),
        formatPercentiles(answers, Answer::commitMicros),
        answers.stream().filter(answer -> !answer.isAccepted()).count(),
        leaderCount.get() - 1,
        100.0
            * (readNodeThreadNanos(processId) - startCpuNanos)
            / (System.nanoTime() - measuredStartNanos),
        sumStatistic(DeliveryStatistics::sentCount) - startSentCount,
        sumStatistic(DeliveryStatistics::expiredCount) - startExpiredCount);
  }

  /**
   * Schedules the instructions and a fleet query each second, as an open console causes. Returns
   * the answers to the instructions after the warm-up.
   */
  private List<CompletableFuture<Answer>> scheduleRequests(
      NodeContext context, List<ScheduledInstruction> instructions, long startNanos) {
    Environment environment = context.getEnvironment();
    var leaderTracker = new LeaderTracker(environment, context.getSettings());
    leaderTracker.track(JournalIds.DISPATCH, _ -> leaderCount.incrementAndGet());
    var client = new DispatchClient(environment, context.getSettings(), leaderTracker);
    environment.scheduleRepeating(
        TimeUnit.SECONDS.toNanos(1),
        () ->
            client.sendQuery(
                new DispatchRequest.GetFleet(1800), DispatchReply.FleetStatus.class, _ -> {}));
    List<CompletableFuture<Answer>> futures = new ArrayList<>();
    for (ScheduledInstruction instruction : instructions) {
      long dueNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(instruction.offsetMillis());
      var future = new CompletableFuture<Answer>();
      environment.schedule(
          dueNanos - System.nanoTime(),
          () ->
              client.submitInstruction(
                  new DispatchRequest.Submit(
                      "benchmark",
                      instruction.createRequest(environment.getWallClockMillis()),
                      Optional.empty()),
                  outcome -> future.complete(createAnswer(outcome, dueNanos))));
      if (instruction.offsetMillis() >= TimeUnit.SECONDS.toMillis(warmUpSeconds)) {
        futures.add(future);
      }
    }
    return futures;
  }

  private static Answer createAnswer(DispatchReply.Outcome outcome, long dueNanos) {
    long micros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNanos);
    return outcome instanceof DispatchReply.Accepted accepted
        ? new Answer(true, micros, micros - accepted.barrierWaitMicros())
        : new Answer(false, micros, micros);
  }

  private void startNode(LocalCluster cluster, NodeId node, NodeContext.RoleStarter starter)
      throws IOException, InterruptedException, ExecutionException {
    var context =
        new NodeContext(cluster.getDirectory().getNodeDirectory(node), Throwable::printStackTrace);
    contexts.add(context);
    context.start(starter);
  }

  private long sumStatistic(ToLongFunction<DeliveryStatistics> statistic) {
    return gateways.stream().map(InMemoryGateway::fetchStatistics).mapToLong(statistic).sum();
  }

  /** Returns the processor time of a process's node thread, from Linux's scheduler statistics. */
  private static long readNodeThreadNanos(long processId) throws IOException {
    try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(processId), "task"))) {
      for (Path task : tasks.toList()) {
        if (Files.readString(task.resolve("comm")).startsWith("node-")) {
          return Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", -1)[0]);
        }
      }
    }
    throw new IOException("process " + processId + " has no node thread");
  }

  /** Formats the median, 99th percentile and maximum in milliseconds. */
  private static String formatPercentiles(List<Answer> answers, ToLongFunction<Answer> toMicros) {
    long[] micros = answers.stream().mapToLong(toMicros).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "%.1f/%.1f/%.1f",
        micros[micros.length / 2] / 1e3,
        micros[micros.length * 99 / 100] / 1e3,
        micros[micros.length - 1] / 1e3);
  }
}
