package io.tallow.transfer;

import static java.util.stream.Collectors.joining;

import io.tallow.client.Sql;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns. A row of it is a time, if it has one, and then one value for each tag and each
 * field.
 */
record TableShape(
    String name,
    @Nullable String time,
    List<TableColumn> tags,
    @Nullable String firstTag,
    List<TableColumn> fields) {
  boolean hasKey() {
    return time != null || !tags.isEmpty();
  }

  /** The tags and then the fields. */
  List<TableColumn> columns() {
    return Stream.concat(tags.stream(), fields.stream()).toList();
  }

  /** The tag or the field of that name. */
  Optional<TableColumn> column(String wanted) {
    return Stream.concat(tags.stream(), fields.stream())
        .filter(each -> each.name().equals(wanted))
        .findFirst();
  }

  /**
   * Whether a NULL for this column could erase a stored value, while a new row is the same without
   * it.
   */
  boolean nullOnlyErases(String name) {
    return time == null && hasKey() && column(name).filter(each -> !each.hasDefault()).isPresent();
  }

  List<String> tagNames() {
    return tags.stream().map(TableColumn::name).toList();
  }

  List<String> keyNames() {
    return Stream.concat(Stream.ofNullable(time), tagNames().stream()).toList();
  }

  List<String> columnNames() {
    return Stream.concat(keyNames().stream(), fields.stream().map(TableColumn::name)).toList();
  }

  List<String> textColumns() {
    return columns().stream()
        .filter(column -> column.type() == ValueType.TEXT)
        .map(TableColumn::name)
        .toList();
  }

  /** The tag or field that a heading stands for: the one of its name, or else of another case. */
  Optional<String> columnFor(String heading) throws TransferException {
    List<String> alike =
        columnNames().stream()
            .filter(column -> !column.equals(time) && column.equalsIgnoreCase(heading))
            .toList();
    if (alike.contains(heading)) {
      return Optional.of(heading);
    }
    if (alike.size() > 1) {
      throw new TransferException(
          "column %s could be any of the table's %s; spell it as the table does"
              .formatted(TransferException.quote(heading), CsvHeader.list(alike)));
    }
    return alike.stream().findFirst();
  }

  String quotedColumns() {
    return columnNames().stream().map(Sql::name).collect(joining(", "));
  }

  String createStatement() {
    var parts = new ArrayList<String>();
    Stream.ofNullable(time).forEach(column -> parts.add(Sql.name(column) + " TIMESTAMP"));
    columns().forEach(column -> parts.add(column.definition()));
    if (!hasKey()) {
      return "CREATE TABLE %s (%s)".formatted(Sql.name(name), String.join(", ", parts));
    }
    String key =
        Stream.of(Stream.ofNullable(firstTag), tagNames().stream(), Stream.ofNullable(time))
            .flatMap(names -> names)
            .distinct()
            .map(Sql::name)
            .collect(joining(", "));
    return "CREATE TABLE %s (%s, PRIMARY KEY (%s))%s"
        .formatted(
            Sql.name(name),
            String.join(", ", parts),
            key,
            time == null ? "" : " WITH (ttl = 'default')");
  }
}
