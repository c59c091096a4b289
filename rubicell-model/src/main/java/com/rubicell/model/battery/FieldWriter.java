package com.rubicell.model.battery;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Appends records to a payload in one {@link PayloadFormat}. */
abstract sealed class FieldWriter permits BinaryFieldWriter, JsonFieldWriter {
  private static final int INITIAL_CAPACITY = 112;

  byte[] bytes = new byte[INITIAL_CAPACITY];
  int length;

  abstract void beginRecord(RecordType type);

  /** After this call, the first {@code length} of {@code bytes} are a complete payload. */
  abstract void endRecord();

  /** Writes an integer whose binary form has {@code byteCount} bytes. */
  abstract void writeInteger(String name, int byteCount, long value);

  abstract void writeEnum(String name, Enum<?> value);

  /** Writes a text that is given in UTF-8. */
  abstract void writeText(String name, byte[] text, int offset, int byteCount);

  final void writeText(String name, String value) {
    byte[] text = value.getBytes(StandardCharsets.UTF_8);
    writeText(name, text, 0, text.length);
  }

  abstract void writeProfile(SetpointView setpoint);

  final void beginRecordForSlot(RecordType type, int slot) {
    beginRecord(type);
    writeInteger("slot", Short.BYTES, slot);
  }

  final void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + byteCount, 2 * bytes.length));
    }
  }

  final void appendBytes(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, offset, bytes, length, byteCount);
    length += byteCount;
  }
}
