package io.tallow.model.expression;

import java.math.RoundingMode;
import java.util.Locale;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Arithmetic that fails on overflow instead of wrapping or turning infinite. */
final class Arithmetic {
  private Arithmetic() {}

  static Vector add(Operands operands) {
    return combine(operands, Double::sum, Math::addExact, Arithmetic::addUnsigned);
  }

  static Vector subtract(Operands operands) {
    return combine(operands, (x, y) -> x - y, Math::subtractExact, Arithmetic::subtractUnsigned);
  }

  static Vector multiply(Operands operands) {
    return combine(
        operands,
        (x, y) -> checked(Operation.MULTIPLY, x, y),
        Math::multiplyExact,
        Math::unsignedMultiplyExact);
  }

  static Vector divide(Operands operands) {
    return combine(
        operands,
        (x, y) -> checked(Operation.DIVIDE, x, y),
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
    return operands.toDoubles(row -> {
      Number decimal = Numerics.ofDouble(ValueType.DOUBLE, values[row]);
      long kept = Math.min(places[row], Numerics.MOST_DIGITS);
      return Numerics.round(decimal, kept, RoundingMode.HALF_UP).doubleValue();
    });
  }

  static double exp(double value) {
    return notUnderflown(Math.exp(value), 1, value);
  }

  static double power(double base, double power) {
    checkPower(base, power, Math.rint(power) == power);
    boolean isOne = base == 1 || (base == -1 && Double.isInfinite(power));
    return isOne ? 1 : notUnderflown(Math.pow(base, power), base, power);
  }

  static void checkPower(double base, double power, boolean whole) {
    if (base == 0 && power < 0) {
      throw Failures.invalidArgument("zero raised to a negative power is undefined");
    }
    if (base < 0 && !whole && !Double.isNaN(power)) {
      throw Failures.invalidArgument(
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  /** Returns the result of one of the four operators, unless PostgreSQL would refuse it. */
  static double checked(Operation operation, double x, double y) {
    return switch (operation) {
      case DIVIDE -> Double.isNaN(x) ? x : notUnderflown(notOverflown(x / divisor(y), x, y), x, y);
      case MULTIPLY -> notUnderflown(notOverflown(x * y, x, y), x, y);
      case ADD -> notOverflown(x + y, x, y);
      default -> notOverflown(x - y, x, y);
    };
  }

  private static double notOverflown(double result, double x, double y) {
    if (!Double.isFinite(result) && Double.isFinite(x) && Double.isFinite(y)) {
      throw Failures.outOfRange(ValueType.DOUBLE);
    }
    return result;
  }

  /** Zero is a true result only if an operand is zero or infinite. */
  private static double notUnderflown(double result, double x, double y) {
    if (result == 0 && x != 0 && y != 0 && Double.isFinite(x) && Double.isFinite(y)) {
      throw Failures.outOfRange(ValueType.DOUBLE);
    }
    return result;
  }

  static Vector bits(Expression.Call call, Rows rows) {
    Operands operands = new Operands(call, rows);
    long[] left = operands.longs(0);
    long[] right = operands.longs(1);
    ValueType type = call.type();
    boolean wide = type == ValueType.BIGINT || type == ValueType.UNSIGNED;
    LongBinaryOperator operator =
        switch (call.operation()) {
          case BIT_AND -> (x, y) -> x & y;
          case BIT_OR -> (x, y) -> x | y;
          case BIT_XOR -> (x, y) -> x ^ y;
          case SHIFT_LEFT ->
              type == ValueType.SMALLINT
                  ? (x, y) -> (short) ((int) x << (int) y)
                  : (x, y) -> wide ? x << y : (long) ((int) x << (int) y);
          default -> (x, y) -> type == ValueType.UNSIGNED ? x >>> y : x >> (wide ? y : y & 31);
        };
    return operands.toLongs(row -> operator.applyAsLong(left[row], right[row]));
  }

  static Vector widthBucket(Operands operands) {
    return operands.toLongs(row -> {
      double value = operands.doubles(0)[row];
      double start = operands.doubles(1)[row];
      double end = operands.doubles(2)[row];
      long count = operands.longs(3)[row];
      int direction = ValueOrder.compare(end, start);
      checkBuckets(value, start, end, direction, count);
      if (direction * ValueOrder.compare(value, start) < 0) {
        return 0;
      }
      return direction * ValueOrder.compare(value, end) >= 0
          ? count + 1
          : (long) (count * (value - start) / (end - start) + 1);
    });
  }

  static void checkBuckets(double value, double start, double end, int direction, long count) {
    if (count <= 0) {
      throw Failures.invalidArgument("count must be greater than zero");
    }
    if (Double.isNaN(value) || !Double.isFinite(end - start) || direction == 0) {
      throw Failures.invalidArgument(
          "width_bucket needs a value that is not NaN, and finite bounds that differ");
    }
  }

  static Vector mapDoubles(Expression.Call call, Rows rows, DoubleUnaryOperator function) {
    Operands operands = new Operands(call, rows);
    double[] values = operands.doubles(0);
    return operands.toDoubles(row -> {
      double result = function.applyAsDouble(values[row]);
      if (Double.isNaN(result)
          ? !Double.isNaN(values[row])
          : Double.isInfinite(result) && Double.isFinite(values[row])) {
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
    return operands.toDoubles(
        row -> notOverflown(operator.applyAsDouble(left[row], right[row]), left[row], right[row]));
  }

  private static Vector combine(
      Operands operands,
      DoubleBinaryOperator onDoubles,
      LongBinaryOperator onSigned,
      LongBinaryOperator onUnsigned) {
    ValueType type = operands.resultType();
    boolean isLong = type == ValueType.BIGINT || type == ValueType.TIMESTAMP;
    Vector plain =
        switch (operands.operation()) {
          case ADD -> isLong ? PlainArithmetic.sums(operands) : null;
          case SUBTRACT -> isLong ? PlainArithmetic.differences(operands) : null;
          default -> null;
        };
    if (plain != null) {
      return plain;
    }
    if (operands.resultType().storage() == ValueType.Storage.DOUBLES) {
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
    if (operands.resultType().storage() == ValueType.Storage.DOUBLES) {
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
