package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forms that analysts bring along from PostgreSQL and TimescaleDB. */
class EverydayQueriesTest {
  private final Client client = new Client();

  @BeforeEach
  void addRows() {
    client.backend.add(4, "marge", "t01", 7.0);
    client.backend.add(3, "marge", "t01", 8.0);
    client.backend.add(1, "homer", "t01", 9.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          sind(30), sind(180), sind(-90), cosd(60), cosd(90), cosd(840); 0.5|0|-1|0.5|0|-0.5
          tand(45), tand(90), tand(135), tand(180), tand(270), cotd(45); 1|Infinity|-1|0|-Infinity|1
          asind(0.5), asind(-1), acosd(0.5), acosd(-0.5), atand(1), atan2d(-1, -1); 30|-90|60|120|45|-135
          round(atan2d(avg(sind(x)), avg(cosd(x)))) FROM (VALUES (350.0), (20)) v (x); 5
          max(abs(sind(x) - sin(radians(x))) + abs(cosd(x) - cos(radians(x)))) < 1e-14 FROM generate_series(-720, 720) x; true
          max(abs(asind(sind(x)) - x) + abs(acosd(cosd(x + 90)) - x - 90)) < 1e-11 FROM generate_series(-90, 90) x; true
          string_agg(x, '/') FROM regexp_split_to_table('a, b,c', ', ?') x; a/b/c
          count(*), count(x) FROM string_to_table('a,-,c', ',', '-') x; 3|2
          count(DISTINCT (farm, turbine)), count((farm, NULL)) FROM fleet; 2|3
          count(DISTINCT (a, b)) FROM (VALUES (1.0, 0::float8), (1.00, '-0'), (NULL, NULL)) v (a, b); 2
          time_bucket('1 year', '2021-01-15Z'::timestamptz, origin => '2020-04-01Z')::date; 2020-04-01
          time_bucket('1 month', '2021-03-01 05:00Z'::timestamptz, INTERVAL '6 hours'); 2021-02-01 06:00:00+00
          time_bucket('3 months', '2021-03-01 05:00Z'::timestamptz, INTERVAL '1 month')::date; 2021-02-01
          time_bucket('1 month', '2021-04-15 03:00Z'::timestamptz, 'Europe/Paris', origin => '2020-01-15 05:00Z'); 2021-03-15 05:00:00+00
          """)
  void aQueryGivesItsRow(String query, String row) {
    assertThat(client.run("SELECT " + query)).containsExactly(row);
  }

  @Test
  void groupingByAWholeKeyAllowsTheTablesOtherColumns() {
    String query = "SELECT a.power, count(*) FROM fleet a JOIN fleet b USING (farm) GROUP BY ";

    assertThat(client.run(query + "a.farm, a.turbine, a.time HAVING a.power > 7 ORDER BY 1"))
        .containsExactly("8|2", "9|1");
    for (String keys :
        List.of(
            "a.farm, a.turbine",
            "b.farm, b.turbine, b.time",
            "ROLLUP (a.farm, a.turbine, a.time)")) {
      assertThat(client.failure(query + keys)).hasMessageContaining("must appear in the GROUP BY");
    }
  }

  @Test
  void gapsAreFilledBetweenTheValuesOfSubqueries() {
    assertThat(
            client.run(
                """
                SELECT max(power) FROM fleet
                WHERE time >= (SELECT min(time) FROM fleet) AND time <= (SELECT max(time) FROM fleet)
                GROUP BY time_bucket_gapfill('1 minute', time) ORDER BY time_bucket_gapfill('1 minute', time)
                """))
        .containsExactly("7", "8", "null", "9");
  }

  @Test
  void gapsAreFilledInTheRangeOfAJoin() {
    assertThat(
            client.run(
                """
                SELECT a.farm, max(power) FROM (VALUES ('homer'), ('lisa')) a (farm) LEFT JOIN fleet f
                ON f.farm = a.farm AND time BETWEEN now() - INTERVAL '2 minutes' AND now() - INTERVAL '1 minute'
                GROUP BY 1, time_bucket_gapfill('1 minute', time) ORDER BY 1, time_bucket_gapfill('1 minute', time)
                """))
        .containsExactly("homer|null", "homer|9", "lisa|null", "lisa|null");
  }

  @Test
  void aSubqueryNarrowsARangeOfLiterals() {
    assertThat(
            client.run(
                """
                SELECT max(power) FROM fleet
                WHERE time BETWEEN now() - INTERVAL '4 minutes' AND now() + INTERVAL '1 hour' AND time <= (SELECT max(time) FROM fleet)
                GROUP BY time_bucket_gapfill('1 minute', time) ORDER BY time_bucket_gapfill('1 minute', time)
                """))
        .containsExactly("7", "8", "null", "9");
  }
}
