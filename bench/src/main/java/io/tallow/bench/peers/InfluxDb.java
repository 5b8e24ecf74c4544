package io.tallow.bench.peers;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.ServerProcess;
import io.tallow.client.Json;
import io.tallow.client.Ports;
import io.tallow.client.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** InfluxDB 1, which syncs each write by default. */
final class InfluxDb implements Database, InfluxQlServer {
  private static final int COLD_SECONDS = 15;

  private final DataSet data;
  private final Path folder;
  private final Endpoint http;
  private final ServerProcess server;

  InfluxDb(Site site, DataSet data, Path program) throws IOException {
    this.data = data;
    folder = site.folder();
    int port = Ports.freeRange(2);
    http = new Endpoint(Database.loopback(port), TIMEOUT);
    String settings =
        """
        reporting-enabled = false
        bind-address = "127.0.0.1:%3$d"
        [meta]
        dir = "%1$s/meta"
        [data]
        dir = "%1$s/data"
        wal-dir = "%1$s/wal"
        query-log-enabled = false
        max-series-per-database = 0
        max-values-per-tag = 0
        cache-max-memory-size = 0
        cache-snapshot-memory-size = 268435456
        cache-snapshot-write-cold-duration = "%4$ds"
        compact-full-write-cold-duration = "%4$ds"
        [coordinator]
        write-timeout = "3m"
        [monitor]
        store-enabled = false
        [http]
        bind-address = "127.0.0.1:%2$d"
        log-enabled = false
        """
            .formatted(folder, port, port + 1, COLD_SECONDS);
    Path file = Files.writeString(folder.resolve("influxdb.conf"), settings);
    ProcessBuilder command = site.pinned(List.of(program.toString(), "-config", file.toString()));
    server = site.start(command).await(() -> http.get("/ping").succeeded());
    http.post(Request.post("/query?q=CREATE+DATABASE+peers", "")).orThrow();
  }

  @Override
  public Server server() {
    return this;
  }

  @Override
  public void write(LineBuffer lines) throws IOException {
    http.post(Request.post("/write?db=peers", lines.array(), lines.length())).orThrow();
  }

  @Override
  public void awaitVisible() {
    // An acknowledged write is visible.
  }

  @Override
  public Reply ask(Question question) throws IOException {
    String hour = SqlAnswers.hour(data);
    String query =
        switch (question) {
          case Question.Latest(int field) ->
              "SELECT last(%s) FROM m00 WHERE %s GROUP BY turbine"
                  .formatted(data.field(field), hour);
          case Question.Raw raw -> SqlAnswers.raw(raw, data);
          case Question.FarmAverages(int farm, int field) ->
              "SELECT mean(%s) FROM m00 WHERE farm = '%s' AND %s GROUP BY time(1m), turbine fill(none)"
                  .formatted(data.field(field), DataSet.farm(farm), hour);
          case Question.FleetSums(int field) ->
              "SELECT sum(%s) FROM m00 WHERE %s GROUP BY time(1m), farm fill(none)"
                  .formatted(data.field(field), hour);
          case Question.Totals totals -> SqlAnswers.totals("", totals, data) + " GROUP BY farm";
        };
    return http.get("/query?db=peers&epoch=s&q=" + Database.encode(query));
  }

  @Override
  public Reply influxQl(String statement) throws IOException {
    return http.post(Request.post("/query?db=peers&epoch=ms&q=" + Database.encode(statement), ""));
  }

  @Override
  public Points read(Question question, Reply answer) {
    var points = new Points();
    boolean timeless = question instanceof Question.Latest || question instanceof Question.Totals;
    for (JsonNode series : Json.MAPPER.readTree(answer.body()).at("/results/0/series")) {
      for (JsonNode row : series.path("values")) {
        if (question instanceof Question.Raw) {
          SqlAnswers.readRaw(row, data, points);
        } else {
          String name = series.path("tags").iterator().next().asString();
          points.add(name, timeless ? Points.TIMELESS : row.get(0).asLong(), row.get(1).asDouble());
        }
      }
    }
    return points;
  }

  /** It has no command for this, and compacts by itself once writes have stopped. */
  @Override
  public long compact() throws IOException {
    return Site.settledSize(folder.resolve("data"), Duration.ofSeconds(COLD_SECONDS + 5));
  }

  @Override
  public double cpuSeconds() {
    return server.cpuSeconds();
  }

  @Override
  public void close() {
    http.close();
    server.close();
  }
}
