package io.tallow.sql.plan;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Plans the input of DISTINCT ON. Its usual use, by tags and then by time, asks for each device's
 * latest row, and then the storage nodes need send only one row of each series.
 */
public final class FirstRows {
  private final Expression time;
  private final Aggregate.Function edge;
  private final List<Expression> tags;
  private final List<Reduction> reductions = new ArrayList<>();

  private FirstRows(Expression time, List<Expression> tags, boolean newest) {
    this.time = time;
    this.tags = tags;
    this.edge = newest ? Aggregate.Function.LAST : Aggregate.Function.FIRST;
  }

  /** The outputs at some rows, among which is the first in the order for each distinct key. */
  public static Plan candidates(
      Planner planner,
      Source source,
      List<Expression> outputs,
      List<Plan.SortKey> distinctOn,
      List<Plan.SortKey> order) {
    if (!(source.origin() instanceof Source.Stored stored)) {
      return planner.project(source, outputs);
    }
    Expression time = new Expression.Column(stored.table().timeColumn().id(), ValueType.TIMESTAMP);
    List<Integer> tagIds =
        stored.table().columns().stream()
            .filter(column -> column.role() == ColumnRole.TAG)
            .map(Column::id)
            .toList();
    Predicate<Plan.SortKey> byTags =
        key -> tagIds.containsAll(outputs.get(key.column()).columnIds());
    Plan.SortKey withinSeries = order.stream().filter(byTags.negate()).findFirst().orElse(null);
    if (!distinctOn.stream().allMatch(byTags)
        || withinSeries == null
        || !outputs.get(withinSeries.column()).equals(time)) {
      return planner.project(source, outputs);
    }
    List<Expression> tags =
        tagIds.stream().<Expression>map(id -> new Expression.Column(id, ValueType.TEXT)).toList();
    FirstRows rows = new FirstRows(time, tags, withinSeries.descending());
    List<Expression> overSeries = outputs.stream().map(rows::atEdge).toList();
    // Without tags there is one group even over no rows, and it has no time.
    Expression isEmpty =
        Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, rows.atEdge(time));
    Source series =
        Source.of(planner.group(source, tags, rows.reductions))
            .where(Expression.Call.of(Operation.NOT, ValueType.BOOLEAN, isEmpty));
    return planner.project(series, overSeries);
  }

  /** Rewrites an expression over rows as its value at the first or last row of each series. */
  private Expression atEdge(Expression expression) {
    if (!(expression instanceof Expression.Column column)) {
      return expression.mapChildren(this::atEdge);
    }
    if (tags.contains(column)) {
      return new Expression.Column(tags.indexOf(column), column.type());
    }
    if (column.equals(time)) {
      return reduced(column);
    }
    // FIRST and LAST skip nulls, so whether the row itself has one is asked apart.
    Expression isNull = reduced(Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, column));
    Expression nothing = Expression.Constant.nullOf(column.type());
    return Expression.Call.of(Operation.CASE, column.type(), isNull, nothing, reduced(column));
  }

  private Expression reduced(Expression input) {
    Reduction reduction = new Reduction.Plain(edge, List.of(input, time), false);
    if (!reductions.contains(reduction)) {
      reductions.add(reduction);
    }
    return new Expression.Column(tags.size() + reductions.indexOf(reduction), input.type());
  }
}
