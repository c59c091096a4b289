package com.rubicell.protocol;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The superclass of the codecs that {@link ComponentsCodecGenerator} defines. It is public only
 * because each of them is in its record's package.
 */
public abstract class ComponentsCodec implements ValueCodec {
  /** The codec of each component, in declaration order. */
  protected final ValueCodec[] codecs;

  private final Class<?> type;

  protected ComponentsCodec(Class<?> type, ValueCodec[] codecs) {
    this.type = type;
    this.codecs = codecs;
  }

  protected final Object requireComponent(@Nullable Object component, int index) {
    if (component == null) {
      throw new IllegalArgumentException(
          type.getName()
              + "."
              + type.getRecordComponents()[index].getName()
              + " is null; use Optional");
    }
    return component;
  }

  /** Describes an exception from the record's constructor. */
  protected final FormatException createRejection(Exception cause) {
    return new FormatException(
        "invalid " + type.getSimpleName() + ": " + cause.getMessage(), cause);
  }

  protected static void writeValue(boolean value, ByteBuffer output) {
    output.put((byte) (value ? 1 : 0));
  }

  protected static boolean readBoolean(ByteBuffer input) {
    return ValueCodec.readChoice(input, 2, "boolean") == 1;
  }

  protected static void writeValue(byte value, ByteBuffer output) {
    output.put(value);
  }

  protected static byte readByte(ByteBuffer input) {
    return input.get();
  }

  protected static void writeValue(short value, ByteBuffer output) {
    output.putShort(value);
  }

  protected static short readShort(ByteBuffer input) {
    return input.getShort();
  }

  protected static void writeValue(int value, ByteBuffer output) {
    output.putInt(value);
  }

  protected static int readInt(ByteBuffer input) {
    return input.getInt();
  }

  protected static void writeValue(long value, ByteBuffer output) {
    output.putLong(value);
  }

  protected static long readLong(ByteBuffer input) {
    return input.getLong();
  }
}
