package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last row of each series before a time, or its first row after one, among the rows that
 * pass a plan's filters.
 *
 * <p>It first reads the last values, which cost little at any age. They say which series exist, and
 * are the answer for those that have ended. It then reads ever longer stretches of time, for only
 * the series that still lack a row.
 */
public final class NearestRows {
  private static final double FIRST_STRETCH_NANOS = 15e9;
  private static final int GROWTH = 16;

  private final ScanPlan plan;
  private final boolean before;
  private final long edge;
  private final long farthest;
  private final Function<ScanPlan, CompletableFuture<ScanResult>> scanner;
  private final Expression.Column time;
  private final List<Expression> tags = new ArrayList<>();
  private final List<Expression.Column> fields;
  private final List<Expression> columns = new ArrayList<>();
  private final List<VectorBuilder> found = new ArrayList<>();
  private final Set<List<@Nullable String>> missing = new LinkedHashSet<>();
  private int seriesCount;

  /**
   * Makes a search.
   *
   * @param fields those to give, among which must be all that the plan's row filter reads
   * @param edge the rows lie before or after this time, and not at it
   * @param reach rows that lie beyond this time are not looked for
   */
  public NearestRows(
      ScanPlan plan,
      List<Expression.Column> fields,
      boolean before,
      long edge,
      long reach,
      Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    this.plan = plan;
    this.fields = fields;
    this.before = before;
    this.edge = edge;
    farthest = before ? Math.max(reach, plan.minTime()) : Math.min(reach, plan.maxTime());
    this.scanner = scanner;
    time = new Expression.Column(plan.table().timeColumnId(), ValueType.TIMESTAMP);
    plan.table().tagIds().forEach(id -> tags.add(new Expression.Column(id, ValueType.TEXT)));
    columns.addAll(tags);
    columns.add(time);
    columns.addAll(fields);
    columns.forEach(column -> found.add(new VectorBuilder(column.type(), 8)));
  }

  /** Gives the tags, the time and then the fields. */
  public CompletableFuture<List<Vector>> find() {
    CompletableFuture<?> search =
        isFarthest(edge)
            ? completedFuture(found)
            : scanner
                .apply(plan.withRowFilter(null).giving(ends(true)))
                .thenCompose(last -> {
                  noteSeries(last);
                  return widen(edge, FIRST_STRETCH_NANOS);
                });
    return search.thenApply(_ -> found.stream().map(VectorBuilder::build).toList());
  }

  static List<@Nullable String> tagsAt(List<Vector> columns, int tagCount, int row) {
    @Nullable String[] values = new String[tagCount];
    for (int tag = 0; tag < tagCount; tag++) {
      values[tag] = ((Vector.Texts) columns.get(tag)).values()[row];
    }
    return Arrays.asList(values);
  }

  private ScanPlan.Groups ends(boolean last) {
    List<Aggregate> aggregates = new ArrayList<>();
    aggregates.add(
        new Aggregate(last ? Aggregate.Function.MAX : Aggregate.Function.MIN, time, null));
    Aggregate.Function end = last ? Aggregate.Function.LAST : Aggregate.Function.FIRST;
    fields.forEach(field -> aggregates.add(new Aggregate(end, field, time)));
    // FIRST and LAST skip nulls, so whether the row itself has one is asked apart.
    for (Expression field : fields) {
      aggregates.add(
          new Aggregate(
              end, Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, field), time));
    }
    return new ScanPlan.Groups(tags, aggregates, Integer.MAX_VALUE);
  }

  private void noteSeries(ScanResult lastValues) {
    ScanResult.Page series = ScanResults.finish(plan.giving(ends(true)), List.of(lastValues));
    Vector.Longs lastTimes = (Vector.Longs) series.columns().get(tags.size());
    ScanResult.Partial states =
        lastValues instanceof ScanResult.Partial partial && needsAField() ? partial : null;
    List<Integer> ended = new ArrayList<>();
    seriesCount = series.size();
    long[] latest = Arrays.copyOf(lastTimes.values(), seriesCount);
    for (int row = 0; row < seriesCount; row++) {
      LongSummaryStatistics times = states == null ? null : timesOfLastValues(states, row);
      if (lastTimes.isNull(row) || (times != null && times.getCount() == 0)) {
        continue;
      }
      latest[row] = times == null ? latest[row] : times.getMax();
      if (before && latest[row] < farthest) {
        continue;
      }
      if (before && latest[row] < edge && times != null && times.getMin() == times.getMax()) {
        ended.add(row);
      } else if (before || latest[row] > edge) {
        missing.add(tagsAt(series.columns(), tags.size(), row));
      }
    }
    List<Vector> rows = new ArrayList<>(series.columns().subList(0, columns.size()));
    rows.set(tags.size(), new Vector.Longs(latest, null, seriesCount));
    rows.replaceAll(column -> column.take(ended.stream().mapToInt(row -> row).toArray()));
    noteEnded(rows, ended.size());
  }

  private LongSummaryStatistics timesOfLastValues(ScanResult.Partial series, int row) {
    LongSummaryStatistics times = new LongSummaryStatistics();
    for (int field = 1; field <= fields.size(); field++) {
      ChoiceAccumulator.timeOf(series.states().get(field), row).ifPresent(times);
    }
    return times;
  }

  /** Takes the last rows that have any of the fields. */
  private void noteEnded(List<Vector> rows, int count) {
    Map<Integer, Vector> byId = new HashMap<>();
    columns.forEach(column -> byId.put(((Expression.Column) column).id(), rows.get(byId.size())));
    Expression filter = Objects.requireNonNullElse(plan.rowFilter(), Expression.Constant.TRUE);
    int[] passing = Evaluator.select(filter, Rows.of(count, id -> requireNonNull(byId.get(id))));
    for (int row = 0; row < count; row++) {
      if (Arrays.binarySearch(passing, row) >= 0) {
        keep(rows, row);
      } else {
        missing.add(tagsAt(rows, tags.size(), row));
      }
    }
  }

  /** Whether the filter is sure to refuse a row that has none of the fields. */
  private boolean needsAField() {
    Expression filter = plan.rowFilter();
    if (filter == null) {
      return false;
    }
    Expression ofEmptyRow = withoutFields(filter);
    try {
      return ofEmptyRow.columnIds().isEmpty()
          && !Evaluator.fold(ofEmptyRow).equals(Expression.Constant.TRUE);
    } catch (TallowException _) {
      return false;
    }
  }

  private Expression withoutFields(Expression expression) {
    return expression instanceof Expression.Column column && fields.contains(column)
        ? Expression.Constant.nullOf(column.type())
        : expression.mapChildren(this::withoutFields);
  }

  private boolean isFarthest(long reached) {
    return before ? reached <= farthest : reached >= farthest;
  }

  private CompletableFuture<?> widen(long reached, double nanos) {
    if (missing.isEmpty() || isFarthest(reached)) {
      return completedFuture(found);
    }
    // The cast of a double stops at the ends of a long.
    long far = (long) ((double) reached + (before ? -nanos : nanos));
    ScanPlan stretch =
        ofMissingSeries()
            .within(
                Math.max(plan.minTime(), before ? Math.max(far, farthest) : reached + 1),
                Math.min(plan.maxTime(), before ? reached - 1 : Math.min(far, farthest)))
            .giving(ends(before));
    return scanner
        .apply(stretch)
        .thenCompose(result -> {
          ScanResult.Page rows = ScanResults.finish(stretch, List.of(result));
          for (int row = 0; row < rows.size(); row++) {
            if (!rows.columns().get(tags.size()).isNull(row)
                && missing.remove(tagsAt(rows.columns(), tags.size(), row))) {
              keep(rows.columns(), row);
            }
          }
          return widen(far, nanos * GROWTH);
        });
  }

  private void keep(List<Vector> rows, int row) {
    for (int column = 0; column < found.size(); column++) {
      int test = column + fields.size();
      if (column > tags.size()
          && test < rows.size()
          && ((Vector.Longs) rows.get(test)).values()[row] != 0) {
        found.get(column).addNull();
      } else {
        found.get(column).add(rows.get(column), row);
      }
    }
  }

  /** It may let other series through too, whose tags each occur among the missing ones. */
  private ScanPlan ofMissingSeries() {
    if (2 * missing.size() > seriesCount) {
      return plan;
    }
    List<ScanPlan.TagFilter> filters = new ArrayList<>(plan.tagFilters());
    for (int tag = 0; tag < tags.size(); tag++) {
      Set<String> values = new LinkedHashSet<>();
      boolean hasNull = false;
      for (List<@Nullable String> series : missing) {
        String value = series.get(tag);
        hasNull |= value == null;
        values.add(value == null ? "" : value);
      }
      if (!hasNull) {
        int id = plan.table().tagIds().get(tag);
        filters.removeIf(filter -> filter.columnId() == id);
        filters.add(new ScanPlan.TagFilter(id, List.copyOf(values)));
      }
    }
    return plan.ofSeries(filters, plan.seriesFilter());
  }
}
