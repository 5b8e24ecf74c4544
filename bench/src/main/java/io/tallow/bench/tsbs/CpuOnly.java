package io.tallow.bench.tsbs;

import static io.tallow.bench.tsbs.Answer.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tallow.bench.data.Field;
import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.data.Walk;
import io.tallow.bench.load.Times;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Hosts with ten tags and ten whole-number readings of their processors. */
public final class CpuOnly extends UseCase {
  private static final List<String> METRICS =
      Stream.of("user system idle nice iowait irq softirq steal guest guest_nice".split(" "))
          .map("usage_"::concat)
          .toList();
  private static final List<String> TAGS =
      List.of(
          "hostname region datacenter rack os arch team service service_version service_environment"
              .split(" "));

  private final List<Field> fields;
  private final List<String> names;
  private final long[] starts;
  private final List<byte[]> series;

  public CpuOnly(long seed, int hosts) {
    super(seed, hosts, 13, TICK_SECONDS);
    var walk = new Walk(seed, new Walk.Shape(Walk.Notation.INTEGER, 0, 0, 100, 2, 0.4));
    fields =
        IntStream.range(0, METRICS.size())
            .mapToObj(i -> new Field(i, METRICS.get(i), walk))
            .toList();
    names = all().mapToObj(host -> "host_" + host).toList();
    starts = all().mapToLong(this::start).toArray();
    series = all().mapToObj(host -> series(host).getBytes(UTF_8)).toList();
  }

  private String series(int host) {
    String region =
        List.of("us-east-", "eu-central-", "ap-southeast-").get(pick(host, 0, 3))
            + (1 + pick(host, 1, 3));
    List<?> values =
        List.of(
            names.get(host),
            region,
            region + "abc".charAt(pick(host, 2, 3)),
            pick(host, 3, 100),
            List.of("Ubuntu16.10", "Ubuntu16.04LTS", "Ubuntu15.10").get(pick(host, 4, 3)),
            List.of("x64", "x86").get(pick(host, 5, 2)),
            List.of("SF", "NYC", "LON", "CHI").get(pick(host, 6, 4)),
            pick(host, 7, 20),
            pick(host, 8, 2),
            List.of("production", "staging", "test").get(pick(host, 9, 3)));
    return IntStream.range(0, TAGS.size())
        .mapToObj(i -> "," + TAGS.get(i) + "=" + values.get(i))
        .collect(joining("", "cpu", ""));
  }

  @Override
  public String name() {
    return "TSBS cpu-only";
  }

  @Override
  public long samplesPerTick() {
    return (long) devices * fields.size();
  }

  @Override
  void appendRows(LineBuffer lines, int host, int tick, byte[] end) {
    lines.append(series.get(host));
    for (Field field : fields) {
      field.append(lines, starts[host] + tick);
    }
    lines.append(end);
  }

  @Override
  public List<String> tallowSetup() {
    return List.of();
  }

  @Override
  public List<String> questDbSetup(boolean indexed) {
    return List.of(
        "CREATE TABLE cpu (hostname SYMBOL CAPACITY 8192%s, %s SYMBOL, %s LONG, time TIMESTAMP) TIMESTAMP(time) PARTITION BY HOUR WAL"
            .formatted(
                indexed ? " INDEX" : "",
                String.join(" SYMBOL, ", TAGS.subList(1, TAGS.size())),
                String.join(" LONG, ", METRICS)));
  }

  @Override
  public Map<String, Supplier<Query>> queries() {
    Map<String, Supplier<Query>> all = new LinkedHashMap<>();
    for (int metrics : new int[] {1, 5}) {
      String name = "single-groupby-" + metrics;
      all.put(name + "-1-1", () -> maxima(metrics, 1, 1, MINUTE));
      all.put(name + "-1-12", () -> maxima(metrics, 1, 12, MINUTE));
      all.put(name + "-8-1", () -> maxima(metrics, 8, 1, MINUTE));
    }
    all.put("cpu-max-all-1", () -> maxima(METRICS.size(), 1, 8, HOUR));
    all.put("cpu-max-all-8", () -> maxima(METRICS.size(), 8, 8, HOUR));
    all.put("double-groupby-1", () -> hourlyMeans(1));
    all.put("double-groupby-5", () -> hourlyMeans(5));
    all.put("double-groupby-all", () -> hourlyMeans(METRICS.size()));
    all.put("groupby-orderby-limit", this::newestMinutes);
    all.put("lastpoint", this::lastPoint);
    all.put("high-cpu-1", () -> highCpu(anyDevices(1)));
    all.put("high-cpu-all", () -> highCpu(all().toArray()));
    return all;
  }

  @Override
  public Query total(int ticks) {
    String sql = "SELECT hostname, sum(usage_user) AS total FROM cpu GROUP BY hostname";
    return new Query(
        sql,
        sql,
        List.of("hostname"),
        List.of("total"),
        answer ->
            all()
                .forEach(host ->
                    answer.add(key(names.get(host)), fields.getFirst().sum(starts[host], ticks))));
  }

  private Query maxima(int metrics, int hostCount, int hours, int width) {
    Window window = anyWindow(hours * HOUR);
    int[] hosts = anyDevices(hostCount);
    String rest =
        "%s FROM cpu WHERE hostname IN %s AND %s"
            .formatted(aggregates("max", metrics), listed(hosts, names::get), window.condition());
    return new Query(
        "SELECT time_bucket('%d seconds', time) AS bucket, %s GROUP BY bucket ORDER BY bucket"
            .formatted(width, rest),
        "SELECT time AS bucket, %s SAMPLE BY %s".formatted(rest, width == HOUR ? "1h" : "1m"),
        List.of("bucket"),
        METRICS.subList(0, metrics).stream().map("max_"::concat).toList(),
        answer -> addMaxima(answer, hosts, window.from(), window.to(), metrics, width));
  }

  private void addMaxima(Answer answer, int[] hosts, int from, int to, int metrics, int width) {
    for (int host : hosts) {
      for (int tick = from; tick < to; tick++) {
        answer.merge(key(bucket(tick, width)), Math::max, row(host, tick, metrics));
      }
    }
  }

  private Query hourlyMeans(int metrics) {
    Window window = anyWindow(12 * HOUR);
    String rest =
        "hostname, %s FROM cpu WHERE %s".formatted(aggregates("avg", metrics), window.condition());
    int step = HOUR / TICK_SECONDS;
    return new Query(
        "SELECT time_bucket('1 hour', time) AS bucket, " + rest + " GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT time AS bucket, " + rest + " SAMPLE BY 1h",
        List.of("bucket", "hostname"),
        METRICS.subList(0, metrics).stream().map("avg_"::concat).toList(),
        answer -> {
          for (int from = window.from(); from < window.to(); from = (from / step + 1) * step) {
            int count = Math.min(window.to(), (from / step + 1) * step) - from;
            for (int host = 0; host < devices; host++) {
              long position = starts[host] + from;
              answer.add(
                  key(bucket(from, HOUR), names.get(host)),
                  fields.stream()
                      .limit(metrics)
                      .mapToDouble(field -> field.sum(position, count) / count)
                      .toArray());
            }
          }
        });
  }

  private Query newestMinutes() {
    int end = anyWindow(HOUR).to();
    int step = MINUTE / TICK_SECONDS;
    String rest = "max(usage_user) AS most FROM cpu WHERE time < " + Times.literal(second(end));
    return new Query(
        "SELECT time_bucket('1 minute', time) AS bucket, "
            + rest
            + " GROUP BY bucket ORDER BY bucket DESC LIMIT 5",
        "SELECT time AS bucket, " + rest + " SAMPLE BY 1m ORDER BY bucket DESC LIMIT 5",
        List.of("bucket"),
        List.of("most"),
        answer ->
            addMaxima(answer, all().toArray(), ((end - 1) / step - 4) * step, end, 1, MINUTE));
  }

  private Query lastPoint() {
    return new Query(
        "SELECT DISTINCT ON (hostname) * FROM cpu ORDER BY hostname, time DESC",
        "SELECT * FROM cpu LATEST ON time PARTITION BY hostname",
        List.of("time", "hostname"),
        METRICS,
        answer -> all().forEach(host -> addRow(answer, host, ticks(host) - 1)));
  }

  private Query highCpu(int[] hosts) {
    Window window = anyWindow(12 * HOUR);
    String sql =
        "SELECT * FROM cpu WHERE usage_user > 90.0 AND "
            + window.condition()
            + (hosts.length == devices ? "" : " AND hostname IN " + listed(hosts, names::get));
    return new Query(
        sql,
        sql,
        List.of("time", "hostname"),
        METRICS,
        answer -> {
          for (int host : hosts) {
            IntStream.range(window.from(), window.to())
                .filter(tick -> fields.getFirst().value(starts[host] + tick) > 90)
                .forEach(tick -> addRow(answer, host, tick));
          }
        });
  }

  private void addRow(Answer answer, int host, int tick) {
    answer.add(key(second(tick), names.get(host)), row(host, tick, METRICS.size()));
  }

  private double[] row(int host, int tick, int metrics) {
    double[] values = new double[metrics];
    Arrays.setAll(values, i -> fields.get(i).value(starts[host] + tick));
    return values;
  }

  private static String aggregates(String function, int metrics) {
    return METRICS.stream()
        .limit(metrics)
        .map(metric -> "%1$s(%2$s) AS %1$s_%2$s".formatted(function, metric))
        .collect(joining(", "));
  }
}
