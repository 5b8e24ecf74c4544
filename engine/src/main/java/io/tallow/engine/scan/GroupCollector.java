package io.tallow.engine.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.engine.object.StoredMinutes;
import io.tallow.engine.series.RowTally;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.MinuteStates;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.SeriesSink;
import io.tallow.model.scan.TextSize;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Aggregates each series by the cheapest means that the plan allows. */
final class GroupCollector extends SeriesCollector {

  private final ScanPlan.Groups plan;
  private final SeriesGroups groups = new SeriesGroups();
  private final int[] firsts;
  private final SeriesFeeder feeder;
  private final MinuteSummaries summaries;
  private final List<Aggregate> aggregates;
  private final int[] keyTags;
  private final boolean bySeries;
  private final boolean needsOnlyTallies;

  private final @Nullable String summaryName;
  private Aggregator aggregator;
  private @Nullable FirstTagGroups percentiles;
  private WholeSeriesScan.@Nullable Reducer wholeSeries;
  private @Nullable Slice slice;
  private @Nullable StoredMinutesReader stored;
  private @Nullable SeriesMinutes minutes;
  private MinuteSummaries.@Nullable Span summarized;

  GroupCollector(
      ScanColumns columns, Reservation memory, ScanPlan.Groups plan, MinuteSummaries summaries) {
    super(columns, memory);
    this.plan = plan;
    this.summaries = summaries;
    aggregates = plan.aggregates();
    firsts = new int[aggregates.size()];
    aggregator = new Aggregator(plan, columns.timeId());
    keyTags = columns.tagsIn(aggregator.plainKeys());
    feeder = new SeriesFeeder(this, aggregates);
    bySeries =
        ScanColumns.all(aggregator.plainKeys(), columns::readsOnlyTags)
            && ScanColumns.all(
                aggregates, each -> each.order() == null || columns.isTime(each.order()));
    needsOnlyTallies =
        bySeries
            && aggregator.bucket() == null
            && columns.plan.rowFilter() == null
            && ScanColumns.all(aggregates, columns::needsOnlyTally);
    summaryName = bySeries && columns.canUseMinutes() ? MinuteSummaries.nameOf(aggregates) : null;
  }

  @Override
  void startSlice(Slice slice) {
    this.slice = slice;
    if (percentiles != null) {
      percentiles.startSlice(slice.selection().keys(), columns.spansAllTimes(slice));
    }
    RegionView view = slice.view();
    summarized = null;
    minutes = null;
    if (stored != null) {
      stored.close();
      stored = null;
    }
    if (summaryName != null && columns.spansAllTimes(slice)) {
      MinuteSummaries.Span span = MinuteSummaries.spanOf(view, slice.objects(), slice.selection());
      summarized = span != null && summaries.areDue(view, summaryName, span, memory) ? span : null;
      if (summarized != null) {
        view.stamp().asked().add(summaryName, aggregates);
      }
    }
  }

  /** Stored minutes are read only once a series needs them, which is seldom. */
  @Override
  @Nullable CompletableFuture<?> prepare(SeriesMerger series) {
    if (summarized == null) {
      return null;
    }
    RegionView view = requireNonNull(slice).view();
    String name = requireNonNull(summaryName);
    SeriesMinutes found =
        summaries.of(view, series.series(), name, aggregates, summarized, minutes);
    minutes = found;
    synchronized (found) {
      if (stored != null || !found.lacksStartOf(view, summarized)) {
        return null;
      }
    }
    StoredMinutes.Part part = view.manifest().minutes().partOf(name);
    if (part == null) {
      return null;
    }
    stored = new StoredMinutesReader(slice, part, summarized, memory);
    return stored.opened().isDone() ? null : stored.opened();
  }

  @Override
  boolean startSeries(SeriesMerger series) {
    if (percentiles != null) {
      percentiles.startSeries(series.series().key());
    }
    if (!tags.areAsBefore(keyTags)) {
      groups.key = SeriesGroups.UNKNOWN;
    }
    if (summarized != null) {
      addSummarized(series, requireNonNull(minutes), summarized);
    }
    addCountedRows(series);
    return true;
  }

  @Override
  boolean addWindow(SeriesMerger series) {
    if (bySeries) {
      feeder.feedWindow(series, groups);
    } else {
      aggregator.add(window(series).filtered());
    }
    addCountedRows(series);
    if (percentiles != null) {
      percentiles.endWindow();
    }
    account();
    return true;
  }

  /** This is how a DELETE counts a year of rows. */
  private void addCountedRows(SeriesMerger series) {
    RowTally tally = needsOnlyTallies ? series.skipCountedRows() : null;
    if (tally != null && tally.rows() > 0) {
      aggregator.addCounted(groups.getAsInt(), tally.rows(), tally.first(), tally.last());
      account();
    }
  }

  /** Leaves the merger with the rows that follow the summaries. */
  private void addSummarized(
      SeriesMerger series, SeriesMinutes minutes, MinuteSummaries.Span span) {
    long merged = span.last();
    synchronized (minutes) {
      minutes.update(requireNonNull(slice).view(), series, span, feeder, stored);
      if (minutes.leading.hasOverflowed()) {
        series.restrictTo(span.first(), span.start() - 1);
        feeder.feedWindows(series, groups);
      } else {
        minutes.leading.addTo(aggregator, groups, span.first(), firsts);
      }
      if (minutes.states.through() > merged) {
        // The last minute may hold rows that only another scan selected.
        merged -= Math.floorMod(merged + 1, MinuteStates.MINUTE);
      }
      aggregator.mergeMinutes(groups, minutes.states, span.start(), merged);
    }
    account();
    series.restrictTo(merged + 1, span.last());
  }

  /** The current series' groups in the answer. Its key is numbered only once it has a row. */
  private final class SeriesGroups implements SeriesSink, IntSupplier {
    static final int UNKNOWN = -1;

    int key = UNKNOWN;

    @Override
    public int getAsInt() {
      if (key == UNKNOWN) {
        List<Expression> keys = aggregator.plainKeys();
        Vector[] values = new Vector[keys.size()];
        for (int i = 0; i < values.length; i++) {
          values[i] = Evaluator.evaluate(keys.get(i), tags);
        }
        key = aggregator.keyOf(values);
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
    // Half of the memory is left for pages, and a list may double before it is measured.
    percentiles = new FirstTagGroups(aggregator, memory.largest() / (4L * COPIES * workers));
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
    return aggregator.heapBytes();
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
