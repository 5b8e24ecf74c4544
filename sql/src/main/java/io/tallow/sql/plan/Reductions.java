package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import java.util.List;

/** What rewrites must know about aggregates. */
public final class Reductions {
  private Reductions() {}

  /** A reduction's value, where null may mean that an outer join found no group. */
  public static Expression orOfNoRows(Reduction reduction, Expression value) {
    return reduction instanceof Reduction.Plain plain
            && plain.function() == Aggregate.Function.COUNT
        ? Expressions.orElse(value, Constant.of(ValueType.BIGINT, 0))
        : value;
  }

  public static Reduction of(Aggregate.Function function, Expression... inputs) {
    return new Reduction.Plain(function, List.of(inputs), false);
  }
}
