package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Declared types mean what they do in PostgreSQL, and hold on every way in. */
class DeclarationsTest extends InDatabase {
  @BeforeEach
  void createTable() throws SQLException {
    run(
        """
        CREATE TABLE m (time TIMESTAMPTZ NOT NULL, turbine INTEGER NOT NULL, farm VARCHAR(3), seconds SMALLINT,
                        code VARCHAR(2), ended TIMESTAMPTZ, day DATE, PRIMARY KEY (turbine, farm, time))
        """);
    run(
        """
        INSERT INTO m VALUES ('2024-07-10Z', 10, 'åäö', 90, 'a', '2024-07-11Z', '2024-07-10'),
                             ('2024-07-10Z', '09', NULL, 30000, 'b', '2020-01-01Z', NULL), ('2024-07-12Z', 9, NULL, 30000, NULL, NULL, '2024-07-12')
        """);
  }

  @Test
  void queriesSeeTheDeclaredTypesBeforeAndAfterAFlush() throws Exception {
    run("CREATE VIEW v AS SELECT turbine, seconds FROM m");
    for (int pass = 0; pass < 2; pass++) {
      expect(
          "SELECT turbine, sum(seconds) / 60 FROM v GROUP BY 1 ORDER BY 1", "[[9, 1000], [10, 1]]");
      expect("SELECT count(*) FROM m WHERE turbine = 9", "[[2]]");
      expect("SELECT count(*) FROM m WHERE turbine > 9 AND seconds < 100000", "[[1]]");
      expect("SELECT code FROM m WHERE ended < '2021-01-01Z'", "[[b]]");
      expect("SELECT code FROM m ORDER BY ended LIMIT 1", "[[b]]");
      expect(
          "SELECT min(ended)::date::text, max(ended)::date::text, count(ended), max(day)::text FROM m",
          "[[2020-01-01, 2024-07-11, 2, 2024-07-12]]");
      expect(
          "SELECT date_trunc('year', ended)::date::text, count(*) FROM m GROUP BY 1 ORDER BY 1",
          "[[2020-01-01, 1], [2024-01-01, 1], [null, 1]]");
      expect("SELECT count(*) FROM m GROUP BY date_bin('1 day', ended)", "[[1], [1], [1]]");
      expect(
          "SELECT last(code, ended), last(day, time)::text, last(seconds, time) FROM m",
          "[[a, 2024-07-12, 30000]]");
      expect(
          "SELECT DISTINCT ON (turbine) turbine, day::text FROM m ORDER BY turbine, time DESC",
          "[[9, 2024-07-12], [10, 2024-07-10]]");
      cluster.flush(database);
    }
  }

  @Test
  void everyWayInIsChecked() throws Exception {
    refuse("INSERT INTO m (time, turbine, code) VALUES (now(), 1, 'abc')", "22001", "too long");
    refuse(
        "INSERT INTO m (time, turbine, seconds) SELECT now(), turbine, seconds + 10000 FROM m",
        "22003",
        "range");
    refuse("INSERT INTO m (time) VALUES (now())", "23502", "turbine");
    refuse("UPDATE m SET code = code || 'xy'", "22001", "too long");
    assertThatThrownBy(() -> copy("2024-07-10Z,1,abc")).hasMessageContaining("too long");
    for (String line :
        List.of(
            "m,turbine=09 seconds=1i",
            "m,turbine=3000000000 seconds=1i",
            "m seconds=1i",
            "m,turbine=1,farm=abcd seconds=1i",
            "m,turbine=1 seconds=40000i",
            "m,turbine=1 seconds=-9000000000i",
            "m,turbine=1 code=\"abc\"")) {
      assertThat(cluster.http().write(database, line).status()).as(line).isEqualTo(400);
    }

    copy("2024-07-10Z,+009,c");
    cluster.http().store(database, "m,turbine=-1,farm=åäö seconds=-32768i,code=\"åä\"");
    expect("SELECT turbine, code FROM m ORDER BY 1, 2", "[[-1, åä], [9, c], [9, null], [10, a]]");
  }

  @Test
  void aTableWithAnIntegerKeyCanBeCorrected() throws SQLException {
    run("CREATE TABLE locks (id INTEGER PRIMARY KEY, n INTEGER, granted TIMESTAMP)");
    expect("INSERT INTO locks VALUES (1, 1), (10, 1), (2, 1) RETURNING id + 1", "[[2], [11], [3]]");
    run(
        "BEGIN; UPDATE locks SET n = id, granted = now() WHERE id > 2; ALTER TABLE locks ALTER n TYPE BIGINT; COMMIT");
    run("INSERT INTO locks VALUES (2, 5) ON CONFLICT (id) DO UPDATE SET n = locks.id + EXCLUDED.n");
    run("DELETE FROM locks WHERE id < 2");

    expect(
        "SELECT id, n, granted IS NULL FROM locks ORDER BY id", "[[2, 7, true], [10, 10, false]]");
  }

  @Test
  void aColumnCanOnlyBeWidened() throws SQLException {
    refuse("ALTER TABLE m ALTER code TYPE VARCHAR(1)", "0A000", "wider");
    refuse("ALTER TABLE m ALTER turbine TYPE SMALLINT", "0A000", "wider");
    run("COMMENT ON COLUMN public.m.seconds IS 's'");
    run(
        "ALTER TABLE m ALTER seconds TYPE BIGINT, ALTER COLUMN code SET DATA TYPE TEXT, ALTER turbine TYPE BIGINT");
    run("INSERT INTO m (time, turbine, seconds, code) VALUES (now(), 3000000000, 40000, 'abc')");

    expect(
        "SELECT max(turbine), sum(seconds), col_description('m'::regclass, 4) FROM m",
        "[[3000000000, 100090, s]]");
    assertThat(Jdbc.query(connection, "SHOW CREATE TABLE m").toString())
        .contains("turbine BIGINT NOT NULL", "farm VARCHAR(3)", " DATE");
  }

  @Test
  void aViewCanBeRenamed() throws SQLException {
    run("CREATE VIEW made AS SELECT code FROM m; CREATE VIEW above AS SELECT * FROM made");
    run("ALTER TABLE made RENAME TO v");

    expect("SELECT count(*) FROM v, above", "[[9]]");
    refuse("SELECT * FROM made", "42P01", "made");
  }

  private void copy(String line) throws Exception {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY m (time, turbine, code) FROM STDIN CSV", new StringReader(line));
  }
}
