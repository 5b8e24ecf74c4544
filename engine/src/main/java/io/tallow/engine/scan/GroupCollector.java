package io.tallow.engine.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregates each series by the cheapest means that the plan allows. */
final class GroupCollector extends SeriesCollector {
  private final Aggregator aggregator;
  private final SeriesFeeder feeder;
  private final MinuteSummaries summaries;
  private final List<Aggregate> aggregates;
  private final boolean bySeries;

  private final @Nullable String summaryName;
  private @Nullable RegionView view;
  private MinuteSummaries.@Nullable Span summarized;

  GroupCollector(
      ScanColumns columns,
      ScanLimits.Account account,
      ScanPlan.Groups plan,
      MinuteSummaries summaries) {
    super(columns, account);
    this.summaries = summaries;
    aggregates = plan.aggregates();
    aggregator = new Aggregator(plan, columns.timeId());
    feeder = new SeriesFeeder(this, aggregates);
    bySeries =
        aggregator.plainKeys().stream().allMatch(columns::readsOnlyTags)
            && aggregates.stream()
                .allMatch(each -> each.order() == null || columns.isTime(each.order()));

    summaryName = bySeries && columns.canUseMinutes() ? nameOf(aggregates) : null;
  }

  /** Aggregates of plain columns are the same if their functions and column ids are. */
  private static String nameOf(List<Aggregate> aggregates) {
    StringBuilder name = new StringBuilder();
    for (Aggregate aggregate : aggregates) {
      name.append(aggregate.function());
      name.append(aggregate.input() instanceof Expression.Column column ? column.id() : -1);
    }
    return name.toString();
  }

  @Override
  boolean addAll(Slice slice, SeriesMerger series) {
    view = slice.view();
    summarized =
        summaryName == null ? null : MinuteSummaries.spanOf(slice.objects(), slice.selection());
    return super.addAll(slice, series);
  }

  @Override
  boolean addSeries(SeriesMerger series) {
    if (summarized != null) {
      addSummarized(series, summarized);
    } else if (bySeries) {
      feeder.feedWindows(series, aggregator);
    } else {
      while (series.nextWindow()) {
        aggregator.add(window(series).filtered());
        account();
      }
    }
    return true;
  }

  private void addSummarized(SeriesMerger series, MinuteSummaries.Span span) {
    long rewritten = Math.min(series.firstRewrittenTime(span.start(), span.lastTime()), span.end());
    long end = rewritten - Math.floorMod(rewritten, MinuteSummaries.MINUTE);
    ScanResult.Partial minutes =
        summaries.of(
            requireNonNull(view),
            series.series(),
            requireNonNull(summaryName),
            span,
            () -> summarize(series, span));
    addRows(series, series.selection().minTime(), span.start() - 1, SeriesMerger.Sources.ALL);
    int from = positionOf(minutes, span.start());
    int to = positionOf(minutes, end);
    if (from < to) {
      aggregator.mergeSeries(feeder.keyIn(aggregator), minutes, from, to);
      account();
    }
    addRows(series, span.start(), end - 1, SeriesMerger.Sources.UNFLUSHED);
    addRows(series, end, series.selection().maxTime(), SeriesMerger.Sources.ALL);
  }

  private void addRows(
      SeriesMerger series, long minTime, long maxTime, SeriesMerger.Sources sources) {
    series.restrictTo(minTime, maxTime, sources);
    feeder.feedWindows(series, aggregator);
  }

  private static int positionOf(ScanResult.Partial minutes, long minute) {
    int found = Arrays.binarySearch(minutes.bucketOfGroup(), minute);
    return found < 0 ? ~found : found;
  }

  private ScanResult.Partial summarize(SeriesMerger series, MinuteSummaries.Span span) {
    Expression time = new Expression.Column(columns.timeId(), ValueType.TIMESTAMP);
    List<Expression> minute = List.of(new Expression.Bucket(time, MinuteSummaries.MINUTE, 0));
    Aggregator byMinute =
        new Aggregator(
            new ScanPlan.Groups(minute, aggregates, Integer.MAX_VALUE), columns.timeId());
    series.restrictTo(span.start(), span.end() - 1, SeriesMerger.Sources.STORED);
    feeder.feedWindows(series, byMinute);
    return byMinute.toPartial(ScanStatistics.NONE);
  }

  @Override
  long heapBytes() {
    return aggregator.heapBytes();
  }

  @Override
  ScanResult finish(List<Slice> unvisited, ScanStatistics statistics) {
    return aggregator.toPartial(statistics);
  }
}
