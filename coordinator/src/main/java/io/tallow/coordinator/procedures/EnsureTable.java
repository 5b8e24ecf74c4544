package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.TtlOrigin;
import io.tallow.procedure.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes room for a write, by going on as a block that creates or alters its table. */
public sealed interface EnsureTable extends Task {
  String TIME_COLUMN = "time";

  record Plan(SchemaChange.EnsureTable request) implements EnsureTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Database database = context.catalog().database(request.database());
      Table table = context.catalog().findTable(database.id(), request.table());
      if (table == null) {
        requireTimely(context, database, null);
        requireAutoCreate(database, ErrorCode.UNKNOWN_TABLE, "table", request.table());
        return ChangeTables.plan(context, definition(database));
      }
      table.schema().requireTable();
      List<AlterAction> additions = new ArrayList<>();
      for (ColumnDefinition column : missing(table.schema(), request.columns())) {
        requireTimely(context, database, null);
        requireTimely(context, database, column.name());
        requireAutoCreate(database, ErrorCode.UNKNOWN_COLUMN, "column", column.name());
        additions.add(new AlterAction.AddColumn(column, true));
      }
      return ChangeTables.plan(
          context, new SchemaChange.AlterTable(database.name(), request.table(), additions, false));
    }

    /** A write that still waits takes this code as a reason to plan again. */
    private void requireTimely(Context context, Database database, @Nullable String column) {
      if (request.seenIndex() != 0
          && context
              .freedNames()
              .isFreedAfter(request.seenIndex(), database.id(), request.table(), column)) {
        throw new TallowException(
            ErrorCode.UNKNOWN_TABLE,
            "table \"" + request.table() + "\" may have changed since the write asked for this");
      }
    }

    private SchemaChange.CreateTable definition(Database database) {
      List<ColumnDefinition> columns = new ArrayList<>(request.columns());
      if (columns.stream().noneMatch(column -> column.role() == ColumnRole.TIME)) {
        columns.addFirst(new ColumnDefinition(TIME_COLUMN, ColumnType.TIMESTAMP, ColumnRole.TIME));
      }
      String firstTag =
          columns.stream()
              .filter(column -> column.role() == ColumnRole.TAG)
              .map(ColumnDefinition::name)
              .min(
                  Comparator.comparing((String name) -> !name.equals(request.firstTag()))
                      .thenComparing(Comparator.naturalOrder()))
              .orElse(null);
      long ttlNanos = database.options().ttlNanos();
      return new SchemaChange.CreateTable(
          database.name(),
          request.table(),
          columns,
          firstTag,
          0,
          ttlNanos,
          false,
          null,
          TtlOrigin.DATABASE);
    }
  }

  /** The wanted columns whose names the table lacks. A table has its time column under any name. */
  static List<ColumnDefinition> missing(TableSchema table, List<ColumnDefinition> wanted) {
    Set<String> names = table.columns().stream().map(Column::name).collect(Collectors.toSet());
    return wanted.stream()
        .filter(column -> column.role() != ColumnRole.TIME && !names.contains(column.name()))
        .toList();
  }

  private static void requireAutoCreate(
      Database database, ErrorCode code, String kind, String name) {
    if (!database.options().autoCreate()) {
      throw new TallowException(
          code, kind + " \"" + name + "\" does not exist, and the database has auto_create off");
    }
  }
}
