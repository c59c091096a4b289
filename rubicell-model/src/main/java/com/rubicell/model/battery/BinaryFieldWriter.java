package com.rubicell.model.battery;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes fields in order, little-endian, without names or padding. */
final class BinaryFieldWriter extends FieldWriter {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  @Override
  void beginRecord(RecordType type) {
    writeEnum("type", type);
  }

  @Override
  void endRecord() {}

  @Override
  void writeInteger(String name, int byteCount, long value) {
    // One store serves every width: the next field overwrites the excess high bytes.
    reserveBytes(Long.BYTES);
    LONG.set(bytes, length, value);
    length += byteCount;
  }

  @Override
  void writeEnum(String name, Enum<?> value) {
    writeInteger(name, Byte.BYTES, value.ordinal());
  }

  @Override
  void writeText(String name, byte[] text, int offset, int byteCount) {
    writeInteger(name, Short.BYTES, byteCount);
    appendBytes(text, offset, byteCount);
  }

  @Override
  void writeProfile(SetpointView setpoint) {
    writeInteger("point_count", Byte.BYTES, setpoint.pointCount());
    for (int point = 0; point < setpoint.pointCount(); point++) {
      writeInteger("offset_ms", Integer.BYTES, setpoint.pointOffsetMillis(point));
      writeInteger("power_w", Integer.BYTES, setpoint.pointWatts(point));
    }
  }
}
