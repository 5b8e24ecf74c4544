package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Checks that a statement reads its tables at versions that were current together. Each round
 * truncates the leader, then the follower, and then writes its number to both. So the leader's
 * version is never behind the follower's, nor more than one ahead, and neither are their rows.
 */
final class TablePair {
  private static final List<String> TABLES = List.of("pair_leader", "pair_follower");

  /** Each gives the rounds that it finds in the two tables. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT (SELECT max(round) FROM pair_leader), (SELECT max(round) FROM pair_follower)",
          "SELECT max(l.round), max(f.round) FROM pair_leader l FULL JOIN pair_follower f USING (farm)",
          // The series takes long enough for a whole round to pass between the scans.
          """
          SELECT max(l), max(f) FROM (SELECT round AS l, NULL::bigint AS f FROM pair_leader
          UNION ALL SELECT nullif(min(n), 1), NULL FROM generate_series(1, 1000000) n
          UNION ALL SELECT NULL, round FROM pair_follower) rounds\
          """);

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;

  /** Rounds whose rows may arrive late, and so under any later version. */
  private final Set<Long> inDoubt = ConcurrentHashMap.newKeySet();

  private volatile long round;

  TablePair(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  void createTables() throws IOException {
    for (String table : TABLES) {
      gateways.execute(
          database,
          "CREATE TABLE %s (time TIMESTAMP, farm TEXT, round BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 2)"
              .formatted(table));
    }
  }

  /** Calls must not overlap. */
  void nextRound(int gateway) throws IOException {
    for (String table : TABLES) {
      gateways.executeDespiteCancels(database, "TRUNCATE " + table);
    }
    long number = round + 1;
    round = number;
    String lines =
        TABLES.stream()
            .map(table -> "%s,farm=a round=%di %2$d".formatted(table, number))
            .collect(Collectors.joining("\n"));
    if (gateways.once(gateway, client -> client.write(database, lines)).call().undecided()) {
      inDoubt.add(number);
    }
  }

  void read(int gateway, RandomGenerator random) throws IOException {
    String query = QUERIES.get(random.nextInt(QUERIES.size()));
    long oldest = round;
    Exchange exchange = gateways.once(gateway, client -> client.sql(database, query));
    Rows answer = exchange.rowsOrNone();
    if (answer.size() == 0 || answer.cell(0, 0) == null || answer.cell(0, 1) == null) {
      return;
    }
    long leader = answer.integer(0, 0);
    long follower = answer.integer(0, 1);
    boolean fits = follower >= oldest && (leader == follower || leader == follower + 1);
    if (!fits && !inDoubt.contains(leader) && !inDoubt.contains(follower)) {
      recorder.report(
          Promise.ATOMIC_SCHEMA,
          "a query begun in round %d read two tables as of rounds %d and %d: %s, %s"
              .formatted(oldest, leader, follower, query, exchange.call().describe()));
    }
  }
}
