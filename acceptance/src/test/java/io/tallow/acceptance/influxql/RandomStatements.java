package io.tallow.acceptance.influxql;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Makes statements over {@link Farms}. It leaves out only the differences that the manual lists.
 */
final class RandomStatements {
  private final Random random;

  /** Of the statement that is being made. */
  private boolean descending;

  private String latest = "";
  private String lastWhere = "";

  RandomStatements(long seed) {
    random = new Random(seed);
  }

  /** Every other one is the one before with another WHERE, which may take its kept plan. */
  String next() {
    if (!lastWhere.isEmpty() && chance(2)) {
      String before = lastWhere;
      latest = latest.replace(before, where(before.contains("time ")));
      return latest;
    }
    lastWhere = "";
    latest = fresh();
    return latest;
  }

  private String fresh() {
    descending = chance(6);
    return switch (random.nextInt(21)) {
      case 0, 1, 2 -> raw();
      case 3, 4, 5, 6, 7 -> aggregates();
      case 8, 9, 10 -> selector();
      case 11, 12, 13 -> transformedBuckets();
      case 14 -> transformedRows();
      case 15, 16, 17 -> nested();
      case 18, 19 -> show();
      default -> chance(2) ? integral() : distinct();
    };
  }

  private String raw() {
    String fields =
        chance(4)
            ? any("*", "*::field", "/^(p|w|t)/", "*::tag, wind", "power, *", "floor(*)")
            : some(
                3, () -> chance(2) ? math(this::number) : aliased(any(field(), tag(), "absent")));
    String fill = maybe(8, " fill(previous)");
    return "SELECT %s FROM %s%s%s%s%s"
        .formatted(
            fields, from(false), where(!chance(5)), groupBy(null), fill, ending(fill.isEmpty()));
  }

  private String aggregates() {
    String bucket = chance(4) ? null : bucket();
    String fill = bucket == null && !chance(6) ? "" : fill();
    // InfluxDB fills a text or a boolean with a number only in some places.
    Supplier<String> call = () -> fill.matches(".*\\d.*") || !chance(4) ? aggregate() : ofAnyType();
    int count = 1 + random.nextInt(3);
    List<String> calls = new ArrayList<>();
    while (calls.size() < count) {
      calls.add(chance(3) ? math(this::aggregate) : aliased(call.get()));
    }
    String fields =
        chance(10)
            ? any("mean(*)", "max(/r$/)", "spread(*) AS s", "sum(/w|m/)")
            : String.join(", ", calls);
    boolean isOneCall =
        fields.split("\\(\"?(power|wind|meter|note|ok|absent|\\*|/)", -1).length == 2
            && !fields.matches(".*\\([*/].*");
    return "SELECT %s FROM %s%s%s%s%s%s"
        .formatted(
            fields,
            // Which of several rows with one time and value a lone selector takes is left open.
            from(bucket != null || !fields.matches(".*(first|last|percentile).*")),
            where(bucket != null || !chance(5)),
            groupBy(bucket),
            fill,
            ending(isOneCall || !fill.contains("none")),
            zone(bucket));
  }

  private String aggregate() {
    String name =
        any(
            "mean", "mean", "sum", "count", "min", "max", "first", "last", "spread", "median",
            "stddev");
    if (chance(10)) {
      return "percentile(%s, %s)"
          .formatted(any("power", "wind"), any("50", "75", "95", "99.5", "100"));
    }
    return name + "(" + (chance(30) ? "absent" : number()) + ")";
  }

  private String ofAnyType() {
    return any(
        "count(note)",
        "first(note)",
        "last(note)",
        "last(ok)",
        "first(ok)",
        "max(ok)",
        "count(distinct(note))",
        "count(DISTINCT meter)");
  }

  private String selector() {
    String field = any("power", "wind");
    String bucket = chance(2) ? null : bucket();
    String call =
        !descending && chance(3)
            ? "%s(%s, %s%d)"
                .formatted(
                    any("top", "bottom"),
                    any(field, "meter"),
                    maybe(2, any("turbine, ", "farm, ", "farm, maker, ")),
                    1 + random.nextInt(4))
            : chance(5)
                ? "percentile(%s, %d)".formatted(field, 50 + random.nextInt(51))
                : any("first", "last", "min", "max") + "(" + any(field, "meter") + ")";
    String others = maybe(2, ", " + any("wind", "note, ok", "meter * 2"));
    boolean showsTags = bucket == null && chance(3);
    return "SELECT %s%s%s FROM turbines%s%s%s%s%s"
        .formatted(
            call,
            others,
            showsTags ? ", turbine" : "",
            where(bucket != null || !chance(4)),
            groupBy(bucket),
            bucket == null ? "" : any("", " fill(none)", " fill(previous)"),
            descending ? " ORDER BY time DESC" : "",
            zone(bucket));
  }

  private String transformation(String input) {
    String unit = maybe(2, ", " + any("1s", "1m", "1h"));
    // InfluxDB subtracts the wrong way round in descending order.
    return switch (random.nextInt(descending ? 3 : 8)) {
      case 0 -> "cumulative_sum(" + input + ")";
      case 1 -> "moving_average(" + input + ", " + (2 + random.nextInt(4)) + ")";
      case 2 -> "elapsed(" + input + unit + ")";
      case 3 -> any("", "non_negative_") + "difference(" + input + ")";
      default -> any("", "non_negative_") + "derivative(" + input + unit + ")";
    };
  }

  private String transformedBuckets() {
    String bucket = bucket();
    Supplier<String> inner =
        () -> any("mean", "max", "last", "sum", "count", "min", "median") + "(" + number() + ")";
    Supplier<String> call =
        () -> transformation(chance(8) ? transformation(inner.get()) : inner.get());
    String fields = chance(3) ? call.get() + ", " + (chance(2) ? inner : call).get() : call.get();
    return "SELECT %s%s FROM %s%s%s%s%s%s"
        .formatted(
            fields,
            maybe(4, " * 8"),
            from(true),
            where(true),
            groupBy(bucket),
            fill(),
            ending(!fields.contains("), ")),
            zone(bucket));
  }

  private String transformedRows() {
    String fields = some(2, () -> transformation(number()));
    return "SELECT %s FROM %s%s%s%s"
        .formatted(
            fields, from(false), where(!chance(5)), groupBy(null), ending(!fields.contains("), ")));
  }

  private String integral() {
    String bucket = chance(2) ? null : any("time(1h)", "time(25m)", "time(1d)", "time(4h, 15m)");
    return "SELECT integral(%s%s) FROM turbines%s%s%s"
        .formatted(
            bucket == null ? number() : any("power", "wind"),
            maybe(2, ", 1h"),
            where(true),
            groupBy(bucket),
            zone(bucket));
  }

  private String distinct() {
    String bucket = chance(2) ? null : bucket();
    return "SELECT %s FROM turbines%s%s"
        .formatted(
            any("distinct(note)", "DISTINCT ok", "distinct(meter)"), where(true), groupBy(bucket));
  }

  private String nested() {
    String width = any("30m", "1h", "2h");
    // InfluxDB fills a subquery rightly only if the query around it has the same series.
    boolean fillsInner = chance(4);
    String tags = fillsInner ? "" : any(", turbine", ", farm, turbine", ", *", ", farm", "");
    String own = maybe(2, " WHERE " + condition());
    String inner =
        switch (random.nextInt(6)) {
          case 0 ->
              "SELECT %s AS v, turbine FROM turbines%s"
                  // InfluxDB passes on the root of a negative number, which spoils all sums.
                  .formatted(
                      math(() -> any("power", "wind")).replace("sqrt(power)", "sqrt(wind)"), own);
          case 1 ->
              "SELECT %s AS v FROM turbines%s GROUP BY turbine"
                  .formatted(transformation(number()), own);
          case 2 ->
              "SELECT %s(%s) AS v FROM turbines%s GROUP BY turbine"
                  .formatted(any("mean", "last", "max", "sum"), number(), own);
          case 3 ->
              "SELECT %s AS v FROM turbines%s GROUP BY time(%s)%s"
                  .formatted(transformation("max(" + number() + ")"), own, width, tags);
          default ->
              "SELECT %s(%s) AS v FROM %s%s GROUP BY time(%s)%s%s"
                  .formatted(
                      any("mean", "last", "max", "sum", "count"),
                      number(),
                      any("turbines", "grid"),
                      own,
                      width,
                      tags,
                      fillsInner
                          ? any(" fill(0)", " fill(previous)", " fill(linear)")
                          : maybe(2, " fill(none)"));
        };
    if (!fillsInner && chance(4)) {
      inner = "SELECT sum(v) AS v FROM (%s) GROUP BY time(2h), turbine".formatted(inner);
    }
    boolean hasBuckets = chance(2);
    // The range is whole buckets, since InfluxDB misplaces a subquery's rows from before it.
    Instant start = Farms.START.plusSeconds(3600L * 4 * random.nextInt(10));
    return "SELECT %s FROM (%s) WHERE time >= '%s' AND time < '%s'%s%s%s"
        .formatted(
            some(2, () -> any("sum", "mean", "max", "count", "spread", "median") + "(v)"),
            inner,
            start,
            start.plusSeconds(3600L * 4 * (1 + random.nextInt(7))),
            maybe(4, " AND v > " + random.nextInt(20))
                + maybe(
                    5,
                    " AND "
                        + any("absent::field", "absent::string", "v::tag", "_name")
                        + any(" != 'x'", " = ''", " > 5")),
            hasBuckets
                ? " GROUP BY time(4h)" + maybe(3, ", farm") + fill()
                : maybe(2, " GROUP BY farm"),
            descending ? " ORDER BY time DESC" : "");
  }

  private String show() {
    String from = maybe(2, " FROM " + any("turbines", "/s$/", "masts, grid", "absent"));
    String where = maybe(2, " WHERE " + onTags());
    String slice =
        maybe(5, " ORDER BY " + any("ASC", "DESC", "time DESC"))
            + maybe(3, " LIMIT " + (1 + random.nextInt(4)) + maybe(2, " OFFSET 1"));
    return switch (random.nextInt(5)) {
      case 0 ->
          "SHOW MEASUREMENTS"
              + maybe(2, " WITH MEASUREMENT " + any("=~ /r/", "= masts"))
              + (chance(5) ? "" : " WHERE " + onMeasurements(2))
              + slice;
      case 1 -> "SHOW TAG KEYS" + from + where + slice + maybe(5, " SLIMIT 1");
      case 2 -> "SHOW FIELD KEYS" + from + slice;
      case 3 -> "SHOW SERIES" + from + where + slice;
      default ->
          "SHOW TAG VALUES%s WITH KEY %s%s%s"
              .formatted(
                  from,
                  any("= farm", "IN (maker, \"farm\")", "=~ /m/", "!= turbine", "!~ /^f/"),
                  where,
                  slice);
    };
  }

  private String onMeasurements(int depth) {
    if (depth > 0 && chance(2)) {
      return "("
          + onMeasurements(depth - 1)
          + any(" AND ", " OR ")
          + onMeasurements(depth - 1)
          + ")";
    }
    return chance(2)
        ? onTags()
        : any("farm", "mast", "maker", "_name", "absent")
            + any(
                " = 'south'",
                " != 'south'",
                " != 'm1'",
                " != 'grid'",
                " != ''",
                " =~ //",
                " !~ /^$/");
  }

  private String from(boolean maySharetimes) {
    return chance(5)
        ? any("turbines, masts", "/(ines|sts)$/", "\"autogen\".\"turbines\"")
        : maySharetimes && chance(2) ? "grid" : "turbines";
  }

  private String where(boolean hasRange) {
    List<String> parts = new ArrayList<>();
    if (chance(2)) {
      parts.add("(" + condition() + ")");
    }
    if (hasRange) {
      long minutes = chance(2) ? 60 : 1;
      Instant start =
          Farms.START.plusSeconds(60 * minutes * random.nextInt((int) (3400 / minutes)) - 3600);
      Instant end = start.plusSeconds(60 * minutes * (1 + random.nextInt((int) (1500 / minutes))));
      parts.add("time %s %s".formatted(any(">=", ">=", ">"), time(start)));
      parts.add("time %s %s".formatted(any("<=", "<"), time(end)));
    }
    lastWhere = parts.isEmpty() ? "" : " WHERE " + String.join(" AND ", parts);
    return lastWhere;
  }

  private String time(Instant time) {
    return any(
        "'" + time + "'",
        time.toEpochMilli() + "ms",
        time.getEpochSecond() + "000000000",
        "'" + time.plusSeconds(5400) + "' - 1h30m");
  }

  private String condition() {
    Supplier<String> one = () -> chance(3) ? onFields() : chance(3) ? onOddNames() : onTags();
    return chance(3) ? one.get() + any(" AND ", " OR ") + one.get() : one.get();
  }

  /** Names that were never written, casts that do not fit, and values in the wrong quotes. */
  private String onOddNames() {
    String left =
        any(
            "absent",
            "absent::field",
            "absent::tag",
            "absent::string",
            "maker",
            "maker::field",
            "note",
            "note::tag",
            "_name");
    return left
        + (chance(3)
            ? any(" =~ ", " !~ ") + any("/.*/", "/^$/", "/^(acme|)$/", "/s$/", pattern())
            : any(" = ", " != ")
                + any(
                    "''",
                    "'acme'",
                    "'turbines'",
                    "1",
                    "\"acme\"",
                    "absent::field",
                    "maker",
                    "farm",
                    "note"));
  }

  /** A hyphen after a class is itself, and begins no range. */
  private String pattern() {
    String members = "";
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      members +=
          any(
                  "\\s",
                  "\\w",
                  "\\d",
                  "\\S",
                  "\\W",
                  "[:space:]",
                  "[:upper:]",
                  "[:alpha:]",
                  "[:^lower:]")
              + any("", "", "-_", "-.", "-z", "--9", "b-f", "é");
    }
    return "/%s%s[%s%s%s]%s/"
        .formatted(
            maybe(6, "(?i)"),
            any("", "^", "t"),
            maybe(3, "^"),
            members,
            maybe(8, "-"),
            any("", "$", "+$"));
  }

  private String onTags() {
    if (chance(6)) {
      return any("turbine", "farm", "maker") + any(" =~ ", " !~ ") + pattern();
    }
    return any(
        "turbine = 't" + random.nextInt(8) + "'",
        "\"farm\"::tag = 'east'",
        "farm != 'west'",
        "farm = 'far north'",
        "maker = ''",
        "maker <> ''",
        "maker != 'acme'",
        "turbine =~ /^(t1|t4|t5)$/",
        "turbine !~ /^t2$/",
        "maker =~ /.*/",
        "maker =~ /^$/",
        "maker =~ /^\\w+$/",
        "maker !~ /c/",
        "farm =~ /(?i)ST$|\\s/",
        "absent = ''");
  }

  private String onFields() {
    return any(
        "power > " + random.nextInt(1500),
        "wind <= 9.5",
        "meter % 2 = 0",
        "meter / 4 > 100",
        "power > wind * 80",
        "'east' = farm",
        "500 < power",
        "abs(power) < 500",
        "ok = true",
        "ok != true",
        "note = 'code 1'",
        "note != 'code 1'",
        "note =~ /[2-4]/",
        "note !~ /[2-4]/",
        "power = 'x'",
        "absent > 0");
  }

  private String bucket() {
    String width = any("10m", "7m", "30m", "1h", "1h", "2h", "6h", "1d", "1w", "90s");
    return "time(" + width + maybe(6, any(", 15m", ", -20m")) + ")";
  }

  /** InfluxDB loses its way where the clocks change in buckets that have an offset or odd width. */
  private String zone(String bucket) {
    if (!chance(4)) {
      return "";
    }
    return bucket == null || bucket.matches("time\\((10m|30m|1h|6h|1d|1w)\\)")
        ? any(" tz('Europe/Berlin')", " tz('Europe/London')", " tz('Asia/Kathmandu')")
        : " tz('Asia/Kolkata')";
  }

  private String groupBy(String bucket) {
    List<String> parts = new ArrayList<>();
    if (bucket != null) {
      parts.add(bucket);
    }
    if (!chance(3)) {
      parts.add(
          any("turbine", "farm", "\"maker\"::tag", "turbine, farm", "*", "/^(f|m)/", "absent"));
    }
    return parts.isEmpty() ? "" : " GROUP BY " + String.join(", ", parts);
  }

  private String fill() {
    return chance(3)
        ? ""
        : " fill(" + any("null", "none", "none", "0", "-1.5", "previous", "linear") + ")";
  }

  /** InfluxDB counts the points of each call by themselves, so it is right only for one. */
  private String ending(boolean mayLimit) {
    return (descending ? " ORDER BY time DESC" : maybe(9, " ORDER BY time ASC"))
        + (mayLimit ? maybe(4, " LIMIT " + (1 + random.nextInt(9)) + maybe(3, " OFFSET 2")) : "");
  }

  private String math(Supplier<String> leaf) {
    String x = leaf.get();
    return switch (random.nextInt(8)) {
      case 0 -> x + any(" + ", " - ", " * ") + leaf.get();
      case 1 -> "(" + x + " + 0.5) / " + leaf.get();
      case 2 -> "-" + x;
      case 3 -> any("round", "floor", "ceil", "sin", "atan", "sqrt") + "(" + x + ")";
      case 4 ->
          any("pow(%s, 2)", "atan2(%s, 3)", "ln(pow(%s, 2) + 1)", "log(pow(%s, 2) + 2, 3)")
              .formatted(x);
      // InfluxDB divides even the missing deviation of one value by zero.
      default ->
          x + any(" * 100", " / 6.0", " - 3", x.startsWith("stddev") ? "" : " / 0.0", " * 1.5 + 2");
    };
  }

  private String aliased(String value) {
    return value + maybe(4, " AS " + any("a", "\"b c\"", "mean"));
  }

  private String number() {
    return any("power", "\"power\"", "wind", "meter");
  }

  private String field() {
    return any(number(), "note", "ok", "meter::float", "power::integer", "wind::field");
  }

  private String tag() {
    return any("turbine", "maker", "farm::tag");
  }

  private String some(int most, Supplier<String> item) {
    List<String> items = new ArrayList<>();
    for (int count = 1 + random.nextInt(most); items.size() < count; ) {
      items.add(item.get());
    }
    return String.join(", ", items);
  }

  private String maybe(int oneIn, String text) {
    return chance(oneIn) ? text : "";
  }

  private boolean chance(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
