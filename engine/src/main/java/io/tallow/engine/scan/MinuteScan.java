package io.tallow.engine.scan;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static io.tallow.engine.minutes.Minutes.MINUTE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.minutes.Measure;
import io.tallow.engine.minutes.MinuteQuery;
import io.tallow.engine.minutes.MinuteReader;
import io.tallow.engine.minutes.Minutes;
import io.tallow.engine.minutes.RecentMinutes;
import io.tallow.engine.minutes.StaleMinutes;
import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a grouped scan from its regions' {@link RecentMinutes}. It first has their stale minutes
 * computed, then adds up the totals, and last reads the rows of the times that those leave out.
 *
 * <p>Starting totals takes several times as long as reading the rows. So where it may, a scan reads
 * the rows, and leaves that to a sequel. So do those that come while the sequel runs. Totals are
 * made a farm at a time, so a scan of single series waits for none but the cheapest.
 */
final class MinuteScan {
  private static final int FEWEST_MINUTES = 3;
  private static final int MOST_MINUTES = 180;
  private static final int MOST_MEASURES = 64;
  private static final int FEWEST_ROWS_PER_MINUTE = 4;

  /** From here on, starting totals adds so little to a scan that the first one does it. */
  private static final int AMPLE_ROWS_PER_MINUTE = 15;

  /**
   * About what starting totals costs, in scans of the region. Once scans have read as much instead,
   * they wait for the totals, so that a crowd of them at most doubles the work.
   */
  private static final int SCANS_PER_START = 3;

  /** Keeps sums of times and minutes from overflowing. */
  private static final long FURTHEST_TIME = Long.MAX_VALUE / 8 * 7;

  /** So many series or whole farms take about half a millisecond. */
  private static final int UNITS_IN_A_TURN = 256;

  /** To find one series among more takes longer than to read an hour of its rows. */
  private static final int MOST_SERIES_TO_SEARCH = 1024;

  private final ScanColumns columns;
  private final ScanPlan plan;
  private final List<Measure> measures;
  private final Allotment allotment;
  private final Scanner scanner;
  private final @Nullable WholeSeriesScan later;
  private final boolean isByFarm;
  private final boolean wantsWholeFarms;
  private final List<Start> putOff = new ArrayList<>(0);

  /** A region whose totals can serve, and the keys that are wanted of it. */
  record Source(RegionView view, MinuteReader reader, List<KeyRange> keys) {
    RecentMinutes minutes() {
      return requireNonNull(view.stamp().minutes());
    }

    boolean hasSingleSeries() {
      return ScanColumns.all(keys, each -> each.first() == each.last());
    }
  }

  /** Totals that are worth starting for about so many series, or with none only refreshing. */
  private record Start(Source source, MinuteQuery query, long series) {}

  MinuteScan(
      ScanColumns columns,
      List<Measure> measures,
      Allotment allotment,
      Scanner scanner,
      @Nullable WholeSeriesScan later) {
    this.columns = columns;
    this.measures = measures;
    this.allotment = allotment;
    this.scanner = scanner;
    this.later = later;
    plan = columns.plan;
    wantsWholeFarms =
        (plan.seriesFilter() == null || readsOnlyFirstTag(List.of(plan.seriesFilter())))
            && ScanColumns.all(
                plan.tagFilters(), filter -> filter.columnId() == plan.table().firstTagId());
    isByFarm = wantsWholeFarms && readsOnlyFirstTag(((ScanPlan.Groups) plan.output()).keys());
  }

  private boolean readsOnlyFirstTag(List<Expression> expressions) {
    int[] tags = columns.tagsIn(expressions);
    return tags.length == 0 || (tags.length == 1 && tags[0] == plan.table().firstTagId());
  }

  CompletableFuture<ScanResult> run(List<RegionView> views) {
    List<Source> sources = new ArrayList<>(views.size());
    List<RegionView> others = new ArrayList<>(0);
    List<MinuteRefresh> refreshes = new ArrayList<>(0);
    List<RegionView> partlyWithout = new ArrayList<>(0);
    long units = 0;
    for (RegionView view : views) {
      RecentMinutes minutes = view.stamp().minutes();
      List<KeyRange> keys = plan.keyRanges(view.range());
      MinuteQuery query = queryOf(view);
      LongSupplier newSeries = () -> seriesWorthTotals(view, query, keys);
      boolean mayServe =
          !keys.isEmpty() && Minutes.of(query.maxTime()) >= Math.ceilDiv(query.minTime(), MINUTE);
      MinuteReader reader =
          minutes != null && mayServe ? minutes.open(query, () -> newSeries.getAsLong() > 0) : null;
      Source source = reader == null ? null : new Source(view, reader, keys);
      StaleMinutes stale = source == null ? null : survey(source, query, newSeries);
      if (source == null
          || stale == null
          || !stale.hasTotals()
          || isTooLargeToHandOn(stale)
          || isBeingStarted(source, query, stale)
          || leavesItsFarmAlone(source, query, stale)) {
        others.add(view);
        continue;
      }
      sources.add(source);
      if (stale.lacksTotals()) {
        partlyWithout.add(view);
      }
      units +=
          stale.hasStarted()
              ? view.densityBetween(query.minTime(), query.maxTime()).series()
              : stale.units();
      if (!stale.keys().isEmpty() || !stale.keysOfPartialMinute().isEmpty()) {
        refreshes.add(new MinuteRefresh(view, query, stale, scanner, allotment));
      }
    }
    if (!putOff.isEmpty()) {
      requireNonNull(allotment.sequels()).accept(this::startTotals);
    }
    if (sources.isEmpty()) {
      return withoutTotals(views);
    }
    boolean isSmall = units <= UNITS_IN_A_TURN && !columns.hasCostlyCalls() && later == null;
    // Each wait for a worker lets writes change more minutes, which must then be read from the
    // rows.
    CompletableFuture<List<ScanResult>> parts =
        Futures.inLanes(refreshes, scanner.parallelism(), (_, refresh) -> refresh.run())
            .thenCompose(read ->
                (isSmall
                        ? new MinuteSum(columns, allotment, scanner).run(sources)
                        : sumInPieces(sources))
                    .thenApply(sums -> {
                      sums.forEach(sum -> countRowsReadInstead(sum, partlyWithout));
                      return read.isEmpty() ? sums : withWork(sums, read);
                    }));
    if (!others.isEmpty()) {
      parts =
          parts.thenCompose(found ->
              withoutTotals(others)
                  .thenApply(rest -> Stream.concat(found.stream(), Stream.of(rest)).toList()));
    }
    return parts.thenApplyAsync(
        all -> Scratch.during(allotment.memory(), () -> merged(all, views.size())),
        isSmall ? Runnable::run : allotment.turns());
  }

  private StaleMinutes survey(Source source, MinuteQuery query, LongSupplier newSeries) {
    return source.reader.survey(
        source.keys,
        () -> {
          long series = newSeries.getAsLong();
          if (series == 0 || !mayReadRowsInstead(source, query)) {
            return series;
          }
          putOff.add(new Start(source, query, series));
          return 0;
        });
  }

  private boolean isBeingStarted(Source source, MinuteQuery query, StaleMinutes stale) {
    return !stale.keys().isEmpty()
        && MinuteRefresh.isRunningAfterAnswer(source.minutes(), measures)
        && mayReadRowsInstead(source, query);
  }

  /** Whether single series had better read their rows. It then leaves their refresh to a sequel. */
  private boolean leavesItsFarmAlone(Source source, MinuteQuery query, StaleMinutes stale) {
    if (allotment.sequels() == null || !source.hasSingleSeries()) {
      return false;
    }
    if (stale.units() > (long) MOST_SERIES_TO_SEARCH * source.keys.size()) {
      return true;
    }
    if (stale.keys().isEmpty()) {
      return false;
    }
    if (source.minutes().refreshOf(measures) != null) {
      return true;
    }
    boolean isCheap = stale.series() > 0 && stale.series() * stale.minutes() <= UNITS_IN_A_TURN;
    if (!isCheap) {
      putOff.add(new Start(source, query, 0));
    }
    return !isCheap;
  }

  private boolean mayReadRowsInstead(Source source, MinuteQuery query) {
    return allotment.sequels() != null
        && (source.hasSingleSeries()
            || source.minutes().rowsReadInstead(measures).get()
                < SCANS_PER_START
                    * source.view.densityBetween(query.minTime(), query.maxTime()).rows());
  }

  /** Takes one region at a time, to leave room for the queries that follow. */
  private CompletableFuture<?> startTotals(Allotment own) {
    return Futures.inLanes(
        putOff,
        1,
        (_, start) -> {
          Source source = start.source;
          StaleMinutes stale = source.reader.survey(source.keys, start::series);
          return stale.keys().isEmpty()
              ? completedFuture(ScanStatistics.NONE)
              : new MinuteRefresh(source.view, start.query, stale, scanner, own).runAfterAnswer();
        });
  }

  /** A scan of rows hands on a few series at a time, but totals are read a farm at a time. */
  private boolean isTooLargeToHandOn(StaleMinutes stale) {
    return later != null
        && stale.mostUnits() * IN_WINDOW * (1 + measures.size()) * MinuteRefresh.BYTES_PER_STATE
            > allotment.memory().largest() / 2;
  }

  private MinuteQuery queryOf(RegionView view) {
    return new MinuteQuery(
        plan.table(),
        measures,
        Math.max(plan.minTime(), startOfMinute(view.minTime())),
        Math.min(plan.maxTime(), view.maxTime()),
        view.stamp().position(),
        isByFarm,
        view.stamp().isForQuery()
            ? OptionalLong.of(allotment.nanoClock().getAsLong())
            : OptionalLong.empty());
  }

  private static long startOfMinute(long time) {
    return time < -FURTHEST_TIME ? time : Minutes.of(time) * MINUTE;
  }

  /** Returns about how many series the query would start totals for, or 0 if they would not pay. */
  private long seriesWorthTotals(RegionView view, MinuteQuery query, List<KeyRange> keys) {
    long span = Minutes.of(query.maxTime()) - Math.ceilDiv(query.minTime(), MINUTE) + 1;
    if (!view.stamp().isForQuery()
        || measures.size() > MOST_MEASURES
        || span < FEWEST_MINUTES
        || span > MOST_MINUTES
        || query.minTime() < -FURTHEST_TIME
        || query.maxTime() > FURTHEST_TIME) {
      return 0;
    }
    RegionView.Density density = view.densityBetween(query.minTime(), query.maxTime());
    // A query for a few series starts totals for their whole farms, so it waits until such queries
    // have read as many rows as that takes.
    long rowsFirst =
        !wantsWholeFarms
            ? density.rows()
            : density.rowsPerSeriesMinute() < AMPLE_ROWS_PER_MINUTE ? 1 : 0;
    if (density.rowsPerSeriesMinute() < FEWEST_ROWS_PER_MINUTE
        || requireNonNull(view.stamp().minutes()).rowsReadInstead(measures).get() < rowsFirst) {
      return 0;
    }
    return plan.readsEverySeries() || keys.contains(view.range()) ? density.series() : keys.size();
  }

  private CompletableFuture<ScanResult> withoutTotals(List<RegionView> views) {
    return scanner
        .scanStored(plan, views, allotment, later)
        .thenApply(result -> {
          countRowsReadInstead(result, views);
          return result;
        });
  }

  private void countRowsReadInstead(ScanResult result, List<RegionView> views) {
    for (RegionView view : views) {
      if (view.stamp().minutes() != null) {
        view.stamp()
            .minutes()
            .rowsReadInstead(measures)
            .addAndGet(Math.ceilDiv(result.statistics().rows(), views.size()));
      }
    }
  }

  /** Gives each worker consecutive pieces, so that sums do not depend on the workers' timing. */
  private CompletableFuture<List<ScanResult>> sumInPieces(List<Source> sources) {
    List<Source> pieces = new ArrayList<>();
    for (Source source : sources) {
      var all = new KeyRange(source.keys.getFirst().first(), source.keys.getLast().last());
      for (KeyRange part : source.reader.cut(all, UNITS_IN_A_TURN)) {
        List<KeyRange> keys = Scan.within(source.keys, part);
        if (!keys.isEmpty()) {
          pieces.add(new Source(source.view, source.reader, keys));
        }
      }
    }
    int lanes = Math.min(scanner.parallelism(), pieces.size());
    if (later == null) {
      return Futures.inLanes(
          pieces,
          lanes,
          (_, piece) -> sum(piece).thenApply(parts -> ScanResults.merge(plan, parts)));
    }
    List<WholeSeriesScan.Reducer> reducers =
        Stream.generate(later::newReducer).limit(lanes).toList();
    return Futures.inLanes(pieces, lanes, (lane, piece) -> handOn(piece, reducers.get(lane)));
  }

  private CompletableFuture<List<ScanResult>> sum(Source piece) {
    return completedFuture(List.of(piece))
        .thenComposeAsync(new MinuteSum(columns, allotment, scanner)::run, allotment.turns());
  }

  /**
   * A piece holds its series whole. It has an account of its own, which ends once they are reduced.
   */
  private CompletableFuture<ScanResult> handOn(Source piece, WholeSeriesScan.Reducer reducer) {
    allotment.memory().check();
    Allotment own = scanner.withOwnAccount(allotment);
    return completedFuture(List.of(piece))
        .thenComposeAsync(new MinuteSum(columns, own, scanner)::run, own.turns())
        .thenApply(parts -> {
          ScanResult series = Scratch.during(own.memory(), () -> ScanResults.merge(plan, parts));
          reducer.add(series);
          return withStatistics(ScanResults.ofNoRows(plan), series.statistics());
        })
        .whenComplete((_, _) -> own.memory().close());
  }

  private List<ScanResult> withWork(List<ScanResult> sums, List<ScanStatistics> work) {
    List<ScanResult> all = new ArrayList<>(sums);
    all.set(
        0,
        withStatistics(
            sums.getFirst(),
            work.stream().reduce(sums.getFirst().statistics(), ScanStatistics::plus)));
    return all;
  }

  private ScanResult merged(List<ScanResult> parts, int regions) {
    ScanResult all = ScanResults.merge(plan, parts);
    ScanStatistics work = all.statistics();
    return withStatistics(
        all, new ScanStatistics(regions, work.blocks(), work.series(), work.rows()));
  }

  private static ScanResult withStatistics(ScanResult result, ScanStatistics statistics) {
    var groups = (ScanResult.Partial) result;
    return new ScanResult.Partial(
        groups.keys(),
        groups.keyCount(),
        groups.keyOfGroup(),
        groups.bucketOfGroup(),
        groups.states(),
        statistics);
  }
}
