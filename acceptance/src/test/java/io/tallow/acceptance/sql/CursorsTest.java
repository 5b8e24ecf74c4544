package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class CursorsTest extends InDatabase {
  private static final String NUMBERS = " FOR SELECT n FROM generate_series(1, 3000000) n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; DECLARE c CURSOR FOR %s; TRUNCATE t",
        "BEGIN; DECLARE c CURSOR WITH HOLD FOR %s; TRUNCATE t; INSERT INTO t VALUES (now(), 'b', 0); COMMIT",
        "BEGIN; DECLARE c CURSOR WITH HOLD FOR %s; COMMIT; BEGIN; TRUNCATE t"
      })
  void aCursorKeepsTheRowsThatItsSessionTruncatesLater(String statements) throws SQLException {
    run("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time))");
    run("INSERT INTO t SELECT to_timestamp(n), 'a', n FROM generate_series(1, 600000) n");
    run(statements.formatted("SELECT * FROM t"));
    try (var move = connection.createStatement()) {
      assertThat(move.executeUpdate("MOVE ALL IN c")).isEqualTo(600_000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t WHERE n > 599000", "TRUNCATE t"})
  void aCursorKeepsTheRowsOfATableThatItsBlockHasMade(String change) throws SQLException {
    declareOverNewTable();
    run(change);
    try (var move = connection.createStatement()) {
      assertThat(move.executeUpdate("MOVE ALL IN c")).isEqualTo(600_000);
    }
    expect("SELECT count(*) FROM t WHERE n > 599000", "[[0]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (now(), 'a', 0)",
        "INSERT INTO t SELECT now(), 'a', n FROM generate_series(0, 0) n",
        "COPY t FROM STDIN"
      })
  void norDoesItSeeRowsThatAreAddedToThatTable(String change) throws Exception {
    declareOverNewTable();
    if (change.startsWith("COPY")) {
      var row = new StringReader("2026-01-01\ta\t0\n");
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn(change, row);
    } else {
      run(change);
    }
    try (var move = connection.createStatement()) {
      assertThat(move.executeUpdate("MOVE ALL IN c")).isEqualTo(600_000);
    }
    expect("SELECT count(*) FROM t", "[[600001]]");
  }

  private void declareOverNewTable() throws SQLException {
    run("BEGIN");
    run("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time))");
    run("INSERT INTO t SELECT to_timestamp(n), 'a', n FROM generate_series(1, 600000) n");
    run("DECLARE c CURSOR FOR SELECT * FROM t");
  }

  @Test
  void aCursorMovesForwardAcrossPages() throws SQLException {
    run("BEGIN; DECLARE c NO SCROLL CURSOR" + NUMBERS);
    expect("FETCH c", "[[1]]");
    expect("FETCH FORWARD 2 FROM c", "[[2], [3]]");
    try (var move = connection.createStatement()) {
      assertThat(move.executeUpdate("MOVE 2999995 IN c")).isEqualTo(2_999_995);
    }
    expect("FETCH ALL c", "[[2999999], [3000000]]");
    expect("FETCH NEXT FROM c", "[]");
    run("CLOSE c");
    refuse("FETCH c", "34000", "does not exist");
  }

  @Test
  void onlyACommittedCursorWithHoldOutlivesItsBlock() throws SQLException {
    refuse("DECLARE c CURSOR" + NUMBERS, "25P01", "transaction blocks");
    run(
        "BEGIN; DECLARE plain CURSOR"
            + NUMBERS
            + "; DECLARE held CURSOR WITH HOLD"
            + NUMBERS
            + "; COMMIT");
    run("BEGIN; DECLARE undone CURSOR WITH HOLD" + NUMBERS + "; ROLLBACK");
    refuse("FETCH plain", "34000", "does not exist");
    refuse("FETCH undone", "34000", "does not exist");
    refuse("FETCH PRIOR held", "0A000", "other than forward");
    expect("FETCH held", "[[1]]");
    run("CLOSE ALL");
    expect(
        "SELECT count(*) FROM system.queries WHERE database = current_database() AND statement LIKE 'DECLARE%'",
        "[[0]]");
    refuse("FETCH held", "34000", "does not exist");
  }

  @Test
  void aCommitThatRollsBackClosesItsCursorsWithHold() throws SQLException {
    run("BEGIN; DECLARE held CURSOR WITH HOLD" + NUMBERS + "; SAVEPOINT s");
    refuse("SELECT 1 / 0", "22012", "division by zero");
    run("COMMIT");
    refuse("FETCH held", "34000", "does not exist");
  }

  @Test
  void aReturnToASavepointClosesTheCursorsThatAreNewer() throws SQLException {
    run("BEGIN; SAVEPOINT gone; DECLARE older CURSOR" + NUMBERS + "; RELEASE gone");
    run("SAVEPOINT s; SAVEPOINT t; DECLARE newer CURSOR" + NUMBERS + "; ROLLBACK TO s");
    expect("FETCH older", "[[1]]");
    refuse("FETCH newer", "34000", "does not exist");
  }

  @Test
  void aTimeoutStopsAndClosesACursor() throws SQLException {
    run(
        "SET statement_timeout = '1s'; DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 1000000000000)");
    refuse("MOVE ALL IN c", "57014", "statement timeout");
    refuse("FETCH c", "34000", "does not exist");
  }
}
