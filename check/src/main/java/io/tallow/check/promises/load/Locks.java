package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that a lock has one holder (S21). Under an advisory lock, each client counts a table's
 * rows and adds one with that number. Two holders at once would store the same number.
 */
final class Locks {
  /** Long enough that faults often strike a holder, and that others wait for it. */
  private static final Duration HELD = Duration.ofMillis(300);

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;
  private final AtomicLong tries = new AtomicLong();
  private final AtomicLong acknowledged = new AtomicLong();

  Locks(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  /** Later turns may fail because of faults, so the first one must show that they can succeed. */
  void createTable() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database + " WITH (regions = 2)");
    gateways.executeDespiteCancels(
        database, "CREATE TABLE turns (id BIGINT PRIMARY KEY, n BIGINT)");
    try {
      takeTurn(0);
    } catch (SQLException failure) {
      throw new IOException("the first turn under a lock failed", failure);
    }
  }

  void nextTurn(int gateway) throws IOException {
    try {
      takeTurn(gateway);
    } catch (SQLException failure) {
      // These classes are lost connections, conflicts, overload and time-outs.
      if (!String.valueOf(failure.getSQLState()).matches("(08|40|53|55|57|58)...")) {
        throw new IOException("a turn under a lock failed: " + failure.getMessage(), failure);
      }
    }
    long least = acknowledged.get();
    Rows found = gateways.execute(database, "SELECT count(*), count(DISTINCT n) FROM turns");
    if (found.integer(0, 0) != found.integer(0, 1) || found.integer(0, 0) < least) {
      recorder.report(
          Promise.LOCKS,
          "after %d acknowledged turns, the rows and their distinct numbers are %s"
              .formatted(least, found.rows()));
    }
  }

  private void takeTurn(int gateway) throws IOException, SQLException {
    try (Connection connection = gateways.connect(gateway, database);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("SELECT pg_advisory_xact_lock(1)");
      long count;
      try (ResultSet rows = statement.executeQuery("SELECT count(*) FROM turns")) {
        rows.next();
        count = rows.getLong(1);
      }
      statement.execute(
          "INSERT INTO turns VALUES (%d, %d)".formatted(tries.incrementAndGet(), count));
      Pause.sleep(HELD);
      connection.commit();
      acknowledged.incrementAndGet();
    }
  }
}
