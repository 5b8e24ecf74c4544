package io.tallow.bench.peers;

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
        double value = value(data, field, turbine, DataSet.TICKS_AN_HOUR - 1);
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
      for (int tick = 0; tick < DataSet.TICKS_AN_HOUR; tick++) {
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
        for (int minute = 0; minute < 60; minute++) {
          double average =
              sum(data, field, each, minute) / (firstTick(minute + 1) - firstTick(minute));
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
        for (int minute = 0; minute < 60; minute++) {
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
    int first = firstTick(minute);
    return data.fields
        .get(field)
        .sum(data.position(0, turbine, first), firstTick(minute + 1) - first);
  }

  private static int firstTick(int minute) {
    return Math.ceilDiv(60 * minute, DataSet.TICK_SECONDS);
  }
}
