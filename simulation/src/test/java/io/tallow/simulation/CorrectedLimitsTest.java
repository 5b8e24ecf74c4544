package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A correction takes the rows that a SELECT with the same LIMIT shows. */
final class CorrectedLimitsTest extends SqlStage {
  private static final String NEWEST =
      "SELECT turbine, time, power FROM fleet ORDER BY time DESC, turbine DESC";

  private static final List<String> CHOICES =
      List.of(
          "SELECT DISTINCT ON (turbine) power FROM fleet ORDER BY turbine DESC, time DESC LIMIT 2",
          "SELECT DISTINCT ON (turbine) power FROM fleet ORDER BY turbine DESC, time DESC OFFSET 3",
          "WITH n AS (NEWEST) SELECT power FROM n LIMIT 2",
          "SELECT power FROM newest WHERE power <> 53 LIMIT 2",
          "SELECT power FROM (SELECT * FROM (NEWEST) a LIMIT 7) b OFFSET 5",
          "(NEWEST_POWER) LIMIT 2",
          "SELECT power FROM (NEWEST) n LEFT JOIN assets USING (turbine) LIMIT 2",
          "SELECT power FROM (NEWEST) n WHERE turbine IN (SELECT turbine FROM assets) LIMIT 2",
          "WITH n AS (NEWEST_POWER) SELECT power FROM n LEFT JOIN assets ON rated = power WHERE power < (SELECT max(power) FROM n) LIMIT 2",
          "SELECT power FROM (SELECT power, row_number() OVER (ORDER BY power DESC) AS n FROM fleet) w WHERE n > 0 LIMIT 2",
          "(NEWEST_POWER LIMIT 2) UNION ALL (SELECT power FROM fleet ORDER BY power DESC) LIMIT 6",
          "SELECT unnest(ARRAY[power, power - 1, power - 2]) FROM (NEWEST) n LIMIT 2");

  @Test
  void aLimitKeepsTheOrderOfItsRows() {
    run(
        "CREATE TABLE fleet (turbine TEXT, time TIMESTAMPTZ, power BIGINT, mark BIGINT, PRIMARY KEY (turbine, time))",
        "CREATE TABLE assets (turbine TEXT PRIMARY KEY, rated BIGINT)",
        "INSERT INTO assets VALUES ('t2', 1), ('t3', 2), ('t4', 3)",
        "CREATE VIEW newest AS " + NEWEST);
    for (String choice : CHOICES) {
      String chosen =
          choice
              .replace("NEWEST_POWER", NEWEST.replace("turbine, time, ", ""))
              .replace("NEWEST", NEWEST);
      run(
          "INSERT INTO fleet SELECT 't' || i, to_timestamp(j), 10 * i + j, 0 FROM generate_series(1, 5) i, generate_series(1, 3) j");
      var selected = rows("SELECT DISTINCT p FROM (%s) c (p) ORDER BY 1".formatted(chosen));
      assertThat(selected).as(chosen).isNotEmpty();

      run("UPDATE fleet SET mark = 1 FROM (%s) c (p) WHERE p = power".formatted(chosen));
      assertThat(rows("SELECT power FROM fleet WHERE mark = 1 ORDER BY 1"))
          .as(chosen)
          .isEqualTo(selected);
      run("DELETE FROM fleet WHERE power IN (%s)".formatted(chosen));
      assertThat(rows("SELECT count(*), max(mark) FROM fleet"))
          .as(chosen)
          .hasToString("[[%d, 0]]".formatted(15 - selected.size()));
    }
  }
}
