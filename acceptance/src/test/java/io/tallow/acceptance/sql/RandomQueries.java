package io.tallow.acceptance.sql;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded queries over {@link Readings}. Wherever they ask for an order, it is a total one. */
final class RandomQueries {
  private final Random random;
  private final RandomExpressions expressions;

  RandomQueries(long seed) {
    random = new Random(seed);
    expressions = new RandomExpressions(random);
  }

  String next() {
    return expressions.expand(
        switch (random.nextInt(12)) {
          case 0, 1, 2 -> rows();
          case 3 -> "SELECT DISTINCT " + list("{key}", 1, 2) + from();
          case 4 -> latest();
          case 5 -> overGroups();
          default -> groups();
        });
  }

  private String rows() {
    String select = "SELECT time, farm, turbine, " + list("{value} AS v", 1, 3) + from();
    return switch (random.nextInt(4)) {
      case 0 -> select;
      case 1 -> "SELECT time" + from() + " ORDER BY time {direction}" + limit();
      case 2 -> select + " ORDER BY 4 {direction}, {column} {direction}, 1 DESC, 2, 3" + limit();
      default -> select + " ORDER BY farm {direction}, turbine, time {direction}" + limit();
    };
  }

  private String latest() {
    return List.of(
            "SELECT DISTINCT ON (farm, turbine) *, {value} AS v%s ORDER BY farm, turbine {direction}, time {direction}",
            "SELECT DISTINCT ON (turbine) *%s ORDER BY turbine, time {direction}, {column}, farm",
            "SELECT DISTINCT ON (1) {key}, time, farm%s ORDER BY 1, 2 {direction}, 3")
        .get(random.nextInt(3))
        .formatted(from());
  }

  private String groups() {
    int keys = random.nextInt(4);
    String aggregates = list("{aggregate}", 1, 3);
    String having = random.nextInt(4) == 0 ? " HAVING {exact} {compare} {digit}" : "";
    if (keys == 0) {
      return "SELECT " + aggregates + from() + having;
    }
    String query =
        "SELECT %s, %s%s GROUP BY %s%s"
            .formatted(list("{key}", keys, keys), aggregates, from(), positions(keys, ""), having);
    String leading = random.nextBoolean() ? "{exact} {direction}, " : "";
    return random.nextBoolean()
        ? query
        : query + " ORDER BY " + leading + positions(keys, " {direction}") + limit();
  }

  private String overGroups() {
    return "WITH inner_groups AS (SELECT {key} AS a, {key} AS b, {exact} AS x"
        + from()
        + " GROUP BY a, b) SELECT a, count(*), max(x), avg(x), count(DISTINCT b)"
        + " FROM inner_groups g WHERE g.x {compare} {digit} GROUP BY a";
  }

  private String from() {
    String source =
        switch (random.nextInt(10)) {
          case 0 -> "(SELECT * FROM readings WHERE {condition}) AS kept";
          case 1 -> "(SELECT * FROM readings ORDER BY time DESC, farm, turbine LIMIT 300) newest";
          default -> "readings";
        };
    int conditions = random.nextInt(3);
    String where = String.join(" AND ", Collections.nCopies(conditions, "{condition}"));
    return " FROM " + source + (conditions == 0 ? "" : " WHERE " + where);
  }

  private String limit() {
    return switch (random.nextInt(4)) {
      case 0 -> "";
      case 1 -> " LIMIT " + random.nextInt(40) + " OFFSET " + random.nextInt(20);
      default -> " LIMIT " + random.nextInt(40);
    };
  }

  private String list(String item, int fewest, int most) {
    return String.join(", ", Collections.nCopies(random.nextInt(fewest, most + 1), item));
  }

  private static String positions(int count, String suffix) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> i + suffix)
        .collect(Collectors.joining(", "));
  }
}
