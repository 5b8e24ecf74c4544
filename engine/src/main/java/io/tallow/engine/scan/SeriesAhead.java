package io.tallow.engine.scan;

import io.tallow.engine.object.Run;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Keeps "last values up to now" fast when a few series have later rows, as from a wrong clock. The
 * index and the digest know only the very last values, so the scan first runs without its end, and
 * sets those series aside. Then it reads just them, up to the end.
 */
final class SeriesAhead {
  /** Reading one series alone costs about as much as this many in a row. */
  private static final int SERIES_PER_LOOKUP = 32;

  private static final int MOST_KEYS = 4096;

  /** Allows for clocks that differ. A wrong guess at the present costs only time. */
  private static final long SLACK_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ScanPlan plan;
  private final LongSortedSet keys = new LongAVLTreeSet();
  private long seriesSeen;

  SeriesAhead(ScanPlan plan) {
    this.plan = plan;
  }

  /** Tells whether a scan ends at about the present, and yet before some flushed row. */
  static boolean areLikely(ScanPlan plan, List<RegionView> views) {
    boolean hasLaterRows = false;
    for (RegionView view : views) {
      List<Run> runs = view.manifest().runs();
      if (!runs.isEmpty() && plan.maxTime() < runs.getLast().lastFlush() - SLACK_NANOS) {
        return false;
      }
      hasLaterRows |= view.manifest().maxTime() > plan.maxTime();
    }
    return hasLaterRows;
  }

  CompletableFuture<ScanResult> run(
      List<RegionView> views, Reservation memory, Function<ScanPlan, Scan> scans) {
    long held = memory.held();
    return scans
        .apply(plan.within(plan.minTime(), Long.MAX_VALUE))
        .settingAside(this)
        .run(views)
        .thenCompose(others -> {
          if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(others);
          }
          if (keys.size() > Math.min(MOST_KEYS, seriesSeen / SERIES_PER_LOOKUP)) {
            memory.release(memory.held() - held);
            return scans.apply(plan).run(views);
          }
          // A series that both passes read counts once, since only last values are asked for.
          return scans
              .apply(plan)
              .onlyOver(keys.toLongArray())
              .run(views)
              .thenApply(ahead -> ScanResults.merge(plan, List.of(others, ahead)));
        });
  }

  /** Notes the series that go on past the end, and returns that end. Any worker may call it. */
  synchronized long setAside(LatestRows series) {
    seriesSeen += series.size();
    if (keys.size() <= MOST_KEYS) {
      series.forEachKeyAfter(plan.maxTime(), keys::add);
    }
    return plan.maxTime();
  }
}
