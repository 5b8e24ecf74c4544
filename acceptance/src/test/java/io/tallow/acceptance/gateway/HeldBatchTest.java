package io.tallow.acceptance.gateway;

import static io.tallow.acceptance.gateway.PostgresMessages.postgresPortOf;
import static io.tallow.acceptance.gateway.PostgresMessages.readUntil;
import static io.tallow.acceptance.gateway.PostgresMessages.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.load.SingleServer;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A driver's batch whose end comes late, after its subquery has run and its tables changed. */
class HeldBatchTest {
  private static final String COLUMNS = " (time TIMESTAMP PRIMARY KEY, v BIGINT)";
  private static SingleServer server;
  private static TallowClient client;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    server = SingleServer.start(folder, List.of(), "");
    client = server.client();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void createTables() throws IOException {
    run("DROP DATABASE IF EXISTS d; CREATE DATABASE d");
    run("CREATE TABLE t" + COLUMNS + "; CREATE TABLE u" + COLUMNS);
    run("CREATE TABLE other" + COLUMNS + "; CREATE VIEW w AS SELECT v FROM t");
    run("INSERT INTO t VALUES (now(), 42)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "t | t | TRUNCATE t PURGE",
        "u | t | TRUNCATE t PURGE; TRUNCATE u PURGE",
        "u | w | TRUNCATE t PURGE; TRUNCATE u PURGE",
        "u | t | ALTER TABLE t DROP COLUMN v CASCADE; TRUNCATE u PURGE",
        "u | t | TRUNCATE t PURGE; ALTER TABLE u DROP COLUMN v; ALTER TABLE u ADD COLUMN v BIGINT",
        "t | t | TRUNCATE t PURGE; ALTER TABLE t SET (ttl = '9 days')",
        "t | t | DROP TABLE t CASCADE; CREATE TABLE t" + COLUMNS,
        "t | t | DROP DATABASE d; CREATE DATABASE d; CREATE TABLE t"
            + COLUMNS
            + "; CREATE TABLE other"
            + COLUMNS
      })
  void itBringsBackNoValueThatWasRemoved(String target, String source, String changes)
      throws IOException {
    String reply = copyAcross(target, source, changes);

    assertThat(client.execute("d", "SELECT count(*) FROM " + target).integer(0, 0)).isZero();
    assertThat(reply).contains("run it again", "no INSERT");
    assertThat(client.execute("d", "SELECT count(*) FROM other").integer(0, 0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "TRUNCATE t PURGE",
    "TRUNCATE u PURGE",
    "TRUNCATE u PURGE; TRUNCATE other PURGE",
    "ALTER TABLE t ADD COLUMN x BIGINT; ALTER TABLE u ADD COLUMN x BIGINT",
    "TRUNCATE t PURGE; ALTER TABLE u ADD COLUMN x BIGINT; ALTER TABLE u RENAME x TO y; ALTER TABLE u DROP y",
    "ALTER TABLE t SET (ttl = '9 days'); ALTER TABLE u SET (ttl = '9 days')"
  })
  void itIsStoredIfSomeOrderExplainsIt(String changes) throws IOException {
    assertThat(copyAcross("u", "t", changes)).doesNotContain("ERROR");
    assertThat(client.execute("d", "SELECT sum(v)::bigint FROM u").integer(0, 0)).isEqualTo(42);
  }

  @Test
  void itIsNotStoredOnceARaisedTtlCouldKeepWhatHadExpired() throws IOException {
    String changes = "ALTER TABLE t SET (ttl = '1 day'); ALTER TABLE t SET (ttl = '365 days')";

    assertThat(copyAcross("t", "t", changes)).contains("run it again", "no INSERT");
    assertThat(client.execute("d", "SELECT count(*) FROM t").integer(0, 0)).isEqualTo(1);
  }

  private static String copyAcross(String target, String source, String changes)
      throws IOException {
    try (Socket session = postgresPortOf(client)) {
      send(session, "", "\0\3\0\0user\0anyone\0database\0d\0\0".getBytes(UTF_8));
      readUntil(session, "Z");
      String before = queriesEnded();
      for (String insert :
          List.of(
              "INSERT INTO other VALUES (now(), 0)",
              "INSERT INTO %s (time, v) VALUES (now(), (SELECT max(v) FROM %s))"
                  .formatted(target, source))) {
        send(session, "P", ("\0" + insert + "\0\0\0").getBytes(UTF_8));
        send(session, "B", new byte[8]);
        send(session, "E", new byte[5]);
      }
      Pause.until("the subquery runs", Duration.ofMinutes(1), () -> !queriesEnded().equals(before));
      run(changes);
      send(session, "S", new byte[0]);
      return new String(readUntil(session, "EZ"), UTF_8);
    }
  }

  private static String queriesEnded() throws IOException {
    return new TallowClient(URI.create("http://127.0.0.1:" + (client.url().getPort() + 2)))
        .get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith("tallow_request_seconds_count") && line.contains("query"))
        .findFirst()
        .orElseThrow();
  }

  private static void run(String statements) throws IOException {
    for (String statement : statements.split(";", -1)) {
      client.execute(statement.contains("DATABASE") ? null : "d", statement);
    }
  }
}
