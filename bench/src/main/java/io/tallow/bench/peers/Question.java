package io.tallow.bench.peers;

import java.util.stream.IntStream;

/** What is asked of every database. All but {@link Totals} are about one hour of one table. */
sealed interface Question {
  int RAW_FIELDS = 5;

  Points expected(DataSet data);

  /** The last value of each turbine. */
  record Latest(int field) implements Question {
    @Override
    public Points expected(DataSet data) {
      var points = new Points();
      for (int turbine = 0; turbine < DataSet.TURBINES; turbine++) {
        double value = value(data, field, turbine, data.ticks(turbine) - 1);
        points.add(DataSet.turbine(turbine), Points.TIMELESS, value);
      }
      return points;
    }
  }

  /** Five fields of one turbine. */
  record Raw(int turbine) implements Question {
    String farmName() {
      return DataSet.farm(turbine / DataSet.FARM_SIZE);
    }

    @Override
    public Points expected(DataSet data) {
      var points = new Points();
      for (int tick = 0; tick < data.ticks(turbine); tick++) {
        for (int field = 0; field < RAW_FIELDS; field++) {
          points.add(
              data.fields.get(field).name(), data.second(tick), value(data, field, turbine, tick));
        }
      }
      return points;
    }
  }

  /** The average for each minute and each turbine of one farm. */
  record FarmAverages(int farm, int field) implements Question {
    @Override
    public Points expected(DataSet data) {
      var points = new Points();
      for (int each = farm * DataSet.FARM_SIZE; each < (farm + 1) * DataSet.FARM_SIZE; each++) {
        for (int minute = 0; rows(data, each, minute) > 0; minute++) {
          double average = sum(data, field, each, minute) / rows(data, each, minute);
          points.add(DataSet.turbine(each), data.origin + 60L * minute, average);
        }
      }
      return points;
    }
  }

  /** The sum for each minute and each farm. */
  record FleetSums(int field) implements Question {
    @Override
    public Points expected(DataSet data) {
      var points = new Points();
      for (int each = 0; each < DataSet.TURBINES; each++) {
        for (int minute = 0; rows(data, each, minute) > 0; minute++) {
          String farm = DataSet.farm(each / DataSet.FARM_SIZE);
          points.add(farm, data.origin + 60L * minute, sum(data, field, each, minute));
        }
      }
      return points;
    }
  }

  /**
   * The sum of one field for each farm, after some ticks were written. Each table is asked for
   * another field.
   */
  record Totals(int table, int ticks) implements Question {
    String column(DataSet data) {
      return data.fieldNames().get(data.layout == Layout.NARROW ? 0 : table);
    }

    @Override
    public Points expected(DataSet data) {
      var points = new Points();
      for (int each = 0; each < DataSet.TURBINES; each++) {
        double sum = data.fields.get(table).sum(data.position(table, each, 0), ticks);
        points.add(DataSet.farm(each / DataSet.FARM_SIZE), Points.TIMELESS, sum);
      }
      return points;
    }
  }

  private static double value(DataSet data, int field, int turbine, int tick) {
    return data.fields.get(field).value(data.position(0, turbine, tick));
  }

  private static double sum(DataSet data, int field, int turbine, int minute) {
    return IntStream.range(0, rows(data, turbine, minute))
        .mapToDouble(row -> value(data, field, turbine, firstTick(minute) + row))
        .sum();
  }

  private static int rows(DataSet data, int turbine, int minute) {
    return Math.min(firstTick(minute + 1), data.ticks(turbine)) - firstTick(minute);
  }

  private static int firstTick(int minute) {
    return Math.ceilDiv(60 * minute, DataSet.TICK_SECONDS);
  }
}
