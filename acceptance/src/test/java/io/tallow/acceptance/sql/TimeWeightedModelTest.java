package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Compares the time-weighted aggregates with a model that adds up each series minute by minute. */
class TimeWeightedModelTest extends InDatabase {
  /** The clocks of Paris go forward on the second day. */
  private static final Instant START = Instant.parse("2025-03-29T00:00:00Z");

  private static final int MINUTES = 3 * 24 * 60;
  private static final List<List<String>> SERIES =
      List.of(
          List.of("a", "t1"),
          List.of("a", "t2"),
          List.of("b", "t1"),
          List.of("c", "t3"),
          List.of("d", "t4"));
  private static final List<String> FIELDS = List.of("power", "status", "wh");
  private static final String AGGREGATES =
      """
      time_weighted_avg(power, time, 'locf'), time_weighted_avg(power, time, 'linear'),
      integral(power, time, INTERVAL '1 minute', 'locf'), integral(power, time, INTERVAL '1 minute', 'linear'),
      extract(epoch FROM duration_where(status = 2, time)) / 60, counter_increase(wh, time), coalesce(count(*), 0)
      """;

  /** A spelling of a bucket, and the minute at which a minute's bucket starts. */
  private record Buckets(String sql, IntUnaryOperator start) {}

  private static final List<Buckets> BUCKETS =
      List.of(
          new Buckets("", _ -> 0),
          new Buckets("time_bucket('10 minutes', time)", minute -> Math.floorDiv(minute, 10) * 10),
          new Buckets(
              "time_bucket_gapfill('2 hours', time)", minute -> Math.floorDiv(minute, 120) * 120),
          new Buckets(
              "date_trunc('day', time, 'Europe/Paris')", local("Europe/Paris", ChronoUnit.DAYS)),
          new Buckets(
              "time_bucket_gapfill('1 hour', time, 'Asia/Kathmandu')",
              local("Asia/Kathmandu", ChronoUnit.HOURS)));

  private final Random random = new Random(48);

  /** The samples of each field of each series, by minute. */
  private final Map<List<Object>, NavigableMap<Integer, Integer>> samples = new HashMap<>();

  @Test
  void overLateOverwrittenAndCompactedRows() throws IOException, SQLException {
    run(
        """
        CREATE TABLE fleet (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, status BIGINT, wh UNSIGNED,
          PRIMARY KEY (farm, turbine, time)) WITH (regions = 3);
        CREATE TABLE farms (farm TEXT PRIMARY KEY, name TEXT);
        INSERT INTO farms VALUES ('a', 'a'), ('b', 'b'), ('c', 'c'), ('d', 'd')
        """);
    for (int round = 0; round < 5; round++) {
      writeSome();
      switch (round) {
        case 1, 2 -> cluster.flush(database);
        case 3 -> cluster.compact(database);
        case 4 -> cluster.failOver(database);
        default -> {}
      }
      for (int query = 0; query < 30; query++) {
        compareOne();
      }
    }
  }

  @Test
  void aBlockWeighsTheRowsThatItHasYetToStore() throws SQLException {
    run("CREATE TABLE limits (time TIMESTAMPTZ, farm TEXT, kw FLOAT8, PRIMARY KEY (farm, time))");
    run("INSERT INTO limits VALUES (%s, 'a', 1), (%s, 'a', 5)".formatted(literal(0), literal(30)));
    run("BEGIN");
    run("ALTER TABLE limits ADD note TEXT");
    run("INSERT INTO limits VALUES (%s, 'a', 2)".formatted(literal(10)));
    String query =
        "SELECT integral(kw, time, INTERVAL '1 minute', 'locf'), median(kw) FROM limits WHERE time >= %s AND time < %s"
            .formatted(literal(5), literal(40));
    try {
      assertThat(Jdbc.query(connection, query)).containsExactly(List.of(95.0, 3.5));
    } finally {
      run("ROLLBACK");
    }
  }

  private void writeSome() throws SQLException {
    StringJoiner rows = new StringJoiner(", ", "INSERT INTO fleet VALUES ", "");
    for (int i = 0; i < SERIES.size(); i++) {
      List<String> series = SERIES.get(i);
      // Later series have fewer rows and end sooner. Times repeat from one round to the next.
      for (int step :
          random.ints(0, MINUTES / 5 / (1 + i)).distinct().limit(256 >> (2 * i)).toArray()) {
        StringJoiner row = new StringJoiner(", ", "(", ")").add(literal(5 * step));
        series.forEach(tag -> row.add("'" + tag + "'"));
        for (String field : FIELDS) {
          boolean isSent = random.nextInt(3) > 0 || field.equals(FIELDS.get(step % 3));
          int value = random.nextInt(field.equals("status") ? 3 : 2000);
          row.add(isSent ? String.valueOf(value) : "NULL");
          if (isSent) {
            samplesOf(series, field).put(5 * step, value);
          }
        }
        rows.add(row.toString());
      }
    }
    run(rows.toString());
  }

  private NavigableMap<Integer, Integer> samplesOf(List<String> series, String field) {
    return samples.computeIfAbsent(List.of(series, field), _ -> new TreeMap<>());
  }

  private void compareOne() throws SQLException {
    int from = random.nextInt(-100, MINUTES) / 5 * 5 + 2 * random.nextInt(2);
    int to = from + 1 + random.nextInt(random.nextBoolean() ? 60 : MINUTES);
    Buckets buckets = BUCKETS.get(random.nextInt(BUCKETS.size()));
    String key = List.of("farm", "turbine", "name", "left(farm, 0)").get(random.nextInt(4));
    String sql =
        "SELECT %s, (extract(epoch FROM %s) - %d)::bigint / 60, %s FROM fleet %s WHERE time >= %s AND time < %s GROUP BY 1%s"
            .formatted(
                key,
                buckets.sql.isEmpty() ? literal(0) : buckets.sql,
                START.getEpochSecond(),
                AGGREGATES,
                // A range keeps the join on the gateway.
                !key.equals("name")
                    ? ""
                    : random.nextBoolean()
                        ? "JOIN farms USING (farm)"
                        : "JOIN farms f ON f.farm BETWEEN fleet.farm AND fleet.farm",
                literal(from),
                literal(to),
                buckets.sql.isEmpty() ? "" : ", " + buckets.sql);

    Map<String, Totals> expected = new HashMap<>();
    for (List<String> series : SERIES) {
      String name = key.startsWith("left") ? "" : series.get(key.equals("turbine") ? 1 : 0);
      for (int minute = from; minute < to; minute++) {
        expected
            .computeIfAbsent(name + " " + buckets.start.applyAsInt(minute), _ -> new Totals(name))
            .add(series, minute);
      }
    }
    Set<String> known = new HashSet<>();
    expected.values().stream().filter(Totals::hasAnything).forEach(each -> known.add(each.name));
    boolean needsRows = !buckets.sql.isEmpty() && !buckets.sql.contains("gapfill");
    expected.values().removeIf(each -> needsRows ? each.rows == 0 : !known.contains(each.name));

    List<List<Object>> rows = Jdbc.query(connection, sql);
    assertThat(rows)
        .as(sql)
        .map(row -> row.get(0) + " " + row.get(1))
        .containsExactlyInAnyOrderElementsOf(expected.keySet());
    for (List<Object> row : rows) {
      double[] values = expected.get(row.get(0) + " " + row.get(1)).values();
      for (int i = 0; i < values.length; i++) {
        double actual = row.get(2 + i) instanceof Number number ? number.doubleValue() : Double.NaN;
        assertThat(actual)
            .as("aggregate %d of %s in %s", i, row, sql)
            .isCloseTo(values[i], within(1e-5));
      }
    }
  }

  /** What one group's minutes add up to. */
  private final class Totals {
    final String name;
    final DoubleSummaryStatistics held = new DoubleSummaryStatistics();
    final DoubleSummaryStatistics linear = new DoubleSummaryStatistics();
    final DoubleSummaryStatistics lastSamples = new DoubleSummaryStatistics();
    final DoubleSummaryStatistics inStatus = new DoubleSummaryStatistics();
    final DoubleSummaryStatistics increase = new DoubleSummaryStatistics();
    int rows;

    Totals(String name) {
      this.name = name;
    }

    void add(List<String> series, int minute) {
      rows +=
          FIELDS.stream().anyMatch(field -> samplesOf(series, field).containsKey(minute)) ? 1 : 0;
      var power = samplesOf(series, "power").floorEntry(minute);
      var next = samplesOf(series, "power").higherEntry(minute);
      if (power != null) {
        held.accept(power.getValue());
      }
      if (power != null && next != null) {
        double share = (minute + 0.5 - power.getKey()) / (next.getKey() - power.getKey());
        linear.accept(power.getValue() + share * (next.getValue() - power.getValue()));
      } else if (power != null && power.getKey() == minute) {
        lastSamples.accept(power.getValue());
      }
      var status = samplesOf(series, "status").floorEntry(minute);
      if (status != null) {
        inStatus.accept(status.getValue() == 2 ? 1 : 0);
      }
      var count = samplesOf(series, "wh").floorEntry(minute);
      var earlier = samplesOf(series, "wh").lowerEntry(minute);
      if (count != null) {
        int rise = earlier == null ? 0 : count.getValue() - earlier.getValue();
        increase.accept(rise < 0 ? count.getValue() : rise);
      }
    }

    boolean hasAnything() {
      return held.getCount() + inStatus.getCount() + increase.getCount() > 0;
    }

    /** NaN stands for NULL. */
    double[] values() {
      boolean isInstant = linear.getCount() == 0 && lastSamples.getCount() > 0;
      return new double[] {
        sum(held) / held.getCount(),
        isInstant ? lastSamples.getAverage() : sum(linear) / linear.getCount(),
        sum(held),
        isInstant ? 0 : sum(linear),
        sum(inStatus),
        sum(increase),
        rows
      };
    }
  }

  private static double sum(DoubleSummaryStatistics minutes) {
    return minutes.getCount() == 0 ? Double.NaN : minutes.getSum();
  }

  private static String literal(int minute) {
    return "TIMESTAMPTZ '" + START.plus(minute, ChronoUnit.MINUTES) + "'";
  }

  private static IntUnaryOperator local(String zone, ChronoUnit unit) {
    return minute -> {
      ZonedDateTime time = START.plus(minute, ChronoUnit.MINUTES).atZone(ZoneId.of(zone));
      return (int) START.until(time.truncatedTo(unit), ChronoUnit.MINUTES);
    };
  }
}
