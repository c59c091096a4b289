package com.rubicell.protocol;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives the codec of a composite type in one format version from its declaration. */
final class ValueCodecs {
  /** An upper bound on the encoded size of a zero value, in which every count is 0. */
  private static final int MAX_ZERO_VALUE_BYTES = 4096;

  private final int version;

  ValueCodecs(int version) {
    this.version = version;
  }

  ValueCodec createCodec(Type type, List<Type> enclosingTypes) {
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
      case Class<?> raw when raw.isEnum() -> createEnumCodec(raw);
      case Class<?> raw when getSinceVersion(raw) > version ->
          new UnsupportedCodec(raw.getSimpleName(), getSinceVersion(raw), version);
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

  private ValueCodec createComponentsCodec(Class<?> type, List<Type> path) {
    RecordComponent[] components = type.getRecordComponents();
    ValueCodec[] codecs = new ValueCodec[components.length];
    for (int i = 0; i < components.length; i++) {
      Type componentType = components[i].getGenericType();
      RemovedIn removal = components[i].getAnnotation(RemovedIn.class);
      boolean isAbsent =
          version < getSinceVersion(components[i])
              || (removal != null && version >= removal.value());
      codecs[i] =
          isAbsent
              ? new AbsentCodec(createZeroValue(componentType, path))
              : createCodec(componentType, path);
    }
    return ComponentsCodecGenerator.generateCodec(type, components, codecs);
  }

  private ValueCodec createEnumCodec(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    int[] sinceVersions = new int[constants.length];
    for (int i = 0; i < constants.length; i++) {
      try {
        sinceVersions[i] = getSinceVersion(type.getField(((Enum<?>) constants[i]).name()));
      } catch (NoSuchFieldException e) {
        throw new IllegalStateException(type + " has no field for " + constants[i], e);
      }
    }
    return new EnumCodec(type.getSimpleName(), constants, sinceVersions, version);
  }

  private static int getSinceVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? FormatVersion.FIRST : since.value();
  }

  private static Object createZeroValue(Type type, List<Type> path) {
    try {
      return new ValueCodecs(FormatVersion.LATEST)
          .createCodec(type, path)
          .read(ByteBuffer.allocate(MAX_ZERO_VALUE_BYTES));
    } catch (FormatException e) {
      throw new IllegalArgumentException(
          type + " in " + path.getLast() + " rejects its zero value; use Optional", e);
    }
  }

  /** A component that the version does not have. */
  record AbsentCodec(Object zeroValue) implements ValueCodec {
    @Override
    public long computeSize(Object value) {
      return 0;
    }

    @Override
    public void write(Object value, ByteBuffer output) {}

    @Override
    public Object read(ByteBuffer input) {
      return zeroValue;
    }
  }

  /** A type that the version does not have. */
  private record UnsupportedCodec(String typeName, int sinceVersion, int version)
      implements ValueCodec {
    @Override
    public long computeSize(Object value) {
      throw new UnsupportedVersionException(typeName, sinceVersion, version);
    }

    @Override
    public void write(Object value, ByteBuffer output) {
      throw new UnsupportedVersionException(typeName, sinceVersion, version);
    }

    @Override
    public Object read(ByteBuffer input) {
      throw new UnsupportedVersionException(typeName, sinceVersion, version);
    }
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

  private record EnumCodec(String typeName, Object[] constants, int[] sinceVersions, int version)
      implements ValueCodec {
    @Override
    public long computeSize(Object value) {
      requireSupported(((Enum<?>) value).ordinal());
      return 1;
    }

    @Override
    public void write(Object value, ByteBuffer output) {
      output.put((byte) ((Enum<?>) value).ordinal());
    }

    @Override
    public Object read(ByteBuffer input) {
      int ordinal = ValueCodec.readChoice(input, constants.length, typeName);
      requireSupported(ordinal);
      return constants[ordinal];
    }

    private void requireSupported(int ordinal) {
      if (sinceVersions[ordinal] > version) {
        throw new UnsupportedVersionException(
            typeName + "." + constants[ordinal], sinceVersions[ordinal], version);
      }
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
