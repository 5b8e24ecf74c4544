package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.Extent;
import io.tallow.model.Rollup;
import io.tallow.model.expression.Expression;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the newest or oldest rows or time buckets in ever longer stretches at that end of the
 * data, so that {@code ORDER BY time DESC LIMIT 10} does not read months of objects.
 */
final class WideningScan {
  private static final double FIRST_NANOS = 60e9;
  private static final int GROWTH = 16;

  private final ScanPlan plan;
  private final boolean newest;
  private final long enough;
  private final Expression.@Nullable Bucket bucket;
  private long first = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;

  private WideningScan(
      ScanPlan plan, boolean newest, long enough, Expression.@Nullable Bucket bucket) {
    this.plan = plan;
    this.newest = newest;
    this.enough = enough;
    this.bucket = bucket;
  }

  /** Scans once over all of the plan's times, unless the plan wants only one end of them. */
  static CompletableFuture<ScanResult> run(
      ScanPlan plan,
      List<RegionView> views,
      Allotment allotment,
      Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    WideningScan scan = of(plan);
    if (scan == null) {
      return scanner.apply(plan);
    }
    for (RegionView view : views) {
      view.manifest().objects().forEach(object -> scan.include(object.extent()));
      view.memtables().forEach(memtable -> scan.include(memtable.extent()));
    }
    Rollup.Contents rollup = plan.table().rollup();
    if (rollup != null) {
      // A bucket starts before its rows, and may outlive them.
      scan.first = Math.max(plan.minTime(), RollupQuery.of(rollup).bucketStart(scan.first));
      for (RegionView view : views) {
        StoredRollup.in(view.manifest(), rollup)
            .buckets()
            .objects()
            .forEach(object -> scan.include(object.extent()));
      }
    }
    double nanos = Math.max(FIRST_NANOS, scan.bucket == null ? 0 : (double) scan.bucket.width());
    return scan.within(nanos, allotment.memory(), scanner);
  }

  private static @Nullable WideningScan of(ScanPlan plan) {
    if (plan.output() instanceof ScanPlan.RawRows rows && !rows.orderToCutBy().isEmpty()) {
      ScanPlan.RowOrder first = rows.order().getFirst();
      Expression.Bucket bucket = first.key() instanceof Expression.Bucket given ? given : null;
      return (bucket == null ? first.key() : bucket.input()) instanceof Expression.Column key
              && key.id() == plan.table().timeColumnId()
          ? new WideningScan(plan, first.descending(), rows.limit(), bucket)
          : null;
    }
    if (plan.output() instanceof ScanPlan.Groups groups
        && groups.firstBuckets()
            instanceof ScanPlan.FirstBuckets(Expression.Bucket bucket, boolean newest, long count)
        && bucket.input() instanceof Expression.Column key
        && key.id() == plan.table().timeColumnId()) {
      return new WideningScan(plan, newest, count, bucket);
    }
    return null;
  }

  private void include(Extent extent) {
    first = Math.min(first, Math.max(extent.minTime(), plan.minTime()));
    last = Math.max(last, Math.min(extent.maxTime(), plan.maxTime()));
  }

  private CompletableFuture<ScanResult> within(
      double nanos, Reservation memory, Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    if (nanos * 3 > (double) last - first) {
      return scanner.apply(plan);
    }
    long held = memory.held();
    return scanner
        .apply(newest ? from(last - (long) nanos) : before(first + 2 * (long) nanos))
        .thenCompose(result -> {
          if (result.size() >= enough) {
            return completedFuture(result);
          }
          memory.release(memory.held() - held);
          return within(nanos * GROWTH, memory, scanner);
        });
  }

  private ScanPlan from(long time) {
    return plan.within(wholeBuckets(time), last);
  }

  private ScanPlan before(long time) {
    return plan.within(first, wholeBuckets(time) - 1);
  }

  private long wholeBuckets(long time) {
    return bucket == null ? time : bucket.floor(time);
  }
}
