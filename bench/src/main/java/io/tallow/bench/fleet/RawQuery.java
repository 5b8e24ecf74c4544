package io.tallow.bench.fleet;

import static java.util.stream.Collectors.joining;

import io.tallow.bench.data.Field;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.List;

/** Every row of one turbine, in order of time. */
record RawQuery(Table table, List<Field> fields, Farm farm, int turbine, Window window)
    implements Query {
  @Override
  public String sql() {
    return "SELECT time, %s FROM %s WHERE farm = '%s' AND turbine = '%s' AND %s ORDER BY time"
        .formatted(
            fields.stream().map(Field::name).collect(joining(", ")),
            table.name(),
            farm.name(),
            Farm.TURBINE_NAMES.get(turbine),
            window.condition());
  }

  @Override
  public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
    Delivery delivery = farms.getFirst();
    long next = window.from();
    for (int row = 0; row < answer.size(); row++) {
      var rest = new Window(next, window.to());
      long second = Query.secondOf(answer.text(row, 0), table, rest, delivery, turbine);
      Query.requireNoRow(table, new Window(next, second), delivery, turbine);
      long position = farm.position(table, turbine, second);
      for (int column = 0; column < fields.size(); column++) {
        requireValue(answer, row, column + 1, fields.get(column).value(position));
      }
      next = second + 1;
    }
    Query.requireNoRow(table, new Window(next, window.to()), delivery, turbine);
  }

  static void requireValue(Rows answer, int row, int column, double expected)
      throws WrongAnswerException {
    if (!(answer.cell(row, column) instanceof Number actual) || actual.doubleValue() != expected) {
      throw new WrongAnswerException(
          "column " + column + " should be " + expected + " in " + answer.rows().get(row));
    }
  }
}
