package io.tallow.bench.fleet;

import io.tallow.bench.data.Field;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.List;
import java.util.stream.Collectors;

/** The newest values of each turbine of one farm. */
record LatestQuery(Table table, List<Field> fields, Farm farm, Window window) implements Query {
  @Override
  public String sql() {
    return "SELECT turbine, max(time), %s FROM %s WHERE farm = '%s' AND %s GROUP BY 1"
        .formatted(
            fields.stream()
                .map(field -> "last(" + field.name() + ", time)")
                .collect(Collectors.joining(", ")),
            table.name(),
            farm.name(),
            window.condition());
  }

  @Override
  public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
    Delivery delivery = farms.getFirst();
    var seen = new boolean[Farm.MOST_TURBINES];
    for (int row = 0; row < answer.size(); row++) {
      int turbine = Query.turbineOf(answer.text(row, 0));
      if (seen[turbine]) {
        throw new WrongAnswerException("turbine " + turbine + " comes twice");
      }
      seen[turbine] = true;
      long second = Query.secondOf(answer.text(row, 1), table, window, delivery, turbine);
      long position = farm.position(table, turbine, second);
      for (int column = 0; column < fields.size(); column++) {
        RawQuery.requireValue(answer, row, column + 2, fields.get(column).value(position));
      }
      Query.requireNoRow(table, new Window(second + 1, window.to()), delivery, turbine);
    }
    for (int turbine = 0; turbine < farm.turbinesIn(table); turbine++) {
      if (!seen[turbine]) {
        Query.requireNoRow(table, window, delivery, turbine);
      }
    }
  }
}
