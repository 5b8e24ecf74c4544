package io.tallow.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.load.Times;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Power by minute, as the sum of the turbines' averages.
 *
 * @param farm the only farm to read, or null for the whole tenant
 * @param window whole minutes, in each of which every turbine has rows
 */
record PowerQuery(Table table, @Nullable Farm farm, Beside beside, Window window) implements Query {
  static final String SET_POINTS =
      "CREATE TABLE IF NOT EXISTS setpoints (time TIMESTAMP, farm TEXT, limit_kw DOUBLE PRECISION,"
          + " PRIMARY KEY (farm, time)) WITH (regions = 1)";

  private static final int MINUTE = 60;
  private static final int SET_POINT_PERIOD = 15 * MINUTE;
  private static final int SET_POINTS_A_DAY = 96;

  /** What the third column gives. */
  enum Beside {
    NOTHING,
    /** The change since the minute before. */
    RAMP,
    /** The limit in force at the minute's start. */
    SET_POINT
  }

  /** A farm's schedule, from a day before this second until a day after it. */
  static String setPointsOf(Farm farm, long second) {
    long now = second / SET_POINT_PERIOD;
    return LongStream.range(now - SET_POINTS_A_DAY, now + SET_POINTS_A_DAY)
        .map(period -> period * SET_POINT_PERIOD)
        .mapToObj(start ->
            "(%s, '%s', %d)".formatted(Times.literal(start), farm.name(), limitAt(farm, start)))
        .collect(Collectors.joining(", ", "INSERT INTO setpoints VALUES ", ""));
  }

  private static int limitAt(Farm farm, long second) {
    return Hashes.below(2_050 * farm.turbines(), farm.seed() + 1, second / SET_POINT_PERIOD);
  }

  @Override
  public String sql() {
    // The probes of a run with faults write under names of their own.
    String farms = farm == null ? "farm LIKE 'farm%'" : "farm = '" + farm.name() + "'";
    String totals =
        """
        (SELECT minute, sum(power) AS power FROM (SELECT farm, turbine, \
        date_bin('1 minute', time) AS minute, avg(%s) AS power FROM %s WHERE %s AND %s \
        GROUP BY 1, 2, 3) means GROUP BY 1) totals\
        """
            .formatted(table.headline().name(), table.name(), farms, window.condition());
    return switch (beside) {
      case NOTHING -> "SELECT minute, power FROM " + totals + " ORDER BY 1";
      case RAMP ->
          "SELECT minute, power, power - lag(power) OVER (ORDER BY minute) FROM "
              + totals
              + " ORDER BY 1";
      case SET_POINT ->
          """
          SELECT minute, power, limit_kw FROM %s LEFT JOIN LATERAL (SELECT limit_kw FROM setpoints \
          WHERE %s AND time <= minute ORDER BY time DESC LIMIT 1) p ON true ORDER BY 1\
          """
              .formatted(totals, farms);
    };
  }

  @Override
  public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
    Bounds[] totals = new Bounds[(int) (window.to() - window.from()) / MINUTE];
    Arrays.fill(totals, Bounds.ZERO);
    double tolerance = 0;
    for (Delivery delivery : farms) {
      var byTurbine =
          new TotalsQuery(
              table,
              delivery.farm(),
              TotalsQuery.ALL,
              TotalsQuery.Grouping.BY_TURBINE,
              MINUTE,
              window);
      for (Tally[] minutes : byTurbine.expected(List.of(delivery)).values()) {
        Arrays.setAll(totals, minute -> totals[minute].plus(minutes[minute].mean()));
        tolerance += table.headline().tolerance();
      }
    }
    if (answer.size() != totals.length) {
      throw new WrongAnswerException(answer.size() + " minutes instead of " + totals.length);
    }
    for (int row = 0; row < totals.length; row++) {
      long start = window.from() + (long) row * MINUTE;
      if (Times.millis(answer.text(row, 0)) != start * 1000) {
        throw new WrongAnswerException(answer.rows().get(row) + " should be at second " + start);
      }
      totals[row].require(answer, row, 1, tolerance);
      if (beside == Beside.SET_POINT) {
        RawQuery.requireValue(answer, row, 2, limitAt(requireNonNull(farm), start));
      } else if (beside == Beside.RAMP && row > 0) {
        RawQuery.requireValue(answer, row, 2, answer.real(row, 1) - answer.real(row - 1, 1));
      }
    }
  }
}
