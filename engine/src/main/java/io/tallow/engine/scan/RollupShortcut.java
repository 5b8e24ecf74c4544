package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.RollupGroups;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a scan of raw rows from a rollup that gives the same answer. Only the stale buckets, and
 * those that the scan's times cut, are read from the rows.
 */
record RollupShortcut(ScanPlan plan, Rollup.Contents contents, RollupGroups groups) {
  /** A bucket costs about as much to read as so many rows. */
  private static final int ROWS_PER_BUCKET = 3;

  /** Chooses the suitable rollup with the fewest buckets to read, if any saves work. */
  static @Nullable RollupShortcut of(ScanPlan plan, List<RegionView> views) {
    RollupShortcut best = null;
    double bestGain = 0;
    for (RegionView view : views) {
      for (StoredRollup rollup : view.manifest().rollups()) {
        double gain = gainOf(plan, view.manifest(), rollup);
        RollupGroups groups =
            gain > bestGain ? RollupGroups.of(plan, rollup.contents(), rollup.query()) : null;
        if (groups != null) {
          best = new RollupShortcut(plan, rollup.contents(), groups);
          bestGain = gain;
        }
      }
    }
    return best;
  }

  private static double gainOf(ScanPlan plan, Manifest rows, StoredRollup rollup) {
    TimeSet usable =
        usable(plan, rollup)
            .within(
                rollup.buckets().minTime(), rollup.query().bucketEnd(rollup.buckets().maxTime()));
    return rowsIn(rows, usable) - ROWS_PER_BUCKET * rowsIn(rollup.buckets(), usable);
  }

  /** A sealed bucket may count rows that are gone. */
  private static TimeSet usable(ScanPlan plan, StoredRollup rollup) {
    long first = Math.max(plan.minTime(), Math.max(rollup.sealedBefore(), rollup.keptFrom()));
    return rollup.wholeBuckets(first, plan.maxTime()).minus(rollup.stale());
  }

  private static double rowsIn(Manifest manifest, TimeSet times) {
    double rows = 0;
    for (StoredObject object : manifest.objects()) {
      Extent extent = object.extent();
      double nanos =
          (double) Math.min(extent.maxTime(), times.last())
              - Math.max(extent.minTime(), times.first())
              + 1;
      rows +=
          extent.rowCount()
              * Math.max(0, nanos)
              / ((double) extent.maxTime() - extent.minTime() + 1);
    }
    return rows;
  }

  CompletableFuture<ScanResult> run(
      List<RegionView> views, Allotment allotment, Function<ScanPlan, Scan> scans) {
    Map<TimeSet.Range, List<RegionView>> raw = new LinkedHashMap<>();
    Reservation memory = allotment.memory();
    return CompletableFuture.supplyAsync(
            () -> Scratch.during(memory, () -> divide(views, raw)), allotment.turns())
        .thenCompose(buckets ->
            scans.apply(plan.withRowFilter(null).giving(groups.overBuckets())).run(buckets))
        .thenCompose(found -> {
          List<ScanResult> parts = new ArrayList<>();
          CompletableFuture<?> done = completedFuture(parts);
          for (var each : raw.entrySet()) {
            ScanPlan part = plan.within(each.getKey().first(), each.getKey().last());
            done =
                done.thenComposeAsync(
                        _ -> scans.apply(part).run(each.getValue()), allotment.turns())
                    .thenAccept(parts::add);
          }
          return done.thenApplyAsync(
              _ ->
                  Scratch.during(
                      memory,
                      () -> {
                        parts.addFirst(groups.asOfRows((ScanResult.Partial) found));
                        return ScanResults.merge(plan, parts);
                      }),
              allotment.turns());
        });
  }

  /**
   * Returns views of the buckets to use, and notes for which times each region's rows are needed.
   */
  private List<RegionView> divide(
      List<RegionView> views, Map<TimeSet.Range, List<RegionView>> raw) {
    List<RegionView> buckets = new ArrayList<>();
    for (RegionView view : views) {
      KeyRange keys = view.keysOf(plan);
      if (keys != null) {
        StoredRollup rollup = StaleBuckets.rollupOf(view, contents, plan, keys);
        TimeSet others = usable(plan, rollup).complement().within(plan.minTime(), plan.maxTime());
        buckets.add(new StaleBuckets(view, rollup, keys, others).viewWith(List.of()));
        others
            .ranges()
            .forEach(range -> raw.computeIfAbsent(range, _ -> new ArrayList<>()).add(view));
      }
    }
    return buckets;
  }
}
