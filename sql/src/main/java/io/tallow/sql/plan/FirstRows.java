package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Plans the input of "the first row of each partition". Its usual use, by tags and then by time,
 * asks for each device's latest row, and then the storage nodes need send only one row of each
 * series. DISTINCT ON, a lateral LIMIT 1 and {@code row_number() = 1} all end up here.
 */
final class FirstRows {
  private final Column time;
  private final Aggregate.Function edge;
  private final ColumnIds ids;
  private final Map<Column, Reduction> reductions = new LinkedHashMap<>();

  private FirstRows(Column time, boolean newest, ColumnIds ids) {
    this.time = time;
    this.edge = newest ? Aggregate.Function.LAST : Aggregate.Function.FIRST;
    this.ids = ids;
  }

  /** Whether a step keeps no rows but the oldest or the newest of some series. */
  static boolean suit(Node.Top top) {
    Node.Table table = Nodes.tableOf(top.input());
    return table != null
        && top.reach() == 1
        && top.partition().stream().allMatch(table::isOfSeries)
        && withinSeries(top, table).filter(first -> first.key().equals(table.time())).isPresent();
  }

  private static Optional<RowOrder> withinSeries(Node.Top top, Node.Table table) {
    return top.order().stream().filter(each -> !table.isOfSeries(each.key())).findFirst();
  }

  /** Some rows of the step's input, among which are all that it keeps. */
  static Node candidates(Node.Top top, Set<Column> needed, ColumnIds ids) {
    if (!suit(top)) {
      return top.input();
    }
    Node.Table table = requireNonNull(Nodes.tableOf(top.input()));
    FirstRows rows =
        new FirstRows(table.time(), withinSeries(top, table).orElseThrow().descending(), ids);
    Column edgeTime = rows.reduced(table.time());
    List<Column> tags = table.tags();
    Map<Column, Expression> values = new LinkedHashMap<>();
    for (Column column : needed) {
      if (!tags.contains(column)) {
        values.put(column, column.equals(table.time()) ? edgeTime : rows.atEdge(column));
      }
    }
    Node series =
        new Node.Group(top.input(), Node.Group.distinct(table, tags).keys(), rows.reductions);
    // Without tags there is one group even over no rows, and it has no time.
    return Nodes.compute(
        tags.isEmpty() ? Nodes.where(series, List.of(Expressions.isPresent(edgeTime))) : series,
        values);
  }

  /** FIRST and LAST skip nulls, so whether the row itself has one is asked apart. */
  private Expression atEdge(Column field) {
    Expression isNull = reduced(Expressions.test(Operation.IS_NULL, field));
    return Expressions.onlyIf(Expressions.test(Operation.NOT, isNull), reduced(field));
  }

  private Column reduced(Expression input) {
    Column column = ids.next(input.type());
    reductions.put(column, new Reduction.Plain(edge, List.of(input, time), false));
    return column;
  }
}
