package io.tallow.influxql.plan;

import static io.tallow.influxql.plan.Build.apply;
import static io.tallow.influxql.plan.Build.onlyIf;
import static io.tallow.influxql.plan.Build.present;
import static io.tallow.influxql.plan.Build.real;
import static java.util.Objects.requireNonNull;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement.Fill;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Frame;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Translates {@code fill()}. Only a series that has a value somewhere in the range is filled. */
record Filling(ColumnIds ids, Fill fill, boolean descending) {

  /**
   * Gives each series a row for every bucket.
   *
   * @param isOpen whether the query has no start, so that each series begins at its first value
   * @param isTransformed whether the filled values are read by a transformation
   */
  Rows buckets(
      Rows groups,
      Collection<Expr.Call> calls,
      Buckets buckets,
      TimeRange range,
      boolean isOpen,
      boolean isTransformed) {
    Map<Column, Node.Filled> filled = new LinkedHashMap<>();
    Map<Expr, Expression> values = new HashMap<>();
    for (Expr.Call call : calls) {
      Expression value = groups.value(call);
      Plan.Fill way = Build.isNull(value) ? null : wayOf(value.type(), buckets);
      if (way != null) {
        Column column = ids.next(value.type());
        filled.put(column, new Node.Filled(way, value));
        values.put(call, column);
      }
    }
    Rows rows = withGaps(groups, buckets.covering(range), filled);
    boolean hasSeveralFields = calls.stream().map(Calls::fieldOf).distinct().count() > 1;
    Windowing forward = Windowing.along(ids, rows, false);
    List<Expression> begun = new ArrayList<>();
    for (Expr.Call call : calls) {
      Expression value = rows.value(call);
      Constant number = numberFor(call, value.type());
      // Another call's values may be all that a series has, or all that it has so far.
      boolean mayLackValues =
          isOpen
              || (hasSeveralFields
                  && number != null
                  && (isTransformed || fill.kind() == Fill.Kind.NULL));
      Expression hasValues = Build.isNull(value) ? Constant.FALSE : Constant.TRUE;
      if (mayLackValues && !Build.isNull(value)) {
        Frame frame = isOpen ? Windowing.SO_FAR : Frame.ALL;
        Expression count = forward.reduce(Aggregate.Function.COUNT, value, frame);
        hasValues = Build.test(Operation.GREATER, count, Build.integer(0));
      }
      begun.add(hasValues);
      if (number != null) {
        values.put(call, Build.orElse(value, onlyIf(hasValues, number)));
      } else if (!values.containsKey(call)) {
        values.put(call, byWindow(forward, value, rows.time(), buckets));
      }
    }
    rows = forward.over(rows).with(values);
    return isOpen ? rows.where(Build.any(begun)) : rows;
  }

  /** How the step that adds the rows can fill a column, if it can. */
  private Plan.@Nullable Fill wayOf(ValueType type, Buckets buckets) {
    return switch (fill.kind()) {
      case PREVIOUS -> descending ? null : Plan.Fill.PREVIOUS;
      case LINEAR -> type == ValueType.DOUBLE && buckets.isEven() ? Plan.Fill.LINEAR : null;
      default -> null;
    };
  }

  private Rows withGaps(Rows groups, Plan.BucketRange range, Map<Column, Node.Filled> filled) {
    Map<Column, Expression> computed = new LinkedHashMap<>();
    Map<String, Expression> tags = new LinkedHashMap<>(groups.tags());
    tags.replaceAll((_, tag) -> tag instanceof Constant ? tag : column(tag, computed));
    Column time = column(groups.time(), computed);
    Rows rows = new Rows(groups.node(), tags, time, groups.values(), List.of());
    List<Column> series = new ArrayList<>();
    rows.series().forEach(tag -> series.add((Column) tag));
    if (series.isEmpty()) {
      // Without a key, the step would fill even a range that has no rows at all.
      series.add(column(Constant.TRUE, computed));
    }
    return rows.over(
        new Node.FillGaps(Nodes.compute(groups.node(), computed), range, time, series, filled));
  }

  private Column column(Expression value, Map<Column, Expression> computed) {
    if (value instanceof Column column) {
      return column;
    }
    Column column = ids.next(value.type());
    computed.put(column, value);
    return column;
  }

  /** The constant for a call's empty buckets, if it has one. */
  private @Nullable Constant numberFor(Expr.Call call, ValueType type) {
    if (fill.kind() == Fill.Kind.NULL) {
      return Calls.kindOf(call) == Calls.Kind.COUNT ? Build.integer(0) : null;
    }
    if (fill.kind() != Fill.Kind.NUMBER) {
      return null;
    }
    return switch (type) {
      case TEXT -> Constant.of("");
      case BOOLEAN -> Constant.FALSE;
      default -> number(type);
    };
  }

  private Constant number(ValueType type) {
    return Evaluator.fold(Build.convert(requireNonNull(fill.number()), type));
  }

  private Expression byWindow(
      Windowing forward, Expression value, Expression time, Buckets buckets) {
    if (fill.kind() == Fill.Kind.PREVIOUS) {
      return Build.orElse(value, forward.after(value));
    }
    if (fill.kind() != Fill.Kind.LINEAR || !value.type().isNumber()) {
      return value;
    }
    // A line counts buckets, also where a change of the clocks makes them unequal.
    Expression known = onlyIf(present(value), time);
    Expression from = forward.before(known);
    Expression line =
        between(
            real(forward.before(value)),
            real(forward.after(value)),
            steps(from, time, buckets),
            steps(from, forward.after(known), buckets));
    return Build.orElse(value, Build.convert(line, value.type()));
  }

  private static Expression steps(Expression from, Expression to, Buckets buckets) {
    Constant width = Constant.of((double) buckets.width());
    Expression steps = apply(Operation.DIVIDE, real(Build.nanosBetween(from, to)), width);
    return buckets.width() > 2 * Timestamps.HOUR ? apply(Operation.ROUND, steps) : steps;
  }

  /** The value so far along a line of some length. */
  static Expression between(Expression start, Expression end, Expression along, Expression length) {
    Expression slope = apply(Operation.DIVIDE, apply(Operation.SUBTRACT, end, start), real(length));
    return apply(Operation.ADD, apply(Operation.MULTIPLY, slope, real(along)), start);
  }

  /** A number or the previous value also stands in for any other null, even among raw rows. */
  Rows nulls(Rows rows, Collection<? extends Expr> columns) {
    if (fill.kind() != Fill.Kind.NUMBER && fill.kind() != Fill.Kind.PREVIOUS) {
      return rows;
    }
    Windowing window = Windowing.along(ids, rows, descending);
    Map<Expr, Expression> values = new HashMap<>();
    for (Expr column : columns) {
      Expression value = rows.value(column);
      if (fill.kind() == Fill.Kind.PREVIOUS) {
        values.put(column, window.carried(value));
      } else if (column instanceof Expr.Ref
          // A name that no measurement has is filled, but a call over it is not.
          ? value.type().isNumber()
          : Calls.typeOf(column).isNumber()) {
        values.put(column, Build.orElse(value, number(value.type())));
      }
    }
    return window.over(rows).with(values);
  }
}
