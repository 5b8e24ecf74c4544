package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A materialized view equals its query, or the change that would break it is refused. */
final class ViewEqualsQueryTest extends SqlStage {
  @ParameterizedTest
  @CsvSource({"Asia/Seoul, 1960, day", "Africa/Monrovia, 1969, hour", "Europe/Paris, 1900, month"})
  void inAZoneWhoseOffsetWasOnceOdd(String zone, int year, String unit) {
    String query =
        "SELECT date_trunc('%s', time AT TIME ZONE '%s') AS p, count(*) AS n FROM t GROUP BY 1"
            .formatted(unit, zone);
    String start = "TIMESTAMP '%d-02-01'".formatted(year);
    String later = " WHERE p >= " + start + " ORDER BY 1";
    run(
        "ALTER DATABASE south SET (undrop_window = 'none')",
        tableWithTtl("none"),
        "INSERT INTO t SELECT (%s + g * INTERVAL '5 minutes') AT TIME ZONE '%s', 'a', g FROM generate_series(-300, 300) g"
            .formatted(start, zone));
    List<List<Object>> all = rows(query + " ORDER BY 1");
    List<List<Object>> some = rows("SELECT * FROM (" + query + ") q" + later);
    run("CREATE MATERIALIZED VIEW v AS " + query);
    for (int round = 0; round < 2; round++) {
      assertThat(rows("SELECT * FROM v ORDER BY 1")).isEqualTo(all);
      assertThat(rows("SELECT * FROM v" + later)).isEqualTo(some);
      assertThat(rows(query + " ORDER BY 1")).isEqualTo(all);
      awaitUpkeep();
    }

    run("ALTER TABLE t SET (ttl = '1 day')");
    awaitUpkeep();
    run("DELETE FROM t WHERE time < %s AT TIME ZONE '%s'".formatted(start, zone));
    assertThat(rows("SELECT * FROM v ORDER BY 1")).isEqualTo(some);
  }

  @ParameterizedTest
  @CsvSource({"SET DEFAULT 192", "TYPE BIGINT"})
  void itIsNotMadeOfAColumnThatHasChangedSinceItWasBound(String change) {
    run("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n INTEGER, PRIMARY KEY (k, time))");
    stage.hold("commit", true);
    var altered = client.sql(DATABASE, "ALTER TABLE t ALTER n " + change);
    stage.world.runFor(Duration.ofMillis(200));
    var made = client.sql(DATABASE, viewWithTtl("none"));
    stage.world.runFor(Duration.ofMillis(200));
    stage.hold("commit", false);

    assertThat(stage.await(altered).error()).isEmpty();
    assertThat(stage.await(made).error()).contains("changed while the view was being made");
  }

  @Test
  void aNumericThatItReadsIsNotWidened() {
    run(
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n NUMERIC(5,2), m NUMERIC(5,2), PRIMARY KEY (k, time))",
        viewWithTtl("none"),
        "ALTER TABLE t ALTER m TYPE NUMERIC(10,2)");
    assertThat(errorOf("ALTER TABLE t ALTER n TYPE NUMERIC(10,2)"))
        .contains("materialized view \"v\" depends on");
  }
}
