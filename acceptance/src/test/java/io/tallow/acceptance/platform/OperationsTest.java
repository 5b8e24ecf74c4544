package io.tallow.acceptance.platform;

import static io.tallow.acceptance.platform.Tallow.refusal;
import static io.tallow.acceptance.platform.Tallow.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.ClusterFile;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does to a running cluster. Each test leaves it whole. */
@Timeout(300)
class OperationsTest {
  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static TallowClient client;
  private static String coordinators;

  @BeforeAll
  static void start() throws IOException {
    int port = Ports.freeRange(20);
    cluster = LocalCluster.start(new ClusterShape(3, 3, 2, 1, 3), folder.resolve("cluster"), port);
    coordinators =
        "--coordinators=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
            .formatted(port + 3, port + 5, port + 7);
    client = cluster.client();
    client.execute(null, "CREATE DATABASE fleet");
    client.store("fleet", "kept,farm=a power=1.5 1\n");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aReplacedCoordinatorCatchesUpAndCarriesTheNextElection() throws IOException {
    cluster.run("replace", "coordinator-1");
    awaitAllUp();
    cluster.kill("coordinator-2");

    client.execute("fleet", "ALTER TABLE kept ADD COLUMN after_replacing BIGINT");

    assertThat(run("sql", "--url", client.url(), "--db=fleet", "SELECT power FROM kept"))
        .contains("1.5");
    cluster.restart("coordinator-2");
    awaitAllUp();
  }

  @Test
  void twoCoordinatorsWaitForTheThirdUntilForced() throws IOException {
    cluster.kill("coordinator-2", "coordinator-3");
    assertThat(run("coordinators", "status", coordinators))
        .containsPattern("coordinator-1 .* (leader|follower)")
        .containsPattern("coordinator-2 .* absent");
    cluster.restart("coordinator-2");
    assertThat(run("coordinators", "status", coordinators))
        .containsPattern("coordinator-2 .* waiting");
    assertThat(client.sql("fleet", "ALTER TABLE kept ADD COLUMN too_early BIGINT").status())
        .isEqualTo(503);

    run("coordinators", "force-start", coordinators, "--accept-loss");

    client.execute("fleet", "ALTER TABLE kept ADD COLUMN after_forcing BIGINT");
    cluster.run("replace", "coordinator-3");
    awaitAllUp();
  }

  @Test
  void aFolderOfAnotherClusterOrNodeIsRefused() throws IOException {
    Path foreign = Files.createDirectories(folder.resolve("foreign"));
    Files.writeString(
        foreign.resolve("node.properties"), "format=1\ncluster=other\nrole=disk\nname=disk-9\n");
    String port = "--port=" + Ports.freeRange(1);

    assertThat(
            refusal("server", "--role=disk", "--name=disk-9", "--dir", foreign, port, coordinators))
        .contains("belongs to cluster other");
    assertThat(refusal("server", "--role=storage", "--dir", foreign, port, coordinators))
        .contains("belongs to --role disk");
    assertThat(
            refusal(
                "server",
                "--role=disk",
                "--dir",
                cluster.file().node("disk-1").dir(),
                port,
                coordinators))
        .contains("another process");
    assertThat(run("nodes", "list", "--url", client.url()))
        .contains("disk-1")
        .doesNotContain("disk-9");
  }

  @Test
  void rollingStorageNodesFailsNoRequest() throws Exception {
    client.store("fleet", "rolled,farm=f0 n=0i 0\n");
    long before = cluster.file().node("storage-1").pid();
    var rolling = new AtomicBoolean(true);
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<Integer> rows =
          executor.submit(() -> {
            int count = 1;
            for (; rolling.get(); count++) {
              client
                  .write("fleet", "rolled,farm=f%d n=0i %d\n".formatted(count % 50, count))
                  .orThrow();
              assertThat(client.sql("fleet", "SELECT count(*) FROM rolled").rows().integer(0, 0))
                  .isEqualTo(count + 1);
              Pause.sleep(Duration.ofMillis(10));
            }
            return count;
          });
      try {
        cluster.run("roll", "--role=storage");
      } finally {
        rolling.set(false);
      }
      assertThat(rows.get()).isGreaterThan(1);
    }
    assertThat(cluster.file().node("storage-1").pid()).isNotEqualTo(before);
  }

  private static String allMetrics() throws IOException {
    var served = new StringBuilder();
    var nodes = Json.MAPPER.readTree(cluster.folder().resolve(ClusterFile.NAME)).path("nodes");
    for (var node : nodes) {
      int port =
          node.path("port").asInt() + (node.path("role").asString().equals("gateway") ? 2 : 0);
      var page = new TallowClient(URI.create("http://127.0.0.1:" + port));
      Pause.until("readiness", Duration.ofMinutes(1), () -> page.get("/ready").succeeded());
      served.append(page.get("/metrics").orThrow().text());
    }
    return served.toString();
  }

  @Test
  void everyAlertUsesAMetricThatANodeServes() throws IOException {
    String served = allMetrics();
    Path root = Path.of(System.getProperty("tallow.launcher")).getParent().getParent();
    String rules = Files.readString(root.resolve("deploy/alerts.yml"));

    assertThat(served).contains(matches("(tallow_\\w+)", "\n%s", rules));
    assertThat(root.resolve("docs/guides/operations.md"))
        .content()
        .contains(matches("alert: (\\w+)", "### %s\n", rules));
  }

  @Test
  void theLeaderCountsBackupsByOutcome(@TempDir Path folder) throws IOException {
    client.execute(null, "CREATE DATABASE counted");
    String backup = "/admin/backup?db=counted&wait=60&folder=" + folder;
    client.post(backup, new byte[0]).orThrow();
    // The folder is no longer empty.
    client.post(backup, new byte[0]);

    assertThat(allMetrics())
        .containsPattern("tallow_recent_backups\\{outcome=\"succeeded\"} [1-9]")
        .containsPattern("tallow_recent_backups\\{outcome=\"failed\"} [1-9]");
  }

  @Test
  void proceduresCanBeListedAndShown() throws IOException {
    var listed =
        Json.MAPPER.readTree(run("procedures", "list", "--json", "--url", client.url())).path(0);

    assertThat(run("procedures", "show", listed.path("id").asLong(), "--url", client.url()))
        .contains(listed.path("type").asString(), "started");
  }

  private static List<String> matches(String pattern, String format, String text) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(match -> format.formatted(match.group(1)))
        .toList();
  }

  private static void awaitAllUp() throws IOException {
    Pause.until(
        "all nodes to be up",
        Duration.ofMinutes(1),
        () ->
            client.execute(null, "SELECT node FROM system.nodes WHERE state <> 'up'").size() == 0);
  }
}
