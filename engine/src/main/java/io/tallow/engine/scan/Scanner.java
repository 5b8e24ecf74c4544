package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs plans over snapshots: small ones at once, and large ones spread over the workers. */
public final class Scanner {
  /** About a third of a millisecond. Handing less to another thread costs more than it frees. */
  private static final long MOST_WORK_ON_CALLER = 64 << 10;

  private static final long LEAST_WORK_PER_WORKER = 48 << 10;
  private static final long PAGE_BYTES = 16 << 20;

  private final int parallelism;
  private final MinuteSummaries summaries;
  private final LatestIndex latest;

  /**
   * Besides the cache, summaries and last values may each take an eighth of its size, and running
   * scans half.
   */
  public Scanner(int parallelism, long cacheBytes) {
    summaries = new MinuteSummaries(cacheBytes / 8);
    latest = new LatestIndex(cacheBytes / 8);
    this.parallelism = parallelism;
  }

  public CompletableFuture<ScanResult> scan(
      ScanPlan plan, List<RegionView> views, Executor workers, Reservation account) {
    return completedFuture(views).thenCompose(all -> widen(plan, all, workers, account));
  }

  private CompletableFuture<ScanResult> widen(
      ScanPlan plan, List<RegionView> views, Executor workers, Reservation account) {
    if (plan.output() instanceof ScanPlan.RawRows rows
        && !rows.orderToCutBy().isEmpty()
        && rows.order().getFirst()
            instanceof ScanPlan.RowOrder(Expression.Column key, boolean newest, _)
        && key.id() == plan.table().timeColumnId()) {
      return new WideningScan(plan, newest, views, narrow -> once(narrow, views, workers, account))
          .start();
    }
    return once(plan, views, workers, account);
  }

  private CompletableFuture<ScanResult> once(
      ScanPlan plan, List<RegionView> views, Executor workers, Reservation account) {
    ScanColumns columns = new ScanColumns(plan);
    TagMatcher tags = new TagMatcher(plan.tagFilters(), plan.table().firstTagId());

    LatestIndex.Reader lastValues = latest.reader(plan.tagFilters());
    List<CompletableFuture<List<Slice>>> regions = new ArrayList<>();
    for (RegionView view : views) {
      Selection all =
          new Selection(view.range(), plan.minTime(), plan.maxTime(), columns.fields, tags);
      List<KeyRange> ranges = plan.keyRanges(view.range());
      regions.add(
          view.indexes(all)
              .thenApply(objects ->
                  cut(view, objects, all, ranges, WorkEstimate.of(columns, view, objects, all))));
    }

    return Futures.all(regions)
        .thenCompose(slices -> run(columns, slices, lastValues, workers, account))
        .thenApply(parts -> ScanResults.merge(plan, parts));
  }

  private static List<Slice> cut(
      RegionView view,
      List<RegionView.Indexed> objects,
      Selection all,
      List<KeyRange> ranges,
      WorkEstimate estimate) {
    List<Slice> slices = new ArrayList<>();
    ranges.forEach(keys -> slices.addAll(Slice.cut(view, objects, all.withKeys(keys), estimate)));
    return slices;
  }

  private CompletableFuture<List<ScanResult>> run(
      ScanColumns columns,
      List<List<Slice>> regions,
      LatestIndex.Reader lastValues,
      Executor workers,
      Reservation account) {
    List<Slice> slices = new ArrayList<>();
    regions.forEach(slices::addAll);
    if (columns.needsOnlyLast()) {
      slices.replaceAll(slice ->
          lastValues.lighten(
              slice, WorkEstimate.of(columns, slice.view(), slice.objects(), slice.selection())));
    }
    long work = 0;
    for (Slice slice : slices) {
      work += slice.work();
    }
    List<List<Slice>> shares = divide(slices, work);
    // Calls, such as patterns, can cost anything.
    boolean isSmall = work <= MOST_WORK_ON_CALLER && !columns.hasCalls();
    List<CompletableFuture<ScanResult>> parts = new ArrayList<>();
    for (List<Slice> share : shares) {
      ScanPart part =
          new ScanPart(collector(columns, shares.size(), lastValues, account), share, workers);
      int regionCount = parts.isEmpty() ? regions.size() : 0;
      parts.add(
          completedFuture(regionCount)
              .thenComposeAsync(part::run, isSmall ? Runnable::run : workers));
    }
    return Futures.all(parts);
  }

  /** Gives each worker consecutive slices, so that sums do not depend on the workers' timing. */
  private List<List<Slice>> divide(List<Slice> slices, long work) {
    int count = Math.clamp(work / LEAST_WORK_PER_WORKER, 1, parallelism);
    List<List<Slice>> shares = new ArrayList<>();
    int from = 0;
    long done = 0;
    for (int i = 0; i < slices.size(); i++) {
      long middle = done + slices.get(i).work() / 2;
      if (i > from && shares.size() + 1 < count && middle > work * (shares.size() + 1) / count) {
        shares.add(slices.subList(from, i));
        from = i;
      }
      done += slices.get(i).work();
    }
    shares.add(slices.subList(from, slices.size()));
    return shares;
  }

  private Collector collector(
      ScanColumns columns, int partCount, LatestIndex.Reader lastValues, Reservation account) {
    return switch (columns.plan.output()) {
      case ScanPlan.Groups groups when columns.needsOnlyLast() ->
          new LatestCollector(columns, account, groups, lastValues);
      case ScanPlan.Groups groups -> new GroupCollector(columns, account, groups, summaries);
      case ScanPlan.RawRows rows when rows.orderToCutBy().isEmpty() ->
          new PageCollector(
              columns, account, rows, rows.pageRows() / partCount, PAGE_BYTES / partCount);
      case ScanPlan.RawRows rows -> new TopRowsCollector(columns, account, rows);
    };
  }
}
