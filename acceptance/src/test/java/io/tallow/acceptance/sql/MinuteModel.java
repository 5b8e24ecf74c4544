package io.tallow.acceptance.sql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Random rows of a few series, and what the manual says that queries of them give. It goes through
 * the rows minute by minute, and uses none of the product's code.
 */
final class MinuteModel {
  static final int MINUTES = 600;

  record Row(int minute, String farm, String turbine, Integer power, int status) {
    double powerOrZero() {
      return power == null ? 0 : power;
    }
  }

  final List<Row> rows = new ArrayList<>();

  MinuteModel(Random random) {
    for (String series : List.of("a t1 40", "a t2 12", "b t1 6", "b t3 2", "c t4 1")) {
      String[] parts = series.split(" ", -1);
      for (int minute :
          random.ints(0, MINUTES).distinct().limit(Integer.parseInt(parts[2])).sorted().toArray()) {
        Integer power = random.nextInt(5) == 0 ? null : random.nextInt(100);
        rows.add(new Row(minute, parts[0], parts[1], power, random.nextInt(3)));
      }
    }
  }

  /** The same model over other rows, such as those that a join leaves. */
  MinuteModel(List<Row> rows) {
    this.rows.addAll(rows);
  }

  Stream<Row> within(int from, int to) {
    return rows.stream().filter(row -> row.minute >= from && row.minute < to);
  }

  /** Integrals or increases, by a key of each minute and of the sample that it follows. */
  Map<String, Double> weighed(
      Predicate<Row> isSample,
      int from,
      int to,
      String method,
      BiFunction<Row, Integer, String> keyOf) {
    Map<String, Double> totals = new HashMap<>();
    within(from, to).forEach(row -> totals.put(keyOf.apply(row, row.minute), null));
    rows.stream()
        .filter(isSample)
        .collect(Collectors.groupingBy(row -> row.farm + row.turbine))
        .forEach((_, samples) -> weigh(samples, from, to, method, keyOf, totals));
    return totals;
  }

  private static void weigh(
      List<Row> samples,
      int from,
      int to,
      String method,
      BiFunction<Row, Integer, String> keyOf,
      Map<String, Double> totals) {
    for (int i = 0; i < samples.size(); i++) {
      Row sample = samples.get(i);
      Row next = i + 1 < samples.size() ? samples.get(i + 1) : null;
      double rise = i == 0 ? 0 : sample.powerOrZero() - samples.get(i - 1).powerOrZero();
      int end = next != null ? next.minute : method.equals("linear") ? sample.minute + 1 : to;
      for (int minute = Math.max(from, sample.minute); minute < Math.min(to, end); minute++) {
        double amount =
            switch (method) {
              case "locf" -> sample.powerOrZero();
              case "counter" -> minute > sample.minute ? 0 : rise < 0 ? sample.powerOrZero() : rise;
              default ->
                  next == null
                      ? 0
                      : sample.powerOrZero()
                          + (next.powerOrZero() - sample.powerOrZero())
                              * (minute + 0.5 - sample.minute)
                              / (next.minute - sample.minute);
            };
        totals.merge(keyOf.apply(sample, minute), amount, Double::sum);
      }
    }
  }

  /** The first minute on the way from near to far at which the first series has a row, or null. */
  Double nearest(int near, int far) {
    return within(Math.min(near, far), Math.max(near, far) + 1)
        .filter(row -> (row.farm + row.turbine).equals("at1"))
        .min(Comparator.comparingInt(row -> Math.abs(row.minute - near)))
        .map(row -> (double) row.minute)
        .orElse(null);
  }

  /** The sum of the power in a half hour, with a gap filled by the function of this name. */
  static Double filled(List<Row> rows, int bucket, String fill) {
    var sums = new TreeMap<Integer, Double>();
    rows.stream()
        .filter(row -> row.power != null)
        .forEach(row -> sums.merge(row.minute / 30, row.powerOrZero(), Double::sum));
    var before = sums.floorEntry(bucket);
    var after = sums.higherEntry(bucket);
    if (before != null && fill.equals("locf")) {
      return before.getValue();
    }
    if (before != null && after != null && fill.equals("interpolate")) {
      double slope = (after.getValue() - before.getValue()) / (after.getKey() - before.getKey());
      return before.getValue() + slope * (bucket - before.getKey());
    }
    return sums.get(bucket);
  }
}
