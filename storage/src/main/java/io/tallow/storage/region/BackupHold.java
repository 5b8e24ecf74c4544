package io.tallow.storage.region;

import io.tallow.model.OwedRows;
import io.tallow.model.TableSchema;
import io.tallow.wire.Probe;
import io.tallow.wire.node.ConfirmedClock;
import java.time.Duration;

/** Keeps rewrites from deleting the {@link OwedRows} of backups that are still running. */
record BackupHold(ConfirmedClock clock) {
  /** A start so far in the future was dated by a wrong clock, and must not stop expiry. */
  private static final Duration FAR_AHEAD = Duration.ofDays(1);

  /** Takes and returns a schema by which rewrites delete. */
  TableSchema sparingOwedRows(TableSchema table) {
    return OwedRows.withEachOwing(
        table,
        backup -> mayBeRunning(backup.expiryNanos(), table.databaseId()),
        (each, from) -> each.withExpiry(0, Math.min(each.expiredBefore(), from)));
  }

  private boolean mayBeRunning(long start, long databaseId) {
    return clock.wallNanos() == Probe.UNKNOWN_TIME
        || (clock.deletableNanos(databaseId) <= start
            && start < clock.agreedNanos() + FAR_AHEAD.toNanos());
  }
}
