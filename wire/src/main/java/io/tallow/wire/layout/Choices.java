package io.tallow.wire.layout;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Enums and sealed interfaces. Each choice is known by the hash of its name, not by its order. */
final class Choices {
  private Choices() {}

  static Layout ofEnum(Class<?> type) {
    Map<Long, Object> constants =
        byTag(Stream.<Object>of(type.getEnumConstants()), Choices::tagOfConstant);
    return new Layout() {
      @Override
      void write(Sink out, Object value) {
        out.number(tagOfConstant(value));
      }

      @Override
      Object read(Source in) {
        return pick(constants, in, type);
      }
    };
  }

  /** The cases' own layouts are looked up late, since a case may contain the interface again. */
  static Layout ofSealed(Class<?> type) {
    Map<Long, Class<?>> cases = byTag(casesOf(type).distinct(), Choices::tagOfCase);
    return new Layout() {
      @Override
      void write(Sink out, Object value) {
        Class<?> actual =
            value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
        out.number(tagOfCase(actual));
        Layout.of(actual).write(out, value);
      }

      @Override
      Object read(Source in) {
        return Layout.of(pick(cases, in, type)).read(in);
      }
    };
  }

  static Stream<Class<?>> casesOf(Class<?> type) {
    return type.isInterface() && type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(Choices::casesOf)
        : Stream.of(type);
  }

  private static long tagOfConstant(Object constant) {
    return ((Enum<?>) constant).name().hashCode();
  }

  private static long tagOfCase(Class<?> type) {
    return type.getSimpleName().hashCode();
  }

  /** Throws if two choices have the same tag. */
  private static <T> Map<Long, T> byTag(Stream<T> choices, Function<T, Long> tag) {
    return choices.collect(Collectors.toMap(tag, choice -> choice));
  }

  private static <T> T pick(Map<Long, T> choices, Source in, Class<?> type) {
    T choice = choices.get(in.number());
    if (choice == null) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "a node of another version sent an unknown " + type.getSimpleName());
    }
    return choice;
  }
}
