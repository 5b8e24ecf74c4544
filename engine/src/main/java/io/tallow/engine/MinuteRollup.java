package io.tallow.engine;

import static io.tallow.engine.minutes.Minutes.MINUTE;
import static java.util.Objects.requireNonNull;

import io.tallow.engine.minutes.Measure;
import io.tallow.engine.minutes.Minutes;
import io.tallow.engine.minutes.RecentMinutes;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.StaleBuckets;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.RollupParts;
import io.tallow.model.scan.RollupQuery;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines the rollup by minute that a region stores for itself. It has the aggregates that queries
 * of the whole region use, and flushes fill it from the {@link RecentMinutes}. Queries that reach
 * back further than the totals in memory read it in place of rows, and so does a next owner that
 * has no primer.
 *
 * <p>Unlike a view's rollup, it is never sealed: its buckets go when their rows do.
 */
final class MinuteRollup {
  private static final long KEPT_NANOS = TimeUnit.HOURS.toNanos(3);

  /**
   * Longer blocks cost each flush more, and shorter ones give a new owner more objects to fetch.
   */
  private static final long BLOCK_NANOS = 32 * MINUTE;

  /** With a primer, a block waits so long after its end, so that late rows seldom change it. */
  private static final long SETTLING_NANOS = 10 * MINUTE;

  /** A new owner gives queries so long to ask for all the stored aggregates again. */
  private static final long PATIENCE_NANOS = 25 * MINUTE;

  /** Its columns lie so far beyond the table's, which leaves room for the table to gain some. */
  private static final int SPARE_COLUMN_IDS = 4096;

  private MinuteRollup() {}

  /** Returns a manifest without the minutes that are old, or whose rows may be partly deleted. */
  static Manifest expire(Manifest manifest, long oldestLive, long nowNanos) {
    StoredRollup stored = manifest.rollupOfMinutes();
    if (stored == null) {
      return manifest;
    }
    StoredRollup rest = stored.expiredBefore(keptFrom(oldestLive, nowNanos));
    Manifest buckets = rest.buckets().keeping(extent -> extent.maxTime() >= rest.keptFrom());
    return manifest.withRollupOfMinutes(
        buckets.objects().isEmpty() ? null : rest.withBuckets(buckets));
  }

  private static long keptFrom(long oldestLive, long nowNanos) {
    return Math.ceilDiv(Math.max(oldestLive, nowNanos - KEPT_NANOS), MINUTE) * MINUTE;
  }

  /**
   * Returns the rollup whose stale minutes a flush should now store, or null. It is a new one if
   * queries have come to want other aggregates.
   */
  static @Nullable StoredRollup due(
      Manifest manifest, RecentMinutes recent, TableSchema schema, long nowNanos) {
    StoredRollup stored = manifest.rollupOfMinutes();
    boolean isSound =
        stored != null
            && !recent.hasGivenUp(stored.contents())
            && stored.contents().id() >= schema.nextColumnId();
    List<Aggregate> parts = partsOf(recent.measuresOfAllFarms(), schema.timeColumn().id());
    if (stored != null && isSound) {
      List<Aggregate> kept = stored.query().aggregates();
      if (kept.equals(parts)
          || (recent.ageNanos() < PATIENCE_NANOS && kept.size() >= parts.size())) {
        return stored;
      }
    }
    if (parts.size() == 1) {
      return null;
    }
    var minute = new Expression.Bucket(requireNonNull(parts.getLast().input()), MINUTE, 0);
    int id =
        Math.max(
            schema.nextColumnId() + SPARE_COLUMN_IDS,
            stored == null ? 0 : stored.contents().id() + 1);
    var contents =
        new Rollup.Contents(
            id, new RollupQuery(minute, minute, null, parts).encode(), Long.MIN_VALUE);
    // It starts where the totals in memory do, so that it reads no rows.
    long from = Math.max(schema.oldestLiveTime(nowNanos), nowNanos - CompactionPolicy.HOT_NANOS);
    return StoredRollup.in(manifest, contents).expiredBefore(keptFrom(from, nowNanos));
  }

  /** Returns the last time that a flush stores. It leaves the newest blocks to a primer. */
  static long lastTimeToStore(long nowNanos, boolean hasPrimer) {
    return hasPrimer
        ? Math.floorDiv(nowNanos - SETTLING_NANOS, BLOCK_NANOS) * BLOCK_NANOS - 1
        : Minutes.of(nowNanos) * MINUTE - 1;
  }

  static TimeSet staleTimes(StoredRollup rollup, long end) {
    return rollup.stale().within(Long.MIN_VALUE, end);
  }

  /**
   * Returns the block that has the newest of the {@link #staleTimes}. Its other minutes are stored
   * again too, so that the new object replaces the old one whole.
   */
  static StaleBuckets nextBlock(RegionView rows, StoredRollup rollup, long end, long mostRows) {
    long newest = staleTimes(rollup, end).last();
    for (long width = BLOCK_NANOS; ; width /= 2) {
      long start = Math.floorDiv(newest, width) * width;
      TimeSet times = TimeSet.of(start, start + width - 1).within(rollup.keptFrom(), end);
      var block = new StaleBuckets(rows, rollup, rows.range(), times);
      if (width == MINUTE || block.fitsIn(mostRows)) {
        return block;
      }
    }
  }

  /** It leaves out first and last values, whose stored parts are not among the totals in memory. */
  private static List<Aggregate> partsOf(List<Measure> measures, int timeId) {
    Stream<Aggregate> parts =
        measures.stream()
            .sorted(Comparator.comparingLong(Measure::id))
            .flatMap(each -> Stream.ofNullable(RollupParts.of(each.aggregate())))
            .filter(some -> some.stream().allMatch(part -> Measure.of(part, timeId) != null))
            .flatMap(List::stream);
    return Stream.concat(parts, Stream.of(Measure.secondsOf(timeId))).distinct().toList();
  }
}
