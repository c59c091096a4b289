package com.rubicell.consensus;

import com.rubicell.consensus.storage.SegmentFormat;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.DeferredEncoding;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Feeds committed entries to the state machine and takes its snapshots. */
final class Applier {
  /** After this long, other inputs such as heartbeats get the node thread. */
  private static final long TIME_SLICE_NANOS = 2_000_000;

  private final ReplicaState state;
  private final Disk disk;
  private final StateMachine stateMachine;
  private final Runnable entryListener;
  private final ArrayDeque<Entry> readyEntries = new ArrayDeque<>();

  /** A field, so that a new leader does not link it during its first commit. */
  private final Runnable nextTimeSlice = this::applyTimeSlice;

  private @Nullable EntryHeader appliedHeader;
  private long snapshotIndex;
  private long abandonedIndex;
  private long snapshotBytes;
  private long bytesSinceSnapshot;
  private boolean applying;
  private boolean reading;
  private boolean readFailed;
  private long failedIndex;
  private boolean savingSnapshot;

  /** Creates an applier that runs {@code entryListener} after each entry. */
  Applier(ReplicaState state, Disk disk, StateMachine stateMachine, Runnable entryListener) {
    this.state = state;
    this.disk = disk;
    this.stateMachine = stateMachine;
    this.entryListener = entryListener;
  }

  long getAppliedIndex() {
    return appliedHeader == null ? 0 : appliedHeader.index();
  }

  /** Returns whether the state machine is so far behind that its next entry is not in memory. */
  boolean hasBacklog() {
    return !state.log.isCachedAfter(getAppliedIndex());
  }

  /** Returns the index of the durable snapshot, or 0. */
  long getSnapshotIndex() {
    return snapshotIndex;
  }

  /**
   * Returns whether the next entry is unavailable, so that only a peer's snapshot allows progress.
   */
  boolean needsSnapshot() {
    long nextIndex = getAppliedIndex() + 1;
    return nextIndex < state.log.getFirstIndex() || nextIndex == abandonedIndex;
  }

  /** Stops waiting for the repair of the next entry, if it is corrupt. */
  void abandonCorruptEntry() {
    abandonedIndex = failedIndex;
  }

  /**
   * Records a snapshot that is durable on this disk, and restores it if it is ahead of the state
   * machine. It may be ahead of the log too.
   */
  void adoptSnapshot(Snapshot snapshot) {
    snapshotIndex = snapshot.lastHeader().index();
    snapshotBytes = snapshot.state().length;
    if (snapshotIndex > getAppliedIndex()) {
      appliedHeader = snapshot.lastHeader();
      bytesSinceSnapshot = 0;
      stateMachine.restoreSnapshot(snapshot.lastHeader(), snapshot.state());
    }
  }

  /** Applies entries, also if the last read found a corrupt entry, which may now be repaired. */
  void retryApplying() {
    readFailed = false;
    applyCommittedEntries();
  }

  void applyCommittedEntries() {
    if (!applying) {
      applyTimeSlice();
    }
  }

  private void applyTimeSlice() {
    applying = true;
    long startNanos = state.environment.getMonotonicNanos();
    while (!readyEntries.isEmpty() || readNextEntries()) {
      if (state.environment.getMonotonicNanos() - startNanos > TIME_SLICE_NANOS) {
        state.environment.schedule(1, nextTimeSlice);
        return;
      }
      Entry entry = readyEntries.removeFirst();
      // A snapshot may have been restored since the entry was read.
      if (entry.header().index() == getAppliedIndex() + 1) {
        appliedHeader = entry.header();
        bytesSinceSnapshot += SegmentFormat.computeFrameBytes(entry.header());
        stateMachine.applyEntry(entry);
        entryListener.run();
      }
    }
    applying = false;
    // The second bound keeps snapshot writes below the log's own write rate.
    long intervalBytes = Math.max(state.options.snapshotIntervalBytes(), snapshotBytes);
    // The intervals differ, so that a majority is seldom writing snapshots at the same time.
    if (bytesSinceSnapshot >= intervalBytes + intervalBytes / 16 * state.self) {
      takeSnapshot();
    }
  }

  /** Returns whether entries are ready; otherwise a completed disk read resumes the applier. */
  private boolean readNextEntries() {
    if (reading || readFailed || getAppliedIndex() >= state.log.getCommitIndex()) {
      return false;
    }
    reading = true;
    long firstIndex = getAppliedIndex() + 1;
    state.log.readEntries(
        firstIndex,
        state.log.getCommitIndex(),
        state.options.batchBytes(),
        entries -> {
          reading = false;
          readFailed = entries.isEmpty();
          if (readFailed) {
            failedIndex = firstIndex;
          }
          readyEntries.addAll(entries);
          applyCommittedEntries();
        });
    return !readyEntries.isEmpty();
  }

  void takeSnapshot() {
    EntryHeader header = appliedHeader;
    if (savingSnapshot || header == null || needsSnapshot()) {
      return;
    }
    savingSnapshot = true;
    bytesSinceSnapshot = 0;
    DeferredEncoding encoding = stateMachine.captureSnapshot();
    disk.submit(
        Disk.Queue.BACKGROUND,
        () ->
            Optional.of(encoding.getParts())
                .filter(parts -> saveParts(header, parts))
                .map(parts -> parts.stream().mapToLong(part -> part.length).sum()),
        savedBytes -> {
          savingSnapshot = false;
          if (savedBytes.isPresent()) {
            snapshotIndex = header.index();
            snapshotBytes = savedBytes.get();
          }
        });
  }

  /** Writes {@code snapshot} with blocking calls; returns false if the disk is too full. */
  boolean saveSnapshot(Snapshot snapshot) {
    return saveParts(snapshot.lastHeader(), List.of(snapshot.state()));
  }

  private boolean saveParts(EntryHeader lastHeader, List<byte[]> parts) {
    return SnapshotFiles.saveSnapshot(
        disk, lastHeader, parts, state.options.storage().reserveBytes() / 8);
  }
}
