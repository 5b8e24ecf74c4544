package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.TallowClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that are easy to answer wrongly without an error, with their right answers. */
@ExtendWith(SqlCluster.Provider.class)
class KnownAnswersTest {
  private final TallowClient http;
  private final String database;

  KnownAnswersTest(SqlCluster cluster) throws IOException {
    http = cluster.http();
    database = cluster.newDatabase();
    run(
        "CREATE TABLE t (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, n BIGINT, PRIMARY KEY (turbine, time)) WITH (regions = 1)");
    run("INSERT INTO t VALUES ('2024-07-10 12:00Z', 't1', 5, 5)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          time - INTERVAL '1 12:00:00' @ 2024-07-09T00:00:00Z
          time + INTERVAL 'P0001-02-03' @ 2025-09-13T12:00:00Z
          time AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin' @ 2024-07-10T10:00:00Z
          TIMESTAMPTZ '2024-07-10 12:00 CET' @ 2024-07-10T11:00:00Z
          TIMESTAMPTZ '2024-07-10 12:00 GMT+3' @ 2024-07-10T15:00:00Z
          TIMESTAMP '2024-07-10 12:00+02' @ 2024-07-10T10:00:00Z
          (time + INTERVAL '0.75 seconds')::timestamptz(0) @ 2024-07-10T12:00:01Z
          time::date::text, time::date = '2024-07-10 15:00' @ 2024-07-10, true
          time < 'infinity', time > '-infinity' @ true, true
          (sum(n) / (4 * count(*)))::text @ 1.2500000000000000
          round(n / 2.0)::text, round(5 / 2.0)::text, round(2.5)::text @ 3, 3, 3
          9007199254740993::numeric::bigint @ 9007199254740993
          9223372036854775807 - 5 + n = 9223372036854775808 @ false
          9007199254740992::unsigned IN (9007199254740988 + n, -1) @ false
          9007199254740992::unsigned IS NOT DISTINCT FROM 9007199254740988 + n @ false
          nullif(9007199254740992::unsigned, 9007199254740988 + n) @ 9007199254740992
          power(1, 'Infinity'::float8) @ 1.0
          power ISNULL, power NOTNULL @ false, true
          substring('wtg12', '2'), 'wtg12'::varchar(3) @ 2, wtg
          'ü' ~ '\\w', 'ü' ~ '[\\W]', 'Ü' ~ '^[[:upper:]]\\Z', '€' ~ '\\x20ac' @ true, false, true, true
          regexp_replace('Süd-Öst 7', '[^\\w]', '_', 'g'), ']' ~ '[]\\w]' @ Süd_Öst_7, true
          """)
  void anExpressionHasItsValue(String selected, String values) throws IOException {
    assertThat(run("SELECT " + selected + " FROM t")).isEqualTo("[[" + values + "]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT time + INTERVAL '5 7' FROM t",
        "SELECT DATE '2024-07-10' + TIMETZ '09:00+02' FROM t",
        "SELECT ARRAY[['a'], ['b']]::text[]",
        "SELECT generate_series(0, 'NaN'::numeric)",
        "SELECT (SELECT max((SELECT i.n FROM t i WHERE i.n = o.n))) FROM t o",
        "SELECT (n << 32)::oid FROM t",
        "ALTER TABLE t SET (ttl = '12m')",
        "CREATE TABLE u (time TIMESTAMPTZ, turbine TEXT UNIQUE, PRIMARY KEY (time))",
        "CREATE TABLE u (time TIMESTAMPTZ, turbine CHAR(3), PRIMARY KEY (turbine, time))"
      })
  void whatIsNotHonouredIsRefused(String statement) throws IOException {
    assertThat(http.sql(database, statement).status()).isEqualTo(400);
  }

  @Test
  void aSumOfDoublesThatOverflowsIsAnError() throws IOException {
    run("INSERT INTO t VALUES (now(), 't1', 1e308, 1), (now(), 't2', 1e308, 1)");
    assertThat(http.sql(database, "SELECT sum(power) FROM t").error()).contains("out of range");
  }

  @Test
  void localMidnightSurvivesASubquery() throws IOException {
    assertThat(
            run(
                """
                SELECT d AT TIME ZONE 'Europe/Berlin'
                FROM (SELECT date_trunc('day', time AT TIME ZONE 'Europe/Berlin') AS d FROM t) s\
                """))
        .isEqualTo("[[2024-07-09T22:00:00Z]]");
  }

  @Test
  void aBucketStartsNoLaterThanItsRowsWhenClocksGoBack() throws IOException {
    run(
        "INSERT INTO t VALUES ('2025-10-26 00:10Z', 't2', 1, 1), ('2025-10-26 01:10Z', 't2', 1, 1)");
    assertThat(
            run(
                "SELECT time_bucket('2 hours', time, 'Europe/Paris'), count(*) FROM t WHERE n = 1 GROUP BY 1"))
        .isEqualTo("[[2025-10-26T00:00:00Z, 2]]");
  }

  @Test
  void havingFindsTheGapsAndOnlyThem() throws IOException {
    assertThat(
            run(
                """
                SELECT time_bucket_gapfill('1 hour', time), avg(power) FROM t
                WHERE time >= '2024-07-10 12:00Z' AND time < '2024-07-10 14:00Z' GROUP BY 1 HAVING avg(power) IS NULL\
                """))
        .isEqualTo("[[2024-07-10T13:00:00Z, null]]");
  }

  @Test
  void aStatedRangeOfGapFillingTakesNothingFromOutside() throws IOException {
    assertThat(
            run(
                """
                SELECT time_bucket_gapfill('1 hour', time, '2024-07-10 13:00Z', '2024-07-10 14:00Z'), locf(avg(power))
                FROM t GROUP BY 1\
                """))
        .isEqualTo("[[2024-07-10T13:00:00Z, null]]");
  }

  @Test
  void gapFillingTakesNamedArguments() throws IOException {
    assertThat(
            run(
                """
                SELECT time_bucket_gapfill('1 hour', time, start => '2024-07-10 11:00Z', finish => '2024-07-10 13:00Z'),
                       max(n) FROM t GROUP BY 1 ORDER BY 1\
                """))
        .isEqualTo("[[2024-07-10T11:00:00Z, null], [2024-07-10T12:00:00Z, 5]]");
  }

  @Test
  void aTtlKeepsItsDaysAndOldRowsAreTakenOnceItIsGone() throws IOException {
    run("INSERT INTO t VALUES (now() - INTERVAL '29 days', 't1', 1, 1)");
    run("ALTER TABLE t SET (ttl = '30 00:00:00')");
    assertThat(run("SELECT n FROM t")).isEqualTo("[[1]]");
    run("ALTER TABLE t SET (ttl = 'none')");
    http.store(database, "t,turbine=t1 n=2i 1673604000000000000");
    assertThat(run("SELECT n FROM t WHERE n < 5 ORDER BY n")).isEqualTo("[[1], [2]]");
  }

  @Test
  void dropNamesATableExactly() throws IOException {
    http.store(database, "CPU v=1 1");
    run("DROP TABLE IF EXISTS cpu");
    assertThat(run("SELECT count(*) FROM \"CPU\"")).isEqualTo("[[1]]");
  }

  private String run(String statement) throws IOException {
    return http.execute(database, statement).rows().toString();
  }
}
