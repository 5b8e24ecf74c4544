package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One worker's share of a scan. */
final class ScanPart implements SliceWalk.Visitor {
  private final Collector collector;
  private final List<Slice> slices;
  private final Executor workers;
  private ScanStatistics statistics = ScanStatistics.NONE;

  ScanPart(Collector collector, List<Slice> slices, Executor workers) {
    this.collector = collector;
    this.slices = slices;
    this.workers = workers;
  }

  CompletableFuture<ScanResult> run(int regionCount) {
    statistics = new ScanStatistics(regionCount, 0, 0, 0);
    long pageBytes = 0;
    for (Slice slice : slices) {
      pageBytes = Math.max(pageBytes, slice.bytes());
    }
    collector.account.charge(pageBytes < Collector.STEP_BYTES ? 0 : pageBytes);
    return new SliceWalk(slices, workers, true, this)
        .start()
        .thenApply(visited -> collector.finish(slices.subList(visited, slices.size()), statistics));
  }

  @Override
  public CompletableFuture<Boolean> visit(Slice slice, SeriesMerger series) {
    collector.account.check();
    boolean hasRoom = collector.addAll(slice, series);
    if (hasRoom && collector.isPaused()) {
      return completedFuture(series).thenComposeAsync(rest -> visit(slice, rest), workers);
    }
    statistics = statistics.plus(series.statistics());
    return completedFuture(hasRoom);
  }
}
