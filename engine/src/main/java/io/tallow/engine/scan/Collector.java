package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.List;

/** Builds one part of a scan's answer from consecutive slices. */
abstract sealed class Collector permits SeriesCollector, LatestCollector {
  /** An answer is copied as it grows, as it is merged and as it is sent. */
  private static final int COPIES = 3;

  static final long STEP_BYTES = 128 << 10;

  final ScanColumns columns;
  final Reservation account;

  private long accounted = STEP_BYTES;

  Collector(ScanColumns columns, Reservation account) {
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
      account.charge(bytes + STEP_BYTES - accounted);
      accounted = bytes + STEP_BYTES;
    }
  }
}
