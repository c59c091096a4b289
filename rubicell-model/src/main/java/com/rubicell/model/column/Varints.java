package com.rubicell.model.column;

import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;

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
