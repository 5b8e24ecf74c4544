package io.tallow.bench.tsbs;

import io.tallow.bench.data.Field;
import java.util.ArrayList;
import java.util.List;

/** What one truck sent of one field over some ticks. */
record Stretch(int firstTick, int rows, int values, double sum) {
  static final int TEN_MINUTES = 600;

  static Stretch of(Trucks.Table table, Trucks.Truck truck, Field field, int from, int to) {
    int rows = 0;
    int values = 0;
    double sum = 0;
    for (int tick = from; tick < to; tick++) {
      double value = table.value(truck, tick, field);
      rows += !Double.isNaN(value) || table.has(truck, tick) ? 1 : 0;
      values += Double.isNaN(value) ? 0 : 1;
      sum += Double.isNaN(value) ? 0 : value;
    }
    return new Stretch(from, rows, values, sum);
  }

  /** One for each ten minutes that have a row. */
  static List<Stretch> byTenMinutes(
      Trucks.Table table, Trucks.Truck truck, Field field, int from, int to) {
    int step = TEN_MINUTES / UseCase.TICK_SECONDS;
    List<Stretch> all = new ArrayList<>();
    for (int start = from / step * step; start < to; start += step) {
      all.add(of(table, truck, field, Math.max(from, start), Math.min(to, start + step)));
    }
    all.removeIf(each -> each.rows == 0);
    return all;
  }

  double mean() {
    return sum / values;
  }
}
