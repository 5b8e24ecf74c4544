package io.tallow.sql.plan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows that are not read yet, so that later clauses can still be pushed into the scan.
 *
 * @param conditions all must hold; over a table they name columns by id
 */
public record Source(Origin origin, List<Expression> conditions) {
  /** Where the rows come from. */
  public sealed interface Origin {}

  public record Stored(TableSchema table, int regions) implements Origin {}

  public record Computed(Plan plan) implements Origin {}

  public static Source of(Plan plan) {
    return new Source(new Computed(plan), List.of());
  }

  public Source where(Expression condition) {
    List<Expression> all = new ArrayList<>(conditions);
    if (condition instanceof Expression.Call call && call.operation() == Operation.AND) {
      all.addAll(call.arguments());
    } else if (!condition.equals(Expression.Constant.TRUE)) {
      all.add(condition);
    }
    return new Source(origin, all);
  }
}
