package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import com.rubicell.transport.Revocations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A gateway with real dispatch and metering replicas, in simulated time. Battery b1 connects
 * itself, b2 and b3 belong to hub h1, and b4 to hub h2. All are in one region. Instructions address
 * the whole fleet.
 */
final class GatewayFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  final Simulation simulation = new Simulation(1);
  final ClusterSettings settings =
      new ClusterSettings(
          "test",
          1,
          3,
          1,
          3,
          1800,
          60,
          60,
          Simulation.START_TIME_MILLIS / 1000 - 3600,
          250,
          15,
          60);
  final Gateway gateway;

  private final DispatchClient client;

  GatewayFixture() {
    settings.getDispatchReplicas().forEach(this::startReplica);
    settings.getMeteringReplicas(0).forEach(this::startReplica);
    gateway =
        new Gateway(simulation.startNode(NodeId.parse("gateway-0")), settings, new Revocations());
    Environment api = simulation.startNode(NodeId.parse("api-0"));
    client = new DispatchClient(api, settings, new LeaderTracker(api, settings));
    simulation.runUntil(() -> gateway.getDelivery().isReady() && client.hasQuorum(), TIMEOUT);
    importRows(
        createRow("b1", ""), createRow("b2", "h1"), createRow("b3", "h1"), createRow("b4", "h2"));
    simulation.runFor(Duration.ofSeconds(1));
  }

  static FleetImportPart.Row createRow(String batteryId, String hubId) {
    return new FleetImportPart.Row(
        batteryId, "north", new BatteryRating(5000, 5000, 13_500, hubId));
  }

  long getSecond() {
    return simulation.getTimeMillis() / 1000;
  }

  void importRows(FleetImportPart.Row... rows) {
    appendEntry(
        new FleetImportPart(
            "administrator:test",
            simulation.getRandom().nextLong(),
            0,
            1,
            Optional.of(settings.settlementStartSecond()),
            true,
            List.of(rows)));
  }

  void appendEntry(DispatchEntry entry) {
    Optional<DispatchReply.CommandResult> result =
        awaitResult(callback -> client.sendCommand(new DispatchRequest.Append(entry), callback));
    assertFalse(result.orElseThrow() instanceof DispatchReply.Rejected, result::toString);
  }

  DispatchReply.Outcome dispatchPower(long watts) {
    var instruction =
        new InstructionRequest(
            "i" + simulation.getElapsedNanos(),
            simulation.getTimeMillis(),
            List.of(),
            0,
            Optional.empty(),
            new int[] {0, 60_000},
            new long[] {watts, watts});
    return awaitResult(
        callback ->
            client.submitInstruction(
                new DispatchRequest.Submit("operator:test", instruction, Optional.empty()),
                callback));
  }

  private <T> T awaitResult(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  private void startReplica(NodeId nodeId) {
    Environment environment = simulation.startNode(nodeId);
    int journalId = JournalIds.forReplica(nodeId);
    var disk = new SimulatedDisk(simulation);
    JournalReplica.format(disk, settings, nodeId);
    disk.attach(environment);
    var replica =
        new JournalReplica(
            environment, settings, ReplicaOptions.createSmall(settings, journalId), disk);
    replica.start(
        journalId == JournalIds.DISPATCH
            ? new DispatchReplica(environment, settings, replica)
            : new MeteringStateMachine(environment, settings, replica));
  }
}
