package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.disk.Disk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Modifies segment files with blocking calls. Consecutive frames share one write and one fsync. */
final class SegmentWriter {
  private static final String SPARE_FILE = "spare";
  private static final int SPARE_CHUNK_BYTES = 256 << 10;

  private final Disk disk;
  private final List<byte[]> buffers = new ArrayList<>();
  private long bufferedSegmentIndex;
  private long bufferedStartOffset;
  private long bufferedEndOffset;

  SegmentWriter(Disk disk) {
    this.disk = disk;
  }

  /**
   * Writes a zero-filled file for a later {@link #createSegment}. An fsync after overwriting it has
   * no file-system metadata to commit. Each chunk is synced, so the device queue stays short.
   */
  static void createSpare(Disk disk, int segmentBytes) {
    List<byte[]> zeros = List.of(new byte[Math.min(segmentBytes, SPARE_CHUNK_BYTES)]);
    disk.delete(SPARE_FILE);
    for (long offset = 0; offset < segmentBytes; offset += SPARE_CHUNK_BYTES) {
      disk.write(SPARE_FILE, offset, zeros);
      disk.sync(SPARE_FILE);
    }
  }

  void createSegment(long segmentIndex, boolean fromSpare) {
    flush();
    String fileName = SegmentFormat.FILE_NAME.formatName(segmentIndex);
    if (fromSpare) {
      disk.rename(SPARE_FILE, fileName);
    } else {
      disk.write(fileName, 0, List.of());
    }
    disk.syncDirectory();
  }

  /** Buffers a frame, which is durable after the next {@link #flush}. */
  void writeFrame(long segmentIndex, long offset, Entry entry) {
    if (segmentIndex != bufferedSegmentIndex || offset != bufferedEndOffset) {
      flush();
    }
    if (buffers.isEmpty()) {
      bufferedSegmentIndex = segmentIndex;
      bufferedStartOffset = offset;
    }
    buffers.add(SegmentFormat.encodeFramePrefix(entry));
    buffers.add(entry.payload());
    bufferedEndOffset = offset + SegmentFormat.computeFrameBytes(entry.header());
  }

  /** Buffers the frame that ends at {@code boundary}. */
  void writeFrame(EntryBoundary boundary, Entry entry) {
    writeFrame(
        boundary.segmentIndex(),
        boundary.endOffset() - SegmentFormat.computeFrameBytes(entry.header()),
        entry);
  }

  /** Durably deletes {@code deletedSegments} and cuts the segment of {@code boundary} there. */
  void truncateAfter(EntryBoundary boundary, Collection<Long> deletedSegments) {
    flush();
    deleteSegments(disk, deletedSegments);
    createSegment(boundary.segmentIndex(), false);
    String fileName = SegmentFormat.FILE_NAME.formatName(boundary.segmentIndex());
    disk.truncate(fileName, boundary.endOffset());
    disk.sync(fileName);
  }

  static void deleteSegments(Disk disk, Collection<Long> segments) {
    segments.forEach(segmentIndex -> disk.delete(SegmentFormat.FILE_NAME.formatName(segmentIndex)));
  }

  void flush() {
    if (!buffers.isEmpty()) {
      String fileName = SegmentFormat.FILE_NAME.formatName(bufferedSegmentIndex);
      disk.writeDurably(fileName, bufferedStartOffset, buffers);
      buffers.clear();
    }
  }
}
