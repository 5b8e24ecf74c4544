package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs plans over snapshots, with the summaries and last values that all scans share. */
public final class Scanner {
  private final int parallelism;
  private final MinuteSummaries summaries;
  private final LatestIndex latest;

  /** Besides the cache, summaries and last values may each take an eighth of its size. */
  public Scanner(int parallelism, long cacheBytes) {
    summaries = new MinuteSummaries(cacheBytes / 8);
    latest = new LatestIndex(cacheBytes / 8);
    this.parallelism = parallelism;
  }

  public CompletableFuture<ScanResult> scan(
      ScanPlan plan, List<RegionView> views, Allotment allotment) {
    return completedFuture(plan)
        .thenCompose(_ ->
            WideningScan.run(
                plan,
                views,
                allotment,
                each -> new Scan(each, allotment, parallelism, summaries, latest).run(views)));
  }
}
