package io.tallow.influxql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.WindowFunction.Kind;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import io.tallow.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds one step of window functions that share a partition and an order. */
final class Windowing {
  static final Frame SO_FAR = from(new Frame.Bound(Frame.Edge.UNBOUNDED_PRECEDING, 0, List.of()));

  private final ColumnIds ids;
  private final List<Expression> partition;
  private final List<RowOrder> order;
  private final Map<Column, WindowCall> calls = new LinkedHashMap<>();
  private final Map<WindowCall, Column> known = new HashMap<>();

  Windowing(ColumnIds ids, List<Expression> partition, List<RowOrder> order) {
    this.ids = ids;
    this.partition = new ArrayList<>(partition);
    this.order = new ArrayList<>(order);
    this.partition.removeIf(Constant.class::isInstance);
    this.order.removeIf(each -> each.key() instanceof Constant);
  }

  /** A window along each series. */
  static Windowing along(ColumnIds ids, Rows rows, boolean descending) {
    return new Windowing(ids, rows.series(), rows.order(descending));
  }

  /** The frame of so many rows that ends at each row. */
  static Frame lastRows(long count) {
    return from(new Frame.Bound(Frame.Edge.PRECEDING, count - 1, List.of()));
  }

  private static Frame from(Frame.Bound start) {
    var end = new Frame.Bound(Frame.Edge.CURRENT_ROW, 0, List.of());
    return new Frame(Frame.Unit.ROWS, start, end, Frame.Exclusion.NO_OTHERS);
  }

  /** The nearest value in an earlier row that is not null. */
  Expression before(Expression value) {
    return neighbour(Kind.LAG, value);
  }

  Expression after(Expression value) {
    return neighbour(Kind.LEAD, value);
  }

  private Expression neighbour(Kind kind, Expression value) {
    List<Expression> arguments = List.of(value, Build.integer(1), Constant.nullOf(value.type()));
    return Build.isNull(value)
        ? value
        : add(new WindowCall(kind, arguments, true, null, Frame.ALL), value.type());
  }

  /** The row's own value, or else the one {@link #before} it. */
  Expression carried(Expression value) {
    return Build.orElse(value, before(value));
  }

  Expression number(Kind kind) {
    return add(new WindowCall(kind, List.of(), false, null, Frame.ALL), ValueType.BIGINT);
  }

  Expression reduce(Aggregate.Function function, Expression value, Frame frame) {
    Reduction reduction = Reductions.of(function, value);
    return add(
        new WindowCall(Kind.AGGREGATE, List.of(), false, reduction, frame), reduction.type());
  }

  private Column add(WindowCall call, ValueType type) {
    Column column = known.computeIfAbsent(call, _ -> ids.next(type));
    calls.put(column, call);
    return column;
  }

  Rows over(Rows rows) {
    return calls.isEmpty()
        ? rows
        : rows.over(new Node.Window(rows.node(), partition, order, calls));
  }
}
