package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.scan.ScanPlan;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each case runs on the storage nodes, and on the gateway as it does before cluster version 5. */
class TimeWeightedTest {
  private final Client client = new Client();

  /** It is noon. The turbine gave 200 kW from 8:50, none from 9:45, and 200 again from 9:55. */
  @BeforeEach
  void addRows() {
    client.backend.add(125, "marge", "t01", 200.0);
    client.backend.add(190, "marge", "t01", 200.0);
    client.backend.add(185, "marge", "t01", null);
    client.backend.add(135, "marge", "t01", 0.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          round(time_weighted_avg(power, time, 'locf'), 2) @ GROUP BY time_bucket_gapfill('1 hour', time) @ 166.67 200
          round(time_weighted_avg(power, time, 'locf'), 2) @ GROUP BY time_bucket('1 hour', time) @ 166.67
          integral(power, time, INTERVAL '1 minute', 'locf'), count(*) @ GROUP BY time_bucket_gapfill('1 hour', time) @ 10000|2 12000|null
          integral(power, time, INTERVAL '1 minute', 'locf'), median(power) @ GROUP BY turbine @ 22000|100
          integral(power, time, INTERVAL '1 hour', 'locf'), count(*) @ AND time > '2024-07-01 10:00Z' GROUP BY farm @ 200|0
          integral(power, time, INTERVAL '1 minute') @ AND time BETWEEN '2024-07-01 09:45Z' AND '2024-07-01 09:50Z' @ 250
          integral(power, time, INTERVAL '1 minute', 'locf') @ GROUP BY ROLLUP (farm) @ 22000 22000
          integral(power, time) @ AND farm = 'absent' @ null
          duration_where(power > 100, time), duration_where(power > 900, time) @ `` @ 01:50:00|00:00:00
          duration_where(power >= 0, time) @ AND power IS NOT NULL GROUP BY power ORDER BY power @ 00:10:00 01:50:00
          counter_increase(power, time), counter_increase(energy, time) @ `` @ 200|0
          time_weighted_avg(power, time, 'locf') FILTER (WHERE power > 0) @ `` @ 200
          time_weighted_avg(power, time) OVER (ORDER BY time) @ `` @ 0 100
          """)
  void aValueIsTakenAcrossEdges(String outputs, String rest, String expected) {
    String range = " FROM fleet WHERE time >= '2024-07-01 09:00Z' AND time < '2024-07-01 11:00Z' ";
    for (int version : List.of(4, 5)) {
      client.backend.version = version;
      client.backend.scans.clear();
      assertThat(client.run("SELECT " + outputs + range + rest))
          .containsExactly(expected.split(" "));
      assertThat(client.backend.scans)
          .noneMatch(scan -> version < 5 && scan.output() instanceof ScanPlan.WholeSeries);
    }
  }

  @Test
  @ExpectedToFail("The last value holds until now, since the groups hide the range")
  void aRangeBelowGroupsEndsTheLastValue() {
    assertThat(
            client.run(
                "SELECT duration_where(total > 100, minute) FROM (SELECT time_bucket('1 minute', time) AS minute, sum(power) AS total FROM fleet WHERE time < '2024-07-01 11:00Z' GROUP BY 1) totals"))
        .containsExactly("02:00:00");
  }

  @Test
  void theLastValueHoldsUntilNow() {
    assertThat(
            client.run(
                "SELECT duration_where(power > 100, time) FROM fleet WHERE time < '2030-01-01'"))
        .containsExactly("03:00:00");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT integral(power, time, INTERVAL '1 month') FROM fleet @ no months
          SELECT integral(power, time, INTERVAL '1 hour', 'spline') FROM fleet @ 'linear' or 'locf'
          SELECT integral(power, time) FROM fleet GROUP BY to_char(time, 'HH24') @ time_bucket
          SELECT integral(power, time) FROM fleet, (VALUES (1), (2)) twice @ two rows of one series
          SELECT duration_where(power > 0, time) FROM fleet WHERE time::date = '2024-06-30' @ time >= start
          SELECT integral(power, time) FROM fleet WHERE extract(hour FROM time) = 9 @ time >= start
          SELECT integral(power, time) FROM fleet WHERE time < '2024-07-01 09:00Z' OR farm = 'b' @ time >= start
          SELECT integral(power, time) FROM (SELECT * FROM fleet WHERE farm = 'marge' UNION ALL SELECT * FROM fleet WHERE farm = 'b') u WHERE time < '2024-07-01 11:00Z' @ each branch
          """)
  void whatHasNoAnswerIsRefused(String sql, String message) {
    assertThat(client.failure(sql)).hasMessageContaining(message);
  }
}
