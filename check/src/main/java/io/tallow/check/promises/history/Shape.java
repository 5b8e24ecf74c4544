package io.tallow.check.promises.history;

import java.util.List;
import java.util.Optional;

/**
 * What a changing table should look like after a schema change.
 *
 * @param name the table's name, or empty while it does not exist
 * @param incarnation rises whenever the table must start empty
 */
public record Shape(String name, int incarnation, List<Column> columns) {
  public static final Shape ABSENT = new Shape("", 0, List.of());

  /** A field. It keeps its identity when renamed, and gets a new one when dropped and added. */
  public record Column(String name, int identity) {}

  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }

  public Optional<Column> column(String columnName) {
    return columns.stream().filter(column -> column.name().equals(columnName)).findFirst();
  }
}
