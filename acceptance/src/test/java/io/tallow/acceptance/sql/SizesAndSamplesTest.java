package io.tallow.acceptance.sql;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SizesAndSamplesTest extends InDatabase {
  @BeforeEach
  void fill() throws SQLException {
    run("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v DOUBLE PRECISION, PRIMARY KEY (k, time))");
    run(
        "INSERT INTO t SELECT to_timestamp(n), 'k' || n % 10, random() FROM generate_series(1, 1000) n");
  }

  @Test
  void sizesAreThoseOfTheStoredRows() throws SQLException {
    run("CREATE TABLE unused (k TEXT PRIMARY KEY, v BIGINT)");

    expect(
        "SELECT pg_total_relation_size('t') > 4000, pg_table_size('unused'), pg_database_size(current_database()) = pg_relation_size('t')",
        "[[true, 0, true]]");
    refuse("SELECT pg_table_size('missing')", "42P01", "missing");
  }

  @Test
  void storageNodesDrawANumberForEachRow() throws SQLException {
    run("INSERT INTO t VALUES (now(), 'a', random()), (now(), 'b', random())");

    expect("SELECT count(DISTINCT v), count(DISTINCT random()) FROM t", "[[1002, 1002]]");
    expect("SELECT count(*) BETWEEN 300 AND 700 FROM t WHERE random() < 0.5", "[[true]]");
    refuse("DELETE FROM t WHERE random() < 0.5", "0A000", "random()");
    refuse("UPDATE t SET v = random()", "0A000", "random()");
  }
}
