package io.tallow.acceptance.sql;

import static io.tallow.acceptance.sql.MinuteModel.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.acceptance.sql.MinuteModel.Row;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Weighs random joins, and compares them with {@link MinuteModel} over rows that were joined one by
 * one. The manual's list of shapes decides whether a query must give that answer or be refused.
 * {@code -Dtallow.seed} gives other rows and queries, and {@code -Dtallow.queries} more.
 */
class WeighedShapesTest extends InDatabase {
  private static final Instant START = Instant.parse("2025-01-06T00:00:00Z");
  private static final long SEED = Long.getLong("tallow.seed", 4);
  private static final int QUERIES = Integer.getInteger("tallow.queries", 600);
  private static final String REFUSED = "refused";

  /**
   * A way to find a factor x for each sample. In {@code on}, # is the joined table.
   *
   * @param series the series of that table from which a sample takes its partner
   * @param time the partner's minute, or the latest that it may have in an as-of join
   * @param reach how many minutes earlier than that it may be
   */
  private record Partner(
      String table, String on, Function<Row, String> series, IntUnaryOperator time, int reach) {
    boolean isAsOf() {
      return reach > 0;
    }
  }

  private static final List<Partner> PARTNERS =
      List.of(
          new Partner(
              "prices",
              "#.k = 'spot' AND #.time = date_trunc('hour', f.time)",
              _ -> "spot",
              minute -> minute / 60 * 60,
              0),
          new Partner(
              "prices",
              "date_bin('30 minutes', f.time) = #.time AND #.k = 'late'",
              _ -> "late",
              minute -> minute / 30 * 30,
              0),
          new Partner(
              "quality",
              "#.k = f.farm || f.turbine AND #.time = f.time",
              row -> row.farm() + row.turbine(),
              minute -> minute,
              0),
          new Partner(
              "setpoints",
              "#.k = f.farm AND #.time <= f.time",
              Row::farm,
              minute -> minute,
              MINUTES),
          new Partner(
              "setpoints",
              "#.k = f.farm AND #.time < f.time AND #.time >= f.time - INTERVAL '91 minutes'",
              Row::farm,
              minute -> minute - 1,
              90));

  /**
   * Each has the rows of the fleet, and says that its range can stand inside by a question mark.
   */
  private static final List<String> SAMPLES =
      List.of(
          "fleet",
          "(SELECT * FROM fleet WHERE ?)",
          "(SELECT DISTINCT * FROM fleet)",
          "(SELECT time, farm, turbine, max(power) AS power, max(status) AS status FROM fleet JOIN assets USING (turbine) GROUP BY 1, 2, 3)",
          "(SELECT * FROM fleet WHERE farm = 'a' AND ? UNION ALL SELECT * FROM fleet WHERE farm <> 'a' AND ?)",
          "(SELECT fleet.* FROM assets JOIN fleet USING (turbine) WHERE ?)");

  /** Each would hide a stretch of time, whatever else the query does. */
  private static final List<String> HIDING =
      List.of(
          "extract(hour FROM f.time) <> 3",
          "(f.time < %s OR f.status = 1)".formatted(at(200)),
          "EXISTS (SELECT FROM assets WHERE turbine = f.turbine AND f.time < until)",
          "date_trunc('hour', f.time) IN (SELECT time FROM prices)",
          "(SELECT x FROM prices WHERE k = 'spot' AND time = date_trunc('hour', f.time)) > 2");

  private final Random random = new Random(SEED);
  private final MinuteModel fleet = new MinuteModel(random);

  /** The factors of each table's series, by minute. A row may lack its factor. */
  private final Map<List<String>, NavigableMap<Integer, Integer>> factors = new HashMap<>();

  @BeforeEach
  void addRows() throws SQLException {
    run(
        """
        SET TIME ZONE 'UTC';
        CREATE TABLE fleet (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, status BIGINT, PRIMARY KEY (farm, turbine, time)) WITH (regions = 2);
        CREATE TABLE assets (turbine TEXT PRIMARY KEY, until TIMESTAMPTZ);
        INSERT INTO assets SELECT 't' || n, %s FROM generate_series(1, 5) n
        """
            .formatted(at(300)));
    run(
        fleet.rows.stream()
            .map(row ->
                "(%s, '%s', '%s', %s, %d)"
                    .formatted(
                        at(row.minute()), row.farm(), row.turbine(), row.power(), row.status()))
            .collect(Collectors.joining(", ", "INSERT INTO fleet VALUES ", "")));
    for (int minute = 0; minute < MINUTES; minute += 30) {
      addFactor("prices", minute % 60 == 0 ? "spot" : "none", minute);
      addFactor("prices", "late", minute);
      addFactor("setpoints", pick("a", "a", "b", "c"), minute + random.nextInt(30));
    }
    fleet.rows.forEach(row -> addFactor("quality", row.farm() + row.turbine(), row.minute()));
    for (String table : List.of("prices", "setpoints", "quality")) {
      run(
          "CREATE TABLE %s (time TIMESTAMPTZ, k TEXT, x FLOAT8, note TEXT, PRIMARY KEY (k, time))"
              .formatted(table));
      StringJoiner rows = new StringJoiner(", ", "INSERT INTO " + table + " VALUES ", "");
      factors.forEach((series, values) -> {
        if (series.getFirst().equals(table)) {
          values.forEach((minute, x) ->
              rows.add("(%s, '%s', %s, '')".formatted(at(minute), series.getLast(), x)));
        }
      });
      run(rows.toString());
    }
  }

  private void addFactor(String table, String series, int minute) {
    if (random.nextInt(6) > 0) {
      Integer x = random.nextInt(8) == 0 ? null : 1 + random.nextInt(5);
      factors.computeIfAbsent(List.of(table, series), _ -> new TreeMap<>()).put(minute, x);
    }
  }

  @Test
  void eachShapeIsRightOrRefused() {
    List<String> differences = new ArrayList<>();
    int refused = 0;
    for (int i = 0; i < QUERIES; i++) {
      Query query = new Query();
      String found = answerTo(query.sql);
      if (!found.equals(query.expected)) {
        differences.add("%s%ngave %s%nfor  %s%n".formatted(query.sql, found, query.expected));
      }
      refused += found.equals(REFUSED) ? 1 : 0;
    }
    assertThat(differences.stream().limit(4))
        .as("%d of %d differ with seed %d", differences.size(), QUERIES, SEED)
        .isEmpty();
    assertThat(refused).isBetween(QUERIES / 10, QUERIES / 2);
  }

  private String answerTo(String sql) {
    try {
      Map<String, String> groups = new TreeMap<>();
      for (List<Object> row : Jdbc.query(connection, sql)) {
        groups.merge("" + row.get(0), line(row.get(1), row.get(2)), String::concat);
      }
      return groups.toString();
    } catch (SQLException failure) {
      return "0A000".equals(failure.getSQLState()) ? REFUSED : failure.toString();
    }
  }

  /** The offset keeps a fraction with a small denominator from lying where the rounding turns. */
  private static String line(Object value, Object count) {
    return (value instanceof Number number
            ? String.format(Locale.ROOT, "%.4f", number.doubleValue() + 1e-8)
            : null)
        + "/"
        + count;
  }

  /** One random query, and what it must give. */
  private final class Query {
    private final int from = pickMinute(random.nextInt(MINUTES));
    private final int to = Math.max(from + 1, pickMinute(from + random.nextInt(200)));
    private final StringBuilder value = new StringBuilder("f.power");
    private final List<String> conditions = new ArrayList<>();
    private String source;
    private List<Row> rows = fleet.rows;
    private boolean isListed = true;
    final String sql;
    final String expected;

    Query() {
      String samples = SAMPLES.get(random.nextInt(SAMPLES.size()));
      String range = "#time >= %s AND #time < %s".formatted(at(from), at(to));
      boolean isInside = samples.contains("?") && random.nextBoolean();
      source = samples.replace("?", isInside ? range.replace("#", "") : "true") + " f";
      conditions.add(isInside ? "true" : range.replace("#", "f."));
      for (int joins = random.nextInt(4); joins > 0; joins--) {
        join(PARTNERS.get(random.nextInt(PARTNERS.size())), "p" + joins);
      }
      if (random.nextInt(4) == 0) {
        conditions.add("f.status <> 1");
        rows = rows.stream().filter(row -> row.status() != 1).toList();
      }
      if (random.nextInt(12) == 0) {
        conditions.add(HIDING.get(random.nextInt(HIDING.size())));
        isListed = false;
      }
      Collections.shuffle(conditions, random);
      String method = pick("locf", "linear", "counter");
      String key =
          pick("f.farm", "f.turbine", "extract(hour FROM date_trunc('hour', f.time))::int");
      boolean counts = random.nextBoolean();
      sql =
          "SELECT %s, %s, %s FROM %s WHERE %s GROUP BY 1"
              .formatted(
                  key,
                  method.equals("counter")
                      ? "counter_increase(%s, f.time)".formatted(value)
                      : "integral(%s, f.time, INTERVAL '1 minute', '%s')".formatted(value, method),
                  counts ? "count(*)" : "0",
                  source,
                  String.join(" AND ", conditions));
      expected = isListed ? weighed(method, key, counts) : REFUSED;
    }

    private void join(Partner partner, String name) {
      String bound = random.nextInt(3) == 0 ? boundOf(partner) : "true";
      boolean isInner = random.nextBoolean();
      boolean hasDefault = !isInner && random.nextBoolean();
      int place = random.nextInt(isInner && !partner.isAsOf() ? 3 : 2);
      String table =
          "(SELECT * FROM %s WHERE %s)".formatted(partner.table, bound.replace("#.", ""));
      if (random.nextInt(20) == 0) {
        table = table.replace("SELECT", "SELECT DISTINCT");
        isListed &= place != 0;
      }
      table = (place == 0 ? table : partner.table) + " " + name;
      String on = (partner.on + (place == 1 ? " AND " + bound : "")).replace("#", name);
      conditions.add(place == 2 ? bound.replace("#", name) : "true");
      String join = isInner ? "JOIN" : "LEFT JOIN";
      if (partner.isAsOf() && random.nextBoolean()) {
        source += " ASOF %s %s ON %s".formatted(join, table, on);
      } else if (partner.isAsOf()) {
        source +=
            " %s LATERAL (SELECT * FROM %s WHERE %s ORDER BY time DESC LIMIT 1) %s ON true"
                .formatted(join, table, on, name);
      } else if (isInner && !source.contains("JOIN") && random.nextBoolean()) {
        source = "%s CROSS JOIN %s".formatted(table, source);
        conditions.add(on);
      } else {
        source += " %s %s ON %s".formatted(join, table, on);
      }
      value.append((hasDefault ? " * coalesce(%s.x, 7)" : " * %s.x").formatted(name));
      List<Row> joined = new ArrayList<>();
      for (Row row : rows) {
        int latest = partner.time.applyAsInt(row.minute());
        var found =
            factors
                .getOrDefault(List.of(partner.table, partner.series.apply(row)), new TreeMap<>())
                .subMap(latest - partner.reach, true, latest, true)
                .lastEntry();
        Integer x = found == null ? null : found.getValue();
        x = x == null && hasDefault ? Integer.valueOf(7) : x;
        Integer power = x == null || row.power() == null ? null : x * row.power();
        if (found != null || !isInner) {
          joined.add(new Row(row.minute(), row.farm(), row.turbine(), power, row.status()));
        }
      }
      rows = joined;
    }

    /** It is listed if the join is by equality, and the partner of each half minute passes it. */
    private String boundOf(Partner partner) {
      boolean isStart = random.nextBoolean();
      boolean isStrict = random.nextBoolean();
      int edge = pickMinute((isStart ? from : to) + random.nextInt(3) * random.nextInt(-60, 60));
      int inwards = isStart ? 1 : -1;
      IntPredicate passes = half -> inwards * (half - 2 * edge) >= (isStrict ? 1 : 0);
      boolean isRounded = partner.table.equals("prices");
      isListed &=
          !partner.isAsOf()
              && IntStream.range(2 * from, 2 * to)
                  .map(half -> isRounded ? 2 * partner.time.applyAsInt(half / 2) : half)
                  .allMatch(passes);
      return "#.time %s%s %s".formatted(isStart ? ">" : "<", isStrict ? "" : "=", at(edge));
    }

    private String weighed(String method, String key, boolean counts) {
      BiFunction<Row, Integer, String> keyOf =
          (row, minute) ->
              switch (key) {
                case "f.farm" -> row.farm();
                case "f.turbine" -> row.turbine();
                default -> "" + minute / 60;
              };
      MinuteModel model = new MinuteModel(rows);
      Map<String, Long> sizes =
          model
              .within(from, to)
              .collect(
                  Collectors.groupingBy(
                      row -> keyOf.apply(row, row.minute()), Collectors.counting()));
      Map<String, String> groups = new TreeMap<>();
      model
          .weighed(row -> row.power() != null, from, to, method, keyOf)
          .forEach((name, total) ->
              groups.put(name, line(total, counts ? sizes.getOrDefault(name, 0L) : 0)));
      if (!Set.of("f.farm", "f.turbine").contains(key)) {
        // Without gap filling, a bucket needs a row.
        groups.keySet().retainAll(sizes.keySet());
      }
      return groups.toString();
    }
  }

  /** Often the start of an hour, where a bound of prices may just be right. */
  private int pickMinute(int near) {
    return random.nextInt(3) == 0 ? near / 60 * 60 : near;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String at(int minute) {
    return "TIMESTAMPTZ '" + START.plusSeconds(60L * minute) + "'";
  }
}
