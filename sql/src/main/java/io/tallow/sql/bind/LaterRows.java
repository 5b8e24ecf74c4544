package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Session;
import java.time.Duration;
import java.util.List;

/**
 * Lets a query whose {@code now()} lies in the past see the rows that are dated since then (S31). A
 * window that ends at {@code now()} would otherwise hide all that could change its result.
 */
final class LaterRows {
  /** A window may end a little early, for late rows. One that ends earlier is about the past. */
  private static final long SETTLING_NANOS = Duration.ofMinutes(1).toNanos();

  private LaterRows() {}

  /** Moves the ends of the windows in a WHERE or an ON along with the clock. */
  static List<Expression> admit(List<Expression> conditions, Context context) {
    // A query that looks back has no template, and a look at the session would spoil one.
    Session.Clock clock = context.conditions() == null ? context.session().clock() : null;
    return clock == null
        ? conditions
        : conditions.stream().map(condition -> admit(condition, clock)).toList();
  }

  private static Expression admit(Expression condition, Session.Clock clock) {
    if (condition instanceof Expression.Call test
        && (test.operation() == Operation.LESS || test.operation() == Operation.LESS_OR_EQUAL)
        && test.argument(1) instanceof Constant end
        && end.type() == ValueType.TIMESTAMP
        && end.hasValue()
        && end.asLong() >= clock.now() - SETTLING_NANOS
        && end.asLong() < Long.MAX_VALUE - clock.laterNanos()) {
      return Calls.test(
          test.operation(),
          test.argument(0),
          Constant.of(end.type(), end.asLong() + clock.laterNanos()));
    }
    return condition;
  }
}
