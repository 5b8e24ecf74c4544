package io.tallow.model.version;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the annotations say of a case, a constant or a component.
 *
 * @param since 0 for what every version that this build speaks has
 */
public record Tagged(String tag, int since, boolean hint) {
  // Until a version is turned on, the leader walks every request and change, so it reflects once.
  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return new Shape(
              of(type).hint ? 0 : of(type).since,
              Stream.of(type.getRecordComponents())
                  .filter(component -> !of(component).hint)
                  .map(Part::of)
                  .toList());
        }
      };

  private static final ClassValue<Map<Object, Integer>> CONSTANTS =
      new ClassValue<>() {
        @Override
        protected Map<Object, Integer> computeValue(Class<?> type) {
          return Stream.of(type.getEnumConstants())
              .collect(
                  Collectors.toMap(
                      constant -> constant,
                      constant -> Math.max(of((Enum<?>) constant).since, of(type).since)));
        }
      };

  public static Tagged of(Class<?> type) {
    return read(type, type.getSimpleName());
  }

  public static Tagged of(RecordComponent component) {
    return read(component, component.getName());
  }

  public static Tagged of(Enum<?> constant) {
    try {
      return read(constant.getDeclaringClass().getField(constant.name()), constant.name());
    } catch (NoSuchFieldException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** The records and enums that a sealed interface stands for, or else the type itself. */
  public static Stream<Class<?>> casesOf(Class<?> type) {
    return type.isInterface() && type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(Tagged::casesOf).distinct()
        : Stream.of(type);
  }

  /** The value that an absent component has. */
  public static @Nullable Object zeroOf(RecordComponent component) {
    return Array.get(Array.newInstance(component.getType(), 1), 0);
  }

  /** The lowest cluster version at which a value may be used. It walks the whole value. */
  public static int versionNeededBy(@Nullable Object value) {
    return switch (value) {
      case Enum<?> constant ->
          CONSTANTS.get(constant.getDeclaringClass()).getOrDefault(constant, 0);
      case Collection<?> elements ->
          elements.stream().mapToInt(Tagged::versionNeededBy).max().orElse(0);
      case Record record -> {
        Shape shape = SHAPES.get(record.getClass());
        int needed = shape.since();
        for (Part part : shape.parts()) {
          needed = Math.max(needed, part.versionNeededIn(record));
        }
        yield needed;
      }
      case null, default -> 0;
    };
  }

  /** A record's type, without its hints. */
  private record Shape(int since, List<Part> parts) {}

  private record Part(Method accessor, int since, @Nullable Object zero) {
    static Part of(RecordComponent component) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      return new Part(accessor, Tagged.of(component).since, zeroOf(component));
    }

    int versionNeededIn(Record record) {
      try {
        Object value = accessor.invoke(record);
        return value == null || value.equals(zero) ? 0 : Math.max(since, versionNeededBy(value));
      } catch (ReflectiveOperationException hidden) {
        throw new IllegalArgumentException("cannot read " + accessor, hidden);
      }
    }
  }

  private static Tagged read(AnnotatedElement element, String name) {
    Tag tag = element.getAnnotation(Tag.class);
    Since since = element.getAnnotation(Since.class);
    return new Tagged(
        tag == null ? name : tag.value(),
        since == null ? 0 : since.value(),
        since != null && since.hint());
  }
}
