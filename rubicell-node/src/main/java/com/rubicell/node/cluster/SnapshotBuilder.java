package com.rubicell.node.cluster;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.consensus.StateMachine;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import java.time.Duration;

/** Applies a journal from index 1 to the state machine of a simulated replica that has no peers. */
final class SnapshotBuilder {
  private final Simulation simulation = new Simulation(0);
  private final StateMachine stateMachine;
  private Digest lastHash = Digest.ZERO;

  SnapshotBuilder(ClusterSettings settings, NodeId nodeId) {
    int journalId = JournalIds.forReplica(nodeId);
    Environment environment = simulation.startNode(nodeId);
    var disk = new SimulatedDisk(simulation);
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

  void applyEntry(Entry entry) {
    EntryHeader header = entry.header();
    if (!header.previousHash().equals(lastHash) || !entry.isPayloadIntact()) {
      throw new FormatException(
          "entry "
              + header.index()
              + " of journal "
              + header.journalId()
              + " is altered or does not follow hash "
              + lastHash);
    }
    lastHash = header.computeHash();
    stateMachine.applyEntry(entry);
    // The state machine's timers release what it holds for recent entries.
    simulation.runFor(Duration.ofMillis(1));
  }

  byte[] serializeState() {
    return stateMachine.captureSnapshot().get();
  }
}
