package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Copies;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The buckets that one query fills, and the values that it fills them with. */
final class GapFilling {
  private final Scope scope;
  private final ColumnIds ids;
  private final Map<Node.Filled, Column> filled = new LinkedHashMap<>();
  private Grouping.@Nullable GapFill buckets;
  private TimeRange range = TimeRange.ALL;

  private final @Nullable Conditions open;

  /** The conditions that gave the range, if any did. */
  private List<Expression> bounds = List.of();

  GapFilling(Scope scope) {
    this.scope = scope;
    this.ids = scope.ids();
    this.open = scope.context().conditions();
  }

  boolean isUsed() {
    return buckets != null || !filled.isEmpty();
  }

  boolean defines(Column column) {
    return filled.containsValue(column);
  }

  void setBuckets(Grouping.GapFill call) {
    if (buckets != null && !buckets.equals(call)) {
      throw Errors.unsupported("more than one time_bucket_gapfill() in a query");
    }
    buckets = call;
  }

  Expression filled(Plan.Fill fill, Expression value) {
    if (Expressions.reads(value, this::defines)) {
      throw Errors.unsupported("locf() or interpolate() in another locf() or interpolate()");
    }
    return filled.computeIfAbsent(new Node.Filled(fill, value), _ -> ids.next(value.type()));
  }

  List<Expression> values() {
    return filled.keySet().stream().map(Node.Filled::value).toList();
  }

  /** Finds the range to fill, and returns the rows within it. They pass the conditions. */
  Node restrict(Node rows, List<Expression> conditions) {
    if (buckets == null) {
      return rows;
    }
    Expression time = buckets.time();
    if (buckets.stated() != null) {
      range = buckets.stated();
      return within(unshared(rows), time);
    }
    List<Expression> written = comparisonsOf(time, conditions);
    List<Expression> known = new ArrayList<>(new EarlySubqueries(scope).putInto(written, rows));
    range = rangeOf(known, time);
    if (isBounded(range) && known.equals(written)) {
      bounds = conditions;
      return rows;
    }
    if (open != null) {
      open.forbidReuse();
    }
    Node all = unshared(rows);
    range = isBounded(range) ? range : bounded(orElse(range, rangeIn(all, time).whole()));
    return within(all, time);
  }

  /** A WITH query gives its range, and keeps its silent series, however often it is named. */
  private Node unshared(Node rows) {
    return Copies.unshared(rows, ids, scope.sharedQueries());
  }

  /** What the joins of one FROM demand in ON, and what its views and subqueries demand. */
  private record Demanded(TimeRange byJoins, TimeRange bySources) {
    TimeRange whole() {
      return orElse(byJoins, bySources);
    }
  }

  /**
   * Marks where a view or a subquery starts, so that its joins count as no part of the next FROM.
   */
  static Relation asSource(Relation rows) {
    return Nodes.any(
            rows.node(),
            step ->
                step instanceof Node.Join join
                    && join.conditions().stream().anyMatch(GapFilling::limitsTime))
        ? rows.over(new Node.Compute(rows.node(), Map.of()))
        : rows;
  }

  private static boolean limitsTime(Expression condition) {
    Comparison test = Comparison.of(condition);
    return test != null && !test.isEquality() && test.left().type().isTimestamp();
  }

  /** What is demanded of every row that has a time. */
  private Demanded rangeIn(Node from, Expression time) {
    return switch (from) {
      case Node.Join join -> {
        boolean isRight = Expressions.reads(time, Nodes.of(join.right()));
        Demanded inner = rangeIn(isRight ? join.right() : join.left(), time);
        boolean binds =
            join.kind() == Node.Kind.INNER
                || (join.kind() == Node.Kind.LEFT && isRight && time instanceof Column);
        TimeRange on = binds ? statedBy(join, join.conditions(), time) : TimeRange.ALL;
        yield new Demanded(inner.byJoins.intersect(on), inner.bySources);
      }
      case Node.Filter filter -> {
        Demanded inner = rangeIn(filter.input(), time);
        TimeRange own = statedBy(filter, filter.conditions(), time);
        yield own.equals(TimeRange.ALL)
            ? inner
            : new Demanded(TimeRange.ALL, own.intersect(inner.whole()));
      }
      case Node.Compute(Node input, var values) ->
          new Demanded(TimeRange.ALL, rangeIn(input, Expressions.replace(time, values)).whole());
      case Node.Let let -> rangeIn(let.body(), time);
      case Node.Top top when top.keepsAll() -> rangeIn(top.input(), time);
      case Node.Group group when group.isDistinct() ->
          new Demanded(
              TimeRange.ALL,
              rangeIn(group.input(), Expressions.replace(time, group.repeated())).whole());
      case Node.Union(var columns, var branches) -> {
        List<TimeRange> ranges =
            branches.stream()
                .map(each ->
                    rangeIn(each.input(), Expressions.replace(time, each.named(columns))).whole())
                .distinct()
                .toList();
        yield new Demanded(TimeRange.ALL, ranges.size() == 1 ? ranges.getFirst() : TimeRange.ALL);
      }
      default -> new Demanded(TimeRange.ALL, TimeRange.ALL);
    };
  }

  private TimeRange statedBy(Node step, List<Expression> conditions, Expression time) {
    List<Expression> known = comparisonsOf(time, conditions);
    for (Node input : Nodes.inputs(step)) {
      known = new EarlySubqueries(scope).putInto(known, input);
    }
    return rangeOf(known, time);
  }

  private static List<Expression> comparisonsOf(Expression time, List<Expression> conditions) {
    return Conditions.unmarked(conditions).stream()
        .filter(each -> each.children().stream().anyMatch(side -> Microseconds.isOf(side, time)))
        .toList();
  }

  /** A whole range stands by itself. A lone bound, such as {@code time <= now()}, only narrows. */
  private static TimeRange orElse(TimeRange stated, TimeRange inherited) {
    return isBounded(stated) ? stated : stated.intersect(inherited);
  }

  private static TimeRange rangeOf(List<Expression> conditions, Expression time) {
    TimeRange range = TimeRange.ALL;
    for (Expression condition : conditions) {
      TimeRange stated = TimeRange.statedBy(condition, time);
      range = stated == null ? range : range.intersect(stated);
    }
    return range;
  }

  private static boolean isBounded(TimeRange range) {
    return range.first() != Long.MIN_VALUE && range.last() != Long.MAX_VALUE;
  }

  private static TimeRange bounded(TimeRange range) {
    if (!isBounded(range)) {
      throw Errors.invalid(
          "time_bucket_gapfill() needs a start and a finish, in WHERE or as its last arguments");
    }
    return range;
  }

  /** Leaves out the rows of other times, but never the series that an outer join adds to them. */
  private Node within(Node rows, Expression time) {
    List<Expression> inRange =
        List.of(
            Expressions.test(
                Operation.GREATER_OR_EQUAL, time, Constant.of(time.type(), range.first())),
            // A time-weighted value holds up to the bound itself, so that must not be a nanosecond
            // early.
            range.last() == Long.MAX_VALUE
                ? Expressions.test(
                    Operation.LESS_OR_EQUAL, time, Constant.of(time.type(), range.last()))
                : Expressions.test(
                    Operation.LESS, time, Constant.of(time.type(), range.last() + 1)));
    if (!Nodes.any(rows, Node.Join.class::isInstance)) {
      return Nodes.where(rows, inRange);
    }
    Predicate<Node> hasTime = side -> !Expressions.reads(time, Nodes.of(side).negate());
    return switch (rows) {
      case Node.Filter filter -> Nodes.where(within(filter.input(), time), filter.conditions());
      case Node.Compute compute ->
          Nodes.compute(
              within(compute.input(), Expressions.replace(time, compute.values())),
              compute.values());
      case Node.Top top when top.offset() == 0 && top.count() == Node.NO_LIMIT ->
          Nodes.mapInputs(top, input -> within(input, time));
      case Node.Let let ->
          new Node.Let(let.slot(), let.definition(), let.recursion(), within(let.body(), time));
      case Node.Join join when hasTime.test(join.left()) ->
          join.with(Node.Side.LEFT, within(join.left(), time));
      case Node.Join join
          when hasTime.test(join.right())
              && join.kind() != Node.Kind.NEAREST
              && join.kind() != Node.Kind.SINGLE ->
          join.with(Node.Side.RIGHT, within(join.right(), time));
      // Here the range must not decide which rows a step sees, so it can only follow that step.
      default ->
          Nodes.where(
              rows,
              List.of(Expressions.orElse(requireNonNull(Expressions.all(inRange)), Constant.TRUE)));
    };
  }

  /**
   * {@code over} rewrites an expression over rows as one over the groups, which have these keys.
   */
  Node plan(Node groups, Map<Expression, Column> keys, UnaryOperator<Expression> over) {
    if (buckets == null) {
      if (!filled.isEmpty()) {
        throw Grouping.error("locf() and interpolate() need time_bucket_gapfill() in GROUP BY");
      }
      return groups;
    }
    Column bucket = keys.get(buckets.key());
    if (bucket == null) {
      throw Grouping.error("time_bucket_gapfill() must be one of the GROUP BY expressions");
    }
    if (open != null && !bounds.isEmpty()) {
      List<Expression> marked = bounds;
      Expression time = buckets.time();
      open.noteRange(bucket, filling -> bounded(rangeOf(filling.apply(marked), time)));
    }
    Map<Column, Node.Filled> values = new LinkedHashMap<>();
    filled.forEach((each, column) ->
        values.put(column, new Node.Filled(each.fill(), over.apply(each.value()))));
    return new Node.FillGaps(
        groups,
        new Plan.BucketRange(buckets.bucketOfTime(), buckets.step(), range),
        bucket,
        keys.values().stream().filter(key -> !key.equals(bucket)).toList(),
        values);
  }
}
