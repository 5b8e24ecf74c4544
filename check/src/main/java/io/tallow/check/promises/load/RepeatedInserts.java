package io.tallow.check.promises.load;

import static java.util.stream.Collectors.joining;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.UUID;
import java.util.stream.IntStream;

/** INSERTs that would show if they ran twice, each sent to several gateways under one key. */
final class RepeatedInserts {
  private static final int FARMS = 8;

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;
  private int rounds;

  RepeatedInserts(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  void createTable() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database);
    gateways.execute(
        database,
        "CREATE TABLE counters (time TIMESTAMP, farm TEXT, round TEXT, n BIGINT, PRIMARY KEY (farm, round, time)) WITH (regions = 4)");
  }

  /** Calls must not overlap. Each round has rows of its own, so an unknown outcome ends with it. */
  void nextRound() throws IOException {
    int round = rounds++;
    String farms =
        IntStream.range(0, FARMS)
            .mapToObj(farm -> "('2026-01-01Z', 'f%d', '%d')".formatted(farm, round))
            .collect(joining(", "));
    gateways.execute(database, "INSERT INTO counters (time, farm, round) VALUES " + farms);
    String rows = " FROM counters WHERE round = '" + round + "'";
    String statement =
        round % 2 == 0
            ? "INSERT INTO counters SELECT time, farm, round, coalesce(n, 0) + 1" + rows
            : "INSERT INTO counters VALUES "
                + farms.replace("'2026-01-01Z'", "now()").replace("')", "', 1)");
    String key = UUID.randomUUID().toString();
    Exchange first = send(statement, key);
    Exchange second = send(statement, key);
    Rows sums =
        gateways.execute(database, "SELECT farm, sum(n)::text" + rows + " AND n > 0 GROUP BY farm");
    boolean acknowledged = first.call().succeeded() || second.call().succeeded();
    if ((acknowledged && sums.size() < FARMS)
        || IntStream.range(0, sums.size()).anyMatch(row -> !sums.text(row, 1).equals("1"))) {
      recorder.report(
          Promise.ONE_EFFECT,
          "%s should add 1 to each of %d farms, and added %s"
              .formatted(statement, FARMS, sums.rows()));
    }
  }

  private Exchange send(String statement, String key) throws IOException {
    Exchange exchange =
        gateways.untilDecided(
            client -> client.withHeader("Idempotency-Key", key).sql(database, statement));
    if (exchange.call().status() != 200
        && exchange.call().status() != 409
        && !exchange.call().undecided()) {
      recorder.report(
          Promise.ONE_EFFECT, statement + " was refused: " + exchange.call().describe());
    }
    return exchange;
  }
}
