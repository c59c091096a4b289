package com.rubicell.model.battery;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/** Reads what {@link BinaryFieldWriter} writes. */
final class BinaryFieldReader extends FieldReader {
  private static final VarHandle SHORT =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int limit;
  private int position;

  BinaryFieldReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  @Override
  boolean hasRecord() {
    return position < limit;
  }

  @Override
  RecordType beginRecord() {
    recordNumber++;
    return readEnum("type", RECORD_TYPES);
  }

  @Override
  void endRecord() {}

  @Override
  long readInteger(String name, int byteCount, long minimum, long maximum) {
    int offset = consumeBytes(name, byteCount);
    long value =
        switch (byteCount) {
          case Byte.BYTES -> bytes[offset];
          case Short.BYTES -> (short) SHORT.get(bytes, offset);
          case Integer.BYTES -> (int) INT.get(bytes, offset);
          default -> (long) LONG.get(bytes, offset);
        };
    if (minimum >= 0) {
      value &= -1L >>> (Long.SIZE - Byte.SIZE * byteCount);
    }
    if (value < minimum || value > maximum) {
      throw createRangeError(name, minimum, maximum, Long.toString(value));
    }
    return value;
  }

  @Override
  <E extends Enum<E>> E readEnum(String name, List<E> values) {
    return values.get((int) readInteger(name, Byte.BYTES, 0, values.size() - 1));
  }

  @Override
  String readText(String name) {
    readTextBytes(name);
    return decodeTextBytes();
  }

  @Override
  void readTextBytes(String name) {
    textBytes = bytes;
    textLength = (int) readInteger(name, Short.BYTES, 0, 0xFFFF);
    textOffset = consumeBytes(name, textLength);
  }

  @Override
  void readProfile(MutableSetpoint setpoint) {
    int pointCount = (int) readInteger("point_count", Byte.BYTES, 2, SetpointView.MAX_POINT_COUNT);
    for (int point = 0; point < pointCount; point++) {
      readPoint(setpoint, point);
    }
  }

  private int consumeBytes(String name, int byteCount) {
    int offset = position;
    if (byteCount > limit - offset) {
      throw createError(
          name + " needs " + byteCount + " bytes, but " + (limit - offset) + " remain");
    }
    position += byteCount;
    return offset;
  }
}
