package io.tallow.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a table.
 *
 * @param additiveSince every version after this one only added columns, so a write planned against
 *     it or a later one still means the same
 * @param columns in the order that {@code SELECT *} shows them
 * @param firstTagId the tag that picks the high half of the series key, or {@link #NO_TAG}
 * @param ttlNanos how long rows are kept, or 0 for ever
 * @param expiredBefore rows before this time stay gone even if the TTL is raised; {@code
 *     Long.MIN_VALUE} when none has expired, or once they are deleted
 */
public record TableSchema(
    long id,
    long databaseId,
    String name,
    long version,
    long additiveSince,
    List<Column> columns,
    int firstTagId,
    int nextColumnId,
    long ttlNanos,
    long expiredBefore) {
  public static final int NO_TAG = -1;

  public TableSchema {
    columns = List.copyOf(columns);
  }

  /** Returns the column with exactly this name, by a linear search. */
  public @Nullable Column column(String name) {
    for (Column column : columns) {
      if (column.name().equals(name)) {
        return column;
      }
    }
    return null;
  }

  public Column timeColumn() {
    return columns.stream().filter(c -> c.role() == ColumnRole.TIME).findFirst().orElseThrow();
  }

  /** Returns this version with another TTL and another limit of expired rows. */
  public TableSchema withExpiry(long newTtlNanos, long newExpiredBefore) {
    return new TableSchema(
        id,
        databaseId,
        name,
        version,
        additiveSince,
        columns,
        firstTagId,
        nextColumnId,
        newTtlNanos,
        newExpiredBefore);
  }

  /** Returns the earliest time that a row may have at this wall-clock time. */
  public long oldestLiveTime(long nowNanos) {
    return ttlNanos == 0 ? expiredBefore : Math.max(expiredBefore, nowNanos - ttlNanos);
  }
}
