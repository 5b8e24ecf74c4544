package io.tallow.storage.region;

import io.tallow.model.TableSchema;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.node.ConfirmedClock;
import java.time.Duration;

/**
 * Says from when a region's rows are visible, restorable and kept.
 *
 * <p>Queries see the <em>visible</em> rows. Earlier ones are <em>restorable</em> while the shorter
 * TTL or the leap of the clock that hides them can be taken back, so corrections and new
 * constraints cover them. All those are <em>kept</em>, and rewrites delete only what is not.
 */
public record RegionExpiry(Region region, ConfirmedClock clock) {
  /** Returns a plan without the rows or buckets that it may not see at a time. */
  public ScanPlan limit(ScanPlan plan, long nowNanos) {
    TableSchema table = region.schema();
    return plan.liveAt(
        plan.table().withHiddenRows() ? keptAt(table, clock.settledNanos(window(), false)) : table,
        nowNanos);
  }

  /**
   * A process that has just started cannot rule out a leap before its start. With a view it must,
   * since a correction would show in the buckets of rows that have really expired.
   */
  public long restorableFrom(long nowNanos) {
    TableSchema table = region.schema();
    long settled = clock.settledNanos(window(), isInherited() && table.allRollups().isEmpty());
    return keptAt(table, settled).oldestLiveTime(nowNanos);
  }

  /** Returns the schema with the TTLs by which rewrites delete, at {@link #rewriteTime}. */
  public TableSchema keptSchema() {
    long settled = Math.min(clock.settledNanos(window(), isInherited()), clock.deletableNanos());
    return region
        .schema()
        .withEachExpiry(each -> {
          TableSchema kept = each.keptAt(settled, window());
          return sparingSince(kept, Math.min(settled, provenTime(kept.ttlNanos())));
        });
  }

  /**
   * A lone host cannot tell a clock that is ahead from a long time switched off. It goes by the
   * newest row that the region had when it opened, and by the time that it has run since. Once that
   * is a whole TTL, those rows have expired whatever the clock says.
   */
  private long provenTime(long ttlNanos) {
    long running = clock.runningNanos();
    long newest = region.newestAtOpening();
    return !clock.isOnOneHost()
            || window().isZero()
            || !isInherited()
            || newest == Long.MIN_VALUE
            || running > ttlNanos
        ? Long.MAX_VALUE
        : Math.clamp(newest, 0, Long.MAX_VALUE - running) + running;
  }

  /** A pending change may have raised the TTL already, so nothing more expires under a mark. */
  public long rewriteTime() {
    return region.spec().mark() == RegionSpec.Mark.FULL || region.isHeld()
        ? Probe.UNKNOWN_TIME
        : clock.wallNanos();
  }

  /** Returns the table with a TTL that now spares all that was kept at an earlier time. */
  private TableSchema keptAt(TableSchema table, long earlier) {
    return sparingSince(table.keptAt(earlier, window()), earlier);
  }

  private TableSchema sparingSince(TableSchema kept, long earlier) {
    long lag = Math.clamp(clock.wallNanos() - earlier, 0, Long.MAX_VALUE - kept.ttlNanos());
    return kept.ttlNanos() == 0
        ? kept
        : kept.withExpiry(kept.ttlNanos() + lag, kept.expiredBefore());
  }

  private Duration window() {
    return Duration.ofNanos(region.spec().undropWindowNanos());
  }

  private boolean isInherited() {
    return region.spec().epoch() > 1;
  }
}
