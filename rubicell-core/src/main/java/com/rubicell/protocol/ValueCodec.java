package com.rubicell.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** The encoding of one Java type within {@link RecordCodec}'s format. */
public interface ValueCodec {
  /** {@link #addParts} divides records and lists above this size. */
  int MAX_UNDIVIDED_BYTES = 4096;

  long computeSize(Object value);

  void write(Object value, ByteBuffer output);

  Object read(ByteBuffer input);

  /** Adds arrays whose concatenation is the encoding of {@code value}. */
  default void addParts(Object value, List<byte[]> parts) {
    byte[] bytes = new byte[Math.toIntExact(computeSize(value))];
    write(value, ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
    parts.add(bytes);
  }

  /**
   * Reads a count and checks it against the remaining input, so that no input allocates much more
   * than its own size.
   */
  static int readCount(ByteBuffer input, int elementBytes) {
    int count = input.getInt();
    if (count < 0 || (long) count * elementBytes > input.remaining()) {
      throw new FormatException(
          "count "
              + Integer.toUnsignedString(count)
              + " exceeds the remaining "
              + input.remaining()
              + " bytes");
    }
    return count;
  }

  /** Reads one byte that selects one of {@code choiceCount} alternatives. */
  static int readChoice(ByteBuffer input, int choiceCount, String typeName) {
    int choice = Byte.toUnsignedInt(input.get());
    if (choice >= choiceCount) {
      throw new FormatException(
          typeName + " tag must be below " + choiceCount + ", but was " + choice);
    }
    return choice;
  }
}
