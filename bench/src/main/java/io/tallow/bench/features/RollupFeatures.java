package io.tallow.bench.features;

import io.tallow.bench.load.Request;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.stream.IntStream;

/**
 * A materialized view of a copy of the readings, before and after it is filled. Each answer is
 * checked.
 */
final class RollupFeatures {
  static final String TABLE = "rolled";

  private final Session session;
  private final double total;

  RollupFeatures(Session session) {
    this.session = session;
    total = session.readings.all().mapToDouble(Readings::watts).sum();
  }

  void run() throws IOException {
    String ofView =
        "SELECT sum(total), date_trunc('day', time), avg(mean), max(peak) FROM hours GROUP BY 2";
    String ofTable =
        "SELECT sum(watts), date_trunc('day', time), avg(watts), max(watts) FROM "
            + TABLE
            + " GROUP BY 2";
    compact();
    time("days from the table, without a view", ofTable);
    session.timeOnce(
        "rollups: create",
        0,
        () ->
            session.execute(
                "CREATE MATERIALIZED VIEW hours AS SELECT date_trunc('hour', time) AS time, site, inverter, sum(watts) AS total, avg(watts) AS mean, max(watts) AS peak FROM "
                    + TABLE
                    + " GROUP BY 1, 2, 3"));
    session.timeOnce(
        "rollups: days from the view, at once", session.readings.rows(), () -> check(ofView));
    session.timeOnce(
        "rollups: finish filling, and compact the table", session.readings.rows(), this::compact);
    time("days from the view", ofView);
    time("days from the table", ofTable);
    time("all of the view", "SELECT total, * FROM hours");
    session.execute(
        "INSERT INTO %1$s SELECT * FROM %1$s WHERE cycle = %2$d"
            .formatted(TABLE, session.readings.rows() / 2));
    time("days from the view, after a late row", ofView);
    session.execute("DROP TABLE " + TABLE + " CASCADE PURGE");
  }

  private void compact() throws IOException {
    session
        .http
        .send(Request.post("/admin/compact?db=" + Session.DATABASE + "&table=" + TABLE, ""))
        .orThrow();
  }

  private void time(String what, String query) throws IOException {
    session.timeRepeatedly("rollups: " + what, session.readings.rows(), () -> check(query));
  }

  private void check(String query) throws IOException {
    Rows found = session.execute(query);
    double sum = IntStream.range(0, found.size()).mapToDouble(row -> found.real(row, 0)).sum();
    if (sum != total) {
      throw new WrongAnswerException(query + " adds up to " + sum + ", not " + total);
    }
  }
}
