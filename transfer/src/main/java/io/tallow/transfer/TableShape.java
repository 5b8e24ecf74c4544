package io.tallow.transfer;

import static java.util.stream.Collectors.joining;

import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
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
    List<String> tags,
    @Nullable String firstTag,
    List<Field> fields) {
  record Field(String name, ValueType type) {}

  /** Empty if the table or its database does not exist. */
  static Optional<TableShape> describe(TallowClient client, String database, String table)
      throws IOException {
    Reply reply = TallowClient.retrying(() -> client.sql(database, "DESCRIBE " + Sql.name(table)));
    if (reply.status() == 404) {
      return Optional.empty();
    }
    Rows columns = reply.rows();
    String time = null;
    String firstTag = null;
    var tags = new ArrayList<String>();
    var fields = new ArrayList<Field>();
    for (int row = 0; row < columns.size(); row++) {
      String column = columns.text(row, 0);
      firstTag = Boolean.TRUE.equals(columns.rows().get(row).get(3)) ? column : firstTag;
      switch (columns.text(row, 2)) {
        case "time" -> time = column;
        case "tag" -> tags.add(column);
        default -> fields.add(new Field(column, ValueType.ofSqlName(columns.text(row, 1))));
      }
    }
    return Optional.of(new TableShape(table, time, tags, firstTag, fields));
  }

  boolean hasKey() {
    return time != null || !tags.isEmpty();
  }

  Optional<ValueType> typeOf(String field) {
    return fields.stream().filter(each -> each.name().equals(field)).map(Field::type).findFirst();
  }

  List<String> columnNames() {
    var names = new ArrayList<>(Stream.ofNullable(time).toList());
    names.addAll(tags);
    fields.forEach(field -> names.add(field.name()));
    return names;
  }

  /** A view's columns have no roles, so its time is the one of that name or else the first. */
  Optional<Field> timeOfView() {
    return fields.stream()
        .filter(field -> time == null && tags.isEmpty() && field.type() == ValueType.TIMESTAMP)
        .min(Comparator.comparing(field -> !field.name().equalsIgnoreCase("time")));
  }

  List<String> textColumns() {
    Stream<Field> texts = fields.stream().filter(field -> field.type() == ValueType.TEXT);
    return Stream.concat(tags.stream(), texts.map(Field::name)).toList();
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
    tags.forEach(tag -> parts.add(Sql.name(tag) + " TEXT"));
    fields.forEach(field -> parts.add(Sql.name(field.name()) + " " + field.type().sqlName()));
    String key =
        Stream.of(Stream.ofNullable(firstTag), tags.stream(), Stream.ofNullable(time))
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
