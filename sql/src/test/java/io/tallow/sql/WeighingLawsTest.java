package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Timestamps;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every time-weighted answer obeys these laws, with the present and a change of clocks in its
 * range: neither a zone, a shift nor another aggregate changes it; adjacent ranges add up, and so
 * do buckets; and coverage never exceeds the time that has passed. Of these shapes, only a range
 * that ends at a repeated reading may be refused.
 */
class WeighingLawsTest {
  private static final long SEED = Long.getLong("tallow.seed", 1);
  private static final int QUERIES = Integer.getInteger("tallow.queries", 80);

  private static final List<String> ZONES = List.of("UTC", "Europe/Paris", "America/St_Johns");

  private static final List<String> TIMES =
      List.of(
          "time + INTERVAL '0 s'",
          "time AT TIME ZONE 'Europe/Paris'",
          "time AT TIME ZONE 'America/Los_Angeles'",
          "time AT TIME ZONE 'Europe/Paris' AT TIME ZONE 'Asia/Kathmandu'",
          "time + INTERVAL '2 hours'",
          "time - INTERVAL '90 minutes'",
          "time + INTERVAL '1 day'",
          "time + INTERVAL '1 month'",
          "(time - INTERVAL '1 year 10 minutes') AT TIME ZONE 'Europe/Paris'");

  /** Each gives the same samples, with SHOWN as {@code shown}, in the range that RANGE states. */
  private static final List<String> SOURCES =
      List.of(
          "(ROWS) s WHERE RANGE",
          "(ROWS WHERE RANGE) s",
          "(SELECT DISTINCT * FROM (ROWS) r) s WHERE RANGE",
          "(SELECT farm, turbine, time, SHOWN AS shown, max(power) AS power FROM fleet GROUP BY 1, 2, 3, 4) s WHERE RANGE",
          "(ROWS WHERE farm = 'a' UNION ALL ROWS WHERE farm <> 'a') s WHERE RANGE",
          "(ROWS WHERE farm = 'a' AND RANGE UNION ALL ROWS WHERE farm <> 'a' AND RANGE) s",
          "(ROWS WHERE power > 30 AND RANGE UNION ROWS WHERE power < 70 AND RANGE) s",
          "(ROWS WHERE RANGE UNION ROWS WHERE RANGE UNION ROWS WHERE farm = 'a' AND RANGE) s",
          "(VALUES ('a'), ('b')) v (name) LEFT JOIN (ROWS) s ON farm = name AND RANGE",
          "(ROWS) s JOIN (VALUES ('a'), ('b')) v (name) ON farm = name WHERE RANGE");

  private static final List<String> AGGREGATES =
      List.of(
          "integral(power, #, INTERVAL '1 hour')",
          "integral(power, #, INTERVAL '1 hour', 'locf')",
          "integral(power, #, INTERVAL '1 hour', max_gap => '50 minutes')",
          "integral(power, #, INTERVAL '1 hour', 'locf', max_gap => '50 minutes')",
          "extract(epoch FROM duration_where(power < 50, #)) / 3600",
          "extract(epoch FROM coverage(power, #, 'locf')) / 3600",
          "counter_increase(power, #)");

  private static final List<String> BUCKETS =
      List.of(
          "date_trunc('day', #)",
          "date_trunc('hour', #)",
          "(#)::date",
          "time_bucket('25 minutes', #)");

  private Random random = new Random(SEED);
  private final Client client = new Client();

  @ParameterizedTest
  @CsvSource({"2025-03-30 01:00Z, false", "2024-10-27 01:00Z, false", "2024-10-27 01:00Z, true"})
  void everyAnswerObeysTheLaws(String changeOfClocks, boolean isDriver) {
    long change = Timestamps.parse(changeOfClocks, ZoneOffset.UTC);
    random = new Random(SEED + change + (isDriver ? 1 : 0));
    client.backend.now = change + 11 * Timestamps.HOUR;
    if (isDriver) {
      client.session.setReadsMicroseconds();
    }
    addRows(change - 40 * Timestamps.HOUR);
    int boundedAsShown = 0;
    for (int query = 0; query < QUERIES; query++) {
      client.run("SET TIME ZONE '" + any(ZONES) + "'");
      long start = change - (1 + random.nextInt(1800)) * Timestamps.MINUTE;
      long end = client.backend.now + (random.nextInt(480) - 120) * Timestamps.MINUTE;
      long middle = start + random.nextLong((end - start) / Timestamps.MINUTE) * Timestamps.MINUTE;
      String aggregate = any(AGGREGATES);
      var plain = new Shape("time", "fleet WHERE RANGE", false);
      var shape = new Shape(any(TIMES), any(SOURCES), random.nextInt(3) == 0);
      String value = aggregate.replace("#", "shown");
      Map<String, Double> right =
          totals(plain.query(aggregate.replace("#", "time"), start, end, ""));
      assertThat(right).hasSize(3);

      agree(right, shape.query(value, start, end, ""));
      String beside = value + ", count(*), " + any(AGGREGATES).replace("#", "shown");
      agree(right, shape.query(beside, start, end, ""));
      agree(right, shape.query(value, start, middle, ""), shape.query(value, middle, end, ""));
      if (aggregate.contains("coverage")) {
        double passed = (double) (Math.min(end, client.backend.now) - start) / Timestamps.HOUR;
        assertThat(right.values()).allMatch(hours -> hours <= passed + 1e-9);
      }
      if (!aggregate.contains("counter")) {
        bucketsAgree(shape, value, start, end);
      }
      boundedAsShown += aRangeOfTheShownTimeAgrees(right, shape, value, start, end) ? 1 : 0;
    }
    assertThat(boundedAsShown).isGreaterThan(QUERIES / 3);
  }

  /** Three series, which are sent unevenly. None has a row in the last half hour. */
  private void addRows(long first) {
    for (List<String> tags : List.of(List.of("a", "t1"), List.of("a", "t2"), List.of("b", "t3"))) {
      long last = client.backend.now - 30 * Timestamps.MINUTE;
      for (long time = first; time < last; time += (1 + random.nextInt(90)) * Timestamps.MINUTE) {
        double power = random.nextInt(100);
        client.backend.rows.add(Arrays.asList(time, tags.get(0), tags.get(1), power, -1L, null));
      }
    }
  }

  /** A way to write the samples. */
  private record Shape(String shown, String source, boolean hasSubqueries) {
    String query(String value, long start, long end, String keys) {
      String bound = hasSubqueries ? "(SELECT %s)" : "%s";
      return in(
          "time >= %s AND time < %s"
              .formatted(bound.formatted(at(start)), bound.formatted(at(end))),
          value,
          keys);
    }

    String in(String range, String value, String keys) {
      return "SELECT turbine, %s FROM %s GROUP BY turbine%s"
          .formatted(value, source, keys)
          .replace("ROWS", "SELECT farm, turbine, time, SHOWN AS shown, power FROM fleet")
          .replace("RANGE", range)
          .replace("SHOWN", shown);
    }
  }

  /** A bucket has what its minutes have, and the shown time of each minute says where it lies. */
  private void bucketsAgree(Shape shape, String value, long start, long end) {
    String bucket = any(BUCKETS);
    String key = bucket.replace("#", "shown");
    String grouped =
        shape
            .query(value, start, end, ", " + key)
            .replace(
                "SELECT turbine, " + value,
                "SELECT turbine || (%s)::text, %s".formatted(key, value));
    String minutes =
        "SELECT turbine, time_bucket_gapfill('1 minute', time) AS time, %s AS amount FROM fleet WHERE time >= %s AND time < %s GROUP BY 1, 2"
            .formatted(value.replace("shown", "time"), at(start), at(end));
    Map<String, Double> right =
        totals(
            "SELECT turbine || (%s)::text, sum(amount) FROM (%s) m GROUP BY 1"
                .formatted(bucket.replace("#", shape.shown), minutes));
    Map<String, Double> found = totals(grouped);
    assertThat(found).as(grouped).isNotEmpty();
    // A bucket in which no row lies has no group.
    found.forEach((name, amount) ->
        assertThat(amount)
            .as("%s of %s", name, grouped)
            .isCloseTo(right.getOrDefault(name, 0.0), within(1e-6)));
  }

  /** Returns false if the bounds are readings that come twice, or stand below the shown time. */
  private boolean aRangeOfTheShownTimeAgrees(
      Map<String, Double> right, Shape shape, String value, long start, long end) {
    if (shape.source.contains("ROWS WHERE RANGE") || shape.source.contains("AND RANGE UNION")) {
      return false;
    }
    String bound = shape.hasSubqueries ? "(SELECT %s)" : "(%s)";
    String range =
        "shown >= %s AND shown < %s"
            .formatted(
                bound.formatted(shape.shown.replace("time ", at(start) + " ")),
                bound.formatted(shape.shown.replace("time ", at(end) + " ")));
    try {
      agree(right, shape.in(range, value, ""));
      return true;
    } catch (TallowException refusal) {
      assertThat(refusal.code()).as(range).isEqualTo(ErrorCode.NOT_SUPPORTED);
      assertThat(refusal)
          .as(shape.in(range, value, ""))
          .hasMessageContaining("a reading that comes twice");
      return false;
    }
  }

  private void agree(Map<String, Double> right, String... parts) {
    Map<String, Double> found = new TreeMap<>();
    for (String part : parts) {
      totals(part).forEach((name, amount) -> found.merge(name, amount, Double::sum));
    }
    right.forEach((name, amount) ->
        assertThat(found.getOrDefault(name, 0.0))
            .as("%s in %s: %s", name, client.run("SHOW TIME ZONE"), List.of(parts))
            .isCloseTo(amount, within(1e-6)));
  }

  private Map<String, Double> totals(String query) {
    List<String> rows = new ArrayList<>();
    try {
      rows.addAll(random.nextBoolean() ? client.run(query) : client.runOnGateway(query));
    } catch (TallowException failure) {
      throw new TallowException(failure.code(), failure.getMessage() + ": " + query);
    }
    Map<String, Double> totals = new TreeMap<>();
    for (String row : rows) {
      String[] cells = row.split("\\|", -1);
      if (!cells[1].equals("null")) {
        totals.merge(cells[0], Double.parseDouble(cells[1]), Double::sum);
      }
    }
    return totals;
  }

  private static String at(long time) {
    return "TIMESTAMPTZ '" + Timestamps.format(time, ZoneOffset.UTC) + "'";
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
