package io.tallow.bench.fleet;

import static io.tallow.bench.data.Walk.Notation.DECIMAL;
import static io.tallow.bench.data.Walk.Notation.FLOAT32;
import static io.tallow.bench.data.Walk.Notation.INTEGER;
import static java.util.stream.Collectors.joining;

import io.tallow.bench.data.Counter;
import io.tallow.bench.data.Field;
import io.tallow.bench.data.Signal;
import io.tallow.bench.data.Walk;
import io.tallow.bench.data.Walk.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table that every tenant has.
 *
 * @param period the seconds between two rows of one turbine
 * @param turbines how many of a farm's turbines write to it, at most
 */
record Table(int index, String name, int period, int turbines, List<Field> fields) {
  /** Only the spectrum has more, and a query cannot have four columns for each of those. */
  private static final int MOST_ROLLED_UP_FIELDS = 100;

  private record Kind(String name, Signal signal) {}

  /** Together, 235 series and 33.3 samples a second for each turbine. The first is at 1 Hz. */
  static List<Table> reference(long seed) {
    var power = walk(seed, "power", new Shape(DECIMAL, 1, -200, 20_500, 150, 0.08));
    var wind = walk(seed, "wind", new Shape(FLOAT32, 1, 0, 250, 8, 0.05));
    var angle = walk(seed, "angle", new Shape(FLOAT32, 1, 0, 3_599, 50, 0.5));
    var speed = walk(seed, "speed", new Shape(FLOAT32, 1, 9_000, 16_000, 100, 0.1));
    var heat = walk(seed, "temp", new Shape(FLOAT32, 1, 50, 900, 4, 0.5));
    var volts = walk(seed, "volts", new Shape(DECIMAL, 2, 68_000, 70_000, 40, 0.05));
    var state = walk(seed, "state", new Shape(INTEGER, 0, 0, 12, 6, 0.99));
    var limit = walk(seed, "limit", new Shape(DECIMAL, 0, 0, 2_000, 1_000, 0.9999));
    var total = new Kind("total", new Counter(seed, INTEGER));
    int all = Farm.MOST_TURBINES;
    return List.of(
        new Table(0, "turbines", 1, all, fields(10, power, wind, speed, angle, volts)),
        new Table(1, "drivetrain", 5, all, fields(60, speed, heat, angle, wind, heat, state)),
        new Table(2, "electrical", 10, all, fields(80, volts, power, heat, speed, limit)),
        new Table(3, "climate", 20, all, fields(40, heat, wind, angle, heat)),
        new Table(4, "production", 30, all, fields(24, power, total, total, limit)),
        new Table(5, "status", 5, all, fields(1, state)),
        new Table(6, "spectrum", 60, 1, fields(1_000, wind, speed)));
  }

  /** The field that aggregates are asked of. */
  Field headline() {
    return fields.getFirst();
  }

  String definition(int regions) {
    return "CREATE TABLE IF NOT EXISTS "
        + name
        + " (time TIMESTAMP, farm TEXT, turbine TEXT, "
        + fields.stream().map(Field::definition).collect(joining(", "))
        + ", PRIMARY KEY (farm, turbine, time)) WITH (regions = "
        + regions
        + ")";
  }

  String rollupDefinition() {
    return """
    CREATE MATERIALIZED VIEW IF NOT EXISTS %1$s_10m AS
    SELECT date_bin('10 minutes', time) AS time, farm, turbine, %2$s FROM %1$s GROUP BY 1, 2, 3
    """
        .formatted(
            name,
            fields.stream()
                .limit(MOST_ROLLED_UP_FIELDS)
                .flatMap(field ->
                    Stream.of("avg", "min", "max", "stddev")
                        .map(each -> "%1$s(%2$s) AS %2$s_%1$s".formatted(each, field.name())))
                .collect(joining(", ")));
  }

  private static Kind walk(long seed, String name, Shape shape) {
    return new Kind(name, new Walk(seed + name.hashCode(), shape));
  }

  private static List<Field> fields(int count, Kind... kinds) {
    var fields = new ArrayList<Field>();
    for (int index = 0; index < count; index++) {
      Kind kind = kinds[index % kinds.length];
      String name = index == 0 ? kind.name() : kind.name() + "_" + index;
      fields.add(new Field(index, name, kind.signal()));
    }
    return List.copyOf(fields);
  }
}
