package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.disk.Disk;
import java.util.NavigableSet;
import java.util.Optional;

/** The log of a stopped replica, read with blocking calls. Nothing on its disk is modified. */
public final class StoredLog {
  private final ReplicaMetadata metadata;
  private final NavigableSet<Long> segments;
  private final SegmentReader reader;
  private final LogTail tail;

  private StoredLog(Disk disk, ReplicaMetadata metadata) {
    this.metadata = metadata;
    segments = SegmentFormat.FILE_NAME.listIndexes(disk);
    reader = new SegmentReader(disk::read);
    tail = ReplicaDirectory.readTail(disk, metadata.anchor().committed());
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

  /** Returns empty if the entry is absent or corrupt. */
  public Optional<Entry> readEntry(long index) {
    if (index > tail.getBaseIndex()) {
      return index > getLastBoundary().index()
          ? Optional.empty()
          : Optional.of(tail.getEntry(index));
    }
    return Optional.ofNullable(segments.floor(index))
        .filter(segmentIndex -> segmentIndex >= metadata.anchor().firstIndex())
        .flatMap(
            segmentIndex ->
                reader.readEntries(segmentIndex, index, index, 1).entries().stream().findFirst());
  }
}
