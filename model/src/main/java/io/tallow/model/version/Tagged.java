package io.tallow.model.version;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the annotations say of a case, a constant or a component.
 *
 * @param since 0 for what every version that this build speaks has
 */
public record Tagged(String tag, int since, boolean hint) {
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

  /** The lowest cluster version at which a value may be used. It walks the whole value, slowly. */
  public static int versionNeededBy(@Nullable Object value) {
    return switch (value) {
      case Enum<?> constant -> Math.max(of(constant).since, of(constant.getDeclaringClass()).since);
      case Collection<?> elements ->
          elements.stream().mapToInt(Tagged::versionNeededBy).max().orElse(0);
      case Record record ->
          Stream.of(record.getClass().getRecordComponents())
              .mapToInt(component -> versionNeededBy(record, component))
              .reduce(of(record.getClass()).since, Math::max);
      case null, default -> 0;
    };
  }

  private static int versionNeededBy(Record record, RecordComponent component) {
    Object value;
    try {
      var accessor = component.getAccessor();
      accessor.setAccessible(true);
      value = accessor.invoke(record);
    } catch (ReflectiveOperationException hidden) {
      throw new IllegalArgumentException("cannot read " + component, hidden);
    }
    Tagged tagged = of(component);
    boolean unused = tagged.hint || value == null || value.equals(zeroOf(component));
    return unused ? 0 : Math.max(tagged.since, versionNeededBy(value));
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
