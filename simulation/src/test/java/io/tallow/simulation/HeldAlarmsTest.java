package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An alarm ends when data refutes it, and is held if its rows have only aged out (S31). */
class HeldAlarmsTest extends AlertStage {
  private static final String WINDOW = "time > now() - INTERVAL '5 minutes'";
  private static final String EARLY =
      "time >= now() - INTERVAL '20 s' AND time < now() - INTERVAL '2 s'";
  private static final String BRIEF = HOT.replace("5 minutes", "15 seconds");

  @Test
  void anAlarmWhoseRowsAgeOutIsHeldForFiveMinutes() {
    fire(BRIEF);
    pass(HOLD_SECONDS + 5);
    assertThat(resolved).isEmpty();
    assertThat(rows("SELECT state, error FROM system.alerts").toString())
        .isEqualTo("[[firing, null]]");
    pass(15);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time > now() - INTERVAL '15 seconds'",
        "time BETWEEN now() - INTERVAL '15 seconds' AND now()",
        "NOT time > now() AND time > now() - INTERVAL '15 seconds'",
        "farm = 'z' OR time BETWEEN now() - INTERVAL '15 seconds' AND now()",
        "now() > time AND time > now() - INTERVAL '15 seconds'",
        "time BETWEEN now() - INTERVAL '15 seconds' AND now() - INTERVAL '1 second'"
      })
  void aCoolRowEndsAnAlarmAtOnceWhereverTheWindowEnds(String window) {
    run("ALTER TABLE t SET (ttl = '30 days')");
    fire(HOT.replace(WINDOW, window));
    oil("b", 90);
    pass(3);
    oil("a", 10);
    pass(3);
    assertThat(manager.firing("hot", "farm")).containsExactly("b");
    pass(60);
    assertThat(manager.firing("hot", "farm")).as("held").containsExactly("b");
    oil("b", 10);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT farm FROM assets EXCEPT SELECT farm FROM t WHERE %s",
        "SELECT a.farm FROM assets a LEFT JOIN t ON t.farm = a.farm AND %s WHERE oil IS NULL",
        "SELECT farm FROM assets a WHERE NOT EXISTS (SELECT 1 FROM t WHERE farm = a.farm AND %s)"
      })
  void aSilentTurbinesAlarmEndsWithItsFirstRow(String query) {
    run(
        "CREATE TABLE assets (farm TEXT PRIMARY KEY)",
        "INSERT INTO assets VALUES ('a')",
        "CREATE ALERT hot EVERY '1 second' AS "
            + query.formatted("time BETWEEN now() - INTERVAL '15 seconds' AND now()"));
    pass(3);
    assertThat(manager.firing("hot")).hasSize(1);
    oil("a", 10);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aCoolRowEndsAnAlarmWhoseWindowIsAFilter() {
    fire(
        "SELECT farm FROM t GROUP BY 1 HAVING last(oil, time)"
            + " FILTER (WHERE time BETWEEN now() - INTERVAL '15 seconds' AND now()) > 80");
    oil("a", 10);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "now() - time BETWEEN INTERVAL '0 seconds' AND INTERVAL '5 minutes'",
        WINDOW + " AND time <= (SELECT now())",
        WINDOW + " AND time <= (SELECT now() - seconds * INTERVAL '1 second' FROM lag)",
        "time BETWEEN (SELECT now() - seconds * INTERVAL '5 minutes' FROM lag)"
            + " AND now() - INTERVAL '1 second'",
        WINDOW + " AND time AT TIME ZONE 'Asia/Tokyo' <= now() AT TIME ZONE 'Asia/Tokyo'",
        WINDOW + " AND time::timestamp <= localtimestamp",
        WINDOW + " AND NOT extract(epoch FROM time) > extract(epoch FROM now())",
        WINDOW + " AND date_trunc('second', time) < date_trunc('second', now())",
        "abs(extract(epoch FROM now() - time) - 150) <= 150"
      })
  void aCoolRowEndsAnAlarmHoweverTheEndIsWritten(String window) {
    run("CREATE TABLE lag (seconds BIGINT PRIMARY KEY)", "INSERT INTO lag VALUES (1)");
    fire(HOT.replace(WINDOW, window));
    oil("b", 90);
    pass(4);
    oil("a", 10);
    pass(4);
    assertThat(manager.firing("hot", "farm")).containsExactly("b");
    pass(330);
    assertThat(manager.firing("hot", "farm")).as("held").containsExactly("b");
    oil("b", 10);
    pass(4);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        WINDOW + " AND time <= now() - INTERVAL '2 minutes'",
        "now() - time BETWEEN INTERVAL '2 minutes' AND INTERVAL '5 minutes'"
      })
  void aCoolRowEndsAnAlarmWhenItEntersAWindowThatEndsEarly(String window) {
    run(
        "INSERT INTO t VALUES ('a', now() - INTERVAL '3 minutes', 90),"
            + " ('a', now() - INTERVAL '100 seconds', 10)",
        "CREATE ALERT hot EVERY '1 second' AS " + HOT.replace(WINDOW, window));
    pass(15);
    assertThat(manager.firing("hot")).hasSize(1);
    pass(10);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT farm FROM t WHERE %s GROUP BY 1 HAVING time_weighted_avg(oil, time) > 80",
        "SELECT farm FROM t WHERE %s GROUP BY 1"
            + " HAVING duration_where(oil < 80, time) < INTERVAL '1 second'",
        "SELECT farm FROM (SELECT farm, time_bucket_gapfill('1 s', time) AS time,"
            + " locf(avg(oil)) AS oil FROM t WHERE %s GROUP BY 1, 2) s"
            + " GROUP BY 1 HAVING last(oil, time) > 80"
      })
  void coolRowsEndAnAlarmThatTakesItsRangeFromTheWindow(String query) {
    run("INSERT INTO t SELECT 'a', now() - n * INTERVAL '1 s', 90 FROM generate_series(1, 30) n");
    fire(query.formatted("time >= now() - INTERVAL '20 s' AND time <= now() + INTERVAL '1 min'"));
    for (int second = 0; second < 10; second++) {
      oil("a", 10);
      pass(1);
    }
    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time_weighted_avg(oil, time) > 80",
        "time_weighted_avg(oil, time, 'locf') > 80 AND count(*) > 0",
        "duration_where(oil < 80, time) < INTERVAL '1 second'"
      })
  void coolRowsEndATimeWeightedAlarmThatEndsEarly(String test) {
    coolRowsEndAnEarlyWindow("t", test);
  }

  @Test
  @ExpectedToFail(
      value = "the gateway's search for the next sample looks like a read of later rows",
      withExceptions = AssertionError.class)
  void coolRowsEndAnAlarmThatWeighsASubqueryAndEndsEarly() {
    coolRowsEndAnEarlyWindow(
        "(SELECT farm, time, avg(oil) AS oil FROM t GROUP BY 1, 2) s",
        "time_weighted_avg(oil, time) > 80");
  }

  @Test
  @ExpectedToFail(
      value = "the gateway's search for the next sample looks like a read of later rows",
      withExceptions = AssertionError.class)
  void coolRowsEndAnAlarmThatWeighsAJoinAndEndsEarly() {
    run("CREATE TABLE u (farm TEXT, time TIMESTAMPTZ, top BIGINT, PRIMARY KEY (farm, time))");
    coolRowsEndAnEarlyWindow(
        "t LEFT JOIN u USING (farm, time)", "time_weighted_avg(oil, time) > 80");
  }

  @Test
  @ExpectedToFail(
      value = "a window with buckets keeps its end, or time alone would add empty ones",
      withExceptions = AssertionError.class)
  void coolRowsEndAnAlarmThatWeighsBucketsAndEndsEarly() {
    coolRowsEnd(
        """
        SELECT farm FROM (
          SELECT farm, time_bucket('5 s', time) AS bucket, time_weighted_avg(oil, time) AS oil
          FROM t WHERE %s GROUP BY 1, 2) s
        GROUP BY 1 HAVING min(oil) > 80
        """
            .formatted(EARLY));
  }

  private void coolRowsEndAnEarlyWindow(String source, String test) {
    coolRowsEnd("SELECT farm FROM %s WHERE %s GROUP BY 1 HAVING %s".formatted(source, EARLY, test));
  }

  private void coolRowsEnd(String query) {
    run("INSERT INTO t SELECT 'a', now() - n * INTERVAL '1 s', 90 FROM generate_series(1, 30) n");
    fire(query);
    for (int second = 0; second < 12; second++) {
      oil("a", 10);
      pass(1);
    }
    assertThat(manager.firing("hot")).isEmpty();
  }

  /** The owners weigh the first of these, and the gateway the others. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "t WHERE %s GROUP BY 1",
        "t WHERE %s GROUP BY 1, oil",
        "(SELECT farm, time, max(oil) AS oil FROM t WHERE %s GROUP BY 1, 2) s GROUP BY 1"
      })
  void aCarriedValueDoesNotEndAnAlarmWhoseRowsAreWithheld(String rows) {
    run("INSERT INTO t SELECT 'a', now() - n * INTERVAL '1 s', 90 FROM generate_series(1, 40) n");
    fire(
        """
        SELECT farm FROM %s HAVING avg(oil) > 80
          AND duration_where(oil > 80, time) BETWEEN INTERVAL '5 s' AND INTERVAL '14 s'
        """
            .formatted(
                rows.formatted(
                    "time >= now() - INTERVAL '20 s' AND time < now() - INTERVAL '8 s'")));
    for (int second = 0; second < 60; second++) {
      oil("b", 10);
      pass(1);
    }
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
  }

  /** Each total is that of the whole window to the nanosecond, and the next row lies far ahead. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "time >= # - INTERVAL '12 s' AND time < #",
        "time BETWEEN # - INTERVAL '12 s' AND #",
        "time > # - INTERVAL '12 s' AND # > time",
        "time >= # - INTERVAL '12 s' AND time + INTERVAL '1 h' < # + INTERVAL '1 h'"
      })
  void aTotalStaysAsItWasUntilARowEntersItsWindow(String window) {
    run("INSERT INTO t SELECT 'a', now() - n * INTERVAL '1 s', 64 FROM generate_series(90, 140) n");
    oil("a", 64);
    run(
        """
        CREATE ALERT hot EVERY '1 second' AS SELECT farm FROM t WHERE %s GROUP BY 1
        HAVING count(*) > 0 AND integral(oil, time) = 768
          AND integral(oil, time, INTERVAL '1 s', 'locf') = 768
        """
            .formatted(window.replace("#", "(now() - INTERVAL '90 s')")));
    pass(3);
    assertThat(manager.firing("hot")).hasSize(1);
    pass(60);
    assertThat(resolved).isEmpty();
  }

  @Test
  void aTimeWeightedBaselineKeepsItsEnd() {
    run("INSERT INTO t VALUES ('a', now() - INTERVAL '30 s', 50)");
    fire(
        """
        SELECT farm FROM (SELECT farm, last(oil, time) AS oil FROM t GROUP BY 1) p JOIN (
          SELECT farm, time_weighted_avg(oil, time, 'locf') AS usual FROM t
          WHERE time >= now() - INTERVAL '20 s' AND time < now() - INTERVAL '10 s' GROUP BY 1) b
        USING (farm) WHERE oil > 20 + usual
        """);
    pass(60);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
  }

  /** The hot row ages into the earlier window, and no new row comes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "time <= now() - INTERVAL '2 minutes'",
        "now() - time >= INTERVAL '2 minutes'",
        "time <= (SELECT now() - INTERVAL '2 minutes')"
      })
  void aWindowThatIsComparedWithTheLatestRowKeepsItsEnd(String end) {
    run(
        "INSERT INTO t VALUES ('a', now() - INTERVAL '3 minutes', 60),"
            + " ('a', now() - INTERVAL '110 seconds', 95)",
        "CREATE ALERT hot EVERY '1 second' AS SELECT farm FROM t GROUP BY 1 HAVING"
            + " last(oil, time) - last(oil, time) FILTER (WHERE %s) > 10".formatted(end));
    pass(30);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
    oil("a", 60);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  /** The hot row ages into the baseline, and the present value has no end that says so. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "last(oil, time) > 20 + max(oil) FILTER (WHERE time < now() - INTERVAL '10 seconds')",
        "last(oil, time) > 20 + max(oil) FILTER (WHERE now() - time > INTERVAL '10 seconds')",
        "max(CASE WHEN time > now() - INTERVAL '10 seconds' THEN oil END)"
            + " > 20 + max(oil) FILTER (WHERE now() - time >= INTERVAL '10 seconds')"
      })
  void aRecentBaselineKeepsItsEnd(String jump) {
    run("INSERT INTO t VALUES ('a', now() - INTERVAL '3 minutes', 50)");
    fire("SELECT farm FROM t WHERE " + WINDOW + " GROUP BY 1 HAVING " + jump);
    pass(30);
    assertThat(resolved).isEmpty();
    oil("a", 50);
    pass(3);
    assertThat(manager.firing("hot")).hasSize(jump.startsWith("last") ? 0 : 1);
  }

  /** The present side ends at {@code now()}, but not by a test that a second look moves. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT *, now() AS time FROM BASE) b ASOF JOIN t USING (farm, time)",
        "(SELECT farm, time, max(oil) AS oil FROM t GROUP BY 1, 2 HAVING time <= now()) p"
            + " JOIN BASE USING (farm)",
        "(SELECT farm, time_bucket_gapfill('1 s', time, now() - INTERVAL '1 minute', now()),"
            + " locf(max(oil)) AS oil FROM t GROUP BY 1, 2) p JOIN BASE USING (farm)"
      })
  void aBaselineKeepsItsEndBesideAnotherThatStays(String from) {
    String base =
        "(SELECT farm, max(oil) AS usual FROM t WHERE time < now() - INTERVAL '10 seconds'"
            + " GROUP BY 1) base";
    run("INSERT INTO t VALUES ('a', now() - INTERVAL '3 minutes', 50)");
    fire("SELECT DISTINCT farm FROM " + from.replace("BASE", base) + " WHERE oil > 20 + usual");
    pass(60);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 120})
  void aBaselineForATableWithoutATimeKeepsItsEnd(int seconds) {
    run(
        "CREATE TABLE state (farm TEXT PRIMARY KEY, oil BIGINT)",
        "INSERT INTO state VALUES ('a', 95)",
        "INSERT INTO t VALUES ('a', now() - INTERVAL '3 minutes', 50),"
            + " ('a', now() - INTERVAL '%d seconds', 95)".formatted(seconds - 5),
        """
        CREATE ALERT hot EVERY '1 second' AS SELECT farm FROM state s JOIN t USING (farm)
        WHERE time <= now() - INTERVAL '%d seconds' GROUP BY 1, s.oil HAVING s.oil > 20 + max(t.oil)
        """
            .formatted(seconds));
    pass(30);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
  }

  @Test
  void aCoolRowEndsAnAlarmThatEndsEarlyAndReadsATableWithoutATime() {
    run("CREATE TABLE lag (seconds BIGINT PRIMARY KEY)", "INSERT INTO lag VALUES (1)");
    fire(HOT.replace(WINDOW, "time <= (SELECT now() - seconds * INTERVAL '1 second' FROM lag)"));
    oil("a", 10);
    pass(30);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aTableThatGivesTheEndAndThePresentValueKeepsThatEnd() {
    run(
        "CREATE TABLE state (farm TEXT PRIMARY KEY, oil BIGINT, lag BIGINT)",
        "INSERT INTO state VALUES ('a', 95, 5)",
        "INSERT INTO t VALUES ('a', now() - INTERVAL '3 minutes', 50), ('a', now(), 95)",
        """
        CREATE ALERT hot EVERY '1 second' AS SELECT farm FROM state s JOIN t USING (farm)
        WHERE time <= (SELECT now() - max(lag) * INTERVAL '1 second' FROM state)
        GROUP BY 1, s.oil HAVING s.oil > 20 + max(t.oil)
        """);
    pass(30);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
  }

  /** The table has a turbine's present oil, and its hot row ages into the baseline. */
  @Test
  void aRiseOverABaselineIsHeld() {
    assertThat(firesOnceTheLaterRowCounts()).isTrue();
  }

  /** The table has a turbine's usual power, and a row says that it has recovered. */
  @Test
  @ExpectedToFail("the query and the rows are those of a rise over a baseline")
  void aRecoveryFromUnderALimitEndsItsAlarm() {
    assertThat(firesOnceTheLaterRowCounts()).isFalse();
  }

  private boolean firesOnceTheLaterRowCounts() {
    run(
        "CREATE TABLE other (farm TEXT PRIMARY KEY, level BIGINT)",
        "INSERT INTO other VALUES ('a', 95)",
        "INSERT INTO t VALUES ('a', now() - INTERVAL '3 minutes', 50), ('a', now(), 95)",
        """
        CREATE ALERT hot EVERY '1 second' AS SELECT farm FROM other JOIN t USING (farm)
        WHERE time <= now() - INTERVAL '5 seconds' GROUP BY 1, level
        HAVING last(oil, time) < level - 20
        """);
    pass(30);
    return !manager.firing("hot").isEmpty();
  }

  /** The times that are tried miss last year's day, so the test looks like one window. */
  @Test
  void aSecondLookLeavesOutNoRowThatPassed() {
    run("INSERT INTO t VALUES ('a', now() - INTERVAL '1 year', 50)");
    fire(
        """
        SELECT farm FROM t WHERE to_char(time, 'MM-DD HH24') = to_char(now(), 'MM-DD HH24') GROUP BY 1
        HAVING max(CASE WHEN time > now() - INTERVAL '10 seconds' THEN oil END) > 20 + min(oil)
        """);
    pass(30);
    assertThat(resolved).isEmpty();
  }

  /** No row that the test leaves out may refute an alarm. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "time <= (SELECT min(time) FROM t)",
        "extract(epoch FROM time)::bigint % 60 = (SELECT second FROM chosen)"
      })
  void aTestOfTheTimeThatIsNoWindowStaysAsItIs(String test) {
    oil("a", 90);
    run(
        "CREATE TABLE chosen (second BIGINT PRIMARY KEY)",
        "INSERT INTO chosen SELECT extract(epoch FROM time)::bigint % 60 FROM t",
        "CREATE ALERT hot EVERY '1 second' AS " + BRIEF.replace("GROUP", "AND " + test + " GROUP"));
    pass(4);
    oil("a", 10);
    pass(40);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {" AND time <= now()", ""})
  void aWindowThatIsComparedWithALaterOneKeepsItsEnd(String end) {
    run(
        "INSERT INTO t VALUES ('a', now() - INTERVAL '62 seconds', 60),"
            + " ('a', now() - INTERVAL '50 seconds', 95)",
        """
        CREATE ALERT hot EVERY '1 second' AS SELECT farm FROM
        (SELECT farm, last(oil, time) AS oil FROM t
         WHERE time > now() - INTERVAL '2 minutes' AND time <= now() - INTERVAL '1 minute' GROUP BY 1) a
        JOIN (SELECT farm, last(oil, time) AS oil FROM t
         WHERE time > now() - INTERVAL '1 minute'%s GROUP BY 1) b
        USING (farm) WHERE b.oil - a.oil > 10
        """
            .formatted(end));
    pass(30);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("hot")).hasSize(1);
    oil("a", 60);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aSwapHoldsAnAlarmThroughARestart() {
    fire();
    run(
        "CREATE TABLE fresh (farm TEXT, time TIMESTAMPTZ, oil BIGINT, PRIMARY KEY (farm, time))",
        "ALTER TABLE t RENAME TO old; ALTER TABLE fresh RENAME TO t");
    pass(4);
    gateways().forEach(Machine::kill);
    gateways().forEach(stage.cluster::bootIfDown);
    pass(100);
    assertThat(resolved).isEmpty();
    pass(HOLD_SECONDS);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void coolRowsClearAPendingAlarmThoughARunHasJustFailed() {
    oil("b", 0);
    run(
        "CREATE ALERT hot EVERY '1 second' FOR '10 seconds' AS "
            + HOT.replace("> 80", "> 80 + 1 / last(oil, time)"));
    pass(2);
    assertThat(manager.firing(FAILING)).isNotEmpty();
    oil("b", 10);
    pass(5);
    oil("a", 90);
    pass(3);
    oil("a", 10);
    pass(9);
    oil("a", 90);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
    pass(10);
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
  }

  @Test
  void aSecondLookLeavesTheWindowOfLaterRunsAsItIs() {
    String query = HOT.replace(WINDOW, "time BETWEEN now() - INTERVAL '15 seconds' AND now()");
    fire(query);
    pass(60);
    run("INSERT INTO t VALUES ('ahead', now() + INTERVAL '10 seconds', 99)");
    pass(3);
    assertThat(rows(query)).isEmpty();
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
  }

  @Test
  void aTtlAsShortAsTheWindowRefutesNothing() {
    run("ALTER TABLE t SET (ttl = '1 minute')");
    fire(HOT.replace("5 minutes", "1 minute"));
    run("CREATE ALERT whole EVERY '1 second' AS " + WITHOUT_WINDOW);
    pass(HOLD_SECONDS);
    assertThat(count("t")).isZero();
    assertThat(resolved).isEmpty();
    assertThat(manager.firing("whole")).hasSize(1);
    pass(70);
    assertThat(rows("SELECT * FROM system.alerts")).isEmpty();
  }

  @Test
  void aStepOfEveryClockResolvesNothing() {
    fire();
    stage.cluster.machines().forEach(each -> each.shiftWallClock(Duration.ofMinutes(10)));
    pass(60);
    assertThat(rows(HOT)).isEmpty();
    assertThat(resolved).isEmpty();
  }

  @Test
  void aSwapForAnEmptyTableResolvesNothingBeforeTheCopy() {
    fire();
    run(
        "CREATE TABLE fresh (farm TEXT, time TIMESTAMPTZ, oil BIGINT, PRIMARY KEY (farm, time))",
        "ALTER TABLE t RENAME TO old; ALTER TABLE fresh RENAME TO t");
    pass(60);
    run("INSERT INTO t SELECT * FROM old");
    pass(3);
    assertThat(resolved).isEmpty();
    oil("a", 10);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void newGatewaysEndOnlyTheAlarmsThatDataRefutes() {
    fire(BRIEF);
    oil("b", 90);
    pass(2);
    gateways().forEach(Machine::kill);
    pass(60);
    gateways().forEach(stage.cluster::bootIfDown);
    oil("b", 10);
    pass(40);
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
  }

  @Test
  void aTruncationRefutes() {
    fire();
    run("TRUNCATE t");
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void separateSpikesDoNotAddUpToTheTimeOfFor() {
    run("CREATE ALERT hot EVERY '1 second' FOR '30 seconds' AS " + BRIEF);
    for (int spike = 0; spike < 4; spike++) {
      oil("a", 90);
      pass(20);
    }
    assertThat(rows("SELECT DISTINCT state FROM tallow_alert_history ORDER BY 1").toString())
        .isEqualTo("[[cleared], [pending]]");
  }

  @Test
  void anAlertThatRunsDailyHoldsNoLonger() {
    oil("a", 90);
    run("CREATE ALERT hot EVERY '1 day' AS " + BRIEF);
    pass(30);
    run("CREATE OR REPLACE ALERT hot EVERY '23 hours' AS " + BRIEF);
    pass(HOLD_SECONDS - 10);
    assertThat(manager.firing("hot")).hasSize(1);
    pass(80);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aRestartMakesNoEndedAlarmFireAgain() {
    oil("a", 90);
    run("CREATE ALERT hot EVERY '1 day' AS " + WITHOUT_WINDOW);
    pass(5);
    oil("a", 10);
    stage.killForAWhile(evaluators().getFirst(), Duration.ofSeconds(1));
    manager.watch(alarm -> assertThat(manager.fires(alarm) && !resolved.isEmpty()).isFalse());
    pass(120);
    run("CREATE OR REPLACE ALERT hot EVERY '1 hour' AS " + WITHOUT_WINDOW);
    pass(40);
    assertThat(manager.firing("hot")).isEmpty();
  }
}
