package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.Pause;
import io.tallow.client.Programs;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Defaults, NOT NULL, serial columns, UNIQUE and tables without a key. */
class OrdinarySchemasTest extends InDatabase {
  private static final String TELEMETRY =
      """
      CREATE TABLE m (time TIMESTAMP, turbine TEXT DEFAULT 't0', power FLOAT8 NOT NULL, wind FLOAT8,
        quality INTEGER DEFAULT 192, seen TIMESTAMP DEFAULT now(), price NUMERIC(4, 2), PRIMARY KEY (turbine, time))
      """;

  @Test
  void statementsDoWhatTheyDoInPostgres() throws Exception {
    var softly = new SoftAssertions();
    try (var reference = new ReferencePostgres();
        Connection postgres = reference.connect()) {
      for (String statement :
          Files.readAllLines(Path.of(getClass().getResource("ordinary-schemas.sql").toURI()))) {
        var message = new StringBuilder(statement);
        softly
            .assertThat(outcome(connection, statement, message))
            .as(message::toString)
            .isEqualTo(outcome(postgres, statement, message));
      }
    }
    softly.assertAll();
  }

  private static String outcome(Connection server, String sql, StringBuilder messages) {
    try (var statement = server.createStatement()) {
      return statement.execute(sql)
          ? Jdbc.rows(statement.getResultSet()).toString()
          : "count " + statement.getUpdateCount();
    } catch (SQLException failure) {
      messages.append(" / ").append(failure.getMessage());
      return failure.getSQLState();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"line", "insert", "copy", "upsert", "block"})
  void aPartialCorrectionKeepsItsRowAndANewRowMustBeWhole(String way) throws Exception {
    run(TELEMETRY);
    run("ALTER TABLE m ALTER quality SET DEFAULT 64");
    run(
        "INSERT INTO m VALUES (to_timestamp(1), 't0', 5, NULL, 7, to_timestamp(9)), (to_timestamp(2), 't0', 6, NULL, NULL, NULL)");
    cluster.flush(database);

    writeWind(way, 1);
    writeWind(way, 2);
    expect(
        "SELECT power, wind, quality, seen = to_timestamp(9) FROM m ORDER BY time",
        "[[5.0, 8.0, 7, true], [6.0, 8.0, null, null]]");
    assertThatThrownBy(() -> writeWind(way, 3)).hasMessageContaining("power");
    run("ROLLBACK; ALTER TABLE m ALTER power DROP NOT NULL");
    writeWind(way, 3);
    expect(
        "SELECT power, wind, quality, seen > to_timestamp(9) FROM m WHERE time = to_timestamp(3)",
        "[[null, 8.0, 64, true]]");
  }

  private void writeWind(String way, int second) throws Exception {
    String insert = "INSERT INTO m (time, wind) VALUES (to_timestamp(" + second + "), 8)";
    switch (way) {
      case "line" -> cluster.http().store(database, "m wind=8 " + second + "000000000");
      case "copy" -> copy("m (time, wind)", Instant.ofEpochSecond(second) + ",8");
      case "upsert" -> run(insert + " ON CONFLICT (turbine, time) DO UPDATE SET wind = 4 + 4");
      case "block" -> run("BEGIN; COMMENT ON TABLE m IS '" + second + "'; " + insert + "; COMMIT");
      default -> run(insert);
    }
  }

  @Test
  void aCollectorsLinesAreJudgedOneByOne() throws Exception {
    run(TELEMETRY);
    Reply reply =
        cluster
            .http()
            .write(
                database,
                """
                m wind=1 1000
                m power=2,price=99.994 1000
                m wind=3 1000
                m power=4,price=99.995 2000
                m power=4,tallow:hidden:5=1i 2000
                """);

    assertThat(reply.text()).contains("3 refused", "line 1", "line 4", "line 5");
    expect("SELECT turbine, power, wind, quality, price FROM m", "[[t0, 2.0, 3.0, 192, 99.99]]");
  }

  @Test
  void aDefaultNeverOverwritesAValueThatArrivesWithIt() throws Exception {
    run("CREATE TABLE m (time TIMESTAMP PRIMARY KEY, wind FLOAT8, seen TIMESTAMP DEFAULT now())");
    TallowClient client = cluster.http();
    together(
        200,
        task -> client.store(database, (task % 2 == 0 ? "m wind=1 " : "m seen=0i ") + task / 2));
    expect("SELECT count(*) FROM m WHERE wind = 1 AND seen = to_timestamp(0)", "[[100]]");
  }

  @Test
  void racingClientsGetOneRowForAUniqueValueAndDifferentSerials() throws Exception {
    run("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT UNIQUE)");
    var refused = new ConcurrentLinkedQueue<String>();
    together(
        12,
        task -> {
          try (Connection own = cluster.connect(database)) {
            Jdbc.execute(own, "INSERT INTO farms (name) VALUES ('f" + task / 2 + "')");
          } catch (SQLException failure) {
            refused.add(failure.getSQLState());
          }
        });
    assertThat(refused).hasSize(6).containsOnly("23505");
    expect("SELECT count(DISTINCT id), count(DISTINCT name) FROM farms", "[[6, 6]]");
  }

  @Test
  void changingARowIsNoConflictWithANewOne() throws Exception {
    run(
        "CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT UNIQUE, n BIGINT); INSERT INTO farms (name) VALUES ('a')");
    run("BEGIN; UPDATE farms SET n = 1");
    cluster.http().execute(database, "INSERT INTO farms (name) VALUES ('b')");
    run("INSERT INTO farms (name) VALUES ('c'); COMMIT");
    expect("SELECT * FROM farms ORDER BY id", "[[1, a, 1], [2, b, null], [3, c, null]]");
  }

  @Test
  void aSerialValueIsNeverGivenTwice() throws Exception {
    run(
        "BEGIN; CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT); INSERT INTO farms (name) VALUES ('a'); COMMIT");
    copy("farms", "7,b");
    run("DELETE FROM farms");
    cluster.http().execute(database, "INSERT INTO farms (name) VALUES ('c')");
    expect("SELECT id FROM farms", "[[8]]");
    run("BEGIN; TRUNCATE farms; INSERT INTO farms (name) VALUES ('d'); COMMIT");
    copy("farms (name)", "e");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO farms (name) VALUES (?)")) {
      connection.setAutoCommit(false);
      for (int i = 0; i < 1100; i++) {
        insert.setString(1, "many");
        insert.execute();
      }
      connection.commit();
    }
    expect("SELECT min(id), max(id), count(*) FROM farms", "[[9, 1110, 1102]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER n SET NOT NULL", "ADD UNIQUE (n)", "ADD more BIGINT NOT NULL"})
  void aWriteBetweenAConstraintsCheckAndItsCommitIsAConflict(String action) throws Exception {
    run("CREATE TABLE a (k TEXT PRIMARY KEY, n BIGINT)");
    run("BEGIN; ALTER TABLE a " + action);
    cluster.http().execute(database, "INSERT INTO a VALUES ('x', NULL), ('y', 1), ('z', 1)");

    refuse("COMMIT", "40001", "new constraint");
    run("INSERT INTO a VALUES ('v', NULL), ('w', 1)");
  }

  @Test
  void aTableWithoutAKeyTakesARowOnceForEachKeyOrStatement() throws Exception {
    cluster.http().execute(database, "CREATE TABLE notes AS SELECT now() AS time, 1 AS n");
    assertThat(cluster.http().write(database, "notes n=1i").text()).contains("primary key");
    for (int i = 0; i < 2; i++) {
      cluster
          .http()
          .withHeader("Idempotency-Key", "one")
          .sql(database, "INSERT INTO notes (n) VALUES (2)")
          .orThrow();
      copy("notes (n)", "3");
    }
    cluster.flush(database);
    expect("SELECT n FROM notes ORDER BY 1", "[[1], [2], [3], [3]]");
  }

  @Test
  void anImportReadsDeclaredTypesAndKeepsEqualRows(@TempDir Path folder) throws Exception {
    run(
        """
        CREATE TABLE keyed (time TIMESTAMP, id INTEGER, ended TIMESTAMP, day DATE, price NUMERIC, PRIMARY KEY (id, time));
        INSERT INTO keyed VALUES (now(), 7, now(), current_date, 12345678901234567890.10);
        CREATE TABLE keyless AS SELECT * FROM keyed UNION ALL SELECT * FROM keyed
        """);
    for (String table : List.of("keyed", "keyless")) {
      run("CREATE TABLE " + table + "_again (LIKE " + table + " INCLUDING ALL)");
      for (String command : List.of("export", "import")) {
        Programs.run(
            List.of(
                System.getProperty("tallow.launcher"),
                command,
                folder.resolve(table + ".csv").toString(),
                "--url",
                cluster.http().url().toString(),
                "--db",
                database,
                "--table",
                command.equals("export") ? table : table + "_again"));
      }
      expect(
          "SELECT * FROM " + table + "_again",
          Jdbc.query(connection, "SELECT * FROM " + table).toString());
    }
  }

  @Test
  void aCorrectionThatCrossesItsRowsDeletionLeavesNoNull() throws Exception {
    run(TELEMETRY);
    run("INSERT INTO m (time, power) VALUES (to_timestamp(1), 5)");
    cluster.holdCommits(database, true);
    var deleted =
        new FutureTask<>(() -> cluster.http().execute(database, "DELETE FROM m WHERE power = 5"));
    Thread.startVirtualThread(deleted);
    Pause.until(
        "the delete to wait",
        Duration.ofSeconds(20),
        () ->
            cluster
                    .http()
                    .execute(
                        database,
                        "SELECT 1 FROM system.procedures WHERE database = current_database() AND state = 'running' AND step = 'commit'")
                    .size()
                > 0);
    var _ = cluster.http().write(database, "m wind=8 1000000000");
    cluster.holdCommits(database, false);
    deleted.get();
    expect("SELECT count(*) FROM m WHERE power IS NULL", "[[0]]");
  }

  @Test
  void rowsThatWereTruncatedDoNotComeBackUnderANewConstraint() throws SQLException {
    run("CREATE TABLE a (k TEXT PRIMARY KEY, n BIGINT); INSERT INTO a VALUES ('x')");
    run("TRUNCATE a");
    run("ALTER TABLE a ALTER n SET NOT NULL");
    assertThatThrownBy(() -> run("UNDROP TABLE a")).hasMessageContaining("constraint");
    run("UNDROP TABLE a AS old");
    expect(
        "SELECT k, is_nullable FROM old, information_schema.columns WHERE table_name = 'old' AND column_name = 'n'",
        "[[x, YES]]");
  }

  @Test
  void driversSendAndGetUuids() throws SQLException {
    run("CREATE TABLE a (id UUID PRIMARY KEY, label TEXT)");
    UUID id = UUID.fromString("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
    try (PreparedStatement upsert =
        connection.prepareStatement("INSERT INTO a VALUES (?, ?) RETURNING id, label = ?")) {
      // The driver changes to the binary format after a few runs.
      for (int run = 0; run < 7; run++) {
        for (int parameter = 1; parameter <= 3; parameter++) {
          upsert.setObject(parameter, id);
        }
        assertThat(Jdbc.rows(upsert.executeQuery())).containsExactly(List.of(id, true));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (time TIMESTAMP PRIMARY KEY, n BIGINT UNIQUE)",
        "CREATE TABLE t (time TIMESTAMP, id SERIAL, PRIMARY KEY (id, time))",
        "CREATE TABLE t (n BIGINT CHECK (n > 0))",
        "CREATE TABLE t (n FLOAT8 DEFAULT random())",
        "CREATE TABLE t (n TEXT DEFAULT current_user)",
        "CREATE TABLE t (n TIMESTAMP DEFAULT now() + INTERVAL '1 day')",
        "CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t ADD PRIMARY KEY (n)",
        "CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t ADD id SERIAL",
        "CREATE SCHEMA other"
      })
  void whatCannotBeHonouredIsRefused(String statement) {
    refuse(statement, "0A000", "");
  }

  private interface Task {
    void run(int number) throws Exception;
  }

  private static void together(int count, Task task) throws Exception {
    try (var threads = Executors.newFixedThreadPool(6)) {
      for (Future<Integer> done :
          threads.invokeAll(
              IntStream.range(0, count)
                  .<Callable<Integer>>mapToObj(number ->
                      () -> {
                        task.run(number);
                        return number;
                      })
                  .toList())) {
        done.get();
      }
    }
  }

  private void copy(String into, String line) throws Exception {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + into + " FROM STDIN CSV", new StringReader(line));
  }

  @Test
  void aRowThatIsSkippedTakesNoUniqueValue() throws SQLException {
    run("CREATE TABLE u (id INT PRIMARY KEY, a TEXT UNIQUE, n INT UNIQUE)");

    expect(
        "INSERT INTO u VALUES (1, 'y', 9), (2, 'y', 10), (3, 'x', 10) ON CONFLICT DO NOTHING RETURNING id",
        "[[1], [3]]");
    run(
        "INSERT INTO u VALUES (1, 'z', 0), (4, 'z', NULL), (5, 'w', NULL), (6, 'v', 9) ON CONFLICT DO NOTHING");
    run("INSERT INTO u VALUES (7, 'y', 0) ON CONFLICT DO NOTHING");
    expect("SELECT id, a FROM u ORDER BY id", "[[1, y], [3, x], [4, z], [5, w]]");
  }
}
