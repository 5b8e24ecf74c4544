package io.tallow.transfer;

import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TypeName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table or a view, as the server describes it.
 *
 * @param uniqueKeys the columns of each unique constraint
 * @param ttl zero if rows are kept for ever
 * @param timeOfView a view's columns have no roles, so this is the one called time, or else the
 *     first that holds times or dates
 */
record StoredTable(
    TableShape shape, List<List<String>> uniqueKeys, Duration ttl, @Nullable String timeOfView) {
  /** A table that has grown column by column can be too wide for any one statement. */
  private static final Parser PARSER =
      new Parser(new SqlLimits(Integer.MAX_VALUE, SqlLimits.DEFAULT.nesting(), 0, Duration.ZERO));

  /** Empty if the table or its database does not exist. */
  static Optional<StoredTable> find(TallowClient client, String database, String name)
      throws IOException {
    Reply reply =
        TallowClient.retrying(() -> client.sql(database, "SHOW CREATE TABLE " + Sql.name(name)));
    if (reply.status() == 404) {
      return Optional.empty();
    }
    String definition = reply.rows().text(0, 0);
    return Optional.of(
        definition.startsWith("CREATE TABLE ")
            ? ofTable(name, (Definition.CreateTable) PARSER.parse(definition).getFirst())
            : ofView(
                name,
                TallowClient.retrying(() -> client.sql(database, "DESCRIBE " + Sql.name(name)))
                    .rows()));
  }

  private static StoredTable ofTable(String name, Definition.CreateTable table) {
    var key = new ArrayList<String>();
    var uniqueKeys = new ArrayList<List<String>>();
    for (Definition.Action constraint : table.constraints()) {
      if (constraint instanceof Definition.AddPrimaryKey primary) {
        primary.columns().forEach(column -> key.add(column.text()));
      } else if (constraint instanceof Definition.AddIndex index) {
        uniqueKeys.add(index.columns().stream().map(Name::text).toList());
      }
    }
    String time = null;
    var tags = new ArrayList<TableColumn>();
    var fields = new ArrayList<TableColumn>();
    for (Definition.Element element : table.elements()) {
      TableColumn column = TableColumn.of((Definition.NewColumn) element);
      if (!key.contains(column.name())) {
        fields.add(column);
      } else if (column.type() == ValueType.TIMESTAMP) {
        time = column.name();
        key.remove(time);
      } else {
        tags.add(column);
      }
    }
    String ttl = table.options().get("ttl");
    return new StoredTable(
        new TableShape(name, time, tags, key.isEmpty() ? null : key.getFirst(), fields),
        uniqueKeys,
        ttl == null ? Duration.ZERO : Interval.parse(ttl).length(),
        null);
  }

  /** What no table can hold, such as an array or a time without a zone, counts as text. */
  private static StoredTable ofView(String name, Rows described) {
    var types = new LinkedHashMap<String, TypeName>();
    for (int row = 0; row < described.size(); row++) {
      types.put(
          described.text(row, 0),
          ColumnTypes.named(described.text(row, 1)).orElse(TypeName.of(ValueType.TEXT)));
    }
    String time =
        types.entrySet().stream()
            .filter(each ->
                each.getValue().type().isTimestamp() || each.getValue().type() == ValueType.DATE)
            .map(Map.Entry::getKey)
            .min(Comparator.comparing(column -> !column.equalsIgnoreCase("time")))
            .orElse(null);
    var fields = new ArrayList<TableColumn>();
    types.forEach((column, type) ->
        fields.add(
            type.type() == ValueType.LOCAL_TIMESTAMP
                ? TableColumn.of(column, ValueType.TEXT)
                : TableColumn.of(column, type)));
    return new StoredTable(
        new TableShape(name, null, List.of(), null, fields), List.of(), Duration.ZERO, time);
  }
}
