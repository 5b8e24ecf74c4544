package io.tallow.model.scan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.Arrays;

/**
 * Gives some series a row for every bucket, and makes columns for those rows from their groups'.
 */
public final class FilledBuckets {
  private final Vector.Longs groupTimes;

  /** For each row: its group, or the number of groups for a gap. */
  private final int[] sources;

  /** For each row: the first group of its series. */
  private final int[] series;

  private final long[] times;
  private int size;

  /**
   * Lays out the rows.
   *
   * @param groupTimes the groups' buckets, series by series and ascending in each
   * @param starts the first group of each series
   */
  public FilledBuckets(Vector.Longs groupTimes, int[] starts, long[] buckets) {
    this.groupTimes = groupTimes;
    int most = starts.length * buckets.length + groupTimes.size();
    sources = new int[most];
    series = new int[most];
    times = new long[most];
    for (int i = 0; i < starts.length; i++) {
      addSeries(starts[i], i + 1 < starts.length ? starts[i + 1] : groupTimes.size(), buckets);
    }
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
      sources[size] = present ? group++ : groupTimes.size();
      series[size] = from;
      times[size++] = time;
    }
  }

  public Vector buckets() {
    return new Vector.Longs(times, null, size);
  }

  /** A column that has one value for each series. */
  public Vector ofSeries(Vector column) {
    return column.take(Arrays.copyOf(series, size));
  }

  /** Any other column, with null in the gaps. */
  public Vector withGaps(Vector column, ValueType type) {
    VectorBuilder withGap = new VectorBuilder(type, column.size() + 1);
    withGap.addAll(column);
    withGap.addNull();
    return withGap.build().take(Arrays.copyOf(sources, size));
  }

  /** Replaces each null of a column {@link #withGaps} by the value before it. */
  public Vector carryForward(Vector values) {
    return values.take(nearestKnown(values, 1));
  }

  /** For each row, the last row of its series with a value when walking in the direction. */
  private int[] nearestKnown(Vector values, int direction) {
    int[] nearest = new int[values.size()];
    int first = direction > 0 ? 0 : nearest.length - 1;
    for (int row = first; row >= 0 && row < nearest.length; row += direction) {
      boolean inherits =
          values.isNull(row) && row != first && series[row] == series[row - direction];
      nearest[row] = inherits ? nearest[row - direction] : row;
    }
    return nearest;
  }

  /** Replaces each null of a column {@link #withGaps} by a line between its neighbours. */
  public Vector interpolate(Vector.Doubles values) {
    int[] before = nearestKnown(values, 1);
    int[] after = nearestKnown(values, -1);
    VectorBuilder filled = new VectorBuilder(ValueType.DOUBLE, values.size());
    for (int row = 0; row < values.size(); row++) {
      if (before[row] == after[row] || values.isNull(before[row]) || values.isNull(after[row])) {
        filled.add(values, row);
      } else {
        long start = times[before[row]];
        double share = Span.distance(start, times[row]) / Span.distance(start, times[after[row]]);
        double low = values.values()[before[row]];
        filled.addDouble(low + share * (values.values()[after[row]] - low));
      }
    }
    return filled.build();
  }
}
