package io.tallow.model.expression;

/**
 * The one order of values: NaN is above every number, the zeros are equal, text is by code point.
 */
public final class ValueOrder {
  private ValueOrder() {}

  /** Compares two values of one type, neither of them null. */
  public static int compare(ValueType type, Vector left, int leftRow, Vector right, int rightRow) {
    return switch (left) {
      case Vector.Longs longs ->
          compare(type, longs.values()[leftRow], ((Vector.Longs) right).values()[rightRow]);
      case Vector.Doubles doubles ->
          compare(doubles.values()[leftRow], ((Vector.Doubles) right).values()[rightRow]);
      case Vector.Texts texts -> compare(texts.get(leftRow), ((Vector.Texts) right).get(rightRow));
    };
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

  public static int compare(String left, String right) {
    if (left.equals(right)) {
      return 0;
    }
    int shared = Math.min(left.length(), right.length());
    for (int i = 0; i < shared; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
