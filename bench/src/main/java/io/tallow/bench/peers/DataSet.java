package io.tallow.bench.peers;

import static io.tallow.bench.data.Walk.Notation.DECIMAL;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.data.Counter;
import io.tallow.bench.data.Feed;
import io.tallow.bench.data.Field;
import io.tallow.bench.data.Hashes;
import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.data.Signal;
import io.tallow.bench.data.Walk;
import io.tallow.bench.data.Walk.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * 6,000 turbines in 120 farms, with a row in each table every 7 seconds, which is called a tick.
 * Any request can be rendered on its own, and is the same for every database.
 */
final class DataSet implements Feed {
  static final int TURBINES = 6_000;
  static final int FARM_SIZE = 50;
  static final int FIELDS = 20;
  static final int ALL_TABLES = 12;
  static final int TICK_SECONDS = 7;
  static final int TICKS_AN_HOUR = Math.ceilDiv(3_600, TICK_SECONDS);
  static final String NARROW_TABLE = "readings";

  /** The hour's last ticks are left for the writes between queries. */
  static final int LOADED_TICKS = TICKS_AN_HOUR - 40;

  private static final int FARMS = TURBINES / FARM_SIZE;
  private static final int WIDE_LINES = 3_000;
  private static final int NARROW_LINES = 5_000;
  private static final List<String> TURBINE_NAMES = names("t%04d", TURBINES);
  private static final List<String> FARM_NAMES = names("farm%03d", TURBINES / FARM_SIZE);
  private static final List<String> TABLE_NAMES = names("m%02d", ALL_TABLES);

  final Layout layout;
  final int tables;
  final long origin;
  final List<Field> fields;

  private final long seed;
  private int liveWrites;
  private final byte[][] tableNames = new byte[ALL_TABLES][];
  private final byte[][] tags = new byte[TURBINES][];
  private final byte[][] sensors = new byte[ALL_TABLES * FIELDS][];

  /** The first tick is at the second {@code origin}. */
  DataSet(long seed, Layout layout, int tables, long origin) {
    this.seed = seed;
    this.layout = layout;
    this.tables = tables;
    this.origin = origin;
    this.fields = fields(seed);
    Arrays.setAll(tableNames, table -> storedIn(table).getBytes(UTF_8));
    Arrays.setAll(
        tags,
        each -> (",farm=" + farm(each / FARM_SIZE) + ",turbine=" + turbine(each)).getBytes(UTF_8));
    Arrays.setAll(
        sensors,
        each -> (",sensor=" + sensor(each / FIELDS, each % FIELDS) + " value=").getBytes(UTF_8));
  }

  static String turbine(int index) {
    return TURBINE_NAMES.get(index);
  }

  static String farm(int index) {
    return FARM_NAMES.get(index);
  }

  /** The name of the table that holds a group of fields. */
  String storedIn(int table) {
    return layout == Layout.NARROW ? NARROW_TABLE : TABLE_NAMES.get(table);
  }

  List<String> tableNames() {
    return IntStream.range(0, tables).mapToObj(this::storedIn).distinct().toList();
  }

  List<String> tagNames() {
    return layout == Layout.NARROW
        ? List.of("farm", "turbine", "sensor")
        : List.of("farm", "turbine");
  }

  List<String> fieldNames() {
    return layout == Layout.NARROW ? List.of("value") : fields.stream().map(Field::name).toList();
  }

  String field(int index) {
    return fields.get(index).name();
  }

  String sensor(int table, int field) {
    return TABLE_NAMES.get(table) + "_" + fields.get(field).name();
  }

  @Override
  public long samplesPerTick() {
    return (long) TURBINES * tables * FIELDS;
  }

  @Override
  public int requestsPerTick() {
    return (int)
        (samplesPerTick() / (layout == Layout.NARROW ? NARROW_LINES : WIDE_LINES * FIELDS));
  }

  long second(int tick) {
    return origin + (long) tick * TICK_SECONDS;
  }

  long position(int table, int turbine, int tick) {
    return (Hashes.of(seed + table, turbine) >>> 16) + tick;
  }

  @Override
  public void render(LineBuffer lines, int request) {
    int tick = request / requestsPerTick();
    int count = layout == Layout.NARROW ? NARROW_LINES : WIDE_LINES;
    int first = request % requestsPerTick() * count;
    byte[] end = (" " + second(tick) + "000000000\n").getBytes(UTF_8);
    for (int line = first; line < first + count; line++) {
      switch (layout) {
        case WIDE -> appendRow(lines, line / TURBINES, line % TURBINES, tick);
        case MANY_TABLES -> appendRow(lines, line % tables, line / tables, tick);
        case NARROW ->
            appendSample(lines, line % (tables * FIELDS), line / (tables * FIELDS), tick);
      }
      lines.append(end);
    }
  }

  /** Renders the next rows of one farm in the first table. Answers count them from now on. */
  void renderLive(LineBuffer lines) {
    int first = liveWrites % FARMS * FARM_SIZE;
    int tick = ticks(first);
    for (int turbine = first; turbine < first + FARM_SIZE; turbine++) {
      appendRow(lines, 0, turbine, tick);
      lines.append(" " + second(tick) + "000000000\n");
    }
    liveWrites++;
  }

  /** How many ticks of a turbine's hour have been written. */
  int ticks(int turbine) {
    return LOADED_TICKS + Math.ceilDiv(liveWrites - turbine / FARM_SIZE, FARMS);
  }

  private void appendRow(LineBuffer lines, int table, int turbine, int tick) {
    lines.append(tableNames[table]).append(tags[turbine]);
    long position = position(table, turbine, tick);
    for (Field field : fields) {
      field.append(lines, position);
    }
  }

  private void appendSample(LineBuffer lines, int sensor, int turbine, int tick) {
    lines.append(tableNames[0]).append(tags[turbine]).append(sensors[sensor]);
    fields.get(sensor % FIELDS).appendValue(lines, position(sensor / FIELDS, turbine, tick));
  }

  /** 14 walks with 1 to 3 decimals, a counter, 2 status codes and 3 near constants. */
  private static List<Field> fields(long seed) {
    List<Signal> walks =
        List.of(
            new Walk(seed, new Shape(DECIMAL, 1, 0, 20_000, 13, 0)),
            new Walk(seed + 1, new Shape(DECIMAL, 2, 0, 10_000, 13, 0)),
            new Walk(seed + 2, new Shape(DECIMAL, 3, -5_000, 5_000, 13, 0)));
    var status = new Walk(seed + 3, new Shape(DECIMAL, 0, 0, 8, 4, 0.99));
    var constant = new Walk(seed + 4, new Shape(DECIMAL, 1, 0, 5_000, 2_500, 0.99999));
    var signals = new ArrayList<Signal>();
    IntStream.range(0, 14).forEach(index -> signals.add(walks.get(index % walks.size())));
    signals.addAll(
        List.of(new Counter(seed, DECIMAL), status, status, constant, constant, constant));
    return IntStream.range(0, FIELDS)
        .mapToObj(index -> new Field(index, "f%02d".formatted(index), signals.get(index)))
        .toList();
  }

  private static List<String> names(String pattern, int count) {
    return IntStream.range(0, count).mapToObj(pattern::formatted).toList();
  }
}
