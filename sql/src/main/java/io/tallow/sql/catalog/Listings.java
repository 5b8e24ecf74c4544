package io.tallow.sql.catalog;

import static java.util.stream.Collectors.joining;

import io.tallow.model.Alert;
import io.tallow.model.Column;
import io.tallow.model.Database;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.parse.Keywords;
import io.tallow.sql.parse.ViewText;
import io.tallow.sql.pgcatalog.ColumnText;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs SHOW and DESCRIBE. */
public final class Listings {
  private final Session session;
  private final Backend backend;
  private final Catalog catalog;

  private final BiFunction<Tables, TableSchema, View> restated;

  /** {@code restated} gives a view in the form in which it is shown. */
  public Listings(Session session, BiFunction<Tables, TableSchema, View> restated) {
    this.restated = restated;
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
            Database database = catalog.readable(catalog.databaseName(tables.database()));
            return sortedNames(
                "table_name", backend.tables(database).stream().map(TableSchema::name));
          });
      case Statement.ShowAlerts alerts ->
          fresh(() -> alerts(catalog.readable(catalog.databaseName(alerts.database()))));
      case Statement.ShowCreateAlert create -> fresh(() -> definitionOfAlert(create.alert()));
      case Statement.ShowColumns columns -> ofTable(columns.table(), (_, table) -> columns(table));
      case Statement.ShowCreateTable create ->
          ofTable(
              create.table(),
              (tables, table) ->
                  SystemTable.ofText("create_table", List.of(definition(tables, table))));
    };
  }

  /** No region confirms a listing, so the coordinator must (S5). */
  private CompletableFuture<SystemTable> fresh(Supplier<SystemTable> listing) {
    return backend.refreshCatalog().thenApply(_ -> listing.get());
  }

  private CompletableFuture<SystemTable> ofTable(
      TableName name, BiFunction<Tables, TableSchema, SystemTable> listing) {

    return Replanning.run(
        session,
        tables -> {
          Tables.Listed system = tables.listed(name);
          SystemTable rows =
              system != null
                  ? columnsOfSystemTable(system)
                  : listing.apply(tables, tables.described(name));
          return () -> tables.confirm(rows);
        });
  }

  private SystemTable alerts(Database database) {
    return new SystemTable(
        List.of(
            new ResultColumn("name", ValueType.TEXT),
            new ResultColumn("paused", ValueType.BOOLEAN),
            new ResultColumn("every_seconds", ValueType.DOUBLE),
            new ResultColumn("for_seconds", ValueType.DOUBLE),
            new ResultColumn("key", ValueType.TEXT),
            new ResultColumn("zone", ValueType.TEXT),
            new ResultColumn("query", ValueType.TEXT)),
        backend.alerts(database).stream()
            .sorted(Comparator.comparing(Alert::name))
            .map(alert ->
                List.of(
                    alert.name(),
                    alert.paused(),
                    alert.rule().everyNanos() / 1e9,
                    alert.rule().forNanos() / 1e9,
                    String.join(",", alert.rule().key()),
                    alert.rule().zone().equals("Z") ? "UTC" : alert.rule().zone(),
                    alert.rule().query()))
            .toList());
  }

  private SystemTable definitionOfAlert(TableName name) {
    Database database = catalog.database(catalog.authorize(name, Backend.Access.READ));
    Alert alert = name.name().find(backend.alerts(database), Alert::name);
    if (alert == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_OBJECT, "alert " + name.name() + " does not exist");
    }
    return SystemTable.ofText("create_alert", List.of(AlertRules.statement(alert)));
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
                    ValueType.shownFor(column).sqlName(),
                    column.role().name().toLowerCase(Locale.ROOT),
                    column.id() == table.firstTagId())));
  }

  private static SystemTable columnsOfSystemTable(Tables.Listed table) {
    return described(
        table.columns().stream()
            .map(column -> List.of(column.name(), column.type().sqlName(), "field", false)));
  }

  private static SystemTable described(Stream<List<?>> rows) {
    List<ResultColumn> columns =
        List.of(
            new ResultColumn("column_name", ValueType.TEXT),
            new ResultColumn("data_type", ValueType.TEXT),
            new ResultColumn("role", ValueType.TEXT),
            new ResultColumn("is_first_tag", ValueType.BOOLEAN));
    return new SystemTable(columns, rows.toList());
  }

  private static String optionsOf(Rollup rollup, View view) {
    String ttl =
        rollup.ttlNanos() == 0 ? "" : "ttl = '" + Interval.format(rollup.ttlNanos()) + "', ";
    return " WITH (" + ttl + "zone = '" + (view.zone().equals("Z") ? "UTC" : view.zone()) + "')";
  }

  private String definition(Tables tables, TableSchema table) {
    View view = table.view();
    if (view != null) {
      Database home =
          backend.databases().stream()
              .filter(each -> each.id() == table.databaseId())
              .findAny()
              .orElseThrow(StaleSchemaException::new);
      String columns =
          view.outputs().stream()
              .map(column -> Keywords.quote(column.name()))
              .collect(joining(", "));
      TableSchema source =
          view.materialized() ? backend.table(home, table.sourceNames().getFirst()) : null;
      Rollup rollup = source == null ? null : source.rollup(table.name());
      return "CREATE %sVIEW %s (%s)%s AS %s"
          .formatted(
              view.materialized() ? "MATERIALIZED " : "",
              Keywords.quote(table.name()),
              columns,
              rollup == null ? "" : optionsOf(rollup, view),
              ViewText.of(
                  restated.apply(tables, table), home.name(), name -> backend.table(home, name)));
    }
    StringJoiner parts = new StringJoiner(",\n  ", " (\n  ", "\n)");
    for (Column column : table.visibleColumns()) {
      String name = Keywords.quote(column.name());
      Declaration declared = column.declaration();
      String byDefault = ColumnText.defaultOf(ValueType.shownFor(column), declared);
      parts.add(
          name
              + " "
              + ColumnText.type(column)
              + (byDefault == null ? "" : " DEFAULT " + byDefault)
              + (declared.hasDefault(Declaration.Default.Kind.SERIAL)
                  ? " GENERATED BY DEFAULT AS IDENTITY"
                  : "")
              + (declared.notNull() ? " NOT NULL" : ""));
    }
    if (!table.isKeyless()) {
      String name = table.declaration().keyName();
      parts.add(
          (name == null ? "" : "CONSTRAINT " + Keywords.quote(name) + " ")
              + "PRIMARY KEY "
              + listOf(table.key()));
    }
    table.declaration().indexes().stream()
        .filter(TableDeclaration.Index::unique)
        .forEach(index ->
            parts.add(
                "CONSTRAINT "
                    + Keywords.quote(index.name())
                    + " UNIQUE "
                    + listOf(table.columnsOf(index))));
    String ttl = table.ttlNanos() == 0 ? "" : ", ttl = '" + Interval.format(table.ttlNanos()) + "'";
    return "CREATE TABLE %s%s WITH (regions = %d%s)"
        .formatted(Keywords.quote(table.name()), parts, backend.regionCount(table), ttl);
  }

  private static String listOf(List<Column> columns) {
    return columns.stream()
        .map(column -> Keywords.quote(column.name()))
        .collect(joining(", ", "(", ")"));
  }
}
