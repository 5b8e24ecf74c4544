package io.tallow.model.expression;

import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The value that stands for NULL in a field with a {@link Declaration.Fallback}, where storing
 * nothing would mean the fallback. Such a field refuses this value as data.
 */
public final class NullMark {
  /** Near the least integer, and as a double far smaller than anything that is measured. */
  public static final long BITS = Long.MIN_VALUE + 0x7a11;

  public static final String TEXT = "\0tallow:null";

  private NullMark() {}

  public static Constant of(ValueType type) {
    return type.storage() == ValueType.Storage.TEXTS
        ? new Constant(type, null, TEXT)
        : Constant.of(type, BITS);
  }

  public static TallowException refusalIn(String column) {
    return new TallowException(
        ErrorCode.OUT_OF_RANGE,
        "the value for \"" + column + "\" is the one that this column reserves for NULL");
  }

  /** Turns each mark into a null. */
  static Vector remove(Vector marked) {
    int size = marked.size();
    return switch (marked) {
      case Vector.Longs longs ->
          new Vector.Longs(
              longs.values(), nulls(longs.nulls(), size, row -> longs.values()[row] == BITS), size);
      case Vector.Doubles doubles ->
          new Vector.Doubles(
              doubles.values(),
              nulls(
                  doubles.nulls(),
                  size,
                  row -> Double.doubleToRawLongBits(doubles.values()[row]) == BITS),
              size);
      case Vector.Texts texts -> {
        @Nullable String[] values = new String[size];
        for (int row = 0; row < size; row++) {
          values[row] = TEXT.equals(texts.values()[row]) ? null : texts.values()[row];
        }
        yield new Vector.Texts(values, size);
      }
    };
  }

  private static boolean @Nullable [] nulls(
      boolean @Nullable [] given, int size, IntPredicate isMark) {
    boolean[] copy = null;
    for (int row = 0; row < size; row++) {
      if (isMark.test(row)) {
        copy = copy != null ? copy : given == null ? new boolean[size] : given.clone();
        copy[row] = true;
      }
    }
    return copy == null ? given : copy;
  }
}
