package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Runs;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan.RowOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some series, one series after another, on their way through {@link SeriesStep}s. A
 * column is made only when a step reads it.
 */
public final class SeriesBatch implements Rows {

  /** The arrays of partitions and frames, or a column and its copies. */
  private static final long BYTES_PER_VALUE = 24;

  private final Runs series;
  private final IntFunction<Vector> source;
  private final @Nullable Vector[] columns;

  public SeriesBatch(Runs series, int width, IntFunction<Vector> source) {
    this.series = series;
    this.source = source;
    columns = new Vector[width];
  }

  /** Brings together the rows that agree in some keys. */
  static SeriesBatch gather(int size, List<Vector> columns, List<Expression> keys) {
    SeriesBatch all = new SeriesBatch(Runs.whole(size), columns.size(), columns::get);
    KeyTable table = new KeyTable(keys);
    int[] seriesOfRow =
        table.numbersOf(
            keys.stream().map(key -> Evaluator.evaluate(key, all)).toArray(Vector[]::new), size);
    return all.bySeries(IntStream.range(0, size).toArray(), seriesOfRow, table.size());
  }

  @Override
  public int size() {
    return series.rows();
  }

  @Override
  public Vector column(int id) {
    Vector column = columns[id];
    if (column == null) {
      column = source.apply(id);
      columns[id] = column;
    }
    return column;
  }

  SeriesBatch after(SeriesStep step) {
    Scratch.charge(BYTES_PER_VALUE * size());
    return switch (step) {
      case SeriesStep.Filter filter -> subset(Evaluator.select(filter.condition(), this));
      case SeriesStep.Window window -> with(window);
      case SeriesStep.Best best -> only(best);
      case SeriesStep.Group group -> grouped(group.groups());
    };
  }

  @Override
  public SeriesBatch subset(int[] rows) {
    if (rows.length == size()) {
      return this;
    }
    IntArrayList starts = IntArrayList.of(0);
    for (int start : series.starts()) {
      int found = Arrays.binarySearch(rows, start);
      int kept = found < 0 ? ~found : found;
      if (kept > starts.topInt()) {
        starts.add(kept);
      }
    }
    return take(rows, new Runs(starts.toIntArray()));
  }

  private SeriesBatch take(int[] rows, Runs newSeries) {
    return new SeriesBatch(newSeries, columns.length, id -> column(id).take(rows));
  }

  private SeriesBatch with(SeriesStep.Window window) {
    List<RowOrder> partition = new ArrayList<>();
    window.partition().forEach(key -> partition.add(new RowOrder(key, false, false)));
    SeriesBatch sorted = this;
    Partitions partitions = Partitions.ifSorted(this, series, partition, window.order());
    if (partitions == null) {
      // Rows come in the order of time, so this is all that the newest first needs.
      sorted = reversed();
      partitions = Partitions.ifSorted(sorted, series, partition, window.order());
    }
    if (partitions == null) {
      sorted = sortedBy(Stream.concat(partition.stream(), window.order().stream()).toList());
      partitions = requireNonNull(Partitions.ifSorted(sorted, series, partition, window.order()));
    }
    List<Vector> added = new ArrayList<>();
    for (WindowFunction function : window.functions()) {
      Scratch.charge(BYTES_PER_VALUE * size());
      added.add(new WindowFunctions(partitions).compute(function));
    }
    return sorted.withColumns(added);
  }

  private SeriesBatch withColumns(List<Vector> added) {
    int width = columns.length;
    return new SeriesBatch(
        series, width + added.size(), id -> id < width ? column(id) : added.get(id - width));
  }

  private SeriesBatch reversed() {
    int[] starts = series.starts();
    int[] order = new int[size()];
    for (int each = 0; each < series.count(); each++) {
      for (int row = starts[each], other = starts[each + 1]; row < starts[each + 1]; row++) {
        order[row] = --other;
      }
    }
    return take(order, series);
  }

  private SeriesBatch sortedBy(List<RowOrder> keys) {
    return bySeries(
        requireNonNull(new RowSorter(this, keys).sorted(size())), series.numbers(), series.count());
  }

  /** Sorts by series. The rows of each stay in the given order. */
  private SeriesBatch bySeries(int[] order, int[] seriesOfRow, int count) {
    int[] starts = new int[count + 1];
    for (int number : seriesOfRow) {
      starts[number + 1]++;
    }
    for (int number = 0; number < count; number++) {
      starts[number + 1] += starts[number];
    }
    int[] places = starts.clone();
    int[] sorted = new int[order.length];
    for (int row : order) {
      sorted[places[seriesOfRow[row]]++] = row;
    }
    return take(sorted, new Runs(starts));
  }

  private SeriesBatch only(SeriesStep.Best best) {
    RowSorter sorter = new RowSorter(this, best.order());
    IntArrayList kept = new IntArrayList();
    for (int each = 0; each < series.count(); each++) {
      int end = series.starts()[each + 1];
      kept.addElements(kept.size(), sorter.best(series.starts()[each], end, best.count()));
      if (best.keepsTies()) {
        sorter.addTies(kept.topInt(), end, kept);
      }
    }
    int[] rows = kept.toIntArray();
    Arrays.sort(rows);
    return subset(rows);
  }

  private SeriesBatch grouped(ScanPlan.Groups plan) {
    Aggregator aggregator = new Aggregator(plan, Aggregator.NO_TIME);
    int[] groupOfRow = aggregator.addAndNumber(this);
    ScanResult.Page groups = aggregator.finish();
    int[] starts = new int[series.count() + 1];
    Arrays.setAll(
        starts, each -> each < series.count() ? groupOfRow[series.starts()[each]] : groups.size());
    return new SeriesBatch(new Runs(starts), groups.columns().size(), groups.columns()::get);
  }
}
