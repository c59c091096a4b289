package com.rubicell.verifier.store;

import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Ends a spool's file of headers, and confirms the last one as a successor would. It is shorter
 * than a header, and the next header overwrites it. Format versions 1 to 6 wrote none.
 */
public record SpoolTrailer(long lastIndex, Digest lastHash) {
  private static final int CONTENT_BYTES = Long.BYTES + Digest.BYTES;
  private static final int BYTES = CONTENT_BYTES + Integer.BYTES;

  static byte[] encodeTrailer(EntryHeader header) {
    byte[] content =
        RecordCodec.of(SpoolTrailer.class)
            .encode(new SpoolTrailer(header.index(), header.computeHash()));
    return ByteBuffer.allocate(BYTES).put(content).putInt(computeChecksum(content)).array();
  }

  /** Returns empty unless {@code bytes} are an intact trailer. They may be a torn header. */
  public static Optional<SpoolTrailer> decodeTrailer(byte[] bytes) {
    byte[] content = Arrays.copyOf(bytes, CONTENT_BYTES);
    return bytes.length == BYTES
            && ByteBuffer.wrap(bytes).getInt(CONTENT_BYTES) == computeChecksum(content)
        ? Optional.of(RecordCodec.of(SpoolTrailer.class).decode(content))
        : Optional.empty();
  }

  private static int computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
