package com.rubicell.protocol;

import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The superclass of the codecs that {@link ComponentsCodecGenerator} defines. It is public only
 * because each of them is in its record's package.
 */
public abstract class ComponentsCodec implements ValueCodec {
  /** The codec of each component, in declaration order. */
  protected final ValueCodec[] codecs;

  private final Class<?> type;
  private final RecordComponent[] components;

  protected ComponentsCodec(Class<?> type, ValueCodec[] codecs) {
    this.type = type;
    this.components = type.getRecordComponents();
    this.codecs = codecs;
  }

  @Override
  public final void addParts(Object value, List<byte[]> parts) {
    if (computeSize(value) <= MAX_UNDIVIDED_BYTES) {
      ValueCodec.super.addParts(value, parts);
      return;
    }
    for (int i = 0; i < codecs.length; i++) {
      try {
        Field field = type.getDeclaredField(components[i].getName());
        field.setAccessible(true);
        codecs[i].addParts(field.get(value), parts);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot read " + components[i], e);
      }
    }
  }

  protected final Object requireComponent(@Nullable Object component, int index) {
    if (component == null) {
      throw new IllegalArgumentException(
          type.getName() + "." + components[index].getName() + " is null; use Optional");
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
