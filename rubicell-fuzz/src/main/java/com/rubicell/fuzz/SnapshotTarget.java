package com.rubicell.fuzz;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.consensus.StateMachine;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;

/**
 * Dispatch and metering snapshots. They are checksummed and come from replicas, and any exception
 * in restoring one stops the node, so each counts as a refusal. Restoring must not hang or exhaust
 * memory, and the snapshot of a restored state must restore to the same state.
 */
final class SnapshotTarget implements FuzzTarget {
  private static final int ENTRIES_PER_SEED = 10;
  private static final List<Integer> JOURNAL_IDS =
      List.of(JournalIds.DISPATCH, JournalIds.forShard(0));

  private final List<Entry> entries = Inputs.createEntries(1);
  private final ClusterSettings settings;

  SnapshotTarget() {
    var genesis = (Genesis) DispatchEntry.decode(entries.get(1)).orElseThrow();
    settings =
        new ClusterSettings(
            genesis.clusterId(),
            /* epoch= */ 1,
            /* dispatchReplicaCount= */ 3,
            genesis.shardCount(),
            /* settlerCount= */ 3,
            genesis.periodSeconds(),
            /* closeGraceSeconds= */ 1,
            /* assessmentWindowSeconds= */ genesis.periodSeconds(),
            genesis.settlementStartSecond(),
            /* deliveryWindowMillis= */ 250,
            /* holdTimeoutSeconds= */ 15,
            /* electionTimeoutMillis= */ 60);
  }

  @Override
  public List<byte[]> createSeeds() {
    var seeds = new ArrayList<byte[]>();
    for (int journalId : JOURNAL_IDS) {
      StateMachine machine = createStateMachine(journalId);
      for (Entry entry : entries) {
        if (entry.header().journalId() == journalId) {
          machine.applyEntry(entry);
          if (entry.header().index() % ENTRIES_PER_SEED == 0) {
            seeds.add(Inputs.prependSelector(journalId, machine.captureSnapshot().get()));
          }
        }
      }
    }
    return seeds;
  }

  @Override
  public boolean checkInput(byte[] input) {
    int journalId = Inputs.selectElement(input, JOURNAL_IDS);
    byte[] snapshot;
    try {
      snapshot = restoreAndCapture(journalId, Inputs.getContent(input));
    } catch (RuntimeException _) {
      return false;
    }
    Inputs.assertEqual(
        "snapshot digest",
        Digest.compute(snapshot),
        Digest.compute(restoreAndCapture(journalId, snapshot)));
    return true;
  }

  private byte[] restoreAndCapture(int journalId, byte[] snapshot) {
    StateMachine machine = createStateMachine(journalId);
    machine.restoreSnapshot(entries.getLast().header(), snapshot);
    return machine.captureSnapshot().get();
  }

  private StateMachine createStateMachine(int journalId) {
    var simulation = new Simulation(1);
    NodeId nodeId = JournalIds.getReplicas(settings, journalId).getFirst();
    Environment environment = simulation.startNode(nodeId);
    var disk = new SimulatedDisk(simulation);
    JournalReplica.format(disk, settings, nodeId);
    disk.attach(environment);
    var journal =
        new JournalReplica(
            environment, settings, ReplicaOptions.createSmall(settings, journalId), disk);
    StateMachine machine =
        journalId == JournalIds.DISPATCH
            ? new DispatchReplica(environment, settings, journal)
            : new MeteringStateMachine(environment, settings, journal);
    journal.start(machine);
    return machine;
  }
}
