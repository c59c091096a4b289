package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the frames of one segment sequentially, with blocking calls. */
final class SegmentCursor {
  private static final int BUFFER_BYTES = 128 << 10;

  private final RangeReader reader;
  private final String fileName;
  private long offset;
  private byte[] buffer = new byte[0];
  private long bufferOffset;

  SegmentCursor(RangeReader reader, long segmentIndex, long offset) {
    this.reader = reader;
    this.fileName = SegmentFormat.FILE_NAME.formatName(segmentIndex);
    this.offset = offset;
  }

  /** Returns the offset of the next frame. A failed read does not change it. */
  long getOffset() {
    return offset;
  }

  /** Returns the next entry, or nothing unless it is intact and has {@code expectedIndex}. */
  Optional<Entry> readEntry(long expectedIndex) {
    byte[] prefix = readBytes(offset, SegmentFormat.FRAME_PREFIX_BYTES);
    EntryHeader header = decodeHeader(prefix, expectedIndex);
    if (header == null) {
      return Optional.empty();
    }
    byte[] payload = readBytes(offset + prefix.length, header.payloadLength());
    if (payload.length != header.payloadLength()
        || !SegmentFormat.isPayloadIntact(prefix, payload)) {
      return Optional.empty();
    }
    offset += SegmentFormat.computeFrameBytes(header);
    return Optional.of(new Entry(header, payload));
  }

  /**
   * Skips the next entry; returns false unless its header is intact and has {@code expectedIndex}.
   */
  boolean skipEntry(long expectedIndex) {
    EntryHeader header =
        decodeHeader(readBytes(offset, SegmentFormat.FRAME_PREFIX_BYTES), expectedIndex);
    if (header != null) {
      offset += SegmentFormat.computeFrameBytes(header);
    }
    return header != null;
  }

  /**
   * Reads to the end of the segment, and returns the offset of each frame with an intact header, by
   * entry index. It searches past damage byte by byte.
   */
  NavigableMap<Long, Long> findRemainingFrames(long sizeBytes) {
    var offsetByIndex = new TreeMap<Long, Long>();
    long lastOffset = sizeBytes - SegmentFormat.FRAME_PREFIX_BYTES;
    while (offset <= lastOffset) {
      byte[] prefix = readBytes(offset, SegmentFormat.FRAME_PREFIX_BYTES);
      if (ChecksummedCodec.wrapLittleEndian(prefix).getInt() == EntryHeader.FORMAT_VERSION
          && SegmentFormat.isHeaderIntact(prefix)) {
        EntryHeader header = EntryHeader.decode(prefix, 0);
        if (offsetByIndex.ceilingKey(header.index()) == null) {
          offsetByIndex.put(header.index(), offset);
        }
        offset += SegmentFormat.computeFrameBytes(header);
      } else {
        offset++;
      }
    }
    return offsetByIndex;
  }

  private static @Nullable EntryHeader decodeHeader(byte[] prefix, long expectedIndex) {
    if (!SegmentFormat.isHeaderIntact(prefix)) {
      return null;
    }
    EntryHeader header = EntryHeader.decode(prefix, 0);
    return header.index() == expectedIndex ? header : null;
  }

  private byte[] readBytes(long position, int length) {
    if (length > BUFFER_BYTES) {
      return reader.readRange(fileName, position, length);
    }
    if (position < bufferOffset || position + length > bufferOffset + buffer.length) {
      buffer = reader.readRange(fileName, position, BUFFER_BYTES);
      if (buffer.length == 0) {
        // An unreadable sector may lie after the requested bytes.
        buffer = reader.readRange(fileName, position, length);
      }
      bufferOffset = position;
    }
    int start = (int) (position - bufferOffset);
    return Arrays.copyOfRange(buffer, start, Math.min(buffer.length, start + length));
  }
}
