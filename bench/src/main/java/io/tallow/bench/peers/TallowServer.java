package io.tallow.bench.peers;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.ProcessUsage;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.SingleServer;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.ClusterFile.Node;
import io.tallow.client.Json;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Tallow as one process, as a cluster with three copies, or at a URL. */
final class TallowServer implements SqlServer, InfluxQlServer {
  private static final ClusterShape THREE_COPIES = new ClusterShape(3, 3, 1, 1, 3);

  /** What differs between the three ways to run it. */
  private interface Deployment extends AutoCloseable {
    double cpuSeconds() throws IOException;

    @Override
    void close() throws IOException;
  }

  private final Gateways gateway;

  private final Deployment deployment;
  private final @Nullable Path copy;
  private final String name = "peers_" + Long.toString(Clock.now(), 36);

  private TallowServer(URI url, Deployment deployment, @Nullable Path copy) {
    this.gateway = new Gateways(List.of(new Endpoint(url, Database.TIMEOUT)));

    this.deployment = deployment;
    this.copy = copy;
  }

  static SqlServer inOneProcess(Site site, String javaOptions, int regions) throws IOException {
    SingleServer server = SingleServer.start(site.folder(), site.pin(), javaOptions);
    var deployment =
        new Deployment() {
          @Override
          public double cpuSeconds() {
            return server.process().cpuSeconds();
          }

          @Override
          public void close() {
            server.close();
          }
        };
    return new TallowServer(server.client().url(), deployment, site.folder()).create(regions);
  }

  static SqlServer withThreeCopies(Site site, int regions) throws IOException {
    LocalCluster cluster = LocalCluster.start(THREE_COPIES, site.folder(), 0, site.pin());
    var deployment =
        new Deployment() {
          @Override
          public double cpuSeconds() throws IOException {
            return cluster.file().nodes().stream()
                .mapToDouble(node -> ProcessUsage.cpuSeconds(node.pid()))
                .sum();
          }

          @Override
          public void close() throws IOException {
            cluster.close();
          }
        };
    Node disk = cluster.file().withRole("disk").getFirst();
    return new TallowServer(cluster.client().url(), deployment, Path.of(disk.dir()))
        .create(regions);
  }

  /** Uses a database of its own on a running server, and drops it afterwards. */
  static SqlServer at(URI url, int regions) throws IOException {
    new TallowClient(url).get("/ping");
    return new TallowServer(url, new Elsewhere(), null).create(regions);
  }

  private record Elsewhere() implements Deployment {
    @Override
    public double cpuSeconds() {
      return Double.NaN;
    }

    @Override
    public void close() {}
  }

  private SqlServer create(int regions) throws IOException {
    gateway.execute(
        name,
        "CREATE DATABASE " + name + (regions == 0 ? "" : " WITH (regions = " + regions + ")"));
    return this;
  }

  @Override
  public String definition(String table, DataSet data) {
    return "CREATE TABLE %s (time TIMESTAMP, %s TEXT, %s DOUBLE PRECISION, PRIMARY KEY (%s, time))"
        .formatted(
            table,
            String.join(" TEXT, ", data.tagNames()),
            String.join(" DOUBLE PRECISION, ", data.fieldNames()),
            String.join(", ", data.tagNames()));
  }

  @Override
  public void write(LineBuffer lines) throws IOException {
    gateway.send(Request.post("/write?db=" + name, lines.array(), lines.length())).orThrow();
  }

  @Override
  public void awaitVisible() {
    // An acknowledged write is visible.
  }

  @Override
  public String spell(Question question, DataSet data) {
    String hour = SqlAnswers.hour(data);
    String minute = "date_bin(INTERVAL '1 minute', time)";
    return switch (question) {
      case Question.Latest(int field) ->
          "SELECT turbine, last(%s, time) FROM m00 WHERE %s GROUP BY turbine"
              .formatted(data.field(field), hour);
      case Question.Raw raw -> SqlAnswers.raw(raw, data);
      case Question.FarmAverages(int farm, int field) ->
          "SELECT turbine, %s, avg(%s) FROM m00 WHERE farm = '%s' AND %s GROUP BY 1, 2"
              .formatted(minute, data.field(field), DataSet.farm(farm), hour);
      case Question.FleetSums(int field) ->
          "SELECT farm, %s, sum(%s) FROM m00 WHERE %s GROUP BY 1, 2"
              .formatted(minute, data.field(field), hour);
      case Question.Totals totals -> SqlAnswers.totals("farm, ", totals, data) + " GROUP BY 1";
    };
  }

  @Override
  public Reply run(String sql) throws IOException {
    return gateway.send(Request.sql(name, sql));
  }

  @Override
  public Reply influxQl(String statement) throws IOException {
    return gateway.send(
        Request.post("/query?db=" + name + "&epoch=ms&q=" + Database.encode(statement), ""));
  }

  @Override
  public JsonNode rows(Reply reply) {
    return Json.MAPPER.readTree(reply.body()).path("rows");
  }

  @Override
  public long compact() throws IOException {
    gateway.send(Request.post("/admin/flush?db=" + name, "")).orThrow();
    gateway.send(Request.post("/admin/compact?db=" + name, "")).orThrow();
    if (copy == null) {
      return 0;
    }
    try (Stream<Path> objects = Files.find(copy, 4, (path, _) -> path.endsWith("objects"))) {
      Path folder =
          objects.findFirst().orElseThrow(() -> new IOException(copy + " has no objects"));
      return Site.settledSize(folder, Duration.ofSeconds(5));
    }
  }

  @Override
  public double cpuSeconds() throws IOException {
    return deployment.cpuSeconds();
  }

  @Override
  public void close() throws IOException {
    try (gateway;
        deployment) {
      if (deployment instanceof Elsewhere) {
        gateway.execute(name, "DROP DATABASE " + name);
      }
    }
  }
}
