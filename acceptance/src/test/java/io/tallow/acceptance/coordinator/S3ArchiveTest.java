package io.tallow.acceptance.coordinator;

import static io.tallow.acceptance.coordinator.Minio.SECRET;
import static io.tallow.acceptance.coordinator.Minio.tallow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.acceptance.Relay;
import io.tallow.bench.load.SingleServer;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive in a real MinIO, written by one server and restored by another. */
class S3ArchiveTest {
  private static final String PLACE = "s3://archive/plant 1";
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir Path folder;

  @Test
  void aMistakeIsUndoneAndALostSiteComesBackElsewhere() throws Exception {
    try (var minio = new Minio(folder);
        var link = new Relay(URI.create(minio.endpoint));
        var second = minio.start("second", link.url(), SECRET)) {
      Instant between;
      try (var first = minio.start("first", link.url(), SECRET)) {
        assertThatThrownBy(() -> tallow(first, "archive", "start", "s3://absent/x"))
            .hasMessageContaining("bucket does not exist");
        first.client().execute(null, "CREATE DATABASE north");
        first
            .client()
            .post("/admin/tokens/create?name=meters&db=north&right=write", new byte[0])
            .orThrow();
        write(first, 1);
        first.client().post("/admin/flush?db=north", new byte[0]).orThrow();
        tallow(first, "archive", "start", "--keep=14d", PLACE);
        Pause.until("a round", LIMIT, () -> isTrue(first, "recoverable_to IS NOT NULL"));

        link.cut();
        write(first, 2);
        between = Instant.now();
        Pause.until(
            "the outage to show",
            LIMIT,
            () -> isTrue(first, "lag > 12 AND error LIKE '%cannot be used%'"));
        write(first, 3);
        first.client().execute("north", "DELETE FROM t WHERE n > 1");
        link.mend();
        String delete =
            first
                .client()
                .execute(
                    null, "SELECT procedure_id FROM system.changes WHERE statement LIKE 'DELETE%'")
                .text(0, 0);
        tallow(first, "restore", "--db=undone", "--from=north", "--before=" + delete, PLACE);
        assertThat(sum(first, "undone")).isEqualTo(6);
        assertThat(isTrue(first, "lag < 12 AND keep_seconds = 14 * 86400")).isTrue();
      }

      assertThat(tallow(second, "backups", PLACE)).containsPattern("[0-9a-f]{12}.*(true|t) .*Z.*Z");
      link.rewriteReplies(piece -> piece.replace("206 Partial Content", "403 Forbidden"));
      assertThatThrownBy(() -> tallow(second, "restore", "--all", PLACE))
          .hasMessageContainingAll("403", "plant 1/data/histories/");
      link.rewriteReplies(piece -> piece);
      tallow(second, "restore", "--all", PLACE);
      tallow(second, "restore", "--db=earlier", "--from=north", "--at=" + between, PLACE);
      assertThat(sum(second, "north")).isEqualTo(1);
      assertThat(sum(second, "earlier")).isEqualTo(3);
      assertThat(tallow(second, "tokens", "list")).contains("meters");

      tallow(second, "archive", "start", PLACE);
      Pause.until(
          "the first site's claim", LIMIT, () -> isTrue(second, "other_claims IS NOT NULL"));
      String claim =
          second.client().execute(null, "SELECT other_claims FROM system.archive").text(0, 0);
      tallow(second, "archive", "forget", claim, PLACE);
      tallow(second, "archive", "stop");
      assertThat(second.client().execute(null, "SELECT * FROM system.archive").size()).isZero();
      assertThat(tallow(second, "backups", PLACE)).containsPattern(claim + ".* (false|f) ");
    }
  }

  @Test
  void aSiteHandsOverAndTheNextServesFromTheBucket() throws Exception {
    try (var minio = new Minio(folder);
        var link = new Relay(URI.create(minio.endpoint));
        var first = minio.start("first", minio.endpoint, SECRET);
        var second = minio.start("second", link.url(), SECRET)) {
      first.client().execute(null, "CREATE DATABASE north");
      write(first, 1);
      first.client().post("/admin/flush?db=north", new byte[0]).orThrow();
      tallow(first, "archive", "start", PLACE);
      Pause.until("a round", LIMIT, () -> isTrue(first, "recoverable_to IS NOT NULL"));
      write(first, 2);
      String history =
          tallow(first, "archive", "hand-over").replaceAll("(?s).*\\(history (\\S+)\\).*", "$1");
      Reply refusal = first.client().write("north", "t,farm=a n=9i 9");
      assertThat(refusal.status()).isEqualTo(503);
      assertThat(refusal.text()).contains("hand-over --cancel");

      for (String name : List.of("at", "before", "history", "number", "ttl")) {
        String path = "/admin/restore?all=true&folder=s3://archive/any&" + name + "=";
        assertThat(second.client().post(path, new byte[0]).text()).contains(name + "' is empty");
      }
      tallow(second, "restore", "--all", "--attach", "--history", history, PLACE);
      write(second, 3);
      assertThat(sum(second, "north")).isEqualTo(6);
      Pause.until(
          "the fetches", LIMIT, () -> !tallow(second, "backups", PLACE).contains("attach-"));
      link.cut();
      assertThat(sum(second, "north")).isEqualTo(6);

      assertThat(first.client().get("/health").status()).isEqualTo(503);
      assertThat(first.client().post("/admin/archive/hand-over?cancel=true", new byte[0]).text())
          .contains("another site has taken over");
      tallow(first, "archive", "hand-over", "--cancel", "--force");
      write(first, 9);
    }
  }

  @Test
  void aCancellationThatLandsAfterItHasFailedLetsOnlyOneSiteServe() throws Exception {
    try (var minio = new Minio(folder);
        var link = new Relay(URI.create(minio.endpoint));
        var first = minio.start("first", link.url(), SECRET);
        var second = minio.start("second", minio.endpoint, SECRET)) {
      first.client().execute(null, "CREATE DATABASE north");
      write(first, 1);
      tallow(first, "archive", "start", PLACE);
      Pause.until("a round", LIMIT, () -> isTrue(first, "recoverable_to IS NOT NULL"));
      tallow(first, "archive", "hand-over");

      link.holdAt("claims/hand-over-");
      assertThatThrownBy(() -> tallow(first, "archive", "hand-over", "--cancel"))
          .hasMessageContaining("it does not answer");
      link.release();
      Pause.until(
          "its upload",
          LIMIT,
          () ->
              minio.s3.listObjectsV2(request -> request.bucket("archive")).contents().stream()
                  .anyMatch(each -> each.key().matches(".*/hand-over-[^.]*")));

      tallow(second, "restore", "--all", PLACE);
      write(second, 2);
      assertThatThrownBy(() -> tallow(first, "archive", "hand-over", "--cancel"))
          .hasMessageContaining("another site has taken over, and");
      assertThat(first.client().write("north", "t,farm=a n=9i 9").status()).isEqualTo(503);
    }
  }

  @Test
  void anAttachRecordsItsTakeoverThoughTheBucketRefusesThatOnce() throws Exception {
    takeOverDespiteOneRefusal("restore", "--all", "--attach", PLACE);
  }

  @Test
  void aCopyRecordsItsTakeoverThoughTheBucketRefusesThatOnce() throws Exception {
    takeOverDespiteOneRefusal("restore", "--all", PLACE);
  }

  @Test
  void aSiteThatMayOnlyReadTakesOverOnlyOnTheOperatorsWord() throws Exception {
    try (var minio = new Minio(folder);
        var link = new Relay(URI.create(minio.endpoint));
        var first = minio.start("first", minio.endpoint, SECRET);
        var second = minio.start("second", link.url(), SECRET)) {
      first.client().execute(null, "CREATE DATABASE north");
      write(first, 1);
      tallow(first, "archive", "start", PLACE);
      Pause.until("a round", LIMIT, () -> isTrue(first, "recoverable_to IS NOT NULL"));
      tallow(first, "archive", "hand-over");

      link.rewriteRequests(
          piece -> piece.startsWith("PUT ") ? piece.replace("/data/", "/date/") : piece);
      assertThatThrownBy(() -> tallow(second, "restore", "--all", PLACE))
          .hasMessageContainingAll("403", "--old-site-stopped");
      tallow(second, "restore", "--db=copy", "--from=north", PLACE);
      tallow(second, "restore", "--all", "--old-site-stopped", PLACE);
      assertThat(sum(second, "north")).isEqualTo(1);
    }
  }

  private void takeOverDespiteOneRefusal(String... restore) throws Exception {
    try (var minio = new Minio(folder);
        var link = new Relay(URI.create(minio.endpoint));
        var first = minio.start("first", minio.endpoint, SECRET);
        var second = minio.start("second", link.url(), SECRET)) {
      first.client().execute(null, "CREATE DATABASE north");
      write(first, 1);
      tallow(first, "archive", "start", PLACE);
      Pause.until("a round", LIMIT, () -> isTrue(first, "recoverable_to IS NOT NULL"));
      tallow(first, "archive", "hand-over");

      // Under another name the upload's signature is wrong, which gets a 403.
      var wasRefused = new AtomicBoolean();
      link.rewriteRequests(piece ->
          piece.startsWith("PUT ") && piece.contains("/hand-over-") && !wasRefused.getAndSet(true)
              ? piece.replace("/hand-over-", "/misspelled")
              : piece);
      tallow(second, restore);
      assertThat(wasRefused).isTrue();
      assertThatThrownBy(() -> tallow(first, "archive", "hand-over", "--cancel"))
          .hasMessageContaining("another site has taken over, and");
    }
  }

  private static void write(SingleServer server, int n) throws IOException {
    server.client().store("north", "t,farm=a n=" + n + "i " + n);
  }

  private static long sum(SingleServer server, String database) throws IOException {
    return server.client().execute(database, "SELECT sum(n)::bigint FROM t").integer(0, 0);
  }

  private static boolean isTrue(SingleServer server, String condition) throws IOException {
    return server.client().execute(null, "SELECT 1 FROM system.archive WHERE " + condition).size()
        == 1;
  }
}
