package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.client.Parallel;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that declarations hold while clients race each other. Two clients at once insert one
 * unique name, and two at once write one row, of which only one gives the field that has a default.
 */
final class Declarations {
  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;
  private final AtomicLong acknowledged = new AtomicLong();
  private boolean exists;
  private long round;

  Declarations(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  void createTables() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + database + " WITH (regions = 2)");
    String tables =
        """
        CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT UNIQUE);
        CREATE TABLE readings (time TIMESTAMP PRIMARY KEY, n BIGINT, seen TIMESTAMP DEFAULT now())
        """;
    Call call = gateways.untilDecided(client -> client.sql(database, tables)).call();
    exists = call.succeeded();
    // A cluster of an earlier version refuses them.
    if (!exists && call.status() != 400) {
      throw new IOException("the tables were not made: " + call.describe());
    }
  }

  /** Calls must not overlap. */
  void nextRound() throws IOException {
    if (!exists) {
      return;
    }
    long number = ++round;
    long next = 100 * number;
    // A cluster of an earlier version refuses it.
    boolean hasRestarted =
        gateways
            .untilDecided(
                client -> client.sql(database, "ALTER TABLE farms ALTER id RESTART WITH " + next))
            .call()
            .succeeded();
    Parallel.forEach(
        List.of("n=1i", "seen=0i"),
        2,
        field -> {
          gateways
              .untilDecided(client -> client.write(database, "readings " + field + " " + number))
              .orThrow();
          if (gateways
              .untilDecided(client ->
                  client.sql(database, "INSERT INTO farms (name) VALUES ('f" + number + "')"))
              .call()
              .succeeded()) {
            acknowledged.incrementAndGet();
          }
        });
    Rows found =
        gateways.execute(
            database,
            "SELECT count(*), count(DISTINCT name), (SELECT count(*) FROM readings WHERE seen <> to_timestamp(0)),"
                + " count(*) FILTER (WHERE name = 'f%d' AND id < %d) FROM farms"
                    .formatted(number, hasRestarted ? next : 0));
    if (found.integer(0, 0) != found.integer(0, 1)
        || found.integer(0, 0) < acknowledged.get()
        || found.integer(0, 2) > 0
        || found.integer(0, 3) > 0) {
      recorder.report(
          Promise.DECLARATIONS,
          "after %d acknowledged farms, the farms, their names, the overwritten values and the ids below a restart number %s"
              .formatted(acknowledged.get(), found.rows()));
    }
  }
}
