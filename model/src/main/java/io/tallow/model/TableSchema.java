package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a table or a view.
 *
 * @param additiveSince every version after this one only added columns, so a write planned against
 *     it or a later one still means the same
 * @param columns in the order that {@code SELECT *} shows them
 * @param firstTagId the tag that picks the high half of the series key, or {@link #NO_TAG}
 * @param ttlNanos how long rows are kept, or 0 for ever
 * @param expiredBefore rows before this time stay gone even if the TTL is raised; {@code
 *     Long.MIN_VALUE} when none has expired, or once they are deleted
 * @param view null for a table. A view has no stored columns and no regions.
 * @param rowsSince 0, unless {@code additiveSince} was moved only to renew the database's limits;
 *     see {@link #readsAlikeSince}
 * @param alteredSince 0, unless the latest changes were alterations; see {@link #keepsRowsSince}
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
    long expiredBefore,
    @Nullable View view,
    @Since(4) long rowsSince,
    @Since(TableSchema.ALTERED_SINCE) long alteredSince) {
  public static final int NO_TAG = -1;
  public static final int MOST_COLUMNS = 4096;

  /** The cluster version from which {@code alteredSince} is set. */
  public static final int ALTERED_SINCE = 4;

  /** The name of the time column of a table that shows none. All its rows have the time 0. */
  public static final String HIDDEN_TIME = "";

  /** A table. */
  public TableSchema(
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
    this(
        id,
        databaseId,
        name,
        version,
        additiveSince,
        columns,
        firstTagId,
        nextColumnId,
        ttlNanos,
        expiredBefore,
        null,
        0,
        0);
  }

  public static TableSchema ofView(long id, long databaseId, String name, long version, View view) {
    return new TableSchema(
        id,
        databaseId,
        name,
        version,
        version,
        List.of(),
        NO_TAG,
        0,
        0,
        Long.MIN_VALUE,
        view,
        0,
        0);
  }

  public TableSchema {
    columns = columns.stream().map(Column::shared).toList();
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
        newExpiredBefore,
        view,
        rowsSince,
        alteredSince);
  }

  /** Returns this if it is a table, and else refuses the statement. */
  public TableSchema requireTable() {
    if (view != null) {
      throw new TallowException(
          ErrorCode.WRONG_OBJECT_TYPE, "\"" + name + "\" is a view, not a table");
    }
    return this;
  }

  public boolean isView() {
    return view != null;
  }

  /** Whether this is a table that users see a time column of. */
  public boolean hasTime() {
    return view == null && !timeColumn().name().equals(HIDDEN_TIME);
  }

  /** The columns that users see. */
  public List<Column> visibleColumns() {
    return view != null || hasTime() ? columns : columns.subList(1, columns.size());
  }

  /** The primary key, in the order of its declaration as far as that matters. */
  public List<Column> key() {
    return visibleColumns().stream()
        .filter(column -> column.role() != ColumnRole.FIELD)
        .sorted(
            Comparator.comparing((Column column) -> column.role() == ColumnRole.TIME)
                .thenComparing(column -> column.id() != firstTagId))
        .toList();
  }

  /** The name that PostgreSQL would give to the primary key. */
  public String keyName() {
    return name + "_pkey";
  }

  /** Whether every row must have a value for the column. */
  public boolean requires(Column column) {
    return column.role() == (hasTime() ? ColumnRole.TIME : ColumnRole.TAG);
  }

  /** Returns a version that differs only in its number, so that older plans are made again. */
  public TableSchema nextVersion() {
    return numbered(version + 1, additiveSince, rowsSince, alteredSince);
  }

  /** Returns a version under which writes too are planned again, while begun reads may go on. */
  public TableSchema underNewLimits() {
    return numbered(version + 1, version + 1, readsAlikeSince(), alteredSince);
  }

  /**
   * Returns a version far ahead, which no earlier plan suits and whose new columns get later ids.
   */
  public TableSchema skipping(long versions, int columnIds) {
    return new TableSchema(
        id,
        databaseId,
        name,
        version + versions,
        version + versions,
        columns,
        firstTagId,
        view == null ? nextColumnId + columnIds : nextColumnId,
        ttlNanos,
        expiredBefore,
        view,
        0,
        0);
  }

  /** Since this version, only columns were added and the database's limits changed. */
  public long readsAlikeSince() {
    return rowsSince == 0 ? additiveSince : rowsSince;
  }

  /** Returns this version as one that only added columns to {@code earlier}. */
  public TableSchema addingTo(TableSchema earlier) {
    return numbered(version, earlier.additiveSince, earlier.rowsSince, earlier.alteredSince);
  }

  /** Since this version, the table's rows were not replaced, as by a truncation. */
  public long keepsRowsSince() {
    return alteredSince == 0 ? readsAlikeSince() : alteredSince;
  }

  /** Returns this version as one that has the rows of {@code earlier}. */
  public TableSchema keepingRowsOf(TableSchema earlier) {
    return numbered(version, additiveSince, rowsSince, earlier.keepsRowsSince());
  }

  private TableSchema numbered(
      long newVersion, long newAdditiveSince, long newRowsSince, long newAlteredSince) {
    return new TableSchema(
        id,
        databaseId,
        name,
        newVersion,
        newAdditiveSince,
        columns,
        firstTagId,
        nextColumnId,
        ttlNanos,
        expiredBefore,
        view,
        newRowsSince,
        newAlteredSince);
  }

  /** Returns the earliest time that a row may have at this wall-clock time. */
  public long oldestLiveTime(long nowNanos) {
    return ttlNanos == 0 ? expiredBefore : Math.max(expiredBefore, nowNanos - ttlNanos);
  }
}
