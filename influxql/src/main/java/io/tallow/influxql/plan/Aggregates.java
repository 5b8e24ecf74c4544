package io.tallow.influxql.plan;

import static io.tallow.influxql.plan.Build.apply;
import static io.tallow.influxql.plan.Build.cast;
import static io.tallow.influxql.plan.Build.onlyIf;
import static io.tallow.influxql.plan.Build.present;
import static io.tallow.influxql.plan.Build.real;
import static io.tallow.influxql.plan.Build.test;
import static io.tallow.model.scan.Aggregate.Function.ALL_VALUES;
import static io.tallow.model.scan.Aggregate.Function.AVG;
import static io.tallow.model.scan.Aggregate.Function.COUNT;
import static io.tallow.model.scan.Aggregate.Function.FIRST;
import static io.tallow.model.scan.Aggregate.Function.LAST;
import static io.tallow.model.scan.Aggregate.Function.MAX;
import static io.tallow.model.scan.Aggregate.Function.MIN;
import static io.tallow.model.scan.Aggregate.Function.SUM;
import static io.tallow.model.scan.Aggregate.Function.VAR_SAMP;

import io.tallow.influxql.plan.Calls.Kind;
import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Reduction;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Translates the functions that make groups. A group without a value gives null, and has no row
 * unless another call has a value there.
 *
 * @param bucket the start of each row's bucket, or one constant for all
 */
record Aggregates(ColumnIds ids, Rows rows, Expression bucket) {

  /** Whether a call can share one scan with others. */
  static boolean isPlain(Expr.Call call) {
    Kind kind = Calls.kindOf(call);
    return kind == Kind.PERCENTILE ? Calls.typeOf(call) == Type.FLOAT : kind.isFilled();
  }

  Rows plain(Collection<Expr.Call> calls) {
    Grouping groups = new Grouping(ids, rows, bucket);
    boolean gathers = calls.stream().anyMatch(call -> Calls.kindOf(call) == Kind.PERCENTILE);
    Map<Expr, Expression> values = new LinkedHashMap<>();
    calls.forEach(call -> values.put(call, value(groups, call, gathers)));
    Rows grouped = groups.rows(values, List.of());
    if (gathers) {
      // In this form the storage nodes pick the percentiles of groups that lie in one series.
      Grouping picked = new Grouping(ids, grouped, grouped.time());
      values.replaceAll((_, value) -> picked.reduce(MAX, value));
      grouped = picked.rows(values, List.of());
    }
    return grouped;
  }

  /** A lone first() or last(), at the time of its value. */
  Rows edge(Expr.Call call) {
    Grouping groups = new Grouping(ids, rows, bucket);
    Expression value = value(groups, call, false);
    Expression time =
        groups.reduce(
            Calls.kindOf(call) == Kind.FIRST ? MIN : MAX,
            onlyIf(present(input(call)), rows.time()));
    return groups.rows(Map.of(call, value), List.of()).at(time, List.of());
  }

  private Expression input(Expr.Call call) {
    return rows.value(Calls.fieldOf(call));
  }

  private Expression value(Grouping groups, Expr.Call call, boolean gathers) {
    Expression x = input(call);
    Kind kind = Calls.kindOf(call);
    if (Build.isNull(x) || !kind.takes(Calls.fieldOf(call).type())) {
      return Constant.nullOf(Build.typeOf(Calls.typeOf(call)));
    }
    return switch (kind) {
      case COUNT -> {
        boolean distinct = Calls.inputOf(call) instanceof Expr.Call;
        Expression count = groups.reduce(new Reduction.Plain(COUNT, List.of(x), distinct));
        yield onlyIf(test(Operation.GREATER, count, Build.integer(0)), count);
      }
      case SUM -> cast(groups.reduce(SUM, x), x.type());
      case MEAN -> real(groups.reduce(AVG, x));
      case MIN -> groups.reduce(MIN, x);
      case MAX -> groups.reduce(MAX, x);
      case SPREAD -> apply(Operation.SUBTRACT, groups.reduce(MAX, x), groups.reduce(MIN, x));
      case FIRST -> first(groups, x);
      case LAST -> groups.reduce(LAST, x, rows.time());
      case MODE -> groups.reduce(new Reduction.Mode(List.of(x), x.type() == ValueType.BOOLEAN));
      // One value has no deviation, yet its bucket is not empty. NaN is shown as null.
      case STDDEV ->
          Build.choose(
              test(Operation.EQUAL, groups.reduce(COUNT, x), Build.integer(1)),
              Constant.of(Double.NaN),
              apply(Operation.SQRT, groups.reduce(VAR_SAMP, real(x))));
      case MEDIAN ->
          gathers
              ? ofAll(groups, x, Constant.of(0.5), true)
              : groups.reduce(new Reduction.Percentile(List.of(real(x)), 0.5, true, false));
      case PERCENTILE -> percentile(groups, x, Calls.percentOf(call));
      default -> throw new IllegalArgumentException(call.name());
    };
  }

  /** Among series with the same first time, InfluxDB takes the greatest value and SQL the least. */
  private Expression first(Grouping groups, Expression x) {
    if (rows.ties().isEmpty() || x.type() == ValueType.BOOLEAN) {
      return groups.reduce(FIRST, x, rows.time());
    }
    if (x.type() == ValueType.DOUBLE) {
      return apply(Operation.NEGATE, groups.reduce(FIRST, apply(Operation.NEGATE, x), rows.time()));
    }
    Expression backwards = Build.nanosBetween(rows.time(), Build.instant(-1));
    return groups.reduce(LAST, x, cast(backwards, ValueType.TIMESTAMP));
  }

  /** The nearest rank, which is not SQL's: it depends on the count, and may be before the first. */
  private static Expression percentile(Grouping groups, Expression x, double percent) {
    Expression count = real(groups.reduce(COUNT, x));
    Expression rank = rank(count, percent);
    Expression fraction =
        apply(Operation.DIVIDE, apply(Operation.SUBTRACT, rank, Constant.of(0.5)), count);
    return onlyIf(
        Build.all(
            List.of(
                test(Operation.GREATER, rank, Constant.of(0.0)),
                test(Operation.LESS_OR_EQUAL, rank, count))),
        ofAll(groups, x, fraction, false));
  }

  static Expression rank(Expression count, double percent) {
    Expression share =
        apply(
            Operation.DIVIDE,
            apply(Operation.MULTIPLY, real(count), Constant.of(percent)),
            Constant.of(100.0));
    return apply(Operation.FLOOR, apply(Operation.ADD, share, Constant.of(0.5)));
  }

  private static Expression ofAll(
      Grouping groups, Expression x, Expression fraction, boolean continuous) {
    return Build.call(
        Operation.EXACT_PERCENTILE,
        ValueType.DOUBLE,
        groups.reduce(ALL_VALUES, real(x)),
        fraction,
        Build.integer(continuous ? 1 : 0));
  }

  /** The values of each bucket, in the order in which they are first met. */
  Rows distinct(Expr.Call call, boolean descending) {
    Expression x = input(call);
    Grouping groups = new Grouping(ids, rows.where(present(x)), bucket);
    Expression value = groups.key(x);
    Expression met = groups.reduce(descending ? MAX : MIN, rows.time());
    return groups.rows(Map.of(call, value), Build.by(List.of(met, value), descending));
  }

  /**
   * The area under straight lines between the range's own samples. A line that leaves a bucket is
   * cut at that bucket's end, and the rest counts for the bucket of its later sample.
   */
  Rows integral(Expr.Call call, @Nullable Buckets buckets) {
    Expression field = input(call);
    Expression y = field.type().isNumber() ? real(field) : Constant.nullOf(ValueType.DOUBLE);
    Expression t = rows.time();
    Rows samples = rows.where(present(y));
    Windowing window = Windowing.along(ids, samples, false);
    Line arriving = new Line(window.before(t), window.before(y), t, y);
    Expression area = arriving.area();
    Expression counts = Constant.TRUE;
    if (buckets != null) {
      Line leaving = new Line(t, y, window.after(t), window.after(y));
      Expression end = buckets.endOf(bucket);
      Expression earlierEnd = buckets.endOf(buckets.startOf(arriving.from));
      area =
          apply(
              Operation.ADD,
              Build.choose(
                  test(Operation.LESS, arriving.from, bucket),
                  arriving.after(earlierEnd).area(),
                  Build.orElse(area, Constant.of(0.0))),
              Build.choose(
                  test(Operation.GREATER_OR_EQUAL, leaving.to, end),
                  leaving.before(end).area(),
                  Constant.of(0.0)));
      // A last bucket whose only sample is at its very start has no area.
      counts = Build.orElse(test(Operation.GREATER, Build.orElse(leaving.to, t), bucket), counts);
    }
    Grouping groups = new Grouping(ids, window.over(samples), bucket);
    Expression sum = groups.reduce(SUM, Build.orElse(area, onlyIf(present(y), Constant.of(0.0))));
    Expression isShown = counts instanceof Constant ? counts : groups.reduce(MAX, counts);
    Constant unit = Constant.of((double) Calls.unitOf(call, Timestamps.SECOND));
    Map<Expr, Expression> values = new HashMap<>(Map.of(call, apply(Operation.DIVIDE, sum, unit)));
    return groups.rows(values, List.of()).where(isShown);
  }

  private record Line(Expression from, Expression start, Expression to, Expression end) {
    Expression area() {
      Expression height =
          apply(Operation.MULTIPLY, apply(Operation.ADD, start, end), Constant.of(0.5));
      return apply(Operation.MULTIPLY, height, real(Build.nanosBetween(from, to)));
    }

    Line before(Expression time) {
      return new Line(from, start, time, at(time));
    }

    Line after(Expression time) {
      return new Line(time, at(time), to, end);
    }

    private Expression at(Expression time) {
      return Filling.between(
          start, end, Build.nanosBetween(from, time), Build.nanosBetween(from, to));
    }
  }
}
