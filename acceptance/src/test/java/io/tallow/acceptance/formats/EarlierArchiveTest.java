package io.tallow.acceptance.formats;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Restores the archive and the backups that release 0.6.0 writes. */
@EnabledIfEnvironmentVariable(named = "TALLOW_V6", matches = ".+")
class EarlierArchiveTest {
  private static final List<String> EARLIER =
      List.of("sh", "-c", "shift; exec \"$TALLOW_V6\" \"$@\"", "sh");

  /** Each has about 40 MB of entries, so their chain does not fit in the second site's heap. */
  private static final int ROUNDS = 6;

  @TempDir Path folder;

  @Test
  void everyKindOfRestoreWorksEvenFromAChainThatIsLargerThanTheHeap() throws Exception {
    String archive = "folder=" + folder.resolve("archive");
    String backups = "folder=" + folder.resolve("backups");
    Instant moment;
    long delete;
    String history;
    try (var first =
        SingleServer.start(Files.createDirectory(folder.resolve("first")), EARLIER, "-Xmx1g")) {
      TallowClient client = first.client();
      client.execute(null, "CREATE DATABASE north");
      client.execute("north", "CREATE TABLE assets (name TEXT PRIMARY KEY, details TEXT)");
      client.store("north", "t n=1i 1\nt n=2i 2");
      order(client, "backup?all=true&incremental=true&" + backups);
      client.post("/admin/flush?db=north", new byte[0]).orThrow();
      client.store("north", "t n=4i 4");
      order(client, "backup?all=true&incremental=true&" + backups);
      order(client, "archive/start?keep=7776000&" + archive);
      awaitRound(client);
      for (int round = 1; round <= ROUNDS; round++) {
        for (int i = 0; i < 4; i++) {
          client.execute(
              "north",
              "BEGIN; INSERT INTO assets SELECT 'asset ' || i, repeat(md5(i::text), 30) FROM generate_series(1, 2000) i; INSERT INTO assets VALUES ('edition', '%d'); COMMIT"
                  .formatted(round));
        }
        awaitRound(client);
      }
      moment = Instant.now();
      Pause.sleep(Duration.ofSeconds(2));
      client.execute("north", "DELETE FROM t WHERE n < 4");
      delete = client.execute(null, "SELECT max(procedure_id) FROM system.changes").integer(0, 0);
      history = handOver(client);
    }

    try (var second =
        SingleServer.start(
            Files.createDirectory(folder.resolve("second")), List.of(), "-Xmx400m")) {
      TallowClient client = second.client();
      String attach = "restore?all=true&attach=true&history=%s&%s".formatted(history, archive);
      assertThat(outcomeOf(client, attach)).contains("add --old-site-stopped");
      order(client, attach + "&old_site_stopped=true");
      assertThat(
              client
                  .execute("north", "SELECT details FROM assets WHERE name = 'edition'")
                  .text(0, 0))
          .isEqualTo("" + ROUNDS);
      assertThat(sum(client, "north")).isEqualTo(4);

      order(client, "restore?db=timed&from=north&at=%s&%s".formatted(moment, archive));
      order(
          client,
          "restore?db=undone&from=north&before=%d&history=%s&%s"
              .formatted(delete, history, archive));
      order(client, "restore?db=nightly&from=north&" + backups);
      order(client, "restore?db=older&from=north&number=1&" + backups);
      assertThat(
              List.of(
                  sum(client, "timed"),
                  sum(client, "undone"),
                  sum(client, "nightly"),
                  sum(client, "older")))
          .containsExactly(7L, 7L, 7L, 3L);

      order(client, "archive/start?" + archive);
      assertThat(client.execute(null, "SELECT keep_seconds FROM system.archive").integer(0, 0))
          .isEqualTo(7_776_000);
    }
  }

  @Test
  void aSiteThatStillRunsIsTakenOverByItsHandOversNameUnlessItHasCancelled() throws Exception {
    String archive = "folder=" + folder.resolve("archive");
    try (var first =
            SingleServer.start(
                Files.createDirectory(folder.resolve("first")), EARLIER, "-Xmx400m");
        var second =
            SingleServer.start(
                Files.createDirectory(folder.resolve("second")), List.of(), "-Xmx400m")) {
      TallowClient old = first.client();
      old.execute(null, "CREATE DATABASE north");
      old.store("north", "t n=1i 1");
      order(old, "archive/start?" + archive);
      awaitRound(old);
      String attach = "restore?all=true&attach=true&%s&history=".formatted(archive);

      String cancelled = handOver(old);
      order(old, "archive/hand-over?cancel=true");
      old.store("north", "t n=2i 2");
      assertThat(outcomeOf(second.client(), attach + cancelled)).contains("was cancelled");

      String history = handOver(old);
      String insert = "INSERT INTO t (time, n) VALUES (now(), 4)";
      assertThat(old.withHeader("Idempotency-Key", "one").sql("north", insert).status())
          .isEqualTo(503);
      awaitRound(old);
      order(second.client(), attach + history);
      assertThat(sum(second.client(), "north")).isEqualTo(3);

      TallowClient keyed = second.client().withHeader("Idempotency-Key", "one");
      keyed.execute("north", insert);
      keyed.execute("north", insert);
      assertThat(sum(second.client(), "north")).isEqualTo(7);
    }
  }

  private static String handOver(TallowClient client) throws IOException {
    return order(client, "archive/hand-over?cancel=false")
        .replaceAll("(?s).*\\(history (\\S+)\\).*", "$1");
  }

  private static String order(TallowClient client, String request) throws IOException {
    String outcome = outcomeOf(client, request);
    assertThat(outcome).contains("\"succeeded\"");
    return outcome;
  }

  private static String outcomeOf(TallowClient client, String request) throws IOException {
    Reply reply = client.post("/admin/" + request + "&wait=0", new byte[0]);
    if (reply.status() >= 400) {
      return reply.text();
    }
    String id = reply.text().replaceAll("(?s)^\\{\\s*\"id\":\\s*(\\d+).*", "$1");
    String show = "/admin/procedures/show?wait=1&id=" + id;
    Pause.until(
        request,
        Duration.ofMinutes(3),
        () -> !client.get(show).text().matches("(?s).*\"finished_at_millis\":\\s*0\\b.*"));
    return client.get(show).text();
  }

  private static void awaitRound(TallowClient client) throws IOException {
    String query =
        "SELECT 1 FROM system.archive WHERE recoverable_to > '%s'".formatted(Instant.now());
    Pause.until("a round", Duration.ofMinutes(3), () -> client.execute(null, query).size() == 1);
  }

  private static long sum(TallowClient client, String database) throws IOException {
    return client.execute(database, "SELECT sum(n)::bigint FROM t").integer(0, 0);
  }
}
