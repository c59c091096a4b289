package com.rubicell.simulation;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LogOrigin;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.consensus.ReplicaRole;
import com.rubicell.consensus.ReplicaStatus;
import com.rubicell.consensus.StateMachine;
import com.rubicell.consensus.storage.Membership;
import com.rubicell.consensus.storage.ReplicaDirectory;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.MeteringStateMachine;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.DeferredEncoding;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A dispatch or metering replica that reports each applied entry to {@link CommittedJournals}. */
final class ReplicaNode extends SimulatedNode {
  private static final int STATE_CHECK_INTERVAL = 16;

  /** Low enough that the few gaps of a run are paged out. */
  private static final int MAX_GAP_COUNT = 2;

  final int journalId;
  private final CommittedJournals journals;
  private SimulatedDisk disk;
  private SimulatedDisk backupImage;
  private @Nullable JournalReplica replica;
  private @Nullable StateMachine stateMachine;
  private boolean hasLostState;

  ReplicaNode(RunContext context, NodeId nodeId, CommittedJournals journals) {
    super(context, nodeId);
    this.journalId = JournalIds.forReplica(nodeId);
    this.journals = journals;
    this.disk = new SimulatedDisk(context.simulation());
    List<NodeId> replicas = JournalIds.getReplicas(context.settings(), journalId);
    List<NodeId> voters = context.changesVoters() ? replicas.subList(0, 3) : replicas;
    if (voters.contains(nodeId)) {
      JournalReplica.createSeeder(disk, context.settings(), nodeId, voters).finish();
    }
    this.backupImage = disk.copyImage();
  }

  @Override
  void startProcess(Environment newEnvironment) {
    ClusterSettings settings = context.settings();
    disk.attach(newEnvironment);
    replica = new JournalReplica(newEnvironment, settings, createOptions(), disk);
    replica.verifyChain(LogOrigin.MARKED, () -> {});
    stateMachine =
        journalId == JournalIds.DISPATCH
            ? new DispatchReplica(
                newEnvironment, settings, replica, context.firstAlgorithmVersion())
            : new MeteringStateMachine(newEnvironment, settings, replica, disk, MAX_GAP_COUNT);
    replica.start(new ObservedStateMachine(stateMachine));
  }

  JournalReplica getReplica() {
    return Objects.requireNonNull(replica, "the node has not been started");
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  boolean isLeader() {
    return !isCrashed() && getReplica().isLeader();
  }

  void losePower() {
    getEnvironment().crash();
    disk.losePower();
  }

  void saveBackupImage() {
    backupImage = disk.copyImage();
  }

  void restartFromBackupImage() {
    disk = backupImage.copyImage();
    hasLostState = true;
    restartProcess();
  }

  void restartWithCorruptBit() {
    losePower();
    disk.corruptRandomBit(context.drawBoolean(0.5) ? "segment" : "");
    hasLostState = true;
    restartProcess();
  }

  /** Returns whether an entry would survive a power loss, or a disk fault may have removed it. */
  boolean mayHaveSyncedEntry(EntryHeader header) {
    SimulatedDisk image = disk.copyImage(List.of("segment", "snapshot"));
    var headerBytes = new String(header.encode(), StandardCharsets.ISO_8859_1);
    return hasLostState
        || image.listFiles().stream()
            .map(name -> image.read(name, 0, (int) image.getSize(name)))
            .anyMatch(
                bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains(headerBytes));
  }

  Optional<Membership> findStoredMembership() {
    return ReplicaDirectory.readMetadata(disk.copyImage(List.of("metadata")))
        .map(metadata -> metadata.voterState().membership());
  }

  void replaceDisk(SimulatedDisk replacement) {
    disk = replacement;
  }

  void restartWithEmptyDisk() {
    hasLostState = true;
    disk = new SimulatedDisk(context.simulation());
    restartProcess();
  }

  /** Returns whether the replica has regained all that it lost, so that another may lose state. */
  boolean isRepaired() {
    ReplicaStatus status = getReplica().getStatus();
    if (isCrashed()
        || status.role() == ReplicaRole.RECOVERING
        || status.snapshotIndex() + 1 < status.firstIndex()) {
      return false;
    }
    try {
      ReplicaDirectory.scanEntries(disk, status.firstIndex(), status.commitIndex(), _ -> {});
      return hasIntactIntervalFiles();
    } catch (FormatException _) {
      return false;
    }
  }

  private boolean hasIntactIntervalFiles() {
    return !(stateMachine instanceof MeteringStateMachine metering)
        || MeteringStateMachine.listSnapshotFiles(metering.captureSnapshot().get()).stream()
            .allMatch(
                name ->
                    name.endsWith(
                        Digest.compute(disk.read(name, 0, (int) disk.getSize(name))).toHex()));
  }

  /** Varies the snapshot interval down to a few entries, because a run writes only kilobytes. */
  private ReplicaOptions createOptions() {
    ReplicaOptions small = ReplicaOptions.createSmall(context.settings(), journalId);
    return new ReplicaOptions(
        journalId,
        small.electionTimeoutNanos(),
        small.batchBytes(),
        small.maxPendingBytes(),
        small.snapshotIntervalBytes() >> context.getRandom().nextInt(5),
        small.storage());
  }

  private final class ObservedStateMachine implements StateMachine {
    private final StateMachine delegate;

    ObservedStateMachine(StateMachine delegate) {
      this.delegate = delegate;
    }

    @Override
    public void applyEntry(Entry entry) {
      journals.recordAppliedEntry(nodeId, entry);
      delegate.applyEntry(entry);
      if (entry.header().index() % STATE_CHECK_INTERVAL == 0) {
        journals.recordState(nodeId, entry.header(), delegate.captureSnapshot().get());
      }
    }

    @Override
    public void handleLeadershipGained(long term) {
      context.statistics().incrementCount("elections");
      journals.recordLeadership(nodeId, term);
      delegate.handleLeadershipGained(term);
    }

    @Override
    public void handleLeadershipLost() {
      delegate.handleLeadershipLost();
    }

    @Override
    public DeferredEncoding captureSnapshot() {
      return delegate.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(EntryHeader lastHeader, byte[] snapshot) {
      context.statistics().incrementCount("snapshots restored: " + nodeId.role().getLabel());
      journals.requireCommitted(nodeId, lastHeader);
      delegate.restoreSnapshot(lastHeader, snapshot);
    }
  }
}
