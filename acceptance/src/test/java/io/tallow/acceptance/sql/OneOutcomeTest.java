package io.tallow.acceptance.sql;

import static io.tallow.acceptance.gateway.PostgresMessages.postgresPortOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallow.acceptance.gateway.PostgresMessages;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/** What a driver is told of a statement is what became of it. */
@Timeout(120)
class OneOutcomeTest extends InDatabase {
  private static final String COPY = "COPY orders (batch) FROM STDIN";
  private static final String ALL_ROWS = "\0\0\0\0\0";

  @ParameterizedTest
  @CsvSource({"false, false, CZ", "false, true, EZ", "true, false, CZ", "true, true, EZ"})
  void aCopyIsConfirmedOnlyOnceItHasCommitted(boolean extended, boolean fails, String replies)
      throws Exception {
    run("CREATE TABLE orders (id BIGSERIAL PRIMARY KEY, batch BIGINT)");
    try (Socket socket = logIn()) {
      if (extended) {
        bind(socket, COPY);
        send(socket, "E", ALL_ROWS);
      } else {
        send(socket, "Q", COPY + "\0");
      }
      repliesUntil(socket, 'G');
      cluster.holdCommits(database, true);
      send(socket, "d", "7\n".repeat(2000));
      send(socket, "c", "");
      if (extended) {
        send(socket, "S", "");
      }
      String commit = awaitProcedureAt("commit");
      if (fails) {
        administer("procedures/cancel?id=" + commit);
      }
      cluster.holdCommits(database, false);

      assertThat(repliesUntil(socket, 'Z')).isEqualTo(replies);
    }
    expect("SELECT count(*) FROM orders", fails ? "[[0]]" : "[[2000]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE t SET n = n + 1 WHERE id = ? RETURNING * | [[3, 3]]",
        "DELETE FROM t WHERE id = ? RETURNING * | [[0, null]]",
        "INSERT INTO t (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING * | [[3, 3]]"
      })
  void aPreparedChangeRunsOnceThoughItsColumnsChange(String sql, String left) throws Exception {
    makeTable();
    try (var change = connection.prepareStatement(sql)) {
      change.unwrap(PGStatement.class).setPrepareThreshold(1);
      for (int id = 1; id <= 3; id++) {
        change.setLong(1, id);
        assertThat(Jdbc.rows(change.executeQuery())).hasSize(1);
        cluster.http().execute(database, "ALTER TABLE t ADD COLUMN more_" + id + " TEXT");
      }
    }
    expect("SELECT count(*), sum(n) FROM t", left);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id UUID PRIMARY KEY DEFAULT gen_random_uuid(),", ""})
  void insertsOfRandomKeysDoNotWaitForEachOther(String key) throws Exception {
    String insert = "INSERT INTO tickets (n) VALUES (1) RETURNING *";
    run("CREATE TABLE tickets (" + key + " n BIGINT)");
    run("BEGIN; " + insert);
    try (var other = cluster.connect(database);
        var statement = other.createStatement()) {
      statement.execute("SET lock_timeout = '5s'; BEGIN; " + insert + "; COMMIT");
    }
    run("COMMIT");
    expect("SELECT count(*) FROM tickets", "[[2]]");
  }

  @Test
  void aTruncateBeforeACopyRemovesNoLaterRow() throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    try (Socket socket = logIn()) {
      send(socket, "Q", "TRUNCATE t; COPY t FROM STDIN\0");
      repliesUntil(socket, 'G');
      cluster.http().store(database, "t n=1i");
      send(socket, "d", "2026-01-01\t2\n");
      send(socket, "c", "");
      assertThat(repliesUntil(socket, 'Z')).isEqualTo("EZ");
    }
    expect("SELECT n FROM t", "[[1]]");
  }

  @Test
  void aTruncateBeforePipelinedInsertsRemovesNoLaterRow() throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    try (Socket socket = logIn()) {
      for (int i = 0; i < 50; i++) {
        String text = i == 0 ? "TRUNCATE t" : "INSERT INTO t VALUES ('2026-01-01', 2)";
        send(socket, "P", "\0" + text + "\0".repeat(3));
        send(socket, "B", "\0".repeat(8));
        send(socket, "E", "\0".repeat(5));
      }
      // The gateway sends replies unasked only while the client goes on sending.
      var heard = new FutureTask<>(() -> repliesUntil(socket, 'C'));
      Thread.startVirtualThread(heard);
      while (!heard.isDone()) {
        send(socket, "C", "P\0");
        Thread.sleep(10);
      }
      assertThat(heard.get()).endsWith("C");
      cluster.http().store(database, "t n=1i");
      send(socket, "S", "");
      assertThat(repliesUntil(socket, 'Z')).endsWith("EZ");
    }
    expect("SELECT n FROM t", "[[1]]");
  }

  @Test
  void aTruncateIsNotAnsweredDuringItsSlowCommit() throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    cluster.holdCommits(database, true);
    try (Socket socket = logIn()) {
      send(socket, "Q", "TRUNCATE t; INSERT INTO t VALUES ('2026-01-01', 2)\0");
      awaitProcedureAt("commit");
      // More bytes make the gateway probe for a hang-up, with a ParameterStatus.
      send(socket, "C", "P\0");
      assertThat(repliesUntil(socket, 'S')).isEqualTo("S");

      cluster.holdCommits(database, false);
      assertThat(repliesUntil(socket, 'Z').replace("S", "")).isEqualTo("CCZ");
    }
    expect("SELECT n FROM t", "[[2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1, 7)",
        "DELETE FROM t WHERE id = 1",
        "TRUNCATE t; INSERT INTO t VALUES (1, 7)",
        "CREATE TABLE u AS SELECT * FROM t; ALTER TABLE t DROP n; ALTER TABLE t ADD n BIGINT",
        "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u VALUES (1, 7); ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
        "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u SELECT * FROM t WHERE n > 100; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
        "CREATE TABLE u (LIKE t INCLUDING ALL); ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
        "UPDATE t SET n = 0 WHERE n > 100; ALTER TABLE t DROP n; ALTER TABLE t ADD n BIGINT",
        "DROP TABLE t; CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO t VALUES (1, 7)"
      })
  void aCommitThatTimedOutUndoesNoLaterWrite(String change) throws Exception {
    makeTable();
    writeAfterATimedOutCommit(change, "INSERT INTO t VALUES (1, 0)");

    expect("SELECT n FROM t WHERE id = 1", "[[0]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "30 days | ALTER TABLE t SET (ttl = '1 day')",
        "none | ALTER TABLE t SET (ttl = '1 day')",
        "30 days | ALTER MATERIALIZED VIEW v SET (ttl = '1 day')",
        "30 days | DROP MATERIALIZED VIEW v",
        "30 days | ALTER MATERIALIZED VIEW v RENAME TO w"
      })
  void aCommitThatTimedOutRemovesNoRowsByAgeAndNoBuckets(String ttl, String change)
      throws Exception {
    run("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT) WITH (ttl = '" + ttl + "')");
    run(
        "CREATE MATERIALIZED VIEW v WITH (ttl = '1 year') AS"
            + " SELECT date_trunc('hour', time) AS time, max(n) AS n FROM t GROUP BY 1");
    writeAfterATimedOutCommit(change, "INSERT INTO t VALUES (now() - INTERVAL '5 days', 7)");

    expect("SELECT n FROM t UNION ALL SELECT n FROM v", "[[7], [7]]");

    run("BEGIN; " + change + "; COMMIT");
  }

  private void writeAfterATimedOutCommit(String change, String write) throws Exception {
    run("BEGIN; " + change + "; SET LOCAL statement_timeout = '2s'");
    administer("steps/hold?step=plan");
    var outcome = CompletableFuture.supplyAsync(() -> catchThrowable(() -> run("COMMIT")));
    String procedure = awaitProcedureAt("plan");
    assertThat(outcome.get()).isNotNull();
    cluster.http().execute(database, write);
    administer("steps/release?step=plan");
    cluster.http().get("/admin/procedures/show?wait=30&id=" + procedure);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO orders (n) SELECT * FROM generate_series(1, 3)",
        "INSERT INTO orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = orders.n + 1"
      })
  void aRequestCannotBeCancelledDuringItsCommit(String sql) throws Exception {
    run("CREATE TABLE orders (id BIGSERIAL PRIMARY KEY, n BIGINT UNIQUE)");
    administer("steps/hold?step=commit");
    var reply = new FutureTask<>(() -> cluster.http().sql(database, sql));
    Thread.startVirtualThread(reply);
    awaitProcedureAt("commit");
    run("SELECT pg_cancel_backend(id) FROM system.queries WHERE statement = '" + sql + "'");
    administer("steps/release?step=commit");

    assertThat(reply.get().status()).isEqualTo(200);
  }

  @Test
  void theRepeatOfACommittedBlockSucceedsThoughItTimesOut() throws Exception {
    makeTable();
    var keyed = cluster.http().withHeader("Idempotency-Key", "once");
    String block =
        "UPDATE t SET n = (SELECT count(*) FROM t a, t b WHERE md5(a.id::text || b.id::text) < '8')"
            + " WHERE id = 1; UPDATE t SET n = n + 1 WHERE id = 2";
    assertThat(keyed.sql(database, block).status()).isEqualTo(200);
    run("INSERT INTO t SELECT id, 0 FROM generate_series(4, 50000) id");
    cluster.http().execute(null, "ALTER DATABASE " + database + " SET (statement_timeout = '2 s')");

    assertThat(keyed.sql(database, block).status()).isEqualTo(200);
    cluster
        .http()
        .execute(null, "ALTER DATABASE " + database + " SET (statement_timeout = 'none')");
    expect("SELECT n FROM t WHERE id = 2", "[[1]]");
  }

  @Test
  void describingAChangeDoesNotMakeIt() throws Exception {
    makeTable();
    try (Socket socket = logIn()) {
      bind(socket, "DELETE FROM t RETURNING *");
      send(socket, "D", "P\0");
      send(socket, "S", "");

      assertThat(repliesUntil(socket, 'Z')).isEqualTo("12TZ");
    }
    expect("SELECT count(*) FROM t", "[[3]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t WHERE id = 1", "UPDATE t SET n = 1 RETURNING n"})
  void aCancelBeforeTheCommitLeavesNoTrace(String sql) throws Exception {
    assertThat(cancelledAt("plan", sql)).hasMessageEndingWith("due to user request");
    expect("SELECT count(*), sum(n) FROM t", "[[3, 0]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET n = 1", "UPDATE t SET n = 1 RETURNING n"})
  void aCancelAfterTheCommitDoesNotDenyIt(String sql) throws Exception {
    assertThat(cancelledAt("publish", sql))
        .satisfiesAnyOf(
            failure -> assertThat(failure).isNull(),
            failure -> assertThat(failure).hasMessageContaining("effect"));
    expect("SELECT sum(n) FROM t", "[[3]]");
  }

  /** Gives the statement's error, if any, once its procedure has ended. */
  private Throwable cancelledAt(String step, String sql) throws Exception {
    makeTable();
    administer("steps/hold?step=" + step);
    var outcome = CompletableFuture.supplyAsync(() -> catchThrowable(() -> run(sql)));
    String procedure = awaitProcedureAt(step);
    connection.unwrap(PGConnection.class).cancelQuery();
    administer("steps/release?step=" + step);
    cluster.http().get("/admin/procedures/show?wait=30&id=" + procedure);
    return outcome.get();
  }

  private void makeTable() throws Exception {
    run("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)");
    run("INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)");
  }

  private String awaitProcedureAt(String step) throws Exception {
    String sql =
        "SELECT id::text FROM system.procedures WHERE database = '%s' AND step = '%s' AND finished_at IS NULL"
            .formatted(database, step);
    while (true) {
      var found = cluster.http().execute(null, sql);
      if (found.size() > 0) {
        return found.text(0, 0);
      }
      Thread.sleep(10);
    }
  }

  private void administer(String request) throws IOException {
    cluster.http().post("/admin/" + request + "&db=" + database, new byte[0]).orThrow();
  }

  private Socket logIn() throws IOException {
    Socket socket = postgresPortOf(cluster.http());
    socket.setSoTimeout(60_000);
    send(socket, "", "\0\3\0\0user\0any\0database\0" + database + "\0\0");
    repliesUntil(socket, 'Z');
    return socket;
  }

  private static void bind(Socket socket, String sql) throws IOException {
    send(socket, "P", "\0" + sql + "\0\0\0");
    send(socket, "B", "\0".repeat(8));
  }

  private static void send(Socket socket, String type, String body) throws IOException {
    PostgresMessages.send(socket, type, body.getBytes(UTF_8));
  }

  private static String repliesUntil(Socket socket, char last) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    var types = new StringBuilder();
    do {
      types.append((char) in.readByte());
      in.skipNBytes(in.readInt() - Integer.BYTES);
    } while (types.charAt(types.length() - 1) != last);
    return types.toString();
  }
}
