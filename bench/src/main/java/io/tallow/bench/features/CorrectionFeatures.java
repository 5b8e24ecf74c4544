package io.tallow.bench.features;

import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.function.IntPredicate;

/** DELETE, UPDATE and upserts, on a copy of the readings. The table is checked after each. */
final class CorrectionFeatures {
  static final String TABLE = "corrected";
  private static final String ONE_INVERTER = "site = 'site0' AND inverter = 'i0'";

  private final Session session;
  private IntPredicate remaining = _ -> true;
  private double factor = 1;

  CorrectionFeatures(Session session) {
    this.session = session;
  }

  void run() throws IOException {
    String firstTime = "to_timestamp(" + session.readings.start() + ")";
    session.timeRepeatedly(
        "corrections: update one row",
        0,
        () ->
            session.execute(
                "UPDATE %s SET cycle = cycle + 1 WHERE %s AND time = %s"
                    .formatted(TABLE, ONE_INVERTER, firstTime)));
    session.timeRepeatedly(
        "corrections: upsert one row",
        0,
        () ->
            session.execute(
                "INSERT INTO %s AS old VALUES (%s, 'site0', 'i0') ON CONFLICT (site, inverter, time) DO UPDATE SET cycle = old.cycle + 1"
                    .formatted(TABLE, firstTime)));
    factor = 2;
    time("update all rows", session.readings.rows(), "UPDATE " + TABLE + " SET watts = watts * 2");
    delete("a series", ONE_INVERTER, row -> Readings.inverter(row) == 0);
    delete("rare values", "watts = 0", row -> Readings.watts(row) == 0);
    delete("common values", "watts < 2000", row -> Readings.watts(row) < 1000);
    long cut = session.readings.start() + Readings.SPAN_SECONDS / 2;
    delete(
        "half of the time",
        "time < to_timestamp(" + cut + ")",
        row -> session.readings.second(row) < cut);
    session.execute("DROP TABLE " + TABLE + " PURGE");
  }

  private void delete(String what, String condition, IntPredicate matches) throws IOException {
    long rows = session.readings.all().filter(remaining.and(matches)).count();
    remaining = remaining.and(matches.negate());
    time("delete " + what, rows, "DELETE FROM " + TABLE + " WHERE " + condition);
  }

  private void time(String what, long rows, String statement) throws IOException {
    session.timeOnce("corrections: " + what, rows, () -> session.execute(statement));
    Rows found = session.execute("SELECT count(*), sum(watts) FROM " + TABLE);
    var expected =
        session.readings.all().filter(remaining).mapToDouble(Readings::watts).summaryStatistics();
    if (found.integer(0, 0) != expected.getCount()
        || found.real(0, 1) != factor * expected.getSum()) {
      throw new WrongAnswerException(statement + " left " + found.rows());
    }
  }
}
