package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** A collector that takes one series at a time. */
abstract sealed class SeriesCollector extends Collector
    permits GroupCollector, PageCollector, TopRowsCollector {
  final SeriesTags tags;
  final Samples[] buffers;

  SeriesCollector(ScanColumns columns, ScanLimits.Account account) {
    super(columns, account);
    tags = new SeriesTags(columns.plan.table().tagIds());
    buffers = new Samples[columns.fields.length];
    Arrays.setAll(buffers, field -> Samples.of(columns.typeOf(field)));
  }

  /** Takes the merger's current series. Returns false when it has no room for more. */
  abstract boolean addSeries(SeriesMerger series);

  @Override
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
