package io.tallow.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens, quotas, limits and cancels hold for InfluxQL as they do for SQL. */
class InfluxQlGuardsTest {
  /** It would run for the better part of a minute. */
  private static final String SLOW =
      IntStream.range(0, 5000)
          .mapToObj(i -> "sin(v * " + i + ") > 2")
          .collect(Collectors.joining(" OR ", "SELECT count(v) FROM t WHERE ", ""));

  private static SecuredCluster cluster;
  private static TallowClient root;
  private static String readerToken;
  private static TallowClient reader;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = SecuredCluster.start(new ClusterShape(1, 1, 1, 1, 1), folder);
    root = cluster.root();
    for (String database : List.of("north", "north/raw", "south", "limited")) {
      root.execute(null, "CREATE DATABASE \"" + database + "\" WITH (regions = 1)");
      root.store(database, "m,k=a v=1 1");
    }
    String rows =
        IntStream.range(0, 500_000)
            .mapToObj(i -> "t v=" + i + " " + i)
            .collect(Collectors.joining("\n"));
    root.store("north", rows);
    root.store("limited", rows);
    root.execute(null, "CREATE DATABASE wide WITH (regions = 1)");
    root.store(
        "wide",
        IntStream.range(0, 4000)
            .mapToObj(i -> "c" + i + "=" + i)
            .collect(Collectors.joining(",", "w ", " 1")));
    readerToken = cluster.createToken("reader", "north", "read");
    reader = cluster.client(readerToken);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void theTokenIsThePasswordOfEveryWayToLogIn() throws IOException {
    String target = "/query?db=north&q=SELECT+v+FROM+m";
    TallowClient stranger = cluster.client(null);
    String basic = Base64.getEncoder().encodeToString(("any:" + readerToken).getBytes(UTF_8));

    assertThat(stranger.get(target).status()).isEqualTo(401);
    assertThat(stranger.get(target + "&u=any&p=wrong").status()).isEqualTo(401);
    assertThat(stranger.get(target + "&u=any&p=" + readerToken).text()).contains("values");
    for (String header : List.of("Basic " + basic, "Token any:" + readerToken)) {
      assertThat(stranger.withHeader("Authorization", header).get(target).text())
          .contains("values");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM south..m",
        "SELECT v FROM absent..m",
        "SELECT v FROM raw.m",
        "SELECT v FROM south.././",
        "SELECT v FROM m; SELECT max(v) FROM (SELECT v FROM m, south..m)",
        "SHOW MEASUREMENTS ON south",
        "SHOW SERIES FROM raw././",
        "SHOW RETENTION POLICIES ON south",
        "SELECT v FROM m; DROP DATABASE north",
        "CREATE DATABASE north"
      })
  void aTokenReachesOnlyItsDatabase(String statement) throws IOException {
    assertThat(ask(reader, "north", statement).status()).isEqualTo(403);
  }

  @Test
  void listingsShowOnlyWhatTheTokenCovers() throws IOException {
    assertThat(ask(reader, "north", "SHOW DATABASES; SHOW RETENTION POLICIES; SHOW SERIES").text())
        .contains("[[\"north\"]]", "autogen", "m,k=a")
        .doesNotContain("raw", "south");
    assertThat(ask(root, "north", "SHOW RETENTION POLICIES").text()).contains("raw");
  }

  @Test
  void aWritersTokenCannotReadEvenAKeptPlanOrWriteToAnotherPolicy() throws IOException {
    TallowClient writer = cluster.client(cluster.createToken("writer", "north", "write"));
    ask(reader, "north", "SELECT v FROM m").orThrow();

    assertThat(ask(writer, "north", "SELECT v FROM m").status()).isEqualTo(403);
    assertThat(writer.post("/write?db=north&rp=raw", "m v=2".getBytes(UTF_8)).status())
        .isEqualTo(403);
  }

  @Test
  void aStatementIsListedAndCanBeCancelled() throws Exception {
    Future<Reply> slow = startSlowStatement("north");

    cancelSlowStatement();

    assertThat(slow.get().text()).contains("\"error\":\"canceling statement due to user request");
  }

  @Test
  void aDatabasesLimitsApply() throws Exception {
    root.execute(null, "ALTER DATABASE limited SET (max_concurrent_queries = 1)");
    Future<Reply> slow = startSlowStatement("limited");
    Reply second = root.get("/query?db=limited&q=SELECT+v+FROM+m");
    cancelSlowStatement();
    slow.get();
    root.execute(null, "ALTER DATABASE limited SET (statement_timeout = '200 milliseconds')");

    assertThat(second.status()).isEqualTo(503);
    assertThat(second.header("Retry-After")).isPresent();
    assertThat(ask(root, "limited", SLOW).text()).contains("statement timeout of 200 ms");
  }

  static Stream<Arguments> pastALimit() {
    String twoStreams = "SELECT max(v) + integral(v) AS v FROM (";
    return Stream.of(
        Arguments.of("SELECT v FROM m WHERE k =~ /((a{900}){900}){900}/", "too complex"),
        Arguments.of("SELECT v FROM /" + ".".repeat(5000) + "/", "pattern is longer"),
        Arguments.of("SELECT v FROM (".repeat(50_000), "nested more than 32"),
        Arguments.of("SELECT " + "(".repeat(500_000), "nested more than 32"),
        Arguments.of("SELECT v" + " + v".repeat(100_000) + " FROM m", "operators deep"),
        Arguments.of(
            "SELECT " + "round(".repeat(30) + "v" + ")".repeat(30) + " FROM m", "too large"),
        Arguments.of(twoStreams.repeat(30) + "SELECT v FROM m" + ")".repeat(30), "256 times"),
        Arguments.of(
            "SELECT v / v AS v FROM (".repeat(30) + "SELECT v FROM m" + ")".repeat(30),
            "too large"),
        Arguments.of("SELECT *" + ", *".repeat(100_000) + " FROM m", "8192 columns"),
        Arguments.of("SELECT v FROM m" + ", m".repeat(100_000), "256 items"),
        Arguments.of("SELECT max(v) FROM m GROUP BY time(1ns)", "values in memory"),
        Arguments.of("SELECT v FROM m" + " ".repeat(1 << 20) + ";", "longer than"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource
  void pastALimit(String statement, String refusal) throws IOException {
    assertThat(ask(reader, "north", statement).text()).contains("\"error\"", refusal);
  }

  static Stream<Arguments> multipliedByAWideTable() {
    return Stream.of(
        Arguments.of("SELECT mean(*) AS " + "x".repeat(500_000) + " FROM w", "name is longer"),
        Arguments.of("SELECT moving_average(*, 3) FROM w", "400 moving averages"),
        Arguments.of(
            "SELECT *, * FROM (SELECT * FROM w)" + ", (SELECT * FROM w)".repeat(255),
            "memory for queries"),
        Arguments.of(
            "SELECT mean(*) FROM w" + ", w".repeat(29), "[[\"1970-01-01T00:00:00Z\",0,1,10,100,"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource
  void multipliedByAWideTable(String statement, String outcome) throws IOException {
    assertThat(ask(root, "wide", statement).text()).contains(outcome);
  }

  @Test
  void patternsThatAreSlowOverManyNamesAreAnswered() throws IOException {
    root.execute(null, "CREATE DATABASE many WITH (regions = 1)");
    String name = "metric_".repeat(30);
    root.store(
        "many",
        IntStream.range(0, 200)
            .mapToObj(i -> name + i + " v=" + i + " 1")
            .collect(Collectors.joining("\n")));
    String pattern =
        IntStream.range(0, 100)
            .mapToObj(i -> "x" + i)
            .collect(Collectors.joining("|", "/(", "|_199)/"));

    assertThat(ask(root, "many", "SELECT v FROM " + pattern).text()).contains(",199]]");
    assertThat(ask(root, "many", "SHOW MEASUREMENTS WITH MEASUREMENT =~ " + pattern).text())
        .contains("[[\"" + name + "199\"]]");
    assertThat(ask(root, "wide", "SELECT " + pattern.replace("_199", "c3999") + " FROM w").text())
        .contains(",3999]]");
  }

  @Test
  void aParameterCountsAtEachUse() throws IOException {
    String form =
        "db=north&params=%s&q=%s"
            .formatted(
                URLEncoder.encode("{\"a\":\"" + "x".repeat(1_000_000) + "\"}", UTF_8),
                URLEncoder.encode(
                    "SELECT v FROM m WHERE k = $a" + " OR k = $a".repeat(2000), UTF_8));

    assertThat(root.post("/query", form.getBytes(UTF_8)).text()).contains("counted at each use");
  }

  @Test
  void aStatementThatIsSlowToPlanHoldsUpNoOtherAndCanBeCancelled() throws Exception {
    root.store(
        "wide",
        IntStream.range(0, 1000)
            .mapToObj(i -> "x".repeat(240) + i + "=1")
            .collect(Collectors.joining(",", "long ", " 1")));
    // Each pattern is tried on each name, which would take many minutes.
    String patterns =
        IntStream.range(0, 200)
            .mapToObj(i -> "/(x*){500}y" + i + "/")
            .collect(Collectors.joining(","));
    var slow = new FutureTask<>(() -> ask(root, "wide", "SELECT " + patterns + " FROM long"));

    Thread.ofVirtual().start(slow);
    String listed = " FROM system.queries WHERE statement LIKE 'SELECT /%'";
    Pause.until(
        "the statement",
        Duration.ofSeconds(60),
        () -> root.execute(null, "SELECT id" + listed).size() > 0);

    root.execute(null, "SELECT pg_cancel_backend(id)" + listed);

    assertThat(slow.get().text()).contains("canceling statement due to user request");
  }

  @Test
  void namesTagsAndParametersStayText() throws IOException {
    String nasty = "x' OR k = 'a\"; DROP DATABASE south; -- /.*/ $v";
    String escaped = nasty.replaceAll("[ ,=]", "\\\\$0");
    root.store("south", "%s,%s=%2$s v=7 1".formatted(nasty.replace(" ", "\\ "), escaped));
    String json = Json.MAPPER.writeValueAsString(nasty);
    String parameters = "{\"text\":%s,\"name\":{\"identifier\":%1$s}}".formatted(json);
    String form =
        "db=south&epoch=ns&params=%s&q=%s"
            .formatted(
                URLEncoder.encode(parameters, UTF_8),
                URLEncoder.encode(
                    "SELECT v FROM m WHERE k = $text; SELECT v AS $name FROM $name WHERE $name = $text GROUP BY *",
                    UTF_8));

    assertThat(root.post("/query", form.getBytes(UTF_8)).text())
        .isEqualTo(
            """
            {"results":[{"statement_id":0},{"statement_id":1,"series":[{"name":%s,"tags":{%1$s:%1$s},\
            "columns":["time",%1$s],"values":[[1,7]]}]}]}
            """
                .formatted(json));
  }

  private static Future<Reply> startSlowStatement(String database) throws IOException {
    var slow = new FutureTask<>(() -> ask(root, database, SLOW));
    Thread.ofVirtual().start(slow);
    Pause.until(
        "the slow statement",
        Duration.ofSeconds(60),
        () -> root.execute(null, "SELECT id" + SLOW_ONES).size() > 0);
    return slow;
  }

  private static final String SLOW_ONES =
      " FROM system.queries WHERE statement LIKE 'SELECT count(v)%' AND nodes <> ''";

  private static void cancelSlowStatement() throws IOException {
    assertThat(root.execute(null, "SELECT pg_cancel_backend(id)" + SLOW_ONES).rows())
        .containsExactly(List.of(true));
  }

  private static Reply ask(TallowClient client, String database, String statement)
      throws IOException {
    byte[] form = ("q=" + URLEncoder.encode(statement, UTF_8)).getBytes(UTF_8);
    return TallowClient.retrying(() -> client.post("/query?db=" + database, form));
  }
}
