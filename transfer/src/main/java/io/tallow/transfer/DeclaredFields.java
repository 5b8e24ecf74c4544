package io.tallow.transfer;

import io.tallow.client.Rows;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The fields of an existing table whose types an import would never choose, such as dates and
 * numerics. Their cells are read as text, and sent by INSERT for the server to convert.
 *
 * @param types their names in SQL, by the field's name
 */
record DeclaredFields(Map<String, String> types) {
  private static final Set<String> PLAIN =
      Set.of(
          "double precision",
          "bigint",
          "integer",
          "smallint",
          "bigint unsigned",
          "boolean",
          "text");
  private static final String DAY = "\\d{4}-\\d\\d-\\d\\d";

  /** The server would take other spellings too, but in its own zone and order of day and month. */
  private static final Map<String, Pattern> SPELLINGS =
      Map.of(
          "date",
          Pattern.compile(DAY),
          "timestamp with time zone",
          Pattern.compile(DAY + "[T ][\\d:.]+ ?(Z|[+-][\\d:]+)"));

  static DeclaredFields of(TallowClient client, String database, String table) throws IOException {
    Rows columns = client.execute(database, "DESCRIBE " + Sql.name(table));
    Map<String, String> types = new HashMap<>();
    for (int row = 0; row < columns.size(); row++) {
      if (columns.text(row, 2).equals("field") && !PLAIN.contains(columns.text(row, 1))) {
        types.put(columns.text(row, 0), columns.text(row, 1));
      }
    }
    return new DeclaredFields(types);
  }

  TableShape asText(TableShape table) {
    return new TableShape(
        table.name(),
        table.time(),
        table.tags(),
        table.firstTag(),
        table.fields().stream()
            .map(field ->
                types.containsKey(field.name())
                    ? new TableShape.Field(field.name(), ValueType.TEXT)
                    : field)
            .toList());
  }

  /** Refuses a file with a date or a time that could be misread. */
  void check(FileRows rows) throws IOException {
    List<TableShape.Field> fields = rows.shape().fields();
    if (Collections.disjoint(types.values(), SPELLINGS.keySet())) {
      return;
    }
    rows.forEach(
        Row::fields,
        batch -> {
          for (var entry : batch) {
            for (int at = 0; at < fields.size(); at++) {
              Pattern spelling = SPELLINGS.get(types.getOrDefault(fields.get(at).name(), ""));
              String cell = entry.value().get(at);
              if (spelling != null && cell != null && !spelling.matcher(cell.strip()).matches()) {
                throw new TransferException(
                    "%s %d: %s does not fit column %s; write a date as 2027-01-31, and a time with its offset, as 2027-01-31T08:00:00Z"
                        .formatted(
                            rows.place(),
                            entry.line(),
                            TransferException.quote(cell),
                            TransferException.quote(fields.get(at).name())));
              }
            }
          }
        });
  }
}
