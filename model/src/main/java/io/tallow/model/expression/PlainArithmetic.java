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
          case ADD, SUBTRACT, MULTIPLY, DIVIDE, FLOOR, ABS ->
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
    combine(call.operation(), left, right, result);
    return result;
  }

  private static Vector.Doubles operand(Expression operand, Rows rows) {
    return (Vector.Doubles)
        (operand instanceof Expression.Constant constant && constant.hasValue()
            ? constant.repeat(1)
            : Evaluator.evaluate(operand, rows));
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
      double x = lefts[row & leftMask];
      double y = rights[row & rightMask];
      double result = multiplies ? x * y : divides ? x / y : adds ? x + y : x - y;
      double magnitude = Math.abs(result);
      results[row] =
          (magnitude > 0 && magnitude <= Double.MAX_VALUE) || into.isNull(row)
              ? result
              : Arithmetic.checked(operation, result, x, y);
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
