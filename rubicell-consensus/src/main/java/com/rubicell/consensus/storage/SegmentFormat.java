package com.rubicell.consensus.storage;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import java.util.Arrays;

/**
 * A segment file is named by its first index and holds consecutive frames: the entry header, the
 * CRC-32C of the header, the CRC-32C of the payload, and the payload.
 *
 * <p>The hash chain cannot replace the checksums, because nothing covers the last header.
 */
public final class SegmentFormat {
  static final int FRAME_PREFIX_BYTES = EntryHeader.BYTES + 2 * Integer.BYTES;
  static final IndexedFileName FILE_NAME = new IndexedFileName("segment-");

  private SegmentFormat() {}

  /** Returns the bytes that the entry occupies in a segment. */
  public static long computeFrameBytes(EntryHeader header) {
    return (long) FRAME_PREFIX_BYTES + header.payloadLength();
  }

  static byte[] encodeFramePrefix(Entry entry) {
    byte[] prefix = Arrays.copyOf(entry.header().encode(), FRAME_PREFIX_BYTES);
    ChecksummedCodec.wrapLittleEndian(prefix)
        .position(EntryHeader.BYTES)
        .putInt(ChecksummedCodec.computeChecksum(prefix, 0, EntryHeader.BYTES))
        .putInt(ChecksummedCodec.computeChecksum(entry.payload(), 0, entry.payload().length));
    return prefix;
  }

  static boolean isHeaderIntact(byte[] prefix) {
    return prefix.length == FRAME_PREFIX_BYTES
        && ChecksummedCodec.wrapLittleEndian(prefix).getInt(EntryHeader.BYTES)
            == ChecksummedCodec.computeChecksum(prefix, 0, EntryHeader.BYTES);
  }

  static boolean isPayloadIntact(byte[] prefix, byte[] payload) {
    return ChecksummedCodec.wrapLittleEndian(prefix).getInt(EntryHeader.BYTES + Integer.BYTES)
        == ChecksummedCodec.computeChecksum(payload, 0, payload.length);
  }
}
