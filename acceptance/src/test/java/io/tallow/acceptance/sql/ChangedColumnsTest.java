package io.tallow.acceptance.sql;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A column that gets another name or type keeps its values, its default and its constraints. */
class ChangedColumnsTest extends InDatabase {
  private static final String TO_DOUBLE = "ALTER TABLE t ALTER n TYPE DOUBLE PRECISION";

  @Test
  void laterActionsFindARenamedColumn() throws SQLException {
    run("CREATE TABLE t (k INTEGER PRIMARY KEY, kw BIGINT DEFAULT 1)");
    run("ALTER TABLE t RENAME kw TO rated, ALTER rated SET DEFAULT 2050");
    run("INSERT INTO t (k) VALUES (1)");
    expect("SELECT rated FROM t", "[[2050]]");

    run("ALTER TABLE t RENAME k TO id, ALTER id TYPE BIGINT");
    run("INSERT INTO t (id) VALUES (5000000000)");
    expect("SELECT max(id) FROM t", "[[5000000000]]");
  }

  @Test
  void aUuidKeepsItsSpellingAsText() throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, u UUID)");
    cluster.http().store(database, "t u=\"A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11\" 1");
    run("ALTER TABLE t ALTER u TYPE TEXT");

    expect("SELECT u FROM t", "[[a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11]]");
  }

  @Test
  void aDateThatBecameTextStillDefaultsToTheDay() throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, v FLOAT8, day DATE DEFAULT current_date)");
    run("ALTER TABLE t ALTER day TYPE TEXT");
    cluster.http().store(database, "t v=1 1");
    run("INSERT INTO t (time) VALUES (now())");

    expect("SELECT count(*) FROM t WHERE day::date >= current_date - 1", "[[2]]");
    expect(
        "SELECT column_default FROM information_schema.columns WHERE column_name = 'day'",
        "[[CURRENT_DATE]]");
  }

  @Test
  void aWideningMayNotMakeUniqueValuesEqual() throws SQLException {
    makeNeighbours();
    refuse(TO_DOUBLE, "23505", "unique");

    run("DELETE FROM t WHERE k = 'b'");
    run(TO_DOUBLE);
    refuse("INSERT INTO t VALUES ('c', 9007199254740993)", "23505", "unique");
  }

  @Test
  void rowsDoNotReturnIfAWideningMayHaveMadeThemEqual() throws SQLException {
    makeNeighbours();
    run("TRUNCATE t");
    run(TO_DOUBLE);

    refuse("UNDROP TABLE t", "42P07", "constraint");
  }

  private void makeNeighbours() throws SQLException {
    run("CREATE TABLE t (k TEXT PRIMARY KEY, n BIGINT UNIQUE)");
    run("INSERT INTO t VALUES ('a', 9007199254740992), ('b', 9007199254740993)");
  }
}
