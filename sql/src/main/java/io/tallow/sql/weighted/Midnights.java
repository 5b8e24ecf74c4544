package io.tallow.sql.weighted;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import org.jspecify.annotations.Nullable;

/** An aggregate whose time is a date takes the reading at that date's midnight. */
final class Midnights {
  /** Dates reach much further than times. This one is a time in every zone. */
  private static final long LAST_DAY = Long.MAX_VALUE / Timestamps.DAY - 2;

  private Midnights() {}

  /** The date of which a value is the midnight, if it is one. */
  static @Nullable Expression dateOf(Expression value) {
    Expression date = Expressions.operandOf(Operation.CAST, value);
    return date != null && date.type() == ValueType.DATE && value.type().isTimestamp()
        ? date
        : null;
  }

  /** Turns a bound of a date into one of its midnight. Any other comparison stays as it is. */
  static Comparison bounding(Comparison bound) {
    if (bound.left().type() != ValueType.DATE) {
      return bound;
    }
    Expression date = bound.right();
    Constant first = Constant.of(ValueType.DATE, -LAST_DAY);
    Constant last = Constant.of(ValueType.DATE, LAST_DAY);
    Expression near =
        Call.of(
            Operation.CASE,
            ValueType.DATE,
            Expressions.test(Operation.LESS, date, first),
            first,
            Expressions.test(Operation.GREATER, date, last),
            last,
            date);
    Expression midnight =
        date instanceof Constant ? Expressions.foldIfPossible(of(near)) : of(near);
    return new Comparison(of(bound.left()), bound.operation(), midnight);
  }

  private static Expression of(Expression date) {
    return Call.of(Operation.CAST, ValueType.LOCAL_TIMESTAMP, date);
  }
}
