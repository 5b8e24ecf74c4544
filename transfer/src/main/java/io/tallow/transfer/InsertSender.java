package io.tallow.transfer;

import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Sends the rows that line protocol cannot carry, as INSERT statements. */
final class InsertSender {
  private static final int STATEMENT_SIZE = 1 << 15;

  private record Key(Instant time, List<@Nullable String> tags) {}

  private final TallowClient client;
  private final String database;
  private final TableShape shape;
  private final StringBuilder tuples = new StringBuilder();
  private final Set<Key> waiting = new HashSet<>();

  InsertSender(TallowClient client, String database, TableShape shape) {
    this.client = client;
    this.database = database;
    this.shape = shape;
  }

  /** Whether a row of the same time and tags has yet to be sent. */
  boolean holdsKeyOf(Row row) {
    return shape.hasKey()
        && !waiting.isEmpty()
        && waiting.contains(new Key(row.time(), row.tags()));
  }

  boolean addAndIsFull(Row row) {
    waiting.add(new Key(row.time(), row.tags()));
    var tuple = new StringJoiner(", ", tuples.isEmpty() ? "(" : ", (", ")");
    if (shape.time() != null) {
      tuple.add(Sql.literal(row.time()));
    }
    row.values().forEach(value -> tuple.add(value == null ? "NULL" : Sql.literal(value)));
    return tuples.append(tuple).length() >= STATEMENT_SIZE;
  }

  void flush() throws IOException {
    if (!tuples.isEmpty()) {
      String into = "INSERT INTO " + Sql.name(shape.name()) + " (" + shape.quotedColumns() + ")";
      // The gateway uses the key only if a repeat would differ, as in a table without a primary
      // key.
      TallowClient once = client.withHeader("Tallow-Literals", "unkeyed").withNewKey();
      TallowClient.retrying(() -> once.sql(database, into + " VALUES " + tuples)).orThrow();
      tuples.setLength(0);
      waiting.clear();
    }
  }
}
