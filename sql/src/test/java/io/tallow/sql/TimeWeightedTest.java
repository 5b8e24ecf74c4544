package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TableSchema;
import io.tallow.model.View;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.scan.ScanPlan;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
          integral(power * CASE WHEN extract(hour FROM time) < 9 THEN 2 ELSE 1 END, time, INTERVAL '1 minute', 'locf') FILTER (WHERE power >= 0) @ `` @ 31000
          integral(CASE WHEN extract(hour FROM time) < 9 THEN 2 * power WHEN extract(hour FROM time) BETWEEN 9 AND 20 THEN power ELSE 0 END, time, INTERVAL '1 minute', 'locf') @ `` @ 31000
          counter_increase(power, time), counter_increase(energy, time) @ `` @ 200|0
          time_weighted_avg(power, time, 'locf') FILTER (WHERE power > 0) @ `` @ 200
          time_weighted_avg(power, time) OVER (ORDER BY time) @ `` @ 0 100
          integral(power, time, INTERVAL '1 minute', max_gap => '10 minutes'), coverage(power, time, max_gap => '10 minutes') @ `` @ 1000|00:10:00
          integral(power, time, max_gap => '599.999999999 s'), time_weighted_avg(power, time, max_gap => '9 minutes'), coverage(power, time, max_gap => '9 minutes') @ `` @ 0|null|00:00:00
          coverage(power, time), coverage(power, time, max_gap => '55 minutes'), coverage(farm, time, 'locf') @ `` @ 00:55:00|00:55:00|02:00:00
          integral(power, time, INTERVAL '1 minute', 'locf', max_gap => '15 minutes'), coverage(power, time, 'locf', max_gap => '15 minutes') @ GROUP BY time_bucket_gapfill('40 minutes', time) @ 1000|00:05:00 1000|00:15:00 2000|00:10:00 null|00:00:00
          duration_where(power > 100, time, max_gap => '20 minutes'), count(*) @ GROUP BY ROLLUP (farm) @ 00:30:00|2 00:30:00|2
          coverage(power, time, 'locf', max_gap => '20 minutes') FILTER (WHERE power > 0) @ `` @ 00:30:00
          coverage(power, time, 'locf', max_gap => '106000 days') @ `` @ 02:00:00
          integral((power + 1) * 'Infinity'::float8, time, max_gap => '1 minute') @ `` @ 0
          coverage(power, time, max_gap => '1 hour') @ AND farm = 'absent' @ 00:00:00
          count(*), coverage(power, time, 'locf', max_gap => '5 minutes') @ AND time >= '2024-07-01 09:59:59Z' GROUP BY farm @ 0|00:00:01
          coverage(power, time, 'locf', max_gap => '5 minutes') OVER (ORDER BY time) @ `` @ 00:00:00 00:05:00
          """)
  void aValueIsTakenAcrossEdges(String outputs, String rest, String expected) {
    String range = " FROM fleet WHERE time >= '2024-07-01 09:00Z' AND time < '2024-07-01 11:00Z' ";
    String query = "SELECT " + outputs + range + rest;
    assertThat(client.runOnGateway(query)).containsExactly(expected.split(" "));
    assertThat(client.backend.scans)
        .noneMatch(scan -> scan.output() instanceof ScanPlan.WholeSeries);
    assertThat(client.run(query)).containsExactly(expected.split(" "));
  }

  /** Each source hides the rows from 11:00 on. TOTALS are the sums by minute. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          (TOTALS WHERE time < END GROUP BY 1) s @ 02:00:00
          (TOTALS WHERE time >= START AND time < END GROUP BY 1) s @ 01:05:00
          (TOTALS GROUP BY 1) s WHERE time >= START AND time < END @ 01:50:00
          (TOTALS WHERE time < END GROUP BY 1) s WHERE time < '2030-01-01' @ 02:00:00
          (TOTALS WHERE time < (SELECT max(time) + INTERVAL '65 minutes' FROM fleet) GROUP BY 1) s @ 02:00:00
          (TOTALS GROUP BY 1 HAVING time_bucket('1 minute', time) < END) s @ 02:00:00
          (TOTALS WHERE time < END GROUP BY 1 ORDER BY 1 LIMIT 9) s @ 02:00:00
          (TOTALS WHERE time < END GROUP BY 1) s JOIN (SELECT DISTINCT power FROM fleet) p USING (power) @ 02:00:00
          (SELECT time, sum(power) AS power FROM fleet GROUP BY 1) s WHERE time >= START AND time < END @ 01:50:00
          (SELECT DISTINCT time, power FROM fleet WHERE time < END) s @ 02:00:00
          (SELECT DISTINCT ON (time) time, power FROM fleet ORDER BY time) s WHERE time >= START AND time < END @ 01:50:00
          (SELECT max(time) AS time, max(power) AS power FROM fleet WHERE time < END GROUP BY time_bucket('1 minute', time)) s @ 02:00:00
          (SELECT date_trunc('minute', time, 'Europe/Paris') AS time, power FROM fleet WHERE time < END) s @ 02:00:00
          (SELECT date_trunc('day', time, 'Europe/Paris') AS time, max(power) AS power FROM fleet WHERE time < END GROUP BY 1) s @ 13:00:00
          (SELECT time_bucket_gapfill('5 minutes', time) AS time, locf(max(power)) AS power FROM fleet WHERE time >= START AND time < END GROUP BY 1) s @ 01:05:00
          (SELECT time, max(power) OVER (PARTITION BY time) AS power FROM fleet) s WHERE time >= START AND time < END @ 01:50:00
          (WITH t AS MATERIALIZED (SELECT time, power FROM fleet WHERE time < END) SELECT * FROM t WHERE power <= (SELECT max(power) FROM t)) s @ 02:00:00
          (SELECT f.time, p.power FROM fleet f ASOF JOIN (SELECT * FROM fleet WHERE power >= 0) p ON p.farm = f.farm AND p.time < f.time) s WHERE time >= START AND time < END @ 00:55:00
          (SELECT f.time, p.power FROM fleet f ASOF JOIN fleet p ON p.farm = f.farm AND p.time <= f.time) s WHERE time >= START AND time < END @ 01:50:00
          (SELECT f.time, p.power FROM fleet f ASOF LEFT JOIN fleet p ON p.time <= f.time) s WHERE time >= START AND time < END AND power >= 0 @ 01:50:00
          (SELECT f.* FROM fleet f JOIN (VALUES (0), (200)) v (kw) ON kw = coalesce(power, 7)) s WHERE time >= START AND time < END @ 01:50:00
          (SELECT * FROM fleet WHERE farm = 'marge' UNION ALL SELECT * FROM fleet WHERE farm = 'b') u WHERE time < END @ 02:00:00
          (SELECT time + INTERVAL '1 hour' AS time, power FROM fleet WHERE time >= START AND time < END) s @ 01:50:00
          (SELECT *, row_number() OVER (ORDER BY time DESC) AS n FROM fleet) s WHERE n <= 2 AND time < now() @ 02:05:00
          (SELECT time, power, power::text AS status FROM fleet UNION ALL SELECT time, power, 'unknown' FROM fleet WHERE farm = 'b') u WHERE time < END @ 02:00:00
          (SELECT time, power, 'x' FROM fleet WHERE farm = 'b' UNION ALL SELECT time, power, 'y' FROM fleet WHERE farm = 'c' UNION ALL SELECT time, power, power::text FROM fleet) u WHERE time < END @ 02:00:00
          (SELECT time, farm, turbine, power, 'x' FROM fleet UNION SELECT time, farm, turbine, power, 'y' FROM fleet) u WHERE time < END @ 04:00:00
          fleet WHERE time >= START AND time < END AND time IN (SELECT time FROM fleet WHERE time >= START AND time < END) @ 01:50:00
          fleet WHERE time >= START AND time < END AND time NOT IN (SELECT time FROM fleet WHERE power = 0 AND time BETWEEN START AND END) @ 02:00:00
          fleet f WHERE time >= START AND time < END AND NOT EXISTS (SELECT FROM fleet WHERE time = f.time AND power < 0 AND time >= START AND time < END) @ 01:50:00
          (SELECT f.time, h.power FROM fleet f LEFT JOIN fleet h ON h.time = f.time AND h.time >= START AND h.time < END) s WHERE time >= START AND time < END @ 01:50:00
          (SELECT * FROM fleet WHERE time >= (SELECT min(time) + INTERVAL '10 minutes' FROM fleet) AND time < END UNION SELECT * FROM fleet WHERE time < END AND time >= (SELECT min(time) + INTERVAL '10 minutes' FROM fleet)) u @ 01:50:00
          (SELECT * FROM fleet WHERE time >= START AND time < END UNION ALL SELECT * FROM fleet WHERE farm = 'b' AND time >= START AND time < END) u GROUP BY time_bucket_gapfill('1 day', time) @ 01:50:00
          (SELECT * FROM fleet WHERE time >= START AND time < END UNION SELECT * FROM fleet WHERE time >= START AND time < END) u GROUP BY time_bucket_gapfill('1 day', time) @ 01:50:00
          v @ 02:00:00
          v WHERE time >= START @ 01:50:00
          """)
  void noValueHoldsWhereRowsAreHidden(String source, String expected) {
    var outputs =
        List.of(
            new View.Output("time", "timestamp with time zone"),
            new View.Output("power", "double precision"));
    var fleet =
        new View.Source("\"fleet\"", "Fleet", View.inputsOf(client.backend.current, _ -> true));
    String totals =
        spelled("SELECT time, sum(power) AS power FROM fleet WHERE time < END GROUP BY 1");
    client.backend.view =
        TableSchema.ofView(8, 1, "v", 1, new View(totals, "Z", outputs, List.of(fleet)));
    String query = spelled("SELECT duration_where(power > 100, time) FROM " + source);
    assertThat(client.runOnGateway(query))
        .as("%s on the gateway", source)
        .containsExactly(expected);
    assertThat(client.run(query)).as(source).containsExactly(expected);
  }

  @Test
  void aShiftedTimeHasTheShiftedRange() {
    String query =
        "SELECT duration_where(power > 0, time + INTERVAL '1 hour') FROM fleet WHERE time < '2024-07-01 10:00Z'";
    assertThat(client.run(query)).containsExactly("01:00:00");
    assertThat(client.run(query.replace("time +", "time -"))).containsExactly("01:00:00");
  }

  /** In Paris, 30 March 2025 had 23 hours. The turbine gave a steady 1 kW. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT AREA FROM (SELECT LOCAL AS t, power FROM fleet) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT date_trunc('day', LOCAL) AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT date_trunc('day', LOCAL) AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY GROUP BY t::date @ 23
          SELECT AREA FROM (SELECT date_trunc('hour', t) AS t, avg(power) AS power FROM (SELECT LOCAL AS t, power FROM fleet) r WHERE DAY GROUP BY 1) s @ 23
          SELECT AREA FROM (SELECT max(LOCAL) AS t, avg(power) AS power FROM fleet GROUP BY time_bucket('1 hour', time)) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT time_bucket_gapfill('1 day', t, '2025-03-30', '2025-03-31') AS t, avg(power) AS power FROM (SELECT LOCAL AS t, power FROM fleet) r GROUP BY 1) s @ 23
          SELECT AREA FROM (SELECT LOCAL AS t, power FROM fleet) s GROUP BY time_bucket_gapfill('12 hours', t, '2025-03-30', '2025-03-31') @ 11 12
          SELECT max(area), max(t) FROM (SELECT t, AREA OVER () AS area FROM (SELECT DISTINCT LOCAL AS t, power FROM fleet) s WHERE DAY) w @ 22|2025-03-30_23:00:00
          SELECT (SELECT AREA FROM (SELECT LOCAL AS t, power FROM fleet) s WHERE t >= d AND t < d + INTERVAL '1 day') FROM (VALUES (TIMESTAMP '2025-03-29'), ('2025-03-30')) v (d) ORDER BY d @ 24 23
          SELECT AREA FROM (SELECT time_bucket('1 month', time, 'Europe/Paris', '2025-01-28') AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE t >= '2025-03-29 23:00Z' AND t < '2025-03-30 22:00Z' @ 23
          SELECT AREA FROM (SELECT time - INTERVAL '1 month' AS t, power FROM fleet) s WHERE t >= '2025-02-27' AND t < '2025-03-01' @ 120
          SELECT AREA FROM (SELECT d AT TIME ZONE 'Europe/Paris' AS t, 1 AS power FROM (VALUES (TIMESTAMP '2025-03-30')) v (d)) s WHERE t < '2025-03-30 22:00Z' @ 23
          """)
  void aShownTimeWeighsItsStoredInstants(String query, String expected) {
    client.backend.rows.clear();
    client.backend.now = nanosAt("00:00") + 280 * Timestamps.DAY;
    for (long hour = 0; hour < 15 * 24; hour++) {
      long time = client.backend.now - hour * Timestamps.HOUR;
      client.backend.rows.add(Arrays.asList(time, "marge", "t01", 1.0, -1L, null));
    }
    String sql =
        query
            .replace("AREA", "integral(power, t, INTERVAL '1 hour', 'locf')")
            .replace("LOCAL", "time AT TIME ZONE 'Europe/Paris'")
            .replace("DAY", "t >= '2025-03-30' AND t < '2025-03-31'");
    assertThat(client.run(sql))
        .as(sql)
        .map(row -> row.replace(' ', '_'))
        .containsExactly(expected.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT AREA FROM DATES WHERE DAY @ 23
          SELECT AREA FROM (SELECT to_char(LOCAL, 'YYYY-MM-DD')::date AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT make_date(2025, m, d) AS t, avg(power) AS power FROM (SELECT extract(month FROM LOCAL)::int AS m, extract(day FROM LOCAL)::int AS d, power FROM fleet) r GROUP BY 1) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT to_char(LOCAL, 'YYYY-MM-DD')::timestamp AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT DATE '2025-01-01' + (extract(doy FROM LOCAL)::int - 1) AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT TIMESTAMP '2025-01-01' + (extract(doy FROM LOCAL)::int - 1) * INTERVAL '1 day' AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT t::text::date AS t, power FROM DATES) r WHERE DAY @ 23
          SELECT AREA FROM DATES WHERE t BETWEEN '2025-03-29' AND '2025-03-31' @ 47
          SELECT AREA FROM DATES WHERE t >= (SELECT DATE '2025-03-30') AND t < TIMESTAMP '2025-03-31' @ 23
          SELECT AREA FROM DATES WHERE t >= '2025-03-30' AND t < 'infinity' @ 193
          SELECT t, AREA FROM DATES WHERE t >= '2025-03-29' AND t < '2025-03-31' GROUP BY t ORDER BY t @ 2025-03-29|24 2025-03-30|23
          SELECT AREA FROM (VALUES (1)) v LEFT JOIN DATES ON DAY @ 23
          SELECT AREA FROM (SELECT * FROM DATES UNION SELECT * FROM DATES) u WHERE DAY @ 23
          SELECT AREA FROM (SELECT (LOCAL)::date - 1 AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE t >= '2025-03-29' AND t < '2025-03-30' @ 23
          SELECT AREA FROM (SELECT t::timestamp AT TIME ZONE 'Europe/Paris' AS t, power FROM DATES) r WHERE t >= '2025-03-29 23:00Z' AND t < '2025-03-30 22:00Z' @ 23
          SELECT AREA FROM (SELECT t::timestamptz AS t, power FROM DATES) r WHERE DAY @ 23
          SELECT AREA FROM (SELECT t::date AS t, power FROM (SELECT date_trunc('day', LOCAL) AS t, avg(power) AS power FROM fleet GROUP BY 1) r) s WHERE DAY @ 23
          SELECT AREA FROM (SELECT date_trunc('month', t) AS t, avg(power) AS power FROM DATES GROUP BY 1) m WHERE t >= '2025-03-01' AND t < '2025-04-01' @ 743
          SELECT max(area) FROM (SELECT AREA OVER () AS area FROM DATES WHERE t BETWEEN '2025-03-30' AND '2025-03-31') w @ 23
          """)
  void aDateFromAnotherZoneWeighsItsStoredInstants(String query, String expected) {
    for (String zone : List.of("UTC", "Europe/Paris", "America/New_York")) {
      client.run("SET TIME ZONE '" + zone + "'");
      aShownTimeWeighsItsStoredInstants(
          query.replace(
              "DATES", "(SELECT (LOCAL)::date AS t, avg(power) AS power FROM fleet GROUP BY 1) s"),
          expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"UTC, 24", "Europe/Paris, 23"})
  void aDateThatComesFromNoInstantLiesInTheSessionsZone(String zone, String hours) {
    client.run("SET TIME ZONE '" + zone + "'");
    aShownTimeWeighsItsStoredInstants(
        "SELECT AREA FROM (VALUES (DATE '2025-03-29', 1), ('2025-04-01', 1)) v (t, power) WHERE DAY",
        hours);
    aShownTimeWeighsItsStoredInstants(
        "SELECT AREA FROM (SELECT to_char(time, 'YYYY-MM-DD')::date AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY",
        hours);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "to_timestamp(to_char(LOCAL, 'YYYY-MM-DD'), 'YYYY-MM-DD')",
        "to_char(LOCAL, 'YYYY-MM-DD')::timestamptz",
        "make_timestamptz(2025, extract(month FROM LOCAL)::int, extract(day FROM LOCAL)::int, 0, 0, 0)",
        "to_char(LOCAL, 'YYYY-MM-DD')::timestamp AT TIME ZONE 'Europe/Paris'"
      })
  void anInstantThatIsBuiltInTheZoneOfItsPartsIsReal(String day) {
    client.run("SET TIME ZONE 'Europe/Paris'");
    aShownTimeWeighsItsStoredInstants(
        "SELECT AREA FROM (SELECT %s AS t, avg(power) AS power FROM fleet GROUP BY 1) s WHERE DAY"
            .formatted(day),
        "23");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "to_timestamp(to_char(time AT TIME ZONE 'Europe/Paris', 'YYYY-MM-DD'), 'YYYY-MM-DD')",
        "to_timestamp(floor(extract(epoch FROM time AT TIME ZONE 'Europe/Paris') / 86400) * 86400)"
      })
  void anInstantThatIsBuiltFromTheReadingsOfAnotherZoneIsRefused(String day) {
    assertThat(
            client.failure(
                "SELECT integral(power, t) FROM (SELECT %s AS t, avg(power) AS power FROM fleet GROUP BY 1) s"
                    .formatted(day)))
        .hasMessageContaining("cannot undo a zone");
  }

  @Test
  void datesOfSeveralZonesAreRefused() {
    String days =
        "SELECT (time AT TIME ZONE '%s')::date AS t, avg(power) AS power FROM fleet GROUP BY 1";
    assertThat(
            client.failure(
                "SELECT integral(power, t) FROM (%s UNION ALL %s) u"
                    .formatted(days.formatted("Europe/Paris"), days.formatted("Asia/Tokyo"))))
        .hasMessageContaining("cannot undo a zone");
  }

  /** Each source hides a stretch of time, through which the last value before it would hold. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          (SELECT time, power, time::date AS day FROM fleet UNION ALL SELECT time, power, time::date FROM fleet WHERE farm = 'b') u WHERE day = '2024-07-01' @ time >= start
          (SELECT DISTINCT time, power, time < END AS early FROM fleet) s WHERE early @ time >= start
          (SELECT time_bucket('1 hour', time) AS time, time::date AS day, avg(power) AS power FROM fleet GROUP BY 1, 2) s WHERE day = '2024-07-01' @ time >= start
          (SELECT DISTINCT time, power, time::date AS day FROM fleet) s WHERE day IN (SELECT min(time)::date FROM fleet) @ looked up by time
          (SELECT DISTINCT time, power, time::date AS day FROM fleet) s JOIN (VALUES (current_date), (NULL)) days (day) USING (day) @ looked up by time
          (TOTALS GROUP BY 1 HAVING max(time) < END) s @ time >= start
          (SELECT *, lead(time) OVER (ORDER BY time) AS next FROM fleet) s WHERE next < END @ time >= start
          fleet, LATERAL (VALUES (time::date)) v (day) WHERE day = '2024-07-01' @ time >= start
          fleet WHERE (SELECT works FROM (VALUES (current_date, true)) days (day, works) WHERE day = time::date) @ looked up by time
          (SELECT f.* FROM fleet f LEFT JOIN fleet h ON h.time = f.time WHERE h.time IS NULL OR h.time < END) s @ joined table's time
          (SELECT f.* FROM fleet f LEFT JOIN (SELECT * FROM fleet WHERE time < END) h ON h.time = f.time WHERE coalesce(h.power, -1) >= 0) s @ joined table's time
          fleet WHERE time IN (SELECT time FROM fleet WHERE time < START) AND time < END @ joined table's time
          fleet f WHERE NOT EXISTS (SELECT FROM fleet WHERE time = f.time AND time >= START) @ joined table's time
          fleet f, LATERAL (SELECT FROM fleet WHERE time = f.time AND time < START LIMIT 1) h @ joined table's time
          (SELECT DISTINCT f.*, h.power AS other FROM fleet f LEFT JOIN (SELECT * FROM fleet WHERE time < END) h USING (time)) s WHERE other >= 0 @ joined table's time
          (SELECT f.* FROM fleet f ASOF JOIN (SELECT * FROM fleet WHERE time < START) p ON p.time >= f.time) s @ joined table's time
          (SELECT * FROM fleet EXCEPT SELECT * FROM fleet WHERE time >= START) s @ each branch
          (SELECT f.* FROM fleet f ASOF JOIN fleet p ON p.time <= f.time WHERE p.time < END) s @ joined table's time
          (SELECT *, row_number() OVER (ORDER BY time) AS n FROM fleet) s WHERE n <= 2 @ end the range
          (SELECT *, row_number() OVER (ORDER BY time DESC) AS n FROM fleet) s WHERE n > 2 @ end the range
          (SELECT f.time, h.power FROM fleet f LEFT JOIN fleet h ON h.time = f.time AND h.time < END) s @ joined table's time
          (SELECT f.time, h.power FROM fleet f LEFT JOIN fleet h ON h.time = f.time AND h.time < START) s WHERE time < END @ joined table's time
          (SELECT f.time, h.power FROM fleet f LEFT JOIN (SELECT * FROM fleet WHERE time < END) h USING (time)) s @ joined table's time
          (SELECT time, (SELECT power FROM fleet WHERE time = f.time AND time < END) AS power FROM fleet f) s @ joined table's time
          (SELECT * FROM fleet ORDER BY time LIMIT 2) s @ end the range
          fleet WHERE case WHEN power >= 0 THEN time end < END @ time >= start
          (SELECT time, case WHEN time < END THEN power end AS power FROM fleet) s @ ELSE or coalesce
          (SELECT DISTINCT time, case WHEN time < END THEN power end AS power FROM fleet) s @ ELSE or coalesce
          (SELECT case WHEN time < END THEN time end AS time, power FROM fleet) s @ ELSE or coalesce
          (SELECT * FROM fleet WHERE farm = 'marge' AND time < END UNION ALL SELECT * FROM fleet WHERE farm = 'b' AND time >= END) u @ each branch
          (SELECT * FROM fleet WHERE time < START AND time < END UNION ALL SELECT * FROM fleet WHERE time >= END) u @ each branch
          (SELECT *, 'old' FROM fleet WHERE time < START UNION ALL SELECT *, 'new' FROM fleet WHERE time >= START) u @ each branch
          (SELECT time, power FROM fleet WHERE time < START UNION ALL SELECT time, power FROM fleet WHERE time >= START AND time < END) s @ each branch
          fleet JOIN (SELECT time AS other FROM fleet) o ON other = time WHERE other >= START AND other < END @ joined table's time
          fleet JOIN (SELECT DISTINCT time FROM fleet) o USING (time) WHERE time < END @ only to a table
          (SELECT f.* FROM fleet f LEFT JOIN fleet h ON h.time = f.time WHERE h.time >= START AND h.time < END) s @ joined table's time
          (SELECT f.* FROM fleet f FULL JOIN fleet h ON h.time = f.time WHERE f.power >= 0 AND h.time >= START AND h.time < END) s @ joined table's time
          (SELECT f.* FROM fleet f LEFT JOIN (SELECT * FROM fleet WHERE time >= START AND time < END) h ON h.time = f.time WHERE h.power >= 0) s @ joined table's time
          (SELECT *, lag(time) OVER (ORDER BY time) AS before FROM fleet) s WHERE before IS NULL OR time - before < INTERVAL '1 day' @ time >= start
          (SELECT time, power, 'unknown' FROM fleet WHERE time < START UNION ALL SELECT time, power, power::text FROM fleet WHERE time >= START) u WHERE time < END @ each branch
          (SELECT f.time, coalesce(h.power, 0) AS power FROM fleet f LEFT JOIN fleet h ON h.time = f.time AND h.time < START) s @ joined table's time
          """)
  void aStretchOfTimeIsNeverJustHidden(String source, String message) {
    assertThat(client.failure(spelled("SELECT duration_where(power > 100, time) FROM " + source)))
        .as(source)
        .hasMessageContaining(message);
  }

  @Test
  void eachOuterRowCanGiveARange() {
    String query =
        spelled(
            "SELECT (SELECT duration_where(power > 100, time) FROM fleet WHERE time >= day - INTERVAL '2 hours' AND time < day)"
                + " FROM (VALUES (START), (END)) ends (day) ORDER BY day");
    assertThat(client.run(query)).containsExactly("00:10:00", "01:50:00");
    assertThat(client.run("EXPLAIN " + query)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          time >= START AND time < END @ name, time_bucket_gapfill('1 day', time) @ marge|22000|2 none|null|null
          time >= (SELECT START) AND time <= (SELECT max(time) + INTERVAL '65 minutes' FROM fleet) @ name @ marge|22000|2 none|null|1
          time >= START AND time <= END @ name @ marge|22000|2 none|null|1
          time > START AND time <= END @ name, time_bucket_gapfill('1 day', time) @ marge|22000|2 none|null|null
          """)
  void aRangeInAnOuterJoinKeepsTheRowsWithoutPartners(String range, String keys, String expected) {
    String query =
        "SELECT name, integral(power, time, INTERVAL '1 minute', 'locf'), count(*) FROM (VALUES ('marge'), ('none')) farms (name)"
            + " LEFT JOIN fleet ON farm = name AND %s GROUP BY %s ORDER BY name"
                .formatted(range, keys);
    assertThat(client.run(spelled(query))).containsExactly(expected.split(" "));
  }

  private static String spelled(String sql) {
    return sql.replace(
            "TOTALS",
            "SELECT time_bucket('1 minute', time) AS time, sum(power) AS power FROM fleet")
        .replace("START", "TIMESTAMPTZ '2024-07-01 09:00Z'")
        .replace("END", "TIMESTAMPTZ '2024-07-01 11:00Z'");
  }

  @Test
  void theSearchForSamplesEndsAtTheLongestGap() {
    String query =
        "SELECT integral(power, time, max_gap => '1 minute') FROM fleet WHERE time >= '2024-07-01 09:20Z' AND time < '2024-07-01 09:30Z'";
    assertThat(client.runOnGateway(query)).containsExactly("null");
    // The others ask for last values.
    assertThat(client.backend.scans)
        .filteredOn(scan -> scan.maxTime() != Long.MAX_VALUE)
        .hasSizeGreaterThan(2)
        .allMatch(scan -> scan.minTime() >= nanosAt("09:19") && scan.maxTime() < nanosAt("09:31"));
  }

  private static long nanosAt(String time) {
    return Instant.EPOCH.until(Instant.parse("2024-07-01T" + time + ":00Z"), ChronoUnit.NANOS);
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
          SELECT integral(power, time), integral(power * price, time) FROM fleet JOIN (VALUES (TIMESTAMPTZ '2024-07-01 09:00Z', 2), ('2024-07-01 11:00Z', 3)) p (hour, price) ON hour = date_trunc('hour', time) WHERE time < now() @ looked up by time
          SELECT integral(n, t), integral(power, t) FROM (SELECT time_bucket('1 hour', time) AS t, power, count(*) AS n FROM fleet GROUP BY 1, 2) s @ group by that key
          SELECT integral(power, time) FROM (SELECT * FROM fleet WHERE time < (SELECT min(time) FROM fleet) UNION ALL SELECT * FROM fleet WHERE time < (SELECT max(time) FROM fleet)) u @ each branch
          SELECT integral(power, (time AT TIME ZONE 'Europe/Paris')::timestamp(0)) FROM fleet @ the stored time
          SELECT integral(power, coalesce(t, now())) FROM (SELECT DISTINCT time + INTERVAL '1 month' AS t, power FROM fleet) s @ the stored time
          SELECT integral(power, time AT TIME ZONE farm) FROM fleet @ the stored time
          SELECT integral(power, t) FROM (SELECT time AS t, power FROM fleet UNION ALL SELECT time + INTERVAL '1 year', power FROM fleet) u @ the stored time
          SELECT integral(power, t) FROM (SELECT time AT TIME ZONE 'Europe/Paris' AS t, power FROM fleet) s WHERE t < '2023-10-29 02:30' @ comes twice
          SELECT integral(power, time, max_gap => '1 month') FROM fleet @ max_gap of integral() must be greater than zero, and have no months
          SELECT coverage(power, time, max_gap => '0 s') FROM fleet @ greater than zero
          SELECT coverage(power, time, max_gap => NULL) FROM fleet @ must not be null
          SELECT coverage(power, time, max_gap => power * INTERVAL '1 s') FROM fleet @ not constant
          SELECT coverage(power, time, max_gap => '1 s', max_gap => '2 s') FROM fleet @ twice
          SELECT coverage(power, time, gap => '1 s') FROM fleet @ takes only "max_gap" by name
          SELECT counter_increase(power, time, max_gap => '1 s') FROM fleet @ takes no max_gap
          SELECT coverage(power, time, max_gap => '1 s') FROM fleet WHERE extract(hour FROM time) = 9 @ time >= start
          SELECT integral(power, time, INTERVAL '1 hour', 'spline') FROM fleet @ 'linear' or 'locf'
          SELECT integral(power, time) FROM fleet GROUP BY to_char(time, 'HH24') @ time_bucket
          SELECT integral(power, time) FROM fleet, (VALUES (1), (2)) twice @ two rows of one series
          SELECT duration_where(power > 0, time) FROM fleet WHERE time::date = '2024-06-30' @ time >= start
          SELECT integral(CASE WHEN extract(hour FROM time) < 9 THEN power WHEN extract(hour FROM time) > 9 THEN 0 END, time) FROM fleet @ ELSE or coalesce
          SELECT integral(power, time) FILTER (WHERE time < '2024-07-01 10:00Z') FROM fleet WHERE time < '2024-07-01 11:00Z' @ ELSE or coalesce
          SELECT integral(power, time) FILTER (WHERE time < '2024-07-01 11:00Z') FROM fleet WHERE time < '2024-07-01 11:00Z' @ ELSE or coalesce
          SELECT integral(power, time) FILTER (WHERE extract(hour FROM time) <> 9) FROM fleet @ ELSE or coalesce
          SELECT integral(power, time) FROM fleet WHERE extract(hour FROM time) = 9 @ time >= start
          SELECT integral(power, time) FROM fleet WHERE time < '2024-07-01 09:00Z' OR farm = 'b' @ time >= start
          SELECT integral(power, time) FROM (SELECT * FROM fleet WHERE time < '2024-07-01 10:00Z' UNION ALL SELECT * FROM fleet WHERE time < '2024-07-01 11:00Z') u @ each branch
          SELECT duration_where(p > 0, m) FROM (SELECT time_bucket('1 minute', time) m, sum(power) p FROM fleet WHERE time::date = '2024-06-30' GROUP BY 1) s @ time >= start
          SELECT duration_where(power > 0, time + power * INTERVAL '1 hour') FROM fleet WHERE time < '2024-07-01 10:00Z' @ own time
          SELECT integral(power, time) FROM fleet JOIN (VALUES (now()), (now() - INTERVAL '1 day')) days (last) ON time < last AND time >= last - INTERVAL '1 day' GROUP BY last @ LATERAL
          """)
  void whatHasNoAnswerIsRefused(String sql, String message) {
    assertThat(client.failure(sql)).hasMessageContaining(message);
  }
}
