package io.tallow.check.promises.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.client.Rows;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Late, repeated and deleted rows in a table with a short TTL. Its materialized view is compared
 * with a model that forgets nothing, so a bucket that is stale, counts a row twice or lost its
 * expired rows would show.
 */
final class Rollups {
  private static final int FARMS = 8;
  private static final int BUCKET_SECONDS = 2;
  private static final int LATEST_SECONDS = 12;

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;
  private final Map<Key, Long> rows = new HashMap<>();

  /** Buckets with a row that expired while its write was tried again, and may have been stored. */
  private final Set<Long> uncertain = new HashSet<>();

  private int rounds;

  private record Key(String farm, long second) {}

  Rollups(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  void createTable() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database + " WITH (undrop_window = 'none')");
    gateways.execute(
        database,
        "CREATE TABLE raw (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 2, ttl = '20 seconds')");
    gateways.execute(
        database,
        "CREATE MATERIALIZED VIEW totals AS SELECT date_bin('%d seconds', time) AS time, farm, sum(n) AS n FROM raw GROUP BY 1, 2"
            .formatted(BUCKET_SECONDS));
  }

  /** Calls must not overlap. */
  void nextRound() throws IOException {
    int round = rounds++;
    write(round);
    if (round % 5 == 4) {
      String farm = "f" + round % FARMS;
      gateways.executeDespiteCancels(database, "DELETE FROM raw WHERE farm = '" + farm + "'");
      rows.keySet().removeIf(key -> key.farm.equals(farm));
    }
    if (round % 3 == 2) {
      // This stores and seals buckets sooner than the nodes would. Whether it succeeds changes no
      // answer.
      var _ =
          gateways.once(
              gateways.next(), client -> client.post("/admin/compact?db=" + database, new byte[0]));
    }
    compare();
  }

  private void write(int round) throws IOException {
    long second = Instant.now().getEpochSecond() - round * 7L % LATEST_SECONDS;
    Map<Key, Long> written = new HashMap<>();
    var lines = new StringBuilder();
    for (int farm = 0; farm < FARMS; farm++) {
      written.put(new Key("f" + farm, second), 1L + round + farm);
      lines.append("raw,farm=f%d n=%di %d000000000\n".formatted(farm, 1 + round + farm, second));
    }
    Gateways.Exchange write =
        gateways.untilDecided(
            client -> client.post("/write?db=" + database, lines.toString().getBytes(UTF_8)));
    if (write.call().status() == 400 && write.call().error().contains("TTL")) {
      uncertain.add(bucketOf(second));
    } else {
      var _ = write.orThrow();
      rows.putAll(written);
    }
  }

  private static long bucketOf(long second) {
    return second - second % BUCKET_SECONDS;
  }

  private void compare() throws IOException {
    Map<Key, Long> excess = new HashMap<>();
    rows.forEach((key, n) -> excess.merge(new Key(key.farm, bucketOf(key.second)), -n, Long::sum));
    Rows found =
        gateways.execute(
            database, "SELECT farm, extract(epoch FROM time)::bigint, n::bigint FROM totals");
    for (int row = 0; row < found.size(); row++) {
      excess.merge(
          new Key(found.text(row, 0), found.integer(row, 1)), found.integer(row, 2), Long::sum);
    }
    excess
        .entrySet()
        .removeIf(each -> each.getValue() == 0 || uncertain.contains(each.getKey().second));
    if (!excess.isEmpty()) {
      recorder.report(Promise.ROLLUPS, "the view's sums are off by " + excess);
      excess.keySet().forEach(key -> uncertain.add(key.second));
    }
  }
}
