package io.tallow.influxql.plan;

import static io.tallow.influxql.plan.Build.apply;
import static io.tallow.influxql.plan.Build.onlyIf;
import static io.tallow.influxql.plan.Build.present;
import static io.tallow.influxql.plan.Build.real;
import static io.tallow.influxql.plan.Build.test;

import io.tallow.influxql.plan.Calls.Kind;
import io.tallow.influxql.syntax.Expr;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Translates the functions that follow a series into windows. Each passes over the rows in which
 * its input is null, and is null where it has no point.
 *
 * @param usualUnit that of a derivative which names none
 */
record Transformations(ColumnIds ids, boolean descending, long usualUnit) {

  /** Adds the values of some calls, whose aggregates or fields the rows have already. */
  Rows add(Rows rows, Collection<Expr.Call> calls) {
    Set<Expr.Call> open = new LinkedHashSet<>(calls);
    open.removeIf(rows.values()::containsKey);
    if (open.isEmpty()) {
      return rows;
    }
    List<Expr.Call> inner = new ArrayList<>();
    for (Expr.Call call : open) {
      if (Calls.inputOf(call) instanceof Expr.Call input) {
        inner.add(input);
      }
    }
    Rows result = add(rows, inner);
    Map<Expr, Expression> inputs = new HashMap<>();
    Windowing repeats = Windowing.along(ids, result, descending);
    for (Expr.Call call : open) {
      inputs.put(call, input(result, call, repeats));
    }
    result = repeats.over(result);
    Windowing window = Windowing.along(ids, result, descending);
    Map<Expr, Expression> values = new HashMap<>();
    for (Expr.Call call : open) {
      Expression x = inputs.getOrDefault(call, Constant.FALSE);
      if (Build.isNull(x)) {
        values.put(call, Constant.nullOf(Build.typeOf(Calls.typeOf(call))));
      } else if (Calls.kindOf(call) == Kind.MOVING_AVERAGE) {
        result = movingAverage(result, call, x);
      } else {
        values.put(call, value(window, call, x, result.time()));
      }
    }
    return window.over(result).with(values);
  }

  static int movingAveragesIn(Expr value) {
    return value instanceof Expr.Call call
        ? (Calls.kindOf(call) == Kind.MOVING_AVERAGE ? 1 : 0)
            + movingAveragesIn(Calls.inputOf(call))
        : 0;
  }

  /** Where merged series repeat a time, a rate takes only the first of those values. */
  private static Expression input(Rows rows, Expr.Call call, Windowing repeats) {
    Expression x = rows.value(Calls.inputOf(call));
    Kind kind = Calls.kindOf(call);
    if (!kind.takes(Calls.typeOf(Calls.inputOf(call)))) {
      return Constant.nullOf(x.type());
    }
    if (!kind.subtracts() || rows.ties().isEmpty() || Build.isNull(x)) {
      return x;
    }
    Expression earlier = repeats.before(onlyIf(present(x), rows.time()));
    return Build.choose(test(Operation.EQUAL, earlier, rows.time()), Constant.nullOf(x.type()), x);
  }

  private Expression value(Windowing window, Expr.Call call, Expression x, Expression time) {
    Kind kind = Calls.kindOf(call);
    if (kind == Kind.CUMULATIVE_SUM) {
      Expression sum = window.reduce(Aggregate.Function.SUM, x, Windowing.SO_FAR);
      return onlyIf(present(x), Build.cast(sum, x.type()));
    }
    if (kind == Kind.ELAPSED) {
      return apply(Operation.DIVIDE, since(window, x, time), Build.integer(Calls.unitOf(call, 1)));
    }
    Expression previous = window.before(x);
    Expression change;
    if (kind == Kind.DIFFERENCE || kind == Kind.NON_NEGATIVE_DIFFERENCE) {
      change = apply(Operation.SUBTRACT, x, previous);
    } else {
      // Counters are subtracted exactly, and an unsigned one may fall.
      ValueType exact = x.type() == ValueType.UNSIGNED ? ValueType.NUMERIC : x.type();
      Expression rise =
          apply(Operation.SUBTRACT, Build.cast(x, exact), Build.cast(previous, exact));
      Constant unit = Constant.of((double) Calls.unitOf(call, usualUnit));
      change =
          apply(
              Operation.DIVIDE,
              real(rise),
              apply(Operation.DIVIDE, real(since(window, x, time)), unit));
    }
    return kind == Kind.DIFFERENCE || kind == Kind.DERIVATIVE
        ? change
        : onlyIf(test(Operation.GREATER_OR_EQUAL, x, previous), change);
  }

  private static Expression since(Windowing window, Expression x, Expression time) {
    Expression own = onlyIf(present(x), time);
    return Build.nanosBetween(window.before(own), own);
  }

  /** The rows without a value form a partition of their own, so that a frame counts only values. */
  private Rows movingAverage(Rows rows, Expr.Call call, Expression x) {
    long count = Calls.countOf(call);
    Windowing window =
        new Windowing(
            ids, Expressions.concat(rows.series(), List.of(present(x))), rows.order(descending));
    Expression place = window.number(WindowFunction.Kind.ROW_NUMBER);
    Expression mean = window.reduce(Aggregate.Function.AVG, real(x), Windowing.lastRows(count));
    Expression isFull = test(Operation.GREATER_OR_EQUAL, place, Build.integer(count));
    return window.over(rows).with(Map.of(call, onlyIf(isFull, mean)));
  }
}
