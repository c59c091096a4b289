package com.rubicell.settlement;

import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Versions the records of a settler's state files. Version 1 is the bare record, which starts with
 * a non-negative 32-bit integer. A later one starts with its negated version.
 */
public final class VersionedRecords {
  /** That of the reading totals of a period under the baseline rule, and of no other record. */
  public static final int BASELINE_RULE_VERSION = 3;

  private static final int DEFAULT_VERSION = 2;

  private VersionedRecords() {}

  public static <T> byte[] encodeRecord(Class<T> type, T value) {
    return encodeRecord(type, value, DEFAULT_VERSION);
  }

  public static <T> byte[] encodeRecord(Class<T> type, T value, int version) {
    RecordCodec<T> codec = RecordCodec.of(type);
    ByteBuffer output = ByteBuffer.allocate(Math.addExact(Integer.BYTES, codec.computeSize(value)));
    codec.encode(value, output.order(ByteOrder.LITTLE_ENDIAN).putInt(-version));
    return output.array();
  }

  /** Throws a {@link FormatException} for a version that a later release wrote. */
  public static int readVersion(byte[] bytes) {
    int prefix =
        bytes.length < Integer.BYTES
            ? 0
            : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (prefix < -BASELINE_RULE_VERSION) {
      throw new FormatException(
          "the format version must be at most "
              + BASELINE_RULE_VERSION
              + ", but was "
              + -(long) prefix);
    }
    return Math.max(1, -prefix);
  }

  /** {@code type} is the record of the version that {@link #readVersion} returns. */
  public static <T> T decodeRecord(Class<T> type, byte[] bytes) {
    return RecordCodec.of(type)
        .decode(ByteBuffer.wrap(bytes).position(readVersion(bytes) == 1 ? 0 : Integer.BYTES));
  }
}
