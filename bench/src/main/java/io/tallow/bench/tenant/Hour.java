package io.tallow.bench.tenant;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.data.Walk;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.Times;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One hour of a tenant's turbines, and the small tables that describe them. */
final class Hour {

  static final int SECONDS = 3600;
  static final int CURVE_BINS = 48;
  private static final int GRID_NODES = 20;
  private static final int LARGEST_FARM = 400;
  private static final int SECONDS_BETWEEN_LIMITS = 1500;
  private static final int WRITERS = 8;

  private final int step;
  private final long start;
  private final int[] farmOfTurbine;
  private final Walk powers =
      new Walk(1, new Walk.Shape(Walk.Notation.DECIMAL, 1, -200, 20_500, 150, 0.08));
  private final Walk winds = new Walk(2, new Walk.Shape(Walk.Notation.FLOAT32, 1, 0, 250, 8, 0.05));

  /** All of one turbine's rows. */
  record Turbine(
      String farm, String name, String node, double rated, double[] power, double[] wind) {}

  /** Has a row every {@code step} seconds, from the start of a minute. */
  Hour(int turbines, int step, long start) {
    this.step = step;
    this.start = start;
    farmOfTurbine = new int[turbines];
    for (int farm = 0, first = 0; first < turbines; farm++) {
      int end =
          Math.min(turbines, first + (farm == 0 ? LARGEST_FARM : 1 + Hashes.below(98, 1, farm)));
      Arrays.fill(farmOfTurbine, first, end, farm);
      first = end;
    }
  }

  int turbines() {
    return farmOfTurbine.length;
  }

  int step() {
    return step;
  }

  int rows() {
    return SECONDS / step;
  }

  /** The hour as a condition on the table {@code f}. */
  String condition() {
    return "f.time >= " + Times.literal(start) + " AND f.time < " + Times.literal(start + SECONDS);
  }

  String minute(int number) {
    return Instant.ofEpochSecond(start + 60L * number).toString();
  }

  Turbine turbine(int number) {
    long first = Hashes.below(1 << 30, 2, number);
    double[] power = new double[rows()];
    double[] wind = new double[rows()];
    for (int row = 0; row < power.length; row++) {
      power[row] = powers.value(first + row);
      wind[row] = winds.value(first + row);
    }
    return new Turbine(
        "f" + farmOfTurbine[number],
        "t" + number,
        "n" + number % GRID_NODES,
        2000 + number % 3 * 50,
        power,
        wind);
  }

  /** The set-point that is in force at a row. */
  double limitAt(int row) {
    return 1000 + 100 * Math.floorDiv(row * step, SECONDS_BETWEEN_LIMITS);
  }

  static double curveAt(int bin) {
    return Math.min(2050, bin * bin * 4);
  }

  void store(Gateways gateways, String database) throws IOException {
    gateways.execute("", "CREATE DATABASE " + database);
    String script =
        """
        CREATE TABLE fleet (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, wind FLOAT8,
          PRIMARY KEY (farm, turbine, time)) WITH (regions = 12);
        CREATE TABLE assets (turbine TEXT PRIMARY KEY, node TEXT, rated FLOAT8);
        INSERT INTO assets SELECT 't' || g, 'n' || g %% %d, 2000 + g %% 3 * 50 FROM generate_series(0, %d) g;
        CREATE TABLE setpoints (time TIMESTAMPTZ, farm TEXT, limit_kw FLOAT8, PRIMARY KEY (farm, time));
        INSERT INTO setpoints SELECT to_timestamp(%d + %d * h::bigint), 'f' || g, 1000 + 100 * h
          FROM generate_series(0, %d) g, generate_series(-2, 2) h;
        CREATE TABLE curve (bin TEXT PRIMARY KEY, wind FLOAT8, kw FLOAT8);
        INSERT INTO curve SELECT g::text, g / 2.0, least(2050, g * g * 4) FROM generate_series(0, %d) g
        """
            .formatted(
                GRID_NODES,
                turbines() - 1,
                start,
                SECONDS_BETWEEN_LIMITS,
                farmOfTurbine[turbines() - 1],
                CURVE_BINS - 1);
    for (String statement : script.split(";", -1)) {
      gateways.execute(database, statement);
    }
    Parallel.forEach(
        IntStream.range(0, rows()).boxed().toList(),
        WRITERS,
        row ->
            gateways
                .send(Request.post("/write?precision=s&db=" + database, linesOf(row)))
                .orThrow());
  }

  private byte[] linesOf(int row) {
    var lines = new LineBuffer();
    String time = " " + (start + (long) row * step) + "\n";
    for (int number = 0; number < turbines(); number++) {
      long position = (long) Hashes.below(1 << 30, 2, number) + row;
      powers.append(
          lines.append("fleet,farm=f" + farmOfTurbine[number] + ",turbine=t" + number + " power="),
          position);
      winds.append(lines.append(",wind="), position);
      lines.append(time);
    }
    return lines.toBytes();
  }
}
