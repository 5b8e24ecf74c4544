package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A materialized view counts every row that its table took, whatever became of the TTLs. */
final class RollupHistoryTest extends SqlStage {
  private static final String NO_WINDOW = "ALTER DATABASE south SET (undrop_window = 'none')";
  private static final String SHORTEN = "ALTER TABLE t SET (ttl = '30 days')";

  @Test
  void aDeleteThatSparesBucketsStillReachesHiddenRows() {
    run(tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    run(
        "CREATE TABLE known (time TIMESTAMPTZ, k TEXT, PRIMARY KEY (k, time)) WITH (ttl = '9 years')");
    run("INSERT INTO known VALUES (now(), 'other')");
    run("DELETE FROM t WHERE k NOT IN (SELECT k FROM known)", "ALTER TABLE t SET (ttl = '1 year')");
    assertThat(count("t")).isZero();
    assertThat(count("v")).isZero();
  }

  @Test
  void aSubqueryThatMissesExpiredRowsErasesNoBucket() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"));
    run("CREATE TABLE calendar AS SELECT time::date AS day FROM t", SHORTEN);
    String good = "SELECT time::date AS day FROM t";
    for (String lacking :
        List.of(
            "SELECT day FROM calendar EXCEPT " + good,
            "SELECT c.day FROM calendar c LEFT JOIN ("
                + good
                + ") g ON g.day = c.day WHERE g.day IS NULL",
            "SELECT c.day FROM ("
                + good
                + ") g FULL JOIN calendar c ON g.day = c.day WHERE g.day IS NULL",
            "SELECT day FROM (SELECT day FROM calendar UNION ALL "
                + good
                + ") u GROUP BY 1 HAVING count(*) = 1",
            "SELECT CASE WHEN day IN (" + good + ") THEN NULL ELSE day END FROM calendar",
            "SELECT day FROM calendar, (SELECT min(time)::date AS first FROM t) m WHERE day < first",
            "SELECT day FROM calendar c WHERE (SELECT count(*) FROM t WHERE time::date = c.day) = 0")) {
      run("DELETE FROM t WHERE time::date IN (" + lacking + ")");
      assertThat(count("v")).as(lacking).isEqualTo(100);
    }
    run("DELETE FROM t WHERE time < ANY (SELECT min(time) FROM t)");
    assertThat(count("v")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time < (SELECT min(time) FROM recent)",
        "date_trunc('day', time) NOT IN (SELECT time FROM recent)",
        "time < now() - INTERVAL '50 days' AND (SELECT count(*) FROM t WHERE n > 50) = 0",
        "time < now() - INTERVAL '50 days' AND 0 IN (SELECT count(*) FROM t WHERE n > 50)",
        "time < now() - INTERVAL '50 days' AND (SELECT max(n) IS NULL FROM t WHERE n > 50)",
        "time < now() - INTERVAL '50 days' AND EXISTS (SELECT 1 FROM t WHERE n > 50 HAVING count(*) = 0)",
        "time::date IN (SELECT day FROM calendar c WHERE 0 IN (SELECT count(*) FROM t WHERE time::date = c.day))",
        "time < now() - INTERVAL '50 days' AND (SELECT max(n) FROM t) = (SELECT count(*) - 70 FROM calendar)",
        "time < now() - INTERVAL '50 days' AND (SELECT max(n) FROM t) IN (SELECT count(*) - 70 FROM calendar)",
        "time < now() - INTERVAL '50 days' AND (k, 30) IN (SELECT k, count(*) FROM t GROUP BY k)",
        "time::date IN (SELECT day FROM calendar ORDER BY day IN (SELECT time::date FROM t) LIMIT 1)",
        "time::date IN (SELECT day FROM calendar, t GROUP BY day HAVING NOT bool_or(time::date = day))"
      })
  void neitherDoesOneOfAViewOrASummary(String condition) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"));
    run(
        "CREATE MATERIALIZED VIEW recent WITH (ttl = '40 days') AS"
            + " SELECT date_trunc('day', time) AS time, k, max(n) FROM t GROUP BY 1, 2");
    run("CREATE TABLE calendar AS SELECT time::date AS day FROM t", SHORTEN);
    run("DELETE FROM t WHERE " + condition);
    assertThat(count("v")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "= (SELECT k FROM t WHERE n = 1)",
        "= (SELECT k FROM t ORDER BY n LIMIT 1)",
        "IN (SELECT k FROM t UNION SELECT 'other')"
      })
  void oneThatNamesASeriesErasesItsBuckets(String named) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    run("DELETE FROM t WHERE k " + named);
    assertThat(count("v")).isZero();
  }

  @Test
  void undoingAReloadBringsTheBucketsBack() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    awaitUpkeep();
    run("ALTER DATABASE south SET (undrop_window = '1 hour')");
    run("TRUNCATE t; " + days(1, 1), "DELETE FROM t WHERE time > '2000-01-01'", "UNDROP TABLE t");
    assertThat(count("v")).isEqualTo(100);
    awaitUpkeep();
    assertThat(count("v")).isEqualTo(100);
  }

  @Test
  void undoingAReloadKeepsTheRowsThatAShorterTtlHides() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN);
    run("TRUNCATE t; " + days(1, 1), "DELETE FROM t WHERE time > '2000-01-01'", "UNDROP TABLE t");
    run("ALTER TABLE t SET (ttl = '1 year')");
    assertThat(count("t")).isEqualTo(100);
  }

  @Test
  void aMigrationCanLoadHistoryAndThenShortenTheTtl() {
    run(NO_WINDOW);
    run(
        String.join(
            "; ", tableWithTtl("none"), days(2, 100), viewWithTtl("none"), SHORTEN, days(1, 1)));
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(30);
    assertThat(count("v")).isEqualTo(100);
  }

  @Test
  void historyThatIsReloadedUnderALongerTtlIsCounted() {
    run(tableWithTtl("30 days"), viewWithTtl("none"), "ALTER TABLE t SET (ttl = '1 year')");
    run("TRUNCATE t; " + days(1, 100), days(101, 110));
    assertThat(count("v")).isEqualTo(110);
  }
}
