package io.tallow.cli.transfer;

import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.StringJoiner;

/** Sends the rows that line protocol cannot carry, as INSERT statements. */
final class InsertSender {
  private static final int STATEMENT_SIZE = 1 << 15;

  private final TallowClient client;
  private final String database;
  private final TableShape shape;
  private final StringBuilder tuples = new StringBuilder();

  InsertSender(TallowClient client, String database, TableShape shape) {
    this.client = client;
    this.database = database;
    this.shape = shape;
  }

  boolean addAndIsFull(Row row) {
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
      // A list of literals is as safe to repeat as a write.
      TallowClient.retrying(() -> client.sql(database, into + " VALUES " + tuples)).orThrow();
      tuples.setLength(0);
    }
  }
}
