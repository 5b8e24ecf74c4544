package io.tallow.bench.fleet;

import io.tallow.bench.load.Times;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.Collections;
import java.util.List;

/** A question about the fleet, which knows the right answer. */
sealed interface Query
    permits RawQuery,
        TotalsQuery.OfFarms,
        LatestQuery,
        TotalsQuery,
        PowerQuery,
        SteepestRampQuery,
        GridNodeQuery {
  String sql();

  /** Checks the rows that belong to these farms. */
  void check(Rows answer, List<Delivery> farms) throws WrongAnswerException;

  /** The second of a row in an answer, which must be one that the turbine has sent. */
  static long secondOf(String time, Table table, Window window, Delivery delivery, int turbine)
      throws WrongAnswerException {
    long millis = Times.millis(time);
    long second = millis / 1000;
    if (millis != delivery.farm().timeMillis(second)
        || !window.contains(second)
        || !delivery.farm().hasRow(table, turbine, second)
        || !delivery.mayHold(turbine, second)) {
      throw new WrongAnswerException(
          "turbine " + turbine + " of " + delivery + " has sent no such row at " + time);
    }
    return second;
  }

  /** Fails if the turbine has an acknowledged row in a stretch where the answer has none. */
  static void requireNoRow(Table table, Window gap, Delivery delivery, int turbine)
      throws WrongAnswerException {
    for (long second = gap.from(); second < gap.to(); second++) {
      if (delivery.farm().hasRow(table, turbine, second) && delivery.mustHold(turbine, second)) {
        throw new WrongAnswerException(
            "turbine " + turbine + " of " + delivery + " lacks its row of second " + second);
      }
    }
  }

  static int turbineOf(String name) throws WrongAnswerException {
    int turbine = Collections.binarySearch(Farm.TURBINE_NAMES, name);
    if (turbine < 0) {
      throw new WrongAnswerException("there is no turbine " + name);
    }
    return turbine;
  }
}
