package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lone host that starts with its clock ahead hides rows, but no statement makes that final. */
final class FastLoneHostTest extends SqlStage {
  private static final Duration YEAR = Duration.ofDays(365);
  private static final String RAISE = "ALTER TABLE t SET (ttl = '60 days')";

  FastLoneHostTest() {
    super(new Stage(1, Duration.ofSeconds(3), SimulatedCluster::putOnOneHost));
    run(
        "ALTER DATABASE south SET (undrop_window = '5 seconds')",
        tableWithTtl("30 days"),
        days(1, 29));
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
    "UPDATE t SET n = 0 WHERE n > 25, 25"
  })
  void aLongerTtlLosesNoLiveRowAfterACorrection(String correction, long left) {
    restartAhead(YEAR);
    run(correction, RAISE);
    restartAhead(Duration.ZERO);
    assertThat(count("t WHERE n > 0")).isEqualTo(left);
  }

  @Test
  @ExpectedToFail(
      value =
          "the DELETE has spared the view's expired buckets, as it must after a year switched off",
      withExceptions = AssertionError.class)
  void aLongerTtlLosesNoLiveRowAfterADeleteBesideAView() {
    run(viewWithTtl("none"));
    aLongerTtlLosesNoLiveRowAfterACorrection("DELETE FROM t WHERE n < 0", 29);
  }

  @Test
  @ExpectedToFail(
      value = "a gateway lists only the visible rows, so the DELETE passes over the others",
      withExceptions = AssertionError.class)
  void aLongerTtlLosesNoLiveRowAfterAListedDelete() {
    restartAhead(YEAR);
    run(days(0, 0), "DELETE FROM t WHERE n = 0 RETURNING n", RAISE);
    restartAhead(Duration.ZERO);
    assertThat(count("t")).isEqualTo(29);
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
    restartAhead(Duration.ofDays(10));
    run("DELETE FROM t WHERE n % 2 = 0");
    restartAhead(Duration.ofDays(10));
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

  private void restartAhead(Duration lead) {
    for (var machine : stage.cluster.machines()) {
      stage.killForAWhile(machine, Duration.ofSeconds(1));
      machine.shiftWallClock(lead);
    }
    awaitUpkeep();
  }
}
