package io.tallow.model.scan;

import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;

/**
 * Says from when a materialized view shows its periods, and which rows it can still count.
 *
 * <p>A view loses a period for good only once its table has lost some of that period's rows too.
 * Until then a longer TTL brings the period back, since the regions can compute it again. Only the
 * leader does that, by lowering the view's {@code expiredBefore}, so all regions agree.
 */
public record ViewExpiry(TableSchema table, Rollup view) {
  /** Returns the start of the earliest period that has not expired. */
  public long visibleFrom(long nowNanos) {
    return query().periodStart(Math.max(view.expiredBefore(), limitOfTtl(nowNanos)));
  }

  /** Returns a time from which on the view misses no row. */
  public long countsFrom() {
    return Math.max(view.contents().firstTime(), view.expiredBefore());
  }

  /** Whether a new row would be missing from a period that the view's TTL says it has. */
  public boolean wouldMiss(long time, long nowNanos) {
    return time < view.contents().firstTime()
        || (time < query().periodStart(goneBefore())
            && time >= query().periodStart(limitOfTtl(nowNanos)));
  }

  /** Returns the time just after the latest for which {@link #wouldMiss} holds. */
  public long missesBefore(long nowNanos) {
    long gone = query().periodStart(goneBefore());
    return gone != Long.MIN_VALUE && wouldMiss(gone - 1, nowNanos)
        ? Math.max(gone, view.contents().firstTime())
        : view.contents().firstTime();
  }

  /** Returns the view with its periods back that lie wholly where the table has all its rows. */
  public Rollup regainingFrom(long completeFrom) {
    return view.withExpiry(
        table, own -> own.withExpiry(own.ttlNanos(), goneBefore(completeFrom), own.ttlCut()));
  }

  /** A table without a TTL keeps its rows until an upgrade has ended, and the view counts them. */
  private long goneBefore() {
    return table.ttlNanos() == 0 ? goneBefore(table.expiredBefore()) : view.expiredBefore();
  }

  private long goneBefore(long completeFrom) {
    long from = Math.max(completeFrom, view.contents().firstTime());
    if (from >= view.expiredBefore() || from == Long.MIN_VALUE) {
      return Math.min(from, view.expiredBefore());
    }
    return Math.min(view.expiredBefore(), query().periodEnd(from - 1) + 1);
  }

  private long limitOfTtl(long nowNanos) {
    return view.ttlNanos() == 0 ? Long.MIN_VALUE : nowNanos - view.ttlNanos();
  }

  private RollupQuery query() {
    return RollupQuery.of(view.contents());
  }
}
