package io.tallow.model;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a table or a view.
 *
 * @param additiveSince stores {@link #since} for writes
 * @param columns in the order that {@code SELECT *} shows them
 * @param firstTagId the tag that picks the high half of the series key, or {@link #NO_TAG}
 * @param ttlNanos how long rows are kept, or 0 for ever
 * @param expiredBefore rows before this time stay gone even if the TTL is raised; {@code
 *     Long.MIN_VALUE} when none has expired, or once they are deleted
 * @param view null for a table. A view has no stored columns and no regions.
 * @param rowsSince stores {@link #since} for begun reads, or 0 if that is the same as for writes
 * @param alteredSince stores {@link #since} for rows, or 0 if that is the same as for begun reads
 * @param changes what this version and the few before it changed, newest first. Without them, more
 *     requests are planned again.
 * @param ttlCut null unless a shortening of the TTL may still be taken back
 * @param rollups null if it has none
 * @param declared null if it declares nothing beyond its columns
 * @param owed null unless its expiry, or that of a rollup, has changed during a backup
 * @param provisional null unless a doubtful clock of 0.5.1 has set this very {@code expiredBefore}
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
    @Since(4) long alteredSince,
    @Since(value = 5, hint = true) @Nullable List<TableChange> changes,
    @Since(5) @Nullable TtlCut ttlCut,
    @Since(5) @Nullable List<Rollup> rollups,
    @Since(5) @Nullable TableDeclaration declared,
    @Since(value = 5, hint = true) @Nullable List<OwedRows> owed,
    @Since(value = 5, hint = true) @Nullable ProvisionalExpiry provisional) {
  public static final int NO_TAG = -1;

  public static final String STAGED_PREFIX = "tallow:staged:";
  public static final int MOST_COLUMNS = 4096;

  private static final int MOST_CHANGES_KEPT = 8;

  /**
   * Earlier changes are kept only while all together name this few, so that a schema stays small.
   */
  private static final int MOST_COLUMNS_IN_CHANGES = 32;

  /**
   * The name of the time column of a table that shows none. With a key, all its rows have the time
   * 0.
   */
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
        0,
        null,
        null,
        null,
        null,
        null,
        null);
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
        0,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public TableSchema {
    columns = SharedColumns.of(columns);
    rollups = rollups == null || rollups.isEmpty() ? null : List.copyOf(rollups);
    declared = TableDeclaration.NONE.equals(declared) ? null : declared;
    owed = owed == null || owed.isEmpty() ? null : List.copyOf(owed);
    provisional = provisional != null && provisional.limit() == expiredBefore ? provisional : null;
  }

  /** Every decoded schema is looked up, and a wide table's columns would take long to hash. */
  @Override
  public int hashCode() {
    return 31 * Long.hashCode(id) + Long.hashCode(version);
  }

  public TableDeclaration declaration() {
    return declared == null ? TableDeclaration.NONE : declared;
  }

  public TableSchema withDeclaration(TableDeclaration other) {
    return other.equals(declaration())
        ? this
        : new TableSchema(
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
            view,
            rowsSince,
            alteredSince,
            changes,
            ttlCut,
            rollups,
            other,
            owed,
            provisional);
  }

  public List<Rollup> allRollups() {
    return rollups == null ? List.of() : rollups;
  }

  /** Returns the rollup that the materialized view of this name reads. */
  public @Nullable Rollup rollup(String viewName) {
    return allRollups().stream()
        .filter(each -> each.name().equals(viewName))
        .findAny()
        .orElse(null);
  }

  public TableSchema withRollups(List<Rollup> others) {
    return new TableSchema(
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
        view,
        rowsSince,
        alteredSince,
        changes,
        ttlCut,
        others,
        declared,
        owed,
        provisional);
  }

  public List<OwedRows> allOwed() {
    return owed == null ? List.of() : owed;
  }

  public TableSchema withOwed(List<OwedRows> others) {
    return others.equals(allOwed())
        ? this
        : new TableSchema(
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
            view,
            rowsSince,
            alteredSince,
            changes,
            ttlCut,
            rollups,
            declared,
            others,
            provisional);
  }

  /** Makes the same change to the expiry of the rows and to that of each rollup. */
  public TableSchema withEachExpiry(UnaryOperator<TableSchema> change) {
    return change.apply(
        rollups == null
            ? this
            : withRollups(rollups.stream().map(each -> each.withExpiry(this, change)).toList()));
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
    for (Column column : columns) {
      if (column.role() == ColumnRole.TIME) {
        return column;
      }
    }
    throw new NoSuchElementException(name + " has no time");
  }

  /** Returns this version with another TTL and another limit of expired rows. */
  public TableSchema withExpiry(long newTtlNanos, long newExpiredBefore) {
    return withExpiry(newTtlNanos, newExpiredBefore, null);
  }

  public TableSchema withExpiry(long newTtlNanos, long newExpiredBefore, @Nullable TtlCut newCut) {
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
        alteredSince,
        changes,
        newCut,
        rollups,
        declared,
        owed,
        provisional);
  }

  /** Returns this if it is a table, and else refuses the statement. */
  public TableSchema requireTable() {
    if (view != null) {
      throw new TallowException(
          ErrorCode.WRONG_OBJECT_TYPE, "\"" + name + "\" is a view, not a table");
    }
    return this;
  }

  /** The names of the tables and views that a view reads directly. A table reads none. */
  public List<String> sourceNames() {
    return view == null ? List.of() : view.sources().stream().map(View.Source::table).toList();
  }

  /**
   * Whether it holds an open block's rows. None of those is deleted, since the block may yet raise
   * the TTL, and its views count the rows only from the commit on.
   */
  public boolean isStaged() {
    return name.startsWith(STAGED_PREFIX);
  }

  public boolean isView() {
    return view != null;
  }

  public boolean isMaterialized() {
    return view != null && view.materialized();
  }

  /** Whether this is a table that users see a time column of. */
  public boolean hasTime() {
    return view == null && !timeColumn().name().equals(HIDDEN_TIME);
  }

  /** The columns that users see. */
  public List<Column> visibleColumns() {
    for (Column column : columns) {
      if (column.isHidden()) {
        Map<Integer, Column> byId = new HashMap<>();
        columns.forEach(each -> byId.put(each.id(), each));
        return columns.stream()
            .filter(each -> !each.isHidden())
            .sorted(
                Comparator.comparingInt(
                    each -> placeOf(each, id -> Objects.requireNonNull(byId.get(id)))))
            .toList();
      }
    }
    return columns;
  }

  /** A field that has changed its type keeps the place of its former self. */
  private static int placeOf(Column column, IntFunction<Column> byId) {
    Column hidden = fallbackOf(column, byId);
    return hidden == null ? column.id() : Math.min(column.id(), placeOf(hidden, byId));
  }

  /** The hidden column that is read where a row has no value for this one, if there is one. */
  public @Nullable Column fallbackOf(Column column) {
    return fallbackOf(column, this::column);
  }

  private static @Nullable Column fallbackOf(Column column, IntFunction<Column> byId) {
    Declaration.Fallback fallback = column.declaration().fallback();
    return fallback == null || fallback.source() == Declaration.Fallback.Source.CONSTANT
        ? null
        : byId.apply(fallback.columnId());
  }

  public Column column(int columnId) {
    return columns.stream().filter(column -> column.id() == columnId).findFirst().orElseThrow();
  }

  /** Whether it has no primary key. A hidden tag and its hidden time then number its rows. */
  public boolean isKeyless() {
    return columns.size() > 1
        && columns.get(1).role() == ColumnRole.TAG
        && columns.get(1).isHidden();
  }

  /** Whether the same row, written twice, can become two rows or get other values. */
  public boolean generatesValues() {
    return isKeyless()
        || columns.stream()
            .anyMatch(column ->
                column.declaration().byDefault() != null
                    && !column.declaration().hasDefault(Declaration.Default.Kind.CONSTANT));
  }

  public @Nullable Column serialColumn() {
    return columns.stream()
        .filter(column -> column.declaration().hasDefault(Declaration.Default.Kind.SERIAL))
        .findAny()
        .orElse(null);
  }

  /** A column that has changed its type since stands in for its former self. */
  public List<Column> columnsOf(TableDeclaration.Index index) {
    List<Column> visible = visibleColumns();
    return index.columnIds().stream()
        .map(id -> visible.stream().filter(column -> reads(column, id)).findAny().orElseThrow())
        .toList();
  }

  private boolean reads(@Nullable Column column, int storedId) {
    return column != null && (column.id() == storedId || reads(fallbackOf(column), storedId));
  }

  /** The unique indexes that do not follow from the primary key. */
  public List<TableDeclaration.Index> uniqueIndexes() {
    return declared == null
        ? List.of()
        : declared.indexes().stream()
            .filter(index ->
                index.unique()
                    && !rowKey().stream()
                        .allMatch(column -> index.columnIds().contains(column.id())))
            .toList();
  }

  /**
   * Whether a write depends on the table's other rows, through a serial column or a unique index.
   * Such a write is always part of a block, which commits only if no other block came between.
   */
  public boolean isWrittenInTurn() {
    return !hasTime() && (serialColumn() != null || !uniqueIndexes().isEmpty());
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

  /** The stored columns that tell rows apart. */
  public List<Column> rowKey() {
    return isKeyless() ? columns.subList(0, 2).reversed() : key();
  }

  public List<Column> fields() {
    return columns.stream().filter(column -> column.role() == ColumnRole.FIELD).toList();
  }

  /** The name of the primary key, which by default is the one that PostgreSQL would give it. */
  public String keyName() {
    return requireNonNullElse(declaration().keyName(), name + "_pkey");
  }

  /** Whether every row must have a value for the column. */
  public boolean requires(Column column) {
    return column.declaration().notNull()
        || column.role() == (hasTime() ? ColumnRole.TIME : ColumnRole.TAG);
  }

  /** Returns this version with another name and other columns, as a block's draft shows it. */
  public TableSchema redefined(String newName, List<Column> newColumns, int newNextColumnId) {
    return new TableSchema(
        id,
        databaseId,
        newName,
        version,
        additiveSince,
        SharedColumns.after(columns, newColumns),
        firstTagId,
        newNextColumnId,
        ttlNanos,
        expiredBefore,
        view,
        rowsSince,
        alteredSince,
        changes,
        ttlCut,
        rollups,
        declared,
        owed,
        provisional);
  }

  /** Returns this version with other columns, as when only some of them are sent. */
  public TableSchema withColumns(List<Column> others) {
    return redefined(name, others, nextColumnId);
  }

  /**
   * Returns a version far ahead, which no earlier plan suits and whose new columns get later ids.
   * Its next serial value is unknown.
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
        0,
        null,
        ttlCut,
        rollups,
        serialColumn() == null ? declared : declaration().withSerialInDoubt(),
        owed,
        provisional);
  }

  /** Returns the next version, for a change that leaves the definition as it is. */
  public TableSchema after(TableChange.Kind change) {
    return succeeding(this, change);
  }

  /**
   * Returns this definition as the version after {@code old}, with the record of what it changed.
   *
   * @param besides what changed without showing in the definition
   */
  public TableSchema succeeding(TableSchema old, TableChange.Kind... besides) {
    TableChange change = TableChange.between(old, this, besides);
    long writes = old.sinceAfter(change, Reliance.WRITE);
    long reads = old.sinceAfter(change, Reliance.BEGUN_READ);
    long rows = old.sinceAfter(change, Reliance.ROWS);
    return numbered(
        old.version + 1,
        writes,
        reads == writes ? 0 : reads,
        rows == reads ? 0 : rows,
        old.changesAfter(change));
  }

  /** The earliest version from which all work of this sort still holds, whatever its columns. */
  public long since(Reliance reliance) {
    return switch (reliance) {
      case SCAN, PLAN -> version;
      case WRITE -> additiveSince;
      case BEGUN_READ -> rowsSince == 0 ? additiveSince : rowsSince;
      case ROWS -> alteredSince == 0 ? since(Reliance.BEGUN_READ) : alteredSince;
    };
  }

  /**
   * Whether no change from the planned version up to this one affects the work (S5).
   *
   * @param use null for all columns
   */
  public boolean holds(long plannedVersion, Reliance reliance, @Nullable ColumnUse use) {
    long steps = version - plannedVersion;
    return plannedVersion >= since(reliance)
        || (changes != null
            && steps <= changes.size()
            && changes.stream().limit(steps).noneMatch(change -> change.affects(reliance, use)));
  }

  /** The same, and false for another table or for a version after this one. */
  public boolean holds(TableSchema planned, Reliance reliance, @Nullable ColumnUse use) {
    return planned.id == id && planned.version <= version && holds(planned.version, reliance, use);
  }

  private long sinceAfter(TableChange change, Reliance reliance) {
    return change.affects(reliance, null) ? version + 1 : since(reliance);
  }

  private List<TableChange> changesAfter(TableChange change) {
    List<TableChange> kept = new ArrayList<>(List.of(change));
    int named = change.columnsInScope();
    for (TableChange earlier : changes == null ? List.<TableChange>of() : changes) {
      named += earlier.columnsInScope();
      if (kept.size() == MOST_CHANGES_KEPT || named > MOST_COLUMNS_IN_CHANGES) {
        break;
      }
      kept.add(earlier);
    }
    return List.copyOf(kept);
  }

  private TableSchema numbered(
      long newVersion,
      long newAdditiveSince,
      long newRowsSince,
      long newAlteredSince,
      @Nullable List<TableChange> newChanges) {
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
        newAlteredSince,
        newChanges,
        ttlCut,
        rollups,
        declared,
        owed,
        provisional);
  }

  /** Returns this version with its earlier TTL, if that was shortened at this time or later. */
  public TableSchema withTtlAsOf(long nanos) {
    return ttlCut != null && ttlCut.atNanos() >= nanos
        ? withExpiry(ttlCut.earlierTtlNanos(), expiredBefore)
        : this;
  }

  /** See {@link TtlCut#IN_DOUBT}. */
  public boolean isTtlInDoubt() {
    return TtlCut.IN_DOUBT.equals(ttlCut);
  }

  /** Returns the time before which a shorter TTL may be hiding rows. */
  public long hiddenBefore(long nowNanos) {
    return ttlCut == null ? Long.MIN_VALUE : oldestLiveTime(nowNanos);
  }

  /** Returns the table for scans that also read the rows which a longer TTL would bring back. */
  public TableSchema withHiddenRows() {
    return withExpiry(0, expiredBefore, TtlCut.TAKEN_BACK);
  }

  /** The same, for scans that also read the {@link OwedRows} of running backups. */
  public TableSchema withOwedRows() {
    return withExpiry(0, expiredBefore, TtlCut.OWED);
  }

  /** Whether this is the next version, and differs only in having lifted {@link #expiredBefore}. */
  public boolean onlyReopens(TableSchema before) {
    return id == before.id
        && version == before.version + 1
        && ttlNanos == before.ttlNanos
        && changes != null
        && changes.getFirst().kinds().equals(List.of(TableChange.Kind.EXPIRY));
  }

  /** Returns the earliest time that a row may have at this wall-clock time. */
  public long oldestLiveTime(long nowNanos) {
    return ttlNanos == 0 ? expiredBefore : Math.max(expiredBefore, nowNanos - ttlNanos);
  }

  /** Leaves out the views that read anything which is not in the list. */
  public static List<TableSchema> selfContained(List<TableSchema> tables) {
    Set<String> names = tables.stream().map(TableSchema::name).collect(Collectors.toSet());
    List<TableSchema> kept =
        tables.stream().filter(table -> names.containsAll(table.sourceNames())).toList();
    return kept.size() == tables.size() ? kept : selfContained(kept);
  }
}
