package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.PartnerMemos;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Samples;
import org.jspecify.annotations.Nullable;

/**
 * One window of one series, or some of its rows. Fields are read on demand. All that it returns
 * shares arrays that the next window fills again, so callers copy what they keep.
 */
final class WindowRows implements Rows {
  private final SeriesCollector collector;
  private final SeriesMerger series;
  private final int @Nullable [] chosen;
  private final int size;
  private @Nullable Vector @Nullable [] vectors;
  private @Nullable Samples times;

  WindowRows(SeriesCollector collector, SeriesMerger series) {
    this(collector, series, null, series.rowTimes().size);
  }

  private WindowRows(
      SeriesCollector collector, SeriesMerger series, int @Nullable [] chosen, int size) {
    this.collector = collector;
    this.series = series;
    this.chosen = chosen;
    this.size = size;
  }

  /** Returns so many listed rows of the whole window, which must not be used after that. */
  WindowRows only(int[] rows, int count) {
    return count == size ? this : new WindowRows(collector, series, rows, count);
  }

  @Override
  public int size() {
    return size;
  }

  /** Returns a field over the whole window. */
  FieldRows field(int field) {
    return collector.read(series, field);
  }

  Samples times() {
    if (times == null) {
      times = chosen == null ? series.rowTimes() : collector.chosenTimes;
      if (chosen != null) {
        times.reserve(size);
        times.size = size;
        FieldRows.gather(series.rowTimes().times, chosen, size, times.times);
      }
    }
    return times;
  }

  /** Returns a field's samples in these rows, or null if it takes a vector to find them. */
  @Nullable Samples samples(int field, Samples spareNumbers) {
    FieldRows all = field(field);
    if (chosen == null) {
      return all.samples;
    } else if (all.samples.holds == Samples.Holds.TEXTS) {
      return null;
    }
    all.samplesOf(chosen, size, spareNumbers);
    return spareNumbers;
  }

  @Override
  public Vector column(int id) {
    if (id == collector.columns.timeId()) {
      return new Vector.Longs(times().times, null, size);
    }
    int field = collector.columns.fieldOf(id);
    if (field < 0) {
      return tag(id, size);
    }
    if (vectors == null) {
      vectors = new Vector[collector.columns.fields.length];
    }
    Vector vector = vectors[field];
    if (vector == null) {
      vector = field(field).vector(chosen, size);
      vectors[field] = vector;
    }
    return vector;
  }

  @Override
  public PartnerMemos partnerMemos() {
    return collector.partnerMemos();
  }

  private Vector tag(int id, int count) {
    String value = collector.tags.column(id).values()[0];
    return new Expression.Constant(ValueType.TEXT, null, value).repeat(count);
  }

  @Override
  public Rows subset(int[] rows) {
    ScanColumns columns = collector.columns;
    return rows.length == size
        ? this
        : Rows.of(
            rows.length,
            id ->
                id != columns.timeId() && columns.fieldOf(id) < 0
                    ? tag(id, rows.length)
                    : column(id).take(rows));
  }
}
