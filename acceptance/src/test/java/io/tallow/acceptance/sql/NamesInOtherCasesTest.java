package io.tallow.acceptance.sql;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name that matches only by ignoring case never hides one that matches exactly. */
class NamesInOtherCasesTest extends InDatabase {
  @BeforeEach
  void fill() throws SQLException {
    run(
        """
        SET TIME ZONE 'UTC';
        CREATE TABLE turbines (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time));
        INSERT INTO turbines VALUES ('2026-01-31 23:50Z', 't01', 900), ('2026-02-01 00:10Z', 't01', 10), ('2026-01-31 23:50Z', 't02', 80);
        CREATE TABLE meters (time TIMESTAMPTZ, "Farm" TEXT, kwh FLOAT8, PRIMARY KEY ("Farm", time));
        INSERT INTO meters VALUES ('2026-01-01', 'Marge', 1), ('2026-01-01', 'MARGE', 2);
        CREATE TABLE alarms (time TIMESTAMPTZ, "Turbine" TEXT, PRIMARY KEY ("Turbine", time));
        INSERT INTO alarms VALUES ('2026-01-01', 't02')
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT to_char(time, 'DD.MM') AS "Time" FROM turbines ORDER BY time DESC LIMIT 1 | [[01.02]]
          SELECT to_char(time, 'DD.MM') AS "Time", count(*) FROM turbines GROUP BY time ORDER BY time | [[31.01, 2], [01.02, 1]]
          SELECT DISTINCT -power AS "Power", power AS p FROM turbines ORDER BY power LIMIT 1 | [[-10.0, 10.0]]
          SELECT DISTINCT ON (turbine) to_char(time, 'HH24:MI') AS "Time" FROM turbines ORDER BY turbine, time DESC | [[00:10], [23:50]]
          SELECT DISTINCT ON (turbine) left(turbine, 1) AS "Turbine" FROM turbines | [[t], [t]]
          SELECT 100 - power AS "Power" FROM turbines WHERE power < 500 ORDER BY power DESC LIMIT 1 | [[20.0]]
          SELECT lower("Farm") AS farm, sum(kwh) FROM meters GROUP BY farm | [[marge, 3.0]]
          SELECT count(*) FROM turbines "T" WHERE EXISTS (SELECT 1 FROM turbines t WHERE t.power > "T".power) | [[2]]
          SELECT count(*) FROM turbines t WHERE EXISTS (SELECT 1 FROM turbines "T" WHERE "T".power > t.power) | [[2]]
          """)
  void theExactNameWinsAsInPostgres(String sql, String rows) throws SQLException {
    expect(sql, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT to_char(time, 'MM') AS "Time", count(*) FROM turbines GROUP BY 1 ORDER BY time DESC | [[02, 1], [01, 2]]
          SELECT max(power) AS "Power" FROM turbines GROUP BY turbine ORDER BY power | [[80.0], [900.0]]
          SELECT DISTINCT -power AS "Power" FROM turbines ORDER BY power LIMIT 1 | [[-900.0]]
          SELECT -a.power AS "Power" FROM turbines a, turbines b ORDER BY power LIMIT 1 | [[-900.0]]
          SELECT lower(farm) AS farm, sum(kwh) FROM meters GROUP BY farm ORDER BY 2 | [[marge, 3.0]]
          SELECT lower(farm) AS farm, grouping(farm) FROM meters GROUP BY ROLLUP (farm) ORDER BY 2 | [[marge, 0], [null, 1]]
          SELECT turbine FROM turbines WHERE turbine IN (SELECT a.turbine FROM alarms a) | [[t02]]
          SELECT "Meters".kwh FROM Meters WHERE farm = 'Marge' | [[1.0]]
          """)
  void whatPostgresRefusesStillIgnoresCase(String sql, String rows) throws SQLException {
    expect(sql, rows);
  }

  /** PostgreSQL would take the outer column, and give every row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM turbines WHERE turbine IN (SELECT turbine FROM alarms)",
        "SELECT turbine AS \"Turbine\" FROM turbines WHERE turbine IN (SELECT Turbine FROM alarms)",
        "SELECT 1 FROM turbines WHERE turbine IN (SELECT turbine FROM alarms ORDER BY \"Turbine\")",
        "SELECT 1 FROM turbines WHERE EXISTS (SELECT 1 FROM alarms WHERE \"Turbine\" = turbine)"
      })
  void aNameThatCouldMeanEitherQuerysColumnIsRefused(String sql) {
    refuse(sql, "42702", "qualify");
  }

  @Test
  void aSubqueryDoesNotChangeWhatGroupByMeans() throws SQLException {
    expect(
        "SELECT lower(\"Farm\") AS farm, (SELECT count(farm) FROM meters) FROM meters GROUP BY farm",
        "[[marge, 2]]");
  }
}
