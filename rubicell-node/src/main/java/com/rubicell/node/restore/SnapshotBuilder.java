package com.rubicell.node.restore;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.consensus.StateMachine;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Applies a journal to the state machine of a simulated replica that has no peers. */
final class SnapshotBuilder {
  private final Simulation simulation = new Simulation(0);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private final StateMachine stateMachine;

  SnapshotBuilder(ClusterSettings settings, int journalId) {
    NodeId nodeId = JournalIds.getReplicas(settings, journalId).getFirst();
    Environment environment = simulation.startNode(nodeId);
    disk.attach(environment);
    var journal =
        new JournalReplica(
            environment, settings, ReplicaOptions.createSmall(settings, journalId), disk);
    stateMachine =
        journalId == JournalIds.DISPATCH
            ? new DispatchReplica(environment, settings, journal)
            : new MeteringStateMachine(environment, settings, journal);
    journal.start(stateMachine);
  }

  void restoreSnapshot(Snapshot snapshot) {
    stateMachine.restoreSnapshot(snapshot.lastHeader(), snapshot.state());
  }

  /** Returns the state machine, which must be that of the dispatch journal. */
  DispatchReplica getDispatchReplica() {
    return (DispatchReplica) stateMachine;
  }

  void applyEntry(Entry entry) {
    stateMachine.applyEntry(entry);
    // The state machine's timers release what it holds for recent entries.
    simulation.runFor(Duration.ofMillis(1));
  }

  Disk getDisk() {
    return disk;
  }

  /** Returns the state, once the files that it lists have been written to {@link #getDisk}. */
  byte[] serializeState() {
    var isQueueDrained = new AtomicBoolean();
    disk.execute(Disk.Queue.BACKGROUND, () -> {}, () -> isQueueDrained.set(true));
    while (!isQueueDrained.get()) {
      simulation.runFor(Duration.ofMillis(1));
    }
    return stateMachine.captureSnapshot().get();
  }
}
