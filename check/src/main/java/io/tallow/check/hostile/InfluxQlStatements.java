package io.tallow.check.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Collections;

/** InfluxQL at the edge of each stated limit, and what multiplies into large plans or results. */
record InfluxQlStatements(Dice dice) {
  private static final int BILLION = 1_000_000_000;

  Shot next() {
    String statement =
        switch (dice.random().nextInt(7)) {
          case 0 -> "SELECT %s FROM %s%s".formatted(several(9000, ", ", "*"), table(), ending());
          case 1 -> buckets(table());
          case 2 -> nested();
          case 3 ->
              "SELECT %s FROM t"
                  .formatted(
                      wrapped(dice.around(32), dice.oneOf("v / (", "round(", "-("), "v", ")"));
          case 4 ->
              "SELECT v FROM t WHERE "
                  + several(40_000, " OR ", dice.oneOf("s =~ " + regex(), "v > 1", "unit = 'u'"));
          case 5 ->
              dice.oneOf(
                  "SHOW SERIES", "SHOW TAG KEYS WHERE v > 0", "SHOW TAG VALUES WITH KEY =~ /./");
          default -> several(20_000, ";", "SELECT last(v) FROM " + table());
        };
    return new Shot(
        statement.substring(0, Math.min(400, statement.length())),
        "/query",
        null,
        ("q=" + URLEncoder.encode(statement, UTF_8)).getBytes(UTF_8));
  }

  private String buckets(String source) {
    return "SELECT %s FROM %s%s GROUP BY time(%du)%s fill(%s)%s"
        .formatted(
            several(
                300,
                ", ",
                dice.oneOf(
                    "mean(*)",
                    "percentile(v, 90)",
                    "moving_average(max(v), " + (1 + dice.upTo(BILLION)) + ")",
                    "derivative(count(*))",
                    "integral(v)",
                    "sample(*, " + dice.upTo(BILLION) + ")")),
            source,
            dice.oneOf("", " WHERE time > 0 AND time < " + dice.upTo(100_000) + "d"),
            dice.upTo(BILLION),
            dice.oneOf("", ", *"),
            dice.oneOf("null", "none", "linear", "0"),
            dice.oneOf("", " tz('Europe/Berlin')"));
  }

  private String nested() {
    String level =
        dice.oneOf(
            "SELECT * FROM (",
            "SELECT max(v) + integral(v) AS v FROM (",
            "SELECT v * v AS v FROM (");
    return buckets("(" + wrapped(dice.around(31), level, "SELECT v FROM " + table(), ")") + ")");
  }

  private String regex() {
    return "/"
        + dice.oneOf(
            "(a*)*b", wrapped(dice.upTo(5), "(", "x{900}", "){900}"), ".".repeat(dice.around(4096)))
        + "/";
  }

  private String table() {
    return dice.oneOf("t", "t", "wide", "sparse", "/./", regex());
  }

  private String ending() {
    return dice.oneOf("", " GROUP BY *")
        + dice.oneOf("", " ORDER BY time DESC")
        + dice.oneOf("", " LIMIT " + dice.upTo(BILLION), " SLIMIT " + dice.upTo(BILLION));
  }

  private String several(int most, String separator, String item) {
    int count = Math.min(dice.upTo(most), 1 + (2 << 20) / item.length());
    return String.join(separator, Collections.nCopies(count, item));
  }

  private static String wrapped(int depth, String before, String core, String after) {
    return before.repeat(depth) + core + after.repeat(depth);
  }
}
