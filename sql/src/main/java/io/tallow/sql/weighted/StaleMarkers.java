package io.tallow.sql.weighted;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Span;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Lets Prometheus's stale markers end a series. A marker is stored as a null in a table whose only
 * field is {@code value}. An aggregate of that field takes it as a sample of {@link Span#END}.
 */
final class StaleMarkers {
  /** Null just where an operand is. */
  private static final Set<Operation> KEEP_NULLS =
      EnumSet.of(
          Operation.CAST,
          Operation.NOT,
          Operation.EQUAL,
          Operation.NOT_EQUAL,
          Operation.LESS,
          Operation.LESS_OR_EQUAL,
          Operation.GREATER,
          Operation.GREATER_OR_EQUAL,
          Operation.ADD,
          Operation.SUBTRACT,
          Operation.MULTIPLY,
          Operation.DIVIDE,
          Operation.MODULO,
          Operation.NEGATE,
          Operation.ABS,
          Operation.SIGN,
          Operation.FLOOR,
          Operation.CEIL,
          Operation.ROUND,
          Operation.ROUND_DECIMAL,
          Operation.TRUNC,
          Operation.FIT_NUMERIC,
          Operation.SQRT,
          Operation.POWER,
          Operation.EXP,
          Operation.LN,
          Operation.LOG10);

  /** Null just where all of a group's inputs are. */
  private static final Set<Aggregate.Function> SKIP_NULLS =
      EnumSet.of(
          Aggregate.Function.SUM,
          Aggregate.Function.AVG,
          Aggregate.Function.MIN,
          Aggregate.Function.MAX);

  private StaleMarkers() {}

  /** Takes a group or a window that has time-weighted aggregates. */
  static Node endingSeriesIn(Node step) {
    Node rows = Nodes.inputs(step).getFirst();
    return Nodes.mapTimeWeighted(step, each -> ending(each, rows));
  }

  private static Reduction.TimeWeighted ending(Reduction.TimeWeighted aggregate, Node rows) {
    // A counter goes on counting while it is away.
    if (aggregate.span() == Aggregate.Function.COUNTER_SPAN || !aggregate.mayEnd()) {
      return aggregate;
    }
    Expression value = aggregate.inputs().getFirst();
    Set<Column> times = Nodes.withSources(TimeTests.timesIn(aggregate.time()), rows);
    for (Column column : Expressions.columns(List.of(value))) {
      if (showsMarkers(rows, column, times)) {
        Expression end = Constant.of(ValueType.DOUBLE, Span.END);
        if (!value.equals(column)) {
          end = Expressions.onlyIf(Expressions.test(Operation.IS_NULL, column), end);
        }
        return aggregate.withInputs(List.of(Expressions.orElse(value, end), aggregate.time()));
      }
    }
    return aggregate;
  }

  /** Whether a value is null just at the markers of a table that gives one of these times. */
  private static boolean showsMarkers(Node node, Expression value, Set<Column> times) {
    if (value instanceof Expression.Call call) {
      List<Expression> varying =
          call.arguments().stream()
              .filter(
                  each -> !(each instanceof Constant) || each.equals(Constant.nullOf(each.type())))
              .toList();
      return KEEP_NULLS.contains(call.operation())
          && !varying.isEmpty()
          && varying.stream().allMatch(each -> showsMarkers(node, each, times));
    }
    if (!(value instanceof Column column) || !Nodes.provides(node, column)) {
      return false;
    }
    return switch (node) {
      case Node.Table table -> {
        var fields = table.schema().fields();
        yield times.contains(table.time())
            && column.type() == ValueType.DOUBLE
            && fields.size() == 1
            && fields.getFirst().name().equals("value")
            && table.column(fields.getFirst()).equals(column);
      }
      case Node.Compute compute ->
          showsMarkers(compute.input(), compute.values().getOrDefault(column, column), times);
      case Node.Group group ->
          group.reductions().get(column) instanceof Reduction.Plain plain
              ? SKIP_NULLS.contains(plain.function())
                  && showsMarkers(group.input(), plain.inputs().getFirst(), times)
              : showsMarkers(group.input(), group.keys().getOrDefault(column, column), times);
      case Node.Union union ->
          union.branches().stream()
              .allMatch(branch ->
                  showsMarkers(
                      branch.input(),
                      branch.outputs().get(union.columns().indexOf(column)),
                      times));
      case Node.FillGaps _, Node.Values _, Node.Shared _, Node.Weigh _ -> false;
      case Node.Filter _, Node.Top _, Node.Window _, Node.Expand _, Node.Let _, Node.Join _ ->
          Nodes.inputs(node).stream().anyMatch(input -> showsMarkers(input, column, times));
    };
  }
}
