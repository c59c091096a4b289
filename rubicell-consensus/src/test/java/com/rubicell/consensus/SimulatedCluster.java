package com.rubicell.consensus;

import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedNetwork;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The replicas of one journal in a seeded simulation. */
final class SimulatedCluster {
  static final int ENTRY_TYPE = 16;
  static final int ELECTION_TIMEOUT_MILLIS = 60;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Simulation simulation;
  final SimulatedNetwork network;
  final ClusterSettings settings;
  final JournalHistory history = new JournalHistory();
  final List<SimulatedReplica> replicas;

  /** The replicas that vote at the start. The others start on empty disks. */
  final List<NodeId> firstVoters;

  SimulatedCluster(long seed, int replicaCount) {
    this(seed, replicaCount, replicaCount);
  }

  SimulatedCluster(long seed, int replicaCount, int voterCount) {
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    settings =
        new ClusterSettings(
            "test", 1, replicaCount, 1, 3, 1800, 60, 60, 0, 250, 15, ELECTION_TIMEOUT_MILLIS);
    firstVoters = settings.getDispatchReplicas().subList(0, voterCount);
    replicas =
        settings.getDispatchReplicas().stream()
            .map(nodeId -> new SimulatedReplica(this, nodeId))
            .toList();
    replicas.forEach(SimulatedReplica::restart);
  }

  void runUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, TIMEOUT);
  }

  void runForMillis(long durationMillis) {
    simulation.runFor(Duration.ofMillis(durationMillis));
  }

  /** Returns the running replicas that consider themselves the leader. */
  List<SimulatedReplica> getLeaders() {
    return replicas.stream()
        .filter(replica -> replica.isRunning() && replica.getJournal().isLeader())
        .toList();
  }

  SimulatedReplica waitForLeader() {
    runUntil(() -> getLeaders().size() == 1);
    return getLeaders().getFirst();
  }

  /** Returns the replica {@code offset} positions after {@code replica} in cyclic order. */
  SimulatedReplica getPeer(SimulatedReplica replica, int offset) {
    return replicas.get((replica.nodeId.index() + offset) % replicas.size());
  }

  EntryHeader appendEntry(SimulatedReplica leader) {
    byte[] payload = new byte[simulation.getRandom().nextInt(600)];
    simulation.getRandom().nextBytes(payload);
    return leader.getJournal().append(ENTRY_TYPE, EntryHeader.NO_PERIOD, payload);
  }

  void commitEntries(int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      EntryHeader header = appendEntry(waitForLeader());
      runUntil(() -> history.getLastIndex() >= header.index());
    }
  }

  boolean isConverged() {
    return replicas.stream()
        .map(SimulatedReplica::getStatus)
        .allMatch(
            status ->
                status.isReady()
                    && status.appliedIndex() == history.getLastIndex()
                    && status.lastIndex() == history.getLastIndex());
  }
}
