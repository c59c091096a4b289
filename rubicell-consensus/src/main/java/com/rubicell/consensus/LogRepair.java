package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.EntryRepairRequest;
import com.rubicell.consensus.ReplicaMessage.EntryRepairResponse;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.consensus.storage.SnapshotScan;
import com.rubicell.journal.Entry;
import com.rubicell.journal.disk.Disk;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log and the snapshot in a loop. It rewrites corrupt committed entries from peers, and
 * replaces a corrupt snapshot with a new one.
 */
final class LogRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRepair.class);
  private static final int MAX_CONCURRENT_REPAIRS = 4;

  private final ReplicaState state;
  private final Disk disk;
  private final Applier applier;
  private final LongConsumer archivedIndexListener;
  private int source;
  private long scrubIndex;

  /** The end of the current pass. It is fixed, so that a growing log does not prolong the pass. */
  private long scrubLastIndex;

  private SnapshotScan snapshotScan = new SnapshotScan(0);
  private boolean scrubbing;

  LogRepair(ReplicaState state, Disk disk, Applier applier, LongConsumer archivedIndexListener) {
    this.archivedIndexListener = archivedIndexListener;
    this.state = state;
    this.disk = disk;
    this.applier = applier;
  }

  /** Reads the next batch from the disk, and asks the next peer for what is known to be corrupt. */
  void runMaintenance() {
    if (!scrubbing) {
      scrubbing = true;
      scrubSnapshot();
    }
    source = state.getNextPeer(source);
    requestRepairs();
  }

  private void scrubSnapshot() {
    if (snapshotScan.isFinished() || snapshotScan.getIndex() != applier.getSnapshotIndex()) {
      snapshotScan = new SnapshotScan(applier.getSnapshotIndex());
    }
    SnapshotScan scan = snapshotScan;
    disk.execute(
        Disk.Queue.BACKGROUND,
        () -> scan.readChunk(disk, state.options.batchBytes()),
        () -> {
          if (scan.isCorrupt() && scan.getIndex() == applier.getSnapshotIndex()) {
            LOGGER.warn("Snapshot {} is corrupt; taking a new one", scan.getIndex());
            applier.takeSnapshot();
          }
          scrubEntries();
        });
  }

  private void scrubEntries() {
    ReplicaLog log = state.log;
    if (scrubIndex < log.getFirstIndex() || scrubIndex > scrubLastIndex) {
      scrubIndex = log.getFirstIndex();
      scrubLastIndex = log.getStoredIndex();
    }
    scrubbing = scrubIndex <= scrubLastIndex;
    if (scrubbing) {
      log.scanEntries(
          scrubIndex,
          scrubLastIndex,
          state.options.batchBytes(),
          entries -> {
            scrubbing = false;
            scrubIndex += Math.max(1, entries.size());
          });
    }
  }

  private void requestRepairs() {
    state.log.getCorruptIndexes().stream()
        .limit(MAX_CONCURRENT_REPAIRS)
        .forEach(
            index -> {
              LOGGER.warn(
                  "Entry {} is corrupt; requesting it from {}", index, state.replicas.get(source));
              state.sendMessage(source, new EntryRepairRequest(state.createSenderState(), index));
            });
  }

  void handleRequest(int peer, EntryRepairRequest request) {
    state.log.readEntries(
        request.firstIndex(),
        state.log.getCommitIndex(),
        state.options.batchBytes(),
        entries ->
            state.sendMessage(
                peer,
                new EntryRepairResponse(
                    state.createSenderState(), state.log.getFirstIndex(), entries)));
  }

  void handleResponse(int peer, EntryRepairResponse response) {
    if (state.log.forgetCorruptEntriesBefore(response.firstAvailableIndex())) {
      // The archive has these entries, and a snapshot replaces them and their segments.
      applier.abandonCorruptEntry();
      archivedIndexListener.accept(response.firstAvailableIndex() - 1);
      if (applier.getSnapshotIndex() < response.firstAvailableIndex() - 1) {
        applier.takeSnapshot();
      }
    }
    List<Entry> entries = response.entries();
    if (entries.isEmpty()
        || !entries.stream().allMatch(Entry::isPayloadIntact)
        || !state.log.repairEntries(entries)) {
      return;
    }
    LOGGER.warn(
        "Repaired entry {} from {}", entries.getFirst().header().index(), state.replicas.get(peer));
    // A damaged range can be longer than one batch.
    long nextIndex = entries.getLast().header().index() + 1;
    state.log.runWhenDurable(
        () ->
            state.log.readEntries(
                nextIndex,
                nextIndex,
                0,
                nextEntries -> {
                  if (state.log.getCorruptIndexes().contains(nextIndex)) {
                    state.sendMessage(
                        peer, new EntryRepairRequest(state.createSenderState(), nextIndex));
                  }
                }));
  }
}
