package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class PostgresFdwTest extends WithSampleTables {
  @Test
  void postgresImportsReadsJoinsAndInserts() throws IOException, SQLException {
    String[] address = cluster.postgresAddress().split(":", -1);
    try (var postgres = new ReferencePostgres();
        Connection local = postgres.connect()) {
      Jdbc.execute(
          local,
          """
          CREATE EXTENSION postgres_fdw;
          CREATE SERVER tallow FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '%s', port '%s', dbname '%s', batch_size '100',
            options '-c allow_weaker_isolation=on');
          CREATE USER MAPPING FOR CURRENT_USER SERVER tallow;
          IMPORT FOREIGN SCHEMA public FROM SERVER tallow INTO public
          """
              .formatted(address[0], address[1], database));
      Jdbc.execute(
          local,
          "INSERT INTO readings SELECT to_timestamp(n), 'b', 'b' || n % 2, n FROM generate_series(1, 1000) n");

      assertThat(
              Jdbc.query(
                  local,
                  "SELECT time, power / rated > 0.3 FROM readings JOIN assets USING (turbine) WHERE time > '2025-01-01'"))
          .hasToString("[[2026-01-01T00:00:00Z, true]]");
      assertThat(
              Jdbc.query(
                  local,
                  "SELECT turbine, sum(power) FROM busy WHERE turbine LIKE 'b%' GROUP BY 1 ORDER BY 1"))
          .hasToString("[[b0, 250500.0], [b1, 250000.0]]");
      // The condition stays local, so all rows are fetched, and again for each outer row.
      assertThat(
              Jdbc.query(
                  local,
                  "SELECT (SELECT count(*) FROM readings WHERE power > n + random() * 0) FROM generate_series(900, 901) n"))
          .hasToString("[[100], [99]]");
    }
    expect("SELECT count(*) FROM readings", "[[1001]]");
  }

  @Test
  void aWeakerLevelIsGivenOnlyToASessionThatAllowsIt() throws SQLException {
    run("SET application_name = 'postgres_fdw'");
    refuse("BEGIN ISOLATION LEVEL REPEATABLE READ", "0A000", "allow_weaker_isolation");
    run("SET allow_weaker_isolation = on");
    run("BEGIN ISOLATION LEVEL SERIALIZABLE");
    expect("SHOW transaction_isolation", "[[read committed]]");
  }
}
