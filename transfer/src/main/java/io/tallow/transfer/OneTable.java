package io.tallow.transfer;

import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.Optional;

/**
 * Queries a table by its name, and fails once that name stands for other rows or columns.
 *
 * @param filter a SQL condition, in brackets
 * @param versions of the tables that the first query read. Gateways before 0.4.0 do not say.
 */
record OneTable(
    TallowClient client,
    String database,
    StoredTable stored,
    String filter,
    Optional<String> versions) {
  private static final String VERSIONS = "Tallow-Tables";

  /** The columns are read between two queries of one version, so they are that version's. */
  static OneTable open(TallowClient gateway, String database, String name, String condition)
      throws IOException {
    TallowClient client =
        gateway.withHeader("Tallow-Trace", "tables").withHeader("Tallow-NaN", "bits");
    String filter = "(" + condition + ")";
    Reply first = client.replyTo(database, query("1", name, filter + " LIMIT 0"));
    StoredTable stored =
        StoredTable.find(client, database, name)
            .orElseThrow(
                () -> new TransferException("there is no table " + name + " in " + database));
    return new OneTable(client, database, stored, filter, first.orThrow().header(VERSIONS));
  }

  TableShape shape() {
    return stored.shape();
  }

  /** The query for all rows that pass the filter, in no order. */
  String allRows() {
    return query(shape().quotedColumns(), shape().name(), filter);
  }

  Rows select(String columns, String rest) throws IOException {
    Reply reply = client.replyTo(database, query(columns, shape().name(), rest));
    requireSameVersion(reply);
    return reply.exactRows();
  }

  void requireSameVersion(Reply reply) throws TransferException {
    Optional<String> read = reply.header(VERSIONS);
    if (versions.isPresent() && read.isPresent() && !read.equals(versions)) {
      throw changed();
    }
  }

  /** Series that differ only in a new tag would have been written as one. */
  void requireSameTags() throws IOException {
    Optional<StoredTable> now = StoredTable.find(client, database, shape().name());
    if (now.isEmpty() || !now.get().shape().tagNames().equals(shape().tagNames())) {
      throw changed();
    }
  }

  private static String query(String columns, String table, String rest) {
    return "SELECT " + columns + " FROM " + Sql.name(table) + " WHERE " + rest;
  }

  private TransferException changed() {
    return new TransferException(
        shape().name()
            + " was replaced or changed while it was read, so the export is not whole; run it again");
  }
}
