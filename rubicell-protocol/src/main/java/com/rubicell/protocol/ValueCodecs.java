package com.rubicell.protocol;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives the codec of a composite type from its declaration. */
final class ValueCodecs {
  private ValueCodecs() {}

  static ValueCodec createCodec(Type type, List<Type> enclosingTypes) {
    if (enclosingTypes.contains(type)) {
      throw new IllegalArgumentException("RecordCodec does not support the recursive type " + type);
    }
    List<Type> path = Stream.concat(enclosingTypes.stream(), Stream.of(type)).toList();
    return switch (type) {
      case ParameterizedType generic when generic.getRawType() == List.class ->
          new ListCodec(createCodec(generic.getActualTypeArguments()[0], path));
      case ParameterizedType generic when generic.getRawType() == Optional.class ->
          new OptionalCodec(createCodec(generic.getActualTypeArguments()[0], path));
      case Class<?> raw when PrimitiveCodec.BY_TYPE.containsKey(raw) ->
          Objects.requireNonNull(PrimitiveCodec.BY_TYPE.get(raw));
      case Class<?> raw when raw.isEnum() ->
          new EnumCodec(raw.getSimpleName(), raw.getEnumConstants());
      case Class<?> raw when raw.isRecord() -> createComponentsCodec(raw, path);
      case Class<?> raw when raw.isSealed() ->
          new SealedCodec(
              raw.getSimpleName(),
              List.of(raw.getPermittedSubclasses()),
              Arrays.stream(raw.getPermittedSubclasses())
                  .map(subtype -> createCodec(subtype, path))
                  .toList());
      default ->
          throw new IllegalArgumentException(
              "RecordCodec does not support " + type + " in " + enclosingTypes);
    };
  }

  private static ValueCodec createComponentsCodec(Class<?> type, List<Type> path) {
    RecordComponent[] components = type.getRecordComponents();
    ValueCodec[] codecs = new ValueCodec[components.length];
    for (int i = 0; i < components.length; i++) {
      codecs[i] = createCodec(components[i].getGenericType(), path);
    }
    return ComponentsCodecGenerator.generateCodec(type, components, codecs);
  }

  private record ListCodec(ValueCodec elementCodec) implements ValueCodec {
    @Override
    public long computeSize(Object value) {
      long size = Integer.BYTES;
      for (Object element : (List<?>) value) {
        size += elementCodec.computeSize(element);
      }
      return size;
    }

    @Override
    public void write(Object value, ByteBuffer output) {
      output.putInt(((List<?>) value).size());
      for (Object element : (List<?>) value) {
        elementCodec.write(element, output);
      }
    }

    @Override
    public Object read(ByteBuffer input) {
      Object[] elements = new Object[ValueCodec.readCount(input, 1)];
      for (int i = 0; i < elements.length; i++) {
        elements[i] = elementCodec.read(input);
      }
      return List.of(elements);
    }

    @Override
    public void addParts(Object value, List<byte[]> parts) {
      if (computeSize(value) <= MAX_UNDIVIDED_BYTES) {
        ValueCodec.super.addParts(value, parts);
      } else {
        PrimitiveCodec.INT.addParts(((List<?>) value).size(), parts);
        ((List<?>) value).forEach(element -> elementCodec.addParts(element, parts));
      }
    }
  }

  private record OptionalCodec(ValueCodec valueCodec) implements ValueCodec {
    @Override
    public long computeSize(Object value) {
      return 1 + ((Optional<?>) value).map(valueCodec::computeSize).orElse(0L);
    }

    @Override
    public void write(Object value, ByteBuffer output) {
      Optional<?> optional = (Optional<?>) value;
      PrimitiveCodec.BOOLEAN.write(optional.isPresent(), output);
      optional.ifPresent(content -> valueCodec.write(content, output));
    }

    @Override
    public Object read(ByteBuffer input) {
      return ValueCodec.readChoice(input, 2, "Optional") == 1
          ? Optional.of(valueCodec.read(input))
          : Optional.empty();
    }
  }

  private record EnumCodec(String typeName, Object[] constants) implements ValueCodec {
    @Override
    public long computeSize(Object value) {
      return 1;
    }

    @Override
    public void write(Object value, ByteBuffer output) {
      output.put((byte) ((Enum<?>) value).ordinal());
    }

    @Override
    public Object read(ByteBuffer input) {
      return constants[ValueCodec.readChoice(input, constants.length, typeName)];
    }
  }

  private record SealedCodec(String typeName, List<Class<?>> subtypes, List<ValueCodec> codecs)
      implements ValueCodec {
    @Override
    public long computeSize(Object value) {
      return 1 + codecs.get(findSubtype(value)).computeSize(value);
    }

    @Override
    public void write(Object value, ByteBuffer output) {
      int index = findSubtype(value);
      codecs.get(index).write(value, output.put((byte) index));
    }

    @Override
    public Object read(ByteBuffer input) {
      return codecs.get(ValueCodec.readChoice(input, codecs.size(), typeName)).read(input);
    }

    private int findSubtype(Object value) {
      int index = 0;
      while (!subtypes.get(index).isInstance(value)) {
        index++;
      }
      return index;
    }
  }
}
