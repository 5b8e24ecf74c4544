package io.tallow.engine.scan;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static io.tallow.engine.minutes.Minutes.MINUTE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.minutes.Measure;
import io.tallow.engine.minutes.MinuteQuery;
import io.tallow.engine.minutes.RecentMinutes;
import io.tallow.engine.minutes.StaleMinutes;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Computes one region's stale minutes for a scan. It reads whole farms, and so more than the scan
 * would. It therefore has its own memory, and if it fails the scan just reads the rows.
 */
final class MinuteRefresh {
  /** A state is held as it grows, as it is merged and as a result. */
  static final long BYTES_PER_STATE = 128;

  /** The region's writes wait while a piece is taken in. */
  private static final long MOST_BYTES = 16 << 20;

  private static final int SCANS_BEFORE_A_RETRY = 16;

  private final RegionView view;
  private final RecentMinutes minutes;
  private final MinuteQuery query;
  private final StaleMinutes stale;
  private final Scanner scanner;
  private final Allotment allotment;
  private ScanStatistics work = ScanStatistics.NONE;

  MinuteRefresh(
      RegionView view,
      MinuteQuery query,
      StaleMinutes stale,
      Scanner scanner,
      Allotment allotment) {
    this.view = view;
    this.query = query;
    this.stale = stale;
    this.scanner = scanner;
    this.allotment = allotment;
    minutes = requireNonNull(view.stamp().minutes());
  }

  /** The end of a refresh that no answer waits for. */
  private static final class AfterAnswer extends CompletableFuture<ScanStatistics> {}

  static boolean isRunningAfterAnswer(RecentMinutes minutes, List<Measure> measures) {
    return minutes.refreshOf(measures) instanceof AfterAnswer;
  }

  CompletableFuture<ScanStatistics> run() {
    return run(new CompletableFuture<>());
  }

  CompletableFuture<ScanStatistics> runAfterAnswer() {
    return run(new AfterAnswer());
  }

  /** Scans that come together wait for the first, and then compute only what it has left stale. */
  private CompletableFuture<ScanStatistics> run(CompletableFuture<ScanStatistics> done) {
    if (stale.hasStarted()) {
      minutes.rowsReadInstead(query.measures()).set(0);
    }
    CompletableFuture<?> other = minutes.beginRefresh(query.measures(), done);
    (other == null
            ? completedFuture(stale)
            : allotment
                .memory()
                .waitingFor(other)
                .thenApplyAsync(_ -> stale.again(), allotment.turns()))
        .thenCompose(this::refresh)
        .whenComplete((_, failure) -> {
          if (failure != null || stale.isDropped()) {
            // Totals that fail or do not fit are not started again until that has been paid for.
            minutes.rowsReadInstead(query.measures()).set(-SCANS_BEFORE_A_RETRY * work.rows());
          }
          minutes.endRefresh(query.measures(), done);
          done.complete(work);
        });
    return done;
  }

  private CompletableFuture<?> refresh(StaleMinutes due) {
    long series =
        due.hasStarted() || due.series() == 0
            ? view.densityBetween(query.minTime(), query.maxTime()).series()
            : due.series();
    CompletableFuture<?> whole =
        refreshNewest(due, due.keys(), due.times(), series)
            .thenCompose(rest -> refreshByFarms(due, rest));
    return due.keysOfPartialMinute().isEmpty()
        ? whole
        : whole.thenCompose(_ -> refreshPartialMinute(due));
  }

  /** The minutes that are still to do, and about how many series they have. */
  private record Rest(TimeSet times, long series) {}

  /**
   * The newest minutes have shown how large each farm is. The others are taken a few farms at a
   * time, since each cut in time makes every series be found, and its chunk decoded, once more.
   */
  private CompletableFuture<?> refreshByFarms(StaleMinutes due, Rest rest) {
    if (rest.times.isEmpty()) {
      return completedFuture(true);
    }
    long minutes = (rest.times.last() - rest.times.ranges().getFirst().first()) / MINUTE + 1;
    List<StaleMinutes.Part> parts = due.partsOf(mostGroups() / minutes);
    return Futures.inLanes(
            parts,
            1,
            (_, part) -> {
              long series = Math.max(part.series(), rest.series / parts.size());
              return refreshAll(due, part.keys(), new Rest(rest.times, series));
            })
        .thenRun(() -> due.finishParts(rest.times));
  }

  private CompletableFuture<Boolean> refreshAll(StaleMinutes due, List<KeyRange> keys, Rest rest) {
    return rest.times.isEmpty()
        ? completedFuture(true)
        : refreshNewest(due, keys, rest.times, rest.series)
            .thenCompose(next -> refreshAll(due, keys, next));
  }

  /** Takes as many of the newest minutes as fit in memory. */
  private CompletableFuture<Rest> refreshNewest(
      StaleMinutes due, List<KeyRange> keys, TimeSet left, long series) {
    if (left.isEmpty() || due.isDropped()) {
      return completedFuture(new Rest(TimeSet.NONE, 0));
    }
    List<Aggregate> aggregates = new ArrayList<>(aggregates());
    aggregates.add(new Aggregate(Aggregate.Function.SECONDS_WITH_ROWS, time(), null));
    long count = Math.clamp(mostGroups() / Math.max(1, series), 1, IN_WINDOW);
    var piece =
        new TimeSet.Range(
            Math.max(left.ranges().getLast().first(), left.last() + 1 - count * MINUTE),
            left.last());
    return scan(
            keys,
            piece,
            groupsOf(query.table().tagIds(), MINUTE, aggregates),
            found -> due.refresh(keys, piece, found))
        .thenApply(seen ->
            new Rest(left.within(Long.MIN_VALUE, piece.first() - 1), Math.max(seen, series / 8)));
  }

  /** Returns for how many pairs of a series and a minute one piece has room. */
  private long mostGroups() {
    long bytes = Math.min(MOST_BYTES, allotment.memory().largest() / 2 / scanner.parallelism());
    return bytes / ((query.distinctMeasures().size() + 1) * BYTES_PER_STATE);
  }

  private CompletableFuture<?> refreshPartialMinute(StaleMinutes due) {
    List<Integer> firstTag =
        query.table().tagIds().stream().filter(id -> id == query.table().firstTagId()).toList();
    return scan(
        due.keysOfPartialMinute(),
        due.partialMinute(),
        groupsOf(firstTag, 1, aggregates()),
        due::refreshPartialMinute);
  }

  private List<Aggregate> aggregates() {
    return query.distinctMeasures().stream().map(Measure::aggregate).toList();
  }

  private Expression.Column time() {
    return new Expression.Column(query.table().timeColumnId(), ValueType.TIMESTAMP);
  }

  private ScanPlan.Groups groupsOf(List<Integer> tagIds, long width, List<Aggregate> aggregates) {
    List<Expression> keys = new ArrayList<>();
    tagIds.forEach(id -> keys.add(new Expression.Column(id, ValueType.TEXT)));
    keys.add(new Expression.Bucket(time(), width, 0));
    return new ScanPlan.Groups(keys, aggregates, Integer.MAX_VALUE);
  }

  /** Gives how many series the groups have. */
  private CompletableFuture<Integer> scan(
      List<KeyRange> keys,
      TimeSet.Range times,
      ScanPlan.Groups groups,
      Consumer<ScanResult.Partial> use) {
    allotment.memory().check();
    var plan =
        new ScanPlan(
            query.table(), times.first(), times.last(), List.of(), null, null, groups, null);
    Allotment own = scanner.withOwnAccount(allotment);
    return completedFuture(keys.stream().map(view::within).toList())
        .thenCompose(views -> scanner.scanStored(plan, views, own, null))
        .thenApply(result -> {
          var found = (ScanResult.Partial) result;
          work = work.plus(found.statistics());
          use.accept(found);
          return found.keyCount();
        })
        .whenComplete((_, _) -> own.memory().close());
  }
}
