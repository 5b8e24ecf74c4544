package io.tallow.check.hostile;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Statements that ask for much time or memory. Many are rightly refused. */
record Statements(Dice dice) {
  private static final int BILLION = 1_000_000_000;

  Shot next() {
    String statement =
        switch (dice.random().nextInt(10)) {
          case 0, 1 ->
              "SELECT "
                  + text()
                  + dice.oneOf("", " FROM t", " FROM t ORDER BY 1", " FROM t GROUP BY 1");
          case 2 -> "SELECT count(*) FROM t WHERE " + condition();
          case 3 ->
              "SELECT "
                  + condition()
                  + dice.oneOf(" FROM t", " FROM (SELECT 1 AS v, 'a' AS s, 'b' AS unit) x");
          case 4 -> rows();
          case 5, 6 -> groups();
          case 7 -> combination();
          case 8 -> oversized();
          default -> change();
        };
    return Shot.sql(statement.substring(0, Math.min(200, statement.length())), statement);
  }

  private String text() {
    String source = dice.oneOf("'abc'", "s", "unit", "v::text");
    int times = dice.upTo(BILLION);
    return switch (dice.random().nextInt(5)) {
      case 0 -> "repeat(%s, %d)".formatted(source, times);
      case 1 -> "lpad(%s, %d, 'ab')".formatted(source, times);
      case 2 ->
          nested(
              dice.upTo(30),
              "replace(",
              source,
              ", '" + dice.oneOf("a", "t", "u") + "', 'atuatuatuatuatu')");
      case 3 -> nested(dice.upTo(30), "regexp_replace(", source, ", '.', '\\&\\&\\&\\&', 'g')");
      default -> "concat(" + joined(dice.upTo(10_000), ", ", _ -> source) + ")";
    };
  }

  private String condition() {
    return switch (dice.random().nextInt(6)) {
      case 0 -> joined(dice.upTo(3000), " OR ", i -> "sin(v * " + i + ") > 2");
      case 1 -> "unit IN (" + joined(dice.around(24_000), ",", i -> "'u" + i + "'") + ")";
      case 2 ->
          dice.oneOf("s", "unit")
              + " ~ '"
              + nested(
                  dice.upTo(8),
                  "(",
                  dice.oneOf("a", "\\w", "[^x]|.", "\\pL"),
                  "){" + dice.upTo(1000) + "}")
              + "'";
      case 3 ->
          "s ~ '" + dice.oneOf("(x*)*", "(.*x)", "x?", "(a|b|x)+").repeat(dice.upTo(1000)) + "y'";
      case 4 -> "s LIKE '" + dice.oneOf("%x", "_%", "%").repeat(dice.around(2048)) + "y'";
      default -> "length(" + text() + ") > 3";
    };
  }

  private String rows() {
    return "SELECT %s FROM %s%s%s"
        .formatted(
            dice.oneOf("*", "DISTINCT *", "*, *, *"),
            table(),
            dice.oneOf("", " ORDER BY time DESC", " ORDER BY 3, 2"),
            dice.oneOf("", " LIMIT " + dice.upTo(BILLION), " OFFSET " + dice.upTo(BILLION)));
  }

  private String groups() {
    String aggregate =
        dice.oneOf(
            "count(*)",
            "last(s, time)",
            "max(s)",
            "count(DISTINCT time)",
            "string_agg(s, unit)",
            "array_agg(v)",
            "percentile_cont(0.5) WITHIN GROUP (ORDER BY v)",
            joined(dice.upTo(5000), ", ", i -> "sum(v + " + i + ")"));
    String step = "INTERVAL '" + dice.upTo(BILLION) + " microseconds'";
    return switch (dice.random().nextInt(4)) {
      case 0 -> "SELECT " + aggregate + " FROM t";
      case 1 ->
          "SELECT date_bin_gapfill(%s, time), unit, %s FROM t WHERE time > '1970-01-01' AND time < '%d-01-02' GROUP BY 1, 2"
              .formatted(step, aggregate, 1969 + dice.upTo(200));
      default ->
          "SELECT %s, %s FROM t GROUP BY 1"
              .formatted(
                  dice.oneOf(
                      "time", "unit", "s", "unit || time::text", "date_bin(" + step + ", time)"),
                  aggregate);
    };
  }

  private String combination() {
    String series = "generate_series(1, " + dice.upTo(BILLION) + ")";
    return dice.oneOf(
        "SELECT count(*) FROM t a, t b",
        "SELECT * FROM t a JOIN t b ON a.farm = b.farm",
        "SELECT count(*) FROM t a JOIN t b ON a.v < b.v",
        "SELECT count(*) FROM " + series + " a, " + series + " b",
        "SELECT * FROM " + series + " g ORDER BY 1 DESC",
        "SELECT count(*) FROM t a WHERE v > (SELECT avg(v) FROM t b WHERE b.time < a.time)",
        "SELECT time, max(s) OVER (ORDER BY v ROWS " + dice.upTo(BILLION) + " PRECEDING) FROM t",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r",
        "WITH c0 AS (SELECT v FROM t), " + doubling(dice.upTo(60)),
        joined(dice.around(128), " UNION ", _ -> "SELECT * FROM t"),
        "SELECT " + dice.upTo(99) + "::numeric ^ " + dice.upTo(BILLION));
  }

  private static String doubling(int depth) {
    return joined(
            depth,
            ", ",
            i -> "c%d AS (SELECT v FROM c%d UNION ALL SELECT v FROM c%d)".formatted(i + 1, i, i))
        + " SELECT count(*) FROM c"
        + depth;
  }

  private String oversized() {
    return switch (dice.random().nextInt(6)) {
      case 0 -> "SELECT " + nested(dice.around(dice.oneOf(List.of(32, 100_000))), "(", "1", ")");
      case 1 ->
          "SELECT "
              + joined(dice.around(dice.oneOf(List.of(200, 20_000))), " + ", _ -> "v")
              + " FROM t";
      case 2 ->
          "SELECT "
              + joined(dice.around(8192), ", ", _ -> dice.oneOf("v", "s", "unit"))
              + " FROM t";
      case 3 -> "SELECT '" + "x".repeat(dice.around((1 << 20) - 16)) + "' FROM t";
      case 4 -> "SELECT " + dice.oneOf("-", "NOT ", "- -").repeat(dice.upTo(100_000)) + " 1";
      default ->
          nested(
              dice.upTo(31),
              "SELECT v || v || v || v AS v FROM (",
              "SELECT unit AS v FROM t",
              ") x");
    };
  }

  private String change() {
    String name = "made" + dice.upTo(4);
    return switch (dice.random().nextInt(5)) {
      case 0 ->
          "INSERT INTO t (time, farm, unit, v) VALUES "
              + joined(dice.large(30_000), ",", i -> "(now(),'f5','i" + i + "',1)");
      case 1 -> "INSERT INTO t (time, farm, unit, s) VALUES (now(), 'f5', 'u5', " + text() + ")";
      case 2 ->
          "CREATE TABLE %s (time TIMESTAMP, %s, PRIMARY KEY (time)) WITH (regions = %d)"
              .formatted(
                  name,
                  joined(dice.around(4095), ", ", i -> "c" + i + " BIGINT"),
                  dice.oneIn(8) ? dice.around(4096) : dice.upTo(100));
      case 3 -> "DROP TABLE IF EXISTS " + name;
      default ->
          "SELECT * FROM "
              + dice.oneOf("system.regions", "system.queries", "information_schema.columns");
    };
  }

  private String table() {
    return dice.oneOf("t", "t", "wide", "sparse", "metric");
  }

  private static String nested(int depth, String before, String core, String after) {
    return before.repeat(depth) + core + after.repeat(depth);
  }

  private static String joined(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }
}
