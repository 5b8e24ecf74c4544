package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements whose meaning must not depend on how they are spelled or planned. */
class StatedMeaningTest extends InDatabase {
  private static final String HOUR = "time >= '2026-01-01 10:00Z' AND time < '2026-01-01 11:00Z'";
  private static final String KWH = "round(integral(power, time, INTERVAL '1 hour', 'locf'))::int";

  /** In the hour, t1 makes 50 kWh, t2 makes 70 without a row, and t3 has yet to start. */
  @BeforeEach
  void addRows() throws SQLException {
    run("SET TIME ZONE 'UTC'");
    run(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time))");
    run(
        """
        INSERT INTO fleet VALUES ('2026-01-01 09:00Z', 't1', 100), ('2026-01-01 10:30Z', 't1', 0),
          ('2026-01-01 08:00Z', 't2', 70), ('2026-01-01 12:00Z', 't2', 5), ('2026-01-01 13:00Z', 't3', 9)\
        """);
  }

  @Test
  void aTableWithoutTagsMustBeToldItsSeries() throws SQLException {
    run("CREATE TABLE plain (time TIMESTAMPTZ, turbine TEXT, power FLOAT8)");
    run(
        "CREATE TABLE numbered (id SERIAL PRIMARY KEY, time TIMESTAMPTZ, turbine TEXT, power FLOAT8)");
    for (String table : new String[] {"plain", "numbered"}) {
      run("INSERT INTO " + table + " (time, turbine, power) SELECT * FROM fleet");
      refuse(
          "SELECT %s FROM %s WHERE %s".formatted(KWH, table, HOUR),
          "0A000",
          "cannot tell the series");
      expect(
          "SELECT %s FROM (SELECT turbine, time, avg(power) AS power FROM %s GROUP BY 1, 2) s WHERE %s"
              .formatted(KWH, table, HOUR),
          "[[120]]");
    }
  }

  @Test
  void aUnionKeepsItsSeriesAndTheRangeOfItsBranches() throws SQLException {
    String union =
        "SELECT "
            + KWH
            + " FROM (SELECT time, power FROM fleet WHERE turbine = 't1' AND %s UNION ALL SELECT time, power FROM fleet WHERE turbine = 't2' AND %s) u";
    expect(union.formatted(HOUR, HOUR), "[[120]]");
    refuse(union.formatted(HOUR, "true"), "0A000", "different ranges");
  }

  @Test
  void aWindowFollowsEachSeries() throws SQLException {
    expect(
        "SELECT DISTINCT integral(power, time, INTERVAL '1 hour', 'locf') OVER () FROM fleet",
        "[[430.0]]");
  }

  @Test
  void anOuterJoinKeepsSamplesAndDevices() throws SQLException {
    expect(
        "SELECT id, %s FROM (VALUES ('t1'), ('t2'), ('t3')) d (id) LEFT JOIN fleet ON turbine = id AND %s GROUP BY 1 ORDER BY 1"
            .formatted(KWH, HOUR),
        "[[t1, 50], [t2, 70], [t3, null]]");
    String query =
        "SELECT turbine, integral(x.power, x.time, INTERVAL '1 hour', 'locf') FROM fleet LEFT JOIN fleet x USING (turbine, time) WHERE %s GROUP BY 1 ORDER BY 1";
    refuse(query.formatted(HOUR), "0A000", "own time");
    expect(query.formatted(HOUR.replace("time", "x.time")), "[[t1, 50.0], [t2, 70.0]]");
  }

  @Test
  void aCorrelatedConditionOnAFieldPicksSamples() throws SQLException {
    expect(
        "SELECT (SELECT %s FROM fleet WHERE power = kw AND %s) FROM (VALUES (100), (70)) v (kw) ORDER BY 1"
            .formatted(KWH, HOUR),
        "[[70], [100]]");
  }

  @Test
  void aRangeMayComeFromOneJoinedRow() throws SQLException {
    run("CREATE TABLE shift (id TEXT PRIMARY KEY, since TIMESTAMPTZ, until TIMESTAMPTZ)");
    run("INSERT INTO shift VALUES ('a', '2026-01-01 10:00Z', '2026-01-01 11:00Z')");
    String query = "SELECT " + KWH + " FROM shift, fleet WHERE time >= since AND time < until";
    expect(query, "[[120]]");
    run("EXPLAIN " + query);
    run("INSERT INTO shift VALUES ('b', '2026-01-01 11:00Z', '2026-01-01 12:00Z')");
    refuse(query, "0A000", "LATERAL");
  }

  @Test
  void pricesAreLookedUpByTheHour() throws SQLException {
    run(
        "CREATE TABLE prices (hour TIMESTAMPTZ, market TEXT, eur FLOAT8, PRIMARY KEY (market, hour))");
    run(
        "INSERT INTO prices SELECT TIMESTAMPTZ '2026-01-01 00:00Z' + n * INTERVAL '1 hour', 'spot', 2 FROM generate_series(0, 23) n");
    String query =
        "SELECT integral(power * eur, time, INTERVAL '1 hour', 'locf') FROM fleet JOIN prices ON hour = date_trunc('hour', time)";
    expect(query + " WHERE " + HOUR, "[[240.0]]");
    refuse(query + " WHERE " + HOUR.replace("time", "hour"), "0A000", "own time");
    refuse(query, "0A000", "end the range");
  }

  @Test
  void otherTestsOfTheTimeAreRefusedWhateverElseTheyRead() {
    for (String test :
        new String[] {
          "WHERE time::date = (SELECT min(time)::date FROM fleet)",
          "WHERE time::date IN (SELECT min(time)::date FROM fleet)",
          "JOIN (VALUES (now()), (now())) hours (h) ON date_trunc('hour', time) = h",
          "JOIN (VALUES (now()), (NULL)) ends (until) ON until IS NULL OR time < until",
          "WHERE NOT EXISTS (SELECT FROM (VALUES (now())) stops (since) WHERE time > since)"
        }) {
      refuse("SELECT " + KWH + " FROM fleet " + test, "0A000", "a time-weighted aggregate");
    }
  }

  @Test
  void aClosedRangeLastsAsLongAsItWasWritten() throws SQLException {
    for (String range : new String[] {HOUR.replace("<", "<="), HOUR.replace(">=", ">")}) {
      expect(
          "SELECT duration_where(power > 0, time)::text FROM fleet WHERE turbine = 't2' AND "
              + range,
          "[[01:00:00]]");
    }
  }

  @Test
  void aValueOfAScheduleHoldsUntilTheNext() throws SQLException {
    run("INSERT INTO fleet VALUES ('2200-01-01 08:00Z', 't4', 30), ('2200-01-01 12:00Z', 't4', 0)");
    for (String key : new String[] {"turbine", "power"}) {
      expect(
          "SELECT %s FROM fleet WHERE %s GROUP BY %s"
              .formatted(KWH, HOUR.replace("2026", "2200"), key),
          "[[30]]");
    }
  }

  @Test
  void anAsOfJoinOverDatesTakesTheNearest() throws SQLException {
    run("CREATE TABLE rates (day DATE PRIMARY KEY, rate INT)");
    run("INSERT INTO rates VALUES ('2025-12-28', 1), ('2025-12-31', 3)");
    for (String on :
        new String[] {
          "day > time::date - 7 AND day <= time::date",
          "day BETWEEN time::date - 7 AND time::date",
          "day > time - INTERVAL '7 days' AND day <= time",
          "day > time::date - 7 AND day <= time::date - 1"
        }) {
      expect("SELECT DISTINCT rate FROM fleet ASOF JOIN rates ON " + on, "[[3]]");
    }
  }

  @Test
  void anAsOfRangeIsMeasuredFromTheLeftRowsTime() throws SQLException {
    String query =
        "SELECT p.power FROM (SELECT *, time - INTERVAL '5 hours' AS lo FROM fleet WHERE turbine = 't3') x ASOF JOIN fleet p ON ";
    expect(
        query + "p.time > x.time - INTERVAL '5 hours' AND p.time <= x.time - INTERVAL '1 hour'",
        "[[5.0]]");
    expect(query + "p.time BETWEEN lo AND x.time - INTERVAL '1 hour'", "[[5.0]]");
    expect(query + "p.time >= lo AND p.time < lo + INTERVAL '5 hours'", "[[70.0]]");
    refuse(query + "p.time BETWEEN lo AND lo + INTERVAL '5 hours'", "42601", "which end");
  }

  @Test
  void aRangeInOnIsFilledWhateverASubqueryHides() throws SQLException {
    String asked = HOUR.replace("'2026-01-01 11:00Z'", "(SELECT TIMESTAMPTZ '2026-01-01 11:00Z')");
    for (String kind : new String[] {"LEFT", "INNER"}) {
      for (String range : new String[] {HOUR, asked}) {
        expect(
            """
            SELECT count(*) FROM (SELECT time_bucket_gapfill('10 minutes', time) FROM (VALUES ('t1')) d (id) %s JOIN
              (SELECT * FROM fleet WHERE time < '2026-01-01 10:40Z') x ON turbine = id AND %s GROUP BY 1) filled\
            """
                .formatted(kind, range),
            "[[6]]");
      }
    }
  }

  @Test
  void aLoneBoundDoesNotWidenTheRangeToFill() throws SQLException {
    for (String source : new String[] {"(VALUES (1), (2)) d JOIN fleet ON " + HOUR, "one_hour"}) {
      String query =
          "WITH one_hour AS (SELECT * FROM fleet WHERE %s) SELECT count(*) FROM (SELECT time_bucket_gapfill('10 minutes', time) FROM %s WHERE %%s GROUP BY 1) filled"
              .formatted(HOUR, source);
      expect(query.formatted("time <= '2026-01-02'"), "[[6]]");
      expect(query.formatted("time >= '2026-01-01'"), "[[6]]");
      expect(query.formatted("time < '2026-01-01 10:40Z'"), "[[4]]");
    }
  }

  @Test
  void aBoundKeepsItsNanoseconds() throws SQLException {
    String query =
        "SELECT round(1000 * integral(1, time, INTERVAL '1 microsecond', 'locf'))::int FROM fleet WHERE turbine = 't2'"
            + " AND time >= '2026-01-01 10:00:00.%sZ' AND time < '2026-01-01 10:00:00.%sZ'";
    expect(query.formatted("0", "000000999"), "[[999]]");
    expect(query.formatted("000000999", "000002"), "[[1001]]");
  }

  @Test
  void anIncludedEndKeepsItsNanoseconds() throws Exception {
    run("INSERT INTO fleet VALUES ('2026-01-01 10:00:00.000002999Z', 't3', 1)");
    String query =
        "SELECT round(1000 * integral(1, time, INTERVAL '1 microsecond', 'locf'))::int FROM fleet WHERE turbine = 't2'"
            + " AND time BETWEEN '2026-01-01 10:00Z' AND ";
    for (int nanos : new int[] {1000, 1999, 1000, 3999}) {
      expect(query + "'2026-01-01 10:00:00.00000" + nanos + "Z'", "[[" + nanos + "]]");
    }
    String toStoredTime = query + "(SELECT min(time) FROM fleet WHERE turbine = 't3')";
    expect(toStoredTime, "[[2000]]");
    assertThat(cluster.http().execute(database, toStoredTime).rows()).hasToString("[[2999]]");
    expect(
        query + "(SELECT max(t) FROM unnest(ARRAY[TIMESTAMPTZ '2026-01-01 10:00:00.000002Z']) t)",
        "[[2000]]");
  }

  @Test
  void aTableIsNotMadeOfWallClockTimes() throws SQLException {
    String create = "CREATE TABLE daily AS SELECT DISTINCT %s AS day FROM fleet";
    refuse(
        create.formatted("date_trunc('day', time AT TIME ZONE 'Europe/Berlin')"),
        "0A000",
        "AT TIME ZONE");
    run(create.formatted("date_trunc('day', time, 'Europe/Berlin')"));
    expect("SELECT day::text FROM daily", "[[2025-12-31 23:00:00+00]]");
  }

  @Test
  void aWholeKeyAllowsItsColumnsInEveryClause() throws SQLException {
    run("CREATE TABLE assets (turbine TEXT PRIMARY KEY, node TEXT)");
    run("INSERT INTO assets VALUES ('t1', 'n'), ('t2', 'N'), ('t3', 'n')");
    String groups = " FROM assets a JOIN fleet f ON f.turbine = a.turbine GROUP BY a.turbine";
    expect(
        "SELECT rank() OVER (PARTITION BY node ORDER BY max(power))"
            + groups
            + " ORDER BY a.turbine",
        "[[2], [1], [1]]");
    expect("SELECT DISTINCT ON (node) 1" + groups, "[[1], [1]]");
    expect(
        "SELECT (SELECT count(*) FROM assets WHERE node = a.node)" + groups + " ORDER BY 1",
        "[[1], [2], [2]]");
    refuse("SELECT rank() OVER (ORDER BY power)" + groups, "42803", "power");

    run(
        "CREATE VIEW nodes AS SELECT rank() OVER (ORDER BY lower(node)), (SELECT lower(node)) AS n FROM assets GROUP BY lower(node)");
    expect("SELECT * FROM nodes", "[[1, n]]");
  }

  @Test
  void aChangeResolvesNamesAsAQueryDoes() throws SQLException {
    run("CREATE TABLE retired (\"Turbine\" TEXT PRIMARY KEY, note TEXT)");
    run("INSERT INTO retired VALUES ('t1', 'sold')");
    String test = "EXISTS (SELECT 1 FROM retired WHERE \"Turbine\" = turbine)";
    refuse("DELETE FROM fleet WHERE " + test, "42702", "qualify it");
    refuse("UPDATE fleet SET power = 1 WHERE " + test, "42702", "qualify it");
    refuse(
        "INSERT INTO fleet VALUES (now(), 't1', 1) ON CONFLICT (turbine, time) DO UPDATE SET power = 2 WHERE "
            + test,
        "42702",
        "qualify it");
    expect("SELECT count(*) FROM fleet", "[[5]]");
  }

  @Test
  void aChangeTakesExistsWithoutColumns() throws SQLException {
    run("DELETE FROM fleet WHERE EXISTS (SELECT FROM (VALUES ('t1')) v (id) WHERE id = turbine)");
    expect("SELECT count(*) FROM fleet", "[[3]]");
  }

  @Test
  void aChangeTreatsTheNullsOfASubqueryAsAQueryDoes() throws SQLException {
    String pairs = "(SELECT * FROM (VALUES ('t1', 100::float8), ('t2', NULL)) v)";
    String update = "UPDATE fleet SET power = power WHERE %s RETURNING turbine";
    expect(update.formatted("(turbine, power) IN " + pairs), "[[t1]]");
    expect(update.formatted("power > 0 AND (turbine, power) NOT IN " + pairs), "[[t3]]");
    expect(update.formatted("power >= ALL (SELECT power FROM fleet)"), "[[t1]]");
    expect(update.formatted("turbine NOT IN (SELECT nullif(turbine, 't3') FROM fleet)"), "[]");
  }

  @Test
  void aDeleteByTagsReachesExpiredBucketsInAnySpelling() throws SQLException {
    run(
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time) AS day, turbine, max(power) FROM fleet GROUP BY 1, 2");
    run("ALTER TABLE fleet SET (ttl = '1 day')");
    refuse(
        "DELETE FROM fleet WHERE turbine LIKE ANY (SELECT 't' || n FROM generate_series(1, 3000) n)",
        "54000",
        "expired buckets");
    run(
        "DELETE FROM fleet WHERE turbine = lower((SELECT 'T1')) AND time <= (SELECT max(day) + INTERVAL '1 day' FROM daily)");
    expect("SELECT turbine FROM daily ORDER BY 1", "[[t2], [t3]]");
    run("DELETE FROM fleet WHERE (turbine, upper(turbine)) IN (SELECT 't2', 'T2')");
    expect("SELECT turbine FROM daily", "[[t3]]");
    run("DELETE FROM fleet WHERE turbine = ANY (ARRAY(SELECT turbine FROM daily))");
    expect("SELECT turbine FROM daily", "[]");
  }

  @ParameterizedTest
  @CsvSource({
    "none, DELETE FROM fleet, ''",
    "none, DELETE FROM fleet, RETURNING power",
    "1 hour, UPDATE fleet SET power = 0, ''",
    "1 hour, UPDATE fleet SET power = 0, RETURNING power"
  })
  void aRollbackOwnsUpToChangesThatWereNotCounted(String window, String change, String returning)
      throws SQLException {
    run("ALTER DATABASE %s SET (undrop_window = '%s')".formatted(connection.getCatalog(), window));
    run(
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time) AS day, turbine, max(power) FROM fleet GROUP BY 1, 2");
    run("ALTER TABLE fleet SET (ttl = '1 day')");
    run("BEGIN");
    run(change + " WHERE turbine = 'unknown' " + returning);
    run("ROLLBACK");

    run("BEGIN");
    run(change + " WHERE turbine = 't1' " + returning);
    refuse("ROLLBACK", "0A000", "undo");
  }

  @Test
  void aSentTimeFindsItsRowThroughAWithThatIsUsedTwice() throws SQLException {
    run("INSERT INTO fleet VALUES ('2026-01-02 10:00:00.123456789Z', 't1', 1)");
    run(
        """
        WITH sent (at) AS (VALUES (TIMESTAMPTZ '2026-01-02 10:00:00.123456Z')),
          keep AS (SELECT at FROM sent UNION SELECT at FROM sent)
        DELETE FROM fleet WHERE EXISTS (SELECT 1 FROM keep) AND NOT EXISTS (SELECT 1 FROM keep WHERE at = time)\
        """);
    expect("SELECT power FROM fleet", "[[1.0]]");
  }

  @Test
  void aMaterializedViewFillsGapsOfEverySeries() throws SQLException {
    run(
        "CREATE MATERIALIZED VIEW halves AS SELECT time_bucket_gapfill('30 minutes', time) AS half, turbine, max(power) AS power FROM fleet WHERE "
            + HOUR
            + " GROUP BY 1, 2");
    expect("SELECT turbine, power FROM halves ORDER BY half", "[[t1, null], [t1, 0.0]]");
  }

  @Test
  void anEmptyMatchLeavesCharactersWhole() throws SQLException {
    expect(
        "SELECT array_to_string(regexp_split_to_array('a𠮷b', ''), '|'), regexp_replace('a𠮷', '', '-', 'g')",
        "[[a|𠮷|b, -a-𠮷-]]");
  }
}
