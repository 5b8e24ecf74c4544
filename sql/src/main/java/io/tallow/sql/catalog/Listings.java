package io.tallow.sql.catalog;

import static java.util.stream.Collectors.joining;

import io.tallow.model.Column;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.parse.Keywords;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog as rows: SHOW, DESCRIBE and information_schema. */
public final class Listings {
  private final Session session;
  private final Backend backend;
  private final Catalog catalog;

  public Listings(Session session) {
    this.session = session;
    this.backend = session.backend();
    this.catalog = new Catalog(session);
  }

  public CompletableFuture<SystemTable> show(Statement.Show show) {
    return switch (show) {
      case Statement.ShowDatabases _ ->
          fresh(() -> sortedNames("database", backend.databases().stream().map(Database::name)));
      case Statement.ShowTables tables ->
          fresh(() -> {
            Database database = readable(catalog.databaseName(tables.database()));
            return sortedNames(
                "table_name", backend.tables(database).stream().map(TableSchema::name));
          });
      case Statement.ShowColumns columns -> ofTable(columns.table(), Listings::columns);
      case Statement.ShowCreateTable create ->
          ofTable(
              create.table(),
              table -> SystemTable.ofText("create_table", List.of(definition(table))));
    };
  }

  /** A table that holds no stored rows, or null if the name is not in a system schema. */
  public @Nullable CompletableFuture<SystemTable> systemTable(TableName name) {
    if (name.isIn("system")) {
      return backend.systemTable(name.name().text());
    }
    if (name.isIn("pg_catalog")) {
      throw Errors.noCatalog();
    }
    if (!name.isIn("information_schema")) {
      return null;
    }
    return switch (name.name().text()) {
      case "schemata" -> fresh(() -> InformationSchema.schemata(databasesInView()));
      case "tables" -> fresh(() -> InformationSchema.tables(backend, databasesInView()));
      case "columns" -> fresh(() -> InformationSchema.columns(backend, databasesInView()));
      default ->
          throw new TallowException(
              ErrorCode.UNKNOWN_TABLE,
              "information_schema has schemata, tables and columns, but not " + name.name());
    };
  }

  /** No region confirms a listing, so the coordinator must (S5). */
  private CompletableFuture<SystemTable> fresh(Supplier<SystemTable> listing) {
    return backend.refreshCatalog().thenApply(_ -> listing.get());
  }

  private CompletableFuture<SystemTable> ofTable(
      TableName name, Function<TableSchema, SystemTable> listing) {
    CompletableFuture<SystemTable> system = systemTable(name);
    if (system != null) {
      return system.thenApply(Listings::columnsOfSystemTable);
    }
    return Replanning.run(
        session,
        tables -> {
          SystemTable rows = listing.apply(tables.described(name));
          return () -> tables.confirm(rows);
        });
  }

  private List<Database> databasesInView() {
    String own = session.database();
    return own != null
        ? List.of(readable(own))
        : backend.databases().stream().sorted(Comparator.comparing(Database::name)).toList();
  }

  private Database readable(String database) {
    backend.authorize(database, Backend.Access.READ);
    return catalog.database(database);
  }

  private static SystemTable sortedNames(String column, Stream<String> names) {
    return SystemTable.ofText(column, names.sorted().toList());
  }

  private static SystemTable columns(TableSchema table) {
    View view = table.view();
    if (view != null) {
      return described(
          view.outputs().stream()
              .map(column -> List.of(column.name(), column.type(), "field", false)));
    }
    return described(
        table.visibleColumns().stream()
            .map(column ->
                List.of(
                    column.name(),
                    ValueType.of(column.type()).sqlName(),
                    InformationSchema.role(column),
                    column.id() == table.firstTagId())));
  }

  private static SystemTable columnsOfSystemTable(SystemTable table) {
    return described(
        table.columns().stream()
            .map(column -> List.of(column.name(), column.type().sqlName(), "field", false)));
  }

  private static SystemTable described(Stream<List<?>> rows) {
    List<ResultColumn> columns = InformationSchema.texts("column_name", "data_type", "role");
    columns.add(new ResultColumn("is_first_tag", ValueType.BOOLEAN));
    return new SystemTable(columns, rows.toList());
  }

  private String definition(TableSchema table) {
    View view = table.view();
    if (view != null) {
      String columns =
          view.outputs().stream()
              .map(column -> Keywords.quote(column.name()))
              .collect(joining(", "));
      return "CREATE VIEW %s (%s) AS %s"
          .formatted(Keywords.quote(table.name()), columns, view.query());
    }
    StringJoiner parts = new StringJoiner(",\n  ", " (\n  ", "\n)");
    for (Column column : table.visibleColumns()) {
      String name = Keywords.quote(column.name());
      parts.add(name + " " + ValueType.of(column.type()).sqlName().toUpperCase(Locale.ROOT));
    }
    List<String> key = table.key().stream().map(column -> Keywords.quote(column.name())).toList();
    parts.add("PRIMARY KEY (" + String.join(", ", key) + ")");
    String ttl = table.ttlNanos() == 0 ? "" : ", ttl = '" + Interval.format(table.ttlNanos()) + "'";
    return "CREATE TABLE %s%s WITH (regions = %d%s)"
        .formatted(Keywords.quote(table.name()), parts, backend.regionCount(table), ttl);
  }
}
