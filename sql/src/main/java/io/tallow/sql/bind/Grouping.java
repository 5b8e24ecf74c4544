package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Source;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates and gap filling of one query.
 *
 * <p>While its clauses are bound, each aggregate or filled value stands in as a column with a
 * negative id. {@link #over} then rewrites the clauses in terms of the groups.
 */
final class Grouping {
  private static final int FIRST_FILLED_ID = Integer.MIN_VALUE;
  private static final int MOST_AGGREGATES = 8192;

  /**
   * A call of time_bucket_gapfill.
   *
   * @param stated its own bounds, or null if WHERE gives them
   */
  record GapFill(
      Expression key,
      Expression time,
      Expression bucketOfTime,
      long step,
      @Nullable TimeRange stated) {}

  private record Filled(Plan.Fill fill, Expression value) {}

  private final Relation input;
  private final List<Expression> keys = new ArrayList<>();
  private final Map<Reduction, Integer> reductions = new LinkedHashMap<>();
  private final List<Filled> filled = new ArrayList<>();
  private @Nullable GapFill gapFill;

  Grouping(Relation input) {
    this.input = input;
  }

  /** Whether any clause has used an aggregate or gap filling. */
  boolean isUsed() {
    return !reductions.isEmpty() || !filled.isEmpty() || gapFill != null;
  }

  Expression reduced(Reduction reduction) {
    if (reductions.size() == MOST_AGGREGATES) {
      throw Errors.pastLimit("a query can have at most " + MOST_AGGREGATES + " aggregates");
    }
    int index = reductions.computeIfAbsent(reduction, _ -> reductions.size());
    return new Expression.Column(-1 - index, reduction.type());
  }

  Expression filled(Plan.Fill fill, Expression value) {
    refuseFilled(value, "another locf() or interpolate()");
    Filled wanted = new Filled(fill, value);
    if (!filled.contains(wanted)) {
      filled.add(wanted);
    }
    return new Expression.Column(FIRST_FILLED_ID + filled.indexOf(wanted), value.type());
  }

  void fillGaps(GapFill call) {
    if (gapFill != null && !gapFill.equals(call)) {
      throw Errors.unsupported("more than one time_bucket_gapfill() in a query");
    }
    gapFill = call;
  }

  void addKey(Expression written) {
    if (written.columnIds().stream().anyMatch(id -> id < 0)) {
      throw error("aggregate functions are not allowed in GROUP BY");
    }
    Expression key = Calendar.asKey(written);
    if (!keys.contains(key)) {
      keys.add(key);
    }
  }

  /** The groups that pass HAVING: keys, then aggregates, then filled values. */
  Source plan(Planner planner, Source rows, @Nullable Expression having) {
    Plan groups = planner.group(rows, keys, List.copyOf(reductions.keySet()));
    Source source = Source.of(groups);
    if (having != null) {
      refuseFilled(having, "HAVING");
      source = source.where(over(having));
    }
    if (gapFill == null) {
      if (!filled.isEmpty()) {
        throw error("locf() and interpolate() need time_bucket_gapfill() in GROUP BY");
      }
      return source;
    }
    int bucket = keys.indexOf(gapFill.key());
    if (bucket < 0) {
      throw error("time_bucket_gapfill() must be one of the GROUP BY expressions");
    }
    List<Expression> columns = Planner.columnsOf(groups);
    Map<Integer, Plan.Fill> fills = new HashMap<>();
    for (Filled each : filled) {
      fills.put(columns.size(), each.fill());
      columns.add(over(each.value()));
    }
    List<Plan.SortKey> series =
        IntStream.range(0, keys.size())
            .filter(key -> key != bucket)
            .mapToObj(key -> Plan.SortKey.ascending(key, keys.get(key).type()))
            .toList();
    var range = new Plan.BucketRange(gapFill.bucketOfTime(), gapFill.step(), bounds(gapFill, rows));
    return Source.of(
        new Plan.FillGaps(planner.project(source, columns), range, bucket, series, fills));
  }

  /** Rewrites an expression over the input as one over the groups. */
  Expression over(Expression expression) {
    int key = expression instanceof Expression.Constant ? -1 : keys.indexOf(expression);
    if (key >= 0) {
      return new Expression.Column(key, expression.type());
    }
    if (!(expression instanceof Expression.Column column)) {
      return expression.mapChildren(this::over);
    }
    if (column.id() >= 0) {
      throw error(
          nameOf(column)
              + " must appear in the GROUP BY clause or be used in an aggregate function");
    }
    int index =
        isFilled(column.id())
            ? reductions.size() + (column.id() - FIRST_FILLED_ID)
            : -1 - column.id();
    return new Expression.Column(keys.size() + index, column.type());
  }

  private static TimeRange bounds(GapFill call, Source rows) {
    if (call.stated() != null) {
      return call.stated();
    }
    TimeRange range = TimeRange.ALL;
    for (Expression condition : rows.conditions()) {
      TimeRange stated = TimeRange.statedBy(condition, call.time());
      range = stated == null ? range : range.intersect(stated);
    }
    if (range.first() == Long.MIN_VALUE || range.last() == Long.MAX_VALUE) {
      throw Errors.invalid(
          "time_bucket_gapfill() needs a start and a finish, in WHERE or as its last arguments");
    }
    return range;
  }

  private String nameOf(Expression.Column column) {
    return input.columns().stream()
        .filter(named -> named.value().columnIds().contains(column.id()))
        .map(named -> "column \"" + named.name() + "\"")
        .findFirst()
        .orElse("a column");
  }

  private static boolean isFilled(int id) {
    return id < -MOST_AGGREGATES;
  }

  private static void refuseFilled(Expression expression, String place) {
    if (expression.columnIds().stream().anyMatch(Grouping::isFilled)) {
      throw Errors.unsupported("locf() or interpolate() in " + place);
    }
  }

  private static TallowException error(String message) {
    return new TallowException(ErrorCode.GROUPING_ERROR, message);
  }
}
