package io.tallow.coordinator.disks;

import io.tallow.model.Expiry;
import io.tallow.model.FlushedExpiry;
import io.tallow.model.FlushedExpiry.Limit;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TtlCut;
import io.tallow.model.TtlOrigin;
import io.tallow.model.scan.ViewExpiry;
import java.util.List;

/**
 * Keeps a salvaged table from deleting by TTLs that the lost history may have raised. A raise that
 * a flush shows is repeated. Any other leaves no trace, so every TTL is {@linkplain TtlCut#IN_DOUBT
 * in doubt}. Only what is known to have expired for good stays gone, so that a longer TTL shows no
 * range with holes.
 *
 * @param known the table in the older catalog
 * @param atLastChange what had expired at that catalog's last change, which may have been a
 *     correction that passed over those rows
 * @param flushed from the marks of the table's regions
 */
record LostTtls(
    TableSchema known, Expiry atLastChange, List<FlushedExpiry> flushed, long wallNanos) {

  TableSchema applyTo(TableSchema table) {
    if (table.isStaged()) {
      return table;
    }
    TableSchema rows = salvaged(FlushedExpiry.ROWS, table);
    return rows.withRollups(table.allRollups().stream().map(view -> salvaged(view, rows)).toList());
  }

  private Rollup salvaged(Rollup view, TableSchema table) {
    Rollup limited = view.withExpiry(table, own -> salvaged(view.id(), own));
    return new ViewExpiry(table, limited).regainingFrom(table.expiredBefore());
  }

  private TableSchema salvaged(int id, TableSchema expiry) {
    long gone = atLastChange.nowNanos() == 0 ? Long.MIN_VALUE : atLastChange.goneBefore(expiry);
    long ttl = expiry.ttlNanos();
    long newest = known.version();
    for (FlushedExpiry mark : flushed) {
      Limit limit = mark.limit(id);
      boolean isLost = mark.tableId() == known.id() && mark.version() > known.version();
      if (limit != null && (isLost || limit.isOf(expiry))) {
        gone = Math.max(gone, limit.goneBeforeAsOf(wallNanos));
        if (isLost && mark.version() > newest) {
          newest = mark.version();
          ttl = limit.ttlNanos();
        }
      }
    }
    ttl = TtlOrigin.isShorter(expiry.ttlNanos(), ttl) ? ttl : expiry.ttlNanos();
    return expiry.withExpiry(
        ttl, Math.max(gone, expiry.expiredBefore()), ttl == 0 ? null : TtlCut.IN_DOUBT);
  }
}
