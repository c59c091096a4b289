package com.rubicell.model.battery;

import com.rubicell.protocol.FormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Reads what {@link BinaryFieldWriter} writes. */
final class BinaryFieldReader extends FieldReader {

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

  /** It is short and has no branch on {@code byteCount}, so that the compiler inlines it. */
  @Override
  long readInteger(String name, int byteCount, long minimum, long maximum) {
    int offset = consumeBytes(name, byteCount);
    int shift = Long.SIZE - Byte.SIZE * byteCount;
    long bits = loadLong(offset) << shift;
    long value = minimum < 0 ? bits >> shift : bits >>> shift;
    if (value < minimum || value > maximum) {
      throw createRangeError(name, minimum, maximum, value);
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

  /** Returns 8 bytes, with zeros for those beyond the array. */
  private long loadLong(int offset) {
    return offset <= bytes.length - Long.BYTES
        ? (long) LONG.get(bytes, offset)
        : loadLastBytes(offset);
  }

  private long loadLastBytes(int offset) {
    return (long) LONG.get(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
  }

  private int consumeBytes(String name, int byteCount) {
    int offset = position;
    if (byteCount > limit - offset) {
      throw createLengthError(name, byteCount);
    }
    position = offset + byteCount;
    return offset;
  }

  private FormatException createLengthError(String name, int byteCount) {
    return createError(
        name + " needs " + byteCount + " bytes, but " + (limit - position) + " remain");
  }
}
