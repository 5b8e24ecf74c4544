package io.tallow.transfer;

import static java.util.stream.Collectors.joining;

import io.tallow.client.Sql;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some columns of the file, by their positions among its time, tags and fields. */
record RowColumns(boolean hasTime, List<Integer> positions, List<TableColumn> columns) {
  private static final int ROWS_A_QUERY = 500;
  private static final int CHARACTERS_A_QUERY = 1 << 16;

  static RowColumns of(TableShape shape, List<String> names) {
    return new RowColumns(
        shape.time() != null,
        names.stream().map(shape.columnNames()::indexOf).toList(),
        names.stream()
            .map(name ->
                shape.column(name).orElseGet(() -> TableColumn.of(name, ValueType.TIMESTAMP)))
            .toList());
  }

  List<@Nullable String> in(Row row) {
    List<@Nullable String> all = row.values();
    if (hasTime) {
      all.addFirst(row.time().toString());
    }
    var some = new ArrayList<@Nullable String>();
    positions.forEach(position -> some.add(all.get(position)));
    return some;
  }

  /** The values as the columns give them back. */
  List<@Nullable String> fitted(List<? extends @Nullable Object> values) {
    var spelled = new ArrayList<@Nullable String>();
    for (Object value : values) {
      spelled.add(value == null ? null : columns.get(spelled.size()).fit(value.toString()));
    }
    return spelled;
  }

  /** One spelling for values that the server takes for equal. */
  List<@Nullable String> comparable(List<? extends @Nullable Object> values) {
    var spelled = new ArrayList<@Nullable String>();
    for (String text : fitted(values)) {
      spelled.add(text == null ? null : oneSpelling(columns.get(spelled.size()).type(), text));
    }
    return spelled;
  }

  private static String oneSpelling(ValueType type, String text) {
    if (type == ValueType.INTERVAL) {
      return Interval.parse(text).length().toString();
    }
    return type.isNumber() ? NumberStyle.shortest(text) : text;
  }

  Stream<String> quotedNames() {
    return columns.stream().map(column -> Sql.name(column.name()));
  }

  /** As many rows at a time as one query can name by these columns. */
  <T> List<List<FileRows.Prepared<T>>> parts(List<FileRows.Prepared<T>> batch) {
    var parts = new ArrayList<List<FileRows.Prepared<T>>>();
    int from = 0;
    int characters = 0;
    for (int to = 1; to <= batch.size(); to++) {
      characters += in(batch.get(to - 1).row()).toString().length();
      if (to - from == ROWS_A_QUERY || characters > CHARACTERS_A_QUERY || to == batch.size()) {
        parts.add(batch.subList(from, to));
        from = to;
        characters = 0;
      }
    }
    return parts;
  }

  /** Asks for the stored rows that agree with one of these in these columns, and a few more. */
  String query(Stream<String> selected, String table, List<? extends FileRows.Prepared<?>> part) {
    List<List<@Nullable String>> values = part.stream().map(entry -> in(entry.row())).toList();
    var condition = new StringJoiner(" AND ");
    for (int at = 0; at < columns.size(); at++) {
      TableColumn column = columns.get(at);
      var literals = new TreeSet<String>();
      for (List<@Nullable String> each : values) {
        literals.add(column.literal(each.get(at)));
      }
      String name = Sql.name(column.name());
      condition.add(
          "(%s IN (%s)%s)"
              .formatted(
                  name,
                  String.join(", ", literals),
                  literals.contains("NULL") ? " OR " + name + " IS NULL" : ""));
    }
    return "SELECT DISTINCT %s FROM %s WHERE %s"
        .formatted(selected.collect(joining(", ")), Sql.name(table), condition);
  }
}
