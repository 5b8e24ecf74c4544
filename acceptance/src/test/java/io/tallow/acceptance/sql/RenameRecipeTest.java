package io.tallow.acceptance.sql;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import org.junit.jupiter.api.Test;

/** Renames a turbine as the page on corrections says, with a date that is within the TTL today. */
class RenameRecipeTest extends InDatabase {
  @Test
  void itKeepsEveryRowAndBucketBesideACollectorWhileRowsExpire() throws Exception {
    run(Manual.statementsOf(Manual.examples("corrections.md", "sql").getFirst()).getFirst());
    run(
        "INSERT INTO fleet SELECT now() - g * INTERVAL '1 hour', 't01', g, 7 FROM generate_series(1, 2400) g");
    // For ten minutes, one of these expires every 20 ms.
    run(
        "INSERT INTO fleet SELECT now() - INTERVAL '30 days' + g * INTERVAL '20 milliseconds', 't01', g, 7 FROM generate_series(1, 30000) g");
    run(
        "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', time) AS time, turbine, sum(power) AS power FROM fleet GROUP BY 1, 2");
    run("ALTER DATABASE " + database + " SET (undrop_window = 'none')");
    run("ALTER TABLE fleet SET (ttl = '30 days')");
    cluster.compact(database);
    String totals =
        "SELECT time, sum(power) FROM hourly WHERE turbine LIKE 't%' GROUP BY 1 ORDER BY 1";
    var before = Jdbc.query(connection, totals);
    assertThat(before).hasSize(2400);
    String date = "'" + LocalDate.now(UTC).minusDays(20) + "'";
    String rowsOf = "SELECT time, power, wind FROM fleet WHERE time >= " + date + " AND turbine = ";
    var moved = Jdbc.query(connection, rowsOf + "'t01' ORDER BY 1");

    try (var collector = new Collector(cluster.http(), database, "fleet")) {
      for (String statement :
          Manual.statementsOf(Manual.recipes("corrections.md", "Renaming a series").getFirst())) {
        collector.awaitWrite();
        run(statement.replace("'2027-01-01'", date));
      }
      collector.awaitWrite();
      String collected = "[[" + collector.finish() + "]]";
      expect("SELECT count(*) FROM fleet WHERE turbine LIKE 'live%'", collected);
      expect("SELECT sum(power)::bigint FROM hourly WHERE turbine LIKE 'live%'", collected);
    }
    expect(rowsOf + "'t09' ORDER BY 1", moved.toString());
    expect(rowsOf + "'t01'", "[]");
    expect(totals, before.toString());
    expect(
        "SELECT DISTINCT turbine, time >= "
            + date
            + " FROM hourly WHERE turbine LIKE 't%' ORDER BY 1",
        "[[t01, false], [t09, true]]");
  }
}
