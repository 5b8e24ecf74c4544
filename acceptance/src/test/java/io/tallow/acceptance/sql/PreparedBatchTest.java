package io.tallow.acceptance.sql;

import static io.tallow.acceptance.gateway.PostgresMessages.postgresPortOf;
import static io.tallow.acceptance.gateway.PostgresMessages.readUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.acceptance.gateway.PostgresMessages;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** One prepared statement, run several times before a Sync. */
class PreparedBatchTest extends InDatabase {
  @Test
  void anUpsertOnAUniqueColumnCanBeDescribed() throws Exception {
    run("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT UNIQUE, kw BIGINT)");
    try (var upsert =
        connection.prepareStatement(
            "INSERT INTO farms (name, kw) VALUES (?, ?) ON CONFLICT (name) DO UPDATE SET kw = EXCLUDED.kw")) {
      assertThat(upsert.getParameterMetaData().getParameterTypeName(2)).isEqualTo("int8");
    }
  }

  @Test
  void aDriverIsNotToldToRepeatABatchThatHasTakenEffectInPart() throws Exception {
    run("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO t VALUES (1, 0)");
    try (Socket socket = postgresPortOf(cluster.http())) {
      socket.setSoTimeout(60_000);
      send(socket, "", "\0\3\0\0user\0any\0database\0" + database + "\0\0");
      send(socket, "P", "\0UPDATE t SET n = n + 1 RETURNING *\0\0\0");
      send(socket, "D", "S\0");
      execute(socket, "H");
      readUntil(socket, "C");
      run("ALTER TABLE t ADD COLUMN more TEXT");
      execute(socket, "S");

      assertThat(new String(readUntil(socket, "E"), UTF_8))
          .contains("1 earlier statement took effect")
          .doesNotContain("RevalidateCachedQuery", "cached plan");
    }
    expect("SELECT n FROM t", "[[1]]");
  }

  private static void execute(Socket socket, String lastMessage) throws IOException {
    send(socket, "B", "\0".repeat(8));
    send(socket, "E", "\0".repeat(5));
    send(socket, lastMessage, "");
  }

  private static void send(Socket socket, String type, String body) throws IOException {
    PostgresMessages.send(socket, type, body.getBytes(UTF_8));
  }
}
