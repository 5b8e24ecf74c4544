package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.Arrays;
import java.util.List;

/** Builds one part of a scan's answer from the series of consecutive slices. */
abstract sealed class Collector permits GroupCollector, PageCollector, TopRowsCollector {
  /** An answer is copied as it grows, as it is merged and as it is sent. */
  private static final int COPIES = 3;

  final ScanColumns columns;
  final SeriesTags tags;
  final Samples[] buffers;
  final ScanLimits.Account account;

  private long accounted = ScanLimits.STEP_BYTES;

  Collector(ScanColumns columns, ScanLimits.Account account) {
    this.account = account;
    this.columns = columns;
    tags = new SeriesTags(columns.plan.table().tagIds());
    buffers = new Samples[columns.fields.length];
    Arrays.setAll(buffers, field -> Samples.of(columns.typeOf(field)));
  }

  /** Takes the merger's current series. Returns false when it has no room for more. */
  abstract boolean addSeries(SeriesMerger series);

  /** Returns about how much memory the answer so far takes. */
  abstract long heapBytes();

  /** Asks for the memory that the answer has grown by. */
  final void account() {
    long bytes = heapBytes() * COPIES;
    if (bytes > accounted) {
      account.grow(bytes + ScanLimits.STEP_BYTES - accounted);
      accounted = bytes + ScanLimits.STEP_BYTES;
    }
  }

  /** Returns the answer, given the slices that were not visited. */
  abstract ScanResult finish(List<Slice> unvisited, ScanStatistics statistics);

  /** Takes the series of a slice. Returns false when it has no room for more. */
  boolean addAll(Slice slice, SeriesMerger series) {
    Expression filter = columns.plan.seriesFilter();
    while (series.nextSeries()) {
      tags.moveTo(series.series());
      if ((filter == null || Evaluator.select(filter, tags).length > 0) && !addSeries(series)) {
        return false;
      }
    }
    return true;
  }

  final WindowRows window(SeriesMerger series) {
    return new WindowRows(columns, series, tags, buffers);
  }

  final long[] timesOf(Rows rows) {
    return ((Vector.Longs) rows.column(columns.timeId())).values();
  }
}
