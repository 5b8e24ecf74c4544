package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** DELETE, UPDATE, upserts and RETURNING, through a PostgreSQL driver. */
class CorrectionsTest extends InDatabase {
  private static final List<String> TABLES =
      List.of(
          "CREATE TABLE t (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power FLOAT8, wind FLOAT8, status BIGINT, alarm TEXT, PRIMARY KEY (farm, turbine, time))",
          "CREATE TABLE assets (turbine TEXT PRIMARY KEY, rated FLOAT8, limit_kw FLOAT8, note TEXT)");
  private static final List<String> ROWS =
      List.of(
          "DELETE FROM t WHERE true",
          "DELETE FROM assets WHERE true",
          """
          INSERT INTO t SELECT TIMESTAMPTZ '2024-07-10Z' + g / 4 * INTERVAL '10 minutes', 'f' || g % 2, 't' || g % 4,
            g * 37 % 900, nullif(g * 13 % 80, 13), g % 5, NULL FROM generate_series(0, 39) g
          """,
          "INSERT INTO assets VALUES ('t1', 2050, 500, 't0'), ('t2', 3000, NULL, NULL)");

  @BeforeEach
  void createTables() throws SQLException {
    runAll(connection, TABLES);
    runAll(connection, ROWS);
  }

  @Test
  void statementsDoWhatTheyDoInPostgres() throws Exception {
    List<String> statements =
        Files.readAllLines(Path.of(getClass().getResource("corrections.sql").toURI()));
    var softly = new SoftAssertions();
    try (var reference = new ReferencePostgres();
        Connection postgres = reference.connect()) {
      runAll(postgres, TABLES);
      for (String statement : statements) {
        softly
            .assertThat(outcome(connection, statement))
            .as(statement)
            .isEqualTo(outcome(postgres, statement));
      }
    }
    softly.assertAll();
  }

  @Test
  void parametersTakeTheirColumnsTypes() throws SQLException {
    try (PreparedStatement update =
        connection.prepareStatement(
            "UPDATE assets SET rated = ?, limit_kw = ? WHERE turbine = ?")) {
      assertThat(update.getParameterMetaData().getParameterTypeName(1)).isEqualTo("float8");
      for (String turbine : List.of("t1", "t2", "t3")) {
        update.setObject(1, "1.5", Types.OTHER);
        update.setNull(2, Types.DOUBLE);
        update.setString(3, turbine);
        update.addBatch();
      }
      assertThat(update.executeBatch()).containsExactly(1, 1, 0);
    }
    expect("SELECT rated, limit_kw FROM assets", "[[1.5, null], [1.5, null]]");
  }

  @Test
  void aNullClearsAFieldOnlyInATableWithoutATime() throws SQLException {
    run(
        "INSERT INTO assets (turbine, limit_kw) VALUES ('t1', 7), ('t1', NULL), ('t2', NULL), ('t2', 8)");
    expect(
        "SELECT turbine, rated, limit_kw FROM assets ORDER BY 1",
        "[[t1, 2050.0, null], [t2, 3000.0, 8.0]]");
    run("INSERT INTO assets (turbine, rated) SELECT turbine, NULL FROM assets");
    expect("SELECT count(rated) FROM assets", "[[0]]");

    run("INSERT INTO t (time, farm, turbine, power) SELECT time, farm, turbine, NULL FROM t");
    expect("SELECT count(power) FROM t", "[[40]]");
  }

  @Test
  void aDeleteWithoutAConditionCanBeUndone() throws SQLException {
    run("DELETE FROM t");
    expect("SELECT count(*) FROM t", "[[0]]");
    run("UNDROP TABLE t");
    expect("SELECT count(*) FROM t", "[[40]]");
  }

  @Test
  void aSubqueryOfItsOwnSetsNoLimitOnTheRows() throws SQLException {
    run(
        "INSERT INTO t SELECT TIMESTAMPTZ '2023-01-01Z' + g * INTERVAL '1 second', 'f0', 't2', g FROM generate_series(1, 120000) g");
    refuse("DELETE FROM t RETURNING power", "54000", "fewer rows");
    run("DELETE FROM t WHERE turbine IN (SELECT turbine FROM assets)");
    expect("SELECT count(*) FROM t", "[[20]]");
  }

  @Test
  void keysViewsAndOverlongTextsAreRefused() throws SQLException {
    refuse("UPDATE t SET turbine = 'x'", "0A000", "part of the key");
    refuse("UPDATE t SET time = now()", "0A000", "part of the key");
    refuse("UPDATE t SET alarm = repeat('x', 70000)", "54000", "at most 65536 bytes");
    run("CREATE VIEW v AS SELECT * FROM t");
    refuse("DELETE FROM v", "42809", "is a view");
    expect("SELECT count(*), count(alarm) FROM t", "[[40, 0]]");
  }

  @Test
  void aTimeInMicrosecondsChangesOneRowOfASeriesOrIsRefused() throws Exception {
    cluster.http().store(database, "n,k=a v=1i 5001\nn,k=a v=2i 5002\nn,k=b v=3i 5003");
    String time = "'1970-01-01 00:00:00.000005Z'";
    refuse("DELETE FROM n WHERE k = 'a' AND time = " + time, "21000", "several rows");
    refuse(
        "UPDATE n SET v = 0 WHERE time IN (" + time + ", '2020-01-01Z')", "21000", "several rows");
    run(
        "UPDATE n SET v = 4 FROM (VALUES (TIMESTAMPTZ "
            + time
            + ", 'b')) x (t, k) WHERE n.k = x.k AND n.time = x.t");
    expect("SELECT v FROM n ORDER BY 1", "[[1], [2], [4]]");
  }

  @Test
  void aBackfillOfAnySizeKeepsAndDoesNotCountTheStoredRows() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      assertThat(
              statement.executeUpdate(
                  "INSERT INTO assets SELECT 't' || g, 1 FROM generate_series(1, 160000) g ON CONFLICT DO NOTHING"))
          .isEqualTo(159_998);
      assertThat(
              statement.executeUpdate(
                  "INSERT INTO assets VALUES ('t1') ON CONFLICT (turbine) DO NOTHING"))
          .isZero();
    }
    expect("SELECT count(*), max(rated) FROM assets", "[[160000, 3000.0]]");
  }

  @Test
  void aTimeFromASubqueryDoesNotTakeItsNeighbourAlong() throws Exception {
    cluster.http().store(database, "n v=1i 5000\nn v=2i 5001");
    String delete = "DELETE FROM n WHERE time <= (SELECT min(time) FROM n)";
    refuse(delete, "21000", "over HTTP");
    expect("SELECT v FROM n ORDER BY v", "[[1], [2]]");
    cluster.http().execute(database, delete);
    expect("SELECT v FROM n", "[[2]]");
  }

  /** The count, the returned rows or the class of the error, and then both tables. */
  private static List<Object> outcome(Connection server, String sql) throws SQLException {
    runAll(server, ROWS);
    Object result;
    try (Statement statement = server.createStatement()) {
      result =
          statement.execute(sql)
              ? sorted(Jdbc.rows(statement.getResultSet()))
              : statement.getUpdateCount();
    } catch (SQLException error) {
      result = "error " + error.getSQLState().substring(0, 2);
    }
    return List.of(
        result,
        sorted(Jdbc.query(server, "SELECT * FROM assets")),
        sorted(Jdbc.query(server, "SELECT * FROM t")));
  }

  private static List<String> sorted(List<List<Object>> rows) {
    return rows.stream().map(List::toString).sorted().toList();
  }

  private static void runAll(Connection server, List<String> statements) throws SQLException {
    for (String statement : statements) {
      Jdbc.execute(server, statement);
    }
  }

  @Test
  void aTransactionsOtherChangesDoNotLimitADeleteOfTelemetry() throws SQLException {
    run("CREATE TABLE sites (name TEXT PRIMARY KEY)");
    run("CREATE TABLE meter (time TIMESTAMPTZ, site TEXT, PRIMARY KEY (site, time))");
    run(
        "INSERT INTO meter SELECT to_timestamp(g), 's' || g / 160000 FROM generate_series(0, 160009) g");
    run("BEGIN");
    run("INSERT INTO sites VALUES ('s2')");
    run("DELETE FROM meter WHERE site = 's0'");
    run("DELETE FROM meter");
    run("COMMIT");
    run("UNDROP TABLE meter");
    expect("SELECT (SELECT count(*) FROM meter), name FROM sites", "[[10, s2]]");
  }
}
