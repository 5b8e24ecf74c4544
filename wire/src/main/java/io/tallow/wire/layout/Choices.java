package io.tallow.wire.layout;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Tagged;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Enums and sealed interfaces. Each choice is known by the hash of its tag, not by its order. */
final class Choices<T> {
  private final Class<?> type;
  private final Map<T, Long> tags;
  private final Map<Long, T> byTag;

  /** Throws if two choices have the same tag. */
  private Choices(Class<?> type, Stream<T> choices, Function<T, Tagged> tagged) {
    this.type = type;
    tags =
        choices.collect(
            Collectors.toMap(
                choice -> choice, choice -> (long) tagged.apply(choice).tag().hashCode()));
    byTag = tags.keySet().stream().collect(Collectors.toMap(this::tagOf, choice -> choice));
  }

  static Layout ofEnum(Class<?> type) {
    Choices<Object> constants =
        new Choices<>(
            type, Stream.<Object>of(type.getEnumConstants()), each -> Tagged.of((Enum<?>) each));
    return new Layout() {
      @Override
      void write(Sink out, Object value) {
        out.number(constants.tagOf(value));
      }

      @Override
      Object read(Source in) {
        return constants.pick(in);
      }
    };
  }

  /** The cases' own layouts are looked up late, since a case may contain the interface again. */
  static Layout ofSealed(Class<?> type) {
    Choices<Class<?>> cases = new Choices<>(type, Tagged.casesOf(type), Tagged::of);
    return new Layout() {
      @Override
      void write(Sink out, Object value) {
        Class<?> actual =
            value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
        out.number(cases.tagOf(actual));
        Layout.of(actual).write(out, value);
      }

      @Override
      Object read(Source in) {
        return Layout.of(cases.pick(in)).read(in);
      }
    };
  }

  static TallowException unknown(String what) {
    return new TallowException(
        ErrorCode.NOT_SUPPORTED,
        "a newer node sent an unknown " + what + "; finish the upgrade before you use it");
  }

  private long tagOf(T choice) {
    return Objects.requireNonNull(tags.get(choice));
  }

  private T pick(Source in) {
    T choice = byTag.get(in.number());
    if (choice == null) {
      throw unknown(type.getSimpleName());
    }
    return choice;
  }
}
