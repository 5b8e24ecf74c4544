package io.tallow.bench.peers;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.ServerProcess;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import tools.jackson.databind.JsonNode;

/** VictoriaMetrics, which cannot sync before it acknowledges, and is measured without. */
final class VictoriaMetrics implements Database, Server {
  private final DataSet data;
  private final Path folder;
  private final Endpoint http;
  private final ServerProcess server;
  private final LongAdder samplesSent = new LongAdder();

  VictoriaMetrics(Site site, DataSet data, Path program) throws IOException {
    this.data = data;
    folder = site.folder().resolve("data");
    int port = Ports.freeRange(1);
    http = new Endpoint(Database.loopback(port), TIMEOUT);
    List<String> command =
        List.of(
            program.toString(),
            "-storageDataPath=" + folder,
            "-httpListenAddr=127.0.0.1:" + port,
            "-search.disableCache",
            "-search.latencyOffset=0s",
            "-search.maxQueryDuration=3m");
    server = site.start(site.pinned(command)).await(() -> http.get("/health").succeeded());
  }

  @Override
  public Server server() {
    return this;
  }

  @Override
  public void write(LineBuffer lines) throws IOException {
    http.post(Request.post("/write", lines.array(), lines.length())).orThrow();
    long rows = 0;
    for (int at = 0; at < lines.length(); at++) {
      rows += lines.array()[at] == '\n' ? 1 : 0;
    }
    samplesSent.add(rows * data.fieldNames().size());
  }

  /** It acknowledges before it has parsed, so its own count of stored rows is what tells. */
  @Override
  public void awaitVisible() throws IOException {
    Pause.until("VictoriaMetrics to store all rows", TIMEOUT, () -> stored() >= samplesSent.sum());
    http.get("/internal/force_flush").orThrow();
  }

  private double stored() throws IOException {
    http.get("/internal/force_flush").orThrow();
    return metric("vm_rows{type=\"storage/");
  }

  private double metric(String prefix) throws IOException {
    return http.get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  @Override
  public Reply ask(Question question) throws IOException {
    // Its windows include their end, so each is evaluated a millisecond before the next begins.
    String end = (data.origin + 3599) + ".999";
    String instant = "query?time=" + end;
    String minutes = "query_range?step=60&start=" + (data.origin + 59) + ".999&end=" + end;
    return switch (question) {
      case Question.Latest(int field) ->
          run(instant, "last_over_time(m00_" + data.field(field) + "[1h])");
      case Question.Raw raw ->
          run(
              instant,
              "{__name__=~'m00_f00|m00_f01|m00_f02|m00_f03|m00_f04',farm='%s',turbine='%s'}[1h]"
                  .formatted(raw.farmName(), DataSet.turbine(raw.turbine())));
      case Question.FarmAverages(int farm, int field) ->
          run(
              minutes,
              "avg_over_time(m00_%s{farm='%s'}[1m])"
                  .formatted(data.field(field), DataSet.farm(farm)));
      case Question.FleetSums(int field) ->
          run(minutes, "sum by (farm) (sum_over_time(m00_" + data.field(field) + "[1m]))");
      case Question.Totals totals -> {
        String series = data.storedIn(totals.table()) + "_" + totals.column(data);
        String sensor = "{sensor='" + data.sensor(totals.table(), totals.table()) + "'}";
        yield run(
            "query?time=" + data.second(totals.ticks()),
            "sum by (farm) (sum_over_time(%s%s[2d]))"
                .formatted(series, data.layout == Layout.NARROW ? sensor : ""));
      }
    };
  }

  @Override
  public Points read(Question question, Reply answer) {
    var points = new Points();
    for (JsonNode series : Json.MAPPER.readTree(answer.body()).path("data").path("result")) {
      JsonNode labels = series.path("metric");
      boolean raw = question instanceof Question.Raw;
      String name =
          raw
              ? labels.path("__name__").asString().substring("m00_".length())
              : labels.path(labels.has("turbine") ? "turbine" : "farm").asString();
      if (series.has("value")) {
        points.add(name, Points.TIMELESS, series.path("value").get(1).asDouble());
      }
      for (JsonNode point : series.path("values")) {
        long second = (long) point.get(0).asDouble();
        points.add(name, raw ? second : second - 59, point.get(1).asDouble());
      }
    }
    return points;
  }

  @Override
  public long compact() throws IOException {
    http.get("/internal/force_merge").orThrow();
    Site.settledSize(folder, Duration.ofSeconds(10));
    return (long) metric("vm_data_size_bytes{");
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

  private Reply run(String call, String query) throws IOException {
    return http.get("/api/v1/" + call + "&nocache=1&query=" + Database.encode(query));
  }
}
