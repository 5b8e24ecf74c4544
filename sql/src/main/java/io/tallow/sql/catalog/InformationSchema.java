package io.tallow.sql.catalog;

import static io.tallow.model.expression.Timestamps.DAY;

import io.tallow.model.Column;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SystemTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standard views of the catalog. Every table is in the schema "public" of its database. */
final class InformationSchema {
  private static final String SCHEMA = "public";

  private InformationSchema() {}

  static SystemTable schemata(List<Database> databases) {
    return new SystemTable(
        texts("catalog_name", "schema_name"),
        databases.stream().map(database -> List.of(database.name(), SCHEMA)).toList());
  }

  static SystemTable tables(Backend backend, List<Database> databases) {
    List<ResultColumn> columns = texts("table_catalog", "table_schema", "table_name", "table_type");
    columns.add(new ResultColumn("regions", ValueType.BIGINT));
    columns.add(new ResultColumn("ttl", ValueType.INTERVAL));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Database database : databases) {
      for (TableSchema table : byName(backend, database)) {
        long nanos = table.ttlNanos();
        Interval ttl = nanos == 0 ? null : new Interval(0, nanos / DAY, nanos % DAY);
        rows.add(row(database, table, "BASE TABLE", backend.regionCount(table), ttl));
      }
    }
    return new SystemTable(columns, rows);
  }

  static SystemTable columns(Backend backend, List<Database> databases) {
    List<ResultColumn> columns =
        texts("table_catalog", "table_schema", "table_name", "column_name");
    columns.add(new ResultColumn("ordinal_position", ValueType.BIGINT));
    columns.addAll(texts("column_default", "is_nullable", "data_type", "role"));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Database database : databases) {
      for (TableSchema table : byName(backend, database)) {
        int position = 0;
        for (Column column : table.visibleColumns()) {
          String nullable = table.requires(column) ? "NO" : "YES";
          String type = ValueType.of(column.type()).sqlName();
          rows.add(
              row(database, table, column.name(), ++position, null, nullable, type, role(column)));
        }
      }
    }
    return new SystemTable(columns, rows);
  }

  static String role(Column column) {
    return column.role().name().toLowerCase(Locale.ROOT);
  }

  static List<ResultColumn> texts(String... names) {
    return Stream.of(names)
        .map(name -> new ResultColumn(name, ValueType.TEXT))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<@Nullable Object> row(
      Database database, TableSchema table, @Nullable Object... rest) {
    List<@Nullable Object> row = new ArrayList<>();
    Collections.addAll(row, database.name(), SCHEMA, table.name());
    row.addAll(Arrays.asList(rest));
    return row;
  }

  private static List<TableSchema> byName(Backend backend, Database database) {
    return backend.tables(database).stream()
        .sorted(Comparator.comparing(TableSchema::name))
        .toList();
  }
}
