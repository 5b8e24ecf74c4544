package io.tallow.check.controlroom;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A small tenant's tables, and the writes that fill them. Times are whole seconds since 1970. */
public final class FleetModel {
  static final int SECONDS = 900;
  static final int FARMS = 4;
  static final int CURVE_BINS = 8;
  private static final int TURBINES = 12;
  private static final long NANOS = 1_000_000_000;

  record Series(String farm, int number) {
    /** The last turbine has the name of the first, in another farm. */
    int name() {
      return number % (TURBINES - 1);
    }

    /** One turbine is missing from the assets. */
    @Nullable String node() {
      return name() == 5 ? null : "n" + name() % 3;
    }

    int rated() {
      return 2000 + 100 * name();
    }
  }

  /** A write may give a row either field alone. */
  record Reading(@Nullable Integer power, @Nullable Integer status) {}

  private final RandomGenerator random;
  private final Map<Series, NavigableMap<Integer, Reading>> readings = new LinkedHashMap<>();
  private final Map<String, NavigableMap<Integer, Integer>> setPoints = new HashMap<>();

  public FleetModel(RandomGenerator random) {
    this.random = random;
    for (int number = 0; number < TURBINES; number++) {
      readings.put(new Series("f" + number * FARMS / TURBINES, number), new TreeMap<>());
    }
  }

  public List<String> definitions() {
    var assets = new StringJoiner(", ", "INSERT INTO assets VALUES ", "");
    for (Series series : readings.keySet()) {
      if (series.node() != null && series.name() == series.number) {
        assets.add("('t%d', '%s', %d)".formatted(series.name(), series.node(), series.rated()));
      }
    }
    return List.of(
        "CREATE TABLE fleet (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, status BIGINT, PRIMARY KEY (farm, turbine, time)) WITH (regions = 3)",
        "CREATE TABLE setpoints (time TIMESTAMPTZ, farm TEXT, limit_kw FLOAT8, PRIMARY KEY (farm, time)) WITH (regions = 1)",
        "CREATE TABLE assets (turbine TEXT PRIMARY KEY, node TEXT, rated FLOAT8) WITH (regions = 1)",
        "CREATE TABLE curve (name TEXT PRIMARY KEY, bin FLOAT8, kw FLOAT8) WITH (regions = 1)",
        assets.toString(),
        "INSERT INTO curve SELECT n::text, n, n * n FROM generate_series(0, %d) n"
            .formatted(CURVE_BINS - 1));
  }

  /**
   * Lines for random times, so that most are late and many overwrite a field. The caller must store
   * them.
   */
  public String nextLines() {
    var lines = new StringJoiner("\n");
    readings.forEach((series, rows) -> {
      // Every fourth turbine reports only a few times.
      int count = series.number % 4 == 2 ? 2 : SECONDS / 4;
      random
          .ints(0, SECONDS)
          .distinct()
          .limit(count)
          .forEach(second -> lines.add(write(series, rows, second)));
    });
    for (int farm = 1; farm < FARMS; farm++) {
      int second = random.nextInt(SECONDS);
      int limit = random.nextInt(2000);
      setPointsOf("f" + farm).put(second, limit);
      lines.add("setpoints,farm=f%d limit_kw=%d %d".formatted(farm, limit, second * NANOS));
    }
    return lines.toString();
  }

  private String write(Series series, NavigableMap<Integer, Reading> rows, int second) {
    Reading old = rows.getOrDefault(second, new Reading(null, null));
    int choice = random.nextInt(5);
    // A stopped turbine gives exactly zero, so many rows tie.
    Integer power =
        choice == 0 ? old.power : Integer.valueOf(Math.max(0, random.nextInt(-800, 2000)));
    Integer status = choice == 1 ? old.status : Integer.valueOf(random.nextInt(3));
    rows.put(second, new Reading(power, status));
    String fields =
        choice == 0
            ? "status=" + status + "i"
            : choice == 1 ? "power=" + power : "power=" + power + ",status=" + status + "i";
    return "fleet,farm="
        + series.farm
        + ",turbine=t"
        + series.name()
        + " "
        + fields
        + " "
        + second * NANOS;
  }

  public Question nextQuestion() {
    return new Questions(this, random).any();
  }

  Map<Series, NavigableMap<Integer, Reading>> readings() {
    return readings;
  }

  NavigableMap<Integer, Integer> setPointsOf(String farm) {
    return setPoints.computeIfAbsent(farm, _ -> new TreeMap<>());
  }
}
