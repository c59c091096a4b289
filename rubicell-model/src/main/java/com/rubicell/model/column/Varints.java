package com.rubicell.model.column;

import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Unsigned LEB128 integers of at most 63 bits. */
public final class Varints {
  public static final int MAX_BYTES = 9;

  private Varints() {}

  /** Writes {@code value}, which must not be negative. */
  public static void writeVarint(ByteBuffer output, long value) {
    long remaining = value;
    while (remaining > 0x7f) {
      output.put((byte) (remaining | 0x80));
      remaining >>>= 7;
    }
    output.put((byte) remaining);
  }

  /** Encodes a count, and each of {@code values}, which are in [-2^62, 2^62), in zigzag form. */
  public static byte[] encodeSignedValues(long[] values) {
    ByteBuffer output = ByteBuffer.allocate((values.length + 1) * MAX_BYTES);
    writeVarint(output, values.length);
    for (long value : values) {
      writeVarint(output, Math.multiplyExact(value, 2) ^ (value >> 63));
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  public static long[] decodeSignedValues(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    long[] values = new long[(int) readVarint(input, "value count", bytes.length)];
    for (int i = 0; i < values.length; i++) {
      long zigzag = readVarint(input, "value", Long.MAX_VALUE);
      values[i] = (zigzag >>> 1) ^ -(zigzag & 1);
    }
    return values;
  }

  /** Reads a value of at most {@code maximum}; {@code fieldName} names it in an error. */
  public static long readVarint(ByteBuffer input, String fieldName, long maximum) {
    long value = 0;
    for (int shift = 0; shift < 7 * MAX_BYTES; shift += 7) {
      if (!input.hasRemaining()) {
        throw new FormatException(fieldName + " is truncated");
      }
      byte next = input.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        if (value > maximum) {
          throw new FormatException(
              fieldName + " must be at most " + maximum + ", but was " + value);
        }
        return value;
      }
    }
    throw new FormatException(fieldName + " is longer than " + MAX_BYTES + " bytes");
  }
}
