package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A series that has long been silent must not make a short range read the others' history. */
class SilentSeriesTest extends InDatabase {
  @Test
  void aJoinReadsOnlyThePartnersOfItsSamples() throws SQLException {
    for (String table : new String[] {"fleet", "factors"}) {
      run(
          "CREATE TABLE %s (time TIMESTAMPTZ, turbine TEXT, x FLOAT8, PRIMARY KEY (turbine, time))"
              .formatted(table));
      run(
          "INSERT INTO %s SELECT t, 't1', 2 FROM generate_series(TIMESTAMPTZ '2026-01-02 00:00Z', '2026-01-08 11:00Z', '3 s') t UNION ALL SELECT '2026-01-01 00:00Z', 'retired', 3"
              .formatted(table));
    }
    String query =
        """
        SELECT round(integral(f.x * w.x, f.time, INTERVAL '1 hour', 'locf'))::int
        FROM fleet f LEFT JOIN factors w ON w.turbine = f.turbine AND w.time = f.time
          AND w.time >= '2026-01-08 10:00Z' AND w.time < '2026-01-08 11:00Z'
        WHERE f.time >= '2026-01-08 10:00Z' AND f.time < '2026-01-08 11:00Z'
        """;
    expect(query, "[[13]]");
    String plan = Jdbc.query(connection, "EXPLAIN ANALYZE " + query).toString();
    var read =
        Pattern.compile("Rows read: (\\d+)").matcher(plan).results().findFirst().orElseThrow();
    // The planner reads 100,001 rows to learn that a side is large. The history has 186,001.
    assertThat(Long.parseLong(read.group(1))).as(plan).isLessThan(150_000);
  }
}
