package io.tallow.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.influxdb.client.InfluxDBClient;
import com.influxdb.client.InfluxDBClientFactory;
import com.influxdb.client.domain.WritePrecision;
import com.influxdb.client.write.Point;
import com.influxdb.exceptions.BadRequestException;
import com.sun.net.httpserver.HttpServer;
import io.tallow.bench.load.ServerProcess;
import io.tallow.bench.peers.Installer;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real collectors, told nothing but a URL, against a cluster of processes. */
class CollectorsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static LocalCluster cluster;
  private static TallowClient client;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    cluster = LocalCluster.start(new ClusterShape(1, 3, 3, 1, 3));
    client = cluster.client();
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aLoaderListsCreatesAndDropsItsDatabaseAndItsTableIsPlacedByHost() throws IOException {
    client.get("/query?consistency=all&q=CREATE+DATABASE+loaded+WITH+REPLICATION+1").orThrow();
    assertThat(client.get("/query?q=show%20databases").text()).contains("[\"loaded\"]");
    for (int arches : new int[] {1, 2}) {
      client.store(
          "loaded",
          IntStream.range(0, 100)
              .mapToObj(
                  host -> "cpu%d,arch=a%d,host=h%d v=1".formatted(arches, host % arches, host))
              .collect(Collectors.joining("\n")));
    }
    assertThat(client.execute("loaded", "SHOW CREATE TABLE cpu1").text(0, 0))
        .contains("KEY (arch,");
    assertThat(client.execute("loaded", "SHOW CREATE TABLE cpu2").text(0, 0))
        .contains("KEY (host,");
    assertThat(client.get("/query?q=drop+database+loaded").status()).isEqualTo(403);
    assertThat(
            client
                .withHeader("Accept", "text/html")
                .get("/query?q=CREATE+DATABASE+linked")
                .status())
        .isEqualTo(403);
    client.post("/query?q=drop+database+loaded", new byte[0]).orThrow();
    assertThat(client.get("/query?q=show%20databases").text()).doesNotContain("loaded", "linked");
  }

  @Test
  void theInfluxDbClientWritesEveryTypeBitForBit() throws IOException {
    client.post("/query", "q=CREATE+DATABASE+%22influx%22".getBytes(UTF_8)).orThrow();
    client.execute(
        "influx", "CREATE TABLE \"wind farm\" (time TIMESTAMP, id TEXT, PRIMARY KEY (id, time))");
    Instant time = Instant.parse("2026-01-05T10:00:00.123456789Z");
    Point point =
        Point.measurement("wind farm")
            .addTag("id", "ns=3;s=Rotor, 風")
            .addField("temp[0]", 0.1 + 0.2)
            .addField("count", Long.MIN_VALUE)
            .addField("ok", true)
            .addField("Quality", "say \"OK\"\\")
            .time(time, WritePrecision.NS);

    try (InfluxDBClient influx =
        InfluxDBClientFactory.create(client.url().toString(), "any".toCharArray(), "org", "influx")
            .enableGzip()) {
      assertThat(influx.ping()).isTrue();
      influx.getWriteApiBlocking().writePoint(point);
      assertThatThrownBy(
              () -> influx.getWriteApiBlocking().writeRecord(WritePrecision.S, "m v=oops"))
          .isInstanceOf(BadRequestException.class)
          .hasMessageContaining("line 1: field 'v'");
    }
    try (InfluxDBClient old =
        InfluxDBClientFactory.createV1(
            client.url().toString(), "user", "any".toCharArray(), "influx", null)) {
      old.getWriteApiBlocking().writePoint(point.addField("ok", false));
    }

    assertThat(
            client
                .execute(
                    "influx", "SELECT time, id, \"temp[0]\", count, ok, quality FROM \"wind farm\"")
                .rows())
        .containsExactly(
            List.of(
                time.toString(),
                "ns=3;s=Rotor, 風",
                0.1 + 0.2,
                Long.MIN_VALUE,
                false,
                "say \"OK\"\\"));
  }

  @Test
  void prometheusLosesNoSampleThroughAStorageNodesDeath() throws Exception {
    Path program = installed("prometheus", "prometheus");
    client.execute(null, "CREATE DATABASE prometheus");
    var scrapes = new AtomicInteger();
    HttpServer exporter = exporter(() -> "ticks " + scrapes.incrementAndGet());
    int port = Ports.freeRange(1);
    var prometheus = new TallowClient(URI.create("http://127.0.0.1:" + port));
    try (var _ = prometheus(program, "prometheus", exporter, port)) {
      Pause.until("the first samples", PATIENCE, () -> stored("prometheus").size() >= 5);
      stallThenKillOwner("prometheus");
      int last = scrapes.get() + 5;
      Pause.until(
          "later samples", PATIENCE, () -> stored("prometheus").containsValue((double) last));

      Map<Long, Double> scraped = new TreeMap<>();
      JsonNode reply =
          Json.MAPPER.readTree(
              prometheus.get("/api/v1/query?query=ticks%5B1h%5D").orThrow().body());
      for (JsonNode sample : reply.at("/data/result/0/values")) {
        scraped.put(
            Math.round(sample.get(0).asDouble() * 1000), Double.valueOf(sample.get(1).asString()));
      }
      scraped.values().removeIf(value -> value > last);
      assertThat(scraped).containsValue((double) last);
      assertThat(stored("prometheus")).containsAllEntriesOf(scraped);
    } finally {
      exporter.stop(0);
    }
  }

  @Test
  void aSeriesThatPrometheusHasEndedIsNoLongerCurrent() throws Exception {
    Path program = installed("prometheus", "prometheus");
    client.execute(null, "CREATE DATABASE ended");
    var state = new AtomicReference<>("fault");
    HttpServer exporter = exporter(() -> "turbine_state{state=\"" + state.get() + "\"} 1");
    String current =
        Files.readString(Path.of("../docs/guides/collectors.md"))
            .replaceFirst("(?s).*```sql\n(SELECT [^;]* FROM up [^;]*);.*", "$1")
            .replace("FROM up", "FROM turbine_state")
            .replace("job, instance", "job, instance, state");
    try (var _ = prometheus(program, "ended", exporter, Ports.freeRange(1))) {
      Pause.until("the first state", PATIENCE, () -> states(current).contains("fault"));
      state.set("running");
      Pause.until(
          "later samples",
          PATIENCE,
          () ->
              client
                      .execute(
                          "ended", "SELECT count(*) FROM turbine_state WHERE state = 'running'")
                      .integer(0, 0)
                  > 5);
    } finally {
      exporter.stop(0);
    }

    assertThat(states(current)).containsExactly("running");
    assertThat(
            client
                .execute(
                    "ended",
                    "SELECT min(value), max(value), avg(value), last(value, time), count(*) - count(value) FROM turbine_state WHERE state = 'fault'")
                .rows())
        .containsExactly(List.of(1.0, 1.0, 1.0, 1.0, 1));
  }

  @Test
  void aStaleMarkerNeitherTakesADefaultNorBreaksAConstraint() throws IOException {
    client.execute(null, "CREATE DATABASE declared");
    for (String declaration : List.of("DEFAULT 5", "NOT NULL")) {
      client.execute("declared", "DROP TABLE IF EXISTS m");
      client.execute(
          "declared",
          "CREATE TABLE m (time TIMESTAMPTZ PRIMARY KEY, value FLOAT8 " + declaration + ")");
      // One Snappy literal: the metric m, with a stale marker at 1 ms.
      byte[] request =
          HexFormat.of()
              .parseHex("1e740a1c0a0d0a085f5f6e616d655f5f12016d120b09020000000000f07f1001");
      TallowClient.retrying(() ->
              client
                  .withHeader("Content-Encoding", "snappy")
                  .post("/api/v1/write?db=declared", request))
          .orThrow();
      assertThat(client.execute("declared", "SELECT * FROM m").rows()).isEmpty();
    }
  }

  private static List<Object> states(String query) throws IOException {
    return client.sql("ended", query).rows().rows().stream().map(row -> row.get(2)).toList();
  }

  @Test
  void vmagentLosesNoSampleThroughAStorageNodesDeath() throws Exception {
    Path program = installed("victoria-metrics", "vmagent");
    client.execute(null, "CREATE DATABASE vmagent");
    int port = Ports.freeRange(1);
    var agent = new TallowClient(URI.create("http://127.0.0.1:" + port));
    Map<Long, Double> sent = new TreeMap<>();
    try (var process =
        run(
            program,
            "-httpListenAddr=127.0.0.1:" + port,
            "-remoteWrite.url=" + client.url() + "/api/v1/write?db=vmagent",
            "-remoteWrite.tmpDataPath=" + folder.resolve("queue"))) {
      process.await(() -> agent.get("/health").succeeded());
      push(agent, sent);
      Pause.until("the first samples", PATIENCE, () -> stored("vmagent").equals(sent));
      String owner = ownerIn("vmagent");
      cluster.pause(owner);
      push(agent, sent);
      Pause.sleep(Duration.ofMillis(1500));
      cluster.kill(owner);
      push(agent, sent);

      Pause.until("all samples", PATIENCE, () -> stored("vmagent").size() >= sent.size());
      assertThat(stored("vmagent")).isEqualTo(sent);
    }
  }

  private static void push(TallowClient agent, Map<Long, Double> sent) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 1000; i++) {
      long millis = 1_767_607_200_000L + sent.size();
      double value = sent.size() + 0.5;
      sent.put(millis, value);
      lines.append("ticks{job=\"farm\"} ").append(value).append(' ').append(millis).append('\n');
    }
    agent.post("/api/v1/import/prometheus", lines.toString().getBytes(UTF_8)).orThrow();
  }

  /** The stall makes sure that a write is in flight when the node dies. */
  private static void stallThenKillOwner(String database) throws IOException {
    String owner = ownerIn(database);
    cluster.pause(owner);
    Pause.sleep(Duration.ofSeconds(1));
    cluster.kill(owner);
  }

  /** The node that takes the one series of {@code ticks}, found by writing beside it. */
  private static String ownerIn(String database) throws IOException {
    Rows tags = client.execute(database, "SELECT * FROM ticks LIMIT 1");
    StringBuilder line = new StringBuilder("ticks");
    for (String tag : List.of("instance", "job")) {
      int column = tags.columnNames().indexOf(tag);
      line.append(column < 0 ? "" : "," + tag + "=" + tags.text(0, column));
    }
    TallowClient tracing = client.withHeader("Tallow-Trace", "regions");
    String traced =
        TallowClient.retrying(() -> tracing.write(database, line + " value=0 0"))
            .orThrow()
            .header("Tallow-Regions")
            .orElseThrow();
    String region = traced.substring(0, traced.indexOf(':'));
    return client
        .execute(null, "SELECT node FROM system.regions WHERE region_id = " + region)
        .text(0, 0);
  }

  /** The samples of {@code ticks}, by millisecond. */
  private static Map<Long, Double> stored(String database) throws IOException {
    Rows rows = client.sql(database, "SELECT time, value FROM ticks WHERE value > 0").rows();
    Map<Long, Double> samples = new TreeMap<>();
    for (int row = 0; row < rows.size(); row++) {
      samples.put(rows.time(row, 0).toEpochMilli(), rows.real(row, 1));
    }
    return samples;
  }

  private static HttpServer exporter(Supplier<String> sample) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/metrics",
        exchange -> {
          try (exchange) {
            byte[] page = (sample.get() + "\n").getBytes(UTF_8);
            exchange.sendResponseHeaders(200, page.length);
            exchange.getResponseBody().write(page);
          }
        });
    server.start();
    return server;
  }

  private ServerProcess prometheus(Path program, String database, HttpServer exporter, int port)
      throws IOException {
    Path config =
        Files.writeString(
            folder.resolve("prometheus.yml"),
            """
            global: {scrape_interval: 200ms}
            scrape_configs: [{job_name: farm, static_configs: [{targets: ['127.0.0.1:%d']}]}]
            remote_write:
              - url: %s/api/v1/write?db=%s
                queue_config: {batch_send_deadline: 100ms}
            """
                .formatted(exporter.getAddress().getPort(), client.url(), database));
    return run(
        program,
        "--config.file=" + config,
        "--storage.tsdb.path=" + folder.resolve("data"),
        "--web.listen-address=127.0.0.1:" + port);
  }

  private ServerProcess run(Path program, String... arguments) throws IOException {
    var command = Stream.concat(Stream.of(program.toString()), Stream.of(arguments)).toList();
    return new ServerProcess(
        new ProcessBuilder(command).directory(folder.toFile()), folder.resolve("log"));
  }

  private static Path installed(String debianPackage, String program) {
    try {
      return new Installer(Path.of("target/collectors").toAbsolutePath())
          .debian(debianPackage, program);
    } catch (IOException failure) {
      return Assumptions.abort(
          "Debian's " + debianPackage + " cannot be fetched: " + failure.getMessage());
    }
  }
}
