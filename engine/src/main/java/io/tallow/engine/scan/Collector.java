package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.List;

/** Builds one part of a scan's answer from consecutive slices. */
abstract sealed class Collector permits SeriesCollector, LatestCollector {
  /** An answer is copied as it grows, as it is merged and as it is sent. */
  private static final int COPIES = 3;

  final ScanColumns columns;
  final ScanLimits.Account account;

  private long accounted = ScanLimits.STEP_BYTES;

  Collector(ScanColumns columns, ScanLimits.Account account) {
    this.columns = columns;
    this.account = account;
  }

  /** Takes the series of a slice. Returns false when it has no room for more. */
  abstract boolean addAll(Slice slice, SeriesMerger series);

  /** Tells whether {@link #addAll} stopped early to give way, and must be called again. */
  boolean isPaused() {
    return false;
  }

  /** Returns about how much memory the answer so far takes. */
  abstract long heapBytes();

  /** Returns the answer, given the slices that were not visited. */
  abstract ScanResult finish(List<Slice> unvisited, ScanStatistics statistics);

  /** Asks for the memory that the answer has grown by. */
  final void account() {
    long bytes = heapBytes() * COPIES;
    if (bytes > accounted) {
      account.grow(bytes + ScanLimits.STEP_BYTES - accounted);
      accounted = bytes + ScanLimits.STEP_BYTES;
    }
  }
}
