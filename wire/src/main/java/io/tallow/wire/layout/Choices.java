package io.tallow.wire.layout;

import io.netty.util.collection.IntObjectHashMap;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Tagged;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Enums and sealed interfaces. Each choice is known by the hash of its tag, not by its order. */
final class Choices extends Layout {
  /** An enum's constant, or the class of an interface's case. */
  private static final class Choice {
    final Object key;
    final int tag;

    /** Found late, since a case may contain the interface again. Threads may both find it. */
    private @Nullable Layout layout;

    Choice(Object key, Tagged tagged) {
      this.key = key;
      tag = tagged.tag().hashCode();
    }

    Layout layout() {
      Layout known = layout;
      if (known == null) {
        known = Layout.of((Class<?>) key);
        layout = known;
      }
      return known;
    }
  }

  private final Class<?> type;
  private final boolean isEnum;
  private final IdentityHashMap<Object, Choice> byKey = new IdentityHashMap<>(4);
  private final IntObjectHashMap<Choice> byTag = new IntObjectHashMap<>();

  /** Throws if two choices have the same tag. */
  Choices(Class<?> type) {
    this.type = type;
    isEnum = type.isEnum();
    Stream<Choice> choices =
        isEnum
            ? Stream.of(type.getEnumConstants())
                .map(each -> new Choice(each, Tagged.of((Enum<?>) each)))
            : Tagged.casesOf(type).distinct().map(each -> new Choice(each, Tagged.of(each)));
    for (Choice choice : choices.toList()) {
      byKey.put(choice.key, choice);
      if (byTag.put(choice.tag, choice) != null) {
        throw new IllegalStateException("two choices of " + type + " have the same tag");
      }
    }
  }

  @Override
  public void write(Sink out, Object value) {
    Object key =
        isEnum
            ? value
            : value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    Choice choice = Objects.requireNonNull(byKey.get(key));
    out.number(choice.tag);
    if (!isEnum) {
      choice.layout().write(out, value);
    }
  }

  @Override
  public Object read(Source in) {
    long tag = in.number();
    Choice choice = byTag.get((int) tag);
    if (choice == null || choice.tag != tag) {
      throw unknown(type.getSimpleName());
    }
    return isEnum ? choice.key : choice.layout().read(in);
  }

  static TallowException unknown(String what) {
    return new TallowException(
        ErrorCode.NOT_SUPPORTED,
        "a newer node sent an unknown " + what + "; finish the upgrade before you use it");
  }
}
