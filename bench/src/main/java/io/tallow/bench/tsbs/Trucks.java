package io.tallow.bench.tsbs;

import static io.tallow.bench.data.Walk.Notation.DECIMAL;
import static io.tallow.bench.data.Walk.Notation.INTEGER;
import static io.tallow.bench.tsbs.Answer.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tallow.bench.data.Field;
import io.tallow.bench.data.Hashes;
import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.data.Walk;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The iot case: trucks that send readings and diagnostics. A tenth of the rows are lost, a tenth of
 * the others lack a field, and one in a hundred lacks the truck's name or its device's version.
 */
public final class Trucks extends UseCase {
  static final List<String> FLEETS = List.of("East", "West", "North", "South");
  private static final List<String> DRIVERS = List.of("Ada", "Bo", "Cy", "Di", "Ed", "Flo");
  private static final List<Model> MODELS =
      List.of(
          new Model("F-150", 2000, 200, 15),
          new Model("G-2000", 5000, 300, 19),
          new Model("H-2", 1500, 150, 12));

  /** What becomes of a row. Values from zero up name the field that it lacks. */
  private static final int LOST = -1;

  private static final int NAMELESS = -2;
  private static final int VERSIONLESS = -3;
  private static final int WHOLE = -4;

  record Model(String name, double loadCapacity, double fuelCapacity, double consumption) {}

  record Truck(int index, long start, String name, String fleet, String driver, Model model) {}

  /** One of the two tables. */
  final class Table {
    private final String name;
    private final List<Field> fields;
    private final List<List<byte[]>> heads;

    private Table(String name, Field... fields) {
      this.name = name;
      this.fields = List.of(fields);
      heads = trucks.stream().map(this::heads).toList();
    }

    /** A line up to its first changing field: whole, without the version, and without the name. */
    private List<byte[]> heads(Truck truck) {
      String named = ",name=" + truck.name();
      String version = ",device_version=v" + pick(truck.index(), 3, 4);
      String rest =
          ",fleet=%s,driver=%s,model=%s"
              .formatted(truck.fleet(), truck.driver(), truck.model().name());
      String constants =
          " load_capacity=%s,fuel_capacity=%s,nominal_fuel_consumption=%s"
              .formatted(
                  truck.model().loadCapacity(),
                  truck.model().fuelCapacity(),
                  truck.model().consumption());
      return Stream.of(named + rest + version, named + rest, rest + version)
          .map(tags -> (name + tags + constants).getBytes(UTF_8))
          .toList();
    }

    private int fate(Truck truck, int tick) {
      int draw = Hashes.below(1000, truck.start() + fields.size(), tick);
      return draw < 100
          ? LOST
          : draw < 102
              ? NAMELESS
              : draw < 109 ? VERSIONLESS : draw < 199 ? draw % fields.size() : WHOLE;
    }

    /** Whether there is a row with the truck's name. */
    boolean has(Truck truck, int tick) {
      int fate = fate(truck, tick);
      return fate != LOST && fate != NAMELESS;
    }

    /** NaN if there is no such row or value. */
    double value(Truck truck, int tick, Field field) {
      int fate = fate(truck, tick);
      return fate == LOST || fate == NAMELESS || (fate >= 0 && fields.get(fate).equals(field))
          ? Double.NaN
          : field.value(truck.start() + tick);
    }

    double last(Truck truck, Field field) {
      int tick = ticks(truck.index()) - 1;
      while (!has(truck, tick)) {
        tick--;
      }
      return value(truck, tick, field);
    }

    private void append(LineBuffer lines, Truck truck, int tick, byte[] end) {
      int fate = fate(truck, tick);
      if (fate == LOST) {
        return;
      }
      lines.append(
          heads.get(truck.index()).get(fate == NAMELESS ? 2 : fate == VERSIONLESS ? 1 : 0));
      for (int i = 0; i < fields.size(); i++) {
        if (i != fate) {
          fields.get(i).append(lines, truck.start() + tick);
        }
      }
      lines.append(end);
    }

    private String questDbDefinition(boolean indexed) {
      return ("CREATE TABLE %s (name SYMBOL CAPACITY 8192%s, fleet SYMBOL, driver SYMBOL, model SYMBOL, device_version SYMBOL,"
              + " load_capacity DOUBLE, fuel_capacity DOUBLE, nominal_fuel_consumption DOUBLE, %s, time TIMESTAMP)"
              + " TIMESTAMP(time) PARTITION BY HOUR WAL")
          .formatted(
              name,
              indexed ? " INDEX" : "",
              fields.stream().map(Field::definition).collect(joining(", ")));
    }
  }

  final List<Truck> trucks = all().mapToObj(this::truck).toList();
  final Field latitude =
      field(1, "latitude", new Walk.Shape(DECIMAL, 5, 4_500_000, 4_700_000, 500, 0));
  final Field longitude =
      field(2, "longitude", new Walk.Shape(DECIMAL, 5, 900_000, 1_100_000, 500, 0));
  final Field velocity = field(3, "velocity", new Walk.Shape(DECIMAL, 0, 0, 100, 10, 0));
  final Field consumption = field(4, "fuel_consumption", new Walk.Shape(DECIMAL, 1, 0, 500, 50, 0));
  final Field fuel = field(5, "fuel_state", new Walk.Shape(DECIMAL, 1, 0, 10, 1, 0.99));
  final Field load = field(6, "current_load", new Walk.Shape(DECIMAL, 0, 0, 5000, 5000, 0.95));
  final Field status = field(7, "status", new Walk.Shape(INTEGER, 0, 0, 5, 1, 0));
  final Table readings =
      new Table(
          "readings",
          latitude,
          longitude,
          field(8, "elevation", new Walk.Shape(DECIMAL, 0, 0, 5000, 10, 0)),
          velocity,
          field(9, "heading", new Walk.Shape(DECIMAL, 0, 0, 360, 5, 0)),
          field(10, "grade", new Walk.Shape(DECIMAL, 0, 0, 100, 5, 0)),
          consumption);
  final Table diagnostics = new Table("diagnostics", fuel, load, status);

  public Trucks(long seed, int count) {
    super(seed, count, 26, TICK_SECONDS);
  }

  private Truck truck(int index) {
    return new Truck(
        index,
        start(index),
        "truck_" + index,
        FLEETS.get(pick(index, 0, FLEETS.size())),
        DRIVERS.get(pick(index, 1, DRIVERS.size())),
        MODELS.get(pick(index, 2, MODELS.size())));
  }

  private Field field(int index, String name, Walk.Shape shape) {
    return new Field(index, name, new Walk(seed + index, shape));
  }

  @Override
  public String name() {
    return "TSBS iot";
  }

  /** On average: 16 fields, less the lost rows and the missing values. */
  @Override
  public long samplesPerTick() {
    return Math.round(devices * (16 * 0.9 - 2 * 0.09));
  }

  @Override
  void appendRows(LineBuffer lines, int device, int tick, byte[] end) {
    readings.append(lines, trucks.get(device), tick, end);
    diagnostics.append(lines, trucks.get(device), tick, end);
  }

  @Override
  public List<String> tallowSetup() {
    return List.of(
        "CREATE TABLE trucks (name TEXT PRIMARY KEY, fleet TEXT, driver TEXT, model TEXT, load_capacity FLOAT8, nominal_fuel_consumption FLOAT8)",
        trucks.stream()
            .map(each ->
                "('%s', '%s', '%s', '%s', %s, %s)"
                    .formatted(
                        each.name(),
                        each.fleet(),
                        each.driver(),
                        each.model().name(),
                        each.model().loadCapacity(),
                        each.model().consumption()))
            .collect(joining(", ", "INSERT INTO trucks VALUES ", "")));
  }

  @Override
  public List<String> questDbSetup(boolean indexed) {
    return List.of(readings.questDbDefinition(indexed), diagnostics.questDbDefinition(indexed));
  }

  @Override
  public Map<String, Supplier<Query>> queries() {
    return new TruckQueries(this).all();
  }

  @Override
  public Query total(int ticks) {
    String sql =
        "SELECT name, avg(velocity) AS mean FROM readings WHERE name IS NOT NULL GROUP BY name";
    return new Query(
        sql,
        sql,
        List.of("name"),
        List.of("mean"),
        answer ->
            trucks.forEach(truck ->
                answer.add(
                    key(truck.name()), Stretch.of(readings, truck, velocity, 0, ticks).mean())));
  }
}
