package io.tallow.bench.fleet;

import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.ArrayList;
import java.util.List;

/** The steepest change of each of a farm's turbines from one row to the next, in kW a second. */
record SteepestRampQuery(Table table, Farm farm, Window window) implements Query {
  private static final double TOLERANCE = 1e-6;

  @Override
  public String sql() {
    return """
    SELECT turbine, max(abs(ramp)) FROM (SELECT turbine, (%1$s - lag(%1$s) OVER w) \
    / extract(epoch FROM time - lag(time) OVER w) AS ramp FROM %2$s WHERE farm = '%3$s' AND %4$s \
    WINDOW w AS (PARTITION BY turbine ORDER BY time)) ramps GROUP BY 1 ORDER BY 1\
    """
        .formatted(table.headline().name(), table.name(), farm.name(), window.condition());
  }

  @Override
  public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
    if (answer.size() != farm.turbines()) {
      throw new WrongAnswerException(answer.size() + " turbines instead of " + farm.turbines());
    }
    for (int turbine = 0; turbine < answer.size(); turbine++) {
      if (Query.turbineOf(answer.text(turbine, 0)) != turbine) {
        throw new WrongAnswerException("turbine " + turbine + " is missing");
      }
      steepest(farms.getFirst(), turbine).require(answer, turbine, 1, TOLERANCE);
    }
  }

  /** A row in flight may come between two others, or may not. */
  private Bounds steepest(Delivery delivery, int turbine) {
    double surely = 0;
    double perhaps = 0;
    List<Long> before = new ArrayList<>();
    for (long second = window.from(); second < window.to(); second++) {
      if (!delivery.mayHold(turbine, second)) {
        continue;
      }
      boolean certain = delivery.mustHold(turbine, second);
      for (long earlier : before) {
        double ramp =
            Math.abs(valueAt(turbine, second) - valueAt(turbine, earlier)) / (second - earlier);
        perhaps = Math.max(perhaps, ramp);
        if (certain && before.size() == 1 && delivery.mustHold(turbine, earlier)) {
          surely = Math.max(surely, ramp);
        }
      }
      if (certain) {
        before.clear();
      }
      before.add(second);
    }
    return new Bounds(surely, perhaps);
  }

  private double valueAt(int turbine, long second) {
    return table.headline().value(farm.position(table, turbine, second));
  }
}
