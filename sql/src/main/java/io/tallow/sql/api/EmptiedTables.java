package io.tallow.sql.api;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.RowEffect;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.CarriedRows;
import io.tallow.model.draft.CatalogDraft;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.NetRows;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The tables without a time from which a block has deleted all rows.
 *
 * <p>Such a DELETE cannot truncate, since rows that other clients add before the commit must stay.
 * So the commit first copies the deleted rows to a staged table, which the leader keeps for UNDROP.
 * The block holds those rows anyway, so they are few.
 */
final class EmptiedTables {
  /** By table id, the number of changes that the block had after its first such DELETE. */
  private final Map<Long, Integer> positions = new LinkedHashMap<>();

  void note(TableSchema table, int changes) {
    positions.putIfAbsent(table.id(), changes);
  }

  void rollBackTo(int changes) {
    positions.values().removeIf(position -> position > changes);
  }

  boolean isEmpty() {
    return positions.isEmpty();
  }

  CompletableFuture<List<SchemaChange.Block.Copy>> copy(
      Backend statement, Database database, CatalogDraft draft, StagedTables staged) {
    Backend cluster = statement instanceof BlockBackend inBlock ? inBlock.cluster : statement;
    List<SchemaChange.Block.Copy> copies = new ArrayList<>();
    CompletableFuture<?> done = CompletableFuture.completedFuture(copies);
    for (long id : positions.keySet()) {
      DraftTable table = requireNonNull(draft.touched(id));
      // A later DROP or TRUNCATE keeps the table's own regions.
      if (table.isDropped() || table.startsEmpty() || database.options().undropWindow().isZero()) {
        continue;
      }
      TableSchema origin =
          SchemaEditor.withFieldsOf(requireNonNull(table.origin()), knownColumns(table));
      var rows = new FormerRows(undeclared(origin.columns()), new NetRows(table).formerRows());
      if (rows.size() > 0) {
        String name = staged.begin(cluster.leaseStagedName(database.name()));
        done =
            done.thenCompose(_ ->
                store(cluster, database, origin, name, rows)
                    .thenApply(_ -> new SchemaChange.Block.Copy(id, name))
                    .exceptionallyCompose(failure -> withoutRoom(id, failure))
                    .thenApply(copies::add));
      }
    }
    return done.thenApply(_ -> copies);
  }

  /** The client has not asked for the copy, so the leader may commit without it. */
  private static CompletableFuture<SchemaChange.Block.Copy> withoutRoom(
      long tableId, Throwable failure) {
    return TallowException.of(failure).code() == ErrorCode.LIMIT_EXCEEDED
        ? CompletableFuture.completedFuture(new SchemaChange.Block.Copy(tableId, null))
        : CompletableFuture.failedFuture(failure);
  }

  /** The block has no value of a column that it dropped before it read the row. */
  private static List<Column> knownColumns(DraftTable table) {
    Map<Integer, Column> known = new HashMap<>();
    requireNonNull(table.origin()).columns().forEach(column -> known.put(column.id(), column));
    for (CarriedRows rows : table.rows()) {
      if (rows.effect() == RowEffect.COMMITTED) {
        known.keySet().retainAll(rows.columns().stream().map(Column::id).collect(toSet()));
      }
    }
    // Another client may have added a field since. The commit fails if these rows have it.
    table.schema().columns().forEach(column -> known.put(column.id(), column));
    return List.copyOf(known.values());
  }

  /** Old rows need not meet the rules for new ones, and must get no defaults. */
  private static List<Column> undeclared(List<Column> columns) {
    return columns.stream()
        .map(column ->
            column.role() == ColumnRole.FIELD
                ? new Column(column.id(), column.name(), column.type(), column.role())
                : column)
        .toList();
  }

  private static CompletableFuture<?> store(
      Backend cluster, Database database, TableSchema origin, String name, FormerRows rows) {
    TableSchema definition = origin.redefined(name, rows.columns(), origin.nextColumnId());
    return cluster
        .changeSchema(
            new SchemaChange.StageTable(
                database.name(), definition, cluster.regionCount(origin), false),
            null)
        .thenCompose(_ -> {
          TableSchema made = cluster.table(database, name);
          if (made == null) {
            throw SeenTable.conflict("the copy of \"" + origin.name() + "\" was discarded");
          }
          return cluster.write(made, rows);
        });
  }

  private record FormerRows(List<Column> columns, List<Map<Integer, Constant>> rows)
      implements InsertedRows {
    @Override
    public int size() {
      return rows.size();
    }

    @Override
    public boolean areMetered() {
      return false;
    }

    @Override
    public Set<Column> columnsUsed() {
      return Set.copyOf(columns);
    }

    @Override
    public List<Column> columnsOf(int row) {
      return columns.stream().filter(column -> rows.get(row).containsKey(column.id())).toList();
    }

    @Override
    public IntFunction<Constant> valuesOf(int row) {
      return columnsOf(row).stream()
              .map(column -> requireNonNull(rows.get(row).get(column.id())))
              .toList()
          ::get;
    }
  }
}
