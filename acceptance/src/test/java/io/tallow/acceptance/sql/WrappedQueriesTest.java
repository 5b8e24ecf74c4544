package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Compares random time-series queries with a model that goes through the rows minute by minute.
 * Each query reads its rows through some wrapping, and is itself wrapped, which must change
 * nothing.
 */
class WrappedQueriesTest extends InDatabase {
  private static final Instant START = Instant.parse("2025-01-06T00:00:00Z");
  private static final int MINUTES = 600;
  private static final int QUERIES = 240;
  private static final String COLUMNS = "time, farm, turbine, power, status";

  private record Row(int minute, String farm, String turbine, Integer power, int status) {}

  /**
   * Gives the fleet's rows, later by some minutes. RANGE stands for conditions on the fleet's time.
   */
  private record Source(String sql, int shift) {
    Source(String sql) {
      this(sql, 0);
    }
  }

  private static final List<Source> SOURCES =
      List.of(
          new Source("SELECT * FROM fleet WHERE RANGE"),
          new Source("SELECT COLUMNS FROM fleet JOIN assets USING (turbine) WHERE RANGE"),
          new Source(
              "SELECT fleet.* FROM assets a JOIN fleet ON a.turbine BETWEEN fleet.turbine AND fleet.turbine AND RANGE"),
          new Source("SELECT COLUMNS FROM fleet LEFT JOIN states USING (status) WHERE RANGE"),
          new Source(
              "SELECT fleet.* FROM fleet JOIN states s ON abs(s.status - fleet.status) < 1 WHERE RANGE"),
          new Source(
              "SELECT * FROM fleet WHERE turbine IN (SELECT turbine FROM assets) AND RANGE ORDER BY power"),
          new Source(
              "SELECT a.* FROM fleet a JOIN fleet b USING (farm, turbine, time) WHERE RANGE"),
          new Source(
              "SELECT time, farm, turbine, a.power, b.status FROM fleet a FULL JOIN fleet b USING (farm, turbine, time) WHERE RANGE"),
          new Source("SELECT * FROM (SELECT DISTINCT * FROM fleet) d WHERE RANGE"),
          new Source(
              "SELECT * FROM (SELECT * FROM fleet WHERE status = 0 UNION ALL SELECT * FROM fleet WHERE status > 0) u WHERE RANGE"),
          new Source("SELECT * FROM minutes WHERE RANGE"),
          new Source(
              "SELECT time + INTERVAL '2 hours' AS time, farm, turbine, power, status FROM fleet WHERE RANGE",
              120));

  private final Random random = new Random(8);
  private final List<Row> rows = new ArrayList<>();
  private final List<String> differences = new ArrayList<>();
  private int views;

  @BeforeEach
  void addRows() throws SQLException {
    for (String series : List.of("a t1 40", "a t2 12", "b t1 6", "b t3 2", "c t4 1")) {
      String[] parts = series.split(" ", -1);
      for (int minute :
          random.ints(0, MINUTES).distinct().limit(Integer.parseInt(parts[2])).sorted().toArray()) {
        Integer power = random.nextInt(5) == 0 ? null : random.nextInt(100);
        rows.add(new Row(minute, parts[0], parts[1], power, random.nextInt(3)));
      }
    }
    for (String statement :
        List.of(
            "SET TIME ZONE 'UTC'",
            "CREATE TABLE fleet (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, status BIGINT, PRIMARY KEY (farm, turbine, time)) WITH (regions = 2)",
            "CREATE TABLE assets (turbine TEXT PRIMARY KEY, one FLOAT8)",
            "INSERT INTO assets SELECT 't' || n, 1 FROM generate_series(1, 5) n",
            "CREATE TABLE states (status BIGINT PRIMARY KEY, name TEXT)",
            "INSERT INTO states VALUES (0, 'off'), (1, 'idle'), (2, 'on')",
            rows.stream()
                .map(row ->
                    "(%s, '%s', '%s', %s, %d)"
                        .formatted(at(row.minute), row.farm, row.turbine, row.power, row.status))
                .collect(Collectors.joining(", ", "INSERT INTO fleet VALUES ", "")),
            "CREATE MATERIALIZED VIEW minutes AS SELECT date_bin('1 minute', time) AS time, farm, turbine, max(power) AS power, max(status) AS status FROM fleet GROUP BY 1, 2, 3")) {
      run(statement);
    }
  }

  @AfterEach
  void allAgreed() {
    assertThat(differences.stream().limit(6)).as("%d differ", differences.size()).isEmpty();
  }

  @Test
  void timeWeightedAggregates() throws SQLException {
    for (int query = 0; query < QUERIES; query++) {
      Source source = SOURCES.get(query % SOURCES.size());
      int from = random.nextInt(MINUTES);
      int to = from + 1 + random.nextInt(200);
      String method = pick("locf", "linear", "counter");
      String key = pick("farm", "turbine", "status::text");
      boolean isFiltered = random.nextBoolean();
      boolean isJoined = random.nextBoolean();
      boolean nullIsZero = random.nextBoolean();
      String value =
          (nullIsZero ? "coalesce(%s, 0)" : "%s").formatted(isJoined ? "power * one" : "power");
      String aggregate =
          method.equals("counter")
              ? "counter_increase(%s, time)".formatted(value)
              : "integral(%s, time, INTERVAL '1 minute', '%s')".formatted(value, method);
      Map<String, Double> expected = new HashMap<>();
      Function<Row, String> keyOf =
          row ->
              key.equals("farm") ? row.farm : key.equals("turbine") ? row.turbine : "" + row.status;
      within(from, to).forEach(row -> expected.put(keyOf.apply(row), null));
      rows.stream()
          .filter(row -> (nullIsZero || row.power != null) && !(isFiltered && row.status == 1))
          .collect(Collectors.groupingBy(row -> row.farm + row.turbine))
          .forEach((_, samples) -> weigh(samples, from, to, method, keyOf, expected));
      check(
          "SELECT %s AS k, %s %s AS v %s FROM SOURCE %s WHERE RANGE GROUP BY 1"
              .formatted(
                  key,
                  aggregate,
                  isFiltered ? "FILTER (WHERE status <> 1)" : "",
                  pick("", "", ", count(*)"),
                  // Like a large table, LIKE keeps the join on the gateway.
                  isJoined
                      ? "JOIN assets x (id, one) ON id " + pick("=", "LIKE") + " turbine"
                      : ""),
          key,
          source,
          from,
          to,
          expected);
    }
  }

  private static void weigh(
      List<Row> samples,
      int from,
      int to,
      String method,
      Function<Row, String> keyOf,
      Map<String, Double> totals) {
    for (int i = 0; i < samples.size(); i++) {
      Row sample = samples.get(i);
      Row next = i + 1 < samples.size() ? samples.get(i + 1) : null;
      double rise = i == 0 ? 0 : powerOf(sample) - powerOf(samples.get(i - 1));
      int end = next != null ? next.minute : method.equals("linear") ? sample.minute + 1 : to;
      for (int minute = Math.max(from, sample.minute); minute < Math.min(to, end); minute++) {
        double amount =
            switch (method) {
              case "locf" -> powerOf(sample);
              case "counter" -> minute > sample.minute ? 0 : rise < 0 ? powerOf(sample) : rise;
              default ->
                  next == null
                      ? 0
                      : powerOf(sample)
                          + (powerOf(next) - powerOf(sample))
                              * (minute + 0.5 - sample.minute)
                              / (next.minute - sample.minute);
            };
        totals.merge(keyOf.apply(sample), amount, Double::sum);
      }
    }
  }

  private static double powerOf(Row row) {
    return row.power == null ? 0 : row.power;
  }

  @Test
  void asOfJoins() throws SQLException {
    for (int query = 0; query < QUERIES / 2; query++) {
      Source source = SOURCES.get(query % SOURCES.size());
      int from = random.nextInt(MINUTES);
      int width = 30 + random.nextInt(90);
      int sign = random.nextBoolean() ? 1 : -1;
      String time = pick("time", "time", "time::text::timestamptz");
      String near = "at %s %s".formatted(sign < 0 ? "<=" : ">=", time);
      String far =
          "at %s %s + %s"
              .formatted(
                  sign < 0 ? ">=" : "<=",
                  time,
                  pick("INTERVAL '# minutes'", "CASE WHEN farm < 'x' THEN INTERVAL '# minutes' END")
                      .replace("#", "" + sign * width));
      Map<String, Double> expected = new HashMap<>();
      within(from, from + 200)
          .forEach(left -> {
            int minute = left.minute + source.shift;
            expected.put(
                left.farm + left.turbine + minute,
                rows.stream()
                    .filter(row -> (row.farm + row.turbine).equals("at1"))
                    .filter(row ->
                        sign * (row.minute - minute) >= 0 && sign * (row.minute - minute) <= width)
                    .min(Comparator.comparingInt(row -> Math.abs(row.minute - minute)))
                    .map(row -> (double) row.minute)
                    .orElse(null));
          });
      check(
          "SELECT farm || turbine || %s AS k, %s AS v FROM SOURCE ASOF LEFT JOIN (SELECT time AS at FROM fleet WHERE farm = 'a' AND turbine = 't1') p ON %s WHERE RANGE"
              .formatted(
                  minuteOf("time"),
                  minuteOf("at"),
                  pick(near + " AND " + far, far + " AND " + near)),
          null,
          source,
          from,
          from + 200,
          expected);
    }
  }

  @Test
  void filledGaps() throws SQLException {
    for (int query = 0; query < QUERIES / 2; query++) {
      Source source = SOURCES.get(query % SOURCES.size());
      int from = random.nextInt(MINUTES);
      int to = from + 1 + random.nextInt(200);
      int shownFrom = from + random.nextInt(-50, 50);
      int shownTo = to + random.nextInt(-50, 50);
      boolean holds = random.nextBoolean();
      Map<String, Double> expected = new HashMap<>();
      within(Math.max(from, shownFrom), Math.min(to, shownTo))
          .collect(Collectors.groupingBy(Row::farm))
          .forEach((farm, shown) -> {
            Double value = null;
            for (int bucket = from / 30; bucket * 30 < to; bucket++) {
              int wanted = bucket;
              value =
                  shown.stream()
                      .filter(row -> row.minute / 30 == wanted && row.power != null)
                      .map(WrappedQueriesTest::powerOf)
                      .reduce(Double::sum)
                      .orElse(holds ? value : null);
              expected.put(farm + (bucket * 30 + source.shift), value);
            }
          });
      check(
          "SELECT farm || %s AS k, v FROM (SELECT farm, time_bucket_gapfill('30 minutes', time) AS b, %s AS v FROM (SELECT * FROM SOURCE WHERE RANGE) shown WHERE %s GROUP BY 1, 2) g"
              .formatted(
                  minuteOf("b"),
                  holds ? "locf(sum(power))" : "sum(power)",
                  range(from + source.shift, to + source.shift)),
          null,
          source,
          shownFrom,
          shownTo,
          expected);
    }
  }

  /** The query gives a key k and a value v. It reads SOURCE where RANGE holds. */
  private void check(
      String query, String groupKey, Source source, int from, int to, Map<String, Double> expected)
      throws SQLException {
    boolean isRangeInside = random.nextBoolean();
    String input =
        source
            .sql
            .replace("COLUMNS", COLUMNS)
            .replace("RANGE", isRangeInside ? range(from, to) : "true");
    String sql =
        reading(
            input,
            query.replace(
                "RANGE", isRangeInside ? "true" : range(from + source.shift, to + source.shift)));
    String chosen = expected.keySet().stream().sorted().findFirst().orElse("");
    int outside = random.nextInt(6);
    if (outside < 3) {
      expected.keySet().retainAll(List.of(chosen));
    } else if (outside == 3) {
      expected.replaceAll((_, _) -> 1.0);
    }
    sql =
        outside == 0 && groupKey != null
            ? "%s HAVING %s = '%s'".formatted(sql, groupKey, chosen)
            : switch (outside) {
              case 0, 1 -> reading(sql, "SELECT k, v FROM SOURCE WHERE k = '%s'".formatted(chosen));
              case 2 ->
                  reading(
                      sql,
                      "SELECT k, v FROM SOURCE JOIN (VALUES ('%s')) c (k) USING (k)"
                          .formatted(chosen));
              case 3 -> reading(sql, "SELECT k, one FROM SOURCE JOIN assets ON turbine = 't1'");
              default -> sql;
            };
    boolean isInBlock = random.nextInt(5) == 0;
    if (isInBlock) {
      run("BEGIN");
      run("ALTER TABLE fleet ADD note TEXT");
    }
    List<String> wanted = new ArrayList<>();
    new TreeMap<>(expected).forEach((key, value) -> wanted.add(line(key, value)));
    try {
      List<String> found =
          Jdbc.query(connection, sql).stream()
              .sorted(Comparator.comparing(row -> String.valueOf(row.get(0))))
              .map(row -> line(row.get(0), row.get(1)))
              .toList();
      if (!found.equals(wanted)) {
        differences.add("%s%ngave %s%nfor  %s%n".formatted(sql, found, wanted));
      }
    } catch (SQLException failure) {
      differences.add("%s%nfailed: %s%n".formatted(sql, failure.getMessage()));
    }
    if (isInBlock) {
      run("ROLLBACK");
    }
  }

  /** Puts a query in the place of SOURCE: as a subquery, a view, or a WITH that is used twice. */
  private String reading(String inner, String outer) throws SQLException {
    String name = "s" + views++;
    return switch (random.nextInt(5)) {
      case 0 -> {
        run("CREATE VIEW %s AS %s".formatted(name, inner));
        yield outer.replace("SOURCE", name);
      }
      case 1, 2 ->
          "WITH %s AS (%s) %s"
              .formatted(
                  name,
                  inner,
                  outer.replace(
                      "SOURCE",
                      "%s JOIN (SELECT count(*) AS n FROM %s) again ON n >= 0"
                          .formatted(name, name)));
      default -> outer.replace("SOURCE", "(%s) %s".formatted(inner, name));
    };
  }

  /** The offset keeps a fraction with a small denominator from lying where the rounding turns. */
  private static String line(Object key, Object value) {
    return key
        + "="
        + (value instanceof Number number
            ? String.format(Locale.ROOT, "%.4f", number.doubleValue() + 1e-8)
            : null);
  }

  private Stream<Row> within(int from, int to) {
    return rows.stream().filter(row -> row.minute >= from && row.minute < to);
  }

  private String range(int from, int to) {
    return "time >= %s AND time < %s".formatted(bound(from), bound(to));
  }

  private String bound(int minute) {
    return random.nextInt(4) > 0
        ? at(minute)
        : "(SELECT max(%s) FROM assets)".formatted(at(minute));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String at(int minute) {
    return "TIMESTAMPTZ '" + START.plusSeconds(60L * minute) + "'";
  }

  private static String minuteOf(String time) {
    return "((extract(epoch FROM %s) - %d)::bigint / 60)".formatted(time, START.getEpochSecond());
  }
}
