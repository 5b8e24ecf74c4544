package io.tallow.model.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one order of values: NaN is above every number, the zeros are equal, text is by code point.
 */
public final class ValueOrder {
  private ValueOrder() {}

  /** Compares two values of one type, neither of them null. */
  public static int compare(ValueType type, Vector left, int leftRow, Vector right, int rightRow) {
    // Under the quick compiler, a switch by type costs more than the comparison.
    if (left instanceof Vector.Longs longs) {
      return compare(type, longs.values()[leftRow], ((Vector.Longs) right).values()[rightRow]);
    }
    return left instanceof Vector.Doubles doubles
        ? compare(doubles.values()[leftRow], ((Vector.Doubles) right).values()[rightRow])
        : compare(type, ((Vector.Texts) left).get(leftRow), ((Vector.Texts) right).get(rightRow));
  }

  public static int compare(ValueType type, long left, long right) {
    return type == ValueType.UNSIGNED
        ? Long.compareUnsigned(left, right)
        : Long.compare(left, right);
  }

  public static int compare(double left, double right) {
    return Long.compare(rank(left), rank(right));
  }

  /** A long that orders as the double does. Adding zero turns -0 into 0. */
  public static long rank(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Compares text, or two packed values. */
  public static int compare(ValueType type, String left, String right) {
    return type == ValueType.TEXT || left.equals(right)
        ? compare(left, right)
        : compareValues(type, Values.unpack(type, left), Values.unpack(type, right));
  }

  /** Compares two of {@link Values}. Null comes last, as it does within an array. */
  public static int compareValues(ValueType type, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Long whole -> compare(type, whole, (Long) right);
      case Number number when type == ValueType.NUMERIC -> Numerics.compare(number, (Number) right);
      case Double real -> compare(real, (Double) right);
      case String text -> compare(text, (String) right);
      case Interval interval -> interval.compareTo((Interval) right);
      default ->
          Arrays.compare(
              Values.elements(left).toArray(),
              Values.elements(right).toArray(),
              (one, other) -> compareValues(type.element(), one, other));
    };
  }

  /** A text that two packed values share exactly when they are equal, as 1.0 and 1.00 are. */
  public static String identity(ValueType type, String packed) {
    if (type == ValueType.NUMERIC && packed.indexOf('.') >= 0) {
      int end = packed.length();
      while (packed.charAt(end - 1) == '0') {
        end--;
      }
      return packed.substring(0, packed.charAt(end - 1) == '.' ? end - 1 : end);
    }
    if (type.isArray()) {
      ValueType of = type.element();
      List<@Nullable Object> identities = new ArrayList<>();
      for (Object each : Values.elements(Values.unpack(type, packed))) {
        identities.add(each == null ? null : identity(of, Values.pack(of, each)));
      }
      return Values.pack(ValueType.TEXT_ARRAY, identities);
    }
    return switch (type) {
      case INTERVAL -> ((Interval) Values.unpack(type, packed)).length().toString();
      case DOUBLE, REAL -> Long.toString(rank(Double.parseDouble(packed)));
      default -> packed;
    };
  }

  /** A long that never orders two packed values the wrong way round. */
  public static long rank(ValueType type, String packed) {
    return switch (type) {
      case NUMERIC -> rank(Double.parseDouble(packed));
      case INTERVAL -> ((Interval) Values.unpack(type, packed)).length().toSeconds();
      default -> 0;
    };
  }

  public static int compare(String left, String right) {
    return left.equals(right) ? 0 : compare(left, 0, left.length(), right);
  }

  /** Compares part of one text with another. */
  static int compare(String left, int from, int to, String right) {
    int shared = Math.min(to - from, right.length());
    for (int i = 0; i < shared; i++) {
      if (left.charAt(from + i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(from + i), right.codePointAt(i));
      }
    }
    return Integer.compare(to - from, right.length());
  }
}
