package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrections and new constraints cover the rows that a shorter TTL hides and can give back. */
final class HiddenRowsTest extends SqlStage {
  private static final String SHORTEN = "ALTER TABLE t SET (ttl = '30 days')";
  private static final String RESTORE = "ALTER TABLE t SET (ttl = '1 year')";

  @BeforeEach
  void load() {
    run(tableWithTtl("1 year"), days(1, 100));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM t WHERE k = 'a'                                      | false | 0
          DELETE FROM t WHERE n > 10                                       | true  | 10
          DELETE FROM t WHERE k IN (SELECT k FROM t WHERE n = 1)           | true  | 0
          DELETE FROM t WHERE n NOT IN (SELECT n FROM t WHERE n <= 10)     | true  | 10
          DELETE FROM t WHERE time < (SELECT time FROM t WHERE n = 10)     | true  | 10
          DELETE FROM t WHERE k = (SELECT k FROM t WHERE n IN (3, 40))     | true  | 0
          DELETE FROM t USING t u WHERE u.k = t.k AND u.n = 10 AND t.n > u.n | false | 10
          DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM t u WHERE u.time = t.time AND u.n <= 10) | false | 10
          WITH w AS (SELECT * FROM t) UPDATE t SET n = n - (SELECT max(n) FROM w) WHERE k IN (SELECT k FROM w) | false | 100
          DELETE FROM t WHERE n > 10 RETURNING n                           | false | 10
          UPDATE t SET n = 0                                               | false | 100
          UPDATE t SET n = 0 WHERE n > 10                                  | true  | 100
          UPDATE t SET n = z FROM (VALUES ('a', 0)) c (k, z) WHERE c.k = t.k | true | 100
          BEGIN; ALTER TABLE t ADD m BIGINT; UPDATE t SET n = 50; UPDATE t SET n = n - 50; COMMIT | true | 100
          """)
  void aCorrectionReachesThem(String statement, boolean hasView, long left) {
    if (hasView) {
      run(viewWithTtl("none"));
    }
    run(SHORTEN, statement, RESTORE);
    String read = hasView ? "v" : "t";
    assertThat(count(read)).isEqualTo(left);
    assertThat(count(read + " WHERE n > 10")).isZero();
  }

  @Test
  void aSubqueryThatCannotSeeThemDoesNotJudgeThem() {
    run(SHORTEN);
    run("DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM t same WHERE same.time = t.time)");
    run("DELETE FROM t WHERE n NOT IN (SELECT n FROM t)");
    run(
        "WITH w AS (SELECT n FROM t) DELETE FROM t WHERE n > (SELECT max(n) FROM w) AND n > (SELECT min(n) FROM w)");
    run(RESTORE);
    assertThat(count("t")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " RETURNING n"})
  void visibleRowsAreJudgedByVisibleOnes(String returning) {
    run(SHORTEN, "UPDATE t SET n = (SELECT count(*) FROM t)" + returning, RESTORE);
    assertThat(rows("SELECT n, count(*) FROM t GROUP BY 1 ORDER BY 1"))
        .hasToString("[[30, 30], [100, 70]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE k IN (SELECT k FROM t WHERE n < 0)",
        "DELETE FROM t WHERE k IN (SELECT k FROM t WHERE n < 0) RETURNING n",
        "DELETE FROM t WHERE k >= (SELECT min(k) FROM t WHERE n < 0)",
        "DELETE FROM t USING t u WHERE u.k = t.k AND u.n < 0",
        "UPDATE t SET n = (SELECT min(n) FROM t) WHERE k IN (SELECT k FROM t WHERE n < 0)"
      })
  void aHiddenRowMakesNoSubqueryChooseOthers(String statement) {
    run(
        "UPDATE t SET n = -1 WHERE n = 40",
        "INSERT INTO t VALUES (now(), 'b', -1)",
        viewWithTtl("none"));
    run(SHORTEN, statement, RESTORE);
    assertThat(count("v WHERE n > 0")).isEqualTo(99);
    assertThat(count("t WHERE n > 0")).isEqualTo(99);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM t WHERE time = (SELECT time FROM t WHERE n IN (3, 40))             | 99
          DELETE FROM t WHERE time > (SELECT time FROM t WHERE n IN (3, 40))             | 98
          DELETE FROM t WHERE time > (SELECT time FROM t WHERE n IN (3, 40)) RETURNING n | 98
          DELETE FROM t WHERE n = (SELECT n FROM t u WHERE u.k = t.k AND n IN (3, 40))   | 99
          DELETE FROM t WHERE n < (SELECT max(30 / (40 - n)) FROM t)                     | 98
          """)
  void aHiddenRowFailsNoSubquery(String statement, long left) {
    run(SHORTEN, statement, RESTORE);
    assertThat(count("t")).isEqualTo(left);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = 0 / (%d - n)",
        "UPDATE t SET n = 0 / (%d - n) WHERE time > now() - INTERVAL '43170 minutes'",
        "UPDATE t SET n = 0 / (%d - n) RETURNING n",
        "DELETE FROM t WHERE 100 / (%d - n) <> 0 AND k IN (SELECT k FROM t)",
        "BEGIN; ALTER TABLE t ADD m INT; UPDATE t SET n = 0 / (%d - n); COMMIT"
      })
  void onlyAVisibleRowFailsAStatement(String statement) {
    run(SHORTEN);
    assertThat(errorOf(statement.formatted(3))).contains("division by zero");
    run(statement.formatted(40), RESTORE);
    assertThat(count("t WHERE n > 0")).isEqualTo(70);
  }

  @Test
  void norDoesTheTagOfAHiddenSeries() {
    run(
        tableWithTtl("1 year").replace("TABLE t", "TABLE u"),
        "INSERT INTO u VALUES (now() - INTERVAL '90 days', 'old', 0), (now(), '1', 5)",
        SHORTEN.replace("TABLE t", "TABLE u"));
    run("DELETE FROM u WHERE k::int = 1", RESTORE.replace("TABLE t", "TABLE u"));
    assertThat(rows("SELECT k FROM u")).hasToString("[[old]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE n IN (SELECT n FROM t WHERE n > 10)",
        "DELETE FROM t WHERE time IN (SELECT time FROM t WHERE n > 10)",
        "DELETE FROM t USING t u WHERE u.time = t.time AND u.n > 10",
        "WITH w AS (SELECT n FROM t) UPDATE t SET n = n - (SELECT max(n) FROM w) WHERE n IN (SELECT n FROM w)"
      })
  void aRowThatOnlyAHiddenPartnerChoosesIsSpared(String statement) {
    run(SHORTEN, statement);
    assertThat(count("t WHERE n > 10")).isZero();
    run(RESTORE);
    assertThat(count("t WHERE n > 10")).isEqualTo(70);
  }

  @Test
  void aHiddenRowGetsItsValueFromAHiddenPartner() {
    run("ALTER TABLE t ALTER n SET NOT NULL", SHORTEN);
    run("UPDATE t SET n = (SELECT -n FROM t u WHERE u.time = t.time)", RESTORE);
    assertThat(count("t WHERE n < 0")).isEqualTo(100);
  }

  @Test
  void aRowThatHasExpiredFailsNoUpdateAfterARestart() {

    run(
        tableWithTtl("1 day").replace("TABLE t", "TABLE u"),
        "INSERT INTO u VALUES (now() - INTERVAL '86395 seconds', 'a', 0), (now(), 'a', 5)",
        "UPDATE u SET n = n");
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(10));
    run("UPDATE u SET n = 100 / n");
    assertThat(rows("SELECT n FROM u")).hasToString("[[20]]");
  }

  @Test
  void aCorrectionDoesNotShowThem() {
    run(SHORTEN);
    assertThat(rows("UPDATE t SET n = 0 RETURNING n")).hasSize(30);
    run(
        "BEGIN; ALTER TABLE t ADD m BIGINT; UPDATE t SET n = 1; CREATE TABLE seen AS SELECT n FROM t; COMMIT");
    assertThat(count("seen")).isEqualTo(30);
  }

  @Test
  void notNullChecksThem() {
    run("ALTER TABLE t ADD m BIGINT", "UPDATE t SET m = 1 WHERE n <= 50", SHORTEN);
    assertThat(errorOf("ALTER TABLE t ALTER m SET NOT NULL")).contains("contains null values");
  }
}
