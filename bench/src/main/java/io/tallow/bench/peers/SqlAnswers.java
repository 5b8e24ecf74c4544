package io.tallow.bench.peers;

import io.tallow.bench.load.Times;
import tools.jackson.databind.JsonNode;

/** What the SQL databases share: conditions, and the reading of their rows. */
final class SqlAnswers {
  static final String RAW_COLUMNS = "f00, f01, f02, f03, f04";

  private SqlAnswers() {}

  static String hour(DataSet data) {
    return "time >= "
        + Times.literal(data.origin)
        + " AND time < "
        + Times.literal(data.origin + 3600);
  }

  static String turbine(Question.Raw raw) {
    return "farm = '%s' AND turbine = '%s'"
        .formatted(raw.farmName(), DataSet.turbine(raw.turbine()));
  }

  static String raw(Question.Raw raw, DataSet data) {
    return "SELECT time, %s FROM m00 WHERE %s AND %s ORDER BY time"
        .formatted(RAW_COLUMNS, turbine(raw), hour(data));
  }

  /** A query without its grouping. */
  static String totals(String leadingColumns, Question.Totals totals, DataSet data) {
    String select =
        "SELECT %ssum(%s) FROM %s"
            .formatted(
                leadingColumns, '"' + totals.column(data) + '"', data.storedIn(totals.table()));
    return data.layout == Layout.NARROW
        ? select + " WHERE sensor = '" + data.sensor(totals.table(), totals.table()) + "'"
        : select;
  }

  /** Rows are (time, fields) for a raw question, and otherwise (series, [time,] value). */
  static Points read(Question question, JsonNode rows, DataSet data) {
    var points = new Points();
    for (JsonNode row : rows) {
      if (question instanceof Question.Raw) {
        readRaw(row, data, points);
      } else {
        long second = row.size() == 2 ? Points.TIMELESS : second(row.get(1));
        points.add(row.get(0).asString(), second, row.get(row.size() - 1).asDouble());
      }
    }
    return points;
  }

  static void readRaw(JsonNode row, DataSet data, Points points) {
    for (int field = 0; field < Question.RAW_FIELDS; field++) {
      points.add(data.fields.get(field).name(), second(row.get(0)), row.get(field + 1).asDouble());
    }
  }

  static long second(JsonNode time) {
    return time.isNumber() ? time.asLong() : Times.millis(time.asString()) / 1000;
  }
}
