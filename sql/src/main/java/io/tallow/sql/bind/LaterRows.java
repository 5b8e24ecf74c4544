package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Session;
import java.util.List;

/**
 * Lets a query whose {@code now()} lies in the past see the rows that are dated since then (S31). A
 * window that ends at {@code now()} would otherwise hide all that could change its result.
 */
final class LaterRows {
  private LaterRows() {}

  /** Moves the ends of the windows in a WHERE, an ON or a FILTER along with the clock. */
  static List<Expression> admit(List<Expression> conditions, Context context) {
    // A query that looks back has no template, and a look at the session would spoil one.
    Session.Clock clock = context.conditions() == null ? context.session().clock() : null;
    return clock == null ? conditions : admit(conditions, clock, false);
  }

  private static List<Expression> admit(
      List<Expression> conditions, Session.Clock clock, boolean isNegated) {
    return conditions.stream()
        .map(each -> each instanceof Expression.Call test ? admit(test, clock, isNegated) : each)
        .toList();
  }

  private static Expression admit(Expression.Call test, Session.Clock clock, boolean isNegated) {
    Operation operation = test.operation();
    return switch (operation) {
      case AND, OR, NOT ->
          new Expression.Call(
              operation,
              admit(test.arguments(), clock, isNegated ^ (operation == Operation.NOT)),
              test.type());
      case LESS, LESS_OR_EQUAL -> admitBound(test, clock, !isNegated);
      case GREATER, GREATER_OR_EQUAL -> admitBound(test, clock, isNegated);
      default -> test;
    };
  }

  private static Expression admitBound(Expression.Call test, Session.Clock clock, boolean isEnd) {
    if (test.argument(1) instanceof Constant bound
        && bound.type() == ValueType.TIMESTAMP
        && bound.hasValue()) {
      long time = bound.asLong();
      if (!isEnd) {
        clock.ends().noteStart(time);
      } else if (time < Long.MAX_VALUE - clock.laterNanos() && clock.ends().moves(time)) {
        return Calls.test(
            test.operation(),
            test.argument(0),
            Constant.of(bound.type(), time + clock.laterNanos()));
      }
    }
    return test;
  }
}
