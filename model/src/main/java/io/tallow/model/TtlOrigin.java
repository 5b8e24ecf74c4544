package io.tallow.model;

import io.tallow.model.version.Since;

/**
 * Where a table's TTL came from. A table that took it from its database never has a shorter one
 * than the database: it follows each raise, but no shortening, which would remove rows.
 */
@Since(6)
public enum TtlOrigin {
  DATABASE,
  /** A statement gave the table a length of its own. */
  TABLE;

  /** A TTL of 0 keeps rows for ever. */
  public static boolean isShorter(long ttlNanos, long otherNanos) {
    return ttlNanos != 0 && (otherNanos == 0 || ttlNanos < otherNanos);
  }

  /** Returns the definition that a table must have in a database with this TTL. */
  public static TableSchema following(TableSchema table, long databaseTtlNanos) {
    return table.declaration().ttlOrigin() == DATABASE
            && isShorter(table.ttlNanos(), databaseTtlNanos)
        ? table.withExpiry(databaseTtlNanos, table.expiredBefore(), table.ttlCut())
        : table;
  }
}
