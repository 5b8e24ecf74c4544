package io.tallow.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.Driver;
import org.xerial.snappy.Snappy;

/** Sends a gateway with a small heap more than it can hold. It must refuse, and go on serving. */
class MemoryCapTest {
  private static final int ROWS = 400_000;
  private static final int CLIENTS = 24;

  /** It stands for one that is mounted noexec, which only root could make. */
  private static final String NO_TEMPORARY_FOLDER = " -Djava.io.tmpdir=/dev/null/none";

  private static LocalCluster cluster;
  private static TallowClient client;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    List<String> smallGateway =
        List.of(
            "env",
            "TALLOW_GATEWAY_JAVA_OPTIONS=-Xmx256m" + NO_TEMPORARY_FOLDER,
            "TALLOW_STORAGE_JAVA_OPTIONS=" + NO_TEMPORARY_FOLDER);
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
  void aRemoteWriteOfManySamplesWithALongLabel() throws Exception {
    var series = new ByteArrayOutputStream();
    var fields = CodedOutputStream.newInstance(series);
    fields.writeByteArray(1, label("__name__", "metric"));
    fields.writeByteArray(1, label("long", "v".repeat(4000)));
    for (int time = 1; time <= 100_000; time++) {
      byte[] sample = new byte[CodedOutputStream.computeInt64Size(2, time)];
      CodedOutputStream.newInstance(sample).writeInt64(2, time);
      fields.writeByteArray(2, sample);
    }
    fields.flush();
    byte[] request = new byte[CodedOutputStream.computeByteArraySize(1, series.toByteArray())];
    CodedOutputStream.newInstance(request).writeByteArray(1, series.toByteArray());

    TallowClient.retrying(() -> client.post("/api/v1/write?db=greedy", Snappy.compress(request)))
        .orThrow();
    assertThat(client.execute("greedy", "SELECT count(*) FROM metric").integer(0, 0))
        .isEqualTo(100_000);
  }

  private static byte[] label(String name, String value) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var fields = CodedOutputStream.newInstance(bytes);
    fields.writeString(1, name);
    fields.writeString(2, value);
    fields.flush();
    return bytes.toByteArray();
  }

  @Test
  void textsAreFlushedWithoutATemporaryFolder() throws IOException {
    String text = "compressible ".repeat(100);
    client.store("quiet", "notes s=\"" + text + "\" 1");
    TallowClient.retrying(() -> client.post("/admin/flush?db=quiet", new byte[0])).orThrow();

    assertThat(client.execute("quiet", "SELECT s FROM notes").cell(0, 0)).isEqualTo(text);
  }

  @Test
  void hundredsOfUnreadRepliesAndHalfSentMessages() throws Exception {
    String select =
        "POST /sql?db=greedy HTTP/1.1\r\nHost: localhost\r\nContent-Length: 15\r\n\r\nSELECT * FROM m";
    byte[] login = "\0\3\0\0user\0a\0database\0greedy\0\0".getBytes(UTF_8);
    var halfSent =
        ByteBuffer.allocate(2 << 20)
            .putInt(login.length + Integer.BYTES)
            .put(login)
            .put((byte) 'Q')
            .putInt(4 << 20);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int i = 0; i < 300; i++) {
        sockets.add(send(client.url().getPort(), select.getBytes(UTF_8)));
        sockets.add(send(client.url().getPort() + 1, halfSent.array()));
      }
      anotherTenantIsServed();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    Pause.until(
        "the memory to be given back",
        Duration.ofSeconds(60),
        () -> client.sql("greedy", "SELECT a FROM m ORDER BY a").status() == 200);
  }

  private static Socket send(int port, byte[] bytes) throws IOException {
    var socket = new Socket(client.url().getHost(), port);
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException _) {
      // The gateway hangs up on what it has no room for.
    }
    return socket;
  }

  @Test
  void aCostlyStatementThroughThePostgresPortCanBeTimedOut() throws Exception {
    String url =
        "jdbc:postgresql://"
            + cluster.file().postgres().getFirst()
            + "/greedy?user=a&preferQueryMode=simple";
    try (Connection connection = new Driver().connect(url, new Properties());
        var statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = '500 ms'");
      assertThatThrownBy(() -> statement.execute("SELECT repeat('a', 4000000) ~ '(a?){500}b'"))
          .hasMessageContaining("statement timeout");
    }
  }

  /** Each would hold the gateway's own thread for minutes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT repeat('a', 4000000) ~ '(a?){500}b'",
        "SELECT strpos(repeat('a', 4000000), repeat(farm, 0) || repeat('a', 2000000) || 'b') FROM (SELECT * FROM m LIMIT 1) x"
      })
  void aCostlyExpressionOverOneRowCanBeTimedOut(String statement) throws IOException {
    client.execute(null, "ALTER DATABASE greedy SET (statement_timeout = '500 ms')");
    try {
      assertThat(TallowClient.retrying(() -> client.sql("greedy", statement)).code())
          .isEqualTo("57014");
    } finally {
      client.execute(null, "ALTER DATABASE greedy SET (statement_timeout = 0)");
    }
  }

  @Test
  void aRowThatIsLargerThanTheHeapOnceItIsEncoded() throws IOException {
    String select =
        "SELECT "
            + "s, ".repeat(999)
            + "s FROM (SELECT repeat(farm, 300000) AS s FROM m LIMIT 1) x";

    assertThat(TallowClient.retrying(() -> client.sql("greedy", select)).error())
        .contains("more than its limit");
  }

  @Test
  void rowsThatShareOneLongArray() throws IOException {
    String select = "SELECT ARRAY[repeat('x', 100000)] FROM generate_series(1, 3000)";

    assertThat(TallowClient.retrying(() -> client.sql("greedy", select)).orThrow().body().length)
        .isGreaterThan(3000 * 100_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT DEFAULT 0", "TIMESTAMPTZ DEFAULT now()"})
  void manyRowsThatTakeManyDefaults(String declaration) throws IOException {
    String fields =
        IntStream.range(0, 600)
            .mapToObj(i -> "c" + i + " " + declaration)
            .collect(Collectors.joining(", "));
    client.execute("greedy", "DROP TABLE IF EXISTS defaults PURGE");
    client.execute(
        "greedy", "CREATE TABLE defaults (time TIMESTAMPTZ PRIMARY KEY, v BIGINT, " + fields + ")");

    client
        .sql(
            "greedy",
            "INSERT INTO defaults (time, v) SELECT to_timestamp(g), g FROM generate_series(1, 20000) g")
        .orThrow();

    assertThat(client.execute("greedy", "SELECT count(c599) FROM defaults").integer(0, 0))
        .isEqualTo(20_000);
  }

  @Test
  void anUpdateOfManyColumnsBesideManyDefaults() throws IOException {
    String fields =
        IntStream.range(0, 1000)
            .mapToObj("c%d TEXT, d%<d BIGINT DEFAULT 0"::formatted)
            .collect(Collectors.joining(", "));
    client.execute("greedy", "CREATE TABLE many (k BIGINT PRIMARY KEY, " + fields + ")");
    client.execute("greedy", "INSERT INTO many (k) VALUES (1)");
    String set =
        IntStream.range(0, 1000).mapToObj("c%d = 'x'"::formatted).collect(Collectors.joining(", "));

    assertThat(client.sql("greedy", "UPDATE many SET " + set).text()).contains("UPDATE 1");
  }

  @Test
  void manyCancelsInEachOfManyRows() throws IOException {
    String select =
        "SELECT " + "pg_cancel_backend(1), ".repeat(100) + "1 FROM generate_series(1, 1000)";

    assertThat(TallowClient.retrying(() -> client.sql("greedy", select)).text())
        .contains("at most 1000 ids");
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

  @Test
  void aBatchWhoseRowsAreTooManyToCheckIsRefusedWhole() throws Exception {
    String url = "jdbc:postgresql://" + cluster.file().postgres().getFirst() + "/greedy?user=a";
    client.execute("greedy", "CREATE TABLE batched (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)");
    try (Connection connection = new Driver().connect(url, new Properties());
        var batch = connection.createStatement()) {
      batch.addBatch(
          "INSERT INTO batched SELECT to_timestamp(g), g FROM generate_series(1, 1000000) g");
      batch.addBatch(
          "INSERT INTO batched VALUES (to_timestamp(0), (SELECT count(*) FROM batched))");
      assertThatThrownBy(batch::executeBatch).hasMessageContainingAll("memory", "no INSERT");
    }

    assertThat(client.execute("greedy", "SELECT count(*) FROM batched").integer(0, 0)).isZero();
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
