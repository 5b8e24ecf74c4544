package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correction whose readings differ still changes all rows that match, and no others. */
final class SecondReadingTest extends SqlStage {
  @BeforeEach
  void createTables() {
    run(
        "CREATE TABLE farms (name TEXT PRIMARY KEY, mw BIGINT)",
        "CREATE TABLE t (time TIMESTAMPTZ, farm TEXT, kw BIGINT, mark BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 12)",
        "INSERT INTO farms SELECT 'f' || g, 1 FROM generate_series(0, 39) g",
        "INSERT INTO t SELECT to_timestamp(0), name, 1, 0 FROM farms");
  }

  @Test
  void aRowWhoseTestedFieldKeepsChangingIsUpdated() {
    beside(
        "UPDATE t SET mark = 1 FROM farms WHERE name = farm AND kw > 0",
        turn -> "t,farm=f0 kw=" + turn + "i 0");
    assertThat(count("t WHERE mark = 1")).isEqualTo(40);
  }

  @Test
  void eachSeriesHasOneLatestRow() {
    beside(
        "UPDATE t SET mark = 1 FROM (SELECT farm, max(time) AS latest FROM t GROUP BY 1) l WHERE l.farm = t.farm AND latest = time",
        turn -> "t,farm=f" + turn % 40 + " kw=1i " + turn);
    assertThat(rows("SELECT count(*), count(DISTINCT farm) FROM t WHERE mark = 1"))
        .hasToString("[[40, 40]]");
  }

  @Test
  void aBatchWithoutAnOrderIsWhole() {
    for (int mark = 1; mark <= 30; mark++) {
      run(
          "UPDATE t SET mark = %d FROM (SELECT farm FROM t LIMIT 5) batch WHERE batch.farm = t.farm"
              .formatted(mark));
      assertThat(count("t WHERE mark = " + mark)).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"USING (%s) batch WHERE batch.id = jobs.id", "WHERE id IN (%s)"})
  void everyReadingTakesTheSameBatch(String clause) {
    run(
        "CREATE TABLE jobs (id BIGINT PRIMARY KEY) WITH (regions = 12)",
        "INSERT INTO jobs SELECT generate_series(101, 580)");
    run("DELETE FROM jobs " + clause.formatted("SELECT id FROM jobs LIMIT 30"));
    assertThat(rows("SELECT count(*), min(id) FROM jobs")).hasToString("[[450, 131]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mark = (SELECT mw FROM farms WHERE name = farm LIMIT 1)",
        "mark = (SELECT mw FROM farms WHERE name >= farm LIMIT 1)",
        "mark = 1 WHERE EXISTS (SELECT 1 FROM farms WHERE name = farm LIMIT 1)",
        "mark = 1 WHERE EXISTS (SELECT * FROM farms WHERE mw <= kw LIMIT 1)",
        "mark = 1 WHERE kw IN (SELECT mw FROM farms WHERE name <> farm LIMIT 2)",
        "mark = mw FROM (SELECT * FROM farms OFFSET 0) f WHERE name = farm"
      })
  void aLimitMayStandInAnySubquery(String rest) {
    run("UPDATE t SET " + rest);
    assertThat(count("t WHERE mark = 1")).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kw > 1 AND farm NOT IN (SELECT name FROM farms)",
        "kw > (SELECT max(mw) FROM farms)"
      })
  void aRowIsJudgedAsItWasStaged(String condition) {
    stage.hold("plan", true);
    stage.hold("commit", true);
    var delete = client.sql(DATABASE, "DELETE FROM t WHERE " + condition);
    stage.world.runFor(Duration.ofMillis(300));
    run(
        "INSERT INTO farms VALUES ('new', 5)",
        "INSERT INTO t VALUES (to_timestamp(0), 'new', 5, 7)");
    stage.hold("plan", false);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(stage.isAt("correct_rows", "commit")).isTrue();
    run("INSERT INTO t (time, farm, kw) VALUES (to_timestamp(0), 'new', 0)");
    stage.hold("commit", false);
    assertThat(stage.await(delete).error()).isEmpty();
    assertThat(count("t WHERE mark = 7")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t", "UPDATE t SET mark = 1"})
  void aListedRowThatIsWrittenAfterItsFarmIsKept(String change) {
    run("INSERT INTO t VALUES (to_timestamp(0), 'new', 1, 0)");
    stage.hold("plan", true);
    var answer =
        client.sql(DATABASE, change + " WHERE NOT EXISTS (SELECT 1 FROM farms WHERE name = farm)");
    stage.world.runFor(Duration.ofMillis(300));
    run(
        "INSERT INTO farms VALUES ('new', 5)",
        "INSERT INTO t VALUES (to_timestamp(0), 'new', 800, 0)");
    stage.hold("plan", false);
    assertThat(stage.await(answer).error()).isEmpty();
    assertThat(count("t WHERE kw = 800 AND mark = 0")).isOne();
  }

  @Test
  void theLastCheckOfAQuietTableNeedsNoReading() {
    run("INSERT INTO t SELECT to_timestamp(g), 'f0', 1, 0 FROM generate_series(1, 110000) g");
    var answer = client.sql(DATABASE, "UPDATE t SET mark = (SELECT max(mw) FROM farms)");
    // Each reading finds another maximum, so only a check that needs none can pass.
    for (int turn = 2; turn <= 5000 && !answer.isDone(); turn++) {
      var _ = client.sql(DATABASE, "INSERT INTO farms VALUES ('f0', " + turn + ")");
      stage.world.runFor(Duration.ofMillis(1));
    }
    assertThat(answer).isCompletedWithValueMatching(TextClient.Answer::succeeded);
    assertThat(count("t WHERE mark = 0")).isZero();
  }

  @Test
  void hiddenRowsAreNotReturnedBesideACollector() {
    run(
        tableWithTtl("30 days").replace("TABLE t", "TABLE old"),
        days(1, 20).replace("INTO t", "INTO old"),
        "ALTER TABLE old SET (ttl = '10 days')");
    var answer =
        beside(
            "UPDATE old SET n = -1 FROM farms WHERE name = 'f0' RETURNING time",
            turn -> "old,k=k" + turn + " n=0i");
    assertThat((long) answer.rows().size())
        .isEqualTo(count("old WHERE n = -1"))
        .isGreaterThanOrEqualTo(10);
  }

  @Test
  void aLargeUpdateEndsWhileItsExceptionsGainNamesThatNoRowHas() {
    run("INSERT INTO t SELECT to_timestamp(g), 'gone', 1, 0 FROM generate_series(1, 110000) g");
    var answer =
        client.sql(DATABASE, "UPDATE t SET mark = 1 WHERE farm NOT IN (SELECT name FROM farms)");
    for (int turn = 0; turn < 500 && !answer.isDone(); turn++) {
      run(
          "INSERT INTO farms VALUES ('new" + turn + "', 1)",
          "INSERT INTO t VALUES (now(), 'f0', 1, 0)");
    }
    assertThat(answer).isCompletedWithValueMatching(TextClient.Answer::succeeded);
    assertThat(count("t WHERE mark = 1")).isEqualTo(110000);
  }

  /** Runs a statement while a collector writes a line each millisecond, for at most a second. */
  private TextClient.Answer beside(String statement, IntFunction<String> line) {
    var answer = client.sql(DATABASE, statement);
    for (int turn = 1; turn <= 1000 && !answer.isDone(); turn++) {
      var _ = client.write(DATABASE, line.apply(turn));
      stage.world.runFor(Duration.ofMillis(1));
    }
    assertThat(stage.await(answer).error()).isEmpty();
    return answer.join();
  }
}
