package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * DELETEs and UPDATEs of a small table over several regions, each sent to several gateways under
 * one key, with new rows written in between. The whole table is then compared with a model. A
 * statement that ran twice, in part or late would show, and so would a deleted row that came back.
 */
final class DeletesAndUpdates {
  private static final int FARMS = 8;
  private static final int TIMES = 5;
  private static final String TABLE = "corrected";

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;

  /** By farm and second. */
  private Map<String, Long> expected = new TreeMap<>();

  private int rounds;

  DeletesAndUpdates(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  void createTable() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database);
    gateways.execute(
        database,
        "CREATE TABLE "
            + TABLE
            + " (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 4)");
  }

  /** Calls must not overlap. */
  void nextRound() throws IOException {
    int round = rounds++;
    String statement =
        switch (round % 3) {
          case 0 -> {
            expected.replaceAll((_, n) -> n + 1);
            yield "UPDATE " + TABLE + " SET n = n + 1";
          }
          case 1 -> {
            expected.values().removeIf(n -> n % 4 == 0);
            yield "DELETE FROM " + TABLE + " WHERE n % 4 = 0";
          }
          default -> {
            String farm = "f" + round % FARMS;
            expected.keySet().removeIf(key -> key.startsWith(farm + " "));
            yield "DELETE FROM " + TABLE + " WHERE farm = '" + farm + "'";
          }
        };
    String key = UUID.randomUUID().toString();
    Exchange first = send(statement, key);
    while (first.call().status() == 400
        && first.call().error().contains("cancelled by an operator")) {
      key = UUID.randomUUID().toString();
      first = send(statement, key);
    }
    write(round);
    Exchange second = send(statement, key);
    Map<String, Long> found = read();
    if (!first.call().succeeded() || !second.call().succeeded() || !found.equals(expected)) {
      recorder.report(
          Promise.CORRECTIONS,
          "%s got %s and then %s; it should leave %s, and left %s"
              .formatted(
                  statement, first.call().describe(), second.call().describe(), expected, found));
      expected = found;
    }
  }

  private Exchange send(String statement, String key) throws IOException {
    return gateways.untilDecided(
        client -> client.withHeader("Idempotency-Key", key).sql(database, statement));
  }

  private void write(int round) throws IOException {
    List<String> rows = new ArrayList<>();
    for (int farm = 0; farm < FARMS; farm++) {
      expected.put("f" + farm + " " + round % TIMES, (long) round + farm);
      // Only an INSERT of literals runs again under its key after an unknown outcome.
      rows.add("('1970-01-01 00:00:0%dZ', 'f%d', %d)".formatted(round % TIMES, farm, round + farm));
    }
    gateways.execute(database, "INSERT INTO " + TABLE + " VALUES " + String.join(", ", rows));
  }

  private Map<String, Long> read() throws IOException {
    Rows rows =
        gateways.execute(
            database,
            "SELECT farm || ' ' || extract(epoch FROM time)::bigint, n::text FROM " + TABLE);
    Map<String, Long> found = new TreeMap<>();
    for (int row = 0; row < rows.size(); row++) {
      found.put(rows.text(row, 0), Long.valueOf(rows.text(row, 1)));
    }
    return found;
  }
}
