package com.rubicell.model.battery;

import com.rubicell.protocol.FormatException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/** Reads the records of one payload. Every method throws {@link FormatException} on bad input. */
abstract sealed class FieldReader permits BinaryFieldReader, JsonFieldReader {

  static final List<RecordType> RECORD_TYPES = List.of(RecordType.values());

  private static final byte[] NO_BYTES = {};

  /** The one-based number of the current record. */
  int recordNumber;

  // The UTF-8 bytes of the last call of readTextBytes.
  byte[] textBytes = NO_BYTES;
  int textOffset;
  int textLength;

  static String getLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  abstract boolean hasRecord();

  abstract RecordType beginRecord();

  /** Checks that the record has no other fields than those read. */
  abstract void endRecord();

  /**
   * Reads an integer whose binary form has {@code byteCount} bytes, and is signed if {@code
   * minimum} is negative.
   */
  abstract long readInteger(String name, int byteCount, long minimum, long maximum);

  abstract <E extends Enum<E>> E readEnum(String name, List<E> values);

  abstract String readText(String name);

  /** Reads a text into {@link #textBytes}, which for a binary payload allocates nothing. */
  abstract void readTextBytes(String name);

  final String decodeTextBytes() {
    return new String(textBytes, textOffset, textLength, StandardCharsets.UTF_8);
  }

  abstract void readProfile(MutableSetpoint setpoint);

  int readSlot() {
    return (int) readInteger("slot", Short.BYTES, 0, ProtocolLimits.MAX_SLOT_COUNT - 1);
  }

  final long readBootId() {
    return readInteger("boot_id", Long.BYTES, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  final long readSignedLong(String name) {
    return readInteger(
        name, Long.BYTES, -ProtocolLimits.MAX_SAFE_INTEGER, ProtocolLimits.MAX_SAFE_INTEGER);
  }

  final long readNonNegativeLong(String name) {
    return readInteger(name, Long.BYTES, 0, ProtocolLimits.MAX_SAFE_INTEGER);
  }

  final int readSignedInt(String name) {
    return (int) readInteger(name, Integer.BYTES, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  final int readNonNegativeInt(String name) {
    return (int) readInteger(name, Integer.BYTES, 0, Integer.MAX_VALUE);
  }

  final void readPoint(MutableSetpoint setpoint, int point) {
    long offsetMillis =
        point == 0
            ? readInteger("offset_ms", Integer.BYTES, 0, 0)
            : readInteger(
                "offset_ms",
                Integer.BYTES,
                setpoint.pointOffsetMillis(point - 1),
                Integer.MAX_VALUE);
    setpoint.setPoint(point, (int) offsetMillis, readSignedInt("power_w"));
  }

  final FormatException createRangeError(String name, long minimum, long maximum, Object actual) {
    return createError(
        name + " must be an integer from " + minimum + " to " + maximum + ", but was " + actual);
  }

  final FormatException createError(String message) {
    return new FormatException("record " + recordNumber + ": " + message);
  }
}
