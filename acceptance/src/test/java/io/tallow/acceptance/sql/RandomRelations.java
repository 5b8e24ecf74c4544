package io.tallow.acceptance.sql;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Seeded joins, subqueries, set operations and windows. Every step gives the columns of {@link
 * Readings} again, so that steps nest freely. None depends on the order of equal rows.
 */
final class RandomRelations {
  private static final List<String> COLUMNS =
      List.of("time", "farm", "turbine", "power", "wind", "status", "running", "note");
  private static final Pattern COLUMN =
      Pattern.compile("(?<![:\\w.'])(" + String.join("|", COLUMNS) + ")\\b(?!\\()");
  private static final String ALL = String.join(", ", COLUMNS);
  private static final List<String> ANY_VALUE =
      List.of(
          "{time}",
          "{text}",
          "{text}",
          "floor({real})",
          "wind",
          "({integer})::bigint",
          "{condition}",
          "{text}");

  private final Random random;
  private final RandomExpressions expressions;

  /** While it is set, every window has this partition. */
  private String seriesPartition;

  RandomRelations(long seed) {
    random = new Random(seed);
    expressions = new RandomExpressions(random);
  }

  String next() {
    int depth = random.nextInt(3);
    return switch (random.nextInt(10)) {
      case 0 ->
          "SELECT "
              + expand(
                  "{key}, {exact}, avg({real}), count(DISTINCT {column}), last({column}, time)")
              + " FROM "
              + source(depth + 1, false)
              + " a GROUP BY 1";
      case 1 ->
          "SELECT "
              + pick("a.farm", "b.note", "b.farm, a.turbine", "date_bin('1 day', a.time)")
                  .transform(keys ->
                      keys
                          + ", "
                          + of("a", "{exact}, avg(power)")
                          + ", "
                          + of(pick("a", "b"), "{exact}, avg(wind)")
                          + " FROM "
                          + join(depth, false)
                          + " GROUP BY "
                          + keys);
      case 2 -> windows(depth);
      case 3 -> ofWholeSeries();
      case 4, 5 -> repeating();
      default -> step(depth, false);
    };
  }

  /** Any window of each series, under a step that sends it to the storage nodes. */
  String windowOnOwners() {
    seriesPartition =
        "PARTITION BY "
            + pick("farm, turbine", "farm, turbine", "turbine", expand("turbine, farm, {key}"));
    String rows = "(" + windows(0) + ") w (" + ALL + ", x, y)";
    seriesPartition = null;
    return pick(
            "SELECT * FROM %s WHERE x IS NOT NULL OR y IS NOT NULL",
            "SELECT * FROM %s WHERE x IS NOT NULL OR y IS NOT NULL",
            "SELECT * FROM %s ORDER BY power DESC, time, farm, turbine LIMIT 40",
            "SELECT DISTINCT ON (turbine) * FROM %s ORDER BY turbine, wind, time, farm",
            "SELECT status, count(x), count(y) FROM %s GROUP BY 1")
        .formatted(rows);
  }

  /**
   * One expression in several clauses, on both sides of a step that turns its columns to null. It
   * has a value even then, so reusing what was computed below that step shows.
   */
  private String repeating() {
    String template =
        expand(
            pick(
                "coalesce(power, {digit})",
                "coalesce(status, {digit})",
                "CASE WHEN running THEN status ELSE {digit} END",
                "greatest(status, {digit})",
                "(note IS NULL)::int",
                "length(concat(farm, note))"));
    String value = of("b", template);
    String other = pick(of("a", template), "a.status");
    String link = pick("b.farm = a.farm AND b.turbine = a.turbine", "b.time = a.time");
    String compared = value + expand(" {compare} ") + other;
    String nearest =
        "(SELECT * FROM events b WHERE %s AND %s ORDER BY %s%s%s, %s LIMIT 1) b"
            .formatted(
                link,
                pick(compared, "b.time < a.time"),
                pick("", "time DESC, "),
                value,
                pick("", " DESC"),
                ALL);
    String sorted = "(SELECT * FROM events b ORDER BY %s, %s LIMIT 9) b".formatted(value, ALL);
    String from =
        " FROM events a "
            + pick(
                "%s %s ON %s AND %s".formatted(kind(), pick("events b", sorted), link, compared),
                "%s readings b ON %s AND %s".formatted(kind(), link, compared),
                "LEFT JOIN LATERAL " + nearest + " ON " + pick("true", compared))
            + pick("", "", " WHERE " + value + expand(" {compare} {digit}"), " WHERE " + compared);
    return pick(
            "SELECT a.time, %1$s, %2$s%3$s",
            "SELECT %1$s, %2$s%3$s ORDER BY %1$s, %2$s LIMIT 20",
            "SELECT DISTINCT ON (%1$s) %1$s, %2$s%3$s ORDER BY %1$s, %2$s",
            "SELECT count(%1$s), sum(%1$s), sum(%2$s)%3$s",
            "SELECT %1$s, sum(%1$s), count(*)%3$s GROUP BY ROLLUP (%1$s)",
            "SELECT %1$s AS x, %1$s AS y, count(*)%3$s GROUP BY x, ROLLUP (y)",
            "SELECT %1$s, sum(%2$s) OVER (PARTITION BY %1$s ORDER BY %2$s)%3$s")
        .formatted(value, other, from);
  }

  /** The shapes that storage nodes compute, and some that are nearly those. */
  private String ofWholeSeries() {
    String series = pick("farm, turbine", "farm, turbine", "turbine");
    String rows =
        " FROM " + source(0, false) + " a" + pick(where("a"), expand(" WHERE farm = {farm}"));
    String from =
        random.nextBoolean()
            ? rows
            : expand(
                    " FROM (SELECT date_bin({width}, time) AS time,  %s, sum(power) AS power, last(status, time) AS status%s GROUP BY 1, %1$s) a")
                .formatted(series, rows);
    String key = pick("turbine", "status", "status % 2", expand("date_bin({width}, time)"));
    // Without the farm, times can repeat in a partition.
    String tie = series.equals("turbine") ? ", power, status" : "";
    String call =
        expand(
            pick(
                    "power",
                    "power - lag(power)",
                    "lead(power, {digit}, status::float8)",
                    "extract(epoch FROM time - lag(time))",
                    "lag(status * 2, {digit})")
                .replaceFirst("((lag|lead)\\(.*?\\))", "$1 OVER w"));
    String inner =
        expand(
                "(SELECT time, turbine, status, %s AS v%s WINDOW w AS (PARTITION BY %s ORDER BY time {direction}%s)) b")
            .formatted(call, from, series, tie);
    String filter = expand(" WHERE v {compare} {digit}00");
    return random.nextInt(3) == 0
        ? "SELECT * FROM " + inner + filter
        : "SELECT "
            + key
            + ", sum(v), count(v), last(v, time), count(*) FROM "
            + inner
            + pick("", filter)
            + " GROUP BY 1";
  }

  /** Something to read from. A small one may be paired with each row of another. */
  private String source(int depth, boolean small) {
    if (depth > 0) {
      return "(" + step(random.nextInt(depth), small) + ")";
    }
    return small || random.nextInt(4) == 0 ? "events" : "readings";
  }

  private String step(int depth, boolean small) {
    String from = " FROM " + source(depth, small) + " a";
    return switch (random.nextInt(16)) {
      case 0 ->
          "SELECT "
              + values(i -> random.nextInt(3) == 0 ? expand(ANY_VALUE.get(i)) : null)
              + from
              + where("a");
      case 1 -> groups(" FROM " + source(depth, false) + " a" + where("a"));
      case 2 -> firstRows(from + where("a"));
      case 3 ->
          "SELECT *"
              + from
              + where("a")
              + " ORDER BY "
              + expand("time {direction}, ")
              + ALL
              + pick("", " LIMIT 1", " LIMIT " + random.nextInt(30));
      case 4, 5 -> windowed(depth, small);
      case 6 ->
          "(SELECT *"
              + from
              + where("a")
              + ") "
              + pick("UNION", "UNION ALL", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL")
              + " SELECT * FROM "
              + source(depth, small)
              + " b"
              + where("b");
      case 7, 8, 9 ->
          "SELECT " + ofEitherSide() + " FROM " + join(depth, small) + where(pick("a", "b"));
      case 10 -> "SELECT " + ofEitherSide() + from + lateral(depth, small) + where(pick("a", "b"));
      case 11, 12 ->
          "SELECT *"
              + from
              + " WHERE "
              + test(depth, small)
              + pick("", "", " AND " + of("a", "{condition}"), " OR running");
      case 13 ->
          "SELECT "
              + values(Map.of(3, scalar(depth, small), 6, test(0, small))::get)
              + from
              + where("a");
      case 14 ->
          "WITH w AS ("
              + pick(groups(from), firstRows(from), windowed(0, small), "SELECT * FROM events")
              + ") SELECT "
              + ofEitherSide()
              + " FROM w a "
              + kind()
              + " w b ON a.time = b.time AND a.power = b.power AND a.status <= b.status";
      default ->
          "SELECT "
              + values(Map.of(5, "status + n")::get)
              + from
              + pick(
                  ", generate_series(1, status % 3) n",
                  ", (VALUES (1), (NULL)) v (n)",
                  " LEFT JOIN generate_series(0, 3) n ON n = status");
    };
  }

  private String groups(String from) {
    String bucket = expand("date_bin({width}, time)");
    List<String> keys =
        pick(
            List.of(
                List.of("farm", "turbine"),
                List.of("farm"),
                List.of("turbine"),
                List.of("farm", "turbine", bucket),
                List.of("farm", bucket)));
    List<String> reduced =
        List.of(
            keys.contains(bucket) ? bucket : "max(time)",
            keys.contains("farm") ? "farm" : "min(farm)",
            keys.contains("turbine") ? "turbine" : "max(turbine)",
            pick("sum(power)", "max(power)", "last(power, time)"),
            pick("min(wind)", "first(wind, time)"),
            pick("count(*)", "count(note)", "max(status)"),
            "bool_or(running)",
            "min(note)");
    String sets = pick("%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s)");
    return "SELECT "
        + values(reduced::get)
        + from
        + " GROUP BY "
        + sets.formatted(String.join(", ", keys))
        + pick("", "", expand(" HAVING {exact} {compare} {digit}"));
  }

  private String firstRows(String from) {
    String partition = pick("farm, turbine", "turbine, farm", "farm", "turbine", "status");
    String order = expand("time {direction}, ") + ALL;
    return random.nextBoolean()
        ? "SELECT DISTINCT ON (%s) *%s ORDER BY %1$s, %s".formatted(partition, from, order)
        : "SELECT %s FROM (SELECT *, %s() OVER (PARTITION BY %s ORDER BY %s) AS n%s) a WHERE n %s"
            .formatted(
                ALL,
                pick("row_number", "row_number", "rank"),
                partition,
                order,
                from,
                pick("= 1", "= 1", "<= 1", "< 3", "= 2"));
  }

  private String join(int depth, boolean small) {
    String loose =
        pick(
            "a.farm = b.farm AND a.turbine = b.turbine",
            "a.farm = b.farm AND a.turbine = b.turbine",
            "a.turbine = b.turbine AND a.status = b.status",
            "a.farm = b.farm AND b.time BETWEEN a.time - INTERVAL '1 day' AND a.time",
            "a.farm = b.farm AND a.note = b.note AND a.power < b.power",
            "date_bin('2 hours', a.time) = date_bin('2 hours', b.time)",
            "a.farm = b.farm AND a.turbine = b.turbine AND " + of(pick("a", "b"), "{condition}"));
    boolean exact = random.nextInt(3) == 0;
    boolean smallOnLeft = random.nextBoolean();
    return "%s a %s %s b ON %s"
        .formatted(
            source(depth, small || (!exact && smallOnLeft)),
            kind(),
            source(random.nextInt(depth + 1), small || (!exact && !smallOnLeft)),
            exact ? "a.time = b.time AND a.farm = b.farm" : loose);
  }

  private String kind() {
    return pick("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
  }

  private String lateral(int depth, boolean small) {
    String from = correlated(depth, small);
    String order = " ORDER BY time " + pick("DESC", "DESC", "ASC") + ", " + ALL;
    String series =
        " FROM "
            + source(0, random.nextBoolean())
            + " b WHERE b.farm = a.farm AND b.turbine = a.turbine"
            + pick("", " AND " + of("b", "{condition}"));
    String inner =
        switch (random.nextInt(5)) {
          case 0 -> groups(from);
          case 1 -> "SELECT *" + from + order + pick(" LIMIT 1", " LIMIT 2", " LIMIT 1 OFFSET 1");
          case 2 ->
              "SELECT *"
                  + series
                  + pick(" AND b.time > a.time", " AND b.time >= a.time")
                  + " ORDER BY time LIMIT 1";
          default ->
              "SELECT *"
                  + series
                  + pick(
                      "",
                      " AND b.time <= a.time",
                      " AND b.time < a.time",
                      " AND b.running AND b.time < a.time")
                  + " ORDER BY time DESC LIMIT 1";
        };
    return pick(
            " CROSS JOIN LATERAL (%s) b",
            " LEFT JOIN LATERAL (%s) b ON true", " LEFT JOIN LATERAL (%s) b ON b.running")
        .formatted(inner);
  }

  /** FROM and WHERE of a subquery. PostgreSQL runs it for each outer row, so one side is small. */
  private String correlated(int depth, boolean outerIsSmall) {
    String link =
        pick(
            "true",
            "b.farm = a.farm",
            "b.farm = a.farm AND b.turbine = a.turbine",
            "a.turbine = b.turbine AND b.time < a.time",
            "b.status = a.status AND a.running",
            "b.time > a.time + INTERVAL '9 days'",
            "(b.note = a.note OR b.status = a.status + 5)",
            "b.farm = a.farm AND EXISTS (SELECT FROM events c WHERE c.status = b.status AND c.turbine = a.turbine)");
    String rows = outerIsSmall ? source(Math.min(depth, 1), random.nextBoolean()) : "events";
    return " FROM " + rows + " b WHERE " + link + pick("", " AND " + of("b", "{condition}"));
  }

  private String test(int depth, boolean small) {
    String from = correlated(depth, small);
    String column = pick("farm", "turbine", "status", "note", "time");
    return pick(
        pick("", "NOT ") + "EXISTS (SELECT 1" + from + ")",
        column + pick(" IN", " NOT IN") + " (SELECT " + column + from + ")",
        "(farm, status)" + pick(" IN", " NOT IN") + " (SELECT farm, status" + from + ")",
        expand("power {compare} ") + pick("ANY", "ALL") + " (SELECT power" + from + ")",
        expand("time {compare} (SELECT max(time)") + from + ")",
        expand("power {compare} ") + scalar(depth, small));
  }

  private String scalar(int depth, boolean small) {
    String from = correlated(depth, small);
    return pick(
        "(SELECT "
            + pick(
                "max(power)", "count(*)::float8", "sum(power) - a.power", "coalesce(min(power), 1)")
            + from
            + ")",
        "(SELECT "
            + pick("power", "b.power + a.power", "1::float8")
            + from
            + " ORDER BY time DESC, b.power LIMIT 1)");
  }

  /** Exact results of windows take the place of columns. */
  private String windowed(int depth, boolean small) {
    String from = " FROM " + source(depth, small) + " a" + where("a");
    // Two windows could number equal rows differently, and only a table has none of those.
    String window = window(depth, true);
    Map<Integer, String> calls =
        Map.of(
            3,
                pick(
                        "power - lag(power)",
                        "sum(power)",
                        "lead(power, 2, 0::float8)",
                        "first_value(power)",
                        "max(power)")
                    + window,
            5,
                pick("count(*)", "row_number()", "count(note)", "nth_value(status, 2)")
                    + (depth == 0 ? window(depth, true) : window));
    return "SELECT " + values(calls::get) + from;
  }

  private String windows(int depth) {
    String call =
        expand(
            pick(
                "avg(wind)",
                "sum(status)",
                "min({text})",
                "max(time)",
                "count(*) {filter}",
                "stddev(wind)",
                "rank()",
                "dense_rank()",
                "percent_rank()",
                "cume_dist()",
                "bool_and(running)",
                "avg({decimal})"));
    String ofRows =
        expand(
            pick(
                "ntile(7)",
                "last_value({column})",
                "lag({value}, ({integer})::int)",
                "avg(power)"));
    return "SELECT %s, %s%s, %s%s FROM %s a%s"
        .formatted(
            ALL,
            call,
            window(depth, false),
            ofRows,
            window(depth, true),
            source(depth, false),
            where("a"));
  }

  /** With {@code total}, only rows that are alike in every column are peers. */
  private String window(int depth, boolean total) {
    String partition =
        seriesPartition != null
            ? seriesPartition
            : pick(
                "",
                "PARTITION BY farm",
                "PARTITION BY farm, turbine",
                "PARTITION BY farm, turbine",
                expand("PARTITION BY {key}"));
    String exclusion = pick("", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES");
    boolean ofSeries = depth == 0 && partition.endsWith("farm, turbine");
    if (total && !(ofSeries && random.nextBoolean())) {
      // With EXCLUDE TIES, PostgreSQL 15's first_value can take a row from outside such a frame.
      String order =
          expand(pick("time {direction}", "{column} {direction}"))
              + (ofSeries ? ", time" : ", " + ALL);
      return " OVER (%s ORDER BY %s%s)"
          .formatted(
              partition,
              order,
              pick("", frame("ROWS", "{digit}") + exclusion.replace("TIES", "GROUP")));
    }
    String ordered =
        total
            ? "time {direction}" + pick("", frame("RANGE", "INTERVAL {width}") + exclusion)
            : pick(
                "{column} {direction}",
                "time {direction}" + frame("RANGE", "INTERVAL {width}") + exclusion,
                "status {direction}" + frame("RANGE", "{digit}") + exclusion,
                "power {direction}" + frame("RANGE", "{digit}0.25") + exclusion,
                "{column} {direction}" + frame("GROUPS", "{digit}") + exclusion);
    return " OVER ("
        + partition
        + (total || random.nextInt(5) > 0 ? " ORDER BY " + expand(ordered) : "")
        + ")";
  }

  private String frame(String unit, String offset) {
    List<String> edges =
        List.of(
            "UNBOUNDED PRECEDING",
            offset + " PRECEDING",
            "CURRENT ROW",
            offset + " FOLLOWING",
            "UNBOUNDED FOLLOWING");
    int start = random.nextInt(4);
    return expand(
        " %s BETWEEN %s AND %s"
            .formatted(unit, edges.get(start), edges.get(random.nextInt(Math.max(1, start), 5))));
  }

  private String ofEitherSide() {
    return values(i ->
        pick("a.%s", "a.%s", "b.%s", "b.%s", "coalesce(b.%s, a.%1$s)").formatted(COLUMNS.get(i)));
  }

  /** Each column's value by its position, or the column itself where that is null. */
  private static String values(IntFunction<String> value) {
    return IntStream.range(0, COLUMNS.size())
        .mapToObj(i ->
            Objects.requireNonNullElse(value.apply(i), COLUMNS.get(i)) + " AS " + COLUMNS.get(i))
        .collect(Collectors.joining(", "));
  }

  private String where(String alias) {
    return random.nextBoolean() ? "" : " WHERE " + of(alias, "{condition}");
  }

  private String of(String alias, String template) {
    return COLUMN.matcher(expand(template)).replaceAll(alias + ".$1");
  }

  private String expand(String template) {
    return expressions.expand(template);
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
