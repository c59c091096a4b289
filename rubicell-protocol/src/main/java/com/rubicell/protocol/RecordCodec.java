package com.rubicell.protocol;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The canonical binary encoding of records, used for node messages, snapshots and entry payloads.
 *
 * <p>Components follow each other in declaration order, little-endian, without padding. A boolean
 * is one byte, 0 or 1. An enum is its ordinal in one byte. Strings (UTF-8), arrays and lists start
 * with a 32-bit count. An optional is a boolean and, if that is 1, the value. A sealed interface is
 * the position of the subtype in the {@code permits} clause in one byte, then the subtype. A {@link
 * Digest} is its 32 bytes. Each value has exactly one encoding. Recursive types are refused, which
 * bounds the nesting of any input.
 */
public final class RecordCodec<T> {
  private static final ClassValue<RecordCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected RecordCodec<?> computeValue(Class<?> type) {
          return new RecordCodec<>(type);
        }
      };

  private final Class<T> type;
  private final ValueCodec codec;

  private RecordCodec(Class<T> type) {
    this.type = type;
    this.codec = ValueCodecs.createCodec(type, List.of());
  }

  /** Returns the shared, thread-safe codec of a record or a sealed interface of records. */
  @SuppressWarnings("unchecked")
  public static <T> RecordCodec<T> of(Class<T> type) {
    return (RecordCodec<T>) CODECS.get(type);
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
        codec.addParts(value, parts);
        return parts;
      }
    };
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
