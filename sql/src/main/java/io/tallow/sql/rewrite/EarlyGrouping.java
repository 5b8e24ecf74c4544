package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Groups a table's rows on the storage nodes before a join, so that fewer of them travel. */
record EarlyGrouping(ColumnIds ids) {

  Node apply(Node node) {
    if (node instanceof Node.Join join) {
      return distinctPartners(join);
    }
    if (!(node instanceof Node.Group group && group.input() instanceof Node.Join join)
        || join.kind() == Node.Kind.FULL) {
      return node;
    }
    // Until the other side is known, it may still become a list in the scan's own filter.
    if (join.right() instanceof Node.Values) {
      return inTwoParts(group, join, Node.Side.LEFT);
    }
    return join.left() instanceof Node.Values && join.kind() == Node.Kind.INNER
        ? inTwoParts(group, join, Node.Side.RIGHT)
        : node;
  }

  /** A join that only asks whether a series has rows needs one row of each. */
  private static Node distinctPartners(Node.Join join) {
    Node.Table table = Nodes.tableOf(join.right());
    if (table == null || join.kind().showsRight() || join.isDependent()) {
      return join;
    }
    List<Column> read = Nodes.readBy(join).stream().filter(Nodes.of(table)).toList();
    return read.isEmpty() || !table.tags().containsAll(read)
        ? join
        : join.with(Node.Side.RIGHT, Node.Group.distinct(join.right(), read));
  }

  private Node inTwoParts(Node.Group group, Node.Join join, Node.Side side) {
    Node.Table table = tableUnderWindows(join.side(side));
    if (table == null) {
      return group;
    }
    Predicate<Column> isStored = Nodes.of(join.side(side));
    Parts parts = new Parts(isStored);
    Map<Column, Expression> values = new LinkedHashMap<>();
    for (var each : group.reductions().entrySet()) {
      Expression value = parts.split(each.getValue());
      if (value == null) {
        return group;
      }
      values.put(each.getKey(), value);
    }
    Map<Column, Expression> keys = Nodes.mapValues(group.keys(), parts::keyed);
    Node.Join keyed = (Node.Join) Nodes.map(join, input -> input, parts::keyed);
    Predicate<Expression> isCoarse =
        key ->
            table.isOfSeries(key) || (key instanceof Expression.Bucket && !Microseconds.isCut(key));
    // Without conditions the join only repeats rows, as for grouping sets, so any key gains.
    if (parts.keys.isEmpty()
        || !(join.conditions().isEmpty() || parts.keys.keySet().stream().allMatch(isCoarse))
        || keys.keySet().stream().anyMatch(isStored)) {
      return group;
    }
    Map<Column, Expression> earlyKeys = new LinkedHashMap<>();
    parts.keys.forEach((value, column) -> earlyKeys.put(column, value));
    Node early = new Node.Group(join.side(side), earlyKeys, parts.early);
    return Nodes.compute(new Node.Group(keyed.with(side, early), keys, parts.late), values);
  }

  private static Node.@Nullable Table tableUnderWindows(Node node) {
    return node instanceof Node.Window || node instanceof Node.Filter
        ? tableUnderWindows(Nodes.inputs(node).getFirst())
        : Nodes.tableOf(node);
  }

  /** The keys and reductions before the join, and the reductions that finish them after it. */
  private final class Parts {
    final Predicate<Column> ofTable;
    final Map<Expression, Column> keys = new LinkedHashMap<>();
    final Map<Column, Reduction> early = new LinkedHashMap<>();
    final Map<Column, Reduction> late = new LinkedHashMap<>();

    Parts(Predicate<Column> ofTable) {
      this.ofTable = ofTable;
    }

    /** Makes a key of each part that reads only the table. */
    Expression keyed(Expression expression) {
      if (!Expressions.reads(expression, ofTable)) {
        return expression;
      }
      return Expressions.reads(expression, ofTable.negate())
          ? expression.mapChildren(this::keyed)
          : keys.computeIfAbsent(expression, _ -> ids.next(expression.type()));
    }

    /** The reduction's value from those after the join, or null if it cannot be split. */
    @Nullable Expression split(Reduction reduction) {
      if (!(reduction instanceof Reduction.Plain plain) || plain.distinct()) {
        return null;
      }
      Set<Column> read = Expressions.columns(plain.inputs());
      if (!read.stream().allMatch(ofTable)) {
        return read.stream().noneMatch(ofTable) ? weighted(plain) : null;
      }
      return switch (plain.function()) {
        case MIN, MAX, SUM -> twice(plain, plain.function());
        case COUNT -> Reductions.orOfNoRows(plain, twice(plain, Aggregate.Function.SUM));
        case AVG -> plain.type() == ValueType.DOUBLE ? mean(plain.inputs().getFirst()) : null;
        default -> null;
      };
    }

    /** A value from the other side counts once for each row of the early group that it meets. */
    private @Nullable Expression weighted(Reduction.Plain plain) {
      Expression input = plain.inputs().getFirst();
      boolean ofDoubles = input.type() == ValueType.DOUBLE;
      return switch (plain.function()) {
        case MIN, MAX -> after(plain);
        case COUNT -> Reductions.orOfNoRows(plain, converted(weightedCount(input), plain.type()));
        case SUM -> ofDoubles ? weightedSum(input) : null;
        case AVG -> ofDoubles ? mean(weightedSum(input), weightedCount(input)) : null;
        default -> null;
      };
    }

    private Expression weightedCount(Expression input) {
      Expression rows = before(Reductions.of(Aggregate.Function.COUNT));
      return after(
          Reductions.of(
              Aggregate.Function.SUM, Expressions.onlyIf(Expressions.isPresent(input), rows)));
    }

    private Expression weightedSum(Expression input) {
      Expression rows = converted(before(Reductions.of(Aggregate.Function.COUNT)), input.type());
      return after(
          Reductions.of(
              Aggregate.Function.SUM,
              Expression.Call.of(Operation.MULTIPLY, input.type(), input, rows)));
    }

    private Expression mean(Expression input) {
      return mean(
          twice(Reductions.of(Aggregate.Function.SUM, input), Aggregate.Function.SUM),
          twice(Reductions.of(Aggregate.Function.COUNT, input), Aggregate.Function.SUM));
    }

    private static Expression mean(Expression sum, Expression count) {
      // As any average does, it starts from 0, which a sum of -0 does not change.
      Expression zero = converted(Expression.Constant.of(ValueType.BIGINT, 0), sum.type());
      Expression total = Expression.Call.of(Operation.ADD, sum.type(), zero, sum);
      return Expressions.onlyIf(
          Expressions.isPresent(sum),
          Expression.Call.of(Operation.DIVIDE, sum.type(), total, converted(count, sum.type())));
    }

    private Expression twice(Reduction first, Aggregate.Function then) {
      return converted(after(Reductions.of(then, before(first))), first.type());
    }

    private Column before(Reduction reduction) {
      return columnOf(reduction, early);
    }

    private Column after(Reduction reduction) {
      return columnOf(reduction, late);
    }

    private Column columnOf(Reduction reduction, Map<Column, Reduction> known) {
      for (var each : known.entrySet()) {
        if (each.getValue().equals(reduction)) {
          return each.getKey();
        }
      }
      Column column = ids.next(reduction.type());
      known.put(column, reduction);
      return column;
    }
  }

  private static Expression converted(Expression number, ValueType type) {
    return number.type() == type ? number : Expression.Call.of(Operation.CAST, type, number);
  }
}
