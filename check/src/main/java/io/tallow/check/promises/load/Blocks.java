package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Checks that no query sees a part of a block. Each block swaps two tables, writes its number to
 * all regions of a third, and reloads a fourth with it.
 */
final class Blocks {
  private static final String KEYS = "FROM generate_series(1, 8) i";
  private static final String QUERY =
      "SELECT min(n), max(n), count(*), (SELECT n FROM live) FROM (SELECT n FROM history UNION ALL SELECT n FROM reloaded) numbers";

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;

  /** The latest block that was acknowledged or seen. */
  private final AtomicLong known = new AtomicLong();

  private long committed;

  Blocks(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  void createTables() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database + " WITH (regions = 2)");
    for (String table : List.of("live", "spare", "history", "reloaded")) {
      gateways.execute(database, "CREATE TABLE " + table + " (k TEXT PRIMARY KEY, n BIGINT)");
    }
    gateways.execute(database, "INSERT INTO live VALUES ('parity', 0)");
    gateways.execute(database, "INSERT INTO spare VALUES ('parity', 1)");
  }

  /** Calls must not overlap. A block that is refused is sent again by the next one. */
  void commitNext() throws IOException {
    String block =
        """
        ALTER TABLE live RENAME TO turning; ALTER TABLE spare RENAME TO live; ALTER TABLE turning RENAME TO spare;
        INSERT INTO history SELECT i::text, %1$d %2$s;
        TRUNCATE reloaded PURGE; INSERT INTO reloaded SELECT i::text, %1$d %2$s\
        """
            .formatted(committed + 1, KEYS);
    Call call = gateways.untilDecided(client -> client.sql(database, block)).call();
    if (call.succeeded()) {
      known.accumulateAndGet(++committed, Math::max);
    } else if (!isExcused(call)) {
      throw new IOException("a block failed: " + call.describe());
    } else if (known.get() > committed) {
      recorder.report(
          Promise.ATOMIC_SCHEMA,
          "block %d was seen, and then refused: %s".formatted(committed + 1, call.describe()));
    }
  }

  /**
   * {@link Upkeep} cancels procedures, a long fault can cost staged rows, and an old cluster has no
   * blocks.
   */
  private static boolean isExcused(Call call) {
    return !call.undecided()
        && Stream.of("cancel", "discarded", "one statement", "cluster version")
            .anyMatch(call.error()::contains);
  }

  void read(int gateway) throws IOException {
    long oldest = known.get();
    Exchange exchange = gateways.once(gateway, client -> client.sql(database, QUERY));
    if (exchange.call().undecided()) {
      return;
    }
    Rows answer = exchange.rowsOrNone();
    long number = answer.size() == 0 || answer.cell(0, 0) == null ? 0 : answer.integer(0, 0);
    if (answer.size() == 1
        && number >= oldest
        && answer.integer(0, 3) == number % 2
        && (number == 0 || (answer.integer(0, 1) == number && answer.integer(0, 2) == 16))) {
      known.accumulateAndGet(number, Math::max);
    } else {
      recorder.report(
          Promise.ATOMIC_SCHEMA,
          "a query begun after block %d saw no whole block: %s gave %s, %s"
              .formatted(oldest, QUERY, answer.rows(), exchange.call().describe()));
    }
  }
}
