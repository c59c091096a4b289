package com.rubicell.architecture;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RemovedIn;
import com.rubicell.protocol.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Creates and describes values of any type that {@link RecordCodec} encodes, in one version. */
final class FormatSamples {
  private static final int MAX_ATTEMPT_COUNT = 200_000;

  /** After this many refused attempts, a record's components may be empty or negative. */
  private static final int FULL_ATTEMPT_COUNT = 2_000;

  private static final Map<Class<?>, Object> EMPTY_VALUES =
      Map.of(String.class, "", List.class, List.of(), Optional.class, Optional.empty());

  /** The least that a profile may have. */
  private static final int ELEMENT_COUNT = 2;

  private final int version;
  private final SplittableRandom random = new SplittableRandom(1);

  /** Repeating the search for each nested record would take exponential time. */
  private final Map<Class<?>, Object[]> acceptedByType = new HashMap<>();

  /** The records that refused {@link #FULL_ATTEMPT_COUNT} attempts. */
  private final Set<Class<?>> constrainedTypes = new HashSet<>();

  private int constrainedDepth;

  FormatSamples(int version) {
    this.version = version;
  }

  /** Returns values that together contain every enum constant and subtype below {@code type}. */
  <T> List<T> createSamples(Class<T> type) throws ReflectiveOperationException {
    Set<Object> missingAlternatives = new HashSet<>();
    collectAlternatives(type, missingAlternatives);
    List<T> samples = new ArrayList<>();
    for (int attempt = 0; samples.isEmpty() || !missingAlternatives.isEmpty(); attempt++) {
      assertTrue(attempt < MAX_ATTEMPT_COUNT, () -> "no " + type + " has " + missingAlternatives);
      T sample = type.cast(createValue(type, Byte.MAX_VALUE));
      Set<Object> alternatives = new HashSet<>();
      describeValue(type, sample, alternatives);
      if (missingAlternatives.removeAll(alternatives) || samples.isEmpty()) {
        samples.add(sample);
      }
    }
    return samples;
  }

  /** Names each component and alternative of {@code value}, but no package or enclosing class. */
  String describeValue(Type type, Object value, Set<Object> alternatives)
      throws ReflectiveOperationException {
    List<String> parts = new ArrayList<>();
    if (type instanceof ParameterizedType generic) {
      for (Object element :
          value instanceof Optional<?> optional ? optional.stream().toList() : (List<?>) value) {
        parts.add(describeValue(generic.getActualTypeArguments()[0], element, alternatives));
      }
      return parts.toString();
    }
    if (value.getClass().isArray()) {
      return IntStream.range(0, Array.getLength(value))
          .mapToObj(index -> Array.get(value, index))
          .toList()
          .toString();
    }
    alternatives.add(value instanceof Enum ? value : value.getClass());
    if (!(value instanceof Record) || value instanceof Digest) {
      return value.toString();
    }
    for (RecordComponent component : filterPresent(value.getClass().getRecordComponents())) {
      var field = value.getClass().getDeclaredField(component.getName());
      field.setAccessible(true);
      parts.add(
          component.getName()
              + "="
              + describeValue(component.getGenericType(), field.get(value), alternatives));
    }
    return (type == value.getClass() ? "" : value.getClass().getSimpleName())
        + "("
        + String.join(", ", parts)
        + ")";
  }

  boolean isPresent(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    RemovedIn removal = element.getAnnotation(RemovedIn.class);
    return (since == null || since.value() <= version)
        && (removal == null || version < removal.value());
  }

  private <E extends AnnotatedElement> List<E> filterPresent(E[] elements) {
    return Arrays.stream(elements).filter(this::isPresent).toList();
  }

  private List<Object> listConstants(Class<?> type) throws NoSuchFieldException {
    List<Object> constants = new ArrayList<>();
    for (Object constant : type.getEnumConstants()) {
      if (isPresent(type.getField(((Enum<?>) constant).name()))) {
        constants.add(constant);
      }
    }
    return constants;
  }

  private void collectAlternatives(Type type, Set<Object> alternatives)
      throws NoSuchFieldException {
    switch (type) {
      case ParameterizedType generic ->
          collectAlternatives(generic.getActualTypeArguments()[0], alternatives);
      case Class<?> raw when raw.isEnum() -> alternatives.addAll(listConstants(raw));
      case Class<?> raw when raw.isRecord() -> {
        alternatives.add(raw);
        for (RecordComponent component : filterPresent(raw.getRecordComponents())) {
          collectAlternatives(component.getGenericType(), alternatives);
        }
      }
      case Class<?> raw when raw.isSealed() -> {
        for (Class<?> subtype : filterPresent(raw.getPermittedSubclasses())) {
          collectAlternatives(subtype, alternatives);
        }
      }
      default -> {}
    }
  }

  /** Numbers are below {@code bound}. */
  private Object createValue(Type type, int bound) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      List<Object> elements = new ArrayList<>();
      while (elements.size() < ELEMENT_COUNT) {
        elements.add(createValue(generic.getActualTypeArguments()[0], bound));
      }
      return generic.getRawType() == List.class ? elements : elements.stream().findFirst();
    }
    int number = random.nextInt(bound);
    return switch ((Class<?>) type) {
      case Class<?> raw when raw == Digest.class -> Digest.compute(new byte[] {(byte) number});
      // Only a retry has this bound. A record with a key or a digest needs 64 hexadecimal digits.
      case Class<?> raw when raw == String.class && bound == 8 -> Digest.ZERO.toHex();
      case Class<?> raw when raw == String.class && constrainedDepth > 0 && bound == 4 ->
          "operator:a" + number;
      case Class<?> raw when raw == String.class -> "a" + number;
      case Class<?> raw when raw == boolean.class || raw == Boolean.class -> number % 2 == 1;
      case Class<?> raw when raw == byte.class -> (byte) number;
      case Class<?> raw when raw == short.class -> (short) number;
      case Class<?> raw when raw == int.class || raw == Integer.class ->
          constrainedDepth > 0 && random.nextInt(4) == 0 ? -number : number;
      case Class<?> raw when raw == long.class || raw == Long.class -> (long) number;
      case Class<?> raw when raw.isArray() -> {
        int length = bound == 1 && random.nextBoolean() ? 0 : ELEMENT_COUNT;
        Object array = Array.newInstance(raw.componentType(), length);
        for (int index = 0; index < length; index++) {
          Array.set(array, index, createValue(raw.componentType(), bound));
        }
        yield array;
      }
      case Class<?> raw when raw.isEnum() -> selectElement(listConstants(raw));
      case Class<?> raw when raw.isRecord() -> createRecord(raw);
      case Class<?> raw ->
          createValue(selectElement(filterPresent(raw.getPermittedSubclasses())), bound);
    };
  }

  /** Tries smaller numbers until the constructor accepts them. */
  private Object createRecord(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    var constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    Object[] accepted = acceptedByType.get(type);
    for (int attempt = 0; ; attempt++) {
      if (attempt == FULL_ATTEMPT_COUNT) {
        constrainedTypes.add(type);
      }
      boolean isConstrained = constrainedTypes.contains(type);
      constrainedDepth += isConstrained ? 1 : 0;
      Object[] arguments = new Object[components.length];
      for (int index = 0; index < arguments.length; index++) {
        int bound = attempt < 5 ? Byte.MAX_VALUE : 1 << random.nextInt(4);
        Class<?> componentClass = components[index].getType();
        boolean isFlat = componentClass.isPrimitive() || componentClass.isArray();
        arguments[index] =
            accepted != null && isFlat && random.nextInt(4) > 0
                ? accepted[index]
                : createValue(components[index].getGenericType(), bound);
        if (isConstrained && random.nextInt(4) == 0) {
          arguments[index] = EMPTY_VALUES.getOrDefault(componentClass, arguments[index]);
        }
      }
      constrainedDepth -= isConstrained ? 1 : 0;
      try {
        Object value = constructor.newInstance(arguments);
        acceptedByType.put(type, arguments);
        return value;
      } catch (InvocationTargetException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private <E> E selectElement(List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
