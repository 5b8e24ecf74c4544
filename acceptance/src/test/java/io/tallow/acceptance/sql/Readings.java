package io.tallow.acceptance.sql;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded rows with nulls, gaps, late arrivals and overwrites, over two changes of the clocks. */
final class Readings {
  static final Instant START = Instant.parse("2024-03-29T00:00:00Z");
  static final int DAYS = 11;
  static final List<String> FARMS = List.of("marge", "kelmarsh", "haute borne", "Nord", "o'hare");
  static final List<String> TURBINES = List.of("t01", "t02", "t03", "t_4");
  static final List<String> NOTES =
      List.of("", "ok", "OK", "icing", "50% derated", " yaw, stuck ", "风");

  static final String TABLE =
      """
      CREATE TABLE readings (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power DOUBLE PRECISION,
        wind DOUBLE PRECISION, status BIGINT, running BOOLEAN, note TEXT,
        PRIMARY KEY (farm, turbine, time))\
      """;

  /** Without a primary key, which would refuse a null tag. */
  static final String EVENTS_IN_POSTGRES =
      "DROP TABLE IF EXISTS events; CREATE TABLE events AS SELECT * FROM readings WHERE false";

  /** What INSERT means in Tallow, for PostgreSQL. */
  static final String MERGE_FIELDS =
      Stream.of("power", "wind", "status", "running", "note")
          .map(field -> "%1$s = coalesce(excluded.%1$s, readings.%1$s)".formatted(field))
          .collect(
              Collectors.joining(", ", " ON CONFLICT (farm, turbine, time) DO UPDATE SET ", ""));

  private static final int EVENTS = 40;

  private final Random random;
  private final List<String> keys = new ArrayList<>();

  Readings(long seed) {
    random = new Random(seed);
  }

  /** One INSERT, in which about a fifth of the rows overwrite those of earlier ones. */
  String nextInsert(int rows) {
    Set<String> batch = new LinkedHashSet<>();
    while (batch.size() < rows) {
      batch.add(!keys.isEmpty() && random.nextInt(5) == 0 ? pick(keys) : newKey());
    }
    keys.addAll(batch);
    return insert("readings", batch);
  }

  /** A few rows for a second table, some without a tag, and some at the key of a reading. */
  String events() {
    Set<String> batch = new LinkedHashSet<>();
    while (batch.size() < EVENTS) {
      String key = random.nextInt(3) == 0 ? pick(keys) : newKey();
      batch.add(random.nextInt(8) == 0 ? key.replaceFirst("'t[0_].'$", "NULL") : key);
    }
    return insert("events", batch);
  }

  private String insert(String table, Set<String> batch) {
    return batch.stream()
        .map(key -> "(" + key + ", " + fields() + ")")
        .collect(Collectors.joining(",\n", "INSERT INTO " + table + " VALUES ", ""));
  }

  static String quoted(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  private String newKey() {
    Instant time = START.plusSeconds(600L * random.nextInt(DAYS * 144));
    if (random.nextInt(4) == 0) {
      time = time.plusMillis(250L * random.nextInt(2400));
    }
    return "'" + time + "', " + quoted(pick(FARMS)) + ", " + quoted(pick(TURBINES));
  }

  /** Power is in quarters, so its sums are exact in any order; wind is an ordinary decimal. */
  private String fields() {
    return Stream.of(
            Double.toString(random.nextInt(-200, 8000) / 4.0),
            Double.toString(random.nextInt(2500) / 100.0),
            Integer.toString(random.nextInt(-2, 8)),
            Boolean.toString(random.nextBoolean()),
            quoted(pick(NOTES)))
        .map(value -> random.nextInt(5) == 0 ? "NULL" : value)
        .collect(Collectors.joining(", "));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
