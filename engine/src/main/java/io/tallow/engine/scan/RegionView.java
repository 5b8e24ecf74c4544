package io.tallow.engine.scan;

import io.tallow.engine.minutes.RecentMinutes;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The places that hold a region's rows at one moment, oldest first. Any thread may read it. */
public record RegionView(
    KeyRange range, Stamp stamp, Manifest manifest, List<UnflushedRows> memtables) {
  /**
   * Places a view among all others.
   *
   * @param region tells this region from the engine's others
   * @param version tells this list of objects from the region's other lists
   * @param position how far the region's writes had got
   * @param isForQuery whether its scans decide which minute totals are kept
   */
  public record Stamp(
      long region,
      long version,
      long position,
      @Nullable RecentMinutes minutes,
      boolean isForQuery) {
    /** For a view that is used once, so that nothing is kept of its scans. */
    public static final Stamp NONE = new Stamp(-1, -1, -1, null, false);

    boolean isLasting() {
      return position >= 0;
    }
  }

  /** Estimates for some times, from the sources that reach into them. */
  record Density(long series, long rows, double rowsPerSeriesMinute) {}

  /**
   * Returns the range from the first to the last of its keys that a plan wants, if it wants any.
   */
  @Nullable KeyRange keysOf(ScanPlan plan) {
    List<KeyRange> wanted = plan.keyRanges(range);
    return wanted.isEmpty()
        ? null
        : new KeyRange(wanted.getFirst().first(), wanted.getLast().last());
  }

  RegionView within(KeyRange keys) {
    return new RegionView(keys, stamp, manifest, memtables);
  }

  long minTime() {
    long earliest = manifest.minTime();
    for (int i = 0; i < memtables.size(); i++) {
      earliest = Math.min(earliest, memtables.get(i).extent().minTime());
    }
    return earliest;
  }

  long maxTime() {
    long latest = manifest.maxTime();
    for (int i = 0; i < memtables.size(); i++) {
      latest = Math.max(latest, memtables.get(i).extent().maxTime());
    }
    return latest;
  }

  Density densityBetween(long minTime, long maxTime) {
    List<List<Extent>> runs = new ArrayList<>();
    manifest
        .runs()
        .forEach(run -> runs.add(run.objects().stream().map(StoredObject::extent).toList()));
    memtables.forEach(memtable -> runs.add(List.of(memtable.extent())));
    long series = 0;
    long rows = 0;
    double rowsPerSeriesMinute = 0;
    for (List<Extent> run : runs) {
      long inRun = 0;
      for (Extent extent : run) {
        if (extent.minTime() <= maxTime && extent.maxTime() >= minTime) {
          inRun += extent.seriesCount();
          rows += extent.rowCount();
          rowsPerSeriesMinute = Math.max(rowsPerSeriesMinute, extent.rowsPerSeriesMinute());
        }
      }
      series = Math.max(series, inRun);
    }
    return new Density(series, rows, rowsPerSeriesMinute);
  }
}
