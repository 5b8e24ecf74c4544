package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps the newest or the oldest rows, up to a limit, in no particular order. */
final class TopRowsCollector extends Collector {
  private static final long MOST_BYTES = 256 << 20;

  private final ScanPlan.RawRows plan;
  private final List<Expression.Column> kept;
  private final boolean newest;
  private final int limit;
  private RowBuffer candidates;

  /** Once there are enough rows, only those of a better rank than this can matter. */
  private long rankToBeat;

  private boolean hasEnough;

  TopRowsCollector(ScanColumns columns, ScanPlan.RawRows plan) {
    super(columns);
    this.plan = plan;
    newest = plan.order() == ScanPlan.RowOrder.NEWEST_FIRST;
    limit = (int) plan.limit();
    kept = new ArrayList<>(plan.columns());
    kept.add(new Expression.Column(columns.timeId(), ValueType.TIMESTAMP));
    candidates = new RowBuffer(kept);
  }

  private long rank(long time) {
    return newest ? time : ~time;
  }

  @Override
  boolean addSeries(SeriesMerger series) {
    if (newest && hasEnough) {
      series.skipBefore(rankToBeat);
    }
    while (series.nextWindow()) {
      if (!newest && hasEnough && rank(series.rowTimes().times[0]) <= rankToBeat) {
        break;
      }
      candidates.add(best(window(series).filtered()));
      if (candidates.size() >= 2 * limit || (!hasEnough && candidates.size() >= limit)) {
        cutToLimit();
      }
      if (candidates.bytes() > MOST_BYTES) {
        throw new TallowException(
            ErrorCode.LIMIT_EXCEEDED, "the rows to sort take more than 256 MB: lower the LIMIT");
      }
    }
    return true;
  }

  /** A window is in order of time, so its best rows are at one end. */
  private Rows best(Rows rows) {
    long[] times = timesOf(rows);
    int count = Math.min(limit, rows.size());
    int from = newest ? rows.size() - count : 0;
    return rows.subset(
        IntStream.range(from, from + count)
            .filter(row -> !hasEnough || rank(times[row]) > rankToBeat)
            .toArray());
  }

  private void cutToLimit() {
    Rows rows = candidates.rows();
    long[] times = timesOf(rows);
    int[] order = IntStream.range(0, rows.size()).toArray();
    IntArrays.stableSort(order, (one, other) -> Long.compare(rank(times[other]), rank(times[one])));
    rankToBeat = rank(times[order[limit - 1]]);
    hasEnough = true;
    int[] winners = Arrays.copyOf(order, limit);
    Arrays.sort(winners);
    candidates = new RowBuffer(kept);
    candidates.add(rows.subset(winners));
  }

  @Override
  ScanResult finish(List<Slice> unvisited, ScanStatistics statistics) {
    RowBuffer page = new RowBuffer(plan.columns());
    page.add(candidates.rows());
    return page.toPage(List.of(), statistics);
  }
}
