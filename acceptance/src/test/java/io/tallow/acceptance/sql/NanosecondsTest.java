package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A PostgreSQL client reads microseconds, and those must name rows that have nanoseconds. */
@ExtendWith(SqlCluster.Provider.class)
class NanosecondsTest {
  private static final String READ = "'2026-01-05 10:00:00.123456Z'";

  private final Connection connection;

  NanosecondsTest(SqlCluster cluster) throws Exception {
    connection = cluster.connect(cluster.newDatabase());
    run("SET TIME ZONE 'UTC'");
    run("CREATE TABLE t (time timestamptz, k text, v bigint, PRIMARY KEY (k, time))");
    run(
        """
        INSERT INTO t VALUES ('2026-01-05 10:00:00.123455999Z', 'a', 1),
          ('2026-01-05 10:00:00.123456389Z', 'a', 2), ('2026-01-05 10:00:00.123457Z', 'a', 3)\
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  @Test
  void everyComparisonSeesTheTimeThatWasRead() throws SQLException {
    assertFinds("time = @", 2L);
    assertFinds("@ = time", 2L);
    assertFinds("time <> @", 1L, 3L);
    assertFinds("time <= @", 1L, 2L);
    assertFinds("time < @", 1L);
    assertFinds("time > @", 3L);
    assertFinds("time BETWEEN @ AND @", 2L);
    assertFinds("time IS NOT DISTINCT FROM @", 2L);
    assertFinds("(k, time) > ('a', @)", 3L);
    assertFinds("time IN (@, '2026-01-05 10:00:00.123455999Z')", 1L, 2L);
    assertFinds("time = ANY (ARRAY[@, '2000-01-01'])", 2L);
    assertFinds("time = (SELECT @::timestamptz)", 2L);
    assertFinds("(k, time) IN (VALUES ('a', @::timestamptz), ('b', now()))", 2L);
    assertFinds(
        "EXISTS (SELECT 1 FROM (VALUES (@), (NULL)) p (s) WHERE time = s::timestamptz)", 2L);
    assertFinds("EXISTS (SELECT 1 FROM unnest(ARRAY[@::timestamptz]) u WHERE u = time)", 2L);
    assertFinds("time = '2026-01-05 10:00:00.123456388Z'");
    assertFinds("v = 2 AND ARRAY[@::timestamptz] = '{2026-01-05T10:00:00.123456388Z}'", 2L);
    assertFinds("time IN (VALUES ('2026-01-05 10:00:00.123456388Z'::timestamptz), (now()))", 2L);
    assertThat(
            column(
                "SELECT v FROM (VALUES (%s::timestamptz), (now())) sent (u) ASOF JOIN t ON t.time BETWEEN u - interval '1 s' AND u"
                    .formatted(READ)))
        .containsExactly(2L);
  }

  @Test
  void aTimeThatIsChosenAmongStoredOnesStillFindsItsRow() throws SQLException {
    assertFinds("time = coalesce(@, time)", 2L);
    assertFinds("coalesce(@, time) >= time", 1L, 2L);
    assertFinds("time <= least(@, (SELECT max(time) FROM t))", 1L, 2L);
    assertFinds("time > CASE k WHEN 'a' THEN @::timestamptz END", 3L);
    assertFinds("time <> CASE k WHEN 'a' THEN @ ELSE time END", 1L, 3L);
    assertFinds("time + interval '1 h' <= coalesce(@, time) + interval '1 h'", 1L, 2L);
    assertFinds("time <= (SELECT least(@, max(time)) FROM t)", 1L, 2L);
    assertFinds("time IN (SELECT time FROM t WHERE v = 1 UNION SELECT @)", 1L, 2L);
    assertFinds(
        "v IN (SELECT v FROM t LEFT JOIN (SELECT @::timestamptz AS u) p ON time = u WHERE u IS NOT NULL)",
        2L);

    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123457001Z', 'a', 4)");
    assertFinds("time = coalesce((SELECT time FROM t WHERE v = 3), @)", 3L, 4L);
    assertFinds("time > (SELECT coalesce(max(time), @) FROM t WHERE v <= 2)", 3L, 4L);
  }

  @Test
  void aListOfTimesInAUnionWithStoredOnesStillFindsItsRows() throws SQLException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123458001Z', 'a', 4)");
    for (String list :
        List.of(
            "VALUES (@::timestamptz), ('2000-01-01'), (NULL)",
            "SELECT generate_series(@::timestamptz - interval '2 s', @, '1 s')",
            "SELECT g FROM generate_series(@::timestamptz - interval '1 year', @, '1 month') g",
            "SELECT @::timestamptz + n * interval '1 s' FROM generate_series(-2, 2) n",
            "SELECT u + d FROM (VALUES (@::timestamptz, interval '0'), (NULL, NULL)) p (u, d)",
            "(WITH RECURSIVE r (u, n) AS (SELECT @::timestamptz - interval '2 s', 0 UNION ALL SELECT u + interval '1 s', n + 1 FROM r WHERE n < 3) SELECT u FROM r)",
            "SELECT unnest(ARRAY['2000-01-01', @::timestamptz])",
            "SELECT u FROM unnest(ARRAY['2000-01-01', @]::timestamptz[]) u",
            "SELECT u::timestamptz FROM unnest(ARRAY['2000-01-01', @]) u",
            "SELECT s::timestamptz FROM (VALUES (@), ('none')) p (s) WHERE s <> 'none'")) {
      assertFinds("time IN (SELECT time FROM t WHERE v = 3 UNION ALL " + list + ")", 2L, 3L);
      assertFinds(
          "v IN (WITH w (u) AS ("
              + list
              + ") SELECT v FROM t WHERE EXISTS (SELECT FROM w) AND time IN (SELECT time FROM t WHERE v = 3 UNION ALL SELECT u FROM w))",
          2L,
          3L);
    }
    run(
        "DELETE FROM t WHERE time NOT IN (SELECT time FROM t WHERE v = 3 UNION SELECT unnest(ARRAY[%s::timestamptz, now()]))"
            .formatted(READ));
    run(
        "DELETE FROM t WHERE time NOT IN (SELECT time FROM t WHERE v = 3 UNION SELECT generate_series(%s::timestamptz, '2026-01-06', '1 s'))"
            .formatted(READ));
    assertFinds("true", 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time IN (SELECT DISTINCT u FROM SENT JOIN t USING (k))",
        "time = (SELECT max(u) FROM SENT JOIN t USING (k))",
        "time IN (SELECT max(u) OVER () FROM SENT JOIN t USING (k))",
        "time IN (SELECT unnest(ARRAY[@::timestamptz, NULL]) FROM t)",
        "time IN (SELECT DISTINCT coalesce(u, time) FROM SENT JOIN t USING (k))",
        "time IN (NONE UNION SELECT coalesce(u, time) FROM SENT JOIN t USING (k))",
        "time IN (NONE UNION SELECT unnest(ARRAY[@::timestamptz, NULL]) FROM t)",
        "time IN (NONE UNION SELECT generate_series(@::timestamptz - interval '2 days', @, '1 s'))",
        "time IN (SELECT DISTINCT time + interval '1 h' FROM (NONE UNION SELECT @::timestamptz - interval '1 h') u)",
        "time IN (SELECT (SELECT u FROM SENT WHERE k = o.k) FROM t o)",
        "time = ANY (ARRAY(SELECT u FROM SENT))",
        "time = ANY (ARRAY(NONE UNION SELECT u FROM SENT))",
        "NOT time <> ALL (ARRAY(SELECT u FROM SENT JOIN t USING (k)))",
        "time IN (SELECT unnest(ARRAY(NONE UNION SELECT u FROM SENT)))",
        "v > 1 AND time <= ALL (ARRAY(SELECT u FROM SENT WHERE k = 'a'))",
        "v > 1 AND time <= ANY (ARRAY(SELECT u FROM SENT))"
      })
  void aTimeStaysSentThroughEveryStep(String condition) throws SQLException {
    assertFinds(
        condition
            .replace("SENT", "(VALUES ('a', @::timestamptz), ('b', '2000-01-01')) sent (k, u)")
            .replace("NONE", "SELECT time FROM t WHERE v = 0"),
        2L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array_position(ARRAY[NULL, SENT], time) = 2",
        "array_position(ARRAY[NULL, time], SENT) = 2",
        "array_position(STORED, SENT) = v",
        "array_position(ARRAY(SELECT time FROM t WHERE v = 0 UNION SELECT SENT), time) = 1",
        "cardinality(array_remove(ARRAY[SENT], time)) = 0",
        "time <> ALL (array_remove(STORED, SENT))",
        "v = 2 AND time = ANY (array_remove(STORED, SENT - interval '1 microsecond'))",
        "ARRAY[SENT] @> ARRAY[time]",
        "ARRAY[time] @> ARRAY[SENT]",
        "ARRAY[time, NULL] && ARRAY[NULL, SENT]",
        "ARRAY[SENT] && OWN",
        "OWN && ARRAY[SENT]",
        "OWN @> ARRAY[SENT]",
        "ARRAY[SENT] @> OWN",
        "ARRAY[time] = ARRAY[SENT]",
        "ARRAY[time] IN (ARRAY[SENT], ARRAY[TIMESTAMPTZ '2020-01-01'])",
        "v IN (SELECT v FROM (SELECT v, lag(time, 5, SENT) OVER (ORDER BY time) = time AS same FROM t) x WHERE same)",
        "SENT = ANY (OWN)",
        "v > 1 AND SENT >= ALL (OWN)",
        "time IN (SELECT lag(time, 5, SENT) OVER (ORDER BY time) FROM t)",
        "time = SENT + (v - 2) * interval '1 s'",
        "time = SENT - (v - 2) * interval '1 s'",
        "time = (SENT AT TIME ZONE 'UTC') AT TIME ZONE replace(k, 'a', 'UTC')",
        "time IN (SELECT DISTINCT SENT + (v - 2) * interval '1 s' FROM t)",
        "time IN (SELECT DISTINCT coalesce(SENT, time) + (v - 2) * interval '1 s' FROM t)",
        "time IN (SELECT generate_series(SENT, (SELECT max(time) FROM t), '1 s'))",
        "time IN (SELECT g FROM t, generate_series(SENT - interval '2 s', SENT, v * interval '1 s') g)",
        "time IN (SELECT generate_series(greatest(SENT, min(time)), max(time), '1 s') FROM t)"
      })
  void functionsMatchASentTimeWithItsRow(String test) throws SQLException {
    UnaryOperator<String> with =
        time ->
            test.replace("SENT", time + "::timestamptz")
                .replace("STORED", "(SELECT array_agg(time ORDER BY time) FROM t)")
                .replace("OWN", "(ARRAY[time])[1:v]");
    String select = "SELECT v FROM t WHERE ";
    assertThat(column(select + with.apply(READ))).containsExactly(2L);
    assertThat(column(select + with.apply(READ.replace("Z", "389Z")))).containsExactly(2L);
    run("DELETE FROM t WHERE (%s) IS NOT TRUE".formatted(with.apply(READ)));
    assertFinds("true", 2L);
  }

  @Test
  void manySentTimesSearchStoredArraysWithoutCopies() throws SQLException {
    run(
        """
        INSERT INTO t SELECT timestamptz '2026-01-01 00:00:00.000000389Z' + g * interval '10 s',
          'k' || g % 10, 0 FROM generate_series(1, 8400) g\
        """);
    String missing =
        """
        SELECT count(*) FROM generate_series(timestamptz '2026-01-01', '2026-01-02', '1 min') m,
          (SELECT array_agg(time) AS seen FROM t WHERE v = 0 GROUP BY k) x WHERE m <> ALL (seen)\
        """;
    assertThat(column(missing)).containsExactly(13_010L);
  }

  @Test
  void functionsCompareStoredTimesByTheMicrosecond() throws SQLException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123457001Z', 'a', 4)");
    String whole = "(SELECT time FROM t WHERE v = 3)";
    assertFinds("array_position(ARRAY[@, %s], time) > 0".formatted(whole), 2L, 3L, 4L);
    assertFinds("ARRAY[time] && ARRAY[@, %s]".formatted(whole), 2L, 3L, 4L);
    assertFinds("ARRAY%s && (ARRAY[time])[1:v]".formatted(whole), 3L, 4L);
    assertFinds("cardinality(array_remove(ARRAY[time], %s)) = 0".formatted(whole), 3L, 4L);
    assertFinds(
        "time IN (SELECT DISTINCT lag(time) OVER (ORDER BY time) + v * interval '0' FROM t)",
        1L,
        2L,
        3L,
        4L);
  }

  @Test
  void exceptAndIntersectMatchASentTimeWithItsRows() throws SQLException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123457001Z', 'a', 4)");
    assertFinds("time IN (SELECT time FROM t EXCEPT SELECT @)", 1L, 3L, 4L);
    assertFinds("time IN (SELECT time FROM t EXCEPT ALL SELECT @)", 1L, 3L, 4L);
    assertFinds("time IN (SELECT time FROM t INTERSECT VALUES (@::timestamptz), (NULL))", 2L);
    assertFinds("time IN (SELECT @::timestamptz INTERSECT ALL SELECT time FROM t)", 2L);
    assertFinds("EXISTS (SELECT unnest(ARRAY[@::timestamptz]) EXCEPT SELECT time FROM t)");
    assertFinds("(k, time) IN (SELECT k, time FROM t INTERSECT SELECT 'a', @)", 2L);
    assertFinds("(k, time) IN (SELECT k, time FROM t INTERSECT SELECT 'b', @)");
    assertFinds(
        "time IN (SELECT time FROM t INTERSECT SELECT '2026-01-05 10:00:00.123456388Z')", 2L);
    assertFinds(
        "time IN (SELECT time FROM t EXCEPT (SELECT time FROM t WHERE v = 3 UNION SELECT @))", 1L);
    assertFinds("EXISTS (SELECT t.time INTERSECT SELECT @)", 2L);
    run("DELETE FROM t WHERE v = 4");
    run("DELETE FROM t WHERE time IN (SELECT time FROM t EXCEPT SELECT " + READ + ")");
    assertFinds("true", 2L);
  }

  @Test
  void aTimeThatADriverCopiedFindsItsRow() throws SQLException {
    run("CREATE TABLE kept (time timestamptz, k text, ok boolean, PRIMARY KEY (k, time))");
    run("CREATE TABLE jobs (name text PRIMARY KEY, done timestamptz)");
    run("INSERT INTO kept VALUES (" + READ + ", 'a', true)");
    run("INSERT INTO jobs VALUES ('check', " + READ + ")");
    run("CREATE VIEW checked AS SELECT v FROM t JOIN kept USING (k, time)");
    assertThat(column("SELECT v FROM checked")).containsExactly(2L);
    assertThat(
            column("SELECT count(*) FROM (SELECT k, time FROM t UNION SELECT k, time FROM kept) u"))
        .containsExactly(3L);
    assertThat(
            column(
                "SELECT a::text FROM (SELECT ARRAY[time] a FROM kept INTERSECT SELECT ARRAY[time] FROM t) u"))
        .containsExactly("{\"2026-01-05 10:00:00.123456389+00\"}");

    run("DELETE FROM t WHERE time > (SELECT max(done) FROM jobs)");
    assertFinds("true", 1L, 2L);
    run(
        "DELETE FROM t WHERE NOT EXISTS (SELECT FROM kept WHERE (kept.k, kept.time) = (t.k, t.time))");
    assertFinds("true", 2L);
  }

  @Test
  void aMaterializedViewHasTheSameRowsForEveryClient() throws SQLException {
    run(
        "CREATE MATERIALIZED VIEW days AS SELECT time_bucket('1 day', time) AS day, count(*) FILTER (WHERE time <= %s) AS n FROM t GROUP BY 1"
            .formatted(READ));
    assertThat(column("SELECT n FROM days")).containsExactly(1L);
  }

  @Test
  void theFirstAndLastTimesCompare() throws SQLException {
    run("CREATE TABLE ends (n bigint PRIMARY KEY, at timestamptz)");
    run(
        "INSERT INTO ends VALUES (1, '1677-09-21 00:12:43.145224193Z'), (2, '2262-04-11 23:47:16.854775806Z')");
    assertThat(column("SELECT count(*) FROM ends a JOIN ends b ON a.at <= b.at"))
        .containsExactly(3L);
    assertThat(column("SELECT n FROM ends WHERE at IN (SELECT at FROM ends) ORDER BY n"))
        .containsExactly(1L, 2L);
  }

  @Test
  void aCorrectionThatCannotTellRowsApartIsRefused() throws SQLException {
    run("CREATE TABLE fixes (time timestamptz, k text, v bigint, PRIMARY KEY (k, time))");
    run("INSERT INTO fixes SELECT time, k, 10 * v FROM t WHERE v = 2");
    run("INSERT INTO fixes VALUES ('2026-01-05 10:00:00.123456689Z', 'a', 40)");
    String update = "UPDATE t SET v = f.v FROM fixes f WHERE (f.k, f.time) = (t.k, t.time)";
    assertThatThrownBy(() -> run(update)).hasMessageContaining("names several rows");
    assertFinds("true", 1L, 2L, 3L);

    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123456689Z', 'a', 4)");
    for (String sql :
        List.of(
            update,
            "UPDATE t SET v = (SELECT max(v) FROM fixes f WHERE f.time = t.time)",
            "DELETE FROM t USING fixes f WHERE f.time = t.time AND f.v = 40",
            "DELETE FROM t WHERE time = " + READ)) {
      assertThatThrownBy(() -> run(sql)).as(sql).hasMessageContaining("names several rows");
    }
    assertFinds("true", 1L, 2L, 4L, 3L);

    // Here the nanoseconds would make no difference.
    run("DELETE FROM t USING fixes f WHERE f.time = t.time");
    assertFinds("true", 1L, 3L);
    run("DELETE FROM fixes WHERE time NOT IN (SELECT time FROM t)");
    assertThat(column("SELECT v FROM fixes")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"id bigint PRIMARY KEY, 100, 900", "id bigint, 100, 900", "id bigint, 000, 001"})
  void aCorrectionNeverTakesOneEventForAnother(String id, String first, String second)
      throws SQLException {
    run("CREATE TABLE log (%s, at timestamptz, what text)".formatted(id));
    run(
        """
        INSERT INTO log VALUES (1, '2026-01-05 10:00:00.000000%sZ', 'trip'),
          (2, '2026-01-05 10:00:00.000000%sZ', 'open'), (3, '2026-01-05 10:00:01.000000007Z', 'close'),
          (4, '2026-01-05 10:00:01.000000007Z', 'close')\
        """
            .formatted(first, second));
    run("CREATE TABLE assets (name text PRIMARY KEY, seen timestamptz, state text)");
    run("INSERT INTO assets VALUES ('a', '2026-01-05 10:00:00Z', 'unknown')");
    String deduplicate = "DELETE FROM log a USING log b WHERE a.at = b.at AND a.id > b.id";
    for (String sql :
        List.of(
            deduplicate,
            "DELETE FROM log a WHERE EXISTS (SELECT FROM log b WHERE b.at = a.at AND b.id < a.id)",
            "DELETE FROM log WHERE id IN (SELECT id FROM (SELECT id, at = lag(at) OVER (ORDER BY id) AS same FROM log) x WHERE same)",
            "DELETE FROM log WHERE at = '2026-01-05 10:00:00Z'",
            "UPDATE assets SET state = what FROM log WHERE at = seen",
            "UPDATE assets SET state = what FROM log WHERE at = (SELECT max(at) FROM log WHERE id < 3)")) {
      assertThatThrownBy(() -> run(sql), "%s", sql).hasMessageContaining("names several rows");
    }
    assertThat(Jdbc.query(connection, "SELECT (SELECT count(*) FROM log), state FROM assets"))
        .hasToString("[[4, unknown]]");

    run("DELETE FROM log WHERE id = 1");
    run(deduplicate);
    run("UPDATE assets SET state = what FROM log WHERE at = seen");
    run("DELETE FROM log WHERE at = '2026-01-05 10:00:01Z'");
    assertThat(Jdbc.query(connection, "SELECT id, state FROM log, assets"))
        .hasToString("[[2, open]]");
  }

  @Test
  void aCorrectionMatchesTwoTablesWithNanosecondsOnlyExactly() throws SQLException {
    run("CREATE TABLE bad (time timestamptz, k text, PRIMARY KEY (k, time))");
    run("INSERT INTO bad VALUES ('2026-01-05 10:00:00.123456388Z', 'a')");
    String delete = "DELETE FROM t USING bad WHERE (bad.k, bad.time) = (t.k, t.time)";
    assertThatThrownBy(() -> run(delete)).hasMessageContaining("names several rows");
    run(
        "UPDATE t SET v = (SELECT 10 * max(v) FROM t b WHERE b.time <= t.time) WHERE time = "
            + READ);
    assertFinds("true", 1L, 20L, 3L);

    run("TRUNCATE bad");
    run("INSERT INTO bad VALUES (" + READ + ", 'a')");
    run(delete);
    assertFinds("true", 1L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ON CONFLICT (k, time) DO UPDATE SET v = coalesce(t.v, EXCLUDED.v)"})
  void aRowFromAnotherTableIsNotTakenForItsNeighbour(String conflict) throws SQLException {
    run("CREATE TABLE old (time timestamptz, k text, v bigint, PRIMARY KEY (k, time))");
    run("INSERT INTO old VALUES (" + READ + ", 'a', 9)");
    assertThatThrownBy(() -> run("INSERT INTO t SELECT * FROM old " + conflict))
        .hasMessageContaining("a few nanoseconds later");
    assertFinds("true", 1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v NOT IN (SELECT min(v) FROM t GROUP BY time)",
        "v NOT IN (SELECT DISTINCT ON (time) v FROM t ORDER BY time, v)",
        "v IN (SELECT v FROM (SELECT v, time = lag(time) OVER (ORDER BY v) AS same FROM t WHERE v % 2 = 0) x WHERE same)"
      })
  void norTheEventsOfTwoSeries(String isDuplicate) throws SQLException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123456689Z', 'b', 4)");
    assertThatThrownBy(() -> run("DELETE FROM t WHERE " + isDuplicate))
        .hasMessageContaining("differ only in nanoseconds");
    assertFinds("true", 1L, 2L, 4L, 3L);
  }

  @Test
  void aCopyWithoutDuplicatesKeepsEveryEvent() throws SQLException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123456689Z', 'a', 4)");
    String once =
        "SELECT DISTINCT ON (k, time) * FROM (SELECT * FROM t UNION ALL SELECT * FROM t) u";
    run("CREATE TABLE merged (LIKE t INCLUDING ALL)");
    run("INSERT INTO merged " + once);
    run("CREATE TABLE made AS " + once);
    assertThat(column("SELECT count(*) FROM merged UNION ALL SELECT count(*) FROM made"))
        .containsExactly(4L, 4L);
  }

  /** Two series share a microsecond, and a driver has copied their time. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT v, total FROM t JOIN (TOTALS) g USING (time) @ 1:1 2:6 3:3 4:6
          SELECT v, total, g.time FROM (TOTALS) g, t WHERE t.time = g.time @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t LEFT JOIN (TOTALS) g ON g.time = t.time AND v < total @ 1: 2:6 3: 4:6
          SELECT v, total FROM t FULL JOIN (TOTALS) g USING (time) @ 1:1 2:6 3:3 4:6
          SELECT v, (SELECT total FROM (TOTALS) g WHERE g.time = t.time) AS total FROM t @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t, LATERAL (SELECT total FROM (TOTALS) g WHERE g.time = t.time) l @ 1:1 2:6 3:3 4:6
          WITH g AS (TOTALS) SELECT v, g.total + h.total AS total FROM t JOIN g USING (time) JOIN g h USING (time) @ 1:2 2:12 3:6 4:12
          SELECT v, total FROM t JOIN (WITH g AS (TOTALS) SELECT * FROM g WHERE total > 3 UNION ALL SELECT * FROM g WHERE total < 2) u USING (time) @ 1:1 2:6 4:6
          SELECT v, 0 AS total FROM t JOIN (SELECT DISTINCT time FROM t) g USING (time) @ 1:0 2:0 3:0 4:0
          SELECT v, total FROM t JOIN (SELECT DISTINCT ON (time) time, v AS total FROM t ORDER BY time, v DESC) g USING (time) @ 1:1 2:4 3:3 4:4
          SELECT v, total FROM t JOIN (SELECT time, v % 2 AS odd, sum(v) AS total FROM t GROUP BY 1, 2) g ON g.time = t.time AND odd = v % 2 @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (SELECT 'all' AS k, time, sum(v) AS total FROM t GROUP BY 1, 2) g USING (time) @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (SELECT k > '' AS named, time, sum(v) AS total FROM t GROUP BY 1, 2) g ON g.time = t.time AND named = true @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (SELECT time AT TIME ZONE 'Asia/Tokyo' AS shown, sum(v) AS total FROM t GROUP BY 1) g ON shown = time AT TIME ZONE 'Asia/Tokyo' @ 1:1 2:6 3:3 4:6
          WITH g AS (TOTALS) SELECT a.total AS v, b.total FROM g a LEFT JOIN g b ON b.time = a.time + INTERVAL '1 microsecond' @ 1:6 2:3 4:3 3:
          WITH g AS (TOTALS), h AS (SELECT * FROM g WHERE total > 0) SELECT a.total AS v, b.total FROM h a LEFT JOIN h b ON b.time = a.time + INTERVAL '1 microsecond' WHERE EXISTS (SELECT FROM g) @ 1:6 2:3 4:3 3:
          SELECT v, total FROM t JOIN (SELECT time, max(total) AS total FROM (TOTALS) u GROUP BY time) g USING (time) @ 1:1 2:6 3:3 4:6
          WITH u AS (TOTALS) SELECT v, total FROM t JOIN (SELECT time, max(total) AS total FROM u GROUP BY time) g USING (time) WHERE v IN (SELECT total FROM u) @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (SELECT DISTINCT ON (time) * FROM (TOTALS) u ORDER BY time, total) g USING (time) @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (TOTALS) g ON g.time IS NOT DISTINCT FROM t.time @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (SELECT time, v % 2 AS odd, sum(v) AS total FROM t GROUP BY 1, 2) g ON g.time = t.time AND odd IS NOT DISTINCT FROM v % 2 @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (SELECT time, odd, sum(v) AS total FROM (SELECT DISTINCT *, v % 2 AS odd FROM t) u WHERE odd = 0 GROUP BY 1, 2) g USING (time) @ 2:6 4:6
          SELECT v, total FROM t, LATERAL (SELECT sum(v) AS total FROM t u WHERE u.time = t.time GROUP BY u.time) g @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM t JOIN (SELECT time, sum(v) AS total FROM t GROUP BY ROLLUP (time)) g USING (time) @ 1:1 2:6 3:3 4:6
          SELECT v, total FROM copied JOIN (TOTALS) g USING (time) @ 9:6
          SELECT v, total FROM t JOIN (SELECT time, max(v % 2) AS total FROM t GROUP BY time) g ON g.time = t.time AND total = v % 2 @ 1:1 2:0 3:1 4:0
          SELECT v, v AS total FROM t JOIN (SELECT time, min(v) AS v FROM t GROUP BY time) g USING (time, v) @ 1:1 2:2 3:3 4:4
          SELECT v, total FROM (TOTALS) g LEFT JOIN copied USING (time) @ 9:2 9:4 :1 :3
          SELECT v, total FROM (TOTALS) g JOIN t ON v = total @ 1:1 2:2 3:3 4:4
          """)
  void aStoredJoinToGroupsRepeatsNoRow(String query, String expected) throws SQLException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123456689Z', 'b', 4)");
    run("CREATE TABLE copied AS SELECT " + READ + "::timestamptz AS time, 9 AS v");
    run(
        "CREATE TABLE shares AS "
            + query.replace("TOTALS", "SELECT time, sum(v) AS total FROM t GROUP BY time"));
    assertThat(column("SELECT concat(v, ':', total) FROM shares"))
        .containsExactlyInAnyOrder((Object[]) expected.split(" "));
  }

  @Test
  void randomGroupsCannotBeBothExactAndLookedUp() {
    assertThatThrownBy(() ->
            run(
                "CREATE TABLE pairs AS WITH g AS (SELECT time, sum(v) + random() AS s FROM t GROUP BY time) SELECT a.s, b.s AS other FROM g a LEFT JOIN g b USING (time)"))
        .hasMessageContaining("random or recursive WITH query");
  }

  @Test
  void aStoredJoinMergesNoEventsOfASeries() throws SQLException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123456689Z', 'a', 4)");
    run("CREATE TABLE copied AS SELECT " + READ + "::timestamptz AS time, 'a' AS k");
    run(
        "CREATE TABLE merged AS SELECT v FROM (SELECT k, time, max(v) AS v FROM (SELECT * FROM t UNION ALL SELECT * FROM t) u GROUP BY 1, 2) g JOIN copied USING (k, time)");
    assertThat(column("SELECT v FROM merged ORDER BY v")).containsExactly(2L, 4L);
  }

  @Test
  void aCopyTellsSeriesApartByTagsOfAnyType() throws SQLException, IOException {
    run(
        "CREATE TABLE u (time timestamptz, id integer, day date, v integer, PRIMARY KEY (id, day, time))");
    String row =
        "INSERT INTO u VALUES ('2026-01-05 10:00:00.00000000%dZ', %d, '2026-01-0%d', %1$d)";
    run(row.formatted(1, 1, 1));
    run(row.formatted(2, 2, 1));
    run(row.formatted(3, 2, 2));
    assertThat(copyOut("u TO STDOUT")).asString().hasLineCount(3);
    assertThat(copyOut("(SELECT time, id AS n, day FROM u) TO STDOUT")).asString().hasLineCount(3);
    run(row.formatted(4, 2, 2));
    assertThatThrownBy(() -> copyOut("u TO STDOUT")).hasMessageContaining("time::text");
  }

  /** The driver changes to binary values at a statement's sixth run. */
  @Test
  void aDriversCorrectionReachesTheRowThatItRead() throws SQLException {
    try (var read = connection.prepareStatement("SELECT time FROM t WHERE v = ?");
        var correct =
            connection.prepareStatement(
                "INSERT INTO t VALUES (?, 'a', ?) ON CONFLICT (k, time) DO UPDATE SET v = EXCLUDED.v")) {
      for (long value = 2; value < 512; value *= 2) {
        read.setLong(1, value);
        try (var rows = read.executeQuery()) {
          rows.next();
          correct.setObject(1, rows.getObject(1, OffsetDateTime.class));
        }
        correct.setLong(2, 2 * value);
        correct.executeUpdate();
      }
    }
    assertFinds("true", 1L, 512L, 3L);
    assertFinds("time::text LIKE '%.123456389+00'", 512L);
  }

  @Test
  void updateAndDeleteReachTheRowThatWasRead() throws SQLException {
    run("UPDATE t SET v = 20 WHERE k = 'a' AND time = " + READ);
    assertFinds("true", 1L, 20L, 3L);
    run("DELETE FROM t WHERE k = 'a' AND time = " + READ);
    assertFinds("true", 1L, 3L);
  }

  @Test
  void anotherSeriesKeepsTheTimeThatWasSent() throws SQLException {
    run("INSERT INTO t VALUES (%s, 'b', 4), (%1$s, NULL, 4), (%1$s, 'a', 5)".formatted(READ));
    assertFinds("time::text LIKE '%.123456+00'", 4L, 4L);
    assertFinds("k = 'a'", 1L, 5L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "binary"})
  void aLargeCopyOutAndInCorrectsEachRow(String format) throws SQLException, IOException {
    run(
        """
        INSERT INTO t SELECT '2026-01-01 00:00:00.000000007Z'::timestamptz + n * interval '1 s', 'k' || n % 7, 1
        FROM generate_series(1, 70000) n\
        """);
    byte[] rows = copyOut("(SELECT time, k, 10 * v FROM t) TO STDOUT (FORMAT " + format + ")");
    copier().copyIn("COPY t FROM STDIN (FORMAT " + format + ")", new ByteArrayInputStream(rows));
    assertThat(Jdbc.query(connection, "SELECT count(*), min(v) FROM t"))
        .containsExactly(List.of(70_003L, 10L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagingByTimeAndTagReadsEachRowOnce(boolean newestFirst) throws SQLException {
    run("CREATE TABLE many (time TIMESTAMPTZ, k BIGINT, n BIGINT, PRIMARY KEY (k, time))");
    // Each minute has twenty rows within four microseconds, in another order than their tags.
    run(
        """
        INSERT INTO many
        SELECT (to_char(to_timestamp(60 * m), 'YYYY-MM-DD HH24:MI:SS.') || lpad((170 * i)::text, 9, '0'))::timestamptz,
               (7 * i + m) % 20, 20 * m + i
        FROM generate_series(0, 14) m, generate_series(0, 19) i\
        """);
    String order = newestFirst ? "time DESC, k DESC" : "time, k";
    List<Object> seen = new ArrayList<>();
    String after = "true";
    for (int page = 0; page < 300 / 13 + 1; page++) {
      String query =
          "SELECT n, date_trunc('microsecond', time)::text, k FROM many WHERE %s ORDER BY %s LIMIT 13"
              .formatted(after, order);
      for (List<Object> row : Jdbc.query(connection, query)) {
        seen.add(row.getFirst());
        after =
            "(time, k) %s ('%s', %s)".formatted(newestFirst ? "<" : ">", row.get(1), row.get(2));
      }
    }
    assertThat(seen).hasSize(300).doesNotHaveDuplicates();
  }

  @Test
  void aCorrectionNeverTakesTwoEventsForOneGroup() throws SQLException {
    run("CREATE TABLE log (id BIGINT PRIMARY KEY, at TIMESTAMPTZ)");
    run(
        "INSERT INTO log VALUES (1, '2026-01-05 10:00:00.0000001Z'), (2, '2026-01-05 10:00:00.0000009Z')");
    assertThatThrownBy(
            () -> run("DELETE FROM log WHERE id NOT IN (SELECT min(id) FROM log GROUP BY at)"))
        .hasMessageContaining("differ only in nanoseconds");
    assertThat(Jdbc.query(connection, "SELECT id FROM log")).hasSize(2);
  }

  @Test
  void aTimeThatNamesTwoRowsIsRefused() throws SQLException, IOException {
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123456689Z', 'b', 4)");
    assertThat(copyOut("t TO STDOUT")).asString().hasLineCount(4);
    run("INSERT INTO t VALUES ('2026-01-05 10:00:00.123456689Z', 'a', 4)");

    assertThatThrownBy(() -> run("INSERT INTO t VALUES (" + READ + ", 'a', 9)"))
        .hasMessageContaining("names several rows");
    assertThatThrownBy(() -> copyOut("t TO STDOUT")).hasMessageContaining("time::text");
    assertThat(copyOut("(SELECT time::text, k, v FROM t) TO STDOUT")).asString().hasLineCount(5);
    assertFinds("k = 'a'", 1L, 2L, 4L, 3L);
  }

  @Test
  void aCopyFindsAMergingPairHoweverFarApart() throws SQLException, IOException {
    run("CREATE TABLE many (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    run("INSERT INTO many SELECT to_timestamp(n), n FROM generate_series(1, 250000) n");
    run("INSERT INTO many VALUES ('1970-01-01 00:00:01.000000001Z', 250001)");

    assertThatThrownBy(() -> copyOut("(SELECT * FROM many ORDER BY n) TO STDOUT"))
        .hasMessageContaining("would merge");
    assertThat(copyOut("(SELECT * FROM many WHERE n > 1) TO STDOUT"))
        .asString()
        .hasLineCount(250_000);
  }

  private void assertFinds(String condition, Object... values) throws SQLException {
    assertThat(column("SELECT v FROM t WHERE " + condition.replace("@", READ) + " ORDER BY time"))
        .as(condition)
        .containsExactly(values);
  }

  private List<Object> column(String sql) throws SQLException {
    return Jdbc.query(connection, sql).stream().map(List::getFirst).toList();
  }

  private byte[] copyOut(String rest) throws SQLException, IOException {
    var output = new ByteArrayOutputStream();
    copier().copyOut("COPY " + rest, output);
    return output.toByteArray();
  }

  private CopyManager copier() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  private void run(String sql) throws SQLException {
    Jdbc.execute(connection, sql);
  }
}
