package io.tallow.check.hostile;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Statements at the edge of each stated limit, and those of the {@link Grammar}. */
record Statements(Dice dice) {
  private static final int BILLION = 1_000_000_000;

  Shot next() {
    String statement =
        switch (dice.random().nextInt(12)) {
          case 0 ->
              "SELECT "
                  + text()
                  + dice.oneOf("", " FROM t", " FROM t ORDER BY 1", " FROM t GROUP BY 1");
          case 1 -> rows();
          case 2 -> groups();
          case 3 -> oversized();
          case 4 -> change();
          default -> new Grammar(dice).statement();
        };
    return Shot.sql(statement.substring(0, Math.min(400, statement.length())), statement);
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
          "SELECT time_bucket_gapfill(%s, time), unit, %s FROM t WHERE time > '1970-01-01' AND time < '%d-01-02' GROUP BY 1, 2"
              .formatted(step, aggregate, 1969 + dice.upTo(200));
      default ->
          "SELECT %s, %s FROM t GROUP BY 1"
              .formatted(
                  dice.oneOf(
                      "time", "unit", "s", "unit || time::text", "date_bin(" + step + ", time)"),
                  aggregate);
    };
  }

  private String oversized() {
    return switch (dice.random().nextInt(7)) {
      case 5 ->
          "SELECT count(*) FROM t WHERE unit IN ("
              + joined(dice.around(24_000), ",", i -> "'u" + i + "'")
              + ")";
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
      case 4 -> "SELECT " + dice.oneOf("-", "NOT ", "- ").repeat(dice.upTo(100_000)) + " 1";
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
