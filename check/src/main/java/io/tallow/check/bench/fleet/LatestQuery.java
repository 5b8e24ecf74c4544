package io.tallow.check.bench.fleet;

import io.tallow.check.bench.data.Field;
import io.tallow.check.bench.load.WrongAnswerException;
import io.tallow.check.client.Rows;
import java.util.List;

/** The newest value of each turbine of one farm. */
record LatestQuery(Table table, Field field, Farm farm, Window window) implements Query {
  @Override
  public String sql() {
    return "SELECT turbine, max(time), last(%s, time) FROM %s WHERE farm = '%s' AND %s GROUP BY 1"
        .formatted(field.name(), table.name(), farm.name(), window.condition());
  }

  @Override
  public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
    Delivery delivery = farms.getFirst();
    var seen = new boolean[Farm.TURBINES];
    for (int row = 0; row < answer.size(); row++) {
      int turbine = Query.turbineOf(answer.text(row, 0));
      if (seen[turbine]) {
        throw new WrongAnswerException("turbine " + turbine + " comes twice");
      }
      seen[turbine] = true;
      long second = Query.secondOf(answer.text(row, 1), table, window, delivery, turbine);
      RawQuery.requireValue(answer, row, 2, field.value(farm.position(table, turbine, second)));
      Query.requireNoRow(table, new Window(second + 1, window.to()), delivery, turbine);
    }
    for (int turbine = 0; turbine < seen.length; turbine++) {
      if (!seen[turbine]) {
        Query.requireNoRow(table, window, delivery, turbine);
      }
    }
  }
}
