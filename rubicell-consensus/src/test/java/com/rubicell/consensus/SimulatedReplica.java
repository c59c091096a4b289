package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.storage.ReplicaDirectory;
import com.rubicell.consensus.storage.ReplicaMetadata;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.DeferredEncoding;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One member of a {@link SimulatedCluster}, with a state machine that checks its contract. */
final class SimulatedReplica implements StateMachine {
  private static final int SNAPSHOT_BYTES = 10_000;

  final NodeId nodeId;
  private final SimulatedCluster cluster;
  SimulatedDisk disk;
  long wallClockOffsetMillis;

  /** The replica starts without a chain check if this is empty. */
  Optional<LogOrigin> origin = Optional.of(LogOrigin.MARKED);

  private @Nullable SimulatedEnvironment environment;
  private @Nullable JournalReplica journal;
  private long appliedIndex;
  private Digest appliedHash = Digest.ZERO;
  private boolean leading;

  SimulatedReplica(SimulatedCluster cluster, NodeId nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    disk = new SimulatedDisk(cluster.simulation);
    if (cluster.firstVoters.contains(nodeId)) {
      JournalReplica.createSeeder(disk, cluster.settings, nodeId, cluster.firstVoters).finish();
    }
  }

  SimulatedEnvironment getEnvironment() {
    return Objects.requireNonNull(environment);
  }

  JournalReplica getJournal() {
    return Objects.requireNonNull(journal);
  }

  ReplicaStatus getStatus() {
    return getJournal().getStatus();
  }

  boolean isRunning() {
    return !getEnvironment().isCrashed() && !getEnvironment().isPaused();
  }

  boolean hasRecovered() {
    return !getEnvironment().isCrashed() && getStatus().role() != ReplicaRole.RECOVERING;
  }

  /** Starts a new process, crashing the previous one. */
  void restart() {
    environment = cluster.simulation.startNode(nodeId);
    environment.setWallClockOffsetMillis(wallClockOffsetMillis);
    environment.setExceptionHandler(
        exception -> {
          if (!(exception instanceof UncheckedIOException)) {
            throw exception;
          }
        });
    appliedIndex = 0;
    leading = false;
    disk.attach(environment);
    journal =
        new JournalReplica(
            environment,
            cluster.settings,
            ReplicaOptions.createSmall(cluster.settings, JournalIds.DISPATCH),
            disk);
    if (origin.isPresent()) {
      journal.verifyChain(origin.get(), () -> origin = Optional.of(LogOrigin.MARKED));
    }
    journal.start(this);
  }

  void restartWith(SimulatedDisk newDisk) {
    disk = newDisk;
    restart();
  }

  void losePower() {
    getEnvironment().crash();
    disk.losePower();
  }

  /** Returns whether every entry that the disk records as committed is readable. */
  boolean isLogIntact() {
    try {
      ReplicaDirectory.readMetadata(disk)
          .map(ReplicaMetadata::anchor)
          .ifPresent(
              anchor ->
                  ReplicaDirectory.scanEntries(
                      disk, anchor.firstIndex(), anchor.committed().index(), entry -> {}));
      return true;
    } catch (FormatException e) {
      return false;
    }
  }

  @Override
  public void applyEntry(Entry entry) {
    assertEquals(++appliedIndex, entry.header().index());
    if (appliedIndex > cluster.history.getLastIndex()) {
      int replicasWithoutEntry =
          cluster.replicas.stream()
              .filter(
                  replica ->
                      replica.hasRecovered() && replica.getStatus().lastIndex() < appliedIndex)
              .mapToInt(replica -> 1 << replica.nodeId.index())
              .sum();
      assertFalse(
          getJournal().getMembership().isQuorum(replicasWithoutEntry),
          "a majority of voters lacks a committed entry");
    }
    cluster.history.recordEntry(entry);
    appliedHash = entry.header().computeHash();
  }

  @Override
  public void handleLeadershipGained(long term) {
    assertFalse(leading);
    leading = true;
    assertEquals(appliedIndex + 1, getJournal().getNextIndex());
    cluster.history.recordLeadership(term);
  }

  @Override
  public void handleLeadershipLost() {
    assertTrue(leading);
    leading = false;
  }

  @Override
  public DeferredEncoding captureSnapshot() {
    Digest hash = appliedHash;
    return () -> Arrays.copyOf(hash.toBytes(), SNAPSHOT_BYTES);
  }

  @Override
  public void restoreSnapshot(EntryHeader lastHeader, byte[] snapshot) {
    assertTrue(lastHeader.index() > appliedIndex);
    appliedIndex = lastHeader.index();
    appliedHash = cluster.history.getHeader(appliedIndex).computeHash();
    assertArrayEquals(captureSnapshot().get(), snapshot);
  }
}
