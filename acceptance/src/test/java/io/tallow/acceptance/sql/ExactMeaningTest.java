package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that could easily be given a meaning near their own. They get theirs, or an error. */
class ExactMeaningTest extends InDatabase {
  private static final String HOURS =
      "time_bucket_gapfill('1 hour', t.time, '2024-07-10 00:00Z', '2024-07-10 02:00Z')";

  @BeforeEach
  void fill() throws SQLException {
    run(
        """
        CREATE TABLE t (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, PRIMARY KEY (farm, turbine, time));
        CREATE TABLE s (time TIMESTAMPTZ, farm TEXT, cap FLOAT8, PRIMARY KEY (farm, time));
        CREATE TABLE assets (turbine TEXT PRIMARY KEY, site TEXT, cap FLOAT8);
        INSERT INTO t VALUES ('2024-07-10 00:10Z', 'north', 't1', 5), ('2024-07-10 02:10Z', 'north', 't1', 7);
        INSERT INTO s VALUES ('2024-07-09 20:00Z', 'north', 100), ('2024-07-10 02:00Z', 'north', 40),
                             ('2024-07-10 03:00Z', 'north', 20), ('2024-07-10 00:10Z', 'east', 1);
        INSERT INTO assets VALUES ('t1', 'north', 6), ('t2', 'south', 9)
        """);
  }

  @Test
  void anOuterJoinComputesAnewWhatItSortedBy() throws SQLException {
    expect(
        "SELECT power, coalesce(a.cap, 0) FROM t LEFT JOIN assets a ON a.turbine = t.turbine AND power > coalesce(a.cap, 0) ORDER BY 1",
        "[[5.0, 0.0], [7.0, 6.0]]");
    expect(
        """
        SELECT coalesce(x.cap, 0) FROM t LEFT JOIN LATERAL (SELECT cap FROM s WHERE s.farm = t.farm AND s.time <= t.time AND cap < 99
        ORDER BY s.time DESC, coalesce(cap, 0) DESC LIMIT 1) x ON true ORDER BY t.time
        """,
        "[[0.0], [40.0]]");
  }

  @Test
  void aLaterQueryOfWithRecursiveIsNotTakenForATable() throws SQLException {
    String queries = " q AS (SELECT count(*) FROM s), s AS (SELECT 1) SELECT * FROM q";
    refuse("WITH RECURSIVE" + queries, "0A000", "names a later one");
    expect("WITH" + queries, "[[4]]");
    expect("WITH RECURSIVE" + queries.replace("FROM s", "FROM public.s"), "[[4]]");
  }

  @Test
  void aConstantKeyLeavesEqualConstantsAsTheyAre() throws SQLException {
    String from = " FROM t JOIN assets a USING (turbine) WHERE a.turbine = 't1'";
    expect(
        "SELECT farm IN ('north', 'east'), sum(power) OVER (PARTITION BY a.site)" + from,
        "[[true, 12.0], [true, 12.0]]");
    expect("SELECT DISTINCT ON (a.site) farm IN ('north', 'east')" + from, "[[true]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ON s.farm = t.farm AND s.time BETWEEN t.time - INTERVAL '1 day' AND t.time | [[100.0], [40.0]]
          ON s.farm = t.farm AND s.time > t.time - INTERVAL '1 day' AND s.time <= t.time | [[100.0], [40.0]]
          ON s.farm = t.farm AND s.time BETWEEN t.time - INTERVAL '1 day' AND t.time - INTERVAL '1 s' | [[100.0], [40.0]]
          ON s.farm = t.farm AND s.time BETWEEN t.time AND t.time + INTERVAL '1 day' | [[40.0], [20.0]]
          ON s.farm = t.farm AND t.time BETWEEN s.time - INTERVAL '1 day' AND s.time | [[40.0], [20.0]]
          ON s.farm = t.farm AND t.time BETWEEN s.time AND s.time + INTERVAL '1 day' | [[100.0], [40.0]]
          ON s.farm = t.farm AND s.time < t.time + INTERVAL '1 day' AND s.time >= t.time | [[40.0], [20.0]]
          USING (time, farm) | [[100.0], [40.0]]
          ON s.farm = t.farm AND date_trunc('year', s.time) <= t.time AND s.time <= t.time | [[100.0], [40.0]]
          """)
  void anAsOfJoinTakesTheNearestRowInWhateverOrderItIsWritten(String condition, String caps)
      throws SQLException {
    expect("SELECT s.cap FROM t ASOF LEFT JOIN s " + condition + " ORDER BY t.time", caps);
  }

  @Test
  void anAsOfJoinWithoutADirectionIsRefused() {
    refuse(
        "SELECT 1 FROM t ASOF JOIN s ON s.time BETWEEN t.time - INTERVAL '1 h' AND t.time + INTERVAL '1 h'",
        "42601",
        "which end");
    refuse("SELECT 1 FROM t ASOF JOIN s USING (farm)", "42601", "a time or a number");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "assets a LEFT JOIN t ON t.turbine = a.turbine",
        "(SELECT a.turbine, time, power FROM assets a LEFT JOIN t USING (turbine) ORDER BY 1) t JOIN assets a USING (turbine)",
        "t RIGHT JOIN assets a USING (turbine) WHERE a.cap > 0",
        "t FULL JOIN assets a USING (turbine)",
        "assets a FULL JOIN t USING (turbine) JOIN assets b ON b.site = a.site",
        "(SELECT a.turbine, time, power FROM assets a LEFT JOIN t USING (turbine)) t JOIN assets a USING (turbine)",
        "assets a LEFT JOIN LATERAL (SELECT * FROM t WHERE turbine = a.turbine ORDER BY time LIMIT 1) t ON true"
      })
  void gapFillingKeepsTheSeriesThatAnOuterJoinKeeps(String from) throws SQLException {
    String query =
        "SELECT a.turbine, locf(max(power)) FROM %s GROUP BY %s, 1 ORDER BY 1, %2$s"
            .formatted(from, HOURS);
    String filled = "[[t1, 5.0], [t1, 5.0], [t2, null], [t2, null]]";
    expect(query, filled);
    run("INSERT INTO t VALUES ('2024-01-01Z', 'south', 't2', 1)");
    expect(query, filled);
  }

  @Test
  void twoOutputsWithOneExpressionAreRolledUpApart() throws SQLException {
    expect(
        "SELECT farm AS site, farm AS detail, count(*) FROM t GROUP BY site, ROLLUP (detail) ORDER BY 2",
        "[[north, north, 2], [north, null, 2]]");
    expect(
        "SELECT upper(farm), upper(farm) FROM t GROUP BY CUBE (2, 1) ORDER BY 1, 2",
        "[[NORTH, NORTH], [NORTH, null], [null, NORTH], [null, null]]");
    expect(
        "SELECT 1, 1 AS y, 1 + 1 FROM t GROUP BY ROLLUP (y, 1 + 1) ORDER BY 2, 3",
        "[[1, 1, 2], [1, 1, null], [1, null, null]]");
  }

  @Test
  void anUpsertThatMeetsAKeyTwiceStoresNothing() throws SQLException {
    String upsert = " ON CONFLICT (farm, time) DO UPDATE SET cap = EXCLUDED.cap";
    String twice = "cannot affect row a second time";
    refuse(
        "INSERT INTO s SELECT date_trunc('year', time), farm, power FROM t" + upsert,
        "21000",
        twice);
    refuse("INSERT INTO s VALUES (now(), 'a', 1), (now(), 'a', 2)" + upsert, "21000", twice);
    refuse(
        "INSERT INTO s SELECT to_timestamp(n % 99999), 'a', n FROM generate_series(1, 100000) n"
            + upsert,
        "21000",
        twice);
    expect("SELECT count(*) FROM s", "[[4]]");
    run("INSERT INTO s VALUES (now(), 'a', 1), (now(), 'b', 2), (now(), NULL, 3)" + upsert);
    expect("SELECT count(*) FROM s", "[[7]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT time, power FROM t",
        "SELECT * FROM public.t AS x (a, b)",
        "SELECT public.t.power, s.cap FROM public.t NATURAL LEFT JOIN s",
        "WITH t AS (SELECT * FROM t WHERE power > 5) SELECT power FROM t",
        "SELECT (WITH t AS (SELECT 1 AS n) SELECT n FROM t), power FROM ONLY t /* t */",
        "TABLE s",
        "SELECT site, cap FROM t JOIN assets USING (turbine)"
      })
  void aViewsTextMakesTheSameViewAfterItsTablesChange(String query) throws SQLException {
    run("CREATE VIEW v AS " + query);
    String rows = Jdbc.query(connection, "SELECT * FROM v ORDER BY 1").toString();
    run(
        """
        ALTER TABLE t RENAME COLUMN power TO "power kW"; ALTER TABLE t ADD COLUMN power FLOAT8, ADD COLUMN site TEXT;
        ALTER TABLE s ADD COLUMN power FLOAT8; ALTER TABLE t RENAME TO fleet; ALTER TABLE assets RENAME TO t
        """);
    run("CREATE VIEW copy AS " + text("SELECT pg_get_viewdef('v')"));
    expect("SELECT * FROM copy ORDER BY 1", rows);
    String create = text("SHOW CREATE VIEW v");
    run("DROP VIEW v; " + create);
    expect("SELECT * FROM v ORDER BY 1", rows);
  }

  @Test
  void aWithQueryDoesNotHideAQualifiedTable() throws SQLException {
    expect("WITH t AS (SELECT 1) SELECT count(*) FROM public.t", "[[2]]");
  }

  @Test
  void aViewsTextStaysAsWrittenWhileThatIsTrue() throws SQLException {
    String query = "SELECT count(*), max(power) FROM t";
    run("CREATE VIEW v AS " + query + "; ALTER TABLE t ADD COLUMN wind FLOAT8");
    assertThat(text("SELECT definition FROM pg_views WHERE viewname = 'v'")).isEqualTo(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE r (a TEXT PRIMARY KEY, b TEXT PRIMARY KEY)",
        "CREATE TABLE r (a TEXT PRIMARY KEY, b TEXT, PRIMARY KEY (b))",
        "CREATE TABLE r (a TEXT TAG, b TEXT, time TIMESTAMPTZ, PRIMARY KEY (b, time))",
        "ALTER TABLE assets ADD COLUMN b TEXT PRIMARY KEY"
      })
  void aDeclaredKeyIsNeverWidened(String statement) {
    refuse(statement, "42P16", "primary key");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "turbine TEXT PRIMARY KEY, updated TIMESTAMPTZ",
        "turbine TEXT, updated TIMESTAMPTZ, PRIMARY KEY (turbine)"
      })
  void aTimestampOutsideTheDeclaredKeyStaysOutside(String columns) throws SQLException {
    run("CREATE TABLE r (" + columns + ")");
    run("INSERT INTO r VALUES ('t1', '2024-07-10Z'), ('t1', '2024-07-11Z')");

    expect("SELECT updated::date::text FROM r", "[[2024-07-11]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE t; DROP TABLE t PURGE",
        "TRUNCATE t; TRUNCATE t PURGE",
        "DROP TABLE t; DROP TABLE IF EXISTS t PURGE",
        "TRUNCATE t; ALTER TABLE t RENAME TO u; DROP TABLE u PURGE",
        "TRUNCATE t; ALTER TABLE t RENAME TO u; DROP TABLE u; PURGE TABLE u",
        "TRUNCATE t; DROP TABLE t; UNDROP TABLE t; DROP TABLE t PURGE"
      })
  void purgedRowsDoNotComeBack(String statements) throws SQLException {
    run(statements);
    refuse("UNDROP TABLE t", "42P01", "nothing is kept");
  }

  @Test
  void purgingATableSparesAnEarlierOneOfItsName() throws SQLException {
    run("DROP TABLE t; CREATE TABLE t (k TEXT PRIMARY KEY); DROP TABLE t PURGE; UNDROP TABLE t");
    expect("SELECT count(*) FROM t", "[[2]]");
  }

  @Test
  void aSketchSlidesOverAWindow() throws SQLException {
    expect(
        "SELECT approx_percentile(n, 0.5) OVER (ORDER BY n ROWS 2 PRECEDING) FROM generate_series(1, 5) n OFFSET 2",
        "[[2.0], [3.0], [4.0]]");
    expect(
        "SELECT count(p) FROM (SELECT approx_percentile(n, 0.5) OVER () AS p FROM generate_series(1, 30000) n) q",
        "[[30000]]");
  }

  private String text(String query) throws SQLException {
    return (String) Jdbc.query(connection, query).getFirst().getFirst();
  }

  @Test
  void anUnsignedQuotientIsTheSameHoweverItsDivisorIsWritten() throws SQLException {
    run(
        "CREATE TABLE meters (meter TEXT PRIMARY KEY, wh UNSIGNED); INSERT INTO meters VALUES ('m1', 1500)");
    expect(
        "SELECT wh / 1000 = wh / (SELECT 1000), wh / a = wh / b FROM meters, (SELECT 1000 AS a) one, (VALUES (1000)) other (b)",
        "[[true, true]]");
  }
}
