package io.tallow.acceptance.sql;

import static io.tallow.acceptance.sql.MinuteModel.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Compares random time-series queries with {@link MinuteModel}. Each query reads its rows through
 * some wrapping, and is itself wrapped, which must change nothing. {@code -Dtallow.seed} gives
 * other rows and queries, and {@code -Dtallow.queries} more.
 */
class WrappedQueriesTest extends InDatabase {
  private static final Instant START = Instant.parse("2025-01-06T00:00:00Z");
  private static final long SEED = Long.getLong("tallow.seed", 8);
  private static final int QUERIES = Integer.getInteger("tallow.queries", 240);
  private static final Pattern RANGE = Pattern.compile("(?:PLAIN_)?RANGE(?:\\((.*?)\\))?");
  private static final String HALF_HOUR = "time_bucket_gapfill('30 minutes', time, %s, %s)";
  private static final String STATES =
      "INSERT INTO states VALUES (0, 'off'), (1, 'idle'), (2, 'on')";
  private static final String COLUMNS = "time, farm, turbine, power, status";

  /**
   * Gives the fleet's rows, later by some minutes. RANGE stands for conditions on the fleet's time,
   * and RANGE(x) for the same conditions on x. RANGE(x, y) starts on x and ends on y. A PLAIN_RANGE
   * has no subqueries.
   */
  private record Source(String sql, int shift, Weighed weighed) {
    Source(String sql) {
      this(sql, 0, Weighed.ALWAYS);
    }

    static Source hidingRange(String sql) {
      return new Source(sql, 0, Weighed.WITH_RANGE_OUTSIDE);
    }

    static Source notListed(String sql) {
      return new Source(sql, 0, Weighed.NEVER);
    }
  }

  /** When a time-weighted aggregate takes a source. At other times it may refuse, but never err. */
  private enum Weighed {
    ALWAYS,
    WITH_RANGE_OUTSIDE,
    NEVER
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
          Source.notListed(
              "SELECT time, farm, turbine, a.power, b.status FROM fleet a FULL JOIN fleet b USING (farm, turbine, time) WHERE RANGE"),
          new Source("SELECT * FROM (SELECT DISTINCT * FROM fleet) d WHERE RANGE"),
          new Source(
              "SELECT * FROM (SELECT * FROM fleet WHERE status = 0 UNION ALL SELECT * FROM fleet WHERE status > 0) u WHERE RANGE"),
          new Source("SELECT * FROM minutes WHERE RANGE"),
          new Source(
              "SELECT time + INTERVAL '2 hours' AS time, farm, turbine, power, status FROM fleet WHERE RANGE",
              120,
              Weighed.ALWAYS),
          new Source("SELECT * FROM large_fleet WHERE turbine LIKE 't%' AND RANGE"),
          new Source("SELECT COLUMNS FROM fleet JOIN large_assets USING (turbine) WHERE RANGE"),
          Source.hidingRange(
              "SELECT a.* FROM fleet a LEFT JOIN fleet b USING (farm, turbine, time) WHERE RANGE(b.time)"),
          Source.hidingRange(
              "SELECT a.* FROM fleet a LEFT JOIN (SELECT * FROM fleet WHERE RANGE) b USING (farm, turbine, time) WHERE b.status >= 0"),
          new Source(
              "SELECT COLUMNS FROM (SELECT *, 'none' AS state FROM fleet WHERE farm = 'b' UNION ALL SELECT *, status::text FROM fleet WHERE farm <> 'b') u WHERE RANGE"),
          Source.notListed(
              "SELECT * FROM (SELECT * FROM fleet WHERE time < SEAM UNION ALL SELECT * FROM fleet WHERE time >= SEAM) u WHERE RANGE"),
          Source.hidingRange(
              "SELECT COLUMNS FROM (SELECT DISTINCT *, date_trunc('minute', time) AS minute FROM fleet) d WHERE RANGE(minute)"),
          Source.hidingRange(
              "SELECT COLUMNS FROM (SELECT *, max(time) OVER (PARTITION BY time) AS same FROM fleet) w WHERE RANGE(same)"),
          new Source(
              "SELECT a.time, a.farm, a.turbine, b.power, a.status FROM fleet a LEFT JOIN fleet b ON (b.farm, b.turbine, b.time) = (a.farm, a.turbine, date_trunc('minute', a.time)) AND PLAIN_RANGE(b.time) WHERE PLAIN_RANGE(a.time)"),
          Source.notListed(
              "SELECT time, farm, turbine, CASE WHEN extract(hour FROM time) BETWEEN 0 AND 5 THEN power WHEN extract(hour FROM time) BETWEEN 6 AND 23 THEN power END AS power, status FROM fleet WHERE RANGE"),
          new Source(
              "SELECT time, farm, turbine, CASE WHEN extract(hour FROM time) BETWEEN 0 AND 5 THEN power ELSE power END AS power, status FROM fleet WHERE RANGE"),
          new Source(
              "SELECT time, farm, turbine, b.power, b.status FROM fleet a LEFT JOIN fleet b USING (farm, turbine, time) WHERE RANGE"),
          Source.hidingRange(
              "SELECT a.* FROM fleet a ASOF JOIN fleet b USING (farm, turbine, time) WHERE RANGE(a.time, b.time) AND a.time < now()"));

  private final Random random = new Random(SEED);
  private final MinuteModel model = new MinuteModel(random);
  private final List<String> differences = new ArrayList<>();
  private int views;

  @BeforeEach
  void addRows() throws SQLException {
    for (String statement :
        List.of(
            "SET TIME ZONE 'UTC'",
            "CREATE TABLE fleet (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, status BIGINT, PRIMARY KEY (farm, turbine, time)) WITH (regions = 2)",
            "CREATE TABLE assets (turbine TEXT PRIMARY KEY, one FLOAT8)",
            "INSERT INTO assets SELECT 't' || n, 1 FROM generate_series(1, 5) n",
            "CREATE TABLE states (status BIGINT PRIMARY KEY, name TEXT)",
            STATES,
            model.rows.stream()
                .map(row ->
                    "(%s, '%s', '%s', %s, %d)"
                        .formatted(
                            at(row.minute()), row.farm(), row.turbine(), row.power(), row.status()))
                .collect(Collectors.joining(", ", "INSERT INTO fleet VALUES ", "")),
            // These are too large to be read first, or to be sent to the storage nodes.
            "CREATE TABLE large_fleet (LIKE fleet INCLUDING ALL)",
            "INSERT INTO large_fleet SELECT * FROM fleet UNION ALL SELECT %s + n * INTERVAL '0.6 s', 'a', 'x' || n %% 9, n, 0 FROM generate_series(1, 60000) n"
                .formatted(at(0)),
            "CREATE TABLE large_assets (added TIMESTAMPTZ PRIMARY KEY, turbine TEXT, one FLOAT8)",
            "INSERT INTO large_assets SELECT to_timestamp(n), 't' || n, 1 FROM generate_series(1, 110000) n",
            "CREATE MATERIALIZED VIEW minutes AS SELECT date_bin('1 minute', time) AS time, farm, turbine, max(power) AS power, max(status) AS status FROM fleet GROUP BY 1, 2, 3")) {
      run(statement);
    }
  }

  @AfterEach
  void allAgreed() {
    long failed = differences.stream().filter(each -> each.contains("failed: ")).count();
    assertThat(differences.stream().limit(6))
        .as("%d wrong and %d failed with seed %d", differences.size() - failed, failed, SEED)
        .isEmpty();
  }

  @Test
  void timeWeightedAggregates() throws SQLException {
    for (int query = 0; query < QUERIES; query++) {
      Source source = SOURCES.get(query % SOURCES.size());
      int from = random.nextInt(MINUTES);
      int to = from + 1 + random.nextInt(200);
      String method = pick("locf", "linear", "counter");
      String key = pick("farm", "turbine", "status::text", HALF_HOUR);
      boolean isFiltered = random.nextBoolean();
      boolean isJoined = random.nextBoolean();
      boolean nullIsZero = random.nextBoolean();
      String value =
          (nullIsZero ? "coalesce(%s, 0)" : "%s").formatted(isJoined ? "power * one" : "power");
      String aggregate =
          method.equals("counter")
              ? "counter_increase(%s, time)".formatted(value)
              : "integral(%s, time, INTERVAL '1 minute', '%s')".formatted(value, method);
      Map<String, Double> expected =
          model.weighed(
              row -> (nullIsZero || row.power() != null) && !(isFiltered && row.status() == 1),
              from,
              to,
              method,
              (row, minute) ->
                  switch (key) {
                    case "farm" -> row.farm();
                    case "turbine" -> row.turbine();
                    case HALF_HOUR -> "" + (minute / 30 * 30 + source.shift);
                    default -> "" + row.status();
                  });
      String sql =
          "SELECT %s AS k, %s %s AS v %s FROM SOURCE %s WHERE RANGE GROUP BY 1"
              .formatted(
                  key.formatted(at(from + source.shift), at(to + source.shift)),
                  aggregate,
                  isFiltered ? "FILTER (WHERE status <> 1)" : "",
                  pick("", "", ", count(*)"),
                  // Like a large table, LIKE keeps the join on the gateway.
                  isJoined
                      ? pick(
                          "JOIN assets x (id, one) ON id = turbine",
                          "JOIN assets x (id, one) ON id LIKE turbine",
                          "JOIN large_assets x (added, id, one) ON id = turbine")
                      : "");
      if (key.equals(HALF_HOUR)) {
        for (int start = from / 30 * 30; start < to; start += 30) {
          expected.putIfAbsent("" + (start + source.shift), null);
        }
        sql = "SELECT %s::text AS k, v FROM (%s) w".formatted(minuteOf("k"), sql);
      }
      check(sql, key.equals(HALF_HOUR) ? null : key, source, from, to, expected);
    }
  }

  @Test
  void asOfJoins() throws SQLException {
    for (int query = 0; query < QUERIES / 2; query++) {
      Source source = SOURCES.get(query % SOURCES.size());
      int from = random.nextInt(MINUTES);
      int sign = random.nextBoolean() ? 1 : -1;
      int nearBy = sign * (random.nextBoolean() ? 0 : random.nextInt(1, 20));
      int farBy = sign * (30 + random.nextInt(90));
      String time = pick("time", "time", "time::text::timestamptz");
      String near =
          "at %s %s%s"
              .formatted(sign < 0 ? "<=" : ">=", time, nearBy == 0 ? "" : " + " + minutes(nearBy));
      String far =
          "at %s %s"
              .formatted(
                  sign < 0 ? ">=" : "<=",
                  pick(time + " + #", time + " + CASE WHEN farm < 'x' THEN # END", "far")
                      .replace("#", minutes(farBy)));
      Map<String, Double> expected = new HashMap<>();
      model
          .within(from, from + 200)
          .forEach(left -> {
            int minute = left.minute() + source.shift;
            expected.put(
                left.farm() + left.turbine() + minute,
                model.nearest(minute + nearBy, minute + farBy));
          });
      check(
          "SELECT farm || turbine || %s AS k, %s AS v FROM %s ASOF LEFT JOIN (SELECT time AS at FROM %s WHERE farm = 'a' AND turbine = 't1') p ON %s WHERE RANGE"
              .formatted(
                  minuteOf("time"),
                  minuteOf("at"),
                  far.endsWith("far") || random.nextBoolean()
                      ? "(SELECT *, time + %s AS far FROM SOURCE) l".formatted(minutes(farBy))
                      : "SOURCE",
                  pick("fleet", "large_fleet"),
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
      String fill = pick("", "locf", "interpolate");
      String place =
          pick(
              "# WHERE",
              "# WHERE",
              "# JOIN assets x (id, one) ON id = turbine AND",
              "(VALUES ('a'), ('b'), ('c')) x (id) LEFT JOIN # ON id = farm AND");
      boolean keepsSilent = place.contains("LEFT");
      Map<String, Double> expected = new HashMap<>();
      for (String farm : List.of("a", "b", "c")) {
        List<MinuteModel.Row> shown =
            model
                .within(Math.max(from, shownFrom), Math.min(to, shownTo))
                .filter(row -> row.farm().equals(farm))
                .toList();
        for (int bucket = from / 30;
            bucket * 30 < to && (keepsSilent || !shown.isEmpty());
            bucket++) {
          expected.put(
              farm + (bucket * 30 + source.shift), MinuteModel.filled(shown, bucket, fill));
        }
      }
      check(
          "SELECT name || %s AS k, v FROM (SELECT %s AS name, time_bucket_gapfill('30 minutes', time) AS b, %s(sum(power)) AS v FROM %s %s GROUP BY 1, 2) g"
              .formatted(
                  minuteOf("b"),
                  keepsSilent ? "id" : "farm",
                  fill,
                  place.replace("#", "(SELECT * FROM SOURCE WHERE RANGE) shown"),
                  range("time", from + source.shift, to + source.shift)
                      + (place.contains("assets") ? pick("", " WHERE time <= now()") : "")),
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
    boolean mayRefuse =
        (query.contains("integral(") || query.contains("counter_increase("))
            && source.weighed != Weighed.ALWAYS
            && (isRangeInside || source.weighed == Weighed.NEVER);
    String input =
        RANGE
            .matcher(
                source.sql.replace("COLUMNS", COLUMNS).replace("SEAM", at(random.nextInt(MINUTES))))
            .replaceAll(found -> isRangeInside ? spelled(found, from, to) : "true");
    String sql =
        reading(
            input,
            query.replace(
                "RANGE",
                isRangeInside ? "true" : range("time", from + source.shift, to + source.shift)));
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
      run(
          pick(
              "ALTER TABLE fleet ADD note TEXT",
              "UPDATE assets SET one = 1",
              "TRUNCATE states; " + STATES));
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
        differences.add("%s%nover %s%ngave %s%nfor  %s%n".formatted(sql, input, found, wanted));
      }
    } catch (SQLException failure) {
      if (!(mayRefuse && failure.getMessage().contains("a time-weighted aggregate"))) {
        differences.add("%s%nover %s%nfailed: %s%n".formatted(sql, input, failure.getMessage()));
      }
    }
    if (isInBlock) {
      run("ROLLBACK");
    }
  }

  /** Puts a query in the place of SOURCE: as a subquery, a view, or a WITH that is used twice. */
  private String reading(String inner, String outer) {
    String name = "s" + views++;
    return switch (random.nextInt(5)) {
      case 0 -> {
        try {
          run("CREATE VIEW %s AS %s".formatted(name, inner));
          yield outer.replace("SOURCE", name);
        } catch (SQLException failure) {
          // A view may be refused only as its query is, and the caller judges that refusal.
          Throwable own = catchThrowable(() -> run(inner));
          if (own == null || !Objects.equals(own.getMessage(), failure.getMessage())) {
            differences.add("%s%nfailed: %s%n".formatted(inner, failure.getMessage()));
          }
          yield outer.replace("SOURCE", "(%s) %s".formatted(inner, name));
        }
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

  private String spelled(MatchResult range, int from, int to) {
    List<String> times =
        List.of(Objects.requireNonNullElse(range.group(1), "time").split(", ", -1));
    IntFunction<String> bound =
        range.group().startsWith("PLAIN") ? WrappedQueriesTest::at : this::bound;
    return "%s >= %s AND %s < %s"
        .formatted(times.getFirst(), bound.apply(from), times.getLast(), bound.apply(to));
  }

  private String range(String time, int from, int to) {
    return "%s >= %s AND %s < %s".formatted(time, bound(from), time, bound(to));
  }

  private static String minutes(int count) {
    return "INTERVAL '" + count + " minutes'";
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
