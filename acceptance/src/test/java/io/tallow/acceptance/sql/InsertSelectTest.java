package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.TallowClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class InsertSelectTest extends InDatabase {
  private static final String UPSERT =
      "INSERT INTO t AS old VALUES ('2026-01-01Z', 'x', %s) ON CONFLICT %s";

  @BeforeEach
  void create() throws SQLException {
    run("CREATE TABLE t (time TIMESTAMP, k TEXT, v FLOAT8, note TEXT, PRIMARY KEY (k, time))");
  }

  @Test
  void valuesAreConvertedAsInAnyInsert() throws SQLException {
    try (var insert =
        connection.prepareStatement(
            "INSERT INTO t SELECT '2026-01-01Z', 'k' || n, n * ?, n FROM generate_series(1, 2) n")) {
      insert.setInt(1, 10);
      assertThat(insert.executeUpdate()).isEqualTo(2);
    }
    run("INSERT INTO t (time, k, v) VALUES ('2026-01-02Z', 'most', (SELECT max(v) FROM t))");
    expect(
        "SELECT k, v, note FROM t ORDER BY 1",
        "[[k1, 10.0, 1], [k2, 20.0, 2], [most, 20.0, null]]");
    refuse("INSERT INTO t (time, v) SELECT time, k FROM t", "42804", "is of type double precision");
    refuse("INSERT INTO t (time, v) SELECT time FROM t", "42601", "1 values for 2 columns");
  }

  @Test
  void aQueryNeverMeetsItsOwnRows() throws SQLException {
    run(
        "INSERT INTO t (time, k, v) SELECT to_timestamp(n), 'k' || n % 9, n FROM generate_series(1, 400000) n");
    run("INSERT INTO t (time, k, v) SELECT time + INTERVAL '1 year', k, -v FROM t");
    expect("SELECT count(*), sum(v) FROM t", "[[800000, 0.0]]");
  }

  @Test
  void aBadRowStoresNothingOrSaysHowMuch() throws SQLException {
    String load =
        "INSERT INTO t (time, v) SELECT to_timestamp(nullif(n, %d)), n FROM generate_series(1, %1$d) n";
    refuse(load.formatted(100_000), "23502", "not-null");
    expect("SELECT count(*) FROM t", "[[0]]");

    assertThatThrownBy(() -> run(load.formatted(1_200_000)))
        .satisfies(error ->
            assertThat(error)
                .hasMessageContaining(
                    "the first "
                        + Jdbc.query(connection, "SELECT count(*) FROM t").getFirst().getFirst()
                        + " rows were stored; 1 failed statement may have taken effect"));
  }

  @Test
  void aLoadCanBeCancelled() throws Exception {
    try (Connection other = cluster.connect(database)) {
      var loading =
          new FutureTask<>(() -> {
            run(
                "INSERT INTO t (time) SELECT to_timestamp(n % 1000) FROM generate_series(1, 2000000000) n");
            return true;
          });
      Thread.startVirtualThread(loading);
      while (!loading.isDone() && Jdbc.query(other, "SELECT 1 FROM t LIMIT 1").isEmpty()) {
        Thread.sleep(10);
      }
      Jdbc.execute(
          other,
          "SELECT pg_cancel_backend(id) FROM system.queries WHERE database = current_database()");
      assertThatThrownBy(loading::get)
          .hasMessageContaining("due to user request")
          .hasMessageContaining("stored");
    }
  }

  @Test
  void aDriverCanCancelAQueryThatHasYetToGiveARow() throws Exception {
    try (var insert = connection.createStatement()) {
      var loading =
          new FutureTask<>(() ->
              insert.execute(
                  "INSERT INTO t (time) SELECT to_timestamp(count(*)) FROM generate_series(1, 100000) a,"
                      + " generate_series(1, 100000) b WHERE (a + b) % 7 = 9"));
      Thread.startVirtualThread(loading);
      // The driver's own cancel is sent only once, and might come too early.
      while (!loading.isDone()) {
        connection.unwrap(PGConnection.class).cancelQuery();
        Thread.sleep(200);
      }
      assertThatThrownBy(loading::get).hasMessageContaining("due to user request");
    }
  }

  @Test
  void onConflictIsTakenWhereItMeansAMerge() throws SQLException {
    run(
        UPSERT.formatted(
            "1, 'kept'", "(time, k) DO UPDATE SET v = excluded.v, note = EXCLUDED.note"));
    run(
        UPSERT.formatted(
            "2, NULL",
            "ON CONSTRAINT t_pkey DO UPDATE SET v = excluded.v, note = coalesce(excluded.note, old.note)"));
    run("INSERT INTO t (time, k) SELECT time, k FROM t ON CONFLICT DO NOTHING");

    refuse(
        UPSERT.formatted("3", "(k) DO UPDATE SET v = excluded.v"), "42P16", "no unique constraint");
    expect("SELECT v, note FROM t", "[[2.0, kept]]");
  }

  @Test
  void aConversionThatFailsHalfWayIsNotSentAgain() throws IOException, SQLException {
    run("CREATE TABLE w (time TIMESTAMP, k TEXT, power FLOAT8, PRIMARY KEY (k, time))");
    run("INSERT INTO w SELECT to_timestamp(n), 'k', 2 FROM generate_series(1, 150000) n");
    run("ALTER DATABASE " + database + " SET (max_samples_per_second = 10)");
    TallowClient http = cluster.http();
    assertThatThrownBy(
            () -> http.execute(database, "INSERT INTO w SELECT time, k, power * 1000 FROM w"))
        .hasMessageContainingAll("rows were stored", "not sent again");
    expect("SELECT min(power), max(power) FROM w", "[[2.0, 2000.0]]");
    assertThat(
            http.sql(database, "INSERT INTO w VALUES ('2026-01-01', 'k', 1)")
                .header("Tallow-Repeat"))
        .hasValue("safe");
  }

  @Test
  void severalRowsOfValuesMayHaveSubqueries() throws SQLException {
    run("CREATE TABLE parts (id SERIAL PRIMARY KEY, day DATE, n BIGINT DEFAULT 9)");
    run("INSERT INTO parts VALUES (DEFAULT, '2026-01-01', (SELECT 7)), (DEFAULT, NULL, DEFAULT)");
    expect(
        "INSERT INTO parts VALUES (2, NULL, 0), (3, '2026-01-02', (SELECT sum(n) FROM parts)) ON CONFLICT DO NOTHING RETURNING id",
        "[[3]]");
    expect(
        "SELECT id, day::text, n FROM parts ORDER BY id",
        "[[1, 2026-01-01, 7], [2, null, 9], [3, 2026-01-02, 16]]");
  }

  @Test
  void aKeyIsRefusedHoweverLateItRepeats() throws SQLException {
    run("CREATE TABLE many (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    String upsert =
        "INSERT INTO many SELECT to_timestamp(n %% 800000), n FROM generate_series(1, %d) n ON CONFLICT (time) DO UPDATE SET n = EXCLUDED.n";
    run(upsert.formatted(800_000));
    refuse(upsert.formatted(800_001), "21000", "a second time");
  }

  @Test
  void soIsOneInACopyThatKeepsStoredValues() throws SQLException {
    run("CREATE TABLE kept (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    refuse(
        "INSERT INTO kept SELECT to_timestamp(n % 170000), n FROM generate_series(1, 170001) n ON CONFLICT (time) DO UPDATE SET n = coalesce(kept.n, EXCLUDED.n)",
        "21000", "a second time");
  }
}
