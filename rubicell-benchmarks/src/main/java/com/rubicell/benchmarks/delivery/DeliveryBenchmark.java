package com.rubicell.benchmarks.delivery;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadDirectory;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs three dispatch replicas and the gateways' delivery logic on one thread, in simulated time.
 * It measures the real CPU time of the gateways' tasks, without MQTT, TLS and metering. By default,
 * tasks take no simulated time, so the latencies are those of the protocol and the links alone.
 */
@Command(
    name = "delivery-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measure the gateways' delivery logic in simulated time.")
public final class DeliveryBenchmark implements Callable<Integer> {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          "benchmark", 1, 3, 1, 3, 1800, 60, 60, Simulation.START_TIME_MILLIS / 1000, 250, 15, 60);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Lets the gateways measure each link. */
  private static final Duration PROBE_DURATION = Duration.ofSeconds(8);

  @Parameters(description = "A workload directory, as from rubicell workload.")
  private Path workloadDirectory = Path.of("");

  @Option(names = "--gateways", description = "Gateway count.")
  private int gatewayCount = 1;

  @Option(names = "--batteries-per-connection", description = "From 1 to 1024.")
  private int batteriesPerConnection = 1000;

  @Option(names = "--released-firmware", description = "Batteries accept no continuations.")
  private boolean hasReleasedFirmware;

  @Option(names = "--warm-up-s", description = "Load before the measured time.")
  private int warmUpSeconds = 15;

  @Option(names = "--packet-us", description = "A gateway's time for each socket read or write.")
  private int packetMicros;

  @Option(
      names = "--shared-queue-us",
      description = "The time of each packet in a queue that a gateway's links share.")
  private int sharedQueueMicros;

  @Option(names = "--stragglers", description = "Gateways that stall for a third of the time.")
  private int stragglerCount;

  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final DeliveryTimes deliveryTimes = new DeliveryTimes();
  private final AcknowledgementTimes ackTimes = new AcknowledgementTimes();
  private int refusedCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DeliveryBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (batteriesPerConnection < 1 || batteriesPerConnection > SimulatedGateway.MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "--batteries-per-connection must be from 1 to 1024, but was " + batteriesPerConnection);
    }
    Workload workload = WorkloadDirectory.readWorkload(workloadDirectory);
    DispatchClient client = startReplicas();
    enrolFleet(client, workload.fleet());
    connectFleet(workload.fleet());
    gateways.stream().limit(stragglerCount).forEach(SimulatedGateway::startStalls);
    for (ScheduledInstruction instruction : workload.instructions()) {
      long offsetMillis = instruction.offsetMillis();
      if (!instruction.isCancellation()) {
        simulation.schedule(
            offsetMillis * 1_000_000,
            () -> submitInstruction(client, instruction, offsetMillis >= warmUpSeconds * 1000L));
      }
    }
    simulation.runFor(Duration.ofSeconds(warmUpSeconds));
    measureWorkload(
        workload.fleet().size(),
        Math.ceilDiv(workload.instructions().getLast().offsetMillis(), 1000) - warmUpSeconds);
    return 0;
  }

  private DispatchClient startReplicas() {
    for (NodeId node : SETTINGS.getDispatchReplicas()) {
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
    }
    SimulatedEnvironment api = simulation.startNode(NodeId.of(NodeRole.API, 0));
    var client = new DispatchClient(api, SETTINGS, new LeaderTracker(api, SETTINGS));
    simulation.runUntil(client::hasQuorum, TIMEOUT);
    return client;
  }

  private void enrolFleet(DispatchClient client, List<FleetRow> fleet) {
    for (List<FleetImportPart.Row> rows :
        fleet.stream()
            .map(DeliveryBenchmark::createImportRow)
            .gather(Gatherers.windowFixed(FleetImportPart.MAX_ROW_COUNT))
            .toList()) {
      var result = new CompletableFuture<Optional<DispatchReply.CommandResult>>();
      long importId = simulation.getRandom().nextLong();
      client.sendCommand(
          new DispatchRequest.Append(
              new FleetImportPart("benchmark", importId, 0, 1, Optional.empty(), false, rows)),
          result::complete);
      simulation.runUntil(result::isDone, TIMEOUT);
      if (!(result.join().orElseThrow() instanceof DispatchReply.Imported)) {
        throw new IllegalStateException("the import failed: " + result.join());
      }
    }
  }

  private static FleetImportPart.Row createImportRow(FleetRow row) {
    return new FleetImportPart.Row(
        row.batteryId(),
        row.regionId(),
        new BatteryRating(
            row.maxChargeWatts(), row.maxDischargeWatts(), row.capacityWattHours(), ""));
  }

  private void connectFleet(List<FleetRow> fleet) {
    for (int index = 0; index < gatewayCount; index++) {
      gateways.add(
          new SimulatedGateway(
              simulation,
              NodeId.of(NodeRole.GATEWAY, index),
              SETTINGS,
              packetMicros * 1000L,
              new PacketQueue(sharedQueueMicros * 1000L)));
    }
    for (int first = 0; first < fleet.size(); first += batteriesPerConnection) {
      var hub =
          new SimulatedHub(
              simulation,
              gateways.get(first / batteriesPerConnection % gatewayCount),
              fleet.subList(first, Math.min(fleet.size(), first + batteriesPerConnection)),
              hasReleasedFirmware ? StatusExtension.NONE : StatusExtension.ALL_FEATURES,
              deliveryTimes,
              ackTimes);
      if (first % 10_000 < batteriesPerConnection) {
        simulation.runUntil(hub::isAttached, TIMEOUT);
      }
    }
    simulation.runFor(PROBE_DURATION);
  }

  private void submitInstruction(
      DispatchClient client, ScheduledInstruction instruction, boolean isMeasured) {
    int submissionMillis = getElapsedMillis();
    int floorMillis = ackTimes.computeFloorMillis(instruction.regionIds(), submissionMillis);
    client.submitInstruction(
        new DispatchRequest.Submit(
            "benchmark", instruction.createRequest(simulation.getTimeMillis()), Optional.empty()),
        outcome -> {
          if (outcome instanceof DispatchReply.Accepted accepted) {
            if (isMeasured) {
              ackTimes.addAcknowledgement(getElapsedMillis() - submissionMillis, floorMillis);
              deliveryTimes.addInstruction(
                  accepted.index(), instruction.regionIds(), submissionMillis);
            }
          } else {
            refusedCount++;
          }
        });
  }

  private void measureWorkload(int batteryCount, long durationSeconds) {
    long startSentCount = sumGateways(gateway -> gateway.delivery.getStatistics().sentCount());
    long startExpiredCount =
        sumGateways(gateway -> gateway.delivery.getStatistics().expiredCount());
    for (SimulatedGateway gateway : gateways) {
      gateway.probeCount = 0;
      gateway.environment.cpuNanos = 0;
      gateway.environment.allocatedBytes = 0;
      gateway.environment.maxTaskNanos = 0;
      gateway.writeCount = 0;
    }
    simulation.runFor(Duration.ofSeconds(durationSeconds));
    double batterySeconds = (double) batteryCount * durationSeconds;
    System.out.printf(
        Locale.ROOT,
        "For a battery-second: cpu_ns=%.0f allocated_bytes=%.1f setpoints=%.3f expired=%.4f probes=%.3f writes=%.4f%n",
        sumGateways(gateway -> gateway.environment.cpuNanos) / batterySeconds,
        sumGateways(gateway -> gateway.environment.allocatedBytes) / batterySeconds,
        (sumGateways(gateway -> gateway.delivery.getStatistics().sentCount()) - startSentCount)
            / batterySeconds,
        (sumGateways(gateway -> gateway.delivery.getStatistics().expiredCount())
                - startExpiredCount)
            / batterySeconds,
        sumGateways(gateway -> gateway.probeCount) / batterySeconds,
        sumGateways(gateway -> gateway.writeCount) / batterySeconds);
    simulation.runFor(Duration.ofSeconds(1));
    System.out.printf(
        Locale.ROOT,
        "Median/p99/maximum: ack_ms=%s delivery_ms=%s; refused=%d max_task_ms=%.1f%n",
        formatPercentiles(ackTimes.streamAckMillis()),
        formatPercentiles(deliveryTimes.streamWaitMillis()),
        refusedCount,
        gateways.getFirst().environment.maxTaskNanos / 1e6);
    System.out.println("Means of the slowest 1%: " + ackTimes.describeSlowestPercent());
  }

  private long sumGateways(ToLongFunction<SimulatedGateway> figure) {
    return gateways.stream().mapToLong(figure).sum();
  }

  private int getElapsedMillis() {
    return (int) (simulation.getElapsedNanos() / 1_000_000);
  }

  private static String formatPercentiles(IntStream millis) {
    int[] sorted = millis.sorted().toArray();
    return sorted[sorted.length / 2]
        + "/"
        + sorted[(int) (sorted.length * 99L / 100)]
        + "/"
        + sorted[sorted.length - 1];
  }
}
