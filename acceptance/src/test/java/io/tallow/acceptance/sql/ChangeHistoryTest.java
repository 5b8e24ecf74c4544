package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** What {@code system.changes} shows. */
class ChangeHistoryTest extends InDatabase {
  @Test
  void namesTheTokenOfACollectorThatAddsColumns() throws Exception {
    cluster.http().store(database, "m,farm=a power=1");
    expect(
        "SELECT token, statement FROM system.changes WHERE target = current_database() || '.m'",
        "[[root, a write with the new columns farm, power]]");
  }

  @Test
  void showsEachStatementThatChangedTablesOrRemovedValues() throws Exception {
    run("CREATE TABLE a (k TEXT PRIMARY KEY, n BIGINT)");
    run("BEGIN; INSERT INTO a VALUES ('x'), ('y'); COMMIT");
    run("BEGIN; DROP TABLE a; ROLLBACK");
    run(
        "BEGIN; ALTER TABLE a RENAME TO b; SAVEPOINT s; TRUNCATE b; ROLLBACK TO s; DELETE FROM b WHERE k = 'x'; COMMIT");
    cluster.http().execute(database, "UPDATE b SET n = 1");
    assertThatThrownBy(() -> cluster.http().execute(database, "DROP TABLE missing"))
        .hasMessageContaining("does not exist");

    expect(
        "SELECT token, statement, type, state FROM system.changes WHERE database = current_database()",
        "[[root, CREATE DATABASE "
            + database
            + ", create_database, succeeded],"
            + " [root, CREATE TABLE a (k TEXT PRIMARY KEY, n BIGINT), create_table, succeeded],"
            + " [root, ALTER TABLE a RENAME TO b, block, succeeded], [root, DELETE FROM b WHERE k = 'x', block, succeeded],"
            + " [root, UPDATE b SET n = 1, correct_rows, succeeded], [root, DROP TABLE missing, drop_table, failed]]");
  }
}
