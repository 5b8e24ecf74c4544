package io.tallow.client;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result of a statement. A cell is a Number, a String, a Boolean or null. */
public record Rows(List<Column> columns, List<List<@Nullable Object>> rows) {
  public record Column(String name, String type) {}

  public Rows {
    columns = Objects.requireNonNullElse(columns, List.of());
    rows = Objects.requireNonNullElse(rows, List.of());
  }

  public int size() {
    return rows.size();
  }

  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }

  public @Nullable Object cell(int row, int column) {
    return rows.get(row).get(column);
  }

  public String text(int row, int column) {
    return present(row, column).toString();
  }

  public long integer(int row, int column) {
    return ((Number) present(row, column)).longValue();
  }

  public double real(int row, int column) {
    return ((Number) present(row, column)).doubleValue();
  }

  public Instant time(int row, int column) {
    return Instant.parse(text(row, column));
  }

  private Object present(int row, int column) {
    return Objects.requireNonNull(
        cell(row, column), () -> columns.get(column).name() + " is null in row " + row);
  }
}
