package io.tallow.influxql.plan;

import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a table's columns for one statement. Most ask for a few names, which a search finds sooner
 * than an index could be made.
 */
final class ColumnsByName {
  private static final int MOST_SEARCHES = 32;

  private final TableSchema schema;
  private int searches;
  private @Nullable Map<String, Column> index;

  ColumnsByName(TableSchema schema) {
    this.schema = schema;
  }

  @Nullable Column find(String name) {
    if (index == null) {
      if (schema.columns().size() <= MOST_SEARCHES || searches++ < MOST_SEARCHES) {
        Costs.looks(1 + schema.columns().size() / 4);
        return schema.column(name);
      }
      Costs.parts(schema.columns().size());
      Map<String, Column> all = new HashMap<>();
      schema.columns().forEach(column -> all.putIfAbsent(column.name(), column));
      index = all;
    }
    Costs.looks(1);
    return index.get(name);
  }
}
