package io.tallow.bench.fleet;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A tenant's load behind each grid node: its turbines' latest rows, joined to a table of assets.
 */
record GridNodeQuery(Table table, Window window) implements Query {
  static final String ASSETS =
      "CREATE TABLE IF NOT EXISTS assets (farm TEXT, turbine TEXT, node TEXT,"
          + " PRIMARY KEY (farm, turbine)) WITH (regions = 1)";

  private static final int NODES = 40;
  private static final int TURBINES_ON_A_FEEDER = 25;

  static String assetsOf(Farm farm) {
    return IntStream.range(0, farm.turbines())
        .mapToObj(turbine ->
            "('%s', '%s', '%s')"
                .formatted(farm.name(), Farm.TURBINE_NAMES.get(turbine), nodeOf(farm, turbine)))
        .collect(Collectors.joining(", ", "INSERT INTO assets VALUES ", ""));
  }

  private static String nodeOf(Farm farm, int turbine) {
    return "node" + Hashes.below(NODES, farm.seed() + 2, turbine / TURBINES_ON_A_FEEDER);
  }

  @Override
  public String sql() {
    return """
    SELECT node, count(*), sum(%1$s) FROM (SELECT DISTINCT ON (farm, turbine) farm, turbine, %1$s \
    FROM %2$s WHERE %3$s ORDER BY farm, turbine, time DESC) latest \
    JOIN assets USING (farm, turbine) GROUP BY 1\
    """
        .formatted(table.headline().name(), table.name(), window.condition());
  }

  @Override
  public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
    Map<String, Bounds> loads = new HashMap<>();
    Map<String, Integer> turbines = new HashMap<>();
    for (Delivery delivery : farms) {
      for (int turbine = 0; turbine < delivery.farm().turbines(); turbine++) {
        String node = nodeOf(delivery.farm(), turbine);
        loads.merge(node, latest(delivery, turbine), Bounds::plus);
        turbines.merge(node, 1, Integer::sum);
      }
    }
    for (int row = 0; row < answer.size(); row++) {
      Bounds load = loads.remove(answer.text(row, 0));
      int count = turbines.getOrDefault(answer.text(row, 0), 0);
      if (load == null || answer.integer(row, 1) != count) {
        throw new WrongAnswerException(
            answer.rows().get(row) + " should be once, of " + count + " turbines");
      }
      load.require(answer, row, 2, count * table.headline().tolerance());
    }
    if (!loads.isEmpty()) {
      throw new WrongAnswerException("the nodes " + loads.keySet() + " are missing");
    }
  }

  private Bounds latest(Delivery delivery, int turbine) {
    var values = new Bounds(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
    for (long second = window.to() - 1; second >= window.from(); second--) {
      if (delivery.mayHold(turbine, second)) {
        values =
            values.including(
                table.headline().value(delivery.farm().position(table, turbine, second)));
        if (delivery.mustHold(turbine, second)) {
          break;
        }
      }
    }
    return values;
  }
}
