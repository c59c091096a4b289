package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.disk.Disk;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;

/** The log of a stopped replica, read with blocking calls. Nothing on its disk is modified. */
public final class StoredLog {
  private final ReplicaMetadata metadata;
  private final NavigableSet<Long> segments;
  private final SegmentReader reader;
  private final LogTail tail;
  private final Disk disk;
  private final long lastIntactIndex;
  private final Map<Long, Map<Long, Long>> frameOffsetsBySegment = new TreeMap<>();

  private StoredLog(Disk disk, ReplicaMetadata metadata) {
    this.disk = disk;
    this.metadata = metadata;
    segments = SegmentFormat.FILE_NAME.listIndexes(disk);
    reader = new SegmentReader(disk::read);
    tail = ReplicaDirectory.readTail(disk, metadata.anchor().committed());
    lastIntactIndex = findLastIntactIndex();
  }

  /** An intact successor that does not continue the tail is left over from a truncation. */
  private long findLastIntactIndex() {
    EntryBoundary last = tail.getLastBoundary();
    long intactIndex = last.index();
    for (long segmentIndex : segments.tailSet(last.segmentIndex(), true)) {
      long offset = segmentIndex == last.segmentIndex() ? last.endOffset() : 0;
      for (Map.Entry<Long, Long> frame :
          findFrames(segmentIndex, offset).tailMap(last.index(), false).entrySet()) {
        long index = frame.getKey();
        if (new SegmentCursor(disk::read, segmentIndex, frame.getValue())
            .readEntry(index)
            .isPresent()) {
          if (index == last.index() + 1) {
            return last.index();
          }
          intactIndex = Math.max(intactIndex, index);
        }
      }
    }
    return intactIndex;
  }

  /** Returns empty if {@code disk} has no replica. */
  public static Optional<StoredLog> openLog(Disk disk) {
    return ReplicaDirectory.readMetadata(disk).map(metadata -> new StoredLog(disk, metadata));
  }

  public ReplicaMetadata getMetadata() {
    return metadata;
  }

  /** Returns the last entry that the replica had recorded as committed. */
  public EntryBoundary getCommitBoundary() {
    return metadata.anchor().committed();
  }

  public EntryBoundary getLastBoundary() {
    return tail.getLastBoundary();
  }

  /** Exceeds the index of {@link #getLastBoundary} if a corrupt entry follows that. */
  public long getLastIntactIndex() {
    return lastIntactIndex;
  }

  /** Returns empty if the entry is absent or corrupt. */
  public Optional<Entry> readEntry(long index) {
    if (index > lastIntactIndex) {
      return Optional.empty();
    }
    if (index > tail.getBaseIndex() && index <= getLastBoundary().index()) {
      return Optional.of(tail.getEntry(index));
    }
    return Optional.ofNullable(segments.floor(index))
        .filter(segmentIndex -> segmentIndex >= metadata.anchor().firstIndex())
        .flatMap(
            segmentIndex ->
                reader.readEntries(segmentIndex, index, index, 1).entries().stream()
                    .findFirst()
                    .or(() -> searchDamagedSegment(segmentIndex, index)));
  }

  /** A damaged header hides the offsets of all later frames from a sequential read. */
  private Optional<Entry> searchDamagedSegment(long segmentIndex, long index) {
    Map<Long, Long> offsetByIndex =
        frameOffsetsBySegment.computeIfAbsent(segmentIndex, _ -> findFrames(segmentIndex, 0));
    return Optional.ofNullable(offsetByIndex.get(index))
        .flatMap(offset -> new SegmentCursor(disk::read, segmentIndex, offset).readEntry(index));
  }

  private NavigableMap<Long, Long> findFrames(long segmentIndex, long offset) {
    return new SegmentCursor(disk::read, segmentIndex, offset)
        .findRemainingFrames(disk.getSize(SegmentFormat.FILE_NAME.formatName(segmentIndex)));
  }
}
