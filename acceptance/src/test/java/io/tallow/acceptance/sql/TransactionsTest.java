package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;

/** Telemetry is stored as each statement runs, and no reply may suggest otherwise. */
@ExtendWith(SqlCluster.Provider.class)
class TransactionsTest {
  private static final String GOOD_ROW = "INSERT INTO w VALUES (now(), 'marge', 1)";
  private static final String BAD_ROW = "INSERT INTO w VALUES (now(), 'marge', 'calm')";

  private final SqlCluster cluster;
  private final String database;
  private Connection connection;

  TransactionsTest(SqlCluster cluster) throws Exception {
    this.cluster = cluster;
    database = cluster.newDatabase();
    connection = cluster.connect(database);
    run("CREATE TABLE w (time TIMESTAMP, farm TEXT, power FLOAT8, PRIMARY KEY (farm, time))");
    run(GOOD_ROW);
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  @Test
  void readOnlyIsEnforcedHoweverItIsAskedFor() throws Exception {
    for (String way :
        List.of(
            "BEGIN READ ONLY",
            "START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY",
            "BEGIN; SET TRANSACTION READ ONLY",
            "BEGIN; SET transaction_read_only = true",
            "BEGIN; BEGIN READ ONLY",
            "BEGIN READ ONLY; RESET ALL",
            "BEGIN READ ONLY; COMMIT AND CHAIN",
            "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
            "SET default_transaction_read_only TO on")) {
      assertNothingChanges(() -> run(way));
      run("DISCARD ALL");
    }
    run("BEGIN READ ONLY");
    assertFails("TRUNCATE w", "25006");
    assertFails("ROLLBACK AND CHAIN; TRUNCATE w", "25006");
    run("ROLLBACK");
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    assertNothingChanges(() -> {});
    reconnect("readOnly=true&readOnlyMode=always");
    assertNothingChanges(() -> {});
    reconnect("options=-c%20default_transaction_read_only=on");
    assertNothingChanges(() -> run("DISCARD ALL"));
    reconnect("options=-c%20application_name=a%5C%20b%20%20--default-transaction-read-only=1");
    assertNothingChanges(() -> {});
    run("BEGIN READ WRITE", GOOD_ROW, "COMMIT");
    reconnect("preferQueryMode=simple");
    assertFails("SET TRANSACTION READ ONLY; DROP TABLE w", "25006");
    assertFails("SET TRANSACTION READ ONLY", "25P01");
    assertThat(rows()).isEqualTo(2);
  }

  @Test
  void whatCannotBeHonouredIsRefused() throws Exception {
    for (String setting :
        List.of(
            "extra_float_digits = -3",
            "DateStyle = 'ISO, DMY'",
            "search_path = south, public",
            "session_authorization = 'reader'",
            "default_transaction_isolation = 'serializable'",
            "default_transaction_read_only = 'perhaps'",
            "idle_session_timeout = 100")) {
      assertFails("SET " + setting, "0A000");
    }
    assertFails("SET statement_timeout = -1", "22023");
    assertFails("COMMIT READ ONLY", "42601");
    for (String options : List.of("-c%20role=reader", "-c%20idle_session_timeout=5", "-e")) {
      assertThatThrownBy(() -> reconnect("options=" + options)).isInstanceOf(SQLException.class);
    }
    for (String command : List.of("BEGIN READ ONLY", "ROLLBACK", "SET TIME ZONE 'Asia/Tokyo'")) {
      assertThatThrownBy(() -> cluster.http().execute(database, command))
          .hasMessageContaining("would have no effect");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void anErrorAbortsItsBlock(String protocol) throws Exception {
    reconnect("preferQueryMode=" + protocol);
    for (String wrong : List.of(BAD_ROW, "SELEC 1", "SELECT 1 / 0", "DROP TABLE nowhere")) {
      run("BEGIN");
      assertThatThrownBy(() -> run(wrong)).hasMessageNotContaining("effect");
      assertFails("TRUNCATE w", "25P02");
      assertFails(GOOD_ROW, "25P02");
      run("ROLLBACK");
    }
    assertThat(rows()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void noReplyHidesAChangeThatStays(String protocol) throws Exception {
    reconnect("preferQueryMode=" + protocol);
    String stays = "1 earlier statement took effect";
    run("BEGIN", GOOD_ROW);
    assertFails(BAD_ROW, "22P02").hasMessageContaining(stays);
    assertFails("COMMIT", "0A000").hasMessageContaining(stays);

    assertFails(GOOD_ROW + "; SELECT 1 / 0", "22012").hasMessageContaining(stays);
    assertFails(GOOD_ROW + "; ROLLBACK", "0A000").hasMessageContaining(stays);
    assertFails("ALTER TABLE w ADD pitch FLOAT8; " + BAD_ROW, "22P02")
        .hasMessageNotContaining("effect");
    assertFails("SELECT pitch FROM w", "42703");

    run("BEGIN", GOOD_ROW, "SAVEPOINT a");
    assertFails(BAD_ROW, "22P02");
    run("ROLLBACK TO a", GOOD_ROW);
    assertFails("ROLLBACK TO SAVEPOINT a", "0A000");
    assertFails("ROLLBACK", "0A000").hasMessageContaining("2 earlier statements took effect");
    assertThat(rows()).isEqualTo(6);
  }

  @Test
  void aBatchThatIsReportedAsFailedStoresNothing() throws SQLException {
    run("CREATE TABLE other (time TIMESTAMP PRIMARY KEY, power FLOAT8)");
    for (boolean autoCommit : List.of(true, false)) {
      connection.setAutoCommit(autoCommit);
      for (String bad : List.of(BAD_ROW, "INSERT INTO other VALUES (NULL, 1)", "INSERT INTO")) {
        try (var batch = connection.createStatement()) {
          batch.addBatch(GOOD_ROW);
          batch.addBatch(bad);
          batch.addBatch(GOOD_ROW);
          assertThatThrownBy(batch::executeBatch)
              .hasMessageContaining("Batch entry 1")
              .isInstanceOfSatisfying(
                  BatchUpdateException.class,
                  failure ->
                      assertThat(failure.getUpdateCounts()).containsOnly(Statement.EXECUTE_FAILED));
        }
        run("ROLLBACK");
        assertThat(rows()).isEqualTo(1);
      }
    }
  }

  /** The driver waits for replies now and then, and counts the rows before that as stored. */
  @Test
  void theCountsOfALongBatchAreTrue() throws SQLException {
    try (var insert = connection.prepareStatement("INSERT INTO w VALUES (now(), 'a', ?::float8)")) {
      for (int row = 0; row < 2000; row++) {
        insert.setString(1, row == 1500 ? "calm" : "1");
        insert.addBatch();
      }
      long[] stored = {0};
      assertThatThrownBy(insert::executeBatch)
          .hasMessageContaining("calm")
          .isInstanceOfSatisfying(
              BatchUpdateException.class,
              failure ->
                  stored[0] =
                      Arrays.stream(failure.getUpdateCounts()).filter(count -> count == 1).count());
      assertThat(rows()).isEqualTo(1 + stored[0]);
    }
  }

  @Test
  void aBatchThatIsStoredInPartSaysHowMuch() throws SQLException {
    run("CREATE TABLE brief (time TIMESTAMP PRIMARY KEY, note TEXT) WITH (ttl = '1 day')");
    String expired = "INSERT INTO brief VALUES ('2001-01-01', 'old')";
    assertFails(GOOD_ROW + ";" + expired, "22023").hasMessageContaining("no INSERT");
    assertThat(rows()).isEqualTo(1);

    // Either row fits alone.
    run("ALTER DATABASE " + database + " SET (max_series = 1)");
    assertFails(GOOD_ROW + ";INSERT INTO brief VALUES (now(), 'new')", "22023")
        .hasMessageContainingAll("1 earlier statement took effect", "the last 1 of");
    assertThat(rows()).isEqualTo(2);
    run("ALTER DATABASE " + database + " SET (max_series = 2)");

    String large = "INSERT INTO brief VALUES (now(), '" + "x".repeat(30_000) + "');";
    assertFails(large.repeat(20) + expired, "22023").hasMessageNotContaining("effect");
    try (var insert = connection.prepareStatement("INSERT INTO brief VALUES (?::timestamptz, ?)")) {
      for (int row = 0; row < 50; row++) {
        insert.setString(1, row < 49 ? "2200-01-01 00:00:" + (10 + row) : "never");
        insert.setString(2, "x".repeat(30_000));
        insert.addBatch();
      }
      Throwable failure = catchThrowable(insert::executeBatch);
      Object stored = Jdbc.query(connection, "SELECT count(*) FROM brief").getFirst().getFirst();
      assertThat(failure).hasMessageContaining("; " + stored + " earlier statements took effect");
    }
  }

  @Test
  void theLaterRowOfABatchWins() throws SQLException {
    try (var insert = connection.prepareStatement("INSERT INTO w VALUES ('2024-07-01', 'a', ?)")) {
      for (int power = 200; power >= 0; power--) {
        insert.setInt(1, power);
        insert.addBatch();
      }
      insert.executeBatch();
    }
    assertThat(Jdbc.query(connection, "SELECT power FROM w WHERE farm = 'a'"))
        .containsExactly(List.of(0.0));
  }

  /** Without changes to undo, nothing may tell the two apart. */
  @Test
  void randomCommandsLeaveTheSameStateAsInPostgres() throws Exception {
    List<String> anywhere =
        List.of(
            "BEGIN",
            "BEGIN READ ONLY",
            "BEGIN READ WRITE",
            "COMMIT",
            "ROLLBACK",
            "COMMIT AND CHAIN",
            "ROLLBACK AND CHAIN",
            "SAVEPOINT a",
            "SAVEPOINT b",
            "RELEASE a",
            "ROLLBACK TO a",
            "ROLLBACK TO b",
            "SELECT 1",
            "SELECT 1 / 0",
            "DROP TABLE nowhere",
            "SET application_name = 'x'",
            "SET application_name = 'y'",
            "SET application_name = 'z'; SELECT 1 / 0",
            "SET default_transaction_read_only = on",
            "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
            "RESET default_transaction_read_only");
    List<String> inBlocks =
        List.of(
            "SET TRANSACTION READ ONLY",
            "SET TRANSACTION READ WRITE",
            "SET LOCAL application_name = 'here'");
    Random random = new Random(1);
    try (var reference = new ReferencePostgres();
        Connection postgres = reference.connect()) {
      StringBuilder history = new StringBuilder();
      for (Connection each : List.of(connection, postgres)) {
        Jdbc.execute(each, "SET application_name = 'x'");
      }
      for (int step = 0; step < 3000; step++) {
        List<String> choices =
            state(postgres).equals("OPEN") && random.nextInt(5) == 0 ? inBlocks : anywhere;
        String command = choices.get(random.nextInt(choices.size()));
        // PostgreSQL forgets the modes of a failed block, and would chain to one that can write.
        if (command.endsWith("CHAIN") && state(postgres).equals("FAILED")) {
          continue;
        }
        history.append(command).append('\n').delete(0, Math.max(0, history.length() - 600));
        assertThat(outcome(connection, command))
            .as(history.toString())
            .isEqualTo(outcome(postgres, command));
      }
    }
  }

  private static String outcome(Connection server, String command) throws SQLException {
    String code = "";
    try {
      Jdbc.execute(server, command);
    } catch (SQLException failure) {
      code = failure.getSQLState();
    }
    StringBuilder outcome = new StringBuilder(code).append(' ').append(state(server));
    if (!state(server).equals("FAILED")) {
      for (String name :
          List.of("transaction_read_only", "default_transaction_read_only", "application_name")) {
        outcome.append(Jdbc.query(server, "SHOW " + name));
      }
    }
    return outcome.toString();
  }

  private static String state(Connection server) throws SQLException {
    return server.unwrap(BaseConnection.class).getTransactionState().name();
  }

  private interface Step {
    void run() throws SQLException;
  }

  private void assertNothingChanges(Step becomeReadOnly) throws SQLException {
    for (String change :
        List.of(
            GOOD_ROW,
            "DROP TABLE w",
            "TRUNCATE w",
            "ALTER TABLE w DROP power",
            "DROP DATABASE " + database)) {
      becomeReadOnly.run();
      assertThat(rows()).isEqualTo(1);
      assertFails(change, "25006");
      run("ROLLBACK");
    }
  }

  private AbstractThrowableAssert<?, ?> assertFails(String sql, String state) {
    return assertThatThrownBy(() -> run(sql), "%s", sql)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }

  private void reconnect(String parameters) throws IOException, SQLException {
    connection.close();
    connection = cluster.connect(database + "?" + parameters);
  }

  private void run(String... statements) throws SQLException {
    for (String sql : statements) {
      Jdbc.execute(connection, sql);
    }
  }

  private long rows() throws SQLException {
    return (Long) Jdbc.query(connection, "SELECT count(*) FROM w").getFirst().getFirst();
  }
}
