package com.rubicell.protocol;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The canonical binary encoding of records, used for node messages, snapshots and entry payloads.
 *
 * <p>Components follow each other in declaration order, little-endian, without padding. A boolean
 * is one byte, 0 or 1. An enum is its ordinal in one byte. Strings (UTF-8), arrays and lists start
 * with a 32-bit count. An optional is a boolean and, if that is 1, the value. A sealed interface is
 * the position of the subtype in the {@code permits} clause in one byte, then the subtype. A {@link
 * Digest} is its 32 bytes. Each value has exactly one encoding. Recursive types are refused, which
 * bounds the nesting of any input. {@link Since} and {@link RemovedIn} select the components and
 * alternatives of each {@link FormatVersion}.
 */
public final class RecordCodec<T> {
  /** The codecs of each type, indexed by version and created on first use. */
  private static final ClassValue<AtomicReferenceArray<RecordCodec<?>>> CODECS =
      new ClassValue<>() {
        @Override
        protected AtomicReferenceArray<RecordCodec<?>> computeValue(Class<?> type) {
          return new AtomicReferenceArray<>(FormatVersion.LATEST + 1);
        }
      };

  private final Class<T> type;
  private final ValueCodec codec;

  private RecordCodec(Class<T> type, int version) {
    this.type = type;
    this.codec = new ValueCodecs(version).createCodec(type, List.of());
  }

  /** Returns the codec of {@link FormatVersion#LATEST}. */
  public static <T> RecordCodec<T> of(Class<T> type) {
    return of(type, FormatVersion.LATEST);
  }

  /**
   * Returns the shared, thread-safe codec of a record or a sealed interface of records.
   *
   * @throws FormatException if this release does not know {@code version}
   */
  @SuppressWarnings("unchecked")
  public static <T> RecordCodec<T> of(Class<T> type, int version) {
    if (version < FormatVersion.FIRST || version > FormatVersion.LATEST) {
      throw new FormatException(
          "the format version of "
              + type.getSimpleName()
              + " must be from "
              + FormatVersion.FIRST
              + " to "
              + FormatVersion.LATEST
              + ", but was "
              + version);
    }
    AtomicReferenceArray<RecordCodec<?>> codecs = CODECS.get(type);
    RecordCodec<?> codec = codecs.get(version);
    if (codec == null) {
      codec = new RecordCodec<>(type, version);
      codecs.set(version, codec);
    }
    return (RecordCodec<T>) codec;
  }

  public byte[] encode(T value) {
    byte[] bytes = new byte[computeSize(value)];
    encode(value, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Writes {@link #computeSize} bytes to {@code output} and leaves it little-endian. */
  public void encode(T value, ByteBuffer output) {
    codec.write(value, output.order(ByteOrder.LITTLE_ENDIAN));
  }

  void addParts(T value, List<byte[]> parts) {
    codec.addParts(value, parts);
  }

  public int computeSize(T value) {
    return Math.toIntExact(codec.computeSize(value));
  }

  public T decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  /**
   * Decodes all remaining bytes of {@code input}.
   *
   * @throws FormatException if they are not exactly one value, or a record's constructor rejects
   *     them
   */
  public T decode(ByteBuffer input) {
    Object value;
    try {
      value = codec.read(input.order(ByteOrder.LITTLE_ENDIAN));
    } catch (BufferUnderflowException e) {
      throw new FormatException(
          type.getSimpleName() + " is truncated at byte " + input.position(), e);
    }
    if (input.hasRemaining()) {
      throw new FormatException(
          type.getSimpleName() + " is followed by " + input.remaining() + " unexpected bytes");
    }
    return type.cast(value);
  }
}
