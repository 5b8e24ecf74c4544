package io.tallow.model;

import java.time.Duration;

/**
 * Says which of a database's rows have expired, at one reading of the {@link ClusterTime}.
 *
 * <p>Queries see the rows from {@link TableSchema#oldestLiveTime} on, and writes may add those.
 * Earlier rows are <em>restorable</em> while the shorter TTL or the leap of time that hides them
 * can be taken back. Corrections and new constraints cover restorable rows, and rewrites keep them.
 *
 * @param settledNanos the time without the leaps of the last undrop window.
 * @param windowNanos the time by which windows end. A lone host may leap to catch up with time that
 *     had passed before a drop, so this leaves out such leaps of the last window.
 */
public record Expiry(long nowNanos, long settledNanos, long windowNanos, Duration undropWindow) {
  /** By a time that has not leapt. */
  public static Expiry at(long nanos, Duration undropWindow) {
    return new Expiry(nanos, nanos, nanos, undropWindow);
  }

  /** The same, as it was at an earlier time. */
  public Expiry asOf(long nanos) {
    return new Expiry(
        Math.min(nowNanos, nanos),
        Math.min(settledNanos, nanos),
        Math.min(windowNanos, nanos),
        undropWindow);
  }

  /** Whether it is too late to take back what was done at this time. */
  public boolean isFinal(long atNanos) {
    return Math.max(0, windowNanos - atNanos) >= undropWindow.toNanos();
  }

  /** Returns the table without its {@link TtlCut}, if that is final. */
  public TableSchema settled(TableSchema table) {
    TtlCut cut = table.ttlCut();
    return cut == null || table.isStaged() || table.isTtlInDoubt() || !isFinal(cut.atNanos())
        ? table
        : table.withExpiry(table.ttlNanos(), table.expiredBefore());
  }

  /** Returns the table with the TTL by which its rows are deleted, and not only hidden. */
  public TableSchema kept(TableSchema table) {
    if (table.isStaged()) {
      return table.withExpiry(0, table.expiredBefore());
    }
    TtlCut cut = settled(table).ttlCut();
    return cut == null ? table : table.withExpiry(cut.earlierTtlNanos(), table.expiredBefore());
  }

  /** Returns the time before which no change of TTL brings a row back. */
  public long goneBefore(TableSchema table) {
    return kept(table).oldestLiveTime(nowNanos);
  }

  /** Returns the table with a TTL under which all its restorable rows are live. */
  public TableSchema restorable(TableSchema table) {
    return delayed(asOf(settledNanos).kept(table), nowNanos - settledNanos);
  }

  /** Shows a recent leap as a shorter TTL, since corrections treat the two alike. */
  public TableSchema withLeapAsCut(TableSchema table) {
    return table.ttlNanos() == 0 || table.isStaged() || nowNanos <= settledNanos
        ? table
        : table.withExpiry(
            table.ttlNanos(),
            table.expiredBefore(),
            new TtlCut(nowNanos, restorable(table).ttlNanos()));
  }

  /** Returns the table with a TTL under which each row expires so much later. */
  public static TableSchema delayed(TableSchema table, long nanos) {
    long ttl = table.ttlNanos();
    return ttl == 0
        ? table
        : table.withExpiry(ttl + Math.clamp(nanos, 0, Long.MAX_VALUE - ttl), table.expiredBefore());
  }
}
