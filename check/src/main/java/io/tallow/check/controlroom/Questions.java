package io.tallow.check.controlroom;

import static java.util.Objects.requireNonNull;

import io.tallow.check.controlroom.FleetModel.Series;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Draws one question, and works out its answer row by row or second by second. */
final class Questions {
  private static final int BUCKET = 300;
  private static final int FILLED_BUCKET = 20;

  private record Key(String sql, BiFunction<Series, Integer, @Nullable Object> value) {}

  private static final Key FARM = new Key("f.farm", (series, _) -> series.farm());
  private static final Key TURBINE = new Key("turbine", (series, _) -> "t" + series.name());
  private static final Key NODE = new Key("node", (series, _) -> series.node());
  private static final Key TIME =
      new Key(
          "extract(epoch FROM time_bucket('300 s', f.time))::bigint",
          (_, second) -> Math.floorDiv(second, BUCKET) * BUCKET);
  private static final List<List<Key>> GROUPINGS =
      List.of(
          List.of(),
          List.of(FARM),
          List.of(TURBINE),
          List.of(FARM, TURBINE),
          List.of(NODE),
          List.of(TIME),
          List.of(NODE, TIME));

  private record Row(Series series, int second, @Nullable Integer power) {}

  private final FleetModel model;
  private final RandomGenerator random;
  private final List<Key> keys;
  private final int from;
  private final int to;
  private final boolean needsAsset;
  private final boolean joinsAssets;
  private final @Nullable String onlyFarm;
  private final Map<List<String>, List<Double>> values = new HashMap<>();

  Questions(FleetModel model, RandomGenerator random) {
    this.model = model;
    this.random = random;
    keys = GROUPINGS.get(random.nextInt(GROUPINGS.size()));
    from = random.nextInt(-100, FleetModel.SECONDS / 2);
    to = from + 1 + random.nextInt(FleetModel.SECONDS);
    joinsAssets = keys.contains(NODE) || random.nextInt(4) == 0;
    needsAsset = joinsAssets && random.nextBoolean();
    onlyFarm = random.nextInt(5) == 0 ? "f" + random.nextInt(FleetModel.FARMS) : null;
  }

  Question any() {
    return switch (random.nextInt(11)) {
      case 0, 1 -> ofPower();
      case 2 -> againstSetPoints();
      case 3 -> againstCurve();
      case 4, 5 -> ofRamps();
      case 6 -> ofFilledGaps();
      case 9, 10 -> ofFrames();
      default -> weighted();
    };
  }

  private Question ofPower() {
    for (Row row : rows()) {
      if (row.power != null) {
        add(row.series, row.second, (double) row.power / (needsAsset ? row.series.rated() : 1));
      }
    }
    return aggregated(needsAsset ? "power / rated" : "power", "fleet f" + assets() + where());
  }

  private Question againstSetPoints() {
    for (Row row : rows()) {
      var limit = model.setPointsOf(row.series.farm()).floorEntry(row.second);
      if (row.power != null && limit != null) {
        add(row.series, row.second, row.power - limit.getValue());
      }
    }
    String join =
        " ASOF %s JOIN setpoints p ON p.farm = f.farm AND p.time <= f.time"
            .formatted(either("", "LEFT"));
    return aggregated("power - limit_kw", "fleet f" + assets() + join + where());
  }

  private Question againstCurve() {
    for (Row row : rows()) {
      if (row.power != null && row.power / 200 < FleetModel.CURVE_BINS) {
        int bin = row.power / 200;
        add(row.series, row.second, row.power - bin * bin);
      }
    }
    return aggregated(
        "power - kw", "fleet f JOIN curve ON bin = floor(power / 200)" + assets() + where());
  }

  private Question ofRamps() {
    boolean byName = random.nextBoolean();
    int distance = 1 + random.nextInt(2);
    Map<Integer, List<Row>> partitions = new HashMap<>();
    for (Row row : rows().stream().sorted(Comparator.comparingInt(Row::second)).toList()) {
      List<Row> earlier =
          partitions.computeIfAbsent(
              byName ? row.series.name() : row.series.number(), _ -> new ArrayList<>());
      Integer before =
          earlier.size() < distance ? null : earlier.get(earlier.size() - distance).power;
      if (row.power != null && before != null) {
        add(row.series, row.second, row.power - before);
      }
      earlier.add(row);
    }
    String ramp =
        either(
                "lag(power, %d) OVER (PARTITION BY %s ORDER BY time, farm)",
                "lead(power, %d) OVER (PARTITION BY %s ORDER BY time DESC, farm DESC)")
            .formatted(distance, byName ? "turbine" : "turbine, farm");
    return aggregated(
        "ramp",
        "(SELECT farm, turbine, time, power - %s AS ramp FROM fleet f%s) f%s"
            .formatted(ramp, where(), assets()));
  }

  private Question ofFrames() {
    boolean byName = random.nextBoolean();
    boolean takesHighest = random.nextBoolean();
    int before = random.nextInt(60);
    int after = random.nextInt(10);
    for (List<Row> partition :
        rows().stream()
            .collect(Collectors.groupingBy(row -> byName ? row.series.name() : row.series.number()))
            .values()) {
      for (Row row : partition) {
        partition.stream()
            .filter(
                other -> other.second >= row.second - before && other.second <= row.second + after)
            .map(Row::power)
            .filter(Objects::nonNull)
            .reduce(takesHighest ? Math::max : Integer::sum)
            .ifPresent(value -> add(row.series, row.second, value));
      }
    }
    String framed =
        "%s(power) OVER (PARTITION BY %s ORDER BY time RANGE BETWEEN '%d s' PRECEDING AND '%d s' FOLLOWING)"
            .formatted(
                takesHighest ? "max" : "sum", byName ? "turbine" : "farm, turbine", before, after);
    return aggregated(
        "framed",
        "(SELECT farm, turbine, time, %s AS framed FROM fleet f%s) f%s"
            .formatted(framed, where(), assets()));
  }

  private Question ofFilledGaps() {
    Map<Series, NavigableMap<Integer, Integer>> highest = new HashMap<>();
    for (Row row : rows()) {
      if (row.power != null) {
        highest
            .computeIfAbsent(row.series, _ -> new TreeMap<>())
            .merge(row.second / FILLED_BUCKET * FILLED_BUCKET, row.power, Math::max);
      }
    }
    highest.forEach((series, buckets) -> {
      for (int start = buckets.firstKey(); start < to; start += FILLED_BUCKET) {
        add(series, start, buckets.floorEntry(start).getValue());
      }
    });
    return aggregated(
        "held",
        "(SELECT farm, turbine, time_bucket_gapfill('20 s', time) AS time, locf(max(power)) AS held FROM fleet f%s GROUP BY 1, 2, 3) f%s"
            .formatted(where(), assets()));
  }

  private Question weighted() {
    boolean ofStatus = random.nextInt(3) == 0;
    boolean isLinear = !ofStatus && random.nextBoolean();
    int maxGap = random.nextBoolean() ? PlainSignal.ANY_GAP : 1 + random.nextInt(60);
    boolean isCoverage = !ofStatus && random.nextInt(3) == 0;
    for (Series series : series()) {
      NavigableMap<Integer, Integer> samples = new TreeMap<>();
      requireNonNull(model.readings().get(series))
          .forEach((second, reading) -> {
            Integer value = ofStatus ? reading.status() : reading.power();
            if (value != null) {
              samples.put(second, ofStatus ? value / 2 : value);
            }
          });
      var signal = new PlainSignal(samples, isLinear, maxGap);
      for (int second = from; second < to; second++) {
        Double value = signal.during(second);
        if (value != null) {
          add(series, second, isCoverage ? 1 : value);
        } else if (samples.containsKey(second)) {
          add(series, second, 0);
        }
      }
    }
    if (isCoverage) {
      // It is 0 where the others are NULL.
      rows().forEach(row -> add(row.series, row.second, 0));
      if (keys.isEmpty()) {
        values.putIfAbsent(List.of(), List.of());
      }
    }
    if (keys.contains(TIME)) {
      // Only buckets with rows are in the answer.
      values
          .keySet()
          .retainAll(rows().stream().map(row -> keysOf(row.series, row.second)).toList());
    }
    String method = isLinear ? "'linear'" : "'locf'";
    String gap = maxGap == PlainSignal.ANY_GAP ? "" : ", max_gap => '" + maxGap + " s'";
    String value =
        ofStatus
            ? "extract(epoch FROM duration_where(status = 2, f.time" + gap + "))::float8"
            : isCoverage
                ? "extract(epoch FROM coverage(power, f.time, " + method + gap + "))::float8"
                : "integral(power, f.time, INTERVAL '1 s', " + method + gap + ")";
    return question(
        value,
        either("fleet f", "(SELECT * FROM fleet) f") + assets() + where(),
        DoubleStream::sum);
  }

  private Question aggregated(String value, String source) {
    double fraction = random.nextInt(21) / 20.0;
    String ordered = "(%s) WITHIN GROUP (ORDER BY %s)".formatted(fraction, value);
    return switch (random.nextInt(6)) {
      case 0 -> question("sum(" + value + ")", source, DoubleStream::sum);
      case 1 -> question("avg(" + value + ")", source, all -> all.average().orElseThrow());
      case 2 -> question("max(" + value + ")", source, all -> all.max().orElseThrow());
      case 3 -> question("median(" + value + ")", source, all -> between(all, 0.5));
      case 4 -> question("percentile_cont" + ordered, source, all -> between(all, fraction));
      default ->
          question(
              "percentile_disc" + ordered,
              source,
              all -> {
                double[] sorted = all.sorted().toArray();
                return sorted[Math.max(0, (int) Math.ceil(fraction * sorted.length) - 1)];
              });
    };
  }

  private static double between(DoubleStream all, double fraction) {
    double[] sorted = all.sorted().toArray();
    double place = fraction * (sorted.length - 1);
    return sorted[(int) place] + place % 1 * (sorted[(int) Math.ceil(place)] - sorted[(int) place]);
  }

  private Question question(String value, String source, ToDoubleFunction<DoubleStream> aggregate) {
    Map<List<String>, Double> expected = new HashMap<>();
    values.forEach((group, all) ->
        expected.put(group, aggregate.applyAsDouble(all.stream().mapToDouble(each -> each))));
    String names = keys.stream().map(Key::sql).collect(Collectors.joining(", "));
    return new Question(
        keys.isEmpty()
            ? "SELECT %s FROM %s".formatted(value, source)
            : "SELECT %s, %s FROM %s GROUP BY %s".formatted(names, value, source, names),
        expected);
  }

  private String assets() {
    return !joinsAssets ? "" : (needsAsset ? "" : " LEFT") + " JOIN assets USING (turbine)";
  }

  private String where() {
    return " WHERE f.time >= to_timestamp(%d) AND f.time < to_timestamp(%d)".formatted(from, to)
        + (onlyFarm == null ? "" : " AND f.farm = '" + onlyFarm + "'");
  }

  private String either(String one, String other) {
    return random.nextBoolean() ? one : other;
  }

  private List<Series> series() {
    return model.readings().keySet().stream()
        .filter(each ->
            (onlyFarm == null || onlyFarm.equals(each.farm()))
                && (!needsAsset || each.node() != null))
        .toList();
  }

  /** In the order of their farms. */
  private List<Row> rows() {
    List<Row> rows = new ArrayList<>();
    for (Series series : series()) {
      requireNonNull(model.readings().get(series))
          .subMap(from, to)
          .forEach((second, reading) -> rows.add(new Row(series, second, reading.power())));
    }
    return rows;
  }

  private List<String> keysOf(Series series, int second) {
    return keys.stream().map(key -> String.valueOf(key.value.apply(series, second))).toList();
  }

  private void add(Series series, int second, double value) {
    values.computeIfAbsent(keysOf(series, second), _ -> new ArrayList<>()).add(value);
  }
}
