package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Blocking operations on the files of a replica: loading and inspection. */
public final class ReplicaDirectory {
  /** What a start finds on the disk. All of it is durable. */
  record LoadedLog(ReplicaMetadata metadata, NavigableSet<Long> segments, LogTail tail) {}

  /** A running replica has deleted archived entries before a scan reached them. */
  public static final class DeletedEntryException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private DeletedEntryException(long index, long firstIndex) {
      super(
          "entry "
              + index
              + " has been archived and deleted; the journal now starts at index "
              + firstIndex);
    }
  }

  private ReplicaDirectory() {}

  /** Returns the metadata with the most recent anchor, or nothing if the disk has no replica. */
  public static Optional<ReplicaMetadata> readMetadata(Disk disk) {
    return MetadataFiles.readMetadata(disk)
        .map(
            stored ->
                new ReplicaMetadata(
                    stored.owner(),
                    stored.sequence(),
                    stored.voterState(),
                    MetadataFiles.readAnchor(disk)));
  }

  /**
   * Passes the committed entries from {@code firstIndex} to {@code lastIndex}, which must lie
   * inside the anchor, to {@code consumer}. Modifies nothing, so the replica may be running.
   *
   * @throws FormatException at the first corrupt entry
   * @throws DeletedEntryException at an entry that the replica has deleted meanwhile
   */
  public static void scanEntries(
      Disk disk, long firstIndex, long lastIndex, Consumer<Entry> consumer) {
    NavigableSet<Long> segments = SegmentFormat.FILE_NAME.listIndexes(disk);
    SegmentReader reader = new SegmentReader(disk::read);
    long index = firstIndex;
    while (index <= lastIndex) {
      long segmentIndex = Objects.requireNonNullElse(segments.floor(index), index);
      SegmentReader.ReadResult result =
          reader.readEntries(
              segmentIndex, index, limitToSegment(segments, index, lastIndex), 4 << 20);
      result.entries().forEach(consumer);
      index += result.entries().size();
      if (result.corruptFrame().isPresent()) {
        SegmentReader.FrameLocation frame = result.corruptFrame().get();
        // A replica moves its anchor before it deletes a segment.
        long retainedIndex = MetadataFiles.readAnchor(disk).firstIndex();
        if (index < retainedIndex) {
          throw new DeletedEntryException(index, retainedIndex);
        }
        throw new FormatException(
            "entry "
                + frame.index()
                + " is corrupt or missing at offset "
                + frame.offset()
                + " of "
                + SegmentFormat.FILE_NAME.formatName(segmentIndex));
      }
    }
  }

  /**
   * Checks the checksums, the payload hash and the chain link of each entry inside {@code anchor}.
   * If the replica deletes some of them meanwhile, the check starts again with its new anchor.
   *
   * @return the anchor whose entries are intact
   * @throws FormatException at the first entry that fails
   */
  public static LogAnchor checkEntries(Disk disk, LogAnchor anchor) {
    try {
      checkRange(disk, anchor);
      return anchor;
    } catch (DeletedEntryException _) {
      return checkEntries(disk, MetadataFiles.readAnchor(disk));
    }
  }

  private static void checkRange(Disk disk, LogAnchor anchor) {
    AtomicReference<Digest> lastHash = new AtomicReference<>(Digest.ZERO);
    scanEntries(
        disk,
        anchor.firstIndex(),
        anchor.committed().index(),
        entry -> {
          EntryHeader header = entry.header();
          boolean chained = header.previousHash().equals(lastHash.getAndSet(header.computeHash()));
          if (!entry.isPayloadIntact() || (!chained && header.index() > anchor.firstIndex())) {
            throw new FormatException(
                "entry "
                    + header.index()
                    + " does not match its payload hash or its predecessor's hash");
          }
        });
    if (!anchor.committed().hash().equals(lastHash.get())) {
      throw new FormatException(
          "entry "
              + anchor.committed().index()
              + " must have hash "
              + anchor.committed().hash()
              + ", but has "
              + lastHash.get());
    }
  }

  /** Returns {@code lastIndex}, or the last index of the segment of {@code firstIndex} if lower. */
  static long limitToSegment(NavigableSet<Long> segments, long firstIndex, long lastIndex) {
    Long nextSegmentIndex = segments.higher(firstIndex);
    return nextSegmentIndex == null ? lastIndex : Math.min(lastIndex, nextSegmentIndex - 1);
  }

  /**
   * Reads the entries after the anchor, up to the first one that is torn, and removes what follows.
   * The time does not depend on the length of the log.
   */
  static LoadedLog loadLog(Disk disk, String owner, int listedReplicas) {
    ReplicaMetadata metadata =
        readMetadata(disk)
            .orElseGet(
                () ->
                    new ReplicaMetadata(
                        owner,
                        0,
                        VoterState.createFirst(
                            0, /* blank= */ true, Membership.createUnknown(listedReplicas)),
                        MetadataFiles.readAnchor(disk)));
    if (!metadata.owner().equals(owner)) {
      throw new IllegalStateException(
          "the journal directory belongs to " + metadata.owner() + ", but this is " + owner);
    }
    LogAnchor anchor = metadata.anchor();
    NavigableSet<Long> existingSegments = SegmentFormat.FILE_NAME.listIndexes(disk);
    NavigableSet<Long> segments =
        new TreeSet<>(
            existingSegments.subSet(anchor.firstIndex(), anchor.committed().segmentIndex()));
    segments.add(anchor.firstIndex());
    segments.add(anchor.committed().segmentIndex());
    LogTail tail = readTail(disk, anchor.committed());

    // After a process crash or a failed fsync, what was read may exist only in the page cache, and
    // a failed fsync leaves its pages clean. Only writing the same bytes again makes it durable.
    SegmentWriter writer = new SegmentWriter(disk);
    for (long index = tail.getBaseIndex() + 1; index <= tail.getLastBoundary().index(); index++) {
      writer.writeFrame(tail.getBoundary(index), tail.getEntry(index));
      segments.add(tail.getBoundary(index).segmentIndex());
    }
    MetadataFiles.readMetadata(disk).ifPresent(stored -> MetadataFiles.writeMetadata(disk, stored));
    existingSegments.removeAll(segments);
    writer.truncateAfter(tail.getLastBoundary(), existingSegments);
    return new LoadedLog(metadata, segments, tail);
  }

  static LogTail readTail(Disk disk, EntryBoundary base) {
    LogTail tail = new LogTail(base);
    SegmentCursor cursor = new SegmentCursor(disk::read, base.segmentIndex(), base.endOffset());
    while (true) {
      EntryBoundary last = tail.getLastBoundary();
      Optional<Entry> entry = cursor.readEntry(last.index() + 1);
      boolean startsSegment = entry.isEmpty();
      if (startsSegment) {
        cursor = new SegmentCursor(disk::read, last.index() + 1, 0);
        entry = cursor.readEntry(last.index() + 1);
      }
      if (entry.isEmpty() || !last.isFollowedBy(entry.get().header())) {
        return tail;
      }
      tail.addEntry(entry.get(), startsSegment);
    }
  }
}
