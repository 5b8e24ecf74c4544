package io.tallow.model.expression;

import java.util.HashSet;
import java.util.Set;

/** Operators built on {@link ValueOrder}. */
final class Comparisons {
  private Comparisons() {}

  static Vector compare(
      Expression.Call call, Rows rows, boolean ifLess, boolean ifEqual, boolean ifGreater) {
    Operands operands = new Operands(call, rows);
    ValueType type = operands.type(0);
    Vector left = operands.vector(0);
    Vector right = operands.vector(1);
    return operands.toBooleans(row -> {
      int order = ValueOrder.compare(type, left, row, right, row);
      return order < 0 ? ifLess : order == 0 ? ifEqual : ifGreater;
    });
  }

  static Vector in(Expression.Call call, Rows rows) {
    Expression value = call.argument(0);
    Set<Expression> wanted = new HashSet<>();
    for (Expression candidate : call.arguments().subList(1, call.arguments().size())) {
      wanted.add(canonical((Expression.Constant) candidate));
    }
    Operands operands = new Operands(Expression.Call.of(Operation.IN, call.type(), value), rows);
    Vector values = operands.vector(0);
    return operands.toBooleans(
        row -> wanted.contains(canonical(Expression.Constant.at(value.type(), values, row))));
  }

  /** Equal doubles can differ in their bits: there are two zeros and many NaNs. */
  private static Expression.Constant canonical(Expression.Constant constant) {
    return constant.type() == ValueType.DOUBLE
        ? Expression.Constant.of(
            ValueType.DOUBLE, Double.doubleToLongBits(constant.asDouble() + 0.0))
        : constant;
  }

  /** The greatest operand when the direction is 1, the least when it is -1. */
  static Vector extreme(Expression.Call call, Rows rows, int direction) {
    Vector best = Evaluator.evaluate(call.argument(0), rows);
    for (Expression operand : call.arguments().subList(1, call.arguments().size())) {
      Vector other = Evaluator.evaluate(operand, rows);
      VectorBuilder winners = new VectorBuilder(call.type(), rows.size());
      for (int row = 0; row < rows.size(); row++) {
        boolean otherWins =
            best.isNull(row)
                || (!other.isNull(row)
                    && direction * ValueOrder.compare(call.type(), other, row, best, row) > 0);
        winners.add(otherWins ? other : best, row);
      }
      best = winners.build();
    }
    return best;
  }
}
