package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A replica's log and voter state, as the node thread sees them. A change is visible at once and
 * becomes durable later, in order; {@link #runWhenDurable} waits for that.
 *
 * <p>Invariant: every entry that is uncommitted or not yet durable is in memory. Disk reads
 * therefore touch only bytes that never change, and cannot race with a truncation.
 */
public final class ReplicaLog {
  private final Disk disk;
  private final StorageOptions options;
  private final WriteQueue writeQueue;

  private final SegmentReader reader;
  private final SegmentReader scanReader;

  /** The first index of each segment. */
  private final NavigableSet<Long> segments;

  private final NavigableMap<Long, SegmentReader.FrameLocation> corruptFrames = new TreeMap<>();
  private LogTail tail;
  private ReplicaMetadata metadata;
  private Consumer<SegmentWriter> metadataWrite = _ -> {};
  private LogAnchor anchor;
  private long commitIndex;
  private long durableIndex;
  private long freeBytes;
  private SpareState spareState = SpareState.ABSENT;
  private boolean lastSegmentPrewritten;
  private boolean maintenanceRunning;

  private enum SpareState {
    ABSENT,
    BUSY,
    READY
  }

  /**
   * Loads the log with blocking calls.
   *
   * @param listedReplicas a bitmap of the replicas that an empty disk takes for voters at first
   * @param durabilityListener runs after each batch of writes
   */
  public ReplicaLog(
      Environment environment,
      Disk disk,
      StorageOptions options,
      String owner,
      int listedReplicas,
      Runnable durabilityListener) {
    this.disk = disk;

    this.options = options;
    writeQueue = new WriteQueue(environment, disk, durabilityListener);
    reader = new SegmentReader(RangeReader.createForRepair(disk));
    scanReader = new SegmentReader(RangeReader.createForScan(disk));
    ReplicaDirectory.LoadedLog loaded = ReplicaDirectory.loadLog(disk, owner, listedReplicas);
    segments = loaded.segments();
    tail = loaded.tail();
    metadata = loaded.metadata();
    anchor = metadata.anchor();
    commitIndex = anchor.committed().index();
    durableIndex = tail.getLastBoundary().index();
    freeBytes = disk.getFreeBytes();
  }

  public long getFirstIndex() {
    return anchor.firstIndex();
  }

  public long getLastIndex() {
    return tail.getLastBoundary().index();
  }

  public EntryBoundary getLastBoundary() {
    return tail.getLastBoundary();
  }

  /** Returns the boundary after entry {@code index}, which must be at least the commit index. */
  public EntryBoundary getBoundary(long index) {
    return tail.getBoundary(index);
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public EntryBoundary getCommitBoundary() {
    return tail.getBoundary(commitIndex);
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  /** Returns whether every entry after {@code index} is in memory. */
  public boolean isCachedAfter(long index) {
    return index >= tail.getBaseIndex();
  }

  /** Returns the size of the entries in memory whose index exceeds {@code index}. */
  public long countBytesAfter(long index) {
    return tail.countBytesAfter(index);
  }

  /** Returns whether new work should be refused. Entries in progress still fit. */
  public boolean isDiskLow() {
    return freeBytes < options.reserveBytes();
  }

  /** Returns whether under half of the reserve remains. */
  public boolean isDiskCritical() {
    return freeBytes < options.reserveBytes() / 2;
  }

  /** Returns whether the remaining space must be kept for metadata. */
  public boolean isDiskExhausted() {
    return freeBytes < options.reserveBytes() / 4;
  }

  public VoterState getVoterState() {
    return metadata.voterState();
  }

  public void saveVoterState(VoterState voterState) {
    // A new term and the vote in it arrive in one message, and so share one write to one slot.
    long sequence = metadata.sequence() + (writeQueue.cancelIfLast(metadataWrite) ? 0 : 1);
    ReplicaMetadata next = new ReplicaMetadata(metadata.owner(), sequence, voterState, anchor);
    metadata = next;
    metadataWrite =
        writer -> {
          writer.flush();
          MetadataFiles.writeMetadata(disk, next);
          if (next.sequence() == 1) {
            disk.syncDirectory(); // On an empty disk this write created the file.
          }
        };
    writeQueue.addOperation(metadataWrite);
  }

  /** Runs {@code callback} after the current input, once every earlier change is durable. */
  public void runWhenDurable(Runnable callback) {
    writeQueue.runWhenDurable(callback);
  }

  public void appendEntry(Entry entry) {
    EntryBoundary last = tail.getLastBoundary();
    long frameBytes = SegmentFormat.computeFrameBytes(entry.header());
    appendEntry(
        entry,
        last.endOffset() + frameBytes > options.segmentBytes()
            || (spareState == SpareState.READY && !lastSegmentPrewritten));
  }

  private void appendEntry(Entry entry, boolean startsSegment) {
    if (!tail.getLastBoundary().isFollowedBy(entry.header())) {
      throw new IllegalStateException(
          entry.header() + " does not follow " + tail.getLastBoundary());
    }
    if (startsSegment) {
      startSegment(entry.header().index());
    }
    tail.addEntry(entry, startsSegment);
    freeBytes -= SegmentFormat.computeFrameBytes(entry.header());
    EntryBoundary boundary = tail.getLastBoundary();
    writeQueue.addOperation(writer -> writer.writeFrame(boundary, entry));
    writeQueue.runWhenDurable(() -> markDurable(boundary));
  }

  // An entry that was truncated and appended again has an equal boundary, but is not durable until
  // its second write completes, so the comparison is by identity.
  @SuppressWarnings("ReferenceEquality")
  private void markDurable(EntryBoundary boundary) {
    long index = boundary.index();
    if (index > tail.getBaseIndex()
        && index <= getLastIndex()
        && tail.getBoundary(index) == boundary) {
      durableIndex = index;
      evictEntries();
    }
  }

  private void startSegment(long segmentIndex) {
    boolean fromSpare = spareState == SpareState.READY;
    segments.add(segmentIndex);
    lastSegmentPrewritten = fromSpare;
    writeQueue.addOperation(writer -> writer.createSegment(segmentIndex, fromSpare));
    if (fromSpare) {
      spareState = SpareState.BUSY;
      writeQueue.runWhenDurable(() -> spareState = SpareState.ABSENT);
    }
  }

  /** Removes the uncommitted entries after {@code index}. */
  public void truncateAfter(long index) {
    if (index < commitIndex) {
      throw new IllegalStateException(
          "cannot truncate after index " + index + ", because commitIndex is " + commitIndex);
    }
    if (index >= getLastIndex()) {
      return;
    }
    tail.truncateAfter(index);
    durableIndex = Math.min(durableIndex, index);
    lastSegmentPrewritten = false;
    EntryBoundary boundary = tail.getLastBoundary();
    List<Long> deletedSegments = removeSegments(segments.tailSet(boundary.segmentIndex(), false));
    writeQueue.addOperation(writer -> writer.truncateAfter(boundary, deletedSegments));
  }

  /**
   * Replaces the log with the committed {@code entry}, whose predecessors the peers have deleted.
   * The old segments are deleted after the new anchor is durable, so a crash leaves either log.
   */
  public void restartAt(Entry entry) {
    EntryHeader header = entry.header();
    truncateAfter(header.index() - 1);
    tail = new LogTail(EntryBoundary.createBefore(header));
    appendEntry(entry, true);
    commitIndex = header.index();
    moveAnchor(new LogAnchor(header.index(), tail.getLastBoundary()));
  }

  /** Raises the commit index to {@code index}, which this log must hold. */
  public void advanceCommitIndex(long index) {
    if (index > getLastIndex()) {
      throw new IllegalStateException(
          "cannot commit index " + index + ", because lastIndex is " + getLastIndex());
    }
    commitIndex = Math.max(commitIndex, index);
    evictEntries();
  }

  private void evictEntries() {
    tail.evictEntries(getStoredIndex(), options.cacheBytes());
  }

  /** Deletes the segments that hold only entries up to {@code index}, except the anchor's. */
  public void deletePrefix(long index) {
    Long firstIndex = segments.floor(Math.min(index + 1, anchor.committed().segmentIndex()));
    if (firstIndex != null && firstIndex > anchor.firstIndex()) {
      moveAnchor(new LogAnchor(firstIndex, anchor.committed()));
    }
  }

  private void moveAnchor(LogAnchor newAnchor) {
    anchor = newAnchor;
    forgetCorruptEntriesBefore(anchor.firstIndex());
    List<Long> deletedSegments = removeSegments(segments.headSet(anchor.firstIndex(), false));
    saveVoterState(getVoterState());
    runWhenDurable(
        () ->
            disk.execute(
                Disk.Queue.BACKGROUND,
                () -> SegmentWriter.deleteSegments(disk, deletedSegments),
                () -> {}));
  }

  private static List<Long> removeSegments(NavigableSet<Long> view) {
    List<Long> removedSegments = List.copyOf(view);
    view.clear();
    return removedSegments;
  }

  /**
   * Reads consecutive entries: at least one, then more up to {@code lastIndex} and {@code
   * maxBytes}. The list is empty if the first entry is absent or corrupt. The callback runs
   * immediately unless the disk must be read.
   */
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    long endIndex = Math.min(lastIndex, getLastIndex());
    if (firstIndex < getFirstIndex() || firstIndex > endIndex) {
      callback.accept(List.of());
    } else if (firstIndex > tail.getBaseIndex()) {
      callback.accept(getCachedEntries(firstIndex, endIndex, maxBytes));
    } else {
      readStoredEntries(
          reader, firstIndex, Math.min(endIndex, tail.getBaseIndex()), maxBytes, callback);
    }
  }

  /** Returns the highest index that is committed and durable, so that its bytes never change. */
  public long getStoredIndex() {
    return Math.min(commitIndex, durableIndex);
  }

  /**
   * As {@link #readEntries}, but always from the disk. Both indexes must lie between {@link
   * #getFirstIndex} and {@link #getStoredIndex}.
   */
  public void scanEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    readStoredEntries(scanReader, firstIndex, lastIndex, maxBytes, callback);
  }

  private void readStoredEntries(
      SegmentReader source,
      long firstIndex,
      long lastIndex,
      int maxBytes,
      Consumer<List<Entry>> callback) {
    long segmentIndex = Objects.requireNonNull(segments.floor(firstIndex));
    long segmentEndIndex = ReplicaDirectory.limitToSegment(segments, firstIndex, lastIndex);
    disk.submit(
        Disk.Queue.READ,
        () -> source.readEntries(segmentIndex, firstIndex, segmentEndIndex, maxBytes),
        result -> {
          // A segment that was deleted during the read is not corrupt.
          result
              .corruptFrame()
              .filter(frame -> segments.contains(frame.segmentIndex()))
              .ifPresent(frame -> corruptFrames.put(frame.index(), frame));
          callback.accept(result.entries());
        });
  }

  /** Returns entries that are in memory, with the limits of {@link #readEntries}. */
  public List<Entry> getCachedEntries(long firstIndex, long lastIndex, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (long index = firstIndex;
        index <= lastIndex && (entries.isEmpty() || byteCount < maxBytes);
        index++) {
      entries.add(tail.getEntry(index));
      byteCount += SegmentFormat.computeFrameBytes(entries.getLast().header());
    }
    return entries;
  }

  /** Returns the indexes of the committed entries that reads found corrupt, ascending. */
  public List<Long> getCorruptIndexes() {
    return List.copyOf(corruptFrames.keySet());
  }

  /** Stops reporting corrupt entries before {@code index}; returns whether there were any. */
  public boolean forgetCorruptEntriesBefore(long index) {
    return corruptFrames.keySet().removeIf(corruptIndex -> corruptIndex < index);
  }

  /**
   * Overwrites a corrupt entry and its successors in the same segment with a peer's committed
   * {@code entries}. Returns false if the first of them is not known to be corrupt.
   */
  public boolean repairEntries(List<Entry> entries) {
    SegmentReader.FrameLocation frame = corruptFrames.remove(entries.getFirst().header().index());
    if (frame == null) {
      return false;
    }
    long endIndex = ReplicaDirectory.limitToSegment(segments, frame.index(), getStoredIndex());
    writeQueue.addOperation(
        writer -> {
          writer.createSegment(frame.segmentIndex(), /* fromSpare= */ false);
          long offset = frame.offset();
          for (Entry entry : entries) {
            if (entry.header().index() <= endIndex) {
              writer.writeFrame(frame.segmentIndex(), offset, entry);
              offset += SegmentFormat.computeFrameBytes(entry.header());
            }
          }
        });
    return true;
  }

  /** Advances the anchor, measures free space and prepares the next segment. Call periodically. */
  public void runMaintenance() {
    if (options.prewriteSegments() && spareState == SpareState.ABSENT && !isDiskLow()) {
      spareState = SpareState.BUSY;
      disk.execute(
          Disk.Queue.BACKGROUND,
          () -> SegmentWriter.createSpare(disk, options.segmentBytes()),
          () -> spareState = SpareState.READY);
    }
    boolean anchorAdvanced = advanceAnchor();
    if (!maintenanceRunning) {
      maintenanceRunning = true;
      runWhenDurable(
          () ->
              disk.submit(
                  Disk.Queue.BACKGROUND,
                  () -> {
                    if (anchorAdvanced) {
                      disk.sync(MetadataFiles.ANCHOR_FILE);
                    }
                    return disk.getFreeBytes();
                  },
                  measuredBytes -> {
                    freeBytes = measuredBytes;
                    maintenanceRunning = false;
                  }));
    }
  }

  private boolean advanceAnchor() {
    long index = getStoredIndex();
    if (index <= anchor.committed().index()) {
      return false;
    }
    LogAnchor newAnchor = new LogAnchor(anchor.firstIndex(), tail.getBoundary(index));
    anchor = newAnchor;
    writeQueue.addOperation(writer -> MetadataFiles.writeAnchor(disk, newAnchor));
    // Bounds what a start reads into memory if the anchor file is lost.
    if (newAnchor.committed().segmentIndex() > metadata.anchor().committed().segmentIndex()) {
      saveVoterState(getVoterState());
    }
    return true;
  }
}
