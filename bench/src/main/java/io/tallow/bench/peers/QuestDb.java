package io.tallow.bench.peers;

import static java.util.stream.Collectors.joining;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.ServerProcess;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** QuestDB with synced commits, deduplication, and the workers that synced commits need. */
final class QuestDb implements SqlServer {
  private final Site site;

  private final Endpoint http;
  private final ServerProcess server;

  QuestDb(Site site, Path jar) throws IOException {
    this.site = site;

    int port = Ports.freeRange(1);
    http = new Endpoint(Database.loopback(port), Database.TIMEOUT);
    configure(port);
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseParallelGC",
            "--enable-native-access=io.questdb",
            "--sun-misc-unsafe-memory-access=allow",
            "--module-path=" + jar,
            "--module=io.questdb/io.questdb.ServerMain",
            "-d",
            site.folder().toString());
    server = site.start(site.pinned(command)).await(() -> run("SELECT 1").succeeded());
  }

  private void configure(int port) throws IOException {
    Path folder = Files.createDirectory(site.folder().resolve("conf"));
    Files.writeString(
        folder.resolve("server.conf"),
        """
        telemetry.enabled=false
        http.net.bind.to=127.0.0.1:%d
        http.min.enabled=false
        pg.enabled=false
        line.tcp.enabled=false
        line.udp.enabled=false
        http.query.cache.enabled=false
        cairo.commit.mode=sync
        shared.network.worker.count=%d
        """
            .formatted(port, site.queried() ? 2 : Ingest.CONNECTIONS));
    Files.writeString(
        folder.resolve("log.conf"),
        """
        writers=stdout
        w.stdout.class=io.questdb.log.LogConsoleWriter
        w.stdout.level=ERROR
        """);
  }

  @Override
  public String definition(String table, DataSet data) {
    String symbol = site.queried() ? " SYMBOL CAPACITY 8192 INDEX" : " SYMBOL CAPACITY 8192";
    return ("CREATE TABLE %s (time TIMESTAMP, %s, %s DOUBLE) TIMESTAMP(time)"
            + " PARTITION BY HOUR WAL DEDUP UPSERT KEYS(time, %s)")
        .formatted(
            table,
            data.tagNames().stream().map(tag -> tag + symbol).collect(joining(", ")),
            String.join(" DOUBLE, ", data.fieldNames()),
            String.join(", ", data.tagNames()));
  }

  @Override
  public void write(LineBuffer lines) throws IOException {
    http.post(Request.post("/write", lines.array(), lines.length())).orThrow();
  }

  @Override
  public void awaitVisible() throws IOException {
    String behind = "SELECT name FROM wal_tables() WHERE writerTxn < sequencerTxn";
    Pause.until(
        "QuestDB to apply its log", Database.TIMEOUT, () -> rows(run(behind).orThrow()).isEmpty());
  }

  @Override
  public String spell(Question question, DataSet data) {
    String hour = SqlAnswers.hour(data);
    return switch (question) {
      case Question.Latest(int field) ->
          "SELECT turbine, %s FROM m00 WHERE %s LATEST ON time PARTITION BY turbine"
              .formatted(data.field(field), hour);
      case Question.Raw raw -> SqlAnswers.raw(raw, data);
      case Question.FarmAverages(int farm, int field) ->
          "SELECT turbine, time, avg(%s) FROM m00 WHERE farm = '%s' AND %s SAMPLE BY 1m"
              .formatted(data.field(field), DataSet.farm(farm), hour);
      case Question.FleetSums(int field) ->
          "SELECT farm, timestamp_floor('m', time), sum(%s) FROM m00 WHERE %s"
              .formatted(data.field(field), hour);
      case Question.Totals totals -> SqlAnswers.totals("farm, ", totals, data);
    };
  }

  @Override
  public long compact() throws IOException {
    String sizes = "SELECT sum(diskSize) FROM table_partitions('m00')";
    return rows(run(sizes).orThrow()).get(0).get(0).asLong();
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

  @Override
  public Reply run(String sql) throws IOException {
    return http.get("/exec?query=" + Database.encode(sql));
  }

  @Override
  public JsonNode rows(Reply reply) {
    return Json.MAPPER.readTree(reply.body()).path("dataset");
  }
}
