package io.tallow.acceptance.coordinator;

import static io.tallow.acceptance.coordinator.Minio.SECRET;
import static io.tallow.acceptance.coordinator.Minio.tallow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.acceptance.Relay;
import io.tallow.bench.load.SingleServer;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Backups to a real MinIO, from one server to another. */
class S3BackupTest {

  private static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir static Path folder;
  private static String endpoint;
  private static Minio minio;
  private static S3Client s3;
  private static Relay link;
  private static SingleServer source;
  private static SingleServer target;

  @BeforeAll
  static void startMinio() throws IOException {
    minio = new Minio(folder);
    endpoint = minio.endpoint;
    s3 = minio.s3;
    link = new Relay(URI.create(endpoint));
    source = minio.start("source", link.url(), SECRET);
    target = minio.start("target", link.url(), SECRET);
    source.client().execute(null, "CREATE DATABASE north");
  }

  @AfterAll
  static void stopMinio() throws Exception {
    for (AutoCloseable started : new AutoCloseable[] {source, target, link, minio}) {
      if (started != null) {
        started.close();
      }
    }
  }

  @Test
  void aClusterIsBackedUpInStepsAndRestoredElsewhere() throws IOException {
    String place = "s3://archive/plant 1/";
    source
        .client()
        .post("/admin/tokens/create?name=meters&db=north&right=write", new byte[0])
        .orThrow();
    for (int day = 1; day <= 3; day++) {
      source.client().store("north", "t,farm=a n=1i " + day);
      tallow(source, "backup", "--all", "--incremental", "--keep=2", place);
    }
    assertThat(tallow(target, "backups", place))
        .containsPattern("(?s)2 .*north.*3 .*north")
        .doesNotContainPattern("(?m)^\\W*1 ");
    assertThatThrownBy(() -> tallow(source, "backup", "--db=north", "s3://absent/x"))
        .hasMessageContaining("bucket does not exist");

    tallow(target, "restore", "--db=earlier", "--from=north", "--number=2", place);
    tallow(target, "restore", "--all", place);
    assertThat(
            target
                .client()
                .execute("north", "SELECT (SELECT count(*) FROM earlier.t), count(*) FROM t")
                .rows())
        .hasToString("[[2, 3]]");
    assertThat(tallow(target, "tokens", "list")).contains("meters");

    // Its regions have other contents under the same ids.
    assertThatThrownBy(() -> tallow(target, "backup", "--all", "--incremental", place))
        .hasMessageContaining("another cluster");

    for (S3Object object :
        s3.listObjectsV2(request -> request.bucket("archive").prefix("plant 1/data/regions/"))
            .contents()) {
      s3.putObject(
          request -> request.bucket("archive").key(object.key()),
          RequestBody.fromString("damaged"));
    }
    assertThatThrownBy(() -> tallow(target, "restore", "--db=again", "--from=north", place))
        .hasMessageContaining("is damaged");
    assertThat(target.client().execute(null, "SHOW DATABASES").rows())
        .hasToString("[[earlier], [north]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NoSuchKey", "NotFound"})
  void pruningGoesOnPastKeysThatAreAlreadyGone(String code) throws IOException {
    String place = "s3://archive/" + code;
    link.rewriteReplies(reply -> reply.startsWith("HTTP/1.1 204") ? refusal(404, code) : reply);
    try {
      for (int day = 1; day <= 3; day++) {
        tallow(source, "backup", "--db=north", "--incremental", place);
      }
      tallow(source, "backup", "--db=north", "--incremental", "--keep=1", place);
    } finally {
      link.rewriteReplies(reply -> reply);
    }

    assertThat(tallow(target, "backups", place))
        .containsPattern("(?m)^\\W*4 ")
        .doesNotContainPattern("(?m)^\\W*[123] ");
  }

  @Test
  void anUploadThatWasDamagedOnItsWayIsSentAgain() throws IOException {
    var damaged = new AtomicBoolean();
    link.rewriteReplies(reply ->
        reply.contains("Content-Length: 0\r") && reply.contains("ETag") && !damaged.getAndSet(true)
            ? refusal(400, "BadDigest")
            : reply);
    try {
      tallow(source, "backup", "--db=north", "s3://archive/noisy");
    } finally {
      link.rewriteReplies(reply -> reply);
    }

    assertThat(damaged).isTrue();
    assertThat(tallow(target, "backups", "s3://archive/noisy")).contains("north");
  }

  private static String refusal(int status, String code) {
    String body = "<Error><Code>" + code + "</Code><Message>refused</Message></Error>";
    return "HTTP/1.1 %d No\r\nContent-Length: %d\r\n\r\n%s".formatted(status, body.length(), body);
  }

  @Test
  void aWrongKeyOrAddressIsNamed() throws IOException {
    expectRefusal(
        minio.start("keyless", endpoint, ""), "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    expectRefusal(minio.start("guessing", endpoint, "wrong"), "403");
    // A server of this test that hangs up on every caller.
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> hangUp(listener));
      String deaf = "http://127.0.0.1:" + listener.getLocalPort();
      expectRefusal(minio.start("lost", deaf, SECRET), deaf + " cannot be used");
    }
  }

  private static void hangUp(ServerSocket listener) {
    try {
      while (true) {
        listener.accept().close();
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  @Test
  void anOutageCostsTimeAndIsNamed() throws IOException {
    source.client().execute(null, "CREATE DATABASE waiting");
    try {
      source.client().store("waiting", "t,farm=a n=1i 1");
      link.cut();
      long backup = begin(source, "backup?db=waiting&folder=s3://archive/outage&incremental=true");
      awaitError(backup, "plan");
      link.holdAt("PUT /archive/outage/data/regions/");
      link.mend();
      Pause.until("an upload", LIMIT, () -> link.held() > 0);
      link.cut();
      awaitError(backup, "copy");
      link.release();
      link.mend();
      assertThat(awaitEnd(source, backup)).isEqualTo("succeeded");
      assertThat(tallow(target, "backups", "s3://archive/outage")).contains("waiting");
    } finally {
      link.release();
      link.mend();
      source.client().execute(null, "DROP DATABASE waiting");
    }
  }

  @Test
  void aRepeatedStepSendsNoObjectAgainAndACancelledBackupLeavesTheFolderUsable()
      throws IOException {
    source.client().execute(null, "CREATE DATABASE slow WITH (regions = 1)");
    try {
      source.client().store("slow", "t,farm=a n=1i 1");
      link.holdAt("PUT /archive/slow/data/regions/");
      long backup = begin(source, "backup?db=slow&folder=s3://archive/slow&incremental=true");
      Pause.until("an upload", LIMIT, () -> link.held() > 0);
      for (int repeat = 0; repeat < 3; repeat++) {
        administer(source, "procedures/suspend?id=" + backup);
        administer(source, "procedures/resume?id=" + backup);
        Pause.sleep(Duration.ofMillis(300));
      }
      assertThat(link.held()).isEqualTo(1);

      administer(source, "procedures/cancel?id=" + backup);
      assertThat(awaitEnd(source, backup)).isEqualTo("rolled_back");
      link.release();
      Pause.until(
          "the late upload",
          LIMIT,
          () -> s3.listObjectsV2(r -> r.bucket("archive").prefix("slow/data/")).keyCount() > 0);
      assertThatThrownBy(() -> tallow(target, "backup", "--all", "s3://archive/slow"))
          .hasMessageContaining("another cluster");
      tallow(source, "backup", "--db=slow", "--incremental", "s3://archive/slow");
    } finally {
      link.release();
      source.client().execute(null, "DROP DATABASE slow");
    }
  }

  @Test
  void aRestoreThatHangsHoldsUpNoOtherFolderAndEndsLater() throws IOException {
    source.client().execute(null, "CREATE DATABASE wide WITH (regions = 16)");
    try {
      for (int farm = 0; farm < 200; farm++) {
        source.client().store("wide", "t,farm=f" + farm + " n=1i 1");
      }
      tallow(source, "backup", "--db=wide", "s3://archive/wide");
      link.holdAt("GET /archive/wide/data/regions/");
      long hung = begin(source, "restore?db=late&folder=s3://archive/wide&ttl=none");
      Pause.until("a download", LIMIT, () -> link.held() > 0);

      String local = "&folder=" + folder.resolve("local");
      assertThat(awaitEnd(source, begin(source, "backup?db=wide" + local))).isEqualTo("succeeded");
      assertThat(awaitEnd(source, begin(source, "restore?db=early" + local)))
          .isEqualTo("succeeded");

      link.release();
      assertThat(awaitEnd(source, hung)).isEqualTo("succeeded");
      String counts = "SELECT (SELECT count(*) FROM early.t), count(*) FROM late.t";
      assertThat(source.client().execute("wide", counts).rows()).hasToString("[[200, 200]]");
    } finally {
      link.release();
      for (String database : List.of("wide", "early", "late")) {
        source.client().execute(null, "DROP DATABASE IF EXISTS " + database);
      }
    }
  }

  @Test
  void ofTwoClustersThatFindAPrefixEmptyOneGetsIt() throws IOException {
    link.holdAt("PUT /archive/contested/");
    long first = begin(source, "backup?all=true&folder=s3://archive/contested");
    long second = begin(target, "backup?all=true&folder=s3://archive/contested");
    Pause.until("both claims", LIMIT, () -> link.held() == 2);
    link.release();
    assertThat(List.of(awaitEnd(source, first), awaitEnd(target, second)))
        .containsExactlyInAnyOrder("succeeded", "rolled_back");
    assertThat(tallow(target, "backups", "s3://archive/contested")).containsPattern("(?m)^\\W*1 ");
  }

  private static long begin(SingleServer server, String call) throws IOException {
    return Json.MAPPER.readTree(administer(server, call + "&wait=0")).get("id").asLong();
  }

  private static String administer(SingleServer server, String call) throws IOException {
    return server.client().post("/admin/" + call, new byte[0]).orThrow().text();
  }

  private static String column(SingleServer server, long procedure, String expression)
      throws IOException {
    String query = "SELECT " + expression + " FROM system.procedures WHERE id = " + procedure;
    return server.client().execute(null, query).text(0, 0);
  }

  private static void awaitError(long procedure, String step) throws IOException {
    Pause.until(
        "an error", LIMIT, () -> !column(source, procedure, "coalesce(error, '')").isEmpty());
    assertThat(column(source, procedure, "concat_ws(' ', state, step, error)"))
        .startsWith("running " + step)
        .contains(link.url() + " cannot be used");
  }

  private static String awaitEnd(SingleServer server, long procedure) throws IOException {
    Pause.until(
        "the end", LIMIT, () -> !column(server, procedure, "state").matches("queued|running"));
    return column(server, procedure, "state");
  }

  private static void expectRefusal(SingleServer server, String reason) {
    try (server) {
      assertThatThrownBy(() -> tallow(server, "backup", "--all", "s3://archive/refused"))
          .hasMessageContaining(reason);
      assertThatThrownBy(() -> tallow(server, "restore", "--all", "s3://archive/refused"))
          .hasMessageContaining(reason);
    }
  }
}
