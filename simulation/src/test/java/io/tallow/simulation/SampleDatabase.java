package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A new database with one of everything, and a statement of every kind for it.
 *
 * <p>In a statement, {@code $db} is the database, {@code $now} the time of its making and {@code
 * $old} a time that expires after {@link #LIFE_OF_OLD_ROW}. One in lower case is line protocol.
 */
final class SampleDatabase {
  static final Duration LIFE_OF_OLD_ROW = Duration.ofSeconds(20);
  static final String LINE_WITH_NEW_FIELD = "t,k=d n=102i,extra=\"text\" $nanos";

  private static final List<String> TABLES =
      List.of(
          "CREATE DATABASE $db WITH (regions = 2, ttl = '1 hour')",
          "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, m BIGINT, PRIMARY KEY (k, time)) WITH (ttl = 'default')",
          "CREATE TABLE gone (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (ttl = 'default')",
          "INSERT INTO t VALUES ($now, 'a', 1, 10), ($now, 'b', 2, 20), ($now, 'c', 3, 30), ($old, 'a', 4, 40)",
          "INSERT INTO gone VALUES ($now, 'g', 5)",
          "DROP TABLE gone",
          "CREATE TABLE assets (k TEXT PRIMARY KEY, n BIGINT, m BIGINT)",
          "INSERT INTO assets VALUES ('a', 1, 1), ('b', 2, 2)",
          "CREATE VIEW plain AS SELECT k, n FROM assets",
          "CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT NOT NULL CONSTRAINT one_name UNIQUE)",
          "INSERT INTO farms (name) VALUES ('x')",
          "CREATE MATERIALIZED VIEW v AS SELECT date_bin(INTERVAL '1 second', time) AS time, k, max(n) FROM t GROUP BY 1, 2");

  /** A plain write has one row, since its rows in several regions are not promised to be atomic. */
  static final List<String> STATEMENTS =
      List.of(
          "t,k=a n=100i,m=101i $nanos",
          LINE_WITH_NEW_FIELD,
          "fresh,k=a n=103i $nanos",
          "INSERT INTO t VALUES ($old, 'b', 104, 105)",
          "INSERT INTO t VALUES ($now, 'a', 106, NULL)",
          "INSERT INTO t VALUES ($now, 'a', 107, 108), ($now, 'e', 109, 110) ON CONFLICT (k, time) DO UPDATE SET n = t.n + EXCLUDED.n",
          "INSERT INTO assets VALUES ('c', 1, NULL)",
          "INSERT INTO assets VALUES ('a', 7, 7), ('c', 8, 8) ON CONFLICT DO NOTHING RETURNING k",
          "INSERT INTO farms (name) VALUES ('y') RETURNING id",
          "UPDATE farms SET name = 'y'",
          "UPDATE t SET n = n * 2, m = m * 2",
          "UPDATE t SET m = assets.n FROM assets WHERE assets.k = t.k",
          "UPDATE assets SET n = n + 1 WHERE k = 'a' RETURNING n",
          "UPDATE assets SET k = 'c' WHERE k = 'a'",
          "DELETE FROM t WHERE k = 'a'",
          "DELETE FROM t WHERE n < 3",
          "DELETE FROM t",
          "DELETE FROM assets WHERE n = 1 RETURNING k",
          "BEGIN; UPDATE assets SET n = n * 3; INSERT INTO assets VALUES ('d', 9, 9); COMMIT",
          "ALTER TABLE t ADD extra BIGINT; UPDATE t SET extra = m",
          "TRUNCATE t; INSERT INTO t (time, k, n) VALUES ($now, 'a', 111), ($old, 'f', 112)",
          "CREATE TABLE fresh (time TIMESTAMPTZ, k TEXT, n BIGINT); ALTER TABLE fresh ADD CONSTRAINT fresh_key PRIMARY KEY (k, time); INSERT INTO fresh VALUES ($now, 'z', 113)",
          "ALTER TABLE t RENAME TO former; CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, m BIGINT, PRIMARY KEY (k, time))",
          "CREATE TABLE IF NOT EXISTS gone (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (ttl = 'default')",
          "ALTER TABLE t ADD COLUMN IF NOT EXISTS extra BIGINT DEFAULT 114",
          "ALTER TABLE t DROP COLUMN m",
          "ALTER TABLE t RENAME COLUMN m TO extra",
          "ALTER TABLE t RENAME TO fresh",
          "ALTER TABLE t ALTER m TYPE DOUBLE PRECISION",
          "ALTER TABLE t ALTER m SET DEFAULT 115",
          "ALTER TABLE t ALTER m SET NOT NULL",
          "ALTER TABLE assets ALTER m SET NOT NULL",
          "ALTER TABLE assets ADD UNIQUE (n)",
          "ALTER TABLE farms DROP CONSTRAINT one_name",
          "ALTER TABLE farms ALTER id RESTART WITH 3",
          "COMMENT ON TABLE t IS 'telemetry'",
          "ALTER TABLE t SET (ttl = '30 minutes')",
          "ALTER TABLE t SET (ttl = '1 day')",
          "TRUNCATE t",
          "TRUNCATE assets",
          "DROP TABLE t CASCADE",
          "DROP TABLE assets CASCADE",
          "UNDROP TABLE gone",
          "UNDROP TABLE t",
          "PURGE TABLE gone",
          "CREATE OR REPLACE VIEW plain AS SELECT k, m AS n FROM t",
          "CREATE OR REPLACE VIEW plain AS SELECT k, integral(m, time, INTERVAL '1 microsecond', 'locf', max_gap => '2 microseconds')::bigint AS n FROM t GROUP BY k",
          "ALTER VIEW plain RENAME TO fresh",
          "DROP VIEW plain",
          "CREATE MATERIALIZED VIEW w AS SELECT date_bin(INTERVAL '1 second', time) AS time, k, max(m) FROM t GROUP BY 1, 2",
          "ALTER MATERIALIZED VIEW v SET (ttl = '30 minutes')",
          "DROP MATERIALIZED VIEW v",
          "CREATE OR REPLACE ALERT high EVERY '1 minute' AS SELECT k, max(m) FROM t GROUP BY k",
          "ALTER ALERT high PAUSE",
          "DROP ALERT high",
          "ALTER DATABASE $db SET (undrop_window = 'none')",
          "ALTER DATABASE $db SET (max_series = 1000)",
          "ALTER DATABASE $db SET (ttl = '2 days')",
          "DROP DATABASE $db");

  private static final List<String> DEFINITIONS =
      List.of(
          "SELECT table_name, column_name, data_type, is_nullable, column_default FROM information_schema.columns WHERE table_schema = 'public'",
          "SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'public'",
          "SELECT relname, obj_description(oid, 'pg_class') FROM pg_class WHERE obj_description(oid, 'pg_class') = 'telemetry'");

  private final World world;
  private final String name;
  private final long made;
  private int keys;

  SampleDatabase(World world, TextClient client, String name) {
    this.world = world;
    this.name = name;
    this.made = world.wallNanos();
    for (String statement : TABLES) {
      assertThat(world.await(send(client, statement)).error()).as(statement).isEmpty();
    }
    Answer alert = world.await(send(client, "CREATE ALERT high EVERY '1 hour' AS SELECT k FROM t"));
    assertThat(alert.error()).matches("|this needs cluster version 6.*");
  }

  private SampleDatabase(SampleDatabase source, String name) {
    world = source.world;
    made = source.made;
    this.name = name;
  }

  String name() {
    return name;
  }

  /** The database that a restore of this one has made. */
  SampleDatabase restoredAs(String copy) {
    return new SampleDatabase(this, copy);
  }

  /** Sends a statement under one key until its answer is final. */
  CompletableFuture<Answer> send(TextClient client, String statement) {
    Instant now = Instant.EPOCH.plusNanos(made);
    String text =
        statement
            .replace("$db", name)
            .replace("$nanos", Long.toString(made))
            .replace("$now", "'" + now + "'")
            .replace("$old", "'" + now.minus(Duration.ofHours(1)).plus(LIFE_OF_OLD_ROW) + "'");
    CompletableFuture<Answer> decided = new CompletableFuture<>();
    attempt(client, text, name + " " + keys++, decided);
    return decided;
  }

  private void attempt(
      TextClient client, String text, String key, CompletableFuture<Answer> decided) {
    var sent =
        Character.isLowerCase(text.charAt(0))
            ? client.write(name, text)
            : client.sql(name, text, key, () -> completedFuture(null));
    sent.thenAccept(answer -> {
      if (answer.status() == TextClient.NO_REPLY || answer.status() == 503) {
        world.schedule(Duration.ofMillis(100), () -> attempt(client, text, key, decided));
      } else {
        decided.complete(answer);
      }
    });
  }

  /** All that a client can see, in a form that is the same for databases made at other times. */
  List<String> contents(TextClient client) {
    String tables =
        "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' UNION SELECT matviewname, 'VIEW' FROM pg_matviews";
    if (read(client, "SELECT 1 FROM pg_database WHERE datname = '$db'").isEmpty()) {
      return List.of();
    }
    List<String> lines = new ArrayList<>();
    DEFINITIONS.forEach(query -> read(client, query).forEach(row -> lines.add(row.toString())));
    // Its second column says whether it is paused, as every restored alert is.
    read(client, "SHOW ALERTS")
        .forEach(row -> lines.add("alert " + row.getFirst() + row.subList(2, row.size())));
    for (List<Object> table : read(client, tables)) {
      if (table.contains("BASE TABLE")) {
        lines.add(
            read(client, "SHOW CREATE TABLE " + table.getFirst()).toString().replace("\n", ""));
      }
      Answer rows = world.await(send(client, "SELECT * FROM " + table.getFirst()));
      assertThat(rows.error()).as("reading %s", table).isEmpty();
      rows.rows()
          .rows()
          .forEach(row -> lines.add(table + " " + row.stream().map(this::relative).toList()));
    }
    Answer series =
        client.untilDecided(() -> client.influxQl(name, "SELECT * FROM /./ GROUP BY *"));
    assertThat(series.error()).isEmpty();
    series
        .rows()
        .rows()
        .forEach(row -> lines.add("point " + row.stream().map(this::relative).toList()));
    return lines.stream().sorted().toList();
  }

  /** A database that has been dropped gives no rows. */
  private List<List<Object>> read(TextClient client, String query) {
    Answer answer = world.await(send(client, query));
    assertThat(answer.error()).as(query).matches("|.*database.*does not exist.*");
    return answer.rows().rows();
  }

  private Object relative(Object cell) {
    return cell instanceof Long time && time > made / 2
        ? Math.round((made - time) / 60e9) + " minutes old"
        : cell;
  }
}
