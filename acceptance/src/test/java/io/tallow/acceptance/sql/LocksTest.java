package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Advisory locks and row locks, between two connections to different gateways. */
class LocksTest {
  private static SqlCluster cluster;
  private String database;
  private Connection first;
  private Connection second;

  @BeforeAll
  static void start() throws IOException {
    cluster = new SqlCluster(2);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void connect() throws Exception {
    database = cluster.newDatabase();
    first = Jdbc.connect(cluster.postgresAddresses().getFirst(), database, "tallow");
    second = Jdbc.connect(cluster.postgresAddresses().getLast(), database, "tallow");
    Jdbc.execute(
        first,
        "CREATE TABLE assets (k TEXT PRIMARY KEY, n BIGINT); INSERT INTO assets VALUES ('a', 0), ('b', 0)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    first.close();
    second.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT pg_advisory_lock(7) | SELECT pg_advisory_unlock(7)",
        "SELECT pg_advisory_lock(7), pg_try_advisory_lock(7), pg_advisory_unlock(7) | SELECT pg_advisory_unlock_all()",
        "BEGIN; SELECT pg_advisory_lock_shared(7); ROLLBACK | DISCARD ALL",
        "BEGIN; SELECT pg_advisory_xact_lock(7) | COMMIT",
        "BEGIN; SAVEPOINT a; SELECT pg_try_advisory_xact_lock(7) | ROLLBACK TO a"
      })
  void anAdvisoryLockHoldsUntilItIsReleased(String take, String release) throws SQLException {
    Jdbc.execute(first, take);
    gives(
        second,
        "SELECT pg_try_advisory_lock(7), pg_advisory_unlock(7), pg_try_advisory_lock(0, 7)",
        "[[false, false, true]]");
    Jdbc.execute(first, release);
    gives(second, "SELECT pg_try_advisory_lock(7)", "[[true]]");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aGatewayAsksWithinSecondsWhetherASilentClientLives() throws Exception {
    String address = cluster.postgresAddresses().getLast();
    int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    // An established socket of that port with a keep-alive timer, in hundredths of a second.
    var timer = Pattern.compile(":%04X \\S+ 01 \\S+ 02:(\\S+)".formatted(port));
    List<MatchResult> timers = List.of();
    for (int tries = 0; timers.isEmpty() && tries < 100; tries++) {
      Thread.sleep(100);
      var sockets = new StringBuilder();
      try (var tables = Files.newDirectoryStream(Path.of("/proc/net"), "{tcp,tcp6}")) {
        for (Path table : tables) {
          sockets.append(Files.readString(table));
        }
      }
      timers = timer.matcher(sockets).results().toList();
    }

    assertThat(timers).isNotEmpty().allMatch(left -> Long.parseLong(left.group(1), 16) <= 2000);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aClientThatVanishesWithAnUnreadResultLosesItsLock() throws IOException {
    String url = "postgresql://operator@" + cluster.postgresAddress() + "/" + database;
    assertThat(Tools.python("vanished_reader.py", List.of("psycopg2"), url))
        .endsWith("all checks passed\n");
  }

  @Test
  void aLockCanBeSharedAndBelongsToOneDatabase() throws Exception {
    Jdbc.execute(first, "SELECT pg_advisory_lock_shared(7)");
    gives(
        second,
        "SELECT pg_try_advisory_lock_shared(7), pg_try_advisory_lock(7)",
        "[[true, false]]");
    try (Connection elsewhere = cluster.connect(cluster.newDatabase())) {
      gives(elsewhere, "SELECT pg_try_advisory_lock(7)", "[[true]]");
    }
  }

  @Test
  void aLockEndsWithItsConnection() throws Exception {
    Jdbc.execute(first, "SELECT pg_advisory_lock(7)");
    Future<?> waiting = waitInSecond("SELECT pg_advisory_lock(7)");
    first.abort(Runnable::run);
    waiting.get();
    gives(
        second,
        "SELECT name, granted FROM system.session_locks WHERE database = current_database()",
        "[[advisory 7, true]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT pg_advisory_lock(7)", "UPDATE assets SET n = 9"})
  void aWaitThatIsGivenUpTakesNothing(String statement) throws Exception {
    Jdbc.execute(first, "BEGIN; SELECT pg_advisory_xact_lock(7); SELECT * FROM assets FOR UPDATE");
    Future<?> waiting = waitInSecond(statement);
    second.unwrap(PGConnection.class).cancelQuery();
    assertThatThrownBy(waiting::get).hasMessageContaining("user request");
    Jdbc.execute(second, "SET lock_timeout = 50");
    fails(second, statement, "55P03");
    Jdbc.execute(first, "ROLLBACK");

    gives(first, "SELECT pg_try_advisory_lock(7)", "[[true]]");
    gives(first, "SELECT n FROM assets FOR UPDATE NOWAIT", "[[0], [0]]");
  }

  @Test
  void aDeadlockFailsOneOfTheTwo() throws Exception {
    Jdbc.execute(first, "BEGIN; UPDATE assets SET n = 1 WHERE k = 'a'");
    Jdbc.execute(second, "BEGIN; UPDATE assets SET n = 2 WHERE k = 'b'");
    Future<?> waiting = waitInSecond("UPDATE assets SET n = 2 WHERE k = 'a'; COMMIT");
    fails(first, "DELETE FROM assets WHERE k = 'b'", "40P01");
    waiting.get();
    Jdbc.execute(first, "ROLLBACK");
    gives(first, "SELECT n FROM assets", "[[2], [2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT n FROM assets a WHERE k = 'a' FOR UPDATE OF a | UPDATE assets SET n = n + 10 WHERE k = 'a'",
        "SELECT n FROM assets ORDER BY k LIMIT 1 FOR SHARE | INSERT INTO assets VALUES ('a') ON CONFLICT (k) DO UPDATE SET n = assets.n + 10",
        "UPDATE assets SET n = 0 WHERE k = 'a' | BEGIN; UPDATE assets SET n = n + 10 WHERE k = 'a'; COMMIT"
      })
  void aChangeWaitsForALockedRowAndThenReadsItAgain(String lock, String change) throws Exception {
    Jdbc.execute(first, "BEGIN; " + lock);
    Jdbc.execute(second, "UPDATE assets SET n = 5 WHERE k = 'b'");
    fails(second, "SELECT * FROM assets FOR UPDATE NOWAIT", "55P03");
    Future<?> waiting = waitInSecond(change);
    Jdbc.execute(first, "UPDATE assets SET n = n + 1 WHERE k = 'a'; COMMIT");
    waiting.get();
    gives(first, "SELECT n FROM assets ORDER BY k", "[[11], [5]]");
  }

  @Test
  void anInsertDoesNotWaitButTheHolderCannotCommit() throws SQLException {
    Jdbc.execute(first, "BEGIN; SELECT n FROM assets WHERE k = 'a' FOR UPDATE");
    Jdbc.execute(second, "INSERT INTO assets VALUES ('a', 7)");
    fails(first, "UPDATE assets SET n = 1 WHERE k = 'a'; COMMIT", "40001");
    gives(second, "SELECT n FROM assets WHERE k = 'a' FOR UPDATE", "[[7]]");
  }

  @Test
  void manyRowsAreLockedAsTheirTable() throws SQLException {
    Jdbc.execute(first, "INSERT INTO assets SELECT 'k' || g, 1 FROM generate_series(1, 1500) g");
    Jdbc.execute(first, "BEGIN; UPDATE assets SET n = 2 WHERE n = 1");
    fails(second, "SELECT * FROM assets WHERE k = 'k1500' FOR UPDATE NOWAIT", "55P03");
    Jdbc.execute(first, "COMMIT");
    gives(second, "SELECT n FROM assets WHERE k = 'k1500' FOR UPDATE NOWAIT", "[[2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE assets",
        "TRUNCATE assets; INSERT INTO assets VALUES ('z', 0)",
        "ALTER TABLE assets ADD m BIGINT; TRUNCATE assets; TRUNCATE assets",
        "DROP TABLE assets; CREATE TABLE assets (k TEXT PRIMARY KEY, n BIGINT)"
      })
  void aReloadFailsIfARowThatItLockedWasWritten(String reload) throws SQLException {
    String locking = "BEGIN; SELECT * FROM assets WHERE k = 'a' FOR UPDATE";
    Jdbc.execute(first, locking);
    Jdbc.execute(second, "INSERT INTO assets VALUES ('a', 7)");
    fails(first, reload + "; COMMIT", "40001");
    Jdbc.execute(first, "ROLLBACK");
    gives(second, "SELECT n FROM assets WHERE k = 'a'", "[[7]]");

    Jdbc.execute(first, locking);
    Jdbc.execute(second, "INSERT INTO assets VALUES ('b', 7)");
    Jdbc.execute(first, reload + "; COMMIT");
    Jdbc.execute(second, "INSERT INTO assets VALUES ('c', 1)");
    gives(second, "SELECT sum(n) FROM assets", "[[1]]");
    Jdbc.execute(second, "UNDROP TABLE assets AS earlier");
    gives(second, "SELECT sum(n) FROM earlier", "[[14]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE assets", "TRUNCATE assets; INSERT INTO assets VALUES ('a', 0)"})
  void alsoIfThatWriteComesDuringItsCommit(String reload) throws Exception {
    Jdbc.execute(first, "BEGIN; SELECT * FROM assets FOR UPDATE; " + reload);
    cluster.holdCommits(database, true);
    var commit = CompletableFuture.runAsync(() -> fails(first, "COMMIT", "40001"));
    String committing =
        "SELECT 1 FROM system.procedures WHERE database = current_database() AND step = 'commit' AND finished_at IS NULL";
    Pause.until(
        "the commit to wait",
        Duration.ofSeconds(20),
        () -> cluster.http().execute(database, committing).size() > 0);
    Jdbc.execute(second, "INSERT INTO assets VALUES ('a', 7)");
    cluster.holdCommits(database, false);
    commit.get();
    gives(second, "SELECT n FROM assets WHERE k = 'a'", "[[7]]");
  }

  @Test
  void aDeleteCannotTurnAMergedRowIntoADuplicate() throws SQLException {
    Jdbc.execute(
        first,
        "CREATE TABLE curves (id INT PRIMARY KEY, model TEXT, revision INT DEFAULT 1, UNIQUE (model, revision))");
    Jdbc.execute(first, "INSERT INTO curves VALUES (1, 'v90', 1), (2, 'V-90', 2), (3, 'V 90', 3)");
    Jdbc.execute(first, "INSERT INTO curves (id, model) VALUES (3, 'v90')");
    Jdbc.execute(first, "BEGIN; INSERT INTO curves (id, model) VALUES (2, 'v90')");
    Jdbc.execute(second, "DELETE FROM curves WHERE id = 2");
    fails(first, "COMMIT", "40001");
    gives(second, "SELECT model, revision FROM curves ORDER BY id", "[[v90, 1], [v90, 3]]");
  }

  @Test
  void generatedKeysOfAnUpsertDiffer() throws SQLException {
    Jdbc.execute(first, "CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT)");
    Jdbc.execute(
        first,
        "INSERT INTO farms VALUES (DEFAULT, 'a'), (DEFAULT, 'b') ON CONFLICT (id) DO UPDATE SET name = EXCLUDED.name");
    gives(first, "SELECT * FROM farms ORDER BY id", "[[1, a], [2, b]]");
  }

  @Test
  void whatCannotBeLockedIsRefused() throws SQLException {
    Jdbc.execute(first, "CREATE TABLE t (time TIMESTAMP PRIMARY KEY)");
    for (String statement :
        List.of(
            "SELECT * FROM t FOR UPDATE",
            "SELECT * FROM assets, t FOR UPDATE",
            "SELECT * FROM (SELECT * FROM assets FOR UPDATE) a",
            "SELECT 1 WHERE pg_try_advisory_lock(1)")) {
      fails(first, statement, "0A000");
    }
  }

  private Future<?> waitInSecond(String statement) throws Exception {
    var task =
        new FutureTask<>(() -> {
          Jdbc.execute(second, statement);
          return statement;
        });
    Thread.startVirtualThread(task);
    String waiters =
        "SELECT 1 FROM system.session_locks WHERE database = current_database() AND NOT granted";
    Pause.until(
        "the statement to wait",
        Duration.ofSeconds(20),
        () -> cluster.http().execute(database, waiters).size() > 0);
    return task;
  }

  private static void gives(Connection connection, String query, String rows) throws SQLException {
    assertThat(Jdbc.query(connection, query)).as(query).hasToString(rows);
  }

  private static void fails(Connection connection, String statement, String state) {
    assertThatThrownBy(() -> Jdbc.execute(connection, statement))
        .as(statement)
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state));
  }
}
