package com.rubicell.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Encodings of the types that contain no other encoded type. */
enum PrimitiveCodec implements ValueCodec {
  BOOLEAN,
  BYTE,
  SHORT,
  INT,
  LONG,
  DIGEST,
  STRING,
  BYTE_ARRAY,
  SHORT_ARRAY,
  INT_ARRAY,
  LONG_ARRAY;

  static final Map<Class<?>, PrimitiveCodec> BY_TYPE =
      Map.ofEntries(
          Map.entry(boolean.class, BOOLEAN),
          Map.entry(Boolean.class, BOOLEAN),
          Map.entry(byte.class, BYTE),
          Map.entry(short.class, SHORT),
          Map.entry(int.class, INT),
          Map.entry(Integer.class, INT),
          Map.entry(long.class, LONG),
          Map.entry(Long.class, LONG),
          Map.entry(Digest.class, DIGEST),
          Map.entry(String.class, STRING),
          Map.entry(byte[].class, BYTE_ARRAY),
          Map.entry(short[].class, SHORT_ARRAY),
          Map.entry(int[].class, INT_ARRAY),
          Map.entry(long[].class, LONG_ARRAY));

  /** Returns the size of every value of a Java primitive type. */
  static long computeFixedSize(Class<?> primitiveType) {
    return Objects.requireNonNull(BY_TYPE.get(primitiveType)).computeSize(0);
  }

  @Override
  public long computeSize(Object value) {
    return switch (this) {
      case BOOLEAN, BYTE -> 1;
      case SHORT -> 2;
      case INT -> 4;
      case LONG -> 8;
      case DIGEST -> Digest.BYTES;
      case STRING -> 4L + ((String) value).getBytes(StandardCharsets.UTF_8).length;
      case BYTE_ARRAY -> 4L + ((byte[]) value).length;
      case SHORT_ARRAY -> 4 + 2L * ((short[]) value).length;
      case INT_ARRAY -> 4 + 4L * ((int[]) value).length;
      case LONG_ARRAY -> 4 + 8L * ((long[]) value).length;
    };
  }

  @Override
  public void write(Object value, ByteBuffer output) {
    switch (this) {
      case BOOLEAN -> ComponentsCodec.writeValue((Boolean) value, output);
      case BYTE -> output.put((Byte) value);
      case SHORT -> output.putShort((Short) value);
      case INT -> output.putInt((Integer) value);
      case LONG -> output.putLong((Long) value);
      case DIGEST -> ((Digest) value).writeTo(output);
      case STRING -> BYTE_ARRAY.write(((String) value).getBytes(StandardCharsets.UTF_8), output);
      case BYTE_ARRAY -> output.putInt(((byte[]) value).length).put((byte[]) value);
      case SHORT_ARRAY -> {
        short[] values = (short[]) value;
        output.putInt(values.length).asShortBuffer().put(values);
        skipBytes(output, 2 * values.length);
      }
      case INT_ARRAY -> {
        int[] values = (int[]) value;
        output.putInt(values.length).asIntBuffer().put(values);
        skipBytes(output, 4 * values.length);
      }
      case LONG_ARRAY -> {
        long[] values = (long[]) value;
        output.putInt(values.length).asLongBuffer().put(values);
        skipBytes(output, 8 * values.length);
      }
    }
  }

  @Override
  public Object read(ByteBuffer input) {
    return switch (this) {
      case BOOLEAN -> ComponentsCodec.readBoolean(input);
      case BYTE -> input.get();
      case SHORT -> input.getShort();
      case INT -> input.getInt();
      case LONG -> input.getLong();
      case DIGEST -> Digest.readFrom(input);
      case STRING -> decodeString((byte[]) BYTE_ARRAY.read(input));
      case BYTE_ARRAY -> {
        byte[] values = new byte[ValueCodec.readCount(input, 1)];
        input.get(values);
        yield values;
      }
      case SHORT_ARRAY -> {
        short[] values = new short[ValueCodec.readCount(input, 2)];
        input.asShortBuffer().get(values);
        skipBytes(input, 2 * values.length);
        yield values;
      }
      case INT_ARRAY -> {
        int[] values = new int[ValueCodec.readCount(input, 4)];
        input.asIntBuffer().get(values);
        skipBytes(input, 4 * values.length);
        yield values;
      }
      case LONG_ARRAY -> {
        long[] values = new long[ValueCodec.readCount(input, 8)];
        input.asLongBuffer().get(values);
        skipBytes(input, 8 * values.length);
        yield values;
      }
    };
  }

  @Override
  public void addParts(Object value, List<byte[]> parts) {
    if (value instanceof byte[] bytes) {
      INT.addParts(bytes.length, parts);
      parts.add(bytes);
    } else {
      ValueCodec.super.addParts(value, parts);
    }
  }

  private static void skipBytes(ByteBuffer buffer, int byteCount) {
    buffer.position(buffer.position() + byteCount);
  }

  private static String decodeString(byte[] bytes) {
    // The lenient constructor is several times faster, and marks each invalid sequence.
    String text = new String(bytes, StandardCharsets.UTF_8);
    if (text.indexOf('\uFFFD') < 0) {
      return text;
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new FormatException("a string of " + bytes.length + " bytes is not valid UTF-8", e);
    }
  }
}
