package io.tallow.model.expression;

import org.jspecify.annotations.Nullable;

/**
 * The commonest operators as bare loops, which make no call for each row. They compute null rows
 * too, and give null where {@link Arithmetic} might report an error, which then does the work.
 */
final class PlainArithmetic {
  private PlainArithmetic() {}

  static @Nullable Vector combine(Operands operands) {
    Operation operation = operands.operation();
    ValueType type = operands.resultType();
    if (type == ValueType.DOUBLE) {
      return ofDoubles(operation, operands);
    }
    return type == ValueType.BIGINT && operation == Operation.SUBTRACT
        ? differences(operands)
        : null;
  }

  private static @Nullable Vector ofDoubles(Operation operation, Operands operands) {
    double[] left = operands.doubles(0);
    double[] right = operands.doubles(1);
    double[] results = new double[operands.size()];
    switch (operation) {
      case ADD -> {
        for (int row = 0; row < results.length; row++) {
          results[row] = left[row] + right[row];
        }
      }
      case SUBTRACT -> {
        for (int row = 0; row < results.length; row++) {
          results[row] = left[row] - right[row];
        }
      }
      case MULTIPLY -> {
        for (int row = 0; row < results.length; row++) {
          results[row] = left[row] * right[row];
        }
      }
      case DIVIDE -> {
        for (int row = 0; row < results.length; row++) {
          results[row] = left[row] / right[row];
        }
      }
      default -> {
        return null;
      }
    }
    boolean mayUnderflow = operation == Operation.MULTIPLY || operation == Operation.DIVIDE;
    boolean[] nulls = operands.nulls();
    for (int row = 0; row < results.length; row++) {
      double size = Math.abs(results[row]);
      if (size > 0 && size <= Double.MAX_VALUE) {
        continue;
      }
      boolean inDoubt =
          !Double.isFinite(results[row])
              || (mayUnderflow && results[row] == 0 && left[row] != 0 && right[row] != 0);
      if (inDoubt && (nulls == null || !nulls[row])) {
        return null;
      }
    }
    return new Vector.Doubles(results, nulls, results.length);
  }

  private static @Nullable Vector differences(Operands operands) {
    long[] left = operands.longs(0);
    long[] right = operands.longs(1);
    long[] results = new long[operands.size()];
    long overflows = 0;
    for (int row = 0; row < results.length; row++) {
      results[row] = left[row] - right[row];
      overflows |= (left[row] ^ right[row]) & (left[row] ^ results[row]);
    }
    return overflows < 0 ? null : new Vector.Longs(results, operands.nulls(), results.length);
  }

  /** The quick compiler makes {@link Math#floor} a chain of calls. */
  static Vector floor(Operands operands) {
    double[] values = operands.doubles(0);
    double[] results = new double[operands.size()];
    for (int row = 0; row < results.length; row++) {
      double value = values[row];
      results[row] = value > 0 && value < Integer.MAX_VALUE ? (int) value : Math.floor(value);
    }
    return new Vector.Doubles(results, operands.nulls(), results.length);
  }
}
