package io.tallow.acceptance.sql;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a table with a time column, one without, and a view. */
abstract class WithSampleTables extends InDatabase {
  static final String STATEMENTS =
      """
      CREATE TABLE readings (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, status BIGINT, PRIMARY KEY (farm, turbine, time));
      CREATE TABLE assets (turbine TEXT PRIMARY KEY, rated FLOAT8);
      CREATE VIEW busy AS SELECT turbine, power FROM readings WHERE power > 0;
      INSERT INTO readings VALUES ('2026-01-01Z', 'a', 'a1', 817.6, 1);
      INSERT INTO assets VALUES ('a1', 2050);
      """;

  @BeforeEach
  void fill() throws SQLException {
    run(STATEMENTS);
  }
}
