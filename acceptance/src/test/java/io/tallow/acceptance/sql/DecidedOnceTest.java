package io.tallow.acceptance.sql;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit does what its client was told, or fails, whatever others have done meanwhile. */
class DecidedOnceTest extends InDatabase {
  @BeforeEach
  void createTable() throws IOException {
    collect("power=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x=1.5", "x=\"text\""})
  void aColumnThatBothAddIsAConflict(String field) throws Exception {
    run("BEGIN; ALTER TABLE t ADD COLUMN IF NOT EXISTS x BIGINT");
    run("INSERT INTO t (time, turbine, x) VALUES (to_timestamp(2), 't2', 42)");
    collect(field);

    refuse("COMMIT", "40001", "already exists");
    expect("SELECT turbine FROM t", "[[t1]]");
  }

  @Test
  void aDropThatFoundNothingSparesALaterColumn() throws Exception {
    run("BEGIN; ALTER TABLE t DROP COLUMN IF EXISTS wind, DROP COLUMN IF EXISTS power");
    collect("wind=7.5");
    run("COMMIT");

    expect("SELECT wind FROM t", "[[7.5]]");
    refuse("SELECT power FROM t", "42703", "power");
  }

  /** Two new columns give the first default's hidden column the id that the second one's had. */
  @ParameterizedTest
  @ValueSource(strings = {"p=1", "p=1,q=2", "p=1,q=2,r=3"})
  void defaultsKeepTheirColumnsWhenACollectorAddsOthers(String fields) throws Exception {
    run("BEGIN; ALTER TABLE t ADD a BIGINT DEFAULT 5, ADD b FLOAT8 DEFAULT 6.5");
    run("ALTER TABLE t ALTER a SET DEFAULT 7, ALTER b SET DEFAULT 8.5");
    run("INSERT INTO t (time, turbine) VALUES (to_timestamp(2), 't2')");
    collect(fields);
    run("INSERT INTO t (time, turbine) VALUES (to_timestamp(3), 't3')");
    collect("s=1");
    run("COMMIT");

    expect("SELECT a, b FROM t ORDER BY turbine", "[[5, 6.5], [7, 8.5], [7, 8.5]]");
  }

  @Test
  void aBlockDoesNotReachALaterDatabaseOfItsName() throws Exception {
    run("BEGIN; CREATE TABLE made (k TEXT PRIMARY KEY)");
    cluster.http().execute(null, "DROP DATABASE " + database);
    cluster.http().execute(null, "CREATE DATABASE " + database);

    refuse("COMMIT", "40001", "database was dropped");
    expect("SHOW TABLES", "[]");
  }

  private void collect(String fields) throws IOException {
    cluster.http().store(database, "t,turbine=t1 " + fields + " 1000000000");
  }
}
