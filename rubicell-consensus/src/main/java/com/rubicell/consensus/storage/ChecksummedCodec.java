package com.rubicell.consensus.storage;

import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Stores a record after its CRC-32C, its length and the storage format version. */
final class ChecksummedCodec<T> {

  private static final int PREFIX_BYTES = 3 * Integer.BYTES;

  private final int formatVersion;
  private final RecordCodec<T> codec;
  private final RecordCodec<T> firstCodec;

  ChecksummedCodec(Class<T> type) {
    this(type, FormatVersion.FIRST);
  }

  /** Writes {@code formatVersion}, and reads that and the first. */
  ChecksummedCodec(Class<T> type, int formatVersion) {
    this.formatVersion = formatVersion;
    codec = RecordCodec.of(type, formatVersion);
    firstCodec = RecordCodec.of(type, FormatVersion.FIRST);
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  static ByteBuffer wrapLittleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  byte[] encode(T value) {
    byte[] bytes = new byte[PREFIX_BYTES + codec.computeSize(value)];
    ByteBuffer buffer =
        wrapLittleEndian(bytes).putInt(0).putInt(bytes.length).putInt(formatVersion);
    codec.encode(value, buffer);
    buffer.putInt(0, computeChecksum(bytes, Integer.BYTES, bytes.length - Integer.BYTES));
    return bytes;
  }

  /**
   * Encodes a record whose last component is a byte array, up to that array's content. The array is
   * empty in {@code value}, and stands for the concatenation of {@code parts}.
   */
  byte[] encodeHead(T value, List<byte[]> parts) {
    byte[] head = encode(value);
    int partBytes = Math.toIntExact(parts.stream().mapToLong(part -> part.length).sum());
    ByteBuffer buffer =
        wrapLittleEndian(head)
            .putInt(Integer.BYTES, Math.addExact(head.length, partBytes))
            .putInt(head.length - Integer.BYTES, partBytes);
    CRC32C checksum = new CRC32C();
    checksum.update(head, Integer.BYTES, head.length - Integer.BYTES);
    parts.forEach(checksum::update);
    buffer.putInt(0, (int) checksum.getValue());
    return head;
  }

  /**
   * Returns the record at the start of {@code bytes}, or nothing if it is absent, torn or corrupt.
   *
   * @throws FormatException if the record is intact but has an unknown version
   */
  Optional<T> decode(byte[] bytes, String fileName) {
    if (bytes.length < PREFIX_BYTES) {
      return Optional.empty();
    }
    ByteBuffer buffer = wrapLittleEndian(bytes);
    int checksum = buffer.getInt();
    int length = buffer.getInt();
    if (length < PREFIX_BYTES
        || length > bytes.length
        || checksum != computeChecksum(bytes, Integer.BYTES, length - Integer.BYTES)) {
      return Optional.empty();
    }
    int version = buffer.getInt();
    if (version != formatVersion && version != FormatVersion.FIRST) {
      throw new FormatException(
          "storage format version of "
              + fileName
              + " must be "
              + (formatVersion == FormatVersion.FIRST ? "" : FormatVersion.FIRST + " or ")
              + formatVersion
              + ", but was "
              + version);
    }
    return Optional.of(
        (version == formatVersion ? codec : firstCodec).decode(buffer.limit(length)));
  }
}
