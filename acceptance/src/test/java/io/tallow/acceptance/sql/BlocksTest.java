package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Pause;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a transaction's own connection and the others see of its changes. */
class BlocksTest extends InDatabase {
  private static final String TABLES =
      "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1";

  private Connection other;

  @BeforeEach
  void createTables() throws Exception {
    run("CREATE TABLE t (time TIMESTAMP, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time))");
    run("INSERT INTO t VALUES (to_timestamp(1), 't1', 5)");
    run("CREATE TABLE assets (turbine TEXT PRIMARY KEY, rated FLOAT8, node TEXT)");
    run("INSERT INTO assets VALUES ('t1', 2050, 'n1')");
    other = cluster.connect(database);
  }

  @AfterEach
  void disconnectOther() throws SQLException {
    other.close();
  }

  @Test
  void onlyItsOwnConnectionSeesABlockBeforeItCommits() throws SQLException {
    run(
        "BEGIN; ALTER TABLE t RENAME power TO kw; ALTER TABLE t ADD mw FLOAT8; ALTER TABLE t RENAME TO fleet");
    run("INSERT INTO fleet (time, turbine, mw) SELECT time, turbine, kw / 1000 FROM fleet");
    run("INSERT INTO assets (turbine, rated) VALUES ('t1', 2100), ('t2', 3000)");
    run(
        "CREATE TABLE t (k TEXT PRIMARY KEY); CREATE VIEW v AS SELECT kw, mw, rated, node FROM fleet JOIN assets USING (turbine)");

    expect("SELECT * FROM v", "[[5.0, 0.005, 2100.0, n1]]");
    expect("SELECT count(*), max(k) FROM t", "[[0, null]]");
    expect(TABLES, "[[assets], [fleet], [t], [v]]");
    othersSee(TABLES, "[[assets], [t]]");
    othersSee("SELECT power, rated FROM t, assets", "[[5.0, 2050.0]]");
    run("COMMIT");
    othersSee("SELECT * FROM v", "[[5.0, 0.005, 2100.0, n1]]");
    othersSee("SELECT k FROM t", "[]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "error", "hang-up"})
  void aBlockThatDoesNotCommitLeavesNoTrace(String end) throws Exception {
    run("BEGIN; ALTER TABLE t DROP power; TRUNCATE assets; INSERT INTO assets VALUES ('t9', 1)");
    run("CREATE TABLE made (k TEXT PRIMARY KEY); INSERT INTO made VALUES ('a')");
    switch (end) {
      case "hang-up" -> connection.close();
      case "error" -> {
        refuse("SELECT 1 / 0", "22012", "zero");
        run("COMMIT");
      }
      default -> run(end);
    }

    othersSee(TABLES, "[[assets], [t]]");
    othersSee("SELECT power, rated FROM t, assets", "[[5.0, 2050.0]]");
    String withRegions =
        "SELECT DISTINCT table_name FROM system.regions WHERE database = current_database()";
    Pause.until(
        "the staged regions to go",
        Duration.ofSeconds(30),
        () -> cluster.http().execute(database, withRegions).size() == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void statementsThatAreSentTogetherAreABlock(String protocol) throws Exception {
    connection.close();
    connection = cluster.connect(database + "?preferQueryMode=" + protocol);

    refuse(
        "DROP TABLE t; INSERT INTO assets VALUES ('t2'); DROP TABLE missing", "42P01", "missing");
    expect("SELECT count(*) FROM t, assets", "[[1]]");
    run("DROP TABLE t; INSERT INTO assets VALUES ('t2')");
    othersSee(TABLES, "[[assets]]");
    othersSee("SELECT count(*) FROM assets", "[[2]]");
  }

  @Test
  void aNewTableTakesAnyNumberOfRowsAndCanChangeBetweenThem() throws SQLException {
    run("BEGIN; CREATE TABLE big (time TIMESTAMP PRIMARY KEY, note TEXT)");
    run(
        "INSERT INTO big SELECT to_timestamp(g), repeat('x', 100) FROM generate_series(1, 60000) g");
    run("ALTER TABLE big ADD n BIGINT; ALTER TABLE big RENAME TO bigger");
    run("INSERT INTO bigger (time, n) VALUES (to_timestamp(1), 7); COMMIT");

    othersSee("SELECT count(note), sum(n) FROM bigger", "[[60000, 7]]");
  }

  @Test
  void aReloadCanBeUndone() throws SQLException {
    run("CREATE VIEW v AS SELECT turbine FROM assets");
    run("BEGIN; TRUNCATE assets; INSERT INTO assets VALUES ('t2'); COMMIT");
    run("UNDROP TABLE assets AS before");

    expect("SELECT v.turbine, before.turbine FROM v, before", "[[t2, t1]]");
  }

  @Test
  void aColumnThatACollectorAddsIsNoConflict() throws Exception {
    run("BEGIN; ALTER TABLE t ADD note TEXT");
    run("INSERT INTO t (time, turbine, note) VALUES (to_timestamp(1), 't1', 'mine')");
    cluster.http().store(database, "t,turbine=t1 wind=9 1000000000");

    expect("SELECT note, wind FROM t", "[[mine, 9.0]]");
    run("COMMIT");
    othersSee("SELECT power, note, wind FROM t", "[[5.0, mine, 9.0]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE t",
        "ALTER TABLE t RENAME power TO kw",
        "CREATE TABLE u (k TEXT PRIMARY KEY)",
        "DROP TABLE assets"
      })
  void anotherClientsChangeIsAConflict(String change) throws SQLException {
    run("BEGIN; ALTER TABLE t RENAME TO u; INSERT INTO assets VALUES ('t2')");
    Jdbc.execute(other, change);

    refuse("COMMIT", "40001", "another client");
    expect("SELECT count(*) >= 0 FROM t", "[[true]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "COMMIT | [[t1, null, n9, 1], [t3, 8.0, null, 1], [t4, null, null, null]]",
        "ROLLBACK | [[t1, 2050.0, n1], [t2, 1.0, n2], [t4, 4.0, n4]]"
      })
  void updatesAndDeletesWaitForTheCommit(String end, String rows) throws SQLException {
    String query = "SELECT * FROM assets ORDER BY 1";
    run("INSERT INTO assets VALUES ('t2', 1, 'n2'), ('t4', 4, 'n4')");
    run(
        "BEGIN; INSERT INTO assets VALUES ('t1', NULL, 'n9'), ('t3', 7, 'n3'); DELETE FROM assets WHERE rated < 5");
    run("ALTER TABLE assets ADD n BIGINT; UPDATE assets SET rated = rated + 1, n = 1");
    run(
        "INSERT INTO assets (turbine, node) VALUES ('t3', NULL); INSERT INTO assets (turbine) VALUES ('t4')");

    expect(query, "[[t1, null, n9, 1], [t3, 8.0, null, 1], [t4, null, null, null]]");
    expect("SELECT count(*), count(node) FROM assets", "[[3, 1]]");
    othersSee("SELECT sum(rated) FROM assets", "[[2055.0]]");
    run(end);
    othersSee(query, rows);
  }

  @Test
  void aBackfillAndANewTablesCorrectionsCommitWithTheBlock() throws Exception {
    cluster
        .http()
        .execute(
            database,
            """
            ALTER TABLE t RENAME power TO kw; ALTER TABLE t ADD w FLOAT8; UPDATE t SET w = kw * 1000;
            CREATE TABLE made (k TEXT PRIMARY KEY, n BIGINT); INSERT INTO made VALUES ('a', 1), ('b', 2);
            UPDATE made SET n = n + 10; DELETE FROM made WHERE k = 'a'; DELETE FROM assets
            """);

    expect(
        "SELECT kw, w, k, n, (SELECT count(*) FROM assets) FROM t, made",
        "[[5.0, 5000.0, b, 12, 0]]");
  }

  @Test
  void aRowThatAnotherClientChangesIsAConflict() throws SQLException {
    run("BEGIN; DROP TABLE t; UPDATE assets SET rated = rated + 1");
    Jdbc.execute(other, "INSERT INTO assets (turbine, rated) VALUES ('t1', 7)");

    refuse("COMMIT", "40001", "serialize");
    run("UPDATE assets SET rated = rated + 1");
    expect("SELECT power, rated FROM t, assets", "[[5.0, 8.0]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TRUNCATE assets", "DROP TABLE assets; CREATE TABLE assets (k TEXT PRIMARY KEY)"})
  void aCommitRemovesNoRowThatCameAfterItsStatement(String removal) throws SQLException {
    for (String row : List.of("('t2')", "('t3', 1) ON CONFLICT DO NOTHING")) {
      run("BEGIN; " + removal);
      Jdbc.execute(other, "INSERT INTO assets VALUES " + row);

      refuse("COMMIT", "40001", "may have written");
    }
    expect("SELECT count(*) FROM assets", "[[3]]");
  }

  @Test
  void itsOwnDeleteOfTelemetryIsNoConflict() throws SQLException {
    run(
        "BEGIN; CREATE VIEW v AS SELECT turbine FROM t; DELETE FROM t; ALTER TABLE t RENAME power TO kw; COMMIT");

    othersSee("SELECT count(kw) FROM t", "[[0]]");
  }

  @Test
  void aHeldCursorOverANewTableOutlivesTheCommit() throws SQLException {
    run(
        "BEGIN; CREATE TABLE big (time TIMESTAMP PRIMARY KEY"
            + IntStream.range(0, 200)
                .mapToObj(i -> ", f" + i + " FLOAT8")
                .collect(Collectors.joining())
            + ")");
    run("INSERT INTO big (time) SELECT to_timestamp(g) FROM generate_series(1, 20000) g");
    run("DECLARE held CURSOR WITH HOLD FOR SELECT * FROM big; COMMIT");

    run("MOVE 19999 IN held");
    assertThat(Jdbc.query(connection, "FETCH ALL FROM held")).hasSize(1);
  }

  @Test
  void twoBlocksCanInsertIntoOneTable() throws SQLException {
    run("BEGIN; INSERT INTO assets VALUES ('t2')");
    Jdbc.execute(other, "BEGIN; INSERT INTO assets VALUES ('t3'); COMMIT");
    run("COMMIT");

    othersSee("SELECT count(*) FROM assets", "[[3]]");
  }

  @Test
  void aSavepointTakesBackWhatFollowedIt() throws SQLException {
    run(
        "BEGIN; INSERT INTO assets VALUES ('t2'); SAVEPOINT a; INSERT INTO assets VALUES ('t3'); DROP TABLE t");
    run(
        "CREATE TABLE made (k TEXT PRIMARY KEY); INSERT INTO made VALUES ('a'); ROLLBACK TO a; COMMIT");

    othersSee(TABLES, "[[assets], [t]]");
    othersSee("SELECT turbine FROM assets ORDER BY 1", "[[t1], [t2]]");
  }

  @Test
  void noPlanIsSharedBetweenADraftAndOthers() throws SQLException {
    String query = "SELECT power FROM t WHERE turbine = 't1'";
    run("BEGIN; ALTER TABLE t RENAME power TO old; ALTER TABLE t ADD power FLOAT8");
    for (int i = 0; i < 4; i++) {
      expect(query, "[[null]]");
      othersSee(query, "[[5.0]]");
    }
  }

  @Test
  void whatCannotBeHonouredIsRefusedBeforeItTakesEffect() throws Exception {
    String elsewhere = cluster.newDatabase();
    refuseInBlock("DROP DATABASE " + database, "25001", "transaction block");
    refuseInBlock(
        "ALTER TABLE t ADD kw FLOAT8; UPDATE t SET kw = power; ALTER TABLE t DROP power",
        "0A000",
        "may have written");
    refuseInBlock(
        "DROP TABLE t; CREATE TABLE " + elsewhere + ".t (k TEXT PRIMARY KEY)",
        "0A000",
        "two databases");
    refuseInBlock(
        "INSERT INTO assets SELECT g::text, 1, repeat('x', 1000) FROM generate_series(1, 5000) g",
        "54000",
        "bytes of rows");
    refuseInBlock(
        "TRUNCATE assets; INSERT INTO assets VALUES ('a'); SAVEPOINT a; INSERT INTO assets VALUES ('b'); ROLLBACK TO a",
        "0A000",
        "savepoint");
    refuseInBlock(
        "ALTER TABLE t ADD kw FLOAT8; INSERT INTO t (time, turbine, kw) SELECT time, turbine, power FROM t; ALTER TABLE t DROP power",
        "0A000",
        "may have written");
    assertThat(
            cluster
                .http()
                .sql(database, "DROP TABLE assets; INSERT INTO t VALUES (now(), 't2', 1)")
                .error())
        .contains("by itself");

    expect("SELECT power, rated FROM t, assets", "[[5.0, 2050.0]]");
  }

  private void refuseInBlock(String statements, String state, String message) throws SQLException {
    refuse("BEGIN; " + statements, state, message);
    run("ROLLBACK");
  }

  private void othersSee(String sql, String rows) throws SQLException {
    assertThat(Jdbc.query(other, sql)).as(sql).hasToString(rows);
  }
}
