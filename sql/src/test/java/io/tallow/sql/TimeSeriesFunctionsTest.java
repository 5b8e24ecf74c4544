package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What PostgreSQL lacks, and so cannot be compared with it. */
class TimeSeriesFunctionsTest {
  private final Client client = new Client();

  @BeforeEach
  void addRows() {
    client.backend.rowsInPage = 2;
    client.backend.add(1, "marge", "t01", 40.0);
    client.backend.add(3, "marge", "t01", null);
    client.backend.add(4, "marge", "t01", 10.0);
    client.backend.add(5, "marge", "t01", 30.0);
    client.backend.add(2, "marge", "t02", 7.0);
  }

  /** PostgreSQL gives "-1 mons +30 days 23:20:00" for the first. */
  @ParameterizedTest
  @CsvSource({
    "02:10+01, 02:50+02, 00:20:00",
    "02:50+02, 02:10+01, -00:20:00",
    "02:50+01, 02:10+02, 00:40:00",
    "02:10+01, 02:10+02, 00:00:00"
  })
  void anAgeKeepsItsSignInAnHourThatRepeats(String later, String earlier, String age) {
    client.run("SET timezone = 'Europe/Paris'");
    String sql =
        "SELECT age(timestamptz '2024-10-27 %s', timestamptz '2024-10-27 %s')::text"
            .formatted(later, earlier);
    assertThat(client.run(sql)).containsExactly(age);
  }

  @Test
  void gapsAreFilledWithinEachSeries() {
    assertThat(
            client.run(
                """
                SELECT turbine, extract(minute from time_bucket_gapfill('1 minute', time)), count(*),
                       locf(avg(power)), interpolate(avg(power))
                FROM fleet WHERE time >= now() - INTERVAL '4 minutes' AND time < now() + INTERVAL '1 minute'
                GROUP BY turbine, time_bucket_gapfill('1 minute', time) ORDER BY 1, 2\
                """))
        .containsExactly(
            "t01|0|null|40|null",
            "t01|56|1|10|10",
            "t01|57|1|10|20",
            "t01|58|null|10|30",
            "t01|59|1|40|40",
            "t02|0|null|7|null",
            "t02|56|null|null|null",
            "t02|57|null|null|null",
            "t02|58|1|7|7",
            "t02|59|null|7|null");
  }

  @Test
  void aValueFromBeforeTheRangeFillsItsStart() {
    assertThat(
            client.run(
                """
                SELECT turbine, locf(avg(power), prev => (SELECT last(power, time) FROM fleet earlier
                         WHERE earlier.turbine = f.turbine AND time < now() - INTERVAL '3 minutes'))
                FROM fleet f WHERE time >= now() - INTERVAL '3 minutes' AND time < now()
                GROUP BY turbine, time_bucket_gapfill('1 minute', time)
                ORDER BY 1, time_bucket_gapfill('1 minute', time)\
                """))
        .containsExactly("t01|10", "t01|10", "t01|40", "t02|null", "t02|7", "t02|7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          lag(power) IGNORE NULLS OVER w @ null 30 10 10
          lag(power, 2, -1) IGNORE NULLS OVER w @ -1 -1 30 30
          lead(power) IGNORE NULLS OVER w @ 10 40 40 null
          lead(power) RESPECT NULLS OVER w @ 10 null 40 null
          last_value(power) IGNORE NULLS OVER w @ 30 10 10 40
          first_value(power) IGNORE NULLS OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) @ 10 40 40 null
          nth_value(power, 3) IGNORE NULLS OVER w @ null null null 40
          """)
  void windowsCanPassOverNulls(String call, String expected) {
    String rows =
        "SELECT v FROM (SELECT time, %s AS v FROM fleet WHERE farm = 'marge' AND turbine = 't01' WINDOW w AS (ORDER BY time)) t"
            .formatted(call);
    assertThat(client.run(rows + " ORDER BY time")).containsExactly(expected.split(" "));
    // With a filter, lag and lead run in the scan.
    assertThat(client.run(rows + " WHERE v IS DISTINCT FROM 0 ORDER BY time"))
        .containsExactly(expected.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          ASOF JOIN p ON p.turbine = f.turbine AND p.time <= f.time @ 10|1 null|1 40|2
          ASOF LEFT JOIN p USING (turbine, time) @ 30|null 10|1 null|1 7|null 40|2
          ASOF JOIN p ON p.turbine = f.turbine AND p.time < f.time @ null|1 40|2
          ASOF JOIN p ON p.time > f.time @ 30|1 10|2 null|2
          ASOF JOIN p ON p.time <= f.time AND p.time > f.time - INTERVAL '1 minute' @ 10|1 7|2
          """)
  void anAsOfJoinTakesTheNearestRow(String join, String expected) {
    String limits =
        "WITH p (turbine, time, kw) AS (VALUES ('t01', now() - INTERVAL '2 minutes', 2), ('t01', now() - INTERVAL '4 minutes', 1))";
    for (String rows : List.of("fleet", "(SELECT * FROM fleet LIMIT 9)")) {
      assertThat(
              client.run(
                  "%s SELECT power, kw FROM %s f %s ORDER BY f.time".formatted(limits, rows, join)))
          .containsExactly(expected.split(" "));
    }
  }

  @Test
  void havingFindsTheGapsAndAStatedRangeLeavesOtherRowsOut() {
    String minutes =
        """
        SELECT extract(minute from time_bucket_gapfill('1 minute', time, now() - INTERVAL '3 minutes', now())) AS m, locf(avg(power))
        FROM fleet WHERE turbine = 't01' GROUP BY time_bucket_gapfill('1 minute', time, now() - INTERVAL '3 minutes', now()) %s ORDER BY m\
        """;
    assertThat(client.run(minutes.formatted(""))).containsExactly("57|null", "58|null", "59|40");
    assertThat(client.run(minutes.formatted("HAVING count(*) IS NULL"))).containsExactly("58|null");
  }

  @Test
  void aRangeWithoutRowsStillHasItsBuckets() {
    assertThat(
            client.run(
                """
                SELECT time_bucket_gapfill('1 day', time, 'Europe/Berlin', '2024-03-30 12:00Z', '2024-03-31 22:00Z'),
                       coalesce(sum(power), 0) FROM fleet WHERE farm = 'absent' GROUP BY 1\
                """))
        .containsExactly("2024-03-29 23:00:00+00|0", "2024-03-30 23:00:00+00|0");
  }

  @Test
  void timeWeightsSkipNullsAndIgnoreTheOrderOfArrival() {
    assertThat(
            client.run(
                """
                SELECT turbine, time_weighted_avg(power, time), time_weighted_avg(power, time, 'locf'),
                       median(power), first(power, time), last(power, time) FROM fleet GROUP BY 1 ORDER BY 1\
                """))
        .containsExactly("t01|23.75|20|30|30|40", "t02|7|7|7|7|7");
  }

  @Test
  void anApproximatePercentileOfFewValuesIsExact() {
    assertThat(
            client.run(
                """
                SELECT approx_percentile(power, 0.5), approx_percentile(0.75, percentile_agg(power)),
                       approx_percentile(power, ARRAY[0, 1]), approx_percentile(power, 0.5) FILTER (WHERE power > 99)
                FROM fleet GROUP BY turbine ORDER BY turbine\
                """))
        .containsExactly("30|35|{10,40}|null", "7|7|{7,7}|null");
  }

  @Test
  void unsignedValuesKeepAllTheirBits() {
    assertThat(
            client.run(
                "SELECT DISTINCT energy, energy - 1, energy > 5, energy > -1, energy = 18446744073709551615 FROM fleet"))
        .containsExactly("18446744073709551615|18446744073709551614|true|true|true");
    assertThat(client.failure("SELECT energy + 1::unsigned FROM fleet"))
        .hasMessageContaining("out of range");
    assertThat(client.failure("SELECT energy::bigint FROM fleet"))
        .hasMessageContaining("out of range");
  }

  @Test
  void aStatusWordIsTakenApartAfterArithmetic() {
    assertThat(
            client.run(
                """
                SELECT coalesce(w, 0) & 4, (w / 256) & 255, (w % 256) >> 1, bit_or(w + 1) OVER (), to_hex(w + 1), w / '1000' = w / 1000
                FROM (VALUES (1500::unsigned)) words (w)
                """))
        .containsExactly("4|5|110|1501|5dd|true");
  }

  @Test
  void anAsOfJoinFromAnArrayTakesTheEndAtItsElement() {
    Client fresh = new Client();
    fresh.backend.add(50, "marge", "t01", 1.0);
    fresh.backend.add(10, "marge", "t01", 2.0);

    assertThat(
            fresh.run(
                "SELECT power FROM unnest(ARRAY['2024-07-01 12:00Z']::timestamptz[]) u ASOF JOIN fleet ON time BETWEEN u - INTERVAL '1 h' AND u"))
        .containsExactly("2");
  }
}
