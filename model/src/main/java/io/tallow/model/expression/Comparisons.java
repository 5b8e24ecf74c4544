package io.tallow.model.expression;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** Operators built on {@link ValueOrder}. */
final class Comparisons {
  private Comparisons() {}

  /** Tells from an order whether a comparison holds. */
  static IntPredicate outcome(Operation comparison) {
    return switch (comparison) {
      case EQUAL -> order -> order == 0;
      case NOT_EQUAL -> order -> order != 0;
      case LESS -> order -> order < 0;
      case LESS_OR_EQUAL -> order -> order <= 0;
      case GREATER -> order -> order > 0;
      default -> order -> order >= 0;
    };
  }

  static RowFunction ofPacked(Operation comparison) {
    IntPredicate holds = outcome(comparison);
    return row ->
        holds.test(ValueOrder.compareValues(row.type(0), row.get(0), row.get(1))) ? 1L : 0L;
  }

  static Vector compare(Expression.Call call, Rows rows) {
    ValueType type = call.argument(0).type();
    IntPredicate holds = outcome(call.operation());
    long[] outcomes = {holds.test(-1) ? 1 : 0, holds.test(0) ? 1 : 0, holds.test(1) ? 1 : 0};
    if (call.argument(1) instanceof Expression.Constant bound
        && bound.hasValue()
        && (type == ValueType.BIGINT || type == ValueType.DOUBLE)) {
      return compare(Evaluator.evaluate(call.argument(0), rows), bound, outcomes);
    }
    Operands operands = new Operands(call, rows);
    if (type == ValueType.TEXT) {
      return operands.toLongs(row ->
          outcomes[
              1
                  + Integer.signum(
                      ValueOrder.compare(operands.text(0, row), operands.text(1, row)))]);
    }
    // Comparing cannot fail, so null rows are compared too, and the loops have nothing to skip.
    long[] truth = new long[rows.size()];
    if (type.storage() == ValueType.Storage.DOUBLES) {
      double[] left = operands.doubles(0);
      double[] right = operands.doubles(1);
      for (int row = 0; row < truth.length; row++) {
        double x = left[row];
        double y = right[row];
        truth[row] = outcomes[x < y ? 0 : x > y ? 2 : 1 + Integer.signum(ValueOrder.compare(x, y))];
      }
    } else {
      long[] left = operands.longs(0);
      long[] right = operands.longs(1);
      for (int row = 0; row < truth.length; row++) {
        truth[row] = outcomes[1 + Integer.signum(ValueOrder.compare(type, left[row], right[row]))];
      }
    }
    return new Vector.Longs(truth, operands.nulls(), truth.length);
  }

  /** Most filters are of this kind. Its loops have no branch, since values come in any order. */
  private static Vector compare(Vector values, Expression.Constant bound, long[] outcomes) {
    long[] truth = new long[values.size()];
    long ifBelow = outcomes[0] ^ outcomes[1];
    long ifAbove = outcomes[2] ^ outcomes[1];
    long ifEqual = outcomes[1];
    if (values instanceof Vector.Doubles doubles) {
      long limit = ValueOrder.rank(bound.asDouble());
      for (int row = 0; row < truth.length; row++) {
        long rank = ValueOrder.rank(doubles.values()[row]);
        truth[row] = ifEqual ^ (ifBelow & isLess(rank, limit)) ^ (ifAbove & isLess(limit, rank));
      }
    } else {
      long limit = bound.asLong();
      long[] longs = ((Vector.Longs) values).values();
      for (int row = 0; row < truth.length; row++) {
        truth[row] =
            ifEqual ^ (ifBelow & isLess(longs[row], limit)) ^ (ifAbove & isLess(limit, longs[row]));
      }
    }
    return new Vector.Longs(truth, values.nulls(), truth.length);
  }

  /** Gives 1 or 0, without a branch. */
  static long isLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }

  static Vector in(Expression.Call call, Rows rows) {
    Expression value = call.argument(0);
    InList list = InList.wrap(call.arguments());
    Operands operands = new Operands(Expression.Call.of(Operation.IN, call.type(), value), rows);
    Vector values = operands.vector(0);
    return operands.toBooleans(
        row -> list.hasCandidate(Expression.Constant.at(value.type(), values, row)));
  }

  /** The greatest operand when the direction is 1, the least when it is -1. */
  static Vector extreme(Expression.Call call, Rows rows, int direction) {
    Vector best = Evaluator.evaluate(call.argument(0), rows);
    for (Expression operand : call.arguments().subList(1, call.arguments().size())) {
      Vector other = Evaluator.evaluate(operand, rows);
      if (best instanceof Vector.Doubles doubles) {
        best = extreme(doubles, (Vector.Doubles) other, direction);
        continue;
      }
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

  private static Vector extreme(Vector.Doubles first, Vector.Doubles second, int direction) {
    double[] winners = Arrays.copyOf(first.values(), first.size());
    double[] others = second.values();
    boolean[] firstNulls = first.nulls();
    boolean[] secondNulls = second.nulls();
    boolean[] nulls =
        firstNulls == null || secondNulls == null ? null : new boolean[winners.length];
    long flip = direction >> 1;
    for (int row = 0; row < winners.length; row++) {
      boolean lacksFirst = firstNulls != null && firstNulls[row];
      if (secondNulls != null && secondNulls[row]) {
        if (nulls != null) {
          nulls[row] = lacksFirst;
        }
      } else if (lacksFirst
          || (ValueOrder.rank(others[row]) ^ flip) > (ValueOrder.rank(winners[row]) ^ flip)) {
        winners[row] = others[row];
      }
    }
    return new Vector.Doubles(winners, nulls, winners.length);
  }
}
