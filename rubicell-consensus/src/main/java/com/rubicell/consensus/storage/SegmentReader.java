package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads committed entries by index, on the disk's read queue.
 *
 * <p>There is no index per entry, so memory does not grow with the log. A sequential reader resumes
 * from a cached offset; any other read first skips the preceding headers of one segment. Committed
 * entries never move, so a cached offset stays valid.
 */
final class SegmentReader {
  private static final int MAX_CACHED_LOCATIONS = 64;

  /** Where the frame of entry {@code index} starts. */
  record FrameLocation(long index, long segmentIndex, long offset) {}

  /** The intact entries that were read, and the corrupt frame that ended the read, if any. */
  record ReadResult(List<Entry> entries, Optional<FrameLocation> corruptFrame) {}

  private final RangeReader reader;
  private final ArrayDeque<FrameLocation> cachedLocations = new ArrayDeque<>();

  SegmentReader(RangeReader reader) {
    this.reader = reader;
  }

  /** Reads from one segment, which must hold {@code firstIndex} to {@code lastIndex}. */
  ReadResult readEntries(long segmentIndex, long firstIndex, long lastIndex, int maxBytes) {
    FrameLocation start = findNearestLocation(segmentIndex, firstIndex);
    SegmentCursor cursor = new SegmentCursor(reader, segmentIndex, start.offset());
    long index = start.index();
    while (index < firstIndex && cursor.skipEntry(index)) {
      index++;
    }
    boolean corrupt = index < firstIndex;
    List<Entry> entries = new ArrayList<>();
    long offsetLimit = cursor.getOffset() + Math.max(1, maxBytes);
    while (!corrupt && index <= lastIndex && cursor.getOffset() < offsetLimit) {
      Optional<Entry> entry = cursor.readEntry(index);
      corrupt = entry.isEmpty();
      if (!corrupt) {
        entries.add(entry.get());
        index++;
      }
    }
    FrameLocation end = new FrameLocation(index, segmentIndex, cursor.getOffset());
    cachedLocations.addLast(end);
    if (cachedLocations.size() > MAX_CACHED_LOCATIONS) {
      cachedLocations.removeFirst();
    }
    return new ReadResult(entries, corrupt ? Optional.of(end) : Optional.empty());
  }

  private FrameLocation findNearestLocation(long segmentIndex, long index) {
    FrameLocation nearest = new FrameLocation(segmentIndex, segmentIndex, 0);
    for (FrameLocation location : cachedLocations) {
      if (location.segmentIndex() == segmentIndex
          && location.index() <= index
          && location.index() > nearest.index()) {
        nearest = location;
      }
    }
    return nearest;
  }
}
