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
import com.rubicell.node.memory.MemoryCluster;
import com.rubicell.node.memory.MemoryDisk;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Applies a journal to the state machine of an in-memory replica that has no peers. */
public final class SnapshotBuilder {
  private final MemoryCluster cluster = new MemoryCluster((_, _, _) -> {});
  private final Disk disk;
  private final StateMachine stateMachine;

  public SnapshotBuilder(ClusterSettings settings, int journalId) {
    NodeId nodeId = JournalIds.getReplicas(settings, journalId).getFirst();
    Environment environment = cluster.getEnvironment(nodeId);
    disk = new MemoryDisk(environment);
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

  public void applyEntry(Entry entry) {
    stateMachine.applyEntry(entry);
    // The state machine's timers release what it holds for recent entries.
    cluster.runFor(Duration.ofMillis(1));
  }

  Disk getDisk() {
    return disk;
  }

  /** Returns the state, once the files that it lists have been written to {@link #getDisk}. */
  public byte[] serializeState() {
    var isQueueDrained = new AtomicBoolean();
    disk.execute(Disk.Queue.BACKGROUND, () -> {}, () -> isQueueDrained.set(true));
    while (!isQueueDrained.get()) {
      cluster.runFor(Duration.ofMillis(1));
    }
    return stateMachine.captureSnapshot().get();
  }
}
