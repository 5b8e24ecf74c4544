package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Runs;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.SeriesBatch;
import io.tallow.model.scan.TextSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Hands on the raw rows of a few whole series at a time. It keeps each series' tags only once. */
final class WholeRowsCollector extends SeriesCollector {

  /** A batch's columns stay in the processor's cache, and its steps' fixed costs do not show. */
  private static final int BATCH_ROWS = 2048;

  private final List<Expression.Column> wanted;
  private final List<Expression.Column> tagColumns;
  private final List<Expression.Column> otherColumns;
  private final WholeSeriesScan.Reducer reducer;
  private final IntArrayList starts = new IntArrayList();
  private final RowBuffer tagsOfSeries;
  private final RowBuffer rows;
  private boolean seriesHasRows;

  WholeRowsCollector(
      ScanColumns columns,
      Reservation memory,
      ScanPlan.RawRows plan,
      WholeSeriesScan.Reducer reducer) {
    super(columns, memory);
    this.reducer = reducer;
    wanted = plan.columns();
    tagColumns = wanted.stream().filter(column -> columns.isTag(column.id())).toList();
    otherColumns = wanted.stream().filter(column -> !columns.isTag(column.id())).toList();
    tagsOfSeries = new RowBuffer(tagColumns);
    rows = new RowBuffer(otherColumns);
  }

  @Override
  boolean startSeries(SeriesMerger series) {
    seriesHasRows = false;
    return true;
  }

  @Override
  boolean addWindow(SeriesMerger series) {
    Rows window = rowsOf(series);
    if (window.size() > 0) {
      if (!seriesHasRows) {
        seriesHasRows = true;
        starts.add(rows.size());
        tagsOfSeries.add(tags);
      }
      rows.add(window);
      account();
    }
    return true;
  }

  @Override
  void betweenSeries(boolean endsSlice) {
    if (rows.size() < (endsSlice ? 1 : BATCH_ROWS) && answerBytes() < BATCH_BYTES) {
      return;
    }
    starts.add(rows.size());
    Runs series = new Runs(starts.toIntArray());
    Rows ofSeries = tagsOfSeries.rows();
    Rows others = rows.rows();
    reducer.add(
        new SeriesBatch(
            series,
            wanted.size(),
            position -> {
              int id = wanted.get(position).id();
              return columns.isTag(id) ? series.spread(ofSeries.column(id)) : others.column(id);
            }));
    starts.clear();
    tagsOfSeries.clear();
    rows.clear();
  }

  @Override
  long answerBytes() {
    return rows.bytes() + tagsOfSeries.bytes();
  }

  @Override
  TextSize textsHeldOnce() {
    return rows.large();
  }

  /** Each slice's rows were handed on at its end. */
  @Override
  ScanResult finish(List<Piece> unvisited, ScanStatistics statistics) {
    return new RowBuffer(wanted).toPage(List.of(), statistics);
  }
}
