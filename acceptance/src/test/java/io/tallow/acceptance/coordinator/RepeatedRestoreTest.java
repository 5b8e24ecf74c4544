package io.tallow.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.load.SingleServer;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeat under an idempotency key is the same request, though the folder has moved on. */
final class RepeatedRestoreTest {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreOfAllRunsOnce(boolean isArchive) throws Exception {
    try (var first = start("first");
        var second = start("second")) {
      String folder = "folder=" + root.resolve("folder");
      first.client().execute(null, "CREATE DATABASE north");
      save(first.client(), folder, isArchive);
      TallowClient keyed = second.client().withHeader("Idempotency-Key", "move");
      String id = finish(keyed, "restore?all=true&" + folder);

      second.client().execute(null, "DROP DATABASE north");
      save(first.client(), folder, isArchive);

      assertThat(finish(keyed, "restore?all=true&" + folder)).isEqualTo(id);
      assertThat(second.client().sql("north", "SHOW TABLES").text()).contains("database not found");
    }
  }

  private SingleServer start(String name) throws Exception {
    return SingleServer.start(Files.createDirectory(root.resolve(name)), List.of(), "-Xmx400m");
  }

  private static void save(TallowClient client, String folder, boolean isArchive)
      throws IOException {
    finish(client, (isArchive ? "archive/start?" : "backup?all=true&incremental=true&") + folder);
    String query = "SELECT 1 FROM system.archive WHERE recoverable_to > '" + Instant.now() + "'";
    Pause.until("a round", LIMIT, () -> !isArchive || client.execute(null, query).size() == 1);
  }

  /** Gives the procedure's id. */
  private static String finish(TallowClient client, String request) throws IOException {
    Reply reply = client.withTimeout(LIMIT).post("/admin/" + request + "&wait=150", new byte[0]);
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.text().replaceAll("(?s)^\\{\\s*\"id\":\\s*(\\d+).*", "$1");
  }
}
