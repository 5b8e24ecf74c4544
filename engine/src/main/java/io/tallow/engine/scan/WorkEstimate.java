package io.tallow.engine.scan;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.scan.ScanPlan;

/**
 * Guesses how many values' worth of decoding a scan takes, to decide where and in how many pieces
 * it runs. A wrong guess costs time, never an answer.
 *
 * @param share about what share of the values in reach will be decoded
 * @param perSeries the cost of stepping over one series of one source
 */
public record WorkEstimate(double share, int perSeries) {
  public static final WorkEstimate EVERYTHING = new WorkEstimate(1, 24);

  private static final int PER_PASSED_SERIES = 3;
  private static final double SHARE_PER_TAG_VALUE = 1.0 / 16;

  private static final int PER_MEMTABLE_ROW = 6;

  static WorkEstimate of(ScanColumns columns) {
    if (columns.needsOnlyLast()) {
      return new WorkEstimate(0, Math.max(PER_PASSED_SERIES, 2 + columns.fields.length));
    }
    double share = 1;
    int perSeries = EVERYTHING.perSeries;
    for (ScanPlan.TagFilter filter : columns.plan.tagFilters()) {
      if (filter.columnId() != columns.plan.table().firstTagId()) {
        // Not a product: filters that match everything must not hold the node's thread for long.
        share = Math.min(share, filter.values().size() * SHARE_PER_TAG_VALUE);
        perSeries = PER_PASSED_SERIES;
      }
    }
    return new WorkEstimate(share, perSeries);
  }

  long ofStored(Extent extent, Selection selection) {
    return of(extent, selection, 0);
  }

  long ofUnflushed(RegionView view, Selection selection) {
    long work = 0;
    for (UnflushedRows memtable : view.memtables()) {
      if (selection.overlaps(memtable.extent())) {
        work +=
            (long)
                (of(memtable.extent(), selection, PER_MEMTABLE_ROW)
                    * memtable.shareOf(selection.keys()));
      }
    }
    return work;
  }

  private long of(Extent extent, Selection selection, int perRow) {
    double span = (double) extent.maxTime() - extent.minTime() + 1;
    double from = (double) Math.max(extent.minTime(), selection.minTime());
    double to = (double) Math.min(extent.maxTime(), selection.maxTime());
    double rows = extent.rowCount() * share * (to - from + 1) / span;
    return extent.seriesCount() * perSeries
        + (long) (rows * (perRow + Math.max(1, selection.fields().length)));
  }
}
