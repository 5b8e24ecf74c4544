package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the first rows in an order, up to a limit, without sorting them. */
final class TopRowsCollector extends SeriesCollector {

  private final ScanPlan.RawRows plan;
  private final ScanPlan.RowOrder order;
  private final boolean byTime;
  private final int limit;
  private RowBuffer candidates;
  private VectorBuilder candidateKeys;

  /** Once there are enough rows, the key of the last of them. Only rows before it can matter. */
  private @Nullable Vector keyToBeat;

  TopRowsCollector(
      ScanColumns columns,
      ScanLimits.Account account,
      ScanPlan.RawRows plan,
      ScanPlan.RowOrder order) {
    super(columns, account);
    this.plan = plan;
    this.order = order;
    byTime = columns.isTime(order.key());
    limit = (int) plan.limit();
    candidates = new RowBuffer(plan.columns());
    candidateKeys = new VectorBuilder(order.key().type(), 0);
  }

  @Override
  boolean addSeries(SeriesMerger series) {
    if (byTime && keyToBeat instanceof Vector.Longs times) {
      long time = times.values()[0];
      series.restrictTo(
          order.descending() ? time : Long.MIN_VALUE,
          order.descending() ? series.selection().maxTime() : time,
          SeriesMerger.Sources.ALL);
    }
    while (series.nextWindow()) {
      add(window(series).filtered());
    }
    return true;
  }

  private void add(Rows rows) {
    Vector keys = Evaluator.evaluate(order.key(), rows);
    // A window is in order of time, so by time its best rows are at one end.
    int count = byTime ? Math.min(limit, rows.size()) : rows.size();
    int from = order.descending() ? rows.size() - count : 0;
    IntArrayList better = new IntArrayList();
    for (int row = from; row < from + count; row++) {
      if (keyToBeat == null || compare(keys, row, keyToBeat, 0) < 0) {
        better.add(row);
      }
    }
    if (!better.isEmpty()) {
      keep(rows, keys, better.toIntArray());
    }
    if (candidates.size() >= (keyToBeat == null ? limit : 2 * limit)) {
      cutToLimit();
    }
    account();
  }

  private void keep(Rows rows, Vector keys, int[] chosen) {
    candidates.add(rows.subset(chosen));
    candidateKeys.addAll(keys.take(chosen));
  }

  private int compare(Vector left, int leftRow, Vector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      int nullsLast = Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
      return order.nullsFirst() ? -nullsLast : nullsLast;
    }
    ValueType type = order.key().type();
    return order.descending()
        ? ValueOrder.compare(type, right, rightRow, left, leftRow)
        : ValueOrder.compare(type, left, leftRow, right, rightRow);
  }

  private void cutToLimit() {
    Rows rows = candidates.rows();
    Vector keys = candidateKeys.build();
    int[] sorted = IntStream.range(0, rows.size()).toArray();
    IntArrays.stableSort(sorted, (one, other) -> compare(keys, one, keys, other));
    keyToBeat = keys.take(new int[] {sorted[limit - 1]});
    int[] winners = Arrays.copyOf(sorted, limit);
    Arrays.sort(winners);
    candidates = new RowBuffer(plan.columns());
    candidateKeys = new VectorBuilder(order.key().type(), limit);
    keep(rows, keys, winners);
  }

  @Override
  long heapBytes() {
    return candidates.bytes();
  }

  @Override
  ScanResult finish(List<Slice> unvisited, ScanStatistics statistics) {
    return candidates.toPage(List.of(), statistics);
  }
}
