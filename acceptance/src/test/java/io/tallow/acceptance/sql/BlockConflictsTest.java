package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit fails if a row is no longer as one of the transaction's statements took it to be. */
class BlockConflictsTest extends InDatabase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "a BIGINT NOT NULL | (k, b) VALUES ('old', 2) | DELETE FROM t WHERE k = 'old'",
        "a BIGINT, id UUID DEFAULT gen_random_uuid() | (k, b) VALUES ('new', 2) | INSERT INTO t (k, a) VALUES ('new', 3)",
        "a BIGINT | (k, a, b) VALUES ('new', NULL, 2) | INSERT INTO t (k, a) VALUES ('new', 3)",
        "a BIGINT, c BIGINT | (k, b, c) VALUES ('old', 2, NULL) | INSERT INTO t (k, c) VALUES ('old', 3)"
      })
  void anInsertReliesOnTheRowThatItFound(String columns, String own, String others)
      throws Exception {
    run("CREATE TABLE t (k TEXT PRIMARY KEY, b BIGINT, " + columns + ")");
    run("INSERT INTO t (k, a) VALUES ('old', 1)");
    run("BEGIN; INSERT INTO t " + own);
    cluster.http().execute(database, others);
    refuse("COMMIT", "40001", "serialize");
    expect("SELECT count(b) FROM t", "[[0]]");
  }

  @Test
  void aChangedRowStaysWholeWhenAnotherClientDeletesIt() throws Exception {
    run("CREATE TABLE t (k TEXT PRIMARY KEY, a BIGINT NOT NULL, b BIGINT)");
    run("INSERT INTO t VALUES ('old', 1, 1)");
    run("BEGIN; UPDATE t SET b = 2");
    cluster.http().execute(database, "DELETE FROM t WHERE k = 'old'");
    expect("SELECT a, b FROM t", "[[1, 2]]");
    refuse("COMMIT", "40001", "serialize");
  }

  @Test
  void manyRowsThatRelyOnBeingNewCommit() throws Exception {
    run(
        "CREATE TABLE t (k INTEGER PRIMARY KEY, a BIGINT NOT NULL, b BIGINT, at TIMESTAMPTZ DEFAULT now())");
    run("BEGIN; INSERT INTO t (k, a, b) SELECT g, 1, NULL FROM generate_series(1, 100000) g");
    run("INSERT INTO t (k, b) VALUES (7, 2); COMMIT");
    expect("SELECT count(at), count(a), count(b) FROM t", "[[100000, 100000, 1]]");
  }

  @Test
  void aTruncateBeforeBeginRemovesNoLaterRow() throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    try (var simple = cluster.connect(database + "?preferQueryMode=simple")) {
      connection.close();
      connection = simple;
      run("TRUNCATE t; BEGIN");
      cluster.http().store(database, "t n=1i");
      refuse("COMMIT", "40001", "may have written");
      expect("SELECT n FROM t", "[[1]]");
    }
  }

  @Test
  void aLineCannotReachAStagedTable() throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    run("BEGIN; TRUNCATE t; INSERT INTO t VALUES ('2026-01-01', 1)");
    String staged =
        cluster
            .http()
            .execute(
                database,
                "SELECT table_name FROM system.regions WHERE database = '%s' AND table_name <> 't'"
                    .formatted(database))
            .text(0, 0);

    assertThatThrownBy(() -> cluster.http().store(database, staged + " n=2i"))
        .hasMessageContaining("reserved");
    run("COMMIT");
    expect("SELECT n FROM t", "[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO farms (mw) VALUES (2) | BEGIN; UPDATE farms SET mw = 5 WHERE id = 1; COMMIT | sum(mw) = 7 FROM farms",
        "INSERT INTO farms (mw) VALUES (2) | BEGIN; SELECT * FROM farms FOR SHARE; COMMIT | sum(mw) = 3 FROM farms",
        "UPDATE farms SET mw = 6 | ALTER DATABASE %s SET (max_series = 100000) | sum(mw) = 6 FROM farms",
        "DELETE FROM farms; SAVEPOINT s; ALTER TABLE t ADD x INT; ROLLBACK TO s | ALTER TABLE t RENAME n TO m | count(*) = 0 FROM farms",
        "ALTER TABLE t ADD y INT DEFAULT 7; CREATE VIEW v AS SELECT y FROM t | ALTER TABLE t ADD z TEXT | y = 7 FROM v"
      })
  void whatABlockDoesNotRelyOnIsNoConflict(String own, String beside, String check)
      throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT); INSERT INTO t VALUES (now(), 1)");
    run("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT UNIQUE, mw INT)");
    run("INSERT INTO farms (mw) VALUES (1)");
    run("BEGIN; " + own);
    try (var other = cluster.connect(database);
        var statement = other.createStatement()) {
      statement.execute(beside.replace("%s", database));
    }
    run("COMMIT");
    expect("SELECT " + check, "[[true]]");
  }
}
