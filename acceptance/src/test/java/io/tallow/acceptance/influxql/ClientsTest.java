package io.tallow.acceptance.influxql;

import static org.assertj.core.api.Assertions.assertThat;

import com.influxdb.client.InfluxDBClient;
import com.influxdb.client.InfluxDBClientFactory;
import com.influxdb.client.domain.InfluxQLQuery;
import io.tallow.acceptance.sql.Tools;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * InfluxDB's shell and three client libraries. Each must show what it shows of InfluxDB itself,
 * over and over while a storage node stalls and dies.
 */
class ClientsTest {
  private static final String PANEL =
      "SELECT max(power), count(wind) FROM turbines WHERE time >= '2023-03-25' AND time < '2023-03-26' GROUP BY time(6h), turbine";

  private static LocalCluster cluster;
  private static ReferenceInfluxDb reference;

  /** Gives what a client prints for a server. */
  private interface Client {
    String run(TallowClient server) throws Exception;
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    reference = new ReferenceInfluxDb(folder);
    cluster = LocalCluster.start(new ClusterShape(1, 3, 3, 1, 3));
    cluster.client().execute(null, "CREATE DATABASE farms WITH (regions = 6)");
    new InfluxQl(reference.client, "farms").send("CREATE DATABASE farms", "").orThrow();
    cluster.client().store("farms", Farms.lines());
    reference.client.store("farms", Farms.lines());
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = reference;
        var _ = cluster) {
      // Either may be null, if the other could not start.
    }
  }

  @Test
  void theShell() throws Exception {
    String shell = Tools.require("influx", "influxdb-client").toString();
    String script =
        String.join(
            "\n",
            "use farms",
            "precision rfc3339",
            "insert typed,by=hand v=1.5,n=2i,s=\"a b\" 1000",
            "SELECT * FROM typed",
            PANEL,
            "format csv",
            "chunk size 50",
            "SELECT * FROM masts GROUP BY farm",
            "format json",
            "SHOW TAG VALUES FROM grid WITH KEY = farm; SHOW FIELD KEYS FROM grid");
    agreesThroughALoss(
        "Z ",
        server ->
            Programs.run(
                List.of(shell, "-host", "127.0.0.1", "-port", portOf(server), "-execute", script)));
  }

  @Test
  void thePythonLibrary() throws Exception {
    Tools.requirePython("influxdb");
    String script = Path.of(getClass().getResource("python_client.py").toURI()).toString();
    agreesThroughALoss(
        "'max'", server -> Programs.run(List.of(Tools.PYTHON, script, portOf(server), PANEL)));
  }

  @Test
  void theNodeLibrary() throws Exception {
    String node = Tools.require("node", "nodejs").toString();
    String modules = Tools.nodeModules("influx@5.12.0").toString();
    String script = Path.of(getClass().getResource("node-influx.js").toURI()).toString();
    agreesThroughALoss(
        "\"max\"",
        server -> {
          var program = new ProcessBuilder(node, script, portOf(server), PANEL);
          program.environment().put("NODE_PATH", modules);
          return Programs.run(program);
        });
  }

  @Test
  void theJavaLibrary() throws Exception {
    agreesThroughALoss(
        "turbine=t7",
        server -> {
          try (InfluxDBClient client =
              InfluxDBClientFactory.createV1(
                  server.url().toString(), "any", "none".toCharArray(), "farms", "autogen")) {
            var result = client.getInfluxQLQueryApi().query(new InfluxQLQuery(PANEL, "farms"));
            return result.getResults().getFirst().getSeries().stream()
                .map(series ->
                    series.getTags()
                        + series.getValues().stream()
                            .map(row -> List.of(row.getValues()))
                            .toList()
                            .toString())
                .toList()
                .toString();
          }
        });
  }

  private static void agreesThroughALoss(String part, Client client) throws Exception {
    String expected = client.run(reference.client);
    assertThat(expected).contains(part);
    TallowClient gateway = cluster.client();
    var runs = new AtomicInteger();
    var isOver = new AtomicBoolean();
    Callable<Void> repeat =
        () -> {
          for (; !isOver.get(); runs.incrementAndGet()) {
            assertThat(client.run(gateway)).isEqualTo(expected);
          }
          return null;
        };
    var running = new FutureTask<>(repeat);
    Thread.ofPlatform().start(running);
    awaitAnotherRun(runs, running);
    String owner = ownerOfTurbines(gateway);
    cluster.pause(owner);
    Pause.sleep(Duration.ofMillis(400));
    cluster.kill(owner);
    try {
      awaitAnotherRun(runs, running);
      awaitAnotherRun(runs, running);
    } finally {
      isOver.set(true);
      cluster.restart(owner);
    }
    running.get();
  }

  private static void awaitAnotherRun(AtomicInteger runs, FutureTask<?> running)
      throws IOException {
    int before = runs.get();
    Pause.until("a run", Duration.ofSeconds(90), () -> runs.get() > before || running.isDone());
  }

  private static String ownerOfTurbines(TallowClient gateway) throws IOException {
    return gateway
        .execute(null, "SELECT node FROM system.regions WHERE table_name = 'turbines' LIMIT 1")
        .text(0, 0);
  }

  private static String portOf(TallowClient server) {
    return Integer.toString(server.url().getPort());
  }
}
