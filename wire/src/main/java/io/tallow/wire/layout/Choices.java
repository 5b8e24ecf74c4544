package io.tallow.wire.layout;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Tagged;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Enums and sealed interfaces. Each choice is known by the hash of its tag, not by its order. */
final class Choices<T> {
  private final Class<?> type;
  private final Object[] choices;
  private final int[] tags;

  /** Throws if two choices have the same tag. */
  private Choices(Class<?> type, Stream<T> choices, Function<T, Tagged> tagged) {
    List<T> all = choices.distinct().toList();
    this.type = type;
    this.choices = all.toArray();
    tags = all.stream().mapToInt(choice -> tagged.apply(choice).tag().hashCode()).toArray();
    if (Arrays.stream(tags).distinct().count() < tags.length) {
      throw new IllegalStateException("two choices of " + type + " have the same tag");
    }
  }

  static Layout ofEnum(Class<?> type) {
    Choices<Object> constants =
        new Choices<>(
            type, Stream.<Object>of(type.getEnumConstants()), each -> Tagged.of((Enum<?>) each));
    return new Layout() {
      @Override
      void write(Sink out, Object value) {
        out.number(constants.tags[constants.indexOf(value)]);
      }

      @Override
      Object read(Source in) {
        return constants.choices[constants.pick(in)];
      }
    };
  }

  static Layout ofSealed(Class<?> type) {
    Choices<Class<?>> cases = new Choices<>(type, Tagged.casesOf(type), Tagged::of);
    return new Layout() {
      // Filled late, since a case may contain the interface again. Threads may both fill one.
      private final @Nullable Layout[] layouts = new Layout[cases.tags.length];

      @Override
      void write(Sink out, Object value) {
        int index =
            cases.indexOf(
                value instanceof Enum<?> constant
                    ? constant.getDeclaringClass()
                    : value.getClass());
        out.number(cases.tags[index]);
        layoutOf(index).write(out, value);
      }

      @Override
      Object read(Source in) {
        return layoutOf(cases.pick(in)).read(in);
      }

      private Layout layoutOf(int index) {
        Layout layout = layouts[index];
        if (layout == null) {
          layout = Layout.of((Class<?>) cases.choices[index]);
          layouts[index] = layout;
        }
        return layout;
      }
    };
  }

  static TallowException unknown(String what) {
    return new TallowException(
        ErrorCode.NOT_SUPPORTED,
        "a newer node sent an unknown " + what + "; finish the upgrade before you use it");
  }

  @SuppressWarnings("ReferenceEquality") // Classes and constants are unique.
  private int indexOf(T choice) {
    int index = 0;
    while (choices[index] != choice) {
      index++;
    }
    return index;
  }

  private int pick(Source in) {
    long tag = in.number();
    for (int index = 0; index < tags.length; index++) {
      if (tags[index] == tag) {
        return index;
      }
    }
    throw unknown(type.getSimpleName());
  }
}
