package io.tallow.sql.rewrite;

import io.tallow.model.ColumnRole;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Tells the scan on one side of a join which tags and times the other side has. */
final class Narrowing {
  private Narrowing() {}

  static Node apply(Node node) {
    if (!(node instanceof Node.Join join) || join.kind() == Node.Kind.FULL) {
      return node;
    }
    Node.Join narrowed = narrow(join, Node.Side.RIGHT);
    boolean dropsLeftRows = join.kind() == Node.Kind.INNER || join.kind() == Node.Kind.SEMI;
    return dropsLeftRows ? narrow(narrowed, Node.Side.LEFT) : narrowed;
  }

  private static Node.Join narrow(Node.Join join, Node.Side side) {
    Node target = join.side(side);
    List<Expression> added = new ArrayList<>();
    for (Comparison comparison : comparisons(join, side)) {
      Expression column = Microseconds.uncut(comparison.left());
      Facts own = Facts.of(target, column);
      if (own.origin() == null || comparison.right().type() != column.type()) {
        continue;
      }
      Facts other = Facts.of(join.side(side.other()), comparison.right());
      if (own.origin() == ColumnRole.TIME) {
        TimeRange times = reachOf(comparison, other.range());
        if (!comparison.isBelow() && times.first() > own.range().first()) {
          added.add(Expressions.test(Operation.GREATER_OR_EQUAL, column, time(times.first())));
        }
        if ((comparison.isBelow() || comparison.isEquality())
            && times.last() < own.range().last()) {
          added.add(Expressions.test(Operation.LESS_OR_EQUAL, column, time(times.last())));
        }
      } else if (comparison.isEquality()
          && other.values() != null
          && (own.values() == null || !other.values().containsAll(own.values()))) {
        added.add(Expressions.in(column, other.values()));
      }
    }
    return added.isEmpty() ? join : join.with(side, Filters.push(target, added));
  }

  /**
   * An as-of join needs the rows within the left side's times, but of all history before those only
   * the last row of each series.
   */
  static Node cutAsOf(Node node) {
    if (!(node instanceof Node.Join join) || join.kind() != Node.Kind.NEAREST) {
      return node;
    }
    Node.Table table = Nodes.tableOf(join.right());
    RowOrder first = join.order().getFirst();
    List<Comparison> comparisons = comparisons(join, Node.Side.RIGHT);
    if (table == null
        || !first.key().equals(table.time())
        || comparisons.size() < join.conditions().size()) {
      return join;
    }
    boolean newest = first.descending();
    comparisons.removeIf(each -> each.isEquality() && table.isOfSeries(each.left()));
    Comparison bound = comparisons.size() == 1 ? comparisons.getFirst() : null;
    if (bound == null
        || bound.isEquality()
        || bound.isBelow() != newest
        || !Microseconds.isOf(bound.left(), table.time())) {
      return join;
    }
    TimeRange asked = reachOf(bound, Facts.of(join.left(), bound.right()).range());
    TimeRange read = Facts.of(join.right(), table.time()).range();
    if (newest ? asked.first() <= read.first() : asked.last() >= read.last()) {
      return join;
    }
    Expression edge = time(newest ? asked.first() : asked.last());
    Operation inside = newest ? Operation.GREATER_OR_EQUAL : Operation.LESS_OR_EQUAL;
    Operation outside = newest ? Operation.LESS : Operation.GREATER;
    Function<Operation, Node> part =
        test -> Nodes.where(join.right(), List.of(Expressions.test(test, table.time(), edge)));
    Node beyond = new Node.Top(part.apply(outside), List.of(first), 0, 0, 1).within(table.tags());
    List<Expression> all = List.copyOf(table.columns());
    return join.with(
        Node.Side.RIGHT,
        new Node.Union(
            table.columns(),
            List.of(new Projection(beyond, all), new Projection(part.apply(inside), all))));
  }

  /** The times on a comparison's left that can equal one in the range of its right. */
  private static TimeRange reachOf(Comparison comparison, TimeRange right) {
    return Microseconds.isCut(comparison.left()) ? right.inWholeMicroseconds() : right;
  }

  /** The conditions that compare the sides, each with this side on its left. */
  private static List<Comparison> comparisons(Node.Join join, Node.Side side) {
    return join.conditions().stream()
        .map(condition -> Comparison.across(condition, Nodes.of(join.side(side))))
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static Expression time(long nanos) {
    return Constant.of(ValueType.TIMESTAMP, nanos);
  }
}
