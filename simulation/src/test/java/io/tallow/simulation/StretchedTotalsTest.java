package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A second look reads a longer window than the alert's, so its totals are larger (S31). */
class StretchedTotalsTest extends AlertStage {
  private static final String LAST_MINUTE =
      "SELECT farm FROM t WHERE time >= now() - INTERVAL '1 minute' AND time < now()"
          + " GROUP BY 1 HAVING avg(oil) > 5 AND %s < 780";

  @ParameterizedTest
  @ValueSource(strings = {"sum(oil)", "integral(oil, time)"})
  void theFirstPartOfABacklogEndsNoAlarm(String total) {
    sendPartOfABacklogTo(LAST_MINUTE.formatted(total));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(oil)", "integral(oil, time)"})
  void aCollectorThatStopsAmidAPeriodEndsNoAlarm(String total) {
    sendSecondsAgo(0, 180);
    run(
        """
        CREATE ALERT hot EVERY '1 second' AS SELECT farm FROM t
        WHERE time >= date_bin('1 minute', now()) - INTERVAL '1 minute' AND time < date_bin('1 minute', now())
        GROUP BY 1 HAVING count(*) >= 55 AND %s < 780
        """
            .formatted(total));
    String isLateInItsPeriod = "SELECT 1 WHERE extract(second FROM now()) BETWEEN 40 AND 45";
    for (int second = 0; second < 10 || rows(isLateInItsPeriod).isEmpty(); second++) {
      pass(1);
      sendSecondsAgo(0, 0);
    }
    assertThat(manager.firing("hot", "farm")).containsExactly("a");

    pass(100);

    assertThat(resolved).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(oil)", "integral(oil, time)"})
  void aTotalThatRisesEndsItsAlarmAtOnce(String total) {
    sendSecondsAgo(0, 120);
    fire(LAST_MINUTE.formatted(total));

    oil("a", 900);
    pass(5);

    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aTotalThatIsOnlyShownHoldsNoAlarm() {
    oil("a", 90);
    run(
        """
        CREATE ALERT hot EVERY '30 seconds' KEY (farm) AS SELECT farm, sum(oil) AS total FROM t
        WHERE time > now() - INTERVAL '5 minutes' GROUP BY 1 HAVING last(oil, time) > 80
        """);
    pass(35);
    assertThat(manager.firing("hot", "farm")).containsExactly("a");

    oil("a", 20);
    pass(45);

    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(oil)", "sum(sum(oil)) OVER (PARTITION BY farm)"})
  void aBacklogEndsNoAlarmWhoseOuterQueryTestsTheTotal(String total) {
    sendPartOfABacklogTo(
        """
        SELECT farm FROM (SELECT farm, avg(oil) AS mean, %s AS total FROM t
          WHERE time >= now() - INTERVAL '1 minute' GROUP BY 1) s WHERE mean > 5 AND total < 780
        """
            .formatted(total));
  }

  @Test
  void aBacklogEndsNoAlarmWhoseTotalIsInAWithQuery() {
    sendPartOfABacklogTo(
        """
        WITH s AS MATERIALIZED (SELECT farm, avg(oil) AS mean, sum(oil) AS total FROM t
          WHERE time >= now() - INTERVAL '1 minute' GROUP BY 1)
        SELECT a.farm FROM s a JOIN s b USING (farm) WHERE a.mean > 5 AND b.total < 780
        """);
  }

  @Test
  @ExpectedToFail("a difference of two aggregates is not known to grow with its window")
  void aBacklogEndsNoAlarmOnHowFarItsRowsSpan() {
    sendPartOfABacklogTo(LAST_MINUTE.formatted("10 * extract(epoch FROM max(time) - min(time))"));
  }

  private void sendPartOfABacklogTo(String query) {
    sendSecondsAgo(0, 120);
    fire(query);
    pass(200);

    sendSecondsAgo(90, 200);
    pass(10);

    assertThat(resolved).isEmpty();
  }

  private void sendSecondsAgo(int least, int most) {
    run(
        "INSERT INTO t SELECT 'a', now() - n * INTERVAL '1 s', 10 FROM generate_series(%d, %d) n"
            .formatted(least, most));
  }
}
