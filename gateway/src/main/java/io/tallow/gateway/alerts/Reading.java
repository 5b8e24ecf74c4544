package io.tallow.gateway.alerts;

import io.tallow.gateway.query.ScanWatcher;
import io.tallow.gateway.routing.Router;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.api.WindowEnds;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One execution of an alert's query: the time that it goes by, and what it has read. */
final class Reading implements ScanWatcher {
  /** A table with a shorter TTL is a window of its own, even to a query that names no time. */
  private static final long SHORT_TTL_NANOS = Duration.ofHours(1).toNanos();

  private final Router router;

  /** Its {@code now()}. */
  final long now;

  /** How long ago that was. The rows that are dated since then count too. */
  final long laterNanos;

  final WindowEnds ends;

  /** As in {@link Sighting}. */
  final Map<Long, Integer> tables = new LinkedHashMap<>();

  /** False if the result does not depend on {@link #now}. */
  boolean hasReadClock = true;

  /** Whether a TTL may have taken rows that the query asked for. */
  boolean mayLackExpiredRows;

  /** A table with a region that refuses writes. */
  @Nullable String refusingTable;

  /** Goes by the present. */
  Reading(Router router) {
    this.router = router;
    long present = router.checkedWallNanos();
    // As in a client's query, which could not send more digits back.
    now = present - Math.floorMod(present, 1000);
    laterNanos = 0;
    ends = new WindowEnds(now);
  }

  /** Asks an earlier run's question again, of today's rows. */
  Reading(Router router, Sighting earlier, WindowEnds ends) {
    this.ends = ends;
    this.router = router;
    now = earlier.now();
    laterNanos = Math.max(0, router.checkedWallNanos() - now);
  }

  @Override
  public void scanning(TableSchema table, ScanPlan plan) {
    tables.put(table.id(), table.name().hashCode());
    // A scan that only confirms a table's version reads no time.
    if (plan.minTime() <= plan.maxTime() && (plan.maxTime() > 0 || !table.hasTime())) {
      // The rows of a table without a time say how things are at present.
      ends.noteScan(table.hasTime() ? endOf(plan) : now);
    }
    mayLackExpiredRows |=
        table.ttlNanos() > 0
            && (plan.minTime() == Long.MIN_VALUE
                ? table.ttlNanos() < SHORT_TTL_NANOS
                : plan.minTime() < router.checkedWallNanos() - table.ttlNanos());
  }

  /**
   * A time-weighted aggregate reads past its range only for the value at that range's end. With
   * buckets the end must stay, or time alone would add empty ones.
   */
  private static long endOf(ScanPlan plan) {
    Weighing range = plan.output() instanceof ScanPlan.WholeSeries work ? work.weighing() : null;
    return range == null || range.bucket() != null
        ? plan.maxTime()
        : Math.min(plan.maxTime(), range.last());
  }

  @Override
  public void stalled(String table) {
    refusingTable = table;
  }
}
