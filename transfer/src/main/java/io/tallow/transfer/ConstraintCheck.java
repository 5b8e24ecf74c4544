package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.stream.Collectors.joining;

import io.tallow.client.Parallel;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import io.tallow.model.expression.ValueType;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a file against those constraints of its table that involve other rows, in the file or in
 * the table. Only another client's write can then make one fail when a part of the file is stored.
 */
record ConstraintCheck(
    TallowClient client,
    String database,
    StoredTable table,
    FileRows rows,
    boolean merges,
    Progress progress) {
  private static final int ROWS_A_QUERY = 500;
  private static final int CHARACTERS_A_QUERY = 1 << 16;
  private static final int MOST_HOLDERS = 100_000;

  /** Some columns of the file, by their positions among its time, tags and fields. */
  private record Columns(boolean hasTime, List<Integer> positions, List<TableColumn> columns) {
    static Columns of(TableShape shape, List<String> names) {
      return new Columns(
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

    /** One spelling for values that the server takes for equal. */
    List<@Nullable String> comparable(List<? extends @Nullable Object> values) {
      var spelled = new ArrayList<@Nullable String>();
      for (Object value : values) {
        TableColumn column = columns.get(spelled.size());
        String text = value == null ? null : column.fit(value.toString());
        spelled.add(text != null && column.type().isNumber() ? NumberStyle.shortest(text) : text);
      }
      return spelled;
    }

    Stream<String> quotedNames() {
      return columns.stream().map(column -> Sql.name(column.name()));
    }
  }

  private record Entry(long line, Row row) {}

  void run() throws IOException {
    List<String> given = rows.shape().columnNames();
    List<String> key = table.shape().keyNames();
    for (TableColumn column : table.shape().columns()) {
      if (column.refusesNull() && !column.hasDefault() && !given.contains(column.name())) {
        requireNoNewRow(column);
        break;
      }
    }
    for (List<String> unique : table.uniqueKeys()) {
      if (given.containsAll(unique) && (key.isEmpty() || !unique.containsAll(key))) {
        requireUniqueInFile(unique);
        requireUniqueInTable(unique);
      }
    }
  }

  /** A file that lacks a NOT NULL field can only correct rows that exist. */
  private void requireNoNewRow(TableColumn lacking) throws IOException {
    String fault = "the file has no column for " + quote(lacking.name()) + ", which is NOT NULL";
    if (!table.shape().hasKey() || table.shape().tags().contains(lacking)) {
      throw new TransferException(fault);
    }
    Columns key = Columns.of(rows.shape(), rows.shape().keyNames());
    inParts(
        key,
        part -> {
          var stored = new HashSet<List<@Nullable String>>();
          lookUp(key.quotedNames(), key, part).forEach(row -> stored.add(key.comparable(row)));
          for (Entry entry : part) {
            if (!stored.contains(key.comparable(key.in(entry.row)))) {
              throw new TransferException(
                  "%s %d is a new row, but %s".formatted(rows.place(), entry.line, fault));
            }
          }
        });
  }

  private void requireUniqueInFile(List<String> names) throws IOException {
    Columns unique = Columns.of(rows.shape(), names);
    Function<Row, Optional<SharedKeys.Hashes>> hashes =
        row ->
            Optional.of(unique.comparable(unique.in(row)))
                .filter(values -> !values.contains(null))
                .map(values ->
                    new SharedKeys.Hashes(
                        SharedKeys.hash(0, values), SharedKeys.hash(0, row.tags())));
    var shared = new SharedKeys(rows, hashes, progress);
    shared.find();
    // Rows of one primary key become one row. Without a key, all rows have the same tags: none.
    SharedKeys.Pairs clashes = table.shape().hasKey() ? shared.differing : shared.equal;
    if (clashes.count == 0) {
      return;
    }
    if (!merges || !table.shape().hasKey()) {
      throw clash(clashes.first(), names);
    }
    requireOneHolderAtATime(hashes, names);
  }

  /**
   * Two keys may share a value if a correction frees it in between. This takes memory for each row,
   * so it runs only for a file that is known to share one.
   */
  private void requireOneHolderAtATime(
      Function<Row, Optional<SharedKeys.Hashes>> hashes, List<String> names) throws IOException {
    var valueByKey = new Long2LongOpenHashMap();
    var lineByValue = new Long2LongOpenHashMap();
    rows.forEach(
        hashes,
        batch -> {
          for (var entry : batch) {
            long key = SharedKeys.hash(0, entry.row().tags());
            if (valueByKey.containsKey(key)) {
              lineByValue.remove(valueByKey.remove(key));
            }
            if (entry.value().isPresent()) {
              long value = entry.value().get().key();
              if (lineByValue.containsKey(value)) {
                throw clash(new SharedKeys.Pair(lineByValue.get(value), entry.line()), names);
              }
              valueByKey.put(key, value);
              lineByValue.put(value, entry.line());
            }
          }
        });
  }

  private TransferException clash(SharedKeys.Pair pair, List<String> names) {
    return new TransferException(
        "%ss %d and %d have the same %s, which is UNIQUE"
            .formatted(rows.place(), pair.firstLine(), pair.secondLine(), CsvHeader.list(names)));
  }

  /** A stored row may hold a value of the file only if the file rewrites that row. */
  private void requireUniqueInTable(List<String> names) throws IOException {
    Columns unique = Columns.of(rows.shape(), names);
    Columns key = Columns.of(rows.shape(), rows.shape().keyNames());
    var lineByHolder = new HashMap<List<@Nullable String>, Long>();
    inParts(
        unique,
        all -> {
          List<Entry> part =
              all.stream().filter(entry -> !unique.in(entry.row).contains(null)).toList();
          var holders = new HashMap<List<@Nullable String>, List<@Nullable String>>();
          for (var row :
              lookUp(Stream.concat(unique.quotedNames(), key.quotedNames()), unique, part)) {
            holders.put(
                unique.comparable(row.subList(0, names.size())),
                key.comparable(row.subList(names.size(), row.size())));
          }
          for (Entry entry : part) {
            List<@Nullable String> holder = holders.get(unique.comparable(unique.in(entry.row)));
            if (holder != null
                && (holder.isEmpty() || !holder.equals(key.comparable(key.in(entry.row))))
                && lineByHolder.size() < MOST_HOLDERS) {
              lineByHolder.putIfAbsent(holder, entry.line);
            }
          }
        });
    if (table.shape().hasKey() && !lineByHolder.isEmpty()) {
      removeRewritten(key, lineByHolder, names);
    }
    if (!lineByHolder.isEmpty()) {
      throw new TransferException(
          "%s %d has the same %s as another row of the table, but that is UNIQUE"
              .formatted(
                  rows.place(), Collections.min(lineByHolder.values()), CsvHeader.list(names)));
    }
  }

  /** The server checks each statement, so a holder must not be rewritten by a later one. */
  private void removeRewritten(
      Columns key, Map<List<@Nullable String>, Long> lineByHolder, List<String> names)
      throws IOException {
    var statement = new InsertSender(client, database, rows.shape());
    var firstLine = new AtomicLong();
    rows.forEach(
        row -> key.comparable(key.in(row)),
        batch -> {
          for (var entry : batch) {
            if (statement.holdsKeyOf(entry.row()) || !statement.hasRoomFor(entry.row())) {
              statement.clear();
              firstLine.set(entry.line());
            }
            statement.add(entry.row());
            Long taker = lineByHolder.remove(entry.value());
            if (taker != null && taker < firstLine.get()) {
              throw new TransferException(
                  "%1$s %2$d takes a value of %3$s, which is UNIQUE, before %1$s %4$d gives it up; put %1$s %4$d first"
                      .formatted(rows.place(), taker, CsvHeader.list(names), entry.line()));
            }
          }
        });
  }

  /** Takes as many rows at a time as one query can name by these columns. */
  private void inParts(Columns by, Parallel.Action<List<Entry>> taker) throws IOException {
    rows.forEach(
        row -> by.in(row).toString().length(),
        batch -> {
          var part = new ArrayList<Entry>();
          int characters = 0;
          for (var entry : batch) {
            part.add(new Entry(entry.line(), entry.row()));
            characters += entry.value();
            if (part.size() == ROWS_A_QUERY
                || characters > CHARACTERS_A_QUERY
                || entry.line() == batch.getLast().line()) {
              taker.apply(part);
              part.clear();
              characters = 0;
            }
          }
        });
  }

  /** The stored rows that agree with one of these in some columns, and perhaps a few more. */
  private List<List<@Nullable Object>> lookUp(Stream<String> selected, Columns by, List<Entry> part)
      throws IOException {
    if (part.isEmpty()) {
      return List.of();
    }
    List<List<@Nullable String>> values = part.stream().map(entry -> by.in(entry.row)).toList();
    var condition = new StringJoiner(" AND ");
    for (int at = 0; at < by.columns.size(); at++) {
      TableColumn column = by.columns.get(at);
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
    String query =
        "SELECT DISTINCT %s FROM %s WHERE %s"
            .formatted(selected.collect(joining(", ")), Sql.name(table.shape().name()), condition);
    return client.replyTo(database, query).exactRows().rows();
  }
}
