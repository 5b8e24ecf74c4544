package io.tallow.model.expression;

import org.jspecify.annotations.Nullable;

/**
 * The commonest operators as bare loops, which make no call for a usual row. They compute null rows
 * too. A constant stays one value, and a chain of operators works in one array.
 */
final class PlainArithmetic {

  private PlainArithmetic() {}

  /** Whether {@link #ofDoubles} computes it. Nothing else then has the array of its result. */
  static boolean isOfDoubles(Expression expression) {
    return expression instanceof Expression.Call call
        && call.type() == ValueType.DOUBLE
        && switch (call.operation()) {
          case ADD, SUBTRACT, MULTIPLY, DIVIDE, FLOOR, ROUND, ABS ->
              call.argument(0).type() == ValueType.DOUBLE;
          default -> false;
        };
  }

  static Vector ofDoubles(Expression.Call call, Rows rows) {
    return call.arguments().size() == 1 ? unary(call, rows) : binary(call, rows);
  }

  private static Vector unary(Expression.Call call, Rows rows) {
    Vector.Doubles operand = (Vector.Doubles) Evaluator.evaluate(call.argument(0), rows);
    int size = rows.size();
    double[] values = operand.values();
    double[] results = isOfDoubles(call.argument(0)) ? values : new double[size];
    if (call.operation() == Operation.ABS) {
      for (int row = 0; row < size; row++) {
        results[row] = Math.abs(values[row]);
      }
    } else if (call.operation() == Operation.ROUND) {
      for (int row = 0; row < size; row++) {
        // From this size on a double has no fraction, so the addition rounds.
        double value = values[row];
        results[row] = value > 0 && value < 0x1p52 ? value + 0x1p52 - 0x1p52 : Math.rint(value);
      }
    } else {
      for (int row = 0; row < size; row++) {
        // The quick compiler makes Math.floor a chain of calls.
        double value = values[row];
        results[row] = value > 0 && value < Integer.MAX_VALUE ? (int) value : Math.floor(value);
      }
    }
    return new Vector.Doubles(results, operand.nulls(), size);
  }

  private static Vector binary(Expression.Call call, Rows rows) {
    int size = rows.size();
    Vector.Doubles left = operand(call.argument(0), rows);
    Vector.Doubles right = operand(call.argument(1), rows);
    double[] results =
        isOfDoubles(call.argument(0))
            ? left.values()
            : isOfDoubles(call.argument(1)) ? right.values() : new double[size];
    var result =
        new Vector.Doubles(results, Operands.union(left.nulls(), right.nulls(), size), size);
    if (right.size() == 1
        && left.size() > 1
        && (call.operation() == Operation.MULTIPLY || call.operation() == Operation.DIVIDE)) {
      scale(call.operation(), left.values(), right.values()[0], result);
    } else {
      combine(call.operation(), left, right, result);
    }
    return result;
  }

  private static Vector.Doubles operand(Expression operand, Rows rows) {
    return (Vector.Doubles)
        (operand instanceof Expression.Constant constant && constant.hasValue()
            ? constant.repeat(1)
            : Evaluator.evaluate(operand, rows));
  }

  private static void scale(
      Operation operation, double[] values, double factor, Vector.Doubles into) {
    double[] results = into.values();
    boolean divides = operation == Operation.DIVIDE;
    for (int row = 0, size = into.size(); row < size; row++) {
      // A loop that holds a call keeps its variables in memory, so the usual rows have their own.
      for (; row < size; row++) {
        double result = divides ? values[row] / factor : values[row] * factor;
        if (!isUsual(result)) {
          break;
        }
        results[row] = result;
      }
      if (row < size) {
        results[row] = unusual(operation, values[row], factor, into.isNull(row));
      }
    }
  }

  private static boolean isUsual(double result) {
    return Math.abs(result) > 0 && Math.abs(result) <= Double.MAX_VALUE;
  }

  private static double unusual(Operation operation, double x, double y, boolean isNull) {
    return isNull ? 1 : Arithmetic.checked(operation, x, y);
  }

  private static void combine(
      Operation operation, Vector.Doubles left, Vector.Doubles right, Vector.Doubles into) {
    double[] lefts = left.values();
    double[] rights = right.values();
    double[] results = into.values();
    int leftMask = left.size() == 1 ? 0 : -1;
    int rightMask = right.size() == 1 ? 0 : -1;
    boolean multiplies = operation == Operation.MULTIPLY;
    boolean divides = operation == Operation.DIVIDE;
    boolean adds = operation == Operation.ADD;
    for (int row = 0, size = into.size(); row < size; row++) {
      for (; row < size; row++) {
        double x = lefts[row & leftMask];
        double y = rights[row & rightMask];
        double result = multiplies ? x * y : divides ? x / y : adds ? x + y : x - y;
        if (!isUsual(result)) {
          break;
        }
        results[row] = result;
      }
      if (row < size) {
        results[row] =
            unusual(operation, lefts[row & leftMask], rights[row & rightMask], into.isNull(row));
      }
    }
  }

  /** Gives null if a row overflows, which may be a null row. */
  static @Nullable Vector differences(Operands operands) {
    long[] left = operands.longs(0);
    long[] right = operands.longs(1);
    long[] results = new long[operands.size()];
    long overflows = 0;
    for (int row = 0; row < results.length; row++) {
      long x = left[row];
      long y = right[row];
      results[row] = x - y;
      overflows |= (x ^ y) & (x ^ (x - y));
    }
    return overflows < 0 ? null : new Vector.Longs(results, operands.nulls(), results.length);
  }

  /** Gives null if a row overflows, which may be a null row. */
  static @Nullable Vector sums(Operands operands) {
    long[] left = operands.longs(0);
    long[] right = operands.longs(1);
    long[] results = new long[operands.size()];
    long overflows = 0;
    for (int row = 0; row < results.length; row++) {
      long sum = left[row] + right[row];
      results[row] = sum;
      overflows |= (left[row] ^ sum) & (right[row] ^ sum);
    }
    return overflows < 0 ? null : new Vector.Longs(results, operands.nulls(), results.length);
  }
}
