package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.client.Parallel;
import io.tallow.client.TallowClient;
import io.tallow.transfer.FileRows.Prepared;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private static final int MOST_HOLDERS = 100_000;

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
      if (key.isEmpty() || !unique.containsAll(key)) {
        FileRows whole = CompletedRows.of(client, database, table.shape(), rows, unique);
        var check = new ConstraintCheck(client, database, table, whole, merges, progress);
        check.requireUniqueInFile(unique);
        check.requireUniqueInTable(unique, rows);
      }
    }
  }

  /** A file that lacks a NOT NULL field can only correct rows that exist. */
  private void requireNoNewRow(TableColumn lacking) throws IOException {
    String fault = "the file has no column for " + quote(lacking.name()) + ", which is NOT NULL";
    if (!table.shape().hasKey() || table.shape().tags().contains(lacking)) {
      throw new TransferException(fault);
    }
    RowColumns key = RowColumns.of(rows.shape(), rows.shape().keyNames());
    inParts(
        key,
        part -> {
          var stored = new HashSet<List<@Nullable String>>();
          lookUp(key.quotedNames(), key, part).forEach(row -> stored.add(key.comparable(row)));
          for (Prepared<Row> entry : part) {
            if (!stored.contains(key.comparable(key.in(entry.row())))) {
              throw new TransferException(
                  "%s %d is a new row, but %s".formatted(rows.place(), entry.line(), fault));
            }
          }
        });
  }

  private void requireUniqueInFile(List<String> names) throws IOException {
    RowColumns unique = RowColumns.of(rows.shape(), names);
    Function<Row, Optional<SharedKeys.Hashes>> hashes =
        row ->
            Optional.of(unique.comparable(unique.in(row)))
                .filter(values -> !values.contains(null))
                .map(values ->
                    new SharedKeys.Hashes(
                        SharedKeys.hash(0, values), SharedKeys.hash(0, row.tags())));
    var shared = new SharedKeys(rows, hashes, progress);
    shared.find("checking UNIQUE " + CsvHeader.list(names));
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
  private void requireUniqueInTable(List<String> names, FileRows sent) throws IOException {
    RowColumns unique = RowColumns.of(rows.shape(), names);
    RowColumns key = RowColumns.of(rows.shape(), rows.shape().keyNames());
    var lineByHolder = new HashMap<List<@Nullable String>, Long>();
    inParts(
        unique,
        all -> {
          List<Prepared<Row>> part =
              all.stream().filter(entry -> !unique.in(entry.row()).contains(null)).toList();
          var holders = new HashMap<List<@Nullable String>, List<@Nullable String>>();
          for (var row :
              lookUp(Stream.concat(unique.quotedNames(), key.quotedNames()), unique, part)) {
            holders.put(
                unique.comparable(row.subList(0, names.size())),
                key.comparable(row.subList(names.size(), row.size())));
          }
          for (Prepared<Row> entry : part) {
            List<@Nullable String> holder = holders.get(unique.comparable(unique.in(entry.row())));
            if (holder != null
                && (holder.isEmpty() || !holder.equals(key.comparable(key.in(entry.row()))))
                && lineByHolder.size() < MOST_HOLDERS) {
              lineByHolder.putIfAbsent(holder, entry.line());
            }
          }
        });
    if (table.shape().hasKey() && !lineByHolder.isEmpty()) {
      removeRewritten(sent, key, lineByHolder, names);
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
      FileRows sent,
      RowColumns key,
      Map<List<@Nullable String>, Long> lineByHolder,
      List<String> names)
      throws IOException {
    var statement = new InsertSender(client, database, sent.shape());
    var firstLine = new AtomicLong();
    sent.forEach(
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

  private void inParts(RowColumns by, Parallel.Action<List<Prepared<Row>>> taker)
      throws IOException {
    rows.forEach(
        row -> row,
        batch -> {
          for (var part : by.parts(batch)) {
            taker.apply(part);
          }
        });
  }

  private List<List<@Nullable Object>> lookUp(
      Stream<String> selected, RowColumns by, List<Prepared<Row>> part) throws IOException {
    return part.isEmpty()
        ? List.of()
        : client
            .replyTo(database, by.query(selected, table.shape().name(), part))
            .exactRows()
            .rows();
  }
}
