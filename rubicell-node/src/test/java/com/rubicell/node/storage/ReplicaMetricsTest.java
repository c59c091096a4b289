package com.rubicell.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaMetricsTest {
  private final ClusterSettings settings =
      new ClusterSettings("test", 1, 3, 1, 3, 1800, 60, 60, 0, 250, 15, 60);
  private final Simulation simulation = new Simulation(1);

  @Test
  void reportsFractionsOfASecondOfClockOffset() {
    var registry = new SimpleMeterRegistry();
    List<NodeId> nodes = settings.getMeteringReplicas(0);
    SimulatedEnvironment environment = simulation.startNode(nodes.getFirst());
    Replicas.registerMetrics(environment, registry, startReplica(environment));
    nodes.stream().skip(1).map(simulation::startNode).forEach(this::startReplica);
    simulation.runFor(Duration.ofSeconds(5));

    environment.setWallClockOffsetMillis(1_800);
    simulation.runFor(Duration.ofSeconds(5));

    assertEquals(1.8, registry.get("rubicell.journal.clock.offset.seconds").gauge().value(), 0.1);
  }

  private JournalReplica startReplica(SimulatedEnvironment environment) {
    var disk = new SimulatedDisk(simulation);
    JournalReplica.format(disk, settings, environment.getNodeId());
    disk.attach(environment);
    var replica =
        new JournalReplica(
            environment,
            settings,
            ReplicaOptions.createSmall(settings, JournalIds.forShard(0)),
            disk);
    replica.start(new MeteringStateMachine(environment, settings, replica));
    return replica;
  }
}
