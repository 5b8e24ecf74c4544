package io.tallow.bench.tenant;

import io.tallow.bench.tenant.Hour.Turbine;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a control room asks about an {@link Hour}. */
record Questions(Hour hour) {

  /** The yardstick for the others. */
  Question plainPass() {
    return new Question(
        "Plain pass",
        "SELECT sum(power * power) FROM fleet f WHERE $HOUR",
        each -> one("", rows(0, row -> each.power()[row] * each.power()[row]).sum()),
        DoubleStream::sum);
  }

  Question about(Turbine turbine) {
    return new Question(
        "One turbine",
        "SELECT max(power) FROM fleet f WHERE $HOUR AND farm = '%s' AND turbine = '%s'"
            .formatted(turbine.farm(), turbine.name()),
        each -> Map.of("", each.power()),
        Questions::max);
  }

  List<Question> all() {
    return Stream.of(joins(), windows(), medians(), overTime()).flatMap(List::stream).toList();
  }

  private List<Question> joins() {
    return List.of(
        new Question(
            "Join: power by grid node and minute",
            """
            SELECT node, date_bin('1 minute', time), avg(power) FROM fleet f JOIN assets USING (turbine)
            WHERE $HOUR GROUP BY 1, 2
            """,
            each -> byMinute(each.node() + " ", each.power()),
            Questions::mean),
        new Question(
            "Join: capacity factor",
            "SELECT farm, avg(power / rated) FROM fleet f JOIN assets USING (turbine) WHERE $HOUR GROUP BY 1",
            each -> one(each.farm(), mean(Arrays.stream(each.power())) / each.rated()),
            Questions::mean),
        new Question(
            "Join: rows over the set-point",
            """
            SELECT f.farm, count(*) FROM fleet f ASOF JOIN setpoints p ON p.farm = f.farm AND p.time <= f.time
            WHERE $HOUR AND power > limit_kw GROUP BY 1
            """,
            each -> {
              double over = rows(0, row -> each.power()[row] > hour.limitAt(row) ? 1 : 0).sum();
              return over == 0 ? Map.of() : one(each.farm(), over);
            },
            DoubleStream::sum),
        new Question(
            "Join: loss against the power curve",
            """
            SELECT farm, sum(kw - power) FROM fleet f JOIN curve c ON c.wind = floor(f.wind * 2) / 2
            WHERE $HOUR GROUP BY 1
            """,
            each -> one(each.farm(), rows(0, row -> lossAt(each, row)).sum()),
            DoubleStream::sum));
  }

  private static double lossAt(Turbine turbine, int row) {
    int bin = (int) (turbine.wind()[row] * 2);
    return bin < Hour.CURVE_BINS ? Hour.curveAt(bin) - turbine.power()[row] : 0;
  }

  private List<Question> windows() {
    return List.of(
        energy("Window: energy by lag", "farm, turbine"),
        energy("Window: the same by turbine alone", "turbine"),
        new Question(
            "Window: highest rolling mean",
            """
            SELECT farm, max(mean) FROM (
              SELECT farm, avg(power) OVER (PARTITION BY farm, turbine ORDER BY time ROWS 11 PRECEDING) AS mean
              FROM fleet f WHERE $HOUR) means GROUP BY 1
            """,
            each -> one(each.farm(), max(rows(0, row -> meanUpTo(each.power(), row, 11)))),
            Questions::max),
        new Question(
            "Window: mean gust of the last minute",
            """
            SELECT farm, avg(gust) FROM (
              SELECT farm, max(wind) OVER (PARTITION BY farm, turbine ORDER BY time RANGE '1 minute' PRECEDING) AS gust
              FROM fleet f WHERE $HOUR) gusts GROUP BY 1
            """,
            each ->
                one(each.farm(), mean(rows(0, row -> maxUpTo(each.wind(), row, 60 / hour.step())))),
            Questions::mean),
        new Question(
            "Window: steepest rise by grid node",
            """
            SELECT node, max(rise) FROM (
              SELECT turbine, power - lag(power) OVER (PARTITION BY farm, turbine ORDER BY time) AS rise
              FROM fleet f WHERE $HOUR) rises JOIN assets USING (turbine) GROUP BY 1
            """,
            each ->
                one(each.node(), max(rows(1, row -> each.power()[row] - each.power()[row - 1]))),
            Questions::max));
  }

  private Question energy(String name, String partition) {
    return new Question(
        name,
        """
        SELECT farm, sum(kwh) FROM (
          SELECT farm, (power + lag(power) OVER w) / 2 * extract(epoch FROM time - lag(time) OVER w) / 3600 AS kwh
          FROM fleet f WHERE $HOUR WINDOW w AS (PARTITION BY %s ORDER BY time)) steps GROUP BY 1
        """
            .formatted(partition),
        each ->
            one(
                each.farm(),
                rows(1, row -> each.power()[row] + each.power()[row - 1]).sum()
                    / 2
                    * hour.step()
                    / 3600),
        DoubleStream::sum);
  }

  private List<Question> medians() {
    String select = "SELECT %s, median(power) FROM fleet f %s WHERE $HOUR GROUP BY %1$s";
    String minute = "date_bin('1 minute', time)";
    return List.of(
        new Question(
            "Median by turbine",
            select.formatted("turbine", ""),
            each -> Map.of(each.name(), each.power()),
            Questions::median),
        new Question(
            "Median by farm",
            select.formatted("farm", ""),
            each -> Map.of(each.farm(), each.power()),
            Questions::median),
        new Question(
            "Median by farm and minute",
            select.formatted("farm, " + minute, ""),
            each -> byMinute(each.farm() + " ", each.power()),
            Questions::median),
        new Question(
            "Median by minute",
            select.formatted(minute, ""),
            each -> byMinute("", each.power()),
            Questions::median),
        new Question(
            "Median by grid node",
            select.formatted("node", "JOIN assets USING (turbine)"),
            each -> Map.of(each.node(), each.power()),
            Questions::median));
  }

  private List<Question> overTime() {
    return List.of(
        new Question(
            "Time-weighted mean by turbine",
            "SELECT turbine, time_weighted_avg(power, time, 'locf') FROM fleet f WHERE $HOUR GROUP BY 1",
            each -> one(each.name(), mean(Arrays.stream(each.power()))),
            Questions::mean),
        new Question(
            "Integral by grid node and minute",
            """
            SELECT node, date_bin('1 minute', time), integral(power, time, '1 hour', 'locf')
            FROM fleet f JOIN assets USING (turbine) WHERE $HOUR GROUP BY 1, 2
            """,
            each -> byMinute(each.node() + " ", each.power()),
            values -> values.sum() * hour.step() / 3600),
        new Question(
            "Gap-filled total by minute",
            """
            SELECT minute, sum(power) FROM (
              SELECT time_bucket_gapfill('1 minute', time) AS minute, farm, turbine, locf(avg(power)) AS power
              FROM fleet f WHERE $HOUR GROUP BY 1, 2, 3) means GROUP BY 1
            """,
            each -> byMinute("", each.power()),
            values -> values.sum() * hour.step() / 60));
  }

  private DoubleStream rows(int from, IntToDoubleFunction value) {
    return IntStream.range(from, hour.rows()).mapToDouble(value);
  }

  private Map<String, double[]> byMinute(String prefix, double[] values) {
    int length = 60 / hour.step();
    Map<String, double[]> minutes = new HashMap<>();
    for (int from = 0; from < values.length; from += length) {
      minutes.put(
          prefix + hour.minute(from / length), Arrays.copyOfRange(values, from, from + length));
    }
    return minutes;
  }

  private static Map<String, double[]> one(String key, double value) {
    return Map.of(key, new double[] {value});
  }

  private static double meanUpTo(double[] values, int row, int before) {
    double sum = 0;
    for (int each = Math.max(0, row - before); each <= row; each++) {
      sum += values[each];
    }
    return sum / (1 + Math.min(row, before));
  }

  private static double maxUpTo(double[] values, int row, int before) {
    double max = values[row];
    for (int each = Math.max(0, row - before); each < row; each++) {
      max = Math.max(max, values[each]);
    }
    return max;
  }

  private static double max(DoubleStream values) {
    return values.max().orElseThrow();
  }

  private static double mean(DoubleStream values) {
    return values.average().orElseThrow();
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }
}
