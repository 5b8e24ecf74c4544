package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Timestamps;
import io.tallow.model.scan.ScanPlan;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Comparing times by the microsecond must cost no more than comparing them exactly. */
class MicrosecondPlansTest {
  private static final String RANGE = "time >= '2024-07-01 09:00Z' AND time < '2024-07-01 11:00Z'";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.power FROM fleet a JOIN fleet b USING (turbine, time) WHERE RANGE",
        "SELECT a.power FROM (SOME) a LEFT JOIN fleet b USING (turbine, time)",
        "SELECT a.power FROM fleet a LEFT JOIN (SOME) b USING (turbine) WHERE a.time = b.time",
        "SELECT a.power FROM fleet a JOIN (SOME) b ON a.time <= b.time",
        "SELECT farm, sum(power) FROM fleet JOIN (VALUES (TIMESTAMPTZ '2024-07-01 09:55Z'), ('2024-07-01 10:00Z')) v (time) USING (time) GROUP BY farm",
        "SELECT sum(power) FROM fleet JOIN (VALUES (TIMESTAMPTZ '2024-07-01 09:00Z', TIMESTAMPTZ '2024-07-01 09:30Z'), ('2024-07-01 09:50Z', '2024-07-01 10:00Z')) v (a, b) ON time >= a AND time < b",
        "SELECT power FROM fleet WHERE time = (SELECT max(time) FROM fleet)",
        "SELECT total FROM (SELECT time, sum(power) AS total FROM fleet GROUP BY time) g WHERE RANGE",
        "SELECT power FROM (SELECT DISTINCT time, power FROM fleet) g WHERE RANGE",
        "SELECT power FROM (SELECT DISTINCT ON (time) time, power FROM fleet) g WHERE RANGE",
        "SELECT total FROM (SELECT time, sum(power) OVER (PARTITION BY time) AS total FROM fleet) g WHERE RANGE",
        "SELECT g.total FROM (SOME) a JOIN (SELECT time, sum(power) AS total FROM fleet GROUP BY time) g USING (time)",
        "SELECT integral(total, time) FROM (SELECT time, sum(power) AS total FROM fleet GROUP BY time) g WHERE RANGE",
        "SELECT power FROM fleet WHERE time > (SELECT min(time) FROM fleet)",
        "SELECT power FROM fleet WHERE (turbine, time) IN (SELECT turbine, time FROM (SOME) s)",
        "SELECT (SELECT sum(power) FROM fleet WHERE time = a.time) FROM (SOME) a",
        "SELECT b.power FROM (SOME) a, LATERAL (SELECT power FROM fleet WHERE time = a.time ORDER BY power LIMIT 2) b",
        "SELECT b.power FROM (SOME) a, LATERAL (SELECT power FROM fleet WHERE time < a.time ORDER BY time DESC LIMIT 1) b",
        "SELECT b.power FROM (SOME) a ASOF JOIN fleet b USING (farm, turbine, time)",
        "SELECT b.power FROM (SOME) a ASOF JOIN fleet b ON b.time > a.time",
        "SELECT power FROM (SELECT * FROM fleet UNION SELECT * FROM fleet) u WHERE RANGE",
        "SELECT power FROM (SELECT * FROM fleet UNION SELECT * FROM fleet) u WHERE time > '2024-07-01 09:00:00.0000005Z' AND time < '2024-07-01 11:00:00.0000005Z'",
        "SELECT power FROM (SELECT * FROM fleet EXCEPT SELECT * FROM fleet WHERE power = 0) u WHERE RANGE",
        "SELECT u.power FROM (SOME) a JOIN (SELECT * FROM fleet UNION SELECT * FROM fleet) u USING (time)",
        "SELECT count(*) FROM fleet WHERE time >= (SELECT min(time) FROM fleet) AND time <= (SELECT max(time) FROM fleet) GROUP BY time_bucket_gapfill('1 hour', time)",
        "SELECT integral(power, time, INTERVAL '1 s', 'locf') FROM fleet WHERE time > (SELECT min(time) FROM fleet) AND time <= (SELECT max(time) FROM fleet)",
        "SELECT integral(a.power, time, INTERVAL '1 s', 'locf') FROM fleet a JOIN fleet b USING (farm, turbine, time) WHERE RANGE",
        "SELECT integral(power, time, INTERVAL '1 s', 'locf') FROM (SELECT * FROM fleet UNION SELECT * FROM fleet) u WHERE RANGE"
      })
  void theScansAreThoseOfAnExactComparison(String query) {
    String sql = query.replace("SOME", "SELECT * FROM fleet WHERE RANGE").replace("RANGE", RANGE);
    Client exact = client();
    Client driver = client();
    driver.session.setReadsMicroseconds();

    assertThat(driver.run(sql)).isNotEmpty().containsExactlyInAnyOrderElementsOf(exact.run(sql));
    assertThat(scansOf(driver)).isEqualTo(scansOf(exact));
  }

  @Test
  void aWeighedRangeTakesInTheMicrosecondOfItsSubquery() {
    Client driver = new Client();
    driver.session.setReadsMicroseconds();
    long first = MemoryBackend.NOW - Timestamps.HOUR;
    for (long time : List.of(first + 100, first + Timestamps.MINUTE + 900)) {
      driver.backend.rows.add(Arrays.asList(time, "marge", "t01", 1.0, -1L, null));
    }
    assertThat(
            driver.run(
                """
                SELECT count(*), round(integral(power, time)) FROM fleet
                WHERE time >= (SELECT TIMESTAMPTZ '2024-07-01 11:00:00.0000005Z')
                  AND time <= (SELECT TIMESTAMPTZ '2024-07-01 11:01:00.0000005Z')\
                """))
        .containsExactly("2|60");
  }

  private static Client client() {
    Client client = new Client();
    for (int minutesAgo : List.of(300, 190, 170, 125, 120, 5)) {
      client.backend.add(minutesAgo, "marge", "t01", (double) minutesAgo);
    }
    return client;
  }

  private static List<String> scansOf(Client client) {
    return client.backend.scans.stream().map(MicrosecondPlansTest::outline).toList();
  }

  private static String outline(ScanPlan scan) {
    return "%s from second %d to %d"
        .formatted(
            scan.output().getClass().getSimpleName(),
            scan.minTime() / Timestamps.SECOND,
            scan.maxTime() / Timestamps.SECOND);
  }
}
