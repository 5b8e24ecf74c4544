package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.View;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a row is a sample may depend on its time only through the range. */
class HiddenTimesTest {
  private final Client client = new Client();

  /** It is noon. The turbine has sent 100 kW at every hour from 6:00 to 11:00. */
  @BeforeEach
  void addRows() {
    for (int hours = 1; hours <= 6; hours++) {
      client.backend.add(60 * hours, "marge", "t01", 100.0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          nullif(CASE WHEN time < TEN THEN power ELSE 0 END, 0) @ fleet r
          nullif(power * (time < TEN)::int, 0) @ fleet r
          nullif(CASE WHEN time < TEN THEN power ELSE power * 0 END, 0) @ fleet r
          nullif(power * CASE WHEN time < TEN THEN 1 ELSE 0 END, 0) @ fleet r
          nullif(power * sign(greatest(0, extract(epoch FROM TEN - time))), 0) @ fleet r
          (ARRAY[power])[(time < TEN)::int] @ fleet r
          power * array_position(ARRAY['08', '09'], to_char(time, 'HH24')) @ fleet r
          power * (time < TEN OR NULL)::int @ fleet r
          CASE WHEN time < TEN THEN power ELSE 2 * CASE WHEN farm = 'b' THEN power END END @ fleet r
          coalesce(CASE WHEN time < TEN THEN power END, CASE WHEN farm = 'b' THEN power END) @ fleet r
          CASE WHEN HOUR BETWEEN 0 AND 5 THEN 1 WHEN HOUR BETWEEN 6 AND 22 THEN power END @ fleet r
          nullif(power, 0) @ (SELECT time, sum(CASE WHEN time < TEN THEN power ELSE 0 END) AS power FROM fleet GROUP BY 1) r
          power @ (SELECT * FROM fleet WHERE power * extract(epoch FROM TEN - time) > 0) r
          power @ (SELECT time, sum(power) AS power FROM fleet WHERE date_trunc('hour', time) < TEN GROUP BY 1) r
          r.power @ fleet r ASOF JOIN fleet p ON p.time <= r.time JOIN (SELECT 1) one ON p.time < TEN
          r.power @ fleet r ASOF JOIN EARLY p ON p.time >= r.time
          p.power @ fleet r JOIN fleet p ON p.time = date_trunc('hour', r.time) AND p.time <= TEN
          p.power @ fleet r JOIN fleet p ON p.time = date_trunc('hour', r.time) AND p.time = TEN
          p.power @ fleet r ASOF JOIN EARLY p ON p.time <= r.time JOIN (SELECT 1) one ON r.time - p.time < INTERVAL '1 minute'
          p.power @ fleet r ASOF JOIN EARLY p ON p.time <= r.time JOIN (SELECT 1) one ON p.time > r.time - INTERVAL '1 minute'
          p.power @ fleet r ASOF JOIN fleet p ON p.time <= r.time JOIN (SELECT 1) one ON (r.time - p.time > INTERVAL '1 minute' OR r.time < TEN)
          r.power @ fleet r ASOF JOIN EARLY p ON p.time <= r.time AND p.time > r.time - INTERVAL '1 minute'
          power @ (SELECT * FROM fleet f WHERE (SELECT max(time) FROM fleet WHERE time <= f.time) < TEN) r
          CASE WHEN p.time < TEN THEN r.power END @ fleet r ASOF JOIN fleet p ON p.time <= r.time
          CASE WHEN p.time < TEN THEN r.power END @ fleet r LEFT JOIN fleet p ON p.time = r.time
          CASE WHEN p.time IS NOT NULL THEN r.power END @ fleet r LEFT JOIN EARLY p ON p.time = r.time
          CASE WHEN time IN (SELECT time FROM EARLY p) THEN power END @ fleet r
          nullif(coalesce(p.power, 0), 0) @ fleet r LEFT JOIN EARLY p ON p.time = r.time
          p.power @ fleet r FULL JOIN EARLY p ON p.time = r.time
          p.power @ fleet r LEFT JOIN EARLY p ON p.time = date_trunc('hour', r.time)
          p.power @ fleet r LEFT JOIN fleet p ON date_trunc('hour', p.time) = r.time AND p.time < TEN
          p.power @ fleet r LEFT JOIN EARLY p ON r.time >= p.time AND r.time < p.time + INTERVAL '1 hour'
          p.power @ fleet r LEFT JOIN fleet p ON p.time = r.time AND r.time < TEN
          p.power @ fleet r LEFT JOIN fleet p ON p.time = r.time AND p.time < (SELECT max(TEN) FROM fleet)
          p.power @ fleet r LEFT JOIN fleet p ON p.time = r.time AND r.time < (SELECT max(TEN) FROM fleet)
          p.power @ fleet r LEFT JOIN (fleet p JOIN EARLY q ON q.time = p.time) ON p.time = r.time
          q.power @ fleet r LEFT JOIN fleet p ON p.time = r.time LEFT JOIN EARLY q ON q.time = p.time
          (SELECT max(power) FROM fleet WHERE r.time < TEN) @ fleet r
          power * price @ (SELECT n, n + 1 AS price FROM generate_series(0, 23) n GROUP BY 1, 2) p JOIN fleet r ON n = HOUR AND n < 10
          power @ (SELECT f.time, p.power FROM fleet f LEFT JOIN EARLY p USING (time) UNION ALL SELECT time, power FROM fleet WHERE farm = 'b') r
          """)
  void aLooseEndDoesNotExcuseAHiddenOne(String value, String source) {
    for (String range : new String[] {"true", "r.time < now()"}) {
      assertThatThrownBy(() -> client.run(query(value, source, range)), "%s of %s", value, source)
          .as("%s of %s", value, source)
          .hasMessageContaining("a time-weighted aggregate ");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          coalesce(CASE WHEN HOUR < 6 THEN 1 END, power) @ fleet r
          p.power @ fleet r JOIN fleet p ON p.time = date_trunc('hour', r.time) AND p.time <= now()
          p.power @ fleet r JOIN fleet p ON p.time = date_trunc('hour', r.time) AND p.time > '2024-01-01'
          p.power @ fleet r JOIN fleet p ON p.time = date_trunc('hour', r.time) AND p.time BETWEEN EIGHT AND TEN
          p.power @ fleet r JOIN (SELECT * FROM fleet WHERE time <= now()) p ON p.time = time_bucket('1 hour', r.time)
          p.power @ fleet r LEFT JOIN fleet p ON p.time = date_trunc('hour', r.time) AND p.time BETWEEN EIGHT AND '2024-07-01 09:00Z'
          p.power @ fleet r LEFT JOIN fleet p ON date_trunc('hour', p.time) = r.time AND p.time < TEN
          CASE WHEN HOUR < 6 THEN 1 ELSE power END @ fleet r
          CASE WHEN farm = 'b' THEN NULL WHEN power > 0 THEN power + 0 * HOUR END @ fleet r
          coalesce(power * (ARRAY[1, 2])[HOUR::int / 12 + 1], 0) @ fleet r
          CASE WHEN time::date IN (SELECT day FROM (VALUES (current_date), (NULL)) d (day)) THEN power ELSE 0 END @ fleet r
          power * price @ fleet r JOIN (VALUES (8, 1), (9, 1)) p (n, price) ON n = HOUR
          p.power @ fleet r ASOF JOIN fleet p ON p.time <= r.time AND p.time > r.time - INTERVAL '1 minute'
          p.power @ fleet r, LATERAL (SELECT power FROM fleet WHERE time <= r.time ORDER BY time DESC LIMIT 1) p
          (SELECT power FROM fleet WHERE time = date_trunc('hour', r.time)) @ fleet r
          q.power @ fleet r JOIN fleet p USING (time) JOIN fleet q ON q.time = date_trunc('hour', p.time)
          power @ fleet r JOIN (SELECT turbine, max(time) FROM EARLY e GROUP BY 1) p USING (turbine)
          power @ (SELECT * FROM fleet WHERE turbine IN (SELECT turbine FROM EARLY e)) r
          power * price @ fleet r JOIN (VALUES (DATE '2024-07-01', 1)) p (day, price) ON day = time::date
          power * price @ fleet r ASOF JOIN (VALUES (0, 1), (22, 2)) p (since, price) ON since <= HOUR
          power * price @ fleet r LEFT JOIN (VALUES (8, 'a'), (9, 'a')) h (n, band) ON n = HOUR LEFT JOIN (VALUES ('a', 1), ('b', 2)) p (band, price) USING (band)
          """)
  void aTestThatHidesNothingInTheRangeIsAllowed(String value, String source) {
    assertThat(client.run(query(value, source, "r.time >= EIGHT AND r.time < TEN")))
        .as("%s of %s", value, source)
        .containsExactly("200");
  }

  /** Most of these hide nothing from these rows, but no plain rule shows that. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          CASE WHEN HOUR BETWEEN 0 AND 5 THEN 1 WHEN HOUR BETWEEN 6 AND 23 THEN power END @ fleet r
          CASE WHEN extract(isodow FROM time) IN (6, 7) THEN 1 WHEN extract(isodow FROM time) <= 5 AND HOUR < 6 THEN 2 WHEN HOUR::int >= 6 THEN power END @ fleet r
          CASE extract(quarter FROM time AT TIME ZONE 'Europe/Paris') WHEN 1 THEN 1 WHEN 2 THEN 2 WHEN 3 THEN power WHEN 4 THEN 4 END @ fleet r
          CASE WHEN time::time >= '00:00' AND time::time < '06:00' THEN 1 WHEN time::time >= '06:00' THEN power END @ fleet r
          CASE WHEN time::date BETWEEN '2024-01-01' AND '2024-06-30' THEN 1 WHEN time::date BETWEEN '2024-07-01' AND '2024-12-31' THEN power END @ fleet r
          CASE extract(year FROM time) WHEN 2023 THEN 1 WHEN 2024 THEN power END @ fleet r
          CASE WHEN HOUR < 6 AND power > 0 THEN 1 WHEN HOUR >= 6 AND power > 0 THEN power END @ fleet r
          CASE WHEN power < 0 THEN NULL WHEN HOUR < 6 THEN 1 ELSE power END @ fleet r
          CASE WHEN HOUR < 6 THEN 2 * nullif(power, -1) ELSE nullif(power, -1) END @ fleet r
          power * (ARRAY[1, 2])[HOUR::int / 12 + 1] @ fleet r
          nullif(CASE WHEN time < TEN THEN power ELSE 0 END, 0) @ fleet r
          power @ (SELECT time, avg(CASE WHEN HOUR <= 5 THEN 1 WHEN HOUR >= 6 THEN power END) AS power FROM fleet r GROUP BY 1) r
          power @ (SELECT time, sum(power) AS power FROM fleet WHERE time::date = '2024-07-01' GROUP BY 1) r
          power @ (SELECT time, sum(power) AS power FROM fleet GROUP BY 1 HAVING count(time) > 0) r
          power * 3600 / nullif(extract(epoch FROM time - before), 0) @ (SELECT *, lag(time) OVER (ORDER BY time) AS before FROM fleet) r
          r.power @ fleet r ASOF JOIN fleet p ON p.time <= r.time JOIN (SELECT 1) one ON p.time >= EIGHT AND p.time < TEN
          p.power @ fleet r ASOF JOIN (SELECT * FROM fleet WHERE time < EIGHT) p ON p.time <= r.time
          price @ fleet r JOIN (SELECT date_trunc('hour', time) AS h, avg(power) AS price FROM fleet WHERE time <= now() GROUP BY 1) p ON h = date_trunc('hour', r.time)
          p.power @ fleet r ASOF JOIN fleet p ON p.time <= r.time JOIN (SELECT 1) one ON r.time - p.time < INTERVAL '2 hours'
          p.power @ fleet r ASOF JOIN fleet p ON p.time <= r.time JOIN (SELECT 1) one ON p.time > r.time - INTERVAL '2 hours'
          p.power @ fleet r ASOF LEFT JOIN EARLY p ON p.time <= r.time AND p.time > r.time - INTERVAL '1 minute'
          p.power @ fleet r JOIN fleet p ON p.time = (SELECT max(time) FROM fleet WHERE time <= r.time)
          p.power @ fleet r LEFT JOIN fleet p ON p.time = r.time AND p.time::date = '2024-07-01'
          p.power @ fleet r LEFT JOIN fleet p ON p.time = r.time - INTERVAL '1 hour' AND p.time < '2024-07-01 09:00Z'
          p.power @ fleet r LEFT JOIN fleet p ON p.time + INTERVAL '1 hour' = r.time AND p.time < '2024-07-01 09:00Z'
          p.power @ fleet r LEFT JOIN EARLY p ON r.time >= p.time AND r.time < p.time + INTERVAL '1 hour'
          p.power @ fleet r LEFT JOIN (SELECT date_trunc('hour', time) AS h, avg(power) AS power FROM EARLY e GROUP BY 1) p ON h = r.time
          p.power @ fleet r LEFT JOIN (SELECT time::date AS d, avg(power) AS power FROM EARLY e GROUP BY 1) p ON d = r.time::date
          p.power @ fleet r LEFT JOIN (fleet p JOIN EARLY q ON q.time = p.time) ON p.time = r.time
          q.power @ fleet r LEFT JOIN fleet p ON p.time = r.time LEFT JOIN EARLY q ON q.time = p.time
          coalesce(p.power, 100) @ fleet r LEFT JOIN fleet p ON p.time = r.time AND p.time < EIGHT
          power * price @ fleet r LEFT JOIN (VALUES (EIGHT, NULL, 1), (EIGHT, EIGHT, 2)) p (since, until, price) ON time >= since AND (until IS NULL OR time < until) AND (until IS NULL OR until > now())
          power @ (SELECT f.time, p.power FROM fleet f LEFT JOIN EARLY p USING (time) UNION ALL SELECT time, power FROM fleet WHERE farm = 'b') r
          CASE WHEN time >= EIGHT AND time < TEN THEN power END @ fleet r
          nullif(power * (time BETWEEN EIGHT AND TEN)::int, 0) @ fleet r
          CASE WHEN time >= EIGHT - INTERVAL '10 minutes' THEN power END @ fleet r
          nullif(CASE WHEN HOUR < 9 THEN power * 10 ELSE power END, -1) @ fleet r
          nullif(power / CASE WHEN time < TEN THEN 0.1 ELSE 1 END, -1) @ fleet r
          p.power @ fleet r LEFT JOIN fleet p ON p.time = r.time AND p.time >= (SELECT min(time) FROM fleet)
          p.power @ fleet r ASOF JOIN fleet p ON p.time <= r.time AND p.time >= greatest(EIGHT, r.time - INTERVAL '1 day')
          p.power @ fleet r JOIN (SELECT date_trunc('minute', time) AS m, avg(power) AS power FROM SAME GROUP BY 1) p ON m = date_trunc('minute', r.time)
          power + coalesce(n, 0) @ fleet r LEFT JOIN (SELECT time AS given, power AS n FROM SAME) p ON given::date = time::date
          s @ fleet r LEFT JOIN (SELECT time::date AS d, sum(power) AS s FROM SAME GROUP BY 1) p ON d = r.time::date
          s @ fleet r LEFT JOIN LATERAL (SELECT sum(power) AS s FROM SAME AND time <= r.time) p ON true
          s @ fleet r LEFT JOIN (SELECT time, sum(power) OVER (ORDER BY time) AS s FROM SAME) p ON p.time = r.time
          power @ fleet r JOIN (VALUES ('t01', NULL), ('t09', EIGHT)) a (id, until) ON id = turbine AND (until IS NULL OR time < until)
          power * price @ fleet r ASOF JOIN (VALUES (EIGHT, TEN, 1), (TEN, now(), 2)) p (since, until, price) ON since <= time AND until > time
          power @ (SELECT * FROM fleet f WHERE NOT EXISTS (SELECT FROM fleet WHERE power = 0 AND time <= f.time LIMIT 1)) r
          power * n @ fleet r JOIN generate_series(1, 8) n ON n = HOUR
          p.power @ fleet r JOIN (SELECT CASE WHEN time < TEN THEN time END AS t, power FROM fleet) p ON t = time
          p.power @ fleet r JOIN fleet p ON p.time = CASE WHEN HOUR < 9 THEN r.time END
          CASE WHEN day IS NULL THEN power END @ fleet r LEFT JOIN (VALUES (current_date), (NULL)) d (day) ON day = time::date
          """)
  void aShapeThatIsNotListedIsRefused(String value, String source) {
    assertThat(client.failure(query(value, source, "r.time >= EIGHT AND r.time < TEN")))
        .as("%s of %s", value, source)
        .hasMessageStartingWith("a time-weighted aggregate");
  }

  /** Each leaves out the samples from 9:00 on, by way of what a lookup finds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "fleet r ASOF JOIN TARIFFS ON since <= HOUR JOIN (SELECT 1) one ON tariff = 'night'",
        "fleet r ASOF JOIN (VALUES (8), (20)) p (n) ON n <= HOUR::int % 9",
        "fleet r JOIN (SELECT 1) one ON (SELECT tariff FROM TARIFFS WHERE since <= HOUR ORDER BY since DESC LIMIT 1) = 'night'",
        "fleet r LEFT JOIN TARIFFS ON since = HOUR JOIN (SELECT 1) one ON coalesce(tariff, 'x') NOT IN (SELECT max('day') FROM fleet)",
        "fleet r LEFT JOIN TARIFFS ON since = HOUR JOIN (SELECT 1) one ON NOT EXISTS (SELECT FROM fleet WHERE power > since)",
        "fleet r LEFT JOIN TARIFFS ON since = HOUR JOIN (SELECT 1) one ON NOT EXISTS (SELECT FROM fleet WHERE turbine > tariff)",
        "fleet r LEFT JOIN TARIFFS ON since = HOUR JOIN (SELECT 1) one ON (SELECT count(*) FROM fleet WHERE turbine > tariff) = 0",
        "fleet r LEFT JOIN TARIFFS ON since = HOUR LEFT JOIN (VALUES ('day'), ('peak')) dear (name) ON name = tariff JOIN (SELECT 1) one ON name IS NULL",
        "fleet r LEFT JOIN (VALUES (EIGHT), (NULL)) p (hour) ON hour = date_trunc('hour', r.time) ASOF JOIN (VALUES (EIGHT), (TEN)) q (since) ON since <= hour",
        "fleet r LEFT JOIN (SELECT since, true AS hit FROM TARIFFS) p ON since = HOUR JOIN (SELECT 1) one ON hit IS NULL",
        "fleet r JOIN (SELECT 1) one ON (SELECT 1 FROM TARIFFS WHERE since = HOUR) IS NULL",
        "(SELECT *, unnest(CASE WHEN HOUR < 9 THEN ARRAY[1] END) FROM fleet r) r"
      })
  void noDetourLetsTheTimePickSamples(String source) {
    String tariffs = "(VALUES (0, 'night'), (9, 'day')) t (since, tariff)";
    String sql =
        query("r.power", source.replace("TARIFFS", tariffs), "r.time >= EIGHT AND r.time < TEN");
    assertThat(client.failure(sql)).as(source).hasMessageStartingWith("a time-weighted aggregate");
  }

  /** The range starts half an hour after a sample. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          p.power @ fleet r LEFT JOIN fleet p ON p.time = date_trunc('minute', r.time) AND p.time >= HALF
          coalesce(p.power, 0) @ fleet r LEFT JOIN fleet p ON p.time = r.time AND p.time >= HALF
          p.power @ fleet r LEFT JOIN fleet p ON p.time = r.time AND p.time >= HALF - INTERVAL '10 minutes'
          p.power @ fleet r JOIN (SELECT * FROM fleet WHERE time >= HALF AND time < TEN) p USING (time)
          """)
  void aJoinedRangeKeepsTheSampleBeforeIt(String value, String source) {
    String sql = query(value, source, "r.time >= HALF AND r.time < TEN");
    assertThat(client.run(sql.replace("HALF", "TIMESTAMPTZ '2024-07-01 08:30Z'")))
        .containsExactly("150");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<= '2024-07-01 09:00Z'", "<= '2024-07-01 09:59:59Z'"})
  void hourlyPricesMayRepeatTheRangeByTheirLastHour(String end) {
    String source = "fleet r JOIN fleet p ON p.time = date_trunc('hour', r.time)";
    String sql = query("p.power", source, "r.time >= EIGHT AND r.time < TEN AND p.time " + end);
    assertThat(client.run(sql.replace("locf", "linear"))).containsExactly("200");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          CASE WHEN HOUR < 6 THEN power ELSE $3 END @ fleet r
          coalesce(p.power, $3) @ fleet r LEFT JOIN fleet p ON p.time = date_trunc('hour', r.time)
          p.power @ fleet r JOIN fleet p ON p.time = date_trunc('hour', r.time) AND p.time >= $1
          """)
  void aParameterIsNotJudgedBeforeItHasAValue(String value, String source) {
    assertThat(client.describe(query(value, source, "r.time >= $1 AND r.time < $2")))
        .containsExactly("integral");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          power @ fleet r @ HOUR < 6 @ no test of its time
          CASE WHEN HOUR < 6 THEN power END @ fleet r @ true @ ELSE
          power @ fleet r JOIN (SELECT DISTINCT time FROM fleet) p USING (time) @ true @ only to a table
          p.power @ fleet r JOIN fleet p USING (time) @ p.time >= EIGHT @ joined table's time
          power @ (SELECT * FROM fleet LIMIT 3) r @ true @ end the range
          power @ (SELECT time, energy, max(power) AS power FROM fleet GROUP BY 1, 2) r @ true @ the series
          """)
  void aViewThatNoReaderCouldUseIsNotMade(
      String value, String source, String range, String refusal) {
    assertThat(client.failure("CREATE VIEW v AS " + query(value, source, range)))
        .hasMessageContaining(refusal);
    assertThat(client.backend.changes).noneMatch(SchemaChange.CreateView.class::isInstance);
  }

  /** In Tokyo the joined day takes in the range, and in UTC it does not. */
  @Test
  void aViewThatSuitsSomeReadersIsMade() {
    String sql =
        query(
            "p.power",
            "fleet r JOIN fleet p ON p.time = r.time AND p.time >= date_trunc('day', now())",
            "r.time >= now() - INTERVAL '15 hours' AND r.time < TEN");
    assertThat(client.failure(sql)).hasMessageContaining("joined table's time");
    client.run("CREATE VIEW v AS " + sql);
    View view = ((SchemaChange.CreateView) client.backend.changes.getLast()).view();
    client.backend.view = TableSchema.ofView(8, 1, "v", 1, view);
    client.backend.mirroredView = client.backend.view;

    assertThat(client.failure("SELECT * FROM v")).hasMessageContaining("joined table's time");
    client.run("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(client.run("SELECT * FROM v")).containsExactly("400");
  }

  @Test
  @Timeout(60)
  void aLongTariffAndADeepValueAreJudged() {
    String week =
        IntStream.range(0, 7 * 24)
            .mapToObj(n ->
                "WHEN extract(dow FROM time) = %d AND HOUR = %d THEN power"
                    .formatted(n / 24, n % 24))
            .collect(Collectors.joining(" ", "CASE ", " ELSE 0 END"));
    String deep = "coalesce(CASE WHEN HOUR >= 0 THEN ".repeat(14) + "power" + " END, 0)".repeat(14);
    for (String value : List.of(week, deep)) {
      assertThat(client.run(query(value, "fleet r", "time >= EIGHT AND time < TEN")))
          .containsExactly("200");
    }
  }

  private static String query(String value, String source, String range) {
    return "SELECT integral(%s, r.time, INTERVAL '1 hour', 'locf') FROM %s WHERE %s"
        .formatted(value, source, range)
        .replace("EARLY", "(SELECT * FROM fleet WHERE time < TEN)")
        .replace("SAME", "fleet WHERE time >= EIGHT AND time < TEN")
        .replace("HOUR", "extract(hour FROM r.time)")
        .replace("EIGHT", "TIMESTAMPTZ '2024-07-01 08:00Z'")
        .replace("TEN", "TIMESTAMPTZ '2024-07-01 10:00Z'");
  }
}
