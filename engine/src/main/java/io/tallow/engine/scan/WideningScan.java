package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.series.Extent;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Looks for the newest or oldest rows in ever longer stretches at that end of the data, so that
 * {@code ORDER BY time DESC LIMIT 10} does not read months of objects.
 */
final class WideningScan {
  private static final double FIRST_NANOS = 60e9;
  private static final int GROWTH = 16;

  private final ScanPlan plan;
  private final ScanPlan.RawRows output;
  private final boolean newest;
  private final Function<ScanPlan, CompletableFuture<ScanResult>> scanner;
  private long first = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;

  WideningScan(
      ScanPlan plan,
      boolean newest,
      List<RegionView> views,
      Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    this.plan = plan;
    this.output = (ScanPlan.RawRows) plan.output();
    this.newest = newest;
    this.scanner = scanner;
    for (RegionView view : views) {
      view.objects().forEach(object -> include(object.extent()));
      view.memtables().forEach(memtable -> include(memtable.extent()));
    }
  }

  private void include(Extent extent) {
    first = Math.min(first, Math.max(extent.minTime(), plan.minTime()));
    last = Math.max(last, Math.min(extent.maxTime(), plan.maxTime()));
  }

  CompletableFuture<ScanResult> start() {
    return within(FIRST_NANOS);
  }

  private CompletableFuture<ScanResult> within(double nanos) {
    if (nanos * 2 > (double) last - first) {
      return scanner.apply(plan);
    }
    ScanPlan narrow =
        newest ? plan.within(last - (long) nanos, last) : plan.within(first, first + (long) nanos);
    return scanner
        .apply(narrow)
        .thenCompose(result ->
            ((ScanResult.Page) result).size() >= output.limit()
                ? completedFuture(result)
                : within(nanos * GROWTH));
  }
}
