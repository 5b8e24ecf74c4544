package io.tallow.engine.scan;

import io.tallow.engine.minutes.RecentMinutes;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.RollupGroups;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a scan of raw rows from a rollup that gives the same answer. Only the stale buckets, and
 * those that the scan's times cut, are read from the rows.
 */
record RollupShortcut(
    ScanPlan plan, Rollup.Contents contents, RollupGroups groups, boolean isOfMinutes) {
  /** A bucket costs about as much to read as so many rows. */
  private static final int ROWS_PER_BUCKET = 3;

  /** Chooses the suitable rollup with the fewest buckets to read, if any saves work. */
  static @Nullable RollupShortcut of(ScanPlan plan, List<RegionView> views) {
    RollupShortcut best = null;
    double bestGain = 0;
    for (RegionView view : views) {
      for (StoredRollup rollup : view.manifest().rollups()) {
        double gain = mayServe(plan, view, rollup) ? gainOf(plan, view.manifest(), rollup) : 0;
        RollupGroups groups =
            gain > bestGain
                ? RollupGroups.of(ofStoredTimes(plan, views), rollup.contents(), rollup.query())
                : null;
        if (groups != null) {
          best = new RollupShortcut(plan, rollup.contents(), groups, rollup.isOfMinutes());
          bestGain = gain;
        }
      }
    }
    return best;
  }

  /** Whether a zone's days are made of whole buckets depends on how far back the rows go. */
  private static ScanPlan ofStoredTimes(ScanPlan plan, List<RegionView> views) {
    return plan.notBefore(
        views.stream().mapToLong(view -> view.manifest().minTime()).min().orElseThrow());
  }

  private static boolean mayServe(ScanPlan plan, RegionView view, StoredRollup rollup) {
    RecentMinutes recent = view.stamp().minutes();
    return (double) plan.maxTime() - plan.minTime() > (double) rollup.query().bucket().width()
        && (!rollup.isOfMinutes()
            || (recent != null
                && !recent.hasGivenUp(rollup.contents())
                && plan.table().tagIds().stream().allMatch(id -> id < rollup.contents().id())));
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

  CompletableFuture<ScanResult> run(List<RegionView> views, Allotment allotment, Scanner scanner) {
    Remainder raw = new Remainder();
    Function<ScanPlan, Scan> scans = scanner.scansOf(allotment, null);
    // The minutes only save work, so a failure to read them must not stop the scan.
    Allotment ofBuckets = isOfMinutes ? scanner.withOwnAccount(allotment) : allotment;
    CompletableFuture<ScanResult> buckets =
        CompletableFuture.supplyAsync(
                () -> Scratch.during(ofBuckets.memory(), () -> divide(views, raw)),
                allotment.turns())
            .thenCompose(stored ->
                scanner
                    .scansOf(ofBuckets, null)
                    .apply(plan.withRowFilter(null).giving(groups.overBuckets()))
                    .run(stored));
    if (!isOfMinutes) {
      return buckets.thenCompose(found -> addRows(found, raw, allotment, scans));
    }
    return buckets
        .handle((found, failure) -> {
          ofBuckets.memory().close();
          if (failure == null) {
            allotment.memory().charge(found.weight() * Long.BYTES * Collector.COPIES);
            return addRows(found, raw, allotment, scans);
          }
          giveUpIfDamaged(views, TallowException.of(failure).code());
          return scans.apply(plan).run(views);
        })
        .thenCompose(answer -> answer);
  }

  private void giveUpIfDamaged(List<RegionView> views, ErrorCode code) {
    if (!code.isTemporary() && code.httpStatus() >= 500) {
      views.stream()
          .flatMap(view -> Stream.ofNullable(view.stamp().minutes()))
          .forEach(recent -> recent.giveUp(contents));
    }
  }

  private CompletableFuture<ScanResult> addRows(
      ScanResult buckets, Remainder raw, Allotment allotment, Function<ScanPlan, Scan> scans) {
    Reservation memory = allotment.memory();
    return raw.addTo(buckets, plan, allotment.turns(), (part, some) -> scans.apply(part).run(some))
        .thenApplyAsync(
            parts ->
                Scratch.during(
                    memory,
                    () -> {
                      parts.set(0, groups.asOfRows((ScanResult.Partial) parts.getFirst()));
                      return ScanResults.merge(plan, parts);
                    }),
            allotment.turns());
  }

  /**
   * Returns views of the buckets to use, and notes for which times each region's rows are needed.
   */
  private List<RegionView> divide(List<RegionView> views, Remainder raw) {
    List<RegionView> buckets = new ArrayList<>();
    for (RegionView view : views) {
      KeyRange keys = view.keysOf(plan);
      if (keys != null) {
        StoredRollup rollup = StaleBuckets.rollupOf(view, contents, plan, keys);
        TimeSet others = usable(plan, rollup).complement().within(plan.minTime(), plan.maxTime());
        buckets.add(new StaleBuckets(view, rollup, keys, others).viewWith(List.of()));
        others.ranges().forEach(range -> raw.add(view, range));
      }
    }
    return buckets;
  }
}
