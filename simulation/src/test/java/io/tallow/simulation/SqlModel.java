package io.tallow.simulation;

import static java.util.stream.Collectors.joining;

import io.tallow.check.controlroom.PlainSignal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * What one database should hold: a table with a time, a materialized view of it, and a table with
 * constraints. It draws random statements, and works out their effect on plain maps.
 */
final class SqlModel {
  static final String TABLES =
      """
      CREATE TABLE readings (time TIMESTAMPTZ, farm TEXT, n BIGINT, PRIMARY KEY (farm, time));
      CREATE TABLE assets (name TEXT PRIMARY KEY, code BIGINT)\
      """;

  static final String READINGS = "SELECT farm, time, n FROM readings";

  /** Statements of InfluxQL that give the same rows. */
  static final List<String> READINGS_AS_SERIES =
      List.of(
          "SELECT n FROM readings GROUP BY farm",
          "SELECT /^n$/ FROM /^read/ GROUP BY *",
          "SELECT max(n) FROM readings WHERE time < 1m GROUP BY time(1s), farm fill(none)",
          "SELECT n FROM (SELECT last(n) AS n FROM readings GROUP BY time(1s)) WHERE time < 1m GROUP BY farm");

  /** Each farm's coverage by lines, and the area under its held values. */
  private static final String WEIGHED =
      """
      SELECT farm, extract(epoch FROM coverage(n, time, max_gap => '2 seconds'))::bigint,
        integral(n, time, INTERVAL '1 second', 'locf', max_gap => '3 seconds')::bigint
      FROM readings WHERE time >= to_timestamp(7) AND time < to_timestamp(23) GROUP BY 1\
      """;

  private static final int FARMS = 5;
  private static final int SECONDS = 30;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long BUCKET = 10 * SECOND;

  /** SQL or line protocol, and what the database holds if it succeeds. */
  record Statement(String text, boolean isLines, SqlModel after) {
    boolean breaksAConstraint() {
      return after.isBroken;
    }
  }

  private record Key(String farm, long time) {}

  private final RandomGenerator random;
  private final Map<Key, Long> readings = new HashMap<>();
  private final Map<String, Long> codes = new HashMap<>();
  private boolean isUnique;
  private boolean isRequired;
  private boolean hasView;
  private boolean isBroken;
  private int addedColumns;

  SqlModel(RandomGenerator random) {
    this.random = random;
  }

  /** For each query, the last column of its rows by the columns before it. */
  Map<String, Map<List<Object>, Long>> answers() {
    Map<List<Object>, Long> rows = new HashMap<>();
    Map<List<Object>, Long> sums = new HashMap<>();
    Map<List<Object>, Long> assets = new HashMap<>();
    readings.forEach((key, n) -> {
      rows.put(List.of(key.farm, key.time), n);
      sums.merge(List.of(key.farm, key.time / BUCKET * BUCKET), n, Long::sum);
    });
    codes.forEach((name, code) -> assets.put(List.of(name), code == null ? -1 : code));

    Map<String, Map<List<Object>, Long>> answers = new LinkedHashMap<>();
    answers.put(READINGS, rows);
    answers.put("SELECT name, coalesce(code, -1) FROM assets", assets);
    if (hasView) {
      answers.put("SELECT farm, time, n::bigint FROM totals", sums);
    }
    return answers;
  }

  /** The same, with a query that reads a series in several scans, and so needs it to hold still. */
  Map<String, Map<List<Object>, Long>> answersAtRest() {
    Map<String, NavigableMap<Integer, Long>> series = new HashMap<>();
    readings.forEach((key, n) ->
        series.computeIfAbsent(key.farm, _ -> new TreeMap<>()).put((int) (key.time / SECOND), n));
    Map<List<Object>, Long> areas = new HashMap<>();
    series.forEach((farm, samples) -> {
      var held = new PlainSignal(samples, false, 3).over(7, 23);
      long covered = new PlainSignal(samples, true, 2).over(7, 23).getCount();
      if (held.getCount() > 0) {
        areas.put(List.of(farm, covered), (long) held.getSum());
      }
    });
    var answers = answers();
    answers.put(WEIGHED, areas);
    return answers;
  }

  /** Leaves this model as it is. */
  Statement draw() {
    SqlModel next = copy();
    int kind = random.nextInt(12);
    String text =
        switch (kind) {
          case 0, 1 -> next.lines();
          case 2, 3, 4 -> next.correction();
          case 5, 6 -> next.toggleConstraint();
          case 7 -> next.toggleView();
          default -> next.block();
        };
    return new Statement(text, kind < 2, next);
  }

  private SqlModel copy() {
    SqlModel copy = new SqlModel(random);
    copy.readings.putAll(readings);
    copy.codes.putAll(codes);
    copy.isUnique = isUnique;
    copy.isRequired = isRequired;
    copy.hasView = hasView;
    copy.addedColumns = addedColumns;
    return copy;
  }

  private String block() {
    List<String> statements = new ArrayList<>(List.of(changeAsset()));
    switch (random.nextInt(5)) {
      case 0 -> {
        readings.clear();
        statements.addAll(List.of("TRUNCATE readings", insert()));
      }
      case 1 ->
          statements.addAll(
              List.of("ALTER TABLE readings ADD added" + addedColumns++ + " BIGINT", insert()));
      case 2 -> statements.add(toggleConstraint());
      default -> {}
    }
    statements.add(changeAsset());
    return String.join("; ", statements);
  }

  private String changeAsset() {
    String name = farm();
    return checked(
        switch (random.nextInt(5)) {
          case 0 -> {
            codes.remove(name);
            yield "DELETE FROM assets WHERE name = '%s'".formatted(name);
          }
          case 1 -> {
            codes.computeIfPresent(name, (_, code) -> code + 1);
            yield "UPDATE assets SET code = code + 1 WHERE name = '%s'".formatted(name);
          }
          default -> {
            codes.put(name, random.nextInt(8) == 0 ? null : random.nextLong(12));
            yield "INSERT INTO assets VALUES ('%s', %d)".formatted(name, codes.get(name));
          }
        });
  }

  private String toggleConstraint() {
    if (random.nextBoolean()) {
      isUnique = !isUnique;
      return checked(isUnique ? "CREATE UNIQUE INDEX one ON assets (code)" : "DROP INDEX one");
    }
    isRequired = !isRequired;
    return checked(
        "ALTER TABLE assets ALTER code %s NOT NULL".formatted(isRequired ? "SET" : "DROP"));
  }

  /** Constraints must hold after each statement of a block, and not only at its end. */
  private String checked(String statement) {
    List<Long> given = codes.values().stream().filter(Objects::nonNull).toList();
    isBroken |= isRequired && given.size() < codes.size();
    isBroken |= isUnique && Set.copyOf(given).size() < given.size();
    return statement;
  }

  private String toggleView() {
    hasView = !hasView;
    return hasView
        ? "CREATE MATERIALIZED VIEW totals AS SELECT date_bin('10 seconds', time) AS time, farm, sum(n) AS n FROM readings GROUP BY 1, 2"
        : "DROP MATERIALIZED VIEW totals";
  }

  private String correction() {
    String farm = farm();
    int rest = random.nextInt(4);
    return switch (random.nextInt(4)) {
      case 0 -> {
        readings.keySet().removeIf(key -> key.farm.equals(farm));
        yield "DELETE FROM readings WHERE farm = '%s'".formatted(farm);
      }
      case 1 -> {
        readings.values().removeIf(n -> n % 4 == rest);
        yield "DELETE FROM readings WHERE n % 4 = " + rest;
      }
      case 2 -> {
        readings.replaceAll((key, n) -> codes.containsKey(key.farm) ? n + 100 : n);
        yield "UPDATE readings SET n = n + 100 WHERE farm IN (SELECT name FROM assets)";
      }
      default -> {
        readings.replaceAll((_, n) -> n % 4 == rest ? n : n + 1);
        yield "UPDATE readings SET n = n + 1 WHERE n % 4 <> " + rest;
      }
    };
  }

  private String lines() {
    return addReadings().stream()
        .map(key -> "readings,farm=%s n=%di %d".formatted(key.farm, readings.get(key), key.time))
        .collect(joining("\n"));
  }

  private String insert() {
    return addReadings().stream()
        .map(key ->
            "(to_timestamp(%d), '%s', %d)"
                .formatted(key.time / SECOND, key.farm, readings.get(key)))
        .collect(joining(", ", "INSERT INTO readings (time, farm, n) VALUES ", ""));
  }

  private List<Key> addReadings() {
    List<Key> keys =
        random
            .longs(random.nextInt(1, 60), 0, SECONDS)
            .mapToObj(second -> new Key(farm(), second * SECOND))
            .distinct()
            .toList();
    keys.forEach(key -> readings.put(key, random.nextLong(100)));
    return keys;
  }

  private String farm() {
    return "f" + random.nextInt(FARMS);
  }
}
