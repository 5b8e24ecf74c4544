package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lone host that starts with its clock ahead loses no row, whatever statements follow. */
final class FastLoneHostTest extends LoneHost {
  private static final String RAISE = "ALTER TABLE t SET (ttl = '60 days')";

  FastLoneHostTest() {
    super(1);
    run(tableWithTtl("30 days"), days(1, 29));
  }

  @Test
  void aLongerTtlLosesNoLiveRow() {
    restartAhead(YEAR);
    restartAhead(YEAR);
    run(RAISE);
    awaitUpkeep();
    restartAhead(Duration.ZERO);
    run(days(0, 0));
    assertThat(count("t")).isEqualTo(30);
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM t WHERE n < 0, 29",
    "DELETE FROM t WHERE n > 20, 20",
    "DELETE FROM t WHERE n NOT IN (SELECT n FROM t), 29",
    "UPDATE t SET n = 0 WHERE n > 25, 25"
  })
  void aLongerTtlLosesNoLiveRowAfterACorrection(String correction, long left) {
    restartAhead(YEAR);
    run(correction, RAISE);
    restartAhead(Duration.ZERO);
    assertThat(count("t WHERE n > 0")).isEqualTo(left);
  }

  @Test
  void aLongerTtlLosesNoLiveRowAfterADeleteBesideAView() {
    run(viewWithTtl("none"));
    aLongerTtlLosesNoLiveRowAfterACorrection("DELETE FROM t WHERE n < 0", 29);
  }

  @Test
  void aLongerTtlLosesNoLiveRowAfterAListedDelete() {
    deleteByListOnAFastClock();
    run(RAISE);
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(29);
  }

  @ParameterizedTest
  @CsvSource({"false, 90 days", "true, 90 days", "false, none", "true, 40 days"})
  void rowsOutlastUpkeepAndASecondChange(boolean hasView, String ttl) {
    if (hasView) {
      run(viewWithTtl("none"));
    }
    deleteByListOnAFastClock();
    run(RAISE);
    stage.world.runFor(Duration.ofMinutes(5));
    run("ALTER TABLE t SET (ttl = '" + ttl + "')", "ALTER TABLE t ADD m BIGINT");
    stage.world.runFor(Duration.ofMinutes(5));
    restartAhead(Duration.ZERO);
    run(days(0, 0));
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(30);
    assertThat(count(hasView ? "v" : "t WHERE n >= 0")).isEqualTo(30);
  }

  @Test
  void aWriteJustAfterTheClockIsMendedPurgesNoLiveRow() {
    deleteByListOnAFastClock();
    run(RAISE);
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(Duration.ZERO));
    run(days(0, 0));
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void aLongerTtlLosesNoLiveRowAfterTheClockIsMendedWithoutARestart() {
    run(days(0, 0));
    restartAhead(YEAR);
    setClockAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(30);
    run(RAISE);
    assertThat(count("t")).isEqualTo(30);
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void aLongerTtlOnAClockThatFellBehindBringsNoDeletedRowBack() {
    run("INSERT INTO t VALUES (now() - INTERVAL '30 days' + INTERVAL '5 seconds', 'a', 30)");
    awaitUpkeep();
    run("DELETE FROM t WHERE n > 20");
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(Duration.ofDays(-10)));
    run(RAISE);
    awaitUpkeep();
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"k = 'a', 0", "n > 20, 20"})
  void aPlainDeleteCoversTheRowsAfterALongerTtl(String condition, long left) {
    deleteByListOnAFastClock();
    run(RAISE, "DELETE FROM t WHERE " + condition);
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(left);
  }

  @Test
  void rowsThatHaveReallyExpiredStayGoneAndGiveWayToABackfill() {
    confirmOutageOf(Duration.ofDays(10));
    run("DELETE FROM t WHERE n > 10 RETURNING n", RAISE, "ALTER TABLE t SET (ttl = '90 days')");
    restartAhead(YEAR.negated());
    restartAhead(Duration.ofDays(10).minusMinutes(20));
    assertThat(count("t")).isEqualTo(10);
    run(days(45, 45));
    assertThat(count("t")).isEqualTo(11);
  }

  @Test
  void aBackfillFollowsALongerTtlAfterAnOutage() {
    confirmOutageOf(Duration.ofDays(10));
    run("DELETE FROM t WHERE n > 10 RETURNING n", RAISE, days(45, 45));
    assertThat(count("t")).isEqualTo(11);
  }

  @Test
  void aBackfillBeforeTheClockIsMendedLosesNoLiveRow() {
    deleteByListOnAFastClock();
    run(RAISE, days(45, 45));
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void aRowOutlivesItsEarlierTtlWhileTheClockIsAhead() {
    run("INSERT INTO t VALUES (now() - INTERVAL '30 days' + INTERVAL '3 minutes', 'a', 30)");
    deleteByListOnAFastClock();
    run(RAISE);
    stage.world.runFor(Duration.ofMinutes(3));
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void aNewViewCountsTheLiveRowsAfterAListedDelete() {
    deleteByListOnAFastClock();
    run(viewWithTtl("none"));
    restartAhead(Duration.ZERO);
    assertThat(count("v")).isEqualTo(29);
  }

  @Test
  void aNewViewCountsTheLiveRowsAfterTheClockIsMendedWithoutARestart() {
    deleteByListOnAFastClock();
    setClockAhead(Duration.ZERO);
    run(viewWithTtl("none"));
    assertThat(count("v")).isEqualTo(29);
  }

  @Test
  void aNewViewOnAClockThatFellBehindCountsNoDeletedRow() {
    confirmOutageOf(Duration.ofDays(10));
    run("DELETE FROM t WHERE n > 10 RETURNING n");
    setClockAhead(Duration.ZERO);
    run(viewWithTtl("none"));
    confirmOutageOf(Duration.ofDays(10));
    assertThat(count("v")).isEqualTo(10);
  }

  @Test
  void aLongerTtlOfAViewLosesNoLiveBucket() {
    run(viewWithTtl("40 days"));
    awaitUpkeep();
    run("ALTER TABLE t SET (ttl = '10 days')");
    awaitUpkeep();
    deleteByListOnAFastClock();
    run("ALTER MATERIALIZED VIEW v SET (ttl = '60 days')");
    restartAhead(Duration.ZERO);
    assertThat(count("v")).isEqualTo(29);
  }

  @Test
  void aLongerTtlOfAViewCountsNoDeletedRowAfterALongTimeSwitchedOff() {
    run(viewWithTtl("30 days"));
    awaitUpkeep();
    confirmOutageOf(Duration.ofDays(10));
    run("DELETE FROM t WHERE n > 10", "ALTER MATERIALIZED VIEW v SET (ttl = '60 days')");
    assertThat(count("v WHERE hour < now() - INTERVAL '32 days'")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"TRUNCATE t, true", "TRUNCATE t, false", "DELETE FROM t, true"})
  void anUndropLosesNoLiveRow(String emptying, boolean isMendedFirst) {
    restartAhead(YEAR);
    if (isMendedFirst) {
      setClockAhead(Duration.ZERO);
    }
    run(emptying, "UNDROP TABLE t");
    assertThat(count("t")).isEqualTo(29);
    awaitUpkeep();
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(29);
  }

  @Test
  void anUndropLosesNoLiveBucket() {
    run(viewWithTtl("40 days"));
    anUndropLosesNoLiveRow("TRUNCATE t", true);
    assertThat(count("v")).isEqualTo(29);
  }

  @Test
  void anUndropAfterALongerTtlLosesNoLiveRow() {
    restartAhead(YEAR);
    run("DELETE FROM t WHERE n < 0 RETURNING n", RAISE, "TRUNCATE t", "UNDROP TABLE t");
    awaitUpkeep();
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(29);
  }

  @ParameterizedTest
  @CsvSource({"n > 10", "n > 25"})
  void aLongerTtlAfterAnUndropBringsNoDeletedRowBack(String condition) {
    confirmOutageOf(Duration.ofDays(10));
    run("DELETE FROM t WHERE " + condition + " RETURNING n", "TRUNCATE t", "UNDROP TABLE t", RAISE);
    assertThat(count("t WHERE " + condition)).isZero();
  }

  @Test
  void anUndropUnderAnotherTtlLosesNoLiveRow() {
    restartAhead(YEAR);
    setClockAhead(Duration.ZERO);
    run("TRUNCATE t", RAISE, "UNDROP TABLE t");
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(29);
  }

  @Test
  void aLongerTtlAfterARestartShowsNoExpiredRowThatADeleteMatched() {
    confirmOutageOf(Duration.ofDays(10));
    run("DELETE FROM t WHERE n > 25 RETURNING n");
    confirmOutageOf(Duration.ofDays(10));
    run(RAISE);
    assertThat(count("t WHERE n > 25")).isZero();
  }

  @Test
  void aNewViewCountsTheLiveRows() {
    restartAhead(YEAR);
    run(viewWithTtl("none"));
    awaitUpkeep();
    restartAhead(Duration.ZERO);
    run(days(0, 0));
    assertThat(count("v")).isEqualTo(30);
  }

  @Test
  void aLongerTtlBringsNoDeletedRowBackAfterALongTimeSwitchedOff() {
    confirmOutageOf(Duration.ofDays(10));
    run("DELETE FROM t WHERE n % 2 = 0");
    confirmOutageOf(Duration.ofDays(10));
    run(RAISE);
    assertThat(count("t WHERE n % 2 = 0")).isZero();
  }

  @Test
  void rowsThatExpiredBeforeTheRestartStayGone() {
    run("INSERT INTO t VALUES (now() - INTERVAL '30 days' + INTERVAL '5 seconds', 'a', 30)");
    awaitUpkeep();
    run(days(0, 0));
    awaitUpkeep();
    restartAhead(YEAR);
    run(RAISE);
    restartAhead(Duration.ZERO);
    assertThat(count("t WHERE n = 30")).isZero();
    assertThat(count("t")).isEqualTo(30);
  }

  private void deleteByListOnAFastClock() {
    restartAhead(YEAR);
    run(days(0, 0), "DELETE FROM t WHERE n = 0 RETURNING n");
  }
}
