package com.rubicell.simulation;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One seed in which a loaded cluster loses a site and gets it back, while computation takes
 * simulated time on the dispatch replicas. The fleet is about a hundredth of 2,000,000 batteries,
 * and the replicas are slower in proportion.
 */
public final class SiteLossRun implements Supplier<Map<String, Long>> {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          "site-loss", 1, 5, 1, 3, 1800, 60, 60, Simulation.START_TIME_MILLIS / 1000, 250, 15, 60);

  /** The leader's node thread is then about as busy as in the target of 35%. */
  private static final int STEP_NANOS = 300;

  private static final int REGION_COUNT = 9;
  private static final int BATTERIES_PER_REGION = 2_000;
  private static final int GATEWAY_COUNT = 12;
  private static final int SITE_COUNT = 3;
  private static final int MAX_ACK_MILLIS = 500;
  private static final Duration INSTRUCTION_INTERVAL = Duration.ofMillis(25);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation;
  private final boolean losesLeader;
  private final List<SimulatedEnvironment> replicas = new ArrayList<>();
  private final List<InstantGateway> gateways = new ArrayList<>();
  private final LeaderTracker leaderTracker;
  private final DispatchClient client;
  private long submittedCount;
  private long acceptedCount;
  private long maxAckMillis;

  /** Only a copy of this class from a {@link StepCounter.Loader} has a cost of computation. */
  public SiteLossRun(long seed) {
    simulation = new Simulation(seed);
    losesLeader = seed % 2 == 1;
    SETTINGS.getDispatchReplicas().forEach(this::startReplica);
    SimulatedEnvironment api = simulation.startNode(NodeId.of(NodeRole.API, 0));
    leaderTracker = new LeaderTracker(api, SETTINGS);
    client = new DispatchClient(api, SETTINGS, leaderTracker);
  }

  /** Returns the run's statistics, or throws an {@link AssertionError} if a check fails. */
  @SuppressWarnings("unchecked")
  static Map<String, Long> runSeed(long seed) {
    try {
      Class<?> copy = new StepCounter.Loader().loadClass(SiteLossRun.class.getName());
      return ((Supplier<Map<String, Long>>) copy.getConstructor(long.class).newInstance(seed))
          .get();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load a copy of SiteLossRun", e);
    }
  }

  @Override
  public Map<String, Long> get() {
    simulation.runUntil(client::hasQuorum, TIMEOUT);
    enrolFleet();
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      gateways.add(
          new InstantGateway(simulation.startNode(NodeId.of(NodeRole.GATEWAY, index)), SETTINGS));
    }
    for (int index = 0; index < REGION_COUNT * BATTERIES_PER_REGION; index++) {
      gateways.get(index % GATEWAY_COUNT).attachBattery("battery-" + index);
    }
    // Batteries without readings become available 7 s later than others.
    simulation.runFor(Duration.ofSeconds(9));
    for (SimulatedEnvironment replica : replicas) {
      replica.setComputationClock(() -> STEP_NANOS * StepCounter.getStepCount());
    }
    runLoad(Duration.ofMillis(2_000 + simulation.getRandom().nextInt(1_000)));

    List<SimulatedEnvironment> lostNodes = listLostNodes();
    lostNodes.forEach(SimulatedEnvironment::pause);
    runLoad(Duration.ofMillis(3_500));
    long startNanos = simulation.getElapsedNanos();
    long startBusyNanos = getLeader().getBusyNanos();
    reconnectBatteries();
    runLoad(Duration.ofSeconds(8));
    long busyPercent =
        100
            * (getLeader().getBusyNanos() - startBusyNanos)
            / (simulation.getElapsedNanos() - startNanos);

    lostNodes.forEach(SimulatedEnvironment::resume);
    for (int index = 0; index < GATEWAY_COUNT; index += SITE_COUNT) {
      gateways.get(index).environment.execute(gateways.get(index)::detachAllBatteries);
    }
    runLoad(Duration.ofSeconds(3));
    simulation.runUntil(() -> acceptedCount == submittedCount, TIMEOUT);
    int attachedCount = gateways.stream().mapToInt(InstantGateway::getBatteryCount).sum();
    Check.PROGRESS.require(
        attachedCount == REGION_COUNT * BATTERIES_PER_REGION,
        () -> "only " + attachedCount + " batteries are attached");
    return Map.of(
        "outcomes: accepted", acceptedCount,
        "site losses: sum of the longest acknowledgements, ms", maxAckMillis,
        "site losses: sum of the leaders' busy percentages", busyPercent);
  }

  private void startReplica(NodeId node) {
    var disk = new SimulatedDisk(simulation);
    JournalReplica.format(disk, SETTINGS, node);
    SimulatedEnvironment environment = simulation.startNode(node);
    disk.attach(environment);
    var journal =
        new JournalReplica(
            environment,
            SETTINGS,
            ReplicaOptions.createDefault(SETTINGS, JournalIds.DISPATCH),
            disk);
    journal.start(new DispatchReplica(environment, SETTINGS, journal));
    replicas.add(environment);
  }

  private void enrolFleet() {
    var rating = new BatteryRating(5_000, 5_000, 16_000, "");
    for (int regionIndex = 0; regionIndex < REGION_COUNT; regionIndex++) {
      String regionId = "region-" + regionIndex;
      List<FleetImportPart.Row> rows =
          IntStream.range(
                  regionIndex * BATTERIES_PER_REGION, (regionIndex + 1) * BATTERIES_PER_REGION)
              .mapToObj(index -> new FleetImportPart.Row("battery-" + index, regionId, rating))
              .toList();
      var result = new CompletableFuture<Optional<DispatchReply.CommandResult>>();
      client.sendCommand(
          new DispatchRequest.Append(
              new FleetImportPart(
                  "operator", regionIndex + 1L, 0, 1, Optional.empty(), false, rows)),
          result::complete);
      simulation.runUntil(result::isDone, TIMEOUT);
    }
  }

  private SimulatedEnvironment getLeader() {
    simulation.runUntil(() -> leaderTracker.findLeader(JournalIds.DISPATCH).isPresent(), TIMEOUT);
    return replicas.get(leaderTracker.findLeader(JournalIds.DISPATCH).orElseThrow().index());
  }

  private List<SimulatedEnvironment> listLostNodes() {
    int firstIndex = getLeader().getNodeId().index() + (losesLeader ? 0 : 1);
    List<SimulatedEnvironment> nodes = new ArrayList<>();
    nodes.add(replicas.get(firstIndex % replicas.size()));
    nodes.add(replicas.get((firstIndex + 1) % replicas.size()));
    for (int index = 0; index < GATEWAY_COUNT; index += SITE_COUNT) {
      nodes.add(gateways.get(index).environment);
    }
    return nodes;
  }

  /** Attaches the lost site's batteries to the other gateways within 6 s. */
  private void reconnectBatteries() {
    for (int index = 0; index < REGION_COUNT * BATTERIES_PER_REGION; index += SITE_COUNT) {
      String batteryId = "battery-" + index;
      InstantGateway gateway =
          gateways.get(index % GATEWAY_COUNT + simulation.getRandom().nextInt(1, SITE_COUNT));
      gateway.environment.schedule(
          simulation.getRandom().nextLong(TimeUnit.SECONDS.toNanos(6)),
          () -> gateway.attachBattery(batteryId));
    }
  }

  private void runLoad(Duration duration) {
    for (long i = 0; i < duration.dividedBy(INSTRUCTION_INTERVAL); i++) {
      submitInstruction();
      simulation.runFor(INSTRUCTION_INTERVAL);
    }
  }

  private void submitInstruction() {
    String instructionId = "instruction-" + submittedCount++;
    long startMillis = simulation.getTimeMillis();
    InstructionRequest request =
        InstructionRequest.createConstant(
            instructionId,
            startMillis,
            List.of("region-" + simulation.getRandom().nextInt(REGION_COUNT)),
            100_000,
            simulation.getRandom().nextLong(-1_000, 1_000) * BATTERIES_PER_REGION,
            60);
    client.submitInstruction(
        new DispatchRequest.Submit("operator", request, Optional.empty()),
        outcome -> {
          long ackMillis = simulation.getTimeMillis() - startMillis;
          Check.LATENCY.require(
              outcome instanceof DispatchReply.Accepted && ackMillis <= MAX_ACK_MILLIS,
              () -> instructionId + " took " + ackMillis + " ms: " + outcome);
          acceptedCount++;
          maxAckMillis = Math.max(maxAckMillis, ackMillis);
        });
  }
}
