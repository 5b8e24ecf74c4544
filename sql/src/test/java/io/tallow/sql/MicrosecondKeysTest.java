package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** For a PostgreSQL client, groups and sorts agree with its comparisons of times. */
class MicrosecondKeysTest {
  private final Client driver = new Client();

  /** Three turbines report within one microsecond, and the first of them twice in the next. */
  @BeforeEach
  void addRows() {
    driver.session.setReadsMicroseconds();
    add(100, "t3", 1);
    add(400, "t2", 2);
    add(700, "t1", 4);
    add(1100, "t1", 16);
    add(1900, "t1", 8);
  }

  private void add(long nanos, String turbine, double power) {
    driver.backend.rows.add(
        Arrays.asList(MemoryBackend.NOW + nanos, "marge", turbine, power, -1L, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*), sum(power) FROM fleet JOIN (SELECT time, max(power) AS most FROM fleet GROUP BY time) g USING (time) @ 5|31
          SELECT count(*), sum(power) FROM fleet JOIN (SELECT DISTINCT time FROM fleet) g USING (time) @ 5|31
          SELECT count(*), sum(power) FROM fleet JOIN (SELECT DISTINCT ON (time) time FROM fleet) g USING (time) @ 5|31
          SELECT right(time::text, 7), sum(power) FROM fleet GROUP BY time ORDER BY time @ 0007+00|7 0019+00|24
          SELECT sum(power) FROM fleet GROUP BY ROLLUP (time) ORDER BY time @ 7 24 31
          SELECT sum(power) FROM fleet GROUP BY time AT TIME ZONE 'Europe/Paris' ORDER BY 1 @ 7 24
          SELECT sum(power) OVER (PARTITION BY time) FROM fleet ORDER BY time @ 7 7 7 24 24
          SELECT DISTINCT ON (time) power FROM fleet ORDER BY time, power DESC @ 4 16
          SELECT power FROM fleet ORDER BY time, turbine @ 4 2 1 16 8
          SELECT power FROM fleet ORDER BY time DESC, turbine DESC LIMIT 3 @ 8 16 1
          SELECT power FROM fleet WHERE (time, turbine) > (now(), 't1') ORDER BY time, turbine LIMIT 1 @ 2
          SELECT power FROM fleet ORDER BY time @ 1 2 4 16 8
          SELECT power FROM fleet ORDER BY farm, turbine, time, power @ 4 16 8 2 1
          SELECT count(*) FROM (SELECT DISTINCT farm, turbine, time FROM fleet) s @ 5
          SELECT DISTINCT ON (turbine) power FROM fleet ORDER BY turbine, time DESC, power DESC @ 8 2 1
          SELECT count(DISTINCT time), count(DISTINCT time) FILTER (WHERE power < 8), cardinality(array_agg(DISTINCT time)) FROM fleet @ 2|1|2
          SELECT count(DISTINCT time) FROM fleet GROUP BY farm, turbine ORDER BY turbine @ 3 1 1
          SELECT count(DISTINCT time) FROM fleet GROUP BY ROLLUP (farm, turbine) HAVING GROUPING(farm) = 1 @ 2
          SELECT string_agg(power::text, ',' ORDER BY time, turbine), string_agg(power::text, ',' ORDER BY time) FROM fleet @ 4,2,1,16,8|1,2,4,16,8
          SELECT string_agg(power::text, ',' ORDER BY time, power) FROM fleet WHERE turbine = 't1' GROUP BY farm, turbine @ 4,16,8
          SELECT (SELECT power FROM fleet WHERE turbine = name ORDER BY time DESC, power DESC LIMIT 1) FROM (VALUES ('t1')) v (name) @ 8
          """)
  void rowsOfOneMicrosecondGoTogether(String query, String expected) {
    assertThat(driver.run(query)).as(query).containsExactly(expected.split(" "));
    assertThat(driver.runOnGateway(query)).as(query).containsExactly(expected.split(" "));
  }

  @Test
  @ExpectedToFail("a TIME is compared exactly")
  void aTimeOfDayThatADriverHasReadFindsItsRows() {
    assertThat(driver.run("SELECT sum(power) FROM fleet WHERE time::time = now()::time"))
        .containsExactly("7");
  }
}
