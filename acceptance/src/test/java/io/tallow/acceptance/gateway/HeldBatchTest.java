package io.tallow.acceptance.gateway;

import static io.tallow.acceptance.gateway.PostgresMessages.postgresPortOf;
import static io.tallow.acceptance.gateway.PostgresMessages.readUntil;
import static io.tallow.acceptance.gateway.PostgresMessages.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.bench.load.SingleServer;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A driver's batch whose end comes late. */
class HeldBatchTest {
  private static final String INSERT = "INSERT INTO t VALUES (now(), (SELECT max(v) FROM t))";

  @TempDir Path folder;

  /** It is skipped if the subquery happens to run after the truncation. */
  @Test
  @ExpectedToFail(
      value = "a subquery runs at Execute, and its value is stored at Sync like a literal",
      withExceptions = AssertionError.class)
  void itBringsBackNoValueThatATruncationRemoved() throws IOException {
    try (SingleServer server = SingleServer.start(folder, List.of(), "")) {
      TallowClient client = server.client();
      client.execute(null, "CREATE DATABASE d");
      client.execute("d", "CREATE TABLE t (time TIMESTAMP PRIMARY KEY, v BIGINT)");
      client.execute("d", "INSERT INTO t VALUES (now(), 42)");
      try (Socket session = postgresPortOf(client)) {
        send(session, "", "\0\3\0\0user\0anyone\0database\0d\0\0".getBytes(UTF_8));
        readUntil(session, "Z");
        send(session, "P", ("\0" + INSERT + "\0\0\0").getBytes(UTF_8));
        send(session, "B", new byte[8]);
        send(session, "E", new byte[5]);
        Pause.sleep(Duration.ofSeconds(1));
        client.execute("d", "TRUNCATE t PURGE");
        send(session, "S", new byte[0]);
        readUntil(session, "Z");
      }

      long values = client.execute("d", "SELECT count(v) FROM t").integer(0, 0);
      assumeTrue(values > 0);
      assertThat(values).isZero();
    }
  }
}
