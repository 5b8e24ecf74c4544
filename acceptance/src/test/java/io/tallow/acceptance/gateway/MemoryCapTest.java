package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.TallowClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.Driver;

/** Sends a gateway with a small heap more than it can hold. It must refuse, and go on serving. */
class MemoryCapTest {
  private static final int ROWS = 400_000;
  private static final int CLIENTS = 24;

  private static LocalCluster cluster;
  private static TallowClient client;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    List<String> smallGateway = List.of("env", "TALLOW_GATEWAY_JAVA_OPTIONS=-Xmx256m");
    cluster = LocalCluster.start(new ClusterShape(1, 1, 1, 1, 1), folder, 0, smallGateway);
    client = cluster.client();
    client.execute(null, "CREATE DATABASE greedy");
    client.execute(null, "CREATE DATABASE quiet");
    client.store("greedy", lines(ROWS));
  }

  @AfterEach
  void anotherTenantIsServed() throws IOException {
    client.store("quiet", "m v=1 1");
    assertThat(client.execute("quiet", "SELECT v FROM m").rows()).containsExactly(List.of(1.0));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void manyLargeWrites() throws Exception {
    String body = lines(ROWS);

    assertThat(statusesOf(() -> client.write("greedy", body))).contains(503).isSubsetOf(204, 503);
  }

  @Test
  void manyDecompressionBombs() throws Exception {
    var bomb = new ByteArrayOutputStream();
    try (var packer = new GZIPOutputStream(bomb)) {
      for (int mebibytes = 0; mebibytes < 300; mebibytes++) {
        packer.write(new byte[1 << 20]);
      }
    }
    TallowClient packed = client.withHeader("Content-Encoding", "gzip");
    TallowClient.Attempt attempt = () -> packed.write("greedy", "ns", bomb.toByteArray());

    assertThat(statusesOf(attempt)).isSubsetOf(413, 503);
    assertThat(TallowClient.retrying(attempt).status()).isEqualTo(413);
  }

  @Test
  void millionsOfNames() throws Exception {
    client.execute(null, "CREATE DATABASE fixed WITH (auto_create = false)");
    String fields =
        IntStream.range(0, 500).mapToObj("%x=1"::formatted).collect(Collectors.joining(","));
    String body =
        IntStream.range(0, 9000)
            .mapToObj(table -> "t" + table + " " + fields)
            .collect(Collectors.joining("\n"));

    assertThat(TallowClient.retrying(() -> client.write("fixed", body)).error())
        .startsWith("9000 refused");
  }

  @Test
  void manyLargeSorts() throws Exception {
    String sort = "SELECT time, farm, a FROM m ORDER BY a";

    assertThat(statusesOf(() -> client.sql("greedy", sort))).contains(503).isSubsetOf(200, 503);
    assertThat(client.execute("greedy", sort).size()).isEqualTo(ROWS);
  }

  /** psycopg leaves its connections so, unless told otherwise. */
  @Test
  void connectionsThatIdleInATransactionAfterLargeResults() throws Exception {
    String url = "jdbc:postgresql://" + cluster.file().postgres().getFirst() + "/greedy?user=a";
    List<Connection> idle = new ArrayList<>();
    try {
      while (idle.size() < 8) {
        idle.add(new Driver().connect(url, new Properties()));
        idle.getLast().setAutoCommit(false);
        try (var select =
            idle.getLast().prepareStatement("SELECT time, farm, a FROM m ORDER BY a")) {
          assertThat(select.executeQuery().next()).isTrue();
        }
      }
    } finally {
      for (Connection connection : idle) {
        connection.close();
      }
    }
  }

  @Test
  void aResultLargerThanTheHeap() throws IOException {
    String wideTag = "wide,tag=" + "x".repeat(4000) + " v=1 ";
    for (int part = 0; part < 20; part++) {
      int first = part * 4000;
      client.store(
          "greedy",
          IntStream.range(first, first + 4000)
              .mapToObj(time -> wideTag + time)
              .collect(Collectors.joining("\n")));
    }

    assertThat(client.sql("greedy", "SELECT * FROM wide").orThrow().body().length)
        .isGreaterThan(80_000 * 4000);
  }

  @Test
  void aResultThatFailsLateNeverLooksWhole() throws IOException {
    client.execute(
        "greedy",
        "CREATE TABLE one (time TIMESTAMP, b BIGINT, PRIMARY KEY (time)) WITH (regions = 1)");
    client.store(
        "greedy",
        IntStream.range(0, 2 * ROWS)
            .mapToObj(row -> "one b=" + (2 * ROWS - 1 - row) + "i " + row)
            .collect(Collectors.joining("\n")));

    assertThatThrownBy(() -> client.sql("greedy", "SELECT time, 1 / b FROM one"))
        .isInstanceOf(IOException.class);
  }

  private static Set<Integer> statusesOf(TallowClient.Attempt attempt) throws Exception {
    Set<Integer> statuses = new TreeSet<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Integer> call = () -> attempt.send().status();
      for (Future<Integer> status : threads.invokeAll(Collections.nCopies(CLIENTS, call))) {
        statuses.add(status.get());
      }
    }
    return statuses;
  }

  private static String lines(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            row -> "m,farm=f" + row % 50 + " a=" + row * 7919L % 100_003 + ".5,b=2,c=3 " + row)
        .collect(Collectors.joining("\n"));
  }
}
