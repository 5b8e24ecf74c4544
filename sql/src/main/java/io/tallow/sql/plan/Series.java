package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The values of generate_series.
 *
 * @param next the value that follows column 0, with the step in column 1
 */
public record Series(Expression start, Expression stop, Expression step, Expression next) {

  /** The integers from 1 up to a count. */
  public static Series counting(Expression count) {
    Expression one = Constant.of(ValueType.BIGINT, 1);
    Expression next = Expression.Call.of(Operation.ADD, one.type(), new Column(0, one.type()), one);
    return new Series(one, count, one, next);
  }

  public Series map(UnaryOperator<Expression> change) {
    return new Series(change.apply(start), change.apply(stop), change.apply(step), next);
  }

  public List<Expression> arguments() {
    return List.of(start, stop, step);
  }
}
