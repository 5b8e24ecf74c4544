package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.PartnerMemos;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Samples;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One window of one series as rows with nulls, for expressions. Columns are read on demand. */
final class WindowRows implements Rows {
  private final ScanColumns columns;
  private final SeriesMerger series;
  private final SeriesTags tags;
  private final SeriesCollector collector;
  private final @Nullable Vector[] fields;

  WindowRows(SeriesCollector collector, SeriesMerger series) {
    this.collector = collector;
    this.series = series;
    columns = collector.columns;
    tags = collector.tags;
    fields = new Vector[collector.buffers.length];
  }

  @Override
  public int size() {
    return series.rowTimes().size;
  }

  /** Vectors share arrays that the next window fills again, so callers copy what they keep. */
  @Override
  public Vector column(int id) {
    if (id == columns.timeId()) {
      return new Vector.Longs(series.rowTimes().times, null, size());
    }
    int field = columns.fieldOf(id);
    if (field < 0) {
      return tag(id, size());
    }
    Vector vector = fields[field];
    if (vector == null) {
      vector = aligned(collector.read(series, field), field);
      fields[field] = vector;
    }
    return vector;
  }

  @Override
  public PartnerMemos partnerMemos() {
    return collector.partnerMemos();
  }

  private Vector tag(int id, int count) {
    return new Expression.Constant(ValueType.TEXT, null, tags.column(id).values()[0]).repeat(count);
  }

  @Override
  public Rows subset(int[] rows) {
    return rows.length == size()
        ? this
        : Rows.of(
            rows.length,
            id ->
                id != columns.timeId() && columns.fieldOf(id) < 0
                    ? tag(id, rows.length)
                    : column(id).take(rows));
  }

  /** Returns the rows that pass the plan's row filter. */
  Rows filtered() {
    Expression filter = columns.plan.rowFilter();
    return filter == null ? this : Evaluator.filter(filter, this);
  }

  private Vector aligned(Samples samples, int field) {
    ValueType type = columns.typeOf(field);
    Vector present = collector.vectorOf(field);
    int size = size();
    if (samples.size == size) {
      return present;
    }
    long[] rowTimes = series.rowTimes().times;
    if (samples.size == 0) {
      return Expression.Constant.nullOf(type).repeat(size);
    }
    // A field is mostly missing from only a few rows, or for long, so whole stretches are copied.

    VectorBuilder all = new VectorBuilder(type, size);
    for (int next = 0; all.size() < size; ) {
      int row = all.size();
      if (next == samples.size || rowTimes[row] != samples.times[next]) {
        all.addNull();
      } else {
        int left = samples.size - next;
        int same = Arrays.mismatch(rowTimes, row, row + left, samples.times, next, samples.size);
        all.addRange(present, next, same < 0 ? left : same);
        next += same < 0 ? left : same;
      }
    }
    return all.build();
  }
}
