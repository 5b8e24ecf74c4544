package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** A collector that takes one series at a time. */
abstract sealed class SeriesCollector extends Collector
    permits GroupCollector, PageCollector, TopRowsCollector {
  /** The first turn may be on a node's own thread, in the hope that the scan is small. */
  private static final long FIRST_TURN_ROWS = 48 << 10;

  private static final long TURN_ROWS = 512 << 10;

  final SeriesTags tags;
  final Samples[] buffers;

  private long rowsLeftInTurn = FIRST_TURN_ROWS;

  SeriesCollector(ScanColumns columns, Reservation account) {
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
    rowsLeftInTurn = isPaused() ? TURN_ROWS : rowsLeftInTurn;
    long rowsBefore = series.rowCount();
    while (!isPaused() && series.nextSeries()) {
      tags.moveTo(series.series());
      if ((filter == null || Evaluator.select(filter, tags).length > 0) && !addSeries(series)) {
        return false;
      }
      rowsLeftInTurn -= series.rowCount() - rowsBefore;
      rowsBefore = series.rowCount();
    }
    return true;
  }

  @Override
  final boolean isPaused() {
    return rowsLeftInTurn <= 0;
  }

  final WindowRows window(SeriesMerger series) {
    return new WindowRows(columns, series, tags, buffers);
  }

  final long[] timesOf(Rows rows) {
    return ((Vector.Longs) rows.column(columns.timeId())).values();
  }
}
