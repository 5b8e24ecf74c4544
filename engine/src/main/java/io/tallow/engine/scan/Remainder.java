package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.series.TimeSet;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/** The rows that a scan must still read after it has used a rollup's buckets. */
final class Remainder {
  private final Map<TimeSet.Range, List<RegionView>> byTimes =
      new TreeMap<>((one, other) ->
          one.first() != other.first()
              ? Long.compare(one.first(), other.first())
              : Long.compare(one.last(), other.last()));

  void add(RegionView view, TimeSet.Range times) {
    byTimes.computeIfAbsent(times, _ -> new ArrayList<>()).add(view);
  }

  /**
   * Scans one range of times after the other, and gives their answers after that of the buckets.
   */
  CompletableFuture<List<ScanResult>> addTo(
      ScanResult buckets,
      ScanPlan plan,
      Executor turns,
      BiFunction<ScanPlan, List<RegionView>, CompletableFuture<ScanResult>> scans) {
    List<ScanResult> parts = new ArrayList<>(List.of(buckets));
    CompletableFuture<List<ScanResult>> done = completedFuture(parts);
    // The two ends of a window are not worth another thread.
    Executor next = byTimes.size() <= 2 ? Runnable::run : turns;
    for (var each : byTimes.entrySet()) {
      ScanPlan part = plan.within(each.getKey().first(), each.getKey().last());
      done =
          done.thenComposeAsync(_ -> scans.apply(part, each.getValue()), next)
              .thenApply(found -> {
                parts.add(found);
                return parts;
              });
    }
    return done;
  }
}
