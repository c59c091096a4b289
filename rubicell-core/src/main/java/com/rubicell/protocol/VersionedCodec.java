package com.rubicell.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stores a record after a prefix with its {@link FormatVersion}, so that it can gain and lose
 * components. Bytes without the prefix have {@link FormatVersion#FIRST}.
 */
public final class VersionedCodec<T> {
  /** No record of the first version starts with this: as a count or an index, it is negative. */
  private static final byte[] MAGIC = {'R', 'B', 'C', -1, 'V', 'E', 'R', -1};

  private static final int PREFIX_BYTES = MAGIC.length + 1;

  private final Class<T> type;
  private final int writerVersion;
  private final RecordCodec<T> writer;

  private VersionedCodec(Class<T> type, int writerVersion) {
    this.type = type;
    this.writerVersion = writerVersion;
    this.writer = RecordCodec.of(type, writerVersion);
  }

  public static <T> VersionedCodec<T> of(Class<T> type) {
    return of(type, FormatVersion.COMMON);
  }

  /** Encodes in {@code writerVersion}, for bytes that every later release must reproduce. */
  public static <T> VersionedCodec<T> of(Class<T> type, int writerVersion) {
    return new VersionedCodec<>(type, writerVersion);
  }

  /** Returns the format version of an encoded record. */
  public static int readVersion(byte[] bytes) {
    return hasPrefix(bytes) ? Byte.toUnsignedInt(bytes[MAGIC.length]) : FormatVersion.FIRST;
  }

  public byte[] encode(T value) {
    byte[] bytes = allocateWithPrefix(writer.computeSize(value));
    writer.encode(value, ByteBuffer.wrap(bytes).position(PREFIX_BYTES));
    return bytes;
  }

  /** Returns an encoding whose parts share the large byte arrays of {@code value}. */
  public DeferredEncoding encodeLater(T value) {
    return new DeferredEncoding() {
      @Override
      public byte[] get() {
        return encode(value);
      }

      @Override
      public List<byte[]> getParts() {
        List<byte[]> parts = new ArrayList<>();
        parts.add(allocateWithPrefix(0));
        writer.addParts(value, parts);
        return parts;
      }
    };
  }

  /**
   * Decodes a record of any version up to {@link FormatVersion#LATEST}.
   *
   * @throws FormatException if the version is unknown or {@code bytes} are not exactly one value
   */
  public T decode(byte[] bytes) {
    return RecordCodec.of(type, readVersion(bytes))
        .decode(ByteBuffer.wrap(bytes).position(hasPrefix(bytes) ? PREFIX_BYTES : 0));
  }

  private static boolean hasPrefix(byte[] bytes) {
    return bytes.length >= PREFIX_BYTES
        && Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length);
  }

  private byte[] allocateWithPrefix(int bodyBytes) {
    byte[] bytes = Arrays.copyOf(MAGIC, Math.addExact(PREFIX_BYTES, bodyBytes));
    bytes[MAGIC.length] = (byte) writerVersion;
    return bytes;
  }
}
