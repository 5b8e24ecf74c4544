package io.tallow.transfer;

import io.tallow.client.Parallel;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file's rows as the table will hold them, with some fields that the file lacks. A row that
 * exists keeps its values there, and a new one gets the defaults.
 */
final class CompletedRows extends ForwardingRows {
  private final TallowClient client;
  private final String database;
  private final TableShape shape;
  private final RowColumns key;
  private final RowColumns lacking;
  private final List<@Nullable String> defaults;

  private CompletedRows(
      TallowClient client, String database, FileRows rows, List<TableColumn> added)
      throws IOException {
    super(rows);
    this.client = client;
    this.database = database;
    TableShape given = rows.shape();
    List<TableColumn> fields = Stream.concat(given.fields().stream(), added.stream()).toList();
    shape = new TableShape(given.name(), given.time(), given.tags(), given.firstTag(), fields);
    key = RowColumns.of(shape, shape.keyNames());
    lacking = RowColumns.of(shape, added.stream().map(TableColumn::name).toList());
    var values = new ArrayList<@Nullable Object>();
    for (TableColumn column : added) {
      values.add(sharedDefault(column));
    }
    defaults = lacking.fitted(values);
  }

  static FileRows of(
      TallowClient client, String database, TableShape table, FileRows rows, List<String> needed)
      throws IOException {
    List<String> given = rows.shape().columnNames();
    List<TableColumn> added =
        table.columns().stream()
            .filter(column -> needed.contains(column.name()) && !given.contains(column.name()))
            .toList();
    return added.isEmpty() ? rows : new CompletedRows(client, database, rows, added);
  }

  /** Null, which clashes with nothing, also stands for a default that each row has to itself. */
  private @Nullable Object sharedDefault(TableColumn column) throws IOException {
    var declared =
        ask(
            "SELECT column_default FROM information_schema.columns WHERE table_name = %s AND column_name = %s AND is_identity = 'NO'"
                .formatted(Sql.literal(shape.name()), Sql.literal(column.name())));
    Object written = declared.isEmpty() ? null : declared.getFirst().getFirst();
    return written == null || written.equals("gen_random_uuid()")
        ? null
        : ask("SELECT CAST(%s AS %s)".formatted(written, column.sqlType())).getFirst().getFirst();
  }

  @Override
  public TableShape shape() {
    return shape;
  }

  @Override
  public <T> void forEach(Function<Row, T> preparation, Parallel.Action<List<Prepared<T>>> taker)
      throws IOException {
    rows.forEach(
        row -> key.comparable(key.in(row)),
        batch -> {
          for (var part : key.parts(batch)) {
            var stored = storedValues(part);
            var completed = new ArrayList<Prepared<T>>();
            for (var entry : part) {
              var fields = new ArrayList<@Nullable String>(entry.row().fields());
              fields.addAll(stored.getOrDefault(entry.value(), defaults));
              var row = new Row(entry.row().time(), entry.row().tags(), fields);
              completed.add(new Prepared<>(row, entry.line(), preparation.apply(row)));
            }
            taker.apply(completed);
          }
        });
  }

  /** By key. */
  private Map<List<@Nullable String>, List<@Nullable String>> storedValues(
      List<? extends Prepared<?>> part) throws IOException {
    var values = new HashMap<List<@Nullable String>, List<@Nullable String>>();
    if (shape.hasKey()) {
      int width = key.columns().size();
      Stream<String> selected = Stream.concat(key.quotedNames(), lacking.quotedNames());
      for (var row : ask(key.query(selected, shape.name(), part))) {
        values.put(
            key.comparable(row.subList(0, width)), lacking.fitted(row.subList(width, row.size())));
      }
    }
    return values;
  }

  private List<List<@Nullable Object>> ask(String query) throws IOException {
    return client.replyTo(database, query).exactRows().rows();
  }
}
