package io.tallow.model.expression;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.IntFunction;

/** Conversions between types. Times and intervals convert to and from numbers as nanoseconds. */
final class Casts {
  private static final double TWO_TO_THE_63 = 0x1p63;

  private Casts() {}

  static Vector cast(Operands operands) {
    ValueType from = operands.type(0);
    ValueType to = operands.resultType();
    ZoneId zone = operands.count() > 1 ? Timestamps.zone(operands.constantText(1)) : ZoneOffset.UTC;
    if (to == ValueType.TEXT) {
      return operands.toTexts(row -> ValueText.format(from, operands.vector(0), row, zone));
    }
    if (from == ValueType.TEXT) {
      IntFunction<Expression.Constant> parsed =
          row -> ValueText.parse(to, operands.text(0, row), zone);
      return to == ValueType.DOUBLE
          ? operands.toDoubles(row -> parsed.apply(row).asDouble())
          : operands.toLongs(row -> parsed.apply(row).asLong());
    }
    if (from == ValueType.DOUBLE) {
      double[] values = operands.doubles(0);
      return operands.toLongs(row -> round(values[row], to));
    }
    long[] values = operands.longs(0);
    if (to == ValueType.DOUBLE) {
      return operands.toDoubles(row -> toDouble(values[row], from));
    }
    if (to == ValueType.BOOLEAN) {
      return operands.toBooleans(row -> values[row] != 0);
    }
    boolean changesSign = from == ValueType.UNSIGNED || to == ValueType.UNSIGNED;
    return operands.toLongs(row -> {
      if (changesSign && values[row] < 0) {
        throw Failures.outOfRange(to);
      }
      return values[row];
    });
  }

  private static double toDouble(long value, ValueType from) {
    // Halving keeps the lowest bit, so that the result is still rounded correctly.
    return from == ValueType.UNSIGNED && value < 0
        ? (double) ((value >>> 1) | (value & 1)) * 2
        : (double) value;
  }

  private static long round(double value, ValueType to) {
    double whole = Math.rint(value);
    double lowest = to == ValueType.UNSIGNED ? 0 : -TWO_TO_THE_63;
    if (Double.isNaN(whole) || whole < lowest || whole >= lowest + 2 * TWO_TO_THE_63) {
      throw Failures.outOfRange(to);
    }
    return whole < TWO_TO_THE_63 ? (long) whole : (long) (whole - TWO_TO_THE_63) + Long.MIN_VALUE;
  }
}
