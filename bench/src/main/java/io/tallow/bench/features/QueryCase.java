package io.tallow.bench.features;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.tallow.bench.load.Times;
import io.tallow.bench.load.WrongAnswerException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A query over the readings, with the number of rows and the sum of the last column that it gives.
 */
record QueryCase(String name, String sql, long rows, double sum) {
  static final String TABLE = "readings";

  private static final long DAY = 86_400;

  static List<QueryCase> all(Readings data) {
    double[] sorted = data.all().mapToDouble(Readings::watts).sorted().toArray();
    int rows = data.rows();
    double mean = Arrays.stream(sorted).sum() / rows;
    double squares = Arrays.stream(sorted).map(each -> (each - mean) * (each - mean)).sum();
    String one = " WHERE site = 'site0' AND inverter = 'i7'";
    String range =
        " AND time >= "
            + Times.literal(data.start())
            + " AND time < "
            + Times.literal(data.start() + Readings.SPAN_SECONDS);
    var distinct =
        data.all()
            .mapToObj(row -> Map.entry(Readings.mode(row), Readings.watts(row)))
            .distinct()
            .mapToDouble(Map.Entry::getValue)
            .summaryStatistics();
    double[] medians =
        data.all().boxed().collect(groupingBy(Readings::site)).values().stream()
            .mapToDouble(site -> median(site.stream().mapToDouble(Readings::watts)))
            .toArray();
    ZoneId berlin = ZoneId.of("Europe/Berlin");
    return List.of(
        of("count", "count(*)", "", 1, rows),
        listing(
            "one row",
            "watts",
            one + " AND time = " + Times.literal(data.start()),
            IntStream.of(7)),
        listing(
            "one series",
            "time, watts",
            one + " ORDER BY time",
            data.all().filter(row -> Readings.inverter(row) == 7)),
        listing(
            "newest 100 rows",
            "time, watts",
            " ORDER BY time DESC LIMIT 100",
            data.all().skip(rows - 100)),
        listing(
            "last of each series",
            "inverter, last(watts, time)",
            " GROUP BY 1",
            data.all().skip(rows - 100)),
        listing(
            "filter on a value",
            "time, watts",
            " WHERE watts < 10",
            data.all().filter(row -> Readings.watts(row) < 10)),
        listing(
            "a million rows at most",
            "time, site, inverter, mode, watts",
            " WHERE cycle < 1000000",
            data.all().limit(1_000_000)),
        of(
            "top 10",
            "time, watts",
            " ORDER BY watts DESC LIMIT 10",
            10,
            Arrays.stream(sorted, rows - 10, rows).sum()),
        sums(
            "30 days by day",
            "date_bin(INTERVAL '1 day', time)",
            data,
            row -> data.second(row) / DAY),
        sums(
            "30 days by hour and series",
            "inverter, date_bin(INTERVAL '1 hour', time)",
            data,
            row -> data.second(row) / 3600 * 100 + Readings.inverter(row)),
        sums(
            "local days",
            "date_trunc('day', time, 'Europe/Berlin')",
            data,
            row -> LocalDate.ofInstant(Instant.ofEpochSecond(data.second(row)), berlin)),
        sums(
            "Grafana's grouping",
            "floor(extract(epoch from time)/1800)*1800",
            data,
            row -> data.second(row) / 1800),
        sums("group by text field", "mode", data, Readings::mode),
        sums(
            "group by CASE",
            "CASE WHEN watts > 5000 THEN 'high' ELSE 'low' END",
            data,
            row -> Readings.watts(row) > 5000),
        of(
            "LIKE",
            "count(*)",
            " WHERE mode LIKE '%grid'",
            1,
            (double) data.all().filter(row -> Readings.mode(row).endsWith("grid")).count()),
        of("expression", "avg(watts * 2 + 1)", "", 1, 2 * mean + 1),
        of(
            "count distinct",
            "count(DISTINCT watts)",
            "",
            1,
            (double) Arrays.stream(sorted).distinct().count()),
        of("distinct values", "DISTINCT mode, watts", "", distinct.getCount(), distinct.getSum()),
        listing(
            "the end of all rows by time",
            "time, site, inverter, mode, cycle, watts",
            " ORDER BY time OFFSET " + (rows - 100),
            data.all().skip(rows - 100)),
        listing(
            "the end of all rows by series",
            "time, site, inverter, mode, cycle, watts",
            " ORDER BY site, inverter, time OFFSET " + (rows - 100),
            data.all().filter(row -> Readings.inverter(row) == 99).skip(rows / 100 - 100)),
        of("distinct tags", "DISTINCT inverter, 1", "", Readings.INVERTERS, Readings.INVERTERS),
        of("standard deviation", "stddev(watts)", "", 1, Math.sqrt(squares / (rows - 1))),
        of(
            "median",
            "percentile_cont(0.5) WITHIN GROUP (ORDER BY watts)",
            "",
            1,
            median(Arrays.stream(sorted))),
        of(
            "time-weighted average",
            "inverter, time_weighted_avg(watts, time)",
            " GROUP BY 1",
            Readings.INVERTERS,
            timeWeighted(data)),
        of(
            "integral of held values by hour",
            "time_bucket_gapfill(INTERVAL '1 hour', time), integral(watts, time, INTERVAL '1 second', 'locf')",
            " WHERE true" + range + " GROUP BY 1",
            Readings.SPAN_SECONDS / 3600,
            heldArea(data)),
        of(
            "median by site",
            "site, median(watts)",
            " GROUP BY 1",
            medians.length,
            Arrays.stream(medians).sum()),
        listing(
            "all rows sorted by a field",
            "time, inverter, mode, watts",
            " ORDER BY watts",
            data.all()),
        of(
            "gap filling",
            "time_bucket_gapfill(INTERVAL '5 minutes', time), locf(max(watts))",
            one + range + " GROUP BY 1",
            Readings.SPAN_SECONDS / 300,
            gapFilled(data)),
        new QueryCase(
            "subquery",
            "SELECT sum(s) FROM (SELECT inverter, sum(watts) AS s FROM readings GROUP BY 1) AS x",
            1,
            mean * rows));
  }

  void check(long actualRows, double actualSum) throws WrongAnswerException {
    if (actualRows != rows || !(Math.abs(actualSum - sum) <= 1e-9 * Math.abs(sum))) {
      throw new WrongAnswerException(this + " gave " + actualRows + " rows with sum " + actualSum);
    }
  }

  private static QueryCase of(String name, String columns, String rest, long rows, double sum) {
    return new QueryCase(name, "SELECT " + columns + " FROM " + TABLE + rest, rows, sum);
  }

  private static QueryCase listing(String name, String columns, String rest, IntStream rows) {
    var watts = rows.mapToDouble(Readings::watts).summaryStatistics();
    return of(name, columns, rest, watts.getCount(), watts.getSum());
  }

  /** Averages, because their sum depends on which rows share a group. */
  private static QueryCase sums(String name, String keys, Readings data, IntFunction<Object> key) {
    Collection<Double> averages =
        data.all()
            .boxed()
            .collect(groupingBy(key::apply, Collectors.averagingDouble(Readings::watts)))
            .values();
    String rest = keys.startsWith("inverter,") ? " GROUP BY 1, 2" : " GROUP BY 1";
    return of(
        name,
        keys + ", avg(watts)",
        rest,
        averages.size(),
        averages.stream().mapToDouble(each -> each).sum());
  }

  private static double timeWeighted(Readings data) {
    double area =
        data.all()
            .limit(data.rows() - Readings.INVERTERS)
            .mapToDouble(row ->
                (Readings.watts(row) + Readings.watts(row + Readings.INVERTERS))
                    / 2
                    * (data.second(row + Readings.INVERTERS) - data.second(row)))
            .sum();
    return area / (data.second(data.rows() - 1) - data.start());
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  /** Each value holds until its inverter's next, and the last until the readings end. */
  private static double heldArea(Readings data) {
    return data.all()
        .mapToDouble(row ->
            Readings.watts(row)
                * (double) (data.second(row + Readings.INVERTERS) - data.second(row)))
        .sum();
  }

  private static double gapFilled(Readings data) {
    var highest = new TreeMap<Long, Double>();
    data.all()
        .filter(row -> Readings.inverter(row) == 7)
        .forEach(row ->
            highest.merge((data.second(row) - data.start()) / 300, Readings.watts(row), Math::max));
    return LongStream.range(0, Readings.SPAN_SECONDS / 300)
        .mapToDouble(bucket -> requireNonNull(highest.floorEntry(bucket)).getValue())
        .sum();
  }
}
