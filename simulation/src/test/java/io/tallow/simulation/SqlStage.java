package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** An idle simulated cluster with one database, for tests that are told in SQL. */
abstract class SqlStage {
  static final String DATABASE = "south";
  static final String NO_WINDOW = "ALTER DATABASE south SET (undrop_window = 'none')";
  static final String SHORTEN = "ALTER TABLE t SET (ttl = '30 days')";
  static final String RESTORE = "ALTER TABLE t SET (ttl = '1 year')";

  final Stage stage;
  final TextClient client;

  SqlStage() {
    this(new Stage(1));
  }

  SqlStage(Stage stage) {
    this.stage = stage;
    client = new TextClient(stage.world, stage.cluster);
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 2)");
  }

  final void run(String... statements) {
    for (String statement : statements) {
      assertThat(errorOf(statement)).as(statement).isEmpty();
    }
  }

  final String errorOf(String statement) {
    return client.decide(DATABASE, statement).error();
  }

  final List<List<Object>> rows(String query) {
    TextClient.Answer answer = client.decide(DATABASE, query);
    assertThat(answer.error()).as(query).isEmpty();
    return answer.rows().rows();
  }

  /** One value of each key of the alarms that a database's alerts have now, in order. */
  private static List<String> alarmsOf(TextClient client) {
    return client
        .decide(DATABASE, "SELECT key FROM system.alerts WHERE database = 'south' ORDER BY 1")
        .rows()
        .rows()
        .stream()
        .map(row -> String.valueOf(row.getFirst()).replaceAll(".*:\"|\"}", ""))
        .toList();
  }

  /** After a fault, an alarm outlasts its row by half a minute. */
  static void awaitAlarms(Stage stage, TextClient client, Collection<String> keys, Object after) {
    List<String> expected = keys.stream().distinct().sorted().toList();
    for (int tries = 0; tries < 90 && !alarmsOf(client).equals(expected); tries++) {
      stage.world.runFor(Duration.ofSeconds(1));
    }
    assertThat(alarmsOf(client)).as("the alarms after %s", after).isEqualTo(expected);
  }

  final long count(String from) {
    return (Long) rows("SELECT count(*) FROM " + from).getFirst().getFirst();
  }

  /** Long enough for the regions to flush, seal and compact. */
  final void awaitUpkeep() {
    stage.world.runFor(Duration.ofMinutes(1));
  }

  static String tableWithTtl(String ttl) {
    return "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (ttl = '%s')"
        .formatted(ttl);
  }

  /** An INSERT of one row for each age in days. Each is an hour younger than its {@code n}. */
  static String days(int first, int last) {
    return "INSERT INTO t (time, k, n) SELECT now() - g * INTERVAL '1 day' + INTERVAL '1 hour', 'a', g FROM generate_series(%d, %d) g"
        .formatted(first, last);
  }

  static String viewWithTtl(String ttl) {
    return "CREATE MATERIALIZED VIEW v WITH (ttl = '%s') AS SELECT date_trunc('hour', time) AS hour, k, sum(n) AS n FROM t GROUP BY 1, 2"
        .formatted(ttl);
  }

  final void shortenWithWindow() {
    run("ALTER DATABASE south SET (undrop_window = '5 seconds')", SHORTEN);
    awaitUpkeep();
  }

  final void fillDisks() {
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(600 << 10));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.await(client.write(DATABASE, "other n=1i")).status()).isEqualTo(503);
  }

  final long storedBytes() {
    return (Long)
        rows("SELECT bytes FROM system.tables WHERE table_name = 't'").getFirst().getFirst();
  }
}
