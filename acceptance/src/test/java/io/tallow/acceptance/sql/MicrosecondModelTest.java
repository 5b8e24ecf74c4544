package io.tallow.acceptance.sql;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.expression.Timestamps;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Checks random statements against the rule that times compare by the microsecond, but for a direct
 * comparison with a finer constant. The rows crowd into a few microseconds. {@code -Dtallow.seed}
 * gives other rows and statements, and {@code -Dtallow.queries} more.
 */
class MicrosecondModelTest extends InDatabase {
  private static final long SEED = Long.getLong("tallow.seed", 1);
  private static final int QUERIES = Integer.getInteger("tallow.queries", 1000);
  private static final String TABLE =
      "CREATE TABLE %s (time timestamptz, k text, id bigint, at timestamptz, PRIMARY KEY (k, time))";
  private static final Map<String, IntPredicate> OPERATORS =
      new TreeMap<>(
          Map.of(
              "=", order -> order == 0,
              "<>", order -> order != 0,
              "<", order -> order < 0,
              "<=", order -> order <= 0,
              ">", order -> order > 0,
              ">=", order -> order >= 0));

  private record Row(long id, String k, @Nullable Long time) {
    long known() {
      return Objects.requireNonNull(time);
    }

    Row at(@Nullable Long other) {
      return new Row(id, k, other);
    }
  }

  /**
   * A query with the columns id, k and time.
   *
   * @param finer the ids of the rows that it reads from a table, and whose stored time has
   *     nanoseconds. A filter above a group, a union or a window does not count.
   */
  private record Source(String sql, List<Row> rows, Set<Long> finer) {
    Source(String sql, List<Row> rows) {
      this(sql, rows, Set.of());
    }

    static Source stored(String sql, List<Row> rows) {
      return new Source(
          sql,
          rows,
          rows.stream()
              .filter(row -> row.time != null && row.time != cut(row.time))
              .map(Row::id)
              .collect(toSet()));
    }

    Set<Long> finerAmong(List<Row> some) {
      return some.stream().map(Row::id).filter(finer::contains).collect(toSet());
    }

    /** Whether only a filter that the planner may or may not move keeps all nanoseconds out. */
    boolean hidesItsNanoseconds() {
      return !finer.isEmpty() && finerAmong(rows).isEmpty();
    }
  }

  /** A condition on the row x. With {@code exact}, only constant bounds go by the microsecond. */
  private record Condition(String sql, BiPredicate<Row, Boolean> holds) {}

  /** What a DELETE comes to. The last two are reasons to refuse it. */
  private enum Outcome {
    DONE,
    AMBIGUOUS,
    TAKES_ANOTHER_EVENT
  }

  private record Deletion(Condition test, Outcome outcome) {}

  private record Query(String sql, Stream<String> rows) {}

  private final Random random = new Random(SEED);

  /** Before 1970, cutting a time must still round down. */
  private final long start = SEED % 2 == 0 ? -4000 : 1_767_607_200_123_456_000L;

  private final Map<String, List<Row>> tables = new TreeMap<>();
  private final Map<Long, @Nullable Long> fields = new TreeMap<>();
  private int views;

  @BeforeEach
  void addRows() throws SQLException {
    run("SET TIME ZONE 'UTC'");
    for (String table : List.of("a", "b")) {
      List<Row> rows = new ArrayList<>();
      Set<String> keys = new HashSet<>();
      while (rows.size() < 14) {
        Row row = new Row(fields.size(), pick(List.of("p", "q")), someTime());
        if (keys.add(row.k + row.time)) {
          rows.add(row);
          fields.put(row.id, random.nextInt(6) == 0 ? null : someTime());
        }
      }
      tables.put(table, rows);
      run(TABLE.formatted(table));
      run(
          "INSERT INTO %s VALUES %s"
              .formatted(
                  table,
                  list(
                      rows,
                      row ->
                          "(%s, '%s', %d, %s)"
                              .formatted(
                                  literal(row.time), row.k, row.id, literal(fields.get(row.id))))));
    }
  }

  @Test
  void queriesFollowTheRule() throws SQLException {
    List<Supplier<Query>> shapes =
        List.of(
            this::filter,
            this::filter,
            this::filter,
            this::join,
            this::rangeJoin,
            this::nearest,
            this::countOfPartners,
            this::setOperation);
    for (int i = 0; i < QUERIES; i++) {
      Query query = pick(shapes).get();
      String sql = query.sql;
      if (random.nextInt(20) == 0) {
        run("CREATE VIEW v%d AS %s".formatted(++views, sql));
        sql = "SELECT * FROM v" + views;
      }
      assertThat(rowsOf(sql)).as(query.sql).isEqualTo(query.rows.sorted().toList());
    }
  }

  @Test
  void aDeleteFollowsTheRuleOrChangesNothing() throws SQLException {
    run(TABLE.formatted("t"));
    List<Row> all = tables.get("a");
    List<Deletion> deletions = new ArrayList<>(deletionsFrom(all).limit(QUERIES / 20).toList());
    // One of the refusals is too rare to leave to chance.
    for (Outcome outcome : Outcome.values()) {
      deletionsFrom(all)
          .limit(10_000)
          .filter(each -> each.outcome == outcome)
          .limit(3)
          .forEach(deletions::add);
    }
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    for (Deletion deletion : deletions) {
      run("DELETE FROM t WHERE id >= 0");
      run("INSERT INTO t SELECT * FROM a");
      Condition test = deletion.test;
      String sql = "DELETE FROM t x WHERE " + test.sql;
      boolean isRefused = deletion.outcome != Outcome.DONE;
      if (isRefused) {
        assertThatThrownBy(() -> run(sql), "%s", sql).hasMessageContaining("names several rows");
      } else {
        assertThatCode(() -> run(sql)).as(sql).doesNotThrowAnyException();
      }
      assertThat(rowsOf("SELECT id FROM t"))
          .as(sql)
          .isEqualTo(ids(all, row -> isRefused || !test.holds.test(row, false)).sorted().toList());
      counts.merge(deletion.outcome, 1, Integer::sum);
    }
    assertThat(counts).containsOnlyKeys(Outcome.values());
  }

  private Stream<Deletion> deletionsFrom(List<Row> all) {
    return Stream.generate(() -> deletionFrom(all)).filter(Objects::nonNull);
  }

  /** Returns null if the outcome depends on whether the planner moves a filter. */
  private @Nullable Deletion deletionFrom(List<Row> all) {
    Source other = source();
    Condition test = condition(other);
    boolean isAmbiguous =
        all.stream()
            .filter(row -> test.holds.test(row, false))
            .collect(groupingBy(row -> row.k + cut(row.known())))
            .values()
            .stream()
            .anyMatch(rows ->
                rows.size() > 1 && !rows.stream().allMatch(row -> test.holds.test(row, true)));
    if (isAmbiguous) {
      return new Deletion(test, Outcome.AMBIGUOUS);
    }
    boolean takesAnotherEvent =
        test.sql.contains(other.sql)
            && !other.finer.isEmpty()
            && all.stream()
                .anyMatch(row -> test.holds.test(row, false) && !test.holds.test(row, true));
    if (!takesAnotherEvent) {
      return new Deletion(test, Outcome.DONE);
    }
    return other.hidesItsNanoseconds() ? null : new Deletion(test, Outcome.TAKES_ANOTHER_EVENT);
  }

  private Query filter() {
    Source x = source();
    Condition test = condition(source());
    return new Query(
        "SELECT id FROM (%s) x WHERE %s".formatted(x.sql, test.sql),
        ids(x.rows, row -> test.holds.test(row, false)));
  }

  private Condition condition(Source y) {
    String op = operator();
    List<@Nullable Long> times = y.rows.stream().map(Row::time).toList();
    String all = "SELECT time FROM (%s) y".formatted(y.sql);
    long one = someTime();
    long other = someTime();
    BiPredicate<Row, Boolean> isAmong =
        (x, exact) -> times.stream().anyMatch(time -> holds(x.time, "=", time, exact));
    BiPredicate<Row, Boolean> hasPartner =
        (x, exact) ->
            y.rows.stream()
                .anyMatch(row -> row.k.equals(x.k) && holds(row.time, op, x.time, exact));
    String partners =
        "SELECT FROM (%s) y WHERE y.k = x.k AND y.time %s x.time".formatted(y.sql, op);
    return switch (random.nextInt(14)) {
      case 0 -> bound("x.time", op);
      case 1 ->
          new Condition(
              "x.time IN (%s, %s)".formatted(literal(one), literal(other)),
              (x, exact) ->
                  Stream.of(one, other).anyMatch(c -> holds(x.time, "=", c, exact || c != cut(c))));
      case 2 -> new Condition("EXISTS (" + partners + ")", hasPartner);
      case 3 -> new Condition("NOT EXISTS (" + partners + ")", hasPartner.negate());
      case 4 -> new Condition("x.time IN (" + all + ")", isAmong);
      case 5 ->
          new Condition(
              "x.time NOT IN (" + all + ")",
              (x, exact) -> times.stream().allMatch(time -> holds(x.time, "<>", time, exact)));
      case 6 ->
          new Condition(
              pick(List.of("x.time %s ANY (%s)", "x.time %s ANY (ARRAY(%s))")).formatted(op, all),
              (x, exact) -> times.stream().anyMatch(time -> holds(x.time, op, time, exact)));
      case 7 ->
          new Condition(
              pick(List.of("x.time %s ALL (%s)", "x.time %s ALL (ARRAY(%s))")).formatted(op, all),
              (x, exact) -> times.stream().allMatch(time -> holds(x.time, op, time, exact)));
      case 8 -> {
        Long last = times.stream().filter(Objects::nonNull).max(Long::compare).orElse(null);
        yield new Condition(
            "x.time %s (SELECT max(time) FROM (%s) y)".formatted(op, y.sql),
            (x, exact) -> holds(x.time, op, last, exact));
      }
      case 9 ->
          new Condition(
              "(SELECT %s) %s x.time".formatted(literal(one), op),
              (x, exact) -> holds(one, op, x.time, exact));
      case 10 ->
          new Condition(
              "x.time IS NOT NULL AND "
                  + pick(List.of(
                          "array_position(ARRAY(%s), x.time) > 0",
                          "ARRAY(%s) @> ARRAY[x.time]",
                          "ARRAY[x.time] && ARRAY(%s)",
                          "cardinality(array_remove(ARRAY(%s), x.time)) < " + times.size()))
                      .formatted(all),
              isAmong);
      case 11 ->
          new Condition(
              "x.time IS NOT NULL AND ARRAY[x.time] IN (ARRAY[%s], ARRAY[%s])"
                  .formatted(literal(one), literal(other)),
              (x, exact) -> holds(x.time, "=", one, exact) || holds(x.time, "=", other, exact));
      case 12 ->
          new Condition(
              "(x.k, x.time) IN (SELECT k, time FROM (%s) y)".formatted(y.sql),
              (x, exact) ->
                  y.rows.stream()
                      .anyMatch(row -> row.k.equals(x.k) && holds(x.time, "=", row.time, exact)));
      default ->
          new Condition(
              "coalesce(CASE x.k WHEN 'p' THEN %s END, x.time) %s x.time"
                  .formatted(literal(one), op),
              (x, exact) -> holds(x.k.equals("p") ? (Long) one : x.time, op, x.time, exact));
    };
  }

  private Condition bound(String time, String op) {
    long constant = someTime();
    boolean isFiner = constant != cut(constant);
    boolean isEquality = op.equals("=") || op.equals("<>");
    return new Condition(
        "%s %s %s".formatted(time, op, literal(constant)),
        (row, exact) -> holds(row.time, op, constant, isFiner || (exact && isEquality)));
  }

  private Query join() {
    Source x = source();
    Source y = source();
    String kind = pick(List.of("INNER", "LEFT", "FULL"));
    String op = kind.equals("FULL") || random.nextBoolean() ? "=" : operator();
    BiPredicate<Row, Row> on =
        (one, other) -> one.k.equals(other.k) && holds(one.time, op, other.time, false);
    List<String> rows = new ArrayList<>();
    for (Row one : x.rows) {
      List<String> pairs =
          ids(y.rows, other -> on.test(one, other)).map(id -> one.id + " " + id).toList();
      rows.addAll(pairs.isEmpty() && !kind.equals("INNER") ? List.of(one.id + " null") : pairs);
    }
    if (kind.equals("FULL")) {
      ids(y.rows, other -> x.rows.stream().noneMatch(one -> on.test(one, other)))
          .forEach(id -> rows.add("null " + id));
    }
    String from =
        " FROM (%s) x %s JOIN (%s) y %s"
            .formatted(
                x.sql,
                kind,
                y.sql,
                op.equals("=") && random.nextBoolean()
                    ? "USING (k, time)"
                    : "ON x.k = y.k AND x.time " + op + " y.time");
    return random.nextBoolean()
        ? new Query("SELECT x.id AS one, y.id" + from, rows.stream())
        : new Query("SELECT count(*)" + from, Stream.of("" + rows.size()));
  }

  private Query rangeJoin() {
    Source x = source();
    Source y = source();
    String after = pick(List.of(">", ">="));
    String before = pick(List.of("<", "<="));
    long pairs =
        x.rows.stream()
            .flatMap(one ->
                y.rows.stream()
                    .filter(other ->
                        holds(one.time, after, other.time, false)
                            && holds(one.time, before, other.known() + 1500, false)))
            .count();
    return new Query(
        "SELECT count(*) FROM (%s) x JOIN (%s) y ON x.time %s y.time AND x.time %s y.time + interval '1.5 microseconds'"
            .formatted(x.sql, y.sql, after, before),
        Stream.of("" + pairs));
  }

  private Query nearest() {
    Source x = source();
    Source y = source();
    String op = pick(List.of("<", "<=", ">", ">="));
    boolean looksBack = op.startsWith("<");
    Comparator<Row> order = comparingLong(Row::known);
    String on = "y.k = x.k AND y.time " + op + " x.time";
    // CREATE VIEW refuses an ASOF join whose left time is a constant.
    String from =
        random.nextBoolean() && !x.sql.contains("::text AS k")
            ? "(%s) x ASOF LEFT JOIN (%s) y ON %s".formatted(x.sql, y.sql, on)
            : "(%s) x LEFT JOIN LATERAL (SELECT * FROM (%s) y WHERE %s ORDER BY time %s LIMIT 1) y ON true"
                .formatted(x.sql, y.sql, on, looksBack ? "DESC" : "ASC");
    Function<Row, Row> partner =
        one ->
            y.rows.stream()
                .filter(other -> other.k.equals(one.k) && holds(other.time, op, one.time, false))
                .max(looksBack ? order : order.reversed())
                .orElse(one.at(null));
    if (random.nextInt(3) == 0) {
      long found = x.rows.stream().map(partner).filter(row -> row.time != null).count();
      return new Query("SELECT count(y.time) FROM " + from, Stream.of("" + found));
    }
    return new Query(
        "SELECT x.id, y.time::text FROM " + from,
        x.rows.stream().map(one -> one.id + " " + text(partner.apply(one).time)));
  }

  private Query countOfPartners() {
    Source x = source();
    Source y = source();
    String op = random.nextBoolean() ? "=" : operator();
    int most = pick(List.of(2, 99));
    String partners = "FROM (%s) y WHERE y.time %s x.time".formatted(y.sql, op);
    Function<Row, Long> count =
        one -> Math.min(most, ids(y.rows, row -> holds(row.time, op, one.time, false)).count());
    return most == 2
        ? new Query(
            "SELECT x.id FROM (%s) x, LATERAL (SELECT y.id %s ORDER BY y.id LIMIT 2) p"
                .formatted(x.sql, partners),
            x.rows.stream()
                .flatMap(
                    one -> Collections.nCopies(count.apply(one).intValue(), "" + one.id).stream()))
        : new Query(
            "SELECT x.id, (SELECT count(*) %s) FROM (%s) x".formatted(partners, x.sql),
            x.rows.stream().map(one -> one.id + " " + count.apply(one)));
  }

  private Query setOperation() {
    Source x = source();
    Source y = source();
    String operator = pick(List.of("UNION", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"));
    Condition test =
        random.nextBoolean() ? bound("time", operator()) : new Condition("true", (_, _) -> true);
    Function<Row, String> key = row -> row.k + (row.time == null ? null : cut(row.time));
    List<String> rows = new ArrayList<>();
    Stream.concat(x.rows.stream(), y.rows.stream())
        .collect(groupingBy(key))
        .forEach((each, equal) -> {
          int left = (int) x.rows.stream().map(key).filter(each::equals).count();
          int right = equal.size() - left;
          int times =
              switch (operator) {
                case "UNION" -> 1;
                case "EXCEPT" -> right == 0 ? 1 : 0;
                case "EXCEPT ALL" -> Math.max(left - right, 0);
                case "INTERSECT" -> Math.min(1, Math.min(left, right));
                default -> Math.min(left, right);
              };
          Row latest =
              Collections.max(equal, comparingLong(row -> row.time == null ? 0 : row.time));
          if (test.holds.test(latest, false)) {
            rows.addAll(Collections.nCopies(times, latest.k + " " + text(latest.time)));
          }
        });
    return new Query(
        "SELECT k, time::text FROM (SELECT k, time FROM (%s) x %s SELECT k, time FROM (%s) y) s WHERE %s"
            .formatted(x.sql, operator, y.sql, test.sql),
        rows.stream());
  }

  private Source source() {
    String table = pick(List.of("a", "b"));
    List<Row> rows = tables.get(table);
    Source plain = Source.stored("SELECT id, k, time FROM " + table, rows);
    Source source =
        switch (random.nextInt(8)) {
          case 0 ->
              Source.stored(
                  "SELECT id, k, at AS time FROM " + table,
                  rows.stream().map(row -> row.at(fields.get(row.id))).toList());
          case 1 ->
              new Source(
                  "SELECT id, k, time + interval '0.5 microseconds' AS time FROM " + table,
                  rows.stream().map(row -> row.at(row.known() + 500)).toList(),
                  plain.finer);
          case 2 -> {
            List<Row> sent =
                rows.stream().limit(random.nextInt(1, 5)).map(row -> row.at(someTime())).toList();
            yield new Source(
                "SELECT * FROM (VALUES %s) v (id, k, time)"
                    .formatted(
                        list(
                            sent,
                            row -> "(%d, '%s', %s)".formatted(row.id, row.k, literal(row.time)))),
                sent);
          }
          case 3 -> {
            // A whole time would count as a constant of the outer query, but a finer one does not.
            Row row = rows.getFirst().at(someTime() | 1);
            yield new Source(
                "SELECT %d AS id, '%s'::text AS k, %s AS time"
                    .formatted(row.id, row.k, literal(row.time)),
                List.of(row));
          }
          default -> plain;
        };
    for (boolean isWrapped = false; random.nextBoolean(); ) {
      Condition test = bound("time", pick(List.of("<", "<=", ">", ">=")));
      if (random.nextInt(3) > 0) {
        List<Row> kept = source.rows.stream().filter(row -> test.holds.test(row, false)).toList();
        source =
            new Source(
                "SELECT * FROM (%s) s WHERE %s".formatted(source.sql, test.sql),
                kept,
                isWrapped ? source.finer : source.finerAmong(kept));
      } else {
        isWrapped = true;
        String wrapper =
            pick(
                List.of(
                    "SELECT DISTINCT * FROM (%s) s",
                    "WITH w AS (%s) SELECT * FROM w WHERE k = 'p' UNION ALL SELECT * FROM w WHERE k = 'q'",
                    "SELECT id, k, max(time) OVER (PARTITION BY id) AS time FROM (%s) s"));
        source = new Source(wrapper.formatted(source.sql), source.rows, source.finer);
      }
    }
    return source;
  }

  private static boolean holds(
      @Nullable Long left, String operator, @Nullable Long right, boolean exact) {
    return left != null
        && right != null
        && OPERATORS
            .get(operator)
            .test(exact ? Long.compare(left, right) : Long.compare(cut(left), cut(right)));
  }

  private static long cut(long time) {
    return Math.floorDiv(time, 1000) * 1000;
  }

  private long someTime() {
    return start + random.nextInt(8) * 1000L + pick(List.of(0, 0, 0, 1, 389, 500, 999));
  }

  private String operator() {
    return pick(List.copyOf(OPERATORS.keySet()));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Stream<String> ids(List<Row> rows, Predicate<Row> wanted) {
    return rows.stream().filter(wanted).map(row -> "" + row.id);
  }

  private static String list(List<Row> rows, Function<Row, String> spelling) {
    return rows.stream().map(spelling).collect(joining(", "));
  }

  private static String text(@Nullable Long time) {
    return time == null ? "null" : Timestamps.format(time, ZoneOffset.UTC);
  }

  private static String literal(@Nullable Long time) {
    return time == null ? "NULL" : "TIMESTAMPTZ '" + text(time) + "'";
  }

  private List<String> rowsOf(String sql) throws SQLException {
    return Jdbc.query(connection, sql).stream()
        .map(row -> row.stream().map(String::valueOf).collect(joining(" ")))
        .sorted()
        .toList();
  }
}
