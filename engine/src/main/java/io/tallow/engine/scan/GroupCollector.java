package io.tallow.engine.scan;

import io.tallow.engine.object.RunWriter;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Rows;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.SeriesSink;
import io.tallow.model.scan.TextSize;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Aggregates each series by the cheapest means that the plan allows. */
final class GroupCollector extends SeriesCollector {

  private final ScanPlan.Groups plan;
  private final SeriesGroups groups = new SeriesGroups();
  private final SeriesFeeder feeder;
  private final int[] keyTags;
  private final boolean bySeries;
  private final @Nullable WholeChunks chunks;

  private Aggregator aggregator;
  private @Nullable FirstTagGroups percentiles;
  private WholeSeriesScan.@Nullable Reducer wholeSeries;

  GroupCollector(ScanColumns columns, Reservation memory, ScanPlan.Groups plan) {
    super(columns, memory);
    this.plan = plan;
    List<Aggregate> aggregates = plan.aggregates();
    aggregator = new Aggregator(plan, columns.timeId());
    keyTags = columns.tagsIn(aggregator.plainKeys());
    feeder = new SeriesFeeder(columns, aggregates);
    bySeries =
        ScanColumns.all(aggregator.plainKeys(), columns::readsOnlyTags)
            && ScanColumns.all(
                aggregates, each -> each.order() == null || columns.isTime(each.order()));
    boolean needsOnlySummaries =
        bySeries
            && columns.plan.rowFilter() == null
            && ScanColumns.all(aggregates, each -> WholeChunks.serve(each, columns));
    chunks =
        needsOnlySummaries
            ? new WholeChunks(columns, aggregates, aggregator.bucket(), this::addChunk)
            : null;
  }

  @Override
  void startSlice(Slice slice) {
    if (percentiles != null) {
      percentiles.startSlice(slice.selection().keys(), columns.spansAllTimes(slice));
    }
  }

  @Override
  boolean startSeries(SeriesMerger series) {
    if (percentiles != null) {
      percentiles.startSeries(series.series().key());
    }
    if (!tags.areAsBefore(keyTags)) {
      groups.key = SeriesGroups.UNKNOWN;
    }
    if (chunks != null && (aggregator.bucket() == null || chunks.chunks() > 0)) {
      // A longer window would decode whole chunks after the partial one that it is for.
      series.limitWindows(Math.min(series.windowRows(), RunWriter.CHUNK_ROWS));
    }
    return true;
  }

  @Override
  boolean addWindow(SeriesMerger series) {
    Rows rows = rowsOf(series);
    if (rows.size() > 0 && bySeries) {
      feeder.feed(rows, groups);
    } else if (rows.size() > 0) {
      aggregator.add(rows);
    }
    if (percentiles != null) {
      percentiles.endWindow();
    }
    account();
    return true;
  }

  @Override
  boolean addWholeChunks(SeriesMerger series) {
    boolean hasAdded = chunks != null && chunks.step(series);
    if (hasAdded) {
      account();
    }
    return hasAdded;
  }

  private void addChunk(WholeChunks chunk) {
    aggregator.addSummaries(groups.getAsInt(), chunk.rows.least, chunk.inputs);
  }

  /** The current series' groups in the answer. Its key is numbered only once it has a row. */
  private final class SeriesGroups implements SeriesSink, IntSupplier {
    static final int UNKNOWN = -1;

    int key = UNKNOWN;

    @Override
    public int getAsInt() {
      if (key == UNKNOWN) {
        key = tags.keyIn(aggregator);
      }
      return key;
    }

    @Override
    public void startRows(Samples rows) {
      aggregator.startSeries(getAsInt(), rows);
      account();
    }

    @Override
    public void addInputs(int aggregate, Samples inputs) {
      aggregator.addSeries(aggregate, inputs);
    }
  }

  /** Makes it settle the plan's quantiles where it can, as one of so many workers. */
  GroupCollector settlingQuantiles(int workers) {
    // The rest of the memory is for pages and the answer.
    percentiles = new FirstTagGroups(aggregator, memory.largest() / (3L * workers));
    return this;
  }

  /** Makes it keep nothing, and hand on its answer between series instead. */
  GroupCollector handingOnTo(WholeSeriesScan.Reducer reducer) {
    wholeSeries = reducer;
    return this;
  }

  @Override
  void betweenSeries(boolean endsSlice) {
    if (percentiles != null && endsSlice) {
      percentiles.endSlice();
    }
    if (wholeSeries != null && (endsSlice || answerBytes() >= BATCH_BYTES)) {
      wholeSeries.add(aggregator.toPartial(ScanStatistics.NONE));
      groups.key = SeriesGroups.UNKNOWN;
      aggregator = new Aggregator(plan, columns.timeId());
    }
  }

  @Override
  long answerBytes() {
    // A farm's values are dropped before the answer is copied.
    long kept = percentiles == null ? 0 : percentiles.keptBytes();
    return aggregator.heapBytes() - kept + kept / COPIES;
  }

  @Override
  TextSize textsHeldOnce() {
    return aggregator.textSize();
  }

  @Override
  ScanResult finish(List<Piece> unvisited, ScanStatistics statistics) {
    if (percentiles != null) {
      percentiles.endScan();
    }
    return aggregator.toPartial(statistics);
  }
}
