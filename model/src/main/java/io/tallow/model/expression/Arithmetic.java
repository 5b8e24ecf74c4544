package io.tallow.model.expression;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Arithmetic that fails on overflow instead of wrapping or turning infinite. */
final class Arithmetic {
  /** PostgreSQL keeps this many digits when it makes a decimal of a double. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(15);

  private static final int MOST_DECIMAL_PLACES = 400;

  private Arithmetic() {}

  static Vector add(Operands operands) {
    return combine(operands, Double::sum, Math::addExact, Arithmetic::addUnsigned);
  }

  static Vector subtract(Operands operands) {
    return combine(operands, (x, y) -> x - y, Math::subtractExact, Arithmetic::subtractUnsigned);
  }

  static Vector multiply(Operands operands) {
    return combine(operands, (x, y) -> x * y, Math::multiplyExact, Math::unsignedMultiplyExact);
  }

  static Vector divide(Operands operands) {
    return combine(
        operands,
        (x, y) -> Double.isNaN(x) ? x : x / divisor(y),
        (x, y) -> Math.divideExact(x, divisor(y)),
        (x, y) -> Long.divideUnsigned(x, divisor(y)));
  }

  static Vector modulo(Operands operands) {
    return combine(
        operands,
        (x, y) -> x % divisor(y),
        (x, y) -> x % divisor(y),
        (x, y) -> Long.remainderUnsigned(x, divisor(y)));
  }

  static Vector negate(Operands operands) {
    return map(operands, x -> -x, Math::negateExact, x -> subtractUnsigned(0, x));
  }

  static Vector abs(Operands operands) {
    return map(operands, Math::abs, Math::absExact, x -> x);
  }

  static Vector roundDecimal(Operands operands) {
    double[] values = operands.doubles(0);
    long[] places = operands.longs(1);
    return operands.toDoubles(row ->
        Double.isFinite(values[row])
            ? BigDecimal.valueOf(values[row])
                .round(DOUBLE_DIGITS)
                .setScale(
                    Math.clamp(places[row], -MOST_DECIMAL_PLACES, MOST_DECIMAL_PLACES),
                    RoundingMode.HALF_UP)
                .doubleValue()
            : values[row]);
  }

  static Vector mapDoubles(Expression.Call call, Rows rows, DoubleUnaryOperator function) {
    Operands operands = new Operands(call, rows);
    double[] values = operands.doubles(0);
    return operands.toDoubles(row -> {
      double result = function.applyAsDouble(values[row]);
      if (!Double.isFinite(result) && Double.isFinite(values[row])) {
        String name = call.operation().name().toLowerCase(Locale.ROOT);
        throw Failures.invalidArgument(
            "input is out of range for " + name + ": " + ValueText.format(values[row]));
      }
      return result;
    });
  }

  static Vector combineDoubles(Operands operands, DoubleBinaryOperator operator) {
    double[] left = operands.doubles(0);
    double[] right = operands.doubles(1);
    return operands.toDoubles(row -> {
      double result = operator.applyAsDouble(left[row], right[row]);
      if (!Double.isFinite(result) && Double.isFinite(left[row]) && Double.isFinite(right[row])) {
        throw Failures.outOfRange(ValueType.DOUBLE);
      }
      return result;
    });
  }

  private static Vector combine(
      Operands operands,
      DoubleBinaryOperator onDoubles,
      LongBinaryOperator onSigned,
      LongBinaryOperator onUnsigned) {
    if (operands.resultType() == ValueType.DOUBLE) {
      return combineDoubles(operands, onDoubles);
    }
    LongBinaryOperator operator =
        operands.resultType() == ValueType.UNSIGNED ? onUnsigned : onSigned;
    long[] left = operands.longs(0);
    long[] right = operands.longs(1);
    return operands.toLongs(row -> operator.applyAsLong(left[row], right[row]));
  }

  private static Vector map(
      Operands operands,
      DoubleUnaryOperator onDoubles,
      LongUnaryOperator onSigned,
      LongUnaryOperator onUnsigned) {
    if (operands.resultType() == ValueType.DOUBLE) {
      double[] values = operands.doubles(0);
      return operands.toDoubles(row -> onDoubles.applyAsDouble(values[row]));
    }
    LongUnaryOperator operator =
        operands.resultType() == ValueType.UNSIGNED ? onUnsigned : onSigned;
    long[] values = operands.longs(0);
    return operands.toLongs(row -> operator.applyAsLong(values[row]));
  }

  private static long addUnsigned(long left, long right) {
    if (Long.compareUnsigned(left + right, left) < 0) {
      throw Failures.outOfRange(ValueType.UNSIGNED);
    }
    return left + right;
  }

  private static long subtractUnsigned(long left, long right) {
    if (Long.compareUnsigned(left, right) < 0) {
      throw Failures.outOfRange(ValueType.UNSIGNED);
    }
    return left - right;
  }

  private static long divisor(long value) {
    if (value == 0) {
      throw Failures.divisionByZero();
    }
    return value;
  }

  private static double divisor(double value) {
    if (value == 0) {
      throw Failures.divisionByZero();
    }
    return value;
  }
}
