package io.tallow.sql.run;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Span;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.TimeRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Gives every series a row for every bucket, and fills the columns that ask for it. */
final class GapFiller {
  private final Page groups;
  private final Vector.Longs groupTimes;

  /** For each output row: its group, or {@code groups.size()} for a gap. */
  private final IntArrayList sources = new IntArrayList();

  /** For each output row: the first group of its series. */
  private final IntArrayList series = new IntArrayList();

  private final LongArrayList times = new LongArrayList();

  private GapFiller(Page groups, int bucketColumn) {
    this.groups = groups;
    this.groupTimes = (Vector.Longs) groups.column(bucketColumn);
  }

  static Page fill(Execution execution, Plan.FillGaps plan, Page input) {
    List<Plan.SortKey> order = new ArrayList<>(plan.seriesKeys());
    order.add(Plan.SortKey.ascending(plan.bucket(), ValueType.TIMESTAMP));
    Page groups = Sorter.sort(input, order, input.size());
    int[] starts =
        plan.seriesKeys().isEmpty() ? new int[] {0} : Sorter.runStarts(groups, plan.seriesKeys());
    long[] buckets = buckets(execution, plan.range());
    execution.hold((long) starts.length * buckets.length * groups.columns().size());

    GapFiller filler = new GapFiller(groups, plan.bucket());
    for (int i = 0; i < starts.length; i++) {
      filler.addSeries(starts[i], i + 1 < starts.length ? starts[i + 1] : groups.size(), buckets);
    }
    List<Vector> columns = new ArrayList<>();
    for (ValueType type : plan.types()) {
      columns.add(filler.column(plan, columns.size(), type));
    }
    return new Page(columns, filler.times.size(), true);
  }

  /** No series gets more rows for its gaps than this. */
  static int mostBuckets(Plan.FillGaps plan) {
    TimeRange times = plan.range().times();
    return times.first() > times.last()
        ? 0
        : (int) (Span.distance(times.first(), times.last()) / plan.range().step() + 2);
  }

  /** Buckets follow the calendar, so they are found by trying times a safe step apart. */
  private static long[] buckets(Execution execution, Plan.BucketRange range) {
    TimeRange times = range.times();
    if (times.first() > times.last()) {
      return new long[0];
    }
    long steps = Long.divideUnsigned(times.last() - times.first(), range.step());
    execution.hold(steps < 0 ? Long.MAX_VALUE : steps);
    long[] probes = new long[(int) steps + 2];
    Arrays.setAll(probes, i -> i > steps ? times.last() : times.first() + i * range.step());
    Rows rows = Rows.of(probes.length, List.of(new Vector.Longs(probes, null, probes.length)));
    long[] starts = ((Vector.Longs) Evaluator.evaluate(range.bucketOfTime(), rows)).values();
    Arrays.sort(starts);
    return IntStream.range(0, starts.length)
        .filter(i -> i == 0 || starts[i] != starts[i - 1])
        .mapToLong(i -> starts[i])
        .toArray();
  }

  private void addSeries(int from, int end, long[] buckets) {
    // A group without a time comes last. It shows only that its series exists.
    int to = end > from && groupTimes.isNull(end - 1) ? end - 1 : end;
    int group = from;
    int bucket = 0;
    while (group < to || bucket < buckets.length) {
      boolean present =
          group < to && (bucket == buckets.length || groupTimes.values()[group] <= buckets[bucket]);
      long time = present ? groupTimes.values()[group] : buckets[bucket];
      if (bucket < buckets.length && buckets[bucket] == time) {
        bucket++;
      }
      sources.add(present ? group++ : groups.size());
      series.add(from);
      times.add(time);
    }
  }

  private Vector column(Plan.FillGaps plan, int column, ValueType type) {
    if (column == plan.bucket()) {
      return new Vector.Longs(times.toLongArray(), null, times.size());
    }
    if (plan.seriesKeys().stream().anyMatch(key -> key.column() == column)) {
      return groups.column(column).take(series.toIntArray());
    }
    VectorBuilder withGap = new VectorBuilder(type, groups.size() + 1);
    withGap.addAll(groups.column(column));
    withGap.addNull();
    Vector values = withGap.build().take(sources.toIntArray());
    return switch (plan.fills().get(column)) {
      case null -> values;
      case PREVIOUS -> values.take(nearestKnown(values, 1));
      case LINEAR -> interpolate((Vector.Doubles) values);
    };
  }

  /** For each row, the last row of its series with a value when walking in the direction. */
  private int[] nearestKnown(Vector values, int direction) {
    int[] nearest = new int[values.size()];
    int first = direction > 0 ? 0 : nearest.length - 1;
    for (int row = first; row >= 0 && row < nearest.length; row += direction) {
      boolean inherits =
          values.isNull(row)
              && row != first
              && series.getInt(row) == series.getInt(row - direction);
      nearest[row] = inherits ? nearest[row - direction] : row;
    }
    return nearest;
  }

  private Vector interpolate(Vector.Doubles values) {
    int[] before = nearestKnown(values, 1);
    int[] after = nearestKnown(values, -1);
    VectorBuilder filled = new VectorBuilder(ValueType.DOUBLE, values.size());
    for (int row = 0; row < values.size(); row++) {
      if (before[row] == after[row] || values.isNull(before[row]) || values.isNull(after[row])) {
        filled.add(values, row);
      } else {
        long start = times.getLong(before[row]);
        double share =
            Span.distance(start, times.getLong(row))
                / Span.distance(start, times.getLong(after[row]));
        double low = values.values()[before[row]];
        filled.addDouble(low + share * (values.values()[after[row]] - low));
      }
    }
    return filled.build();
  }
}
