package io.tallow.bench.tsbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.data.LineBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A year of turbines' ten-minute statistics, and an analyst's questions about it. Each turbine's
 * day is a stretch of one long series of readings. They are floats widened to doubles, as real
 * turbines send them.
 */
public final class Year extends UseCase {
  public static final String TABLE = "scada";
  public static final List<String> FIELDS =
      List.of("power power_sd wind wind_sd yaw pitch rpm ambient down loss".split(" "));

  private static final int POWER = 0;
  private static final int WIND = 2;
  private static final int WIND_SD = 3;
  private static final int AMBIENT = 7;
  private static final int DOWN = 8;
  private static final int TICK = 10 * MINUTE;
  private static final int TICKS_A_DAY = DAY / TICK;
  private static final int FARM_SIZE = 20;
  private static final int READINGS = 40_000;

  private final double[][] readings = new double[READINGS][];
  private final byte[][] texts = new byte[READINGS][];
  private final List<byte[]> series;

  private interface RowVisitor {
    void visit(int turbine, int tick, double[] reading);
  }

  public Year(long seed, int turbines) {
    super(seed, turbines, 365 * 24, TICK);
    series =
        all()
            .mapToObj(each -> "%s,farm=%s,turbine=%s ".formatted(TABLE, farm(each), turbine(each)))
            .map(text -> text.getBytes(UTF_8))
            .toList();
    var weather = new SplittableRandom(seed);
    double wind = 7;
    double yaw = 220;
    for (int index = 0; index < READINGS; index++) {
      wind = Math.abs(wind + 0.02 * (7 - wind) + weather.nextGaussian(0, 0.7));
      yaw = (yaw + 360 + weather.nextGaussian(0, 4)) % 360;
      double[] reading = reading(index, wind, yaw, weather);
      readings[index] = reading;
      texts[index] =
          IntStream.range(0, FIELDS.size())
              .mapToObj(field -> FIELDS.get(field) + "=" + reading[field])
              .collect(joining(","))
              .getBytes(UTF_8);
    }
  }

  private static double[] reading(int index, double wind, double yaw, SplittableRandom random) {
    boolean down = Hashes.below(30, 0, index / 12) == 0;
    double share = down || wind < 3 ? 0 : Math.min(1, Math.pow(wind / 11, 3));
    double[] values = {
      2050 * share * random.nextDouble(0.85, 1),
      300 * share * random.nextDouble(),
      wind,
      wind * random.nextDouble(0.05, 0.2),
      yaw,
      down ? 90 : Math.max(-1.4, 2 * (wind - 12)) + random.nextDouble(0.2),
      share == 0 ? 0 : 1000 + 700 * Math.sqrt(share) + random.nextDouble(20),
      Math.rint(9 + 5 * Math.sin(2 * Math.PI * index / TICKS_A_DAY)),
      down ? TICK : 0,
      down ? 1 : 3
    };
    for (int field = 0; field < values.length; field++) {
      values[field] = (float) (Math.round(10 * values[field]) / 10.0);
    }
    return values;
  }

  @Override
  public String name() {
    return "A year";
  }

  @Override
  public long samplesPerTick() {
    return (long) devices * FIELDS.size();
  }

  @Override
  void appendRows(LineBuffer lines, int turbine, int tick, byte[] end) {
    lines.append(series.get(turbine)).append(texts[position(turbine, tick)]).append(end);
  }

  @Override
  public List<String> tallowSetup() {
    return List.of(
        "CREATE TABLE %s (time TIMESTAMP, farm TEXT, turbine TEXT, %s DOUBLE PRECISION, PRIMARY KEY (farm, turbine, time))"
            .formatted(TABLE, String.join(" DOUBLE PRECISION, ", FIELDS)));
  }

  @Override
  public List<String> questDbSetup(boolean indexed) {
    return List.of(
        ("CREATE TABLE %s (time TIMESTAMP, farm SYMBOL INDEX, turbine SYMBOL CAPACITY 1024 INDEX, %s DOUBLE)"
                + " TIMESTAMP(time) PARTITION BY WEEK WAL DEDUP UPSERT KEYS(time, farm, turbine)")
            .formatted(TABLE, String.join(" DOUBLE, ", FIELDS)));
  }

  @Override
  public Map<String, Supplier<Query>> queries() {
    Map<String, Supplier<Query>> all = new LinkedHashMap<>();
    all.put("Sum", () -> sum(nearlyAll()));
    all.put("Energy by farm and day", () -> dailyEnergy(nearlyAll()));
    all.put("Power curve", () -> powerCurve(nearlyAll()));
    all.put("Turbulence", () -> turbulence(nearlyAll()));
    all.put("Filtered count", () -> underperforming(nearlyAll()));
    all.put("One farm's extremes", () -> extremes(nearlyAll(), random.nextInt(devices)));
    return all;
  }

  @Override
  public Query total(int ticks) {
    return sum(new Window(0, ticks, "true"));
  }

  private Window nearlyAll() {
    return anyWindow(362 * DAY);
  }

  private Query sum(Window window) {
    String sql = select("sum(power) AS total", window, "");
    return new Query(
        sql,
        sql,
        List.of(),
        List.of("total"),
        answer -> {
          double[] total = new double[1];
          visit(window, (_, _, reading) -> total[0] += reading[POWER]);
          answer.add(Answer.key(), total);
        });
  }

  private Query dailyEnergy(Window window) {
    String columns = "farm, %s('%s', time) AS date, sum(power) AS total";
    return new Query(
        select(columns.formatted("date_trunc", "day"), window, "GROUP BY 1, 2"),
        select(columns.formatted("timestamp_floor", "d"), window, "GROUP BY 1, 2"),
        List.of("farm", "date"),
        List.of("total"),
        answer -> {
          int days = window.to() / TICKS_A_DAY + 1;
          var sums = new Sums(days * Math.ceilDiv(devices, FARM_SIZE));
          visit(
              window,
              (turbine, tick, reading) ->
                  sums.add(turbine / FARM_SIZE * days + tick / TICKS_A_DAY, reading[POWER]));
          sums.groups()
              .forEach(group ->
                  answer.add(
                      Answer.key(
                          farm(group / days * FARM_SIZE), second(group % days * TICKS_A_DAY)),
                      sums.totals[group]));
        });
  }

  private Query powerCurve(Window window) {
    String sql =
        select(
            "floor(wind * 2) AS bin, count(*) AS n, avg(power) AS mean",
            window,
            "AND down = 0 AND wind > 0 GROUP BY 1");
    return new Query(
        sql,
        sql,
        List.of("bin"),
        List.of("n", "mean"),
        answer -> {
          var sums = new Sums(1000);
          visit(
              window,
              (_, _, reading) -> {
                if (reading[DOWN] == 0 && reading[WIND] > 0) {
                  sums.add((int) (reading[WIND] * 2), reading[POWER]);
                }
              });
          sums.groups()
              .forEach(
                  bin -> answer.add(Answer.key((double) bin), sums.counts[bin], sums.mean(bin)));
        });
  }

  private Query turbulence(Window window) {
    String sql = select("turbine, avg(wind_sd / wind) AS mean", window, "AND wind > 4 GROUP BY 1");
    return new Query(
        sql,
        sql,
        List.of("turbine"),
        List.of("mean"),
        answer -> {
          var sums = new Sums(devices);
          visit(
              window,
              (turbine, _, reading) -> {
                if (reading[WIND] > 4) {
                  sums.add(turbine, reading[WIND_SD] / reading[WIND]);
                }
              });
          sums.groups().forEach(each -> answer.add(Answer.key(turbine(each)), sums.mean(each)));
        });
  }

  private Query underperforming(Window window) {
    String sql =
        select("turbine, count(*) AS n", window, "AND wind > 7 AND power < 1000 GROUP BY 1");
    return new Query(
        sql,
        sql,
        List.of("turbine"),
        List.of("n"),
        answer -> {
          var sums = new Sums(devices);
          visit(
              window,
              (turbine, _, reading) -> {
                if (reading[WIND] > 7 && reading[POWER] < 1000) {
                  sums.add(turbine, 0);
                }
              });
          sums.groups().forEach(each -> answer.add(Answer.key(turbine(each)), sums.counts[each]));
        });
  }

  private Query extremes(Window window, int member) {
    String sql =
        select(
            "turbine, max(wind) AS gust, min(ambient) AS coldest, avg(power) AS mean",
            window,
            "AND farm = '" + farm(member) + "' GROUP BY 1");
    return new Query(
        sql,
        sql,
        List.of("turbine"),
        List.of("gust", "coldest", "mean"),
        answer ->
            all()
                .filter(each -> each / FARM_SIZE == member / FARM_SIZE)
                .forEach(each -> {
                  double[] values = {0, Double.MAX_VALUE, 0};
                  for (int tick = window.from(); tick < window.to(); tick++) {
                    double[] reading = readings[position(each, tick)];
                    values[0] = Math.max(values[0], reading[WIND]);
                    values[1] = Math.min(values[1], reading[AMBIENT]);
                    values[2] += reading[POWER] / (window.to() - window.from());
                  }
                  answer.add(Answer.key(turbine(each)), values);
                }));
  }

  private static String select(String columns, Window window, String rest) {
    return "SELECT %s FROM %s WHERE %s %s".formatted(columns, TABLE, window.condition(), rest);
  }

  private void visit(Window window, RowVisitor visitor) {
    for (int turbine = 0; turbine < devices; turbine++) {
      for (int tick = window.from(); tick < window.to(); tick++) {
        visitor.visit(turbine, tick, readings[position(turbine, tick)]);
      }
    }
  }

  private int position(int turbine, int tick) {
    return Hashes.below(READINGS - TICKS_A_DAY, seed + turbine, tick / TICKS_A_DAY)
        + tick % TICKS_A_DAY;
  }

  private static String farm(int turbine) {
    return "farm" + turbine / FARM_SIZE;
  }

  private static String turbine(int turbine) {
    return "t" + turbine;
  }

  /** Numbered groups, since a map would take seconds for the rows of one answer. */
  private static final class Sums {
    final double[] totals;
    final double[] counts;

    Sums(int groups) {
      totals = new double[groups];
      counts = new double[groups];
    }

    void add(int group, double value) {
      totals[group] += value;
      counts[group]++;
    }

    double mean(int group) {
      return totals[group] / counts[group];
    }

    IntStream groups() {
      return IntStream.range(0, counts.length).filter(group -> counts[group] > 0);
    }
  }
}
