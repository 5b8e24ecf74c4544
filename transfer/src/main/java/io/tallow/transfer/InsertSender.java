package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import io.tallow.sql.api.SqlLimits;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows that line protocol cannot carry, as INSERT statements. Each can be repeated: its
 * rows overwrite themselves by their key or, in a table without one, by their numbers in this load.
 */
final class InsertSender {
  private static final int STATEMENT_SIZE = 1 << 15;

  private record Key(Instant time, List<@Nullable String> tags) {}

  private final TallowClient client;
  private final String database;
  private final TableShape shape;
  private final List<TableColumn> columns;
  private final String head;
  private final UUID load = UUID.randomUUID();
  private final StringBuilder tuples = new StringBuilder();
  private final Set<Key> waiting = new HashSet<>();
  private long added;
  private long stored;

  InsertSender(TallowClient client, String database, TableShape shape) {
    this.client = client;
    this.database = database;
    this.shape = shape;
    columns = shape.columns();
    head = "INSERT INTO " + Sql.name(shape.name()) + " (" + shape.quotedColumns() + ") VALUES ";
  }

  /** Whether a statement of only this row would be too long. */
  boolean isTooLong(Row row) {
    int room = SqlLimits.DEFAULT.statementLength() - head.length();
    return mostCharacters(row) > room && tuple(row).length() > room;
  }

  /** A cheap bound: every character may be a quote, and every value may need a cast. */
  private static long mostCharacters(Row row) {
    long characters = 40;
    for (String value : row.values()) {
      characters += value == null ? 6 : 16 + 2L * value.length();
    }
    return characters;
  }

  /** Whether a row of the same time and tags has yet to be sent. */
  boolean holdsKeyOf(Row row) {
    return shape.hasKey()
        && !waiting.isEmpty()
        && waiting.contains(new Key(row.time(), row.tags()));
  }

  boolean hasRoomFor(Row row) {
    return tuples.length() < STATEMENT_SIZE
        && head.length() + tuples.length() + mostCharacters(row)
            <= SqlLimits.DEFAULT.statementLength();
  }

  void add(Row row) {
    waiting.add(new Key(row.time(), row.tags()));
    tuples.append(tuples.isEmpty() ? "" : ", ").append(tuple(row));
    added++;
  }

  private String tuple(Row row) {
    var tuple = new StringJoiner(", ", "(", ")");
    if (shape.time() != null) {
      tuple.add(Sql.literal(row.time()));
    }
    List<@Nullable String> values = row.values();
    for (int at = 0; at < values.size(); at++) {
      tuple.add(columns.get(at).literal(values.get(at)));
    }
    return tuple.toString();
  }

  void flush() throws IOException {
    if (tuples.isEmpty()) {
      return;
    }
    String statement = head + tuples;
    if (shape.hasKey()) {
      TallowClient.retrying(() -> client.sql(database, statement)).orThrow();
    } else {
      sendNumbered(statement.getBytes(UTF_8));
    }
    stored = added;
    clear();
  }

  /** Forgets the rows that have yet to be sent. */
  void clear() {
    tuples.setLength(0);
    waiting.clear();
  }

  private void sendNumbered(byte[] statement) throws TransferException {
    String target =
        "/sql/load?db=" + URLEncoder.encode(database, UTF_8) + "&load=" + load + "&row=" + stored;
    try {
      TallowClient.retrying(() -> client.post(target, statement)).orThrow();
    } catch (IOException failure) {
      throw new TransferException(
          "%s. The first %,d rows are stored, and perhaps some of the next %,d. The table has no key, so another import would add them again"
              .formatted(failure.getMessage(), stored, added - stored),
          failure);
    }
  }

  void requireAbleGateway() throws IOException {
    if (!shape.hasKey()
        && TallowClient.retrying(() -> client.post("/sql/load", new byte[0])).status() == 404) {
      throw new TransferException(
          "the gateway is too old to import into a table without a key; upgrade it to 0.5.1");
    }
  }
}
