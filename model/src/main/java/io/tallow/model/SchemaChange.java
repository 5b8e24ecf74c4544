package io.tallow.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.version.Since;
import io.tallow.model.version.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to the catalog, which the coordinator runs as one procedure.
 *
 * <p>Names are resolved when the procedure holds its locks, so they must be exact.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SchemaChange {
  String database();

  /** Whether it can neither remove nor replace anything, whenever it runs. */
  default boolean onlyAdds() {
    return switch (this) {
      case CreateDatabase _, CreateTable _, EnsureTable _, Refusal _ -> true;
      case Block block ->
          !block.changes().isEmpty() && block.changes().stream().allMatch(SchemaChange::onlyAdds);
      case CreateView view -> !view.orReplace();
      case CreateAlert alert -> !alert.orReplace();
      case AlterTable alter ->
          alter.actions().stream().allMatch(AlterAction.AddColumn.class::isInstance);
      default -> false;
    };
  }

  record CreateDatabase(String database, Database.Options options, boolean ifNotExists)
      implements SchemaChange {}

  record AlterDatabase(String database, Database.OptionChanges changes) implements SchemaChange {}

  record DropDatabase(String database, boolean ifExists) implements SchemaChange {}

  /**
   * Creates a table.
   *
   * @param firstTag the key's first text column, if it has one
   * @param regions 0 for the database's default
   */
  record CreateTable(
      String database,
      String table,
      List<ColumnDefinition> columns,
      @Nullable String firstTag,
      int regions,
      long ttlNanos,
      boolean ifNotExists,
      @Since(5) @Nullable List<AlterAction> constraints,
      @Since(value = 6, hint = true) @Nullable TtlOrigin ttlOrigin)
      implements SchemaChange {
    public CreateTable(
        String database,
        String table,
        List<ColumnDefinition> columns,
        @Nullable String firstTag,
        int regions,
        long ttlNanos,
        boolean ifNotExists) {
      this(
          database,
          table,
          columns,
          firstTag,
          regions,
          ttlNanos,
          ifNotExists,
          null,
          TtlOrigin.TABLE);
    }
  }

  /**
   * Creates the table, or adds those of the columns whose names it lacks, on behalf of a write. It
   * changes nothing when every name exists, whatever its type.
   *
   * @param seenIndex of the sender's catalog, or 0. A name that was taken away after that is not
   *     made again, for the write may have ended before.
   */
  record EnsureTable(
      String database,
      String table,
      List<ColumnDefinition> columns,
      @Nullable String firstTag,
      @Since(value = 4, hint = true) long seenIndex)
      implements SchemaChange {
    public EnsureTable(
        String database, String table, List<ColumnDefinition> columns, @Nullable String firstTag) {
      this(database, table, columns, firstTag, 0);
    }

    /** A new table's first tag is then the alphabetically first. */
    public EnsureTable(String database, String table, List<ColumnDefinition> columns) {
      this(database, table, columns, null);
    }

    public EnsureTable seenAt(long index) {
      return new EnsureTable(database, table, columns, firstTag, index);
    }
  }

  /** Applies all of the actions in order, or none. */
  record AlterTable(String database, String table, List<AlterAction> actions, boolean ifExists)
      implements SchemaChange {}

  /** To purge is to keep nothing for UNDROP. */
  record TruncateTable(String database, String table, boolean purge) implements SchemaChange {
    public TruncateTable(String database, String table) {
      this(database, table, false);
    }
  }

  /**
   * Brings back what was last dropped or truncated under a name, under a new one if that is given.
   */
  record UndropTable(String database, String table, @Nullable String newName)
      implements SchemaChange {}

  /** Deletes all that was dropped or truncated under a name. */
  record PurgeTable(String database, String table) implements SchemaChange {}

  /** To cascade is to drop the views that read the table too. */
  record DropTable(String database, String table, boolean ifExists, boolean cascade, boolean purge)
      implements SchemaChange {
    public DropTable(String database, String table, boolean ifExists) {
      this(database, table, ifExists, false, false);
    }
  }

  /**
   * Makes a view from a query that a gateway has bound.
   *
   * @param sourceIds the tables and views that it was bound against, in the order of its sources
   * @param rollupQuery for a materialized view, as in {@link Rollup.Contents}
   * @param rollupColumns the columns that this query reads, as they were when it was bound
   */
  record CreateView(
      String database,
      String name,
      View view,
      boolean orReplace,
      @Since(value = 4, hint = true) @Nullable List<Long> sourceIds,
      @Since(5) @Nullable String rollupQuery,
      @Since(5) long ttlNanos,
      @Since(5) boolean ifNotExists,
      @Since(value = 5, hint = true) @Nullable List<Column> rollupColumns)
      implements SchemaChange {
    public CreateView(
        String database,
        String name,
        View view,
        boolean orReplace,
        @Nullable List<Long> sourceIds) {
      this(database, name, view, orReplace, sourceIds, null, 0, false, null);
    }

    public CreateView(String database, String name, View view, boolean orReplace) {
      this(database, name, view, orReplace, null);
    }
  }

  /** Fails as a request failed at its gateway, unless its key already has another outcome. */
  @Since(4)
  @Tag("RefuseView")
  record Refusal(String database, String code, String message) implements SchemaChange {}

  record DropView(
      String database,
      String name,
      boolean ifExists,
      boolean cascade,
      @Since(5) boolean materialized)
      implements SchemaChange {
    public DropView(String database, String name, boolean ifExists, boolean cascade) {
      this(database, name, ifExists, cascade, false);
    }
  }

  /**
   * Applies changes to tables, views and rows in order, and all at one instant (S19).
   *
   * @param seen what the client found under each name that the changes use
   * @param databaseId the database in which it found those, or 0 for whichever has the name
   * @param rowsPlusOne if the block is one statement, the count for its repeats, which its
   *     procedure's result keeps. It is one more than the rows, since 0 means unknown.
   * @param sender null if the block goes on without its client
   * @param copies null unless it deletes all rows of a table
   */
  @Since(5)
  record Block(
      String database,
      List<SchemaChange> changes,
      List<SeenTable> seen,
      @Since(value = 5, hint = true) long databaseId,
      @Since(value = 5, hint = true) long rowsPlusOne,
      @Since(value = 5, hint = true) @Nullable Sender sender,
      @Since(value = 7, hint = true) @Nullable List<Copy> copies)
      implements SchemaChange {
    /** The gateway to ask whether the client still waits, and its name for the statement. */
    @Since(5)
    public record Sender(String host, int port, long statement) {}

    /**
     * A staged table with the rows that the block deletes from another, to be kept for UNDROP.
     *
     * @param staged null if there was no room for it
     */
    @Since(7)
    public record Copy(long tableId, @Nullable String staged) {}

    public Block(
        String database, List<SchemaChange> changes, List<SeenTable> seen, long databaseId) {
      this(database, changes, seen, databaseId, 0, null, null);
    }

    public Block(String database, List<SchemaChange> changes, List<SeenTable> seen) {
      this(database, changes, seen, 0);
    }

    public Block reporting(long rows) {
      return new Block(database, changes, seen, databaseId, rows + 1, sender, copies);
    }

    public Block from(Sender gateway) {
      return new Block(database, changes, seen, databaseId, rowsPlusOne, gateway, copies);
    }

    public Block keeping(List<Copy> made) {
      return new Block(database, changes, seen, databaseId, rowsPlusOne, sender, made);
    }

    public List<Copy> allCopies() {
      return copies == null ? List.of() : copies;
    }

    /** A single statement, which acts on whatever has its names when its turn comes. */
    public static Block of(SchemaChange change) {
      return change instanceof Block block
          ? block
          : new Block(change.database(), List.of(change), List.of());
    }
  }

  /**
   * In a block, changes rows of a table that existed before it.
   *
   * @param firstNewId the id of the block's first new column when these were named, or 0
   */
  @Since(5)
  record PutRows(
      String database,
      String table,
      RowEffect effect,
      List<String> columns,
      RowValues rows,
      @Since(value = 5, hint = true) int firstNewId)
      implements SchemaChange {
    public PutRows(
        String database, String table, RowEffect effect, List<String> columns, RowValues rows) {
      this(database, table, effect, columns, rows, 0);
    }
  }

  /**
   * Creates or redefines a staged table, which takes the rows for a table that an open block has
   * made or emptied.
   *
   * @param regions 0 for the database's default
   * @param hasRows whether the block has written to it, so that it must not be made afresh
   */
  @Since(5)
  record StageTable(
      String database,
      TableSchema definition,
      int regions,
      @Since(value = 7, hint = true) boolean hasRows)
      implements SchemaChange {}

  /**
   * In a block, gives a table that it has made or emptied the rows of a staged one.
   *
   * @param columns those under whose ids the rows were written
   */
  @Since(5)
  record AttachRows(String database, String table, String staged, List<Column> columns)
      implements SchemaChange {}

  /**
   * In a block, says that its rows depend on the table's others, so that no other block may write
   * to it first. They have used the values of its serial column, if it has one, up to {@code last}.
   */
  @Since(5)
  record AdvanceSerial(String database, String table, long last) implements SchemaChange {}

  /**
   * Fails a block if anyone has written to a table since the block checked its rows.
   *
   * @param counts each region's id, epoch and count of writes from before that check
   */
  @Since(5)
  record RequireUnwritten(String database, String table, List<Long> counts)
      implements SchemaChange {}

  @Since(5)
  record RenameView(String database, String name, String newName) implements SchemaChange {}

  /** A change to one alert. It touches no table, and is no part of a block. */
  sealed interface OfAlert extends SchemaChange {
    String name();
  }

  @Since(6)
  record CreateAlert(String database, String name, Alert.Rule rule, boolean orReplace)
      implements OfAlert {}

  /** Pauses or resumes an alert. */
  @Since(6)
  record AlterAlert(String database, String name, boolean paused) implements OfAlert {}

  @Since(6)
  record DropAlert(String database, String name, boolean ifExists) implements OfAlert {}
}
