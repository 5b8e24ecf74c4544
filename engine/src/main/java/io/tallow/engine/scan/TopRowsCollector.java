package io.tallow.engine.scan;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.TextSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the first rows in an order, up to a limit, without sorting them. */
final class TopRowsCollector extends SeriesCollector {

  private final ScanPlan.RawRows plan;
  private final List<ScanPlan.RowOrder> order;

  /** See {@link ScanColumns#stepOf}. */
  private final long step;

  private final boolean descending;
  private final int limit;
  private RowBuffer candidates;
  private long keyBytes;
  private final VectorBuilder[] candidateKeys;

  /** Once there are enough rows, the keys of the last of them. Only rows before it can matter. */
  private Vector @Nullable [] keysToBeat;

  TopRowsCollector(ScanColumns columns, Reservation memory, ScanPlan.RawRows plan) {
    super(columns, memory);
    this.plan = plan;
    order = plan.order();
    step = columns.stepOf(order.getFirst().key());
    descending = order.getFirst().descending();
    limit = (int) plan.limit();
    candidates = new RowBuffer(plan.columns());
    candidateKeys = new VectorBuilder[order.size()];
    Arrays.setAll(candidateKeys, this::newKeys);
  }

  private VectorBuilder newKeys(int key) {
    return new VectorBuilder(order.get(key).key().type(), 0);
  }

  private Vector[] forEachKey(IntFunction<Vector> values) {
    Vector[] keys = new Vector[order.size()];
    Arrays.setAll(keys, values);
    return keys;
  }

  @Override
  boolean wants(Selection selection) {
    return selection.maxTime() >= earliestWanted() && selection.minTime() <= latestWanted();
  }

  @Override
  boolean startSeries(SeriesMerger series) {
    series.restrictTo(earliestWanted(), Math.min(latestWanted(), series.selection().maxTime()));
    return true;
  }

  private long earliestWanted() {
    return step > 0 && descending && keysToBeat != null ? timeOf(keysToBeat) : Long.MIN_VALUE;
  }

  private long latestWanted() {
    return step > 0 && !descending && keysToBeat != null
        ? Math.min(timeOf(keysToBeat), Long.MAX_VALUE - (step - 1)) + (step - 1)
        : Long.MAX_VALUE;
  }

  private static long timeOf(Vector[] keys) {
    return ((Vector.Longs) keys[0]).values()[0];
  }

  @Override
  boolean addWindow(SeriesMerger series) {
    add(rowsOf(series));
    return true;
  }

  private void add(Rows rows) {
    Vector[] keys = forEachKey(key -> Evaluator.evaluate(order.get(key).key(), rows));
    // A window is in order of time, so by time its best rows are at one end.
    int count = step > 0 ? Math.min(limit, rows.size()) : rows.size();
    while (count < rows.size() && tiesWithNext(keys[0], count)) {
      count++;
    }
    int from = descending ? rows.size() - count : 0;
    IntArrayList better = new IntArrayList();
    for (int row = from; row < from + count; row++) {
      if (keysToBeat == null || compare(keys, row, keysToBeat, 0) < 0) {
        better.add(row);
      }
    }
    if (!better.isEmpty()) {
      keep(rows, keys, better.toIntArray());
    }
    if (candidates.size() >= (keysToBeat == null ? limit : 2 * limit)) {
      cutToLimit();
    }
    account();
  }

  /** Whether the last of so many best rows shares its bucket with the next. */
  private boolean tiesWithNext(Vector buckets, int count) {
    long[] starts = ((Vector.Longs) buckets).values();
    int later = descending ? buckets.size() - count : count;
    return starts[later] == starts[later - 1];
  }

  private void keep(Rows rows, Vector[] keys, int[] chosen) {
    candidates.add(rows.subset(chosen));
    for (int key = 0; key < keys.length; key++) {
      Vector kept = keys[key].take(chosen);
      keyBytes += RowBuffer.bytesOf(kept);
      candidateKeys[key].addAll(kept);
    }
  }

  private int compare(Vector[] left, int leftRow, Vector[] right, int rightRow) {
    int result = 0;
    for (int key = 0; result == 0 && key < left.length; key++) {
      result = order.get(key).compare(left[key], leftRow, right[key], rightRow);
    }
    return result;
  }

  private void cutToLimit() {
    Rows rows = candidates.rows();
    Vector[] keys = forEachKey(key -> candidateKeys[key].build());
    int[] sorted = IntStream.range(0, rows.size()).toArray();
    IntArrays.stableSort(sorted, (one, other) -> compare(keys, one, keys, other));
    keysToBeat = forEachKey(key -> keys[key].take(new int[] {sorted[limit - 1]}));
    int[] winners = Arrays.copyOf(sorted, limit);
    Arrays.sort(winners);
    candidates = new RowBuffer(plan.columns());
    keyBytes = 0;
    Arrays.setAll(candidateKeys, this::newKeys);
    keep(rows, keys, winners);
  }

  @Override
  long answerBytes() {
    return candidates.bytes() + keyBytes;
  }

  @Override
  TextSize textsHeldOnce() {
    return candidates.large();
  }

  @Override
  ScanResult finish(List<Piece> unvisited, ScanStatistics statistics) {
    return candidates.toPage(List.of(), statistics);
  }
}
