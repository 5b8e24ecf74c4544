package io.tallow.acceptance.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs each query of the Grafana dashboard in a Prometheus that scrapes a real cluster. */
class DashboardTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Pattern SELECTOR = Pattern.compile("\\w+\\{[^}]*}");
  private static final Path DASHBOARD =
      Path.of(System.getProperty("tallow.launcher"))
          .getParent()
          .resolveSibling("deploy/grafana.json");

  @Test
  void theAlertsTellClustersApart() throws IOException, InterruptedException {
    assumeInstalled("promtool");
    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", "src/test/resources/alerts-test.yml")
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

    assertThat(promtool.waitFor()).as(output).isZero();
  }

  private static void assumeInstalled(String program) {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(each -> new File(each, program).canExecute()),
        "needs " + program + " on the PATH");
  }

  @Test
  void everyQueryIsAcceptedAndFindsItsMetrics(@TempDir Path folder) throws IOException {
    assumeInstalled("prometheus");
    List<String> queries =
        Json.MAPPER.readTree(DASHBOARD).findValuesAsString("expr").stream()
            .map(query -> query.replace("$job", "tallow").replace("$__rate_interval", "1m"))
            .toList();
    assertThat(queries).isNotEmpty().allMatch(query -> SELECTOR.matcher(query).find());

    try (var cluster =
        LocalCluster.start(new ClusterShape(1, 1, 2, 1, 1), folder.resolve("cluster"), 0)) {
      TallowClient gateway = cluster.client();
      gateway.execute(null, "CREATE DATABASE fleet");
      gateway.store("fleet", "turbines,farm=a power=1.5");
      String address = "127.0.0.1:" + Ports.freeRange(1);
      Process server = startPrometheus(folder, address, gateway);
      try {
        cluster.kill("storage-2");
        var prometheus = new TallowClient(URI.create("http://" + address));
        Pause.until("Prometheus", PATIENCE, () -> isReady(prometheus));
        for (String query : queries) {
          Pause.until(
              "data for " + query,
              PATIENCE,
              () -> {
                gateway.store("fleet", "turbines,farm=a power=1.5");
                return !evaluate(prometheus, query).isEmpty();
              });
          for (var selector : SELECTOR.matcher(query).results().toList()) {
            assertThat(evaluate(prometheus, selector.group())).as(selector.group()).isNotEmpty();
          }
        }
        Pause.until(
            "the failover",
            PATIENCE,
            () ->
                evaluate(
                            prometheus,
                            "tallow_recent_failovers == 1 and tallow_recent_failover_seconds > 0")
                        .size()
                    == 1);
      } finally {
        server.destroyForcibly().onExit().join();
      }
    }
  }

  private static Process startPrometheus(Path folder, String address, TallowClient gateway)
      throws IOException {
    List<String> targets =
        gateway.execute(null, "SELECT address FROM system.nodes").rows().stream()
            .map(row -> "'" + row.getFirst() + "'")
            .toList();
    Path config =
        Files.writeString(
            folder.resolve("prometheus.yml"),
            """
            global: {scrape_interval: 1s}
            scrape_configs: [{job_name: tallow, static_configs: [{targets: %s}]}]
            """
                .formatted(targets));
    return new ProcessBuilder(
            "prometheus",
            "--config.file=" + config,
            "--storage.tsdb.path=" + folder.resolve("data"),
            "--web.listen-address=" + address)
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("prometheus.log").toFile())
        .start();
  }

  private static boolean isReady(TallowClient prometheus) {
    try {
      return prometheus.get("/-/ready").succeeded();
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  private static JsonNode evaluate(TallowClient prometheus, String query) throws IOException {
    var reply = prometheus.get("/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
    assertThat(reply.status()).as(query + ": " + reply.text()).isEqualTo(200);
    return Json.MAPPER.readTree(reply.body()).at("/data/result");
  }
}
