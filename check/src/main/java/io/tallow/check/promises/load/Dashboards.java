package io.tallow.check.promises.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.client.Parallel;
import io.tallow.client.Rows;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;

/**
 * New, late, replaced, updated and deleted rows under queries of the last half hour, which the
 * owners answer from their totals by minute. Each answer is compared with a model.
 */
final class Dashboards {
  private static final int FARMS = 3;
  private static final int TURBINES = 6;
  private static final int WINDOW_SECONDS = 1800;

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;
  private final SplittableRandom random;
  private final Map<Key, Long> rows = new HashMap<>();
  private int rounds;

  private record Key(int series, long second) {}

  Dashboards(Gateways gateways, Recorder recorder, String database, long seed) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
    random = new SplittableRandom(seed);
  }

  void createTable() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database);
    gateways.execute(
        database,
        """
        CREATE TABLE live (time TIMESTAMP, farm TEXT, turbine TEXT, n BIGINT NOT NULL, note TEXT,
          PRIMARY KEY (farm, turbine, time)) WITH (regions = 2)
        """);
    write(3 * WINDOW_SECONDS, WINDOW_SECONDS);
  }

  /** Calls must not overlap. */
  void nextRound() throws IOException {
    int round = rounds++;
    write(TURBINES, 3);
    write(2, WINDOW_SECONDS);
    if (round % 8 == 6) {
      gateways.executeDespiteCancels(database, "UPDATE live SET n = 2 WHERE n = 1");
      rows.replaceAll((_, n) -> n == 1 ? 2 : n);
    } else if (round % 8 == 2) {
      deleteUnderPartialWrites();
    }
    compare("farm", FARMS);
    compare("turbine", TURBINES);
  }

  private void write(int count, int mostSecondsAgo) throws IOException {
    long now = Instant.now().getEpochSecond();
    var lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      Key key = new Key(random.nextInt(TURBINES), now - random.nextInt(mostSecondsAgo));
      rows.put(key, random.nextLong(1, 10));
      lines.append(lineOf(key, "n=" + rows.get(key) + "i"));
    }
    var _ = send(lines.toString()).orThrow();
  }

  private static String lineOf(Key key, String fields) {
    return "live,farm=%d,turbine=%d %s %d000000000\n"
        .formatted(key.series % FARMS, key.series, fields, key.second);
  }

  private Gateways.Exchange send(String lines) throws IOException {
    return gateways.untilDecided(
        client -> client.post("/write?db=" + database, lines.getBytes(UTF_8)));
  }

  /** Each note comes before the delete and goes with its row, or after it and is refused. */
  private void deleteUnderPartialWrites() throws IOException {
    Key key = Collections.max(rows.keySet(), Comparator.comparingLong(Key::second));
    String ofSecond = "FROM live WHERE time = to_timestamp(" + key.second + ")";
    Future<Key> delete =
        Parallel.start(() -> {
          gateways.executeDespiteCancels(database, "DELETE " + ofSecond);
          return key;
        });
    while (!delete.isDone()) {
      var _ = send(lineOf(key, "note=\"seen\""));
    }
    var _ = Parallel.join(delete);
    rows.keySet().removeIf(each -> each.second == key.second);
    if (gateways.execute(database, "SELECT n " + ofSecond).size() > 0) {
      recorder.report(
          Promise.DECLARATIONS,
          "a write that crossed a DELETE left a row without its NOT NULL field");
    }
  }

  private void compare(String tag, int values) throws IOException {
    long from = Instant.now().getEpochSecond() - WINDOW_SECONDS;
    Map<Key, Long> excess = new HashMap<>();
    rows.forEach((key, n) ->
        excess.merge(
            new Key(key.series % values, key.second / 60 * 60),
            key.second < from ? 0 : -n,
            Long::sum));
    Rows found =
        gateways.execute(
            database,
            """
            SELECT %1$s::bigint, extract(epoch FROM date_bin('1 minute', time))::bigint, coalesce(sum(n), 0)::bigint
            FROM live WHERE time >= to_timestamp(%2$d) GROUP BY %1$s, date_bin('1 minute', time)
            """
                .formatted(tag, from));
    for (int row = 0; row < found.size(); row++) {
      excess.merge(
          new Key((int) found.integer(row, 0), found.integer(row, 1)),
          found.integer(row, 2),
          Long::sum);
    }
    excess.values().removeIf(difference -> difference == 0);
    if (!excess.isEmpty()) {
      recorder.report(Promise.ROLLUPS, "the sums by " + tag + " and minute are off by " + excess);
    }
  }
}
