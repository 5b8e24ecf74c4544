package io.tallow.engine;

import io.tallow.engine.object.Run;
import io.tallow.engine.scan.RegionView;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses runs to merge. Only neighbours merge, since their order decides which write wins, and
 * only runs of similar size, so a sample is rewritten about once each time its run grows fourfold.
 */
final class CompactionPolicy {
  /** Rows this recent are meant to be served from memory. */
  static final long HOT_NANOS = TimeUnit.MINUTES.toNanos(65);

  private static final int FAN_IN = 4;
  private static final int LEAST_GROWTH = 3;
  private static final long MOST_WEIGHT = 512 << 20;

  /** A rewrite holds all stored rows of one series in memory. */
  private static final long MOST_WEIGHT_PER_SERIES = 32 << 20;

  /** Keeps the run that holds the start of the last hour from dragging much else into the cache. */
  private static final long HOT_SPAN_NANOS = TimeUnit.MINUTES.toNanos(50);

  private static final long COLD_SPAN_NANOS = TimeUnit.DAYS.toNanos(1);

  /** Past this many runs, small neighbours merge whatever their sizes. */
  private static final int CROWDED_RUNS = 24;

  private final KeyRange range;
  private final TableSchema schema;
  private final long nowNanos;

  CompactionPolicy(KeyRange range, TableSchema schema, long nowNanos) {
    this.range = range;
    this.schema = schema;
    this.nowNanos = nowNanos;
  }

  @Nullable RewritePlan plan(List<Run> runs, boolean full) {
    if (runs.isEmpty()) {
      return null;
    }
    if (full) {
      return merging(runs, startOfFullMerge(runs), runs.size());
    }
    long oldestLive = schema.oldestLiveTime(nowNanos);
    if (Run.objectsOf(runs).stream().anyMatch(object -> object.extent().maxTime() < oldestLive)) {
      // Any rewrite drops the objects that have expired whole.
      return merging(runs, 0, 0);
    }
    for (int end = runs.size(); end > 0; end--) {
      int start = startOfMerge(runs, end);
      if (start < end) {
        return merging(runs, start, end);
      }
    }
    return null;
  }

  private static int startOfFullMerge(List<Run> runs) {
    int start = runs.size() - 1;
    long perSeries = runs.getLast().weightPerSeries();
    while (start > 0
        && perSeries + runs.get(start - 1).weightPerSeries() <= MOST_WEIGHT_PER_SERIES) {
      perSeries += runs.get(--start).weightPerSeries();
    }
    return start;
  }

  /** Returns the start of the longest stretch up to {@code end} that is worth rewriting, or end. */
  private int startOfMerge(List<Run> runs, int end) {
    Run last = runs.get(end - 1);
    int best = isStale(last) ? end - 1 : end;
    long total = 0;
    long perSeries = 0;
    long largest = 0;
    for (int start = end - 1; start >= 0; start--) {
      total += runs.get(start).weight();
      largest = Math.max(largest, runs.get(start).weight());
      perSeries += runs.get(start).weightPerSeries();
      if (total > MOST_WEIGHT
          || perSeries > MOST_WEIGHT_PER_SERIES
          || last.lastFlush() - runs.get(start).firstFlush() > longestSpan(last)) {
        break;
      }
      boolean isBalanced = end - start >= FAN_IN && total >= largest * LEAST_GROWTH;
      best = isBalanced || end - start >= CROWDED_RUNS ? start : best;
    }
    return best;
  }

  private long longestSpan(Run last) {
    long span = last.lastFlush() >= nowNanos - HOT_NANOS ? HOT_SPAN_NANOS : COLD_SPAN_NANOS;
    // Short runs expire whole, at no cost.
    return schema.ttlNanos() == 0 ? span : Math.min(span, schema.ttlNanos() / 4);
  }

  /** Tells whether a run keeps rows that expired long ago, or under an earlier TTL. */
  private boolean isStale(Run run) {
    double expiredFor = (double) schema.oldestLiveTime(nowNanos) - run.minTime();
    return expiredFor > schema.ttlNanos() / 2.0 || run.minTime() < schema.expiredBefore();
  }

  private RewritePlan merging(List<Run> runs, int start, int end) {
    RegionView input =
        new RegionView(
            range, RegionView.Stamp.NONE, Run.objectsOf(runs.subList(start, end)), List.of());
    return new RewritePlan(
        runs.subList(0, start),
        input,
        runs.subList(end, runs.size()),
        runs.get(start).firstFlush(),
        runs.get(Math.max(start, end - 1)).lastFlush(),
        schema,
        nowNanos);
  }
}
