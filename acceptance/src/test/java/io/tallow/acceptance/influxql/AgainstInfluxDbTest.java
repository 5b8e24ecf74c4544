package io.tallow.acceptance.influxql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Try other statements with {@code -Dtallow.seed=2 -Dtallow.queries=20000}. */
class AgainstInfluxDbTest {
  private static LocalCluster cluster;
  private static ReferenceInfluxDb reference;
  private static InfluxQl ours;
  private static InfluxQl theirs;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    reference = new ReferenceInfluxDb(folder);
    cluster = LocalCluster.start(new ClusterShape(1, 1, 2, 1, 1));
    ours = new InfluxQl(cluster.client(), "farms");
    theirs = new InfluxQl(reference.client, "farms");
    ours.client().execute(null, "CREATE DATABASE farms WITH (regions = 4)");
    createWithPolicy("farms");
    createWithPolicy("kept");
    createWithPolicy("odd");
    for (TallowClient client : List.of(ours.client(), theirs.client())) {
      client.store("farms", Farms.lines());
      client.store("kept", "m,k=a v=1 1000\nm,k=b\\,c v=2 2000");
      client.store("odd", "odd,k=a\\ b v=1\nodd,k=a!b v=1\nodd,k=a,l=1 v=1\nodd,k1=a v=1");
      storeInPolicy(client, "farms", Farms.lines(2));
      storeInPolicy(client, "kept", "m,k=a v=10,r=1 1500\nother,j=x w=1i 1");
    }
  }

  private static void createWithPolicy(String database) throws IOException {
    ours.send("CREATE DATABASE " + database, "").orThrow();
    ours.client().execute(null, "CREATE DATABASE \"" + database + "/raw\"");
    theirs.send("CREATE DATABASE " + database, "").orThrow();
    theirs
        .send("CREATE RETENTION POLICY raw ON " + database + " DURATION 0s REPLICATION 1", "")
        .orThrow();
  }

  private static void storeInPolicy(TallowClient client, String database, String lines)
      throws IOException {
    TallowClient.retrying(() -> client.post("/write?rp=raw&db=" + database, lines.getBytes(UTF_8)))
        .orThrow();
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = reference;
        var _ = cluster) {
      // Either may be null, if the other could not start.
    }
  }

  @Test
  void randomStatementsGetTheSameAnswers() throws IOException {
    var statements = new RandomStatements(Long.getLong("tallow.seed", 1));
    int count = Integer.getInteger("tallow.queries", 2500);
    assertThat(compare(Stream.generate(statements::next).limit(count).toList()))
        .as("answers with rows")
        .isGreaterThan(count * 3 / 4);
  }

  @Test
  void randomPoliciesAndOptionsGetTheSameAnswers() throws IOException {
    var statements = new RandomStatements(Long.getLong("tallow.seed", 1) + 1);
    var requests = new RandomRequests(Long.getLong("tallow.seed", 1));
    int count = Integer.getInteger("tallow.queries", 2500) / 8;
    assertThat(
            compareAll(Stream.generate(() -> requests.of(statements.next())).limit(count).toList()))
        .as("answers with rows")
        .isGreaterThan(count * 3 / 4);
  }

  @Test
  void aDatabaseIsDroppedWithItsPolicies() throws IOException {
    createWithPolicy("gone");
    createWithPolicy("gone2");
    for (InfluxQl server : List.of(ours, theirs)) {
      storeInPolicy(server.client(), "gone", "m v=1 1");
      storeInPolicy(server.client(), "gone2", "m v=1 1");
      server.send("DROP DATABASE gone; CREATE DATABASE gone", "").orThrow();
    }
    assertThat(
            compare(
                List.of(
                    "SHOW RETENTION POLICIES ON gone",
                    "SHOW SERIES ON gone",
                    "SELECT v FROM gone2.raw.m")))
        .isEqualTo(2);
  }

  @Test
  void aNameThatIsNoDatabaseHasNoPoliciesToDrop() throws IOException {
    ours.client().execute(null, "CREATE DATABASE \"acme/plant\"");
    ours.send("DROP DATABASE acme", "").orThrow();
    assertThat(ours.client().sql("acme/plant", "SHOW TABLES").status()).isEqualTo(200);
    ours.client().execute(null, "DROP DATABASE \"acme/plant\"");
  }

  @Test
  void listedStatementsGetTheSameAnswers() throws IOException {
    assertThat(compare(statementsIn("same.influxql"))).isPositive();
  }

  @Test
  void whatInfluxDbRefusesIsRefused() throws IOException {
    for (String statement : statementsIn("refused.influxql")) {
      assertThat(theirs.error(statement)).as(statement).isNotEmpty();
      assertThat(ours.error(statement)).as(statement).isNotEmpty();
      assertThat(ours.send(statement, "").status()).as(statement).isIn(200, 400);
    }
  }

  @Test
  void theSharedCasesGetTheSameAnswers() throws IOException {
    Path script = Path.of(System.getProperty("tallow.shared", ""), "cases/influxql/compare.py");
    assumeTrue(Files.exists(script));
    List<String> command =
        List.of(
            "python3",
            script.toString(),
            theirs.client().url().toString(),
            ours.client().url().toString());
    assertThat(Programs.run(command)).contains("0 differ and 0 are refused");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "&epoch=ns",
        "&epoch=u",
        "&epoch=h",
        "&chunked=true",
        "&chunked=true&chunk_size=2",
        "&chunked=true&chunk_size=3&epoch=ms"
      })
  void repliesAreTheSameByteForByte(String options) throws IOException {
    String statements =
        """
        SELECT * FROM turbines WHERE farm = 'east' GROUP BY maker, turbine LIMIT 6 tz('Europe/Berlin');
        SELECT power FROM absent;
        SELECT power * 1000000, power / 1000000000000, meter * 1.0, power * 10000000000000000000.0 FROM grid WHERE turbine = 't1' LIMIT 4;
        SELECT hub FROM masts GROUP BY farm LIMIT 2\
        """;
    for (String accept : List.of("application/json", "application/csv")) {
      // In CSV, InfluxDB spells out the zeros that JSON has an exponent for.
      String asked =
          accept.endsWith("csv") ? statements.replaceAll("SELECT power \\*.*", "") : statements;
      assertThat(
              new InfluxQl(ours.client().withHeader("Accept", accept), "farms")
                  .send(asked, options)
                  .text())
          .isEqualTo(
              new InfluxQl(theirs.client().withHeader("Accept", accept), "farms")
                  .send(asked, options)
                  .text());
    }
  }

  @Test
  void parametersAndPoliciesAreTheSame() throws IOException {
    String parameters =
        "&params="
            + InfluxQl.encoded("{\"t\":\"t1\",\"p\":1500.5,\"n\":3,\"ok\":true,\"unused\":[null]}");
    String statement =
        "SELECT meter * $n FROM turbines WHERE turbine = $t AND power > $p AND ok = $ok";
    assertThat(ours.send(statement, parameters).text())
        .contains("values")
        .isEqualTo(theirs.send(statement, parameters).text());
    for (String each :
        List.of(
            "SELECT * FROM kept.raw.m",
            "SELECT * FROM kept..m, kept.raw./.*/",
            "SELECT sum(v) FROM kept.autogen.m, kept.raw.m GROUP BY k",
            "SHOW MEASUREMENTS ON kept",
            "SHOW TAG VALUES ON kept WITH KEY =~ /./",
            "SHOW TAG KEYS ON kept FROM other",
            "SHOW SERIES ON kept",
            "SHOW SERIES ON odd",
            "SHOW FIELD KEYS ON kept",
            "SHOW FIELD KEYS ON kept FROM raw.m",
            "SHOW MEASUREMENTS ON kept WHERE j = 'x' OR k != 'a'",
            "SHOW RETENTION POLICIES ON kept")) {
      assertThat(ours.ask(each)).as(each).isEqualTo(theirs.ask(each));
    }
  }

  private static List<String> statementsIn(String resource) throws IOException {
    try (var in = AgainstInfluxDbTest.class.getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .map(line -> line.replace("$day", "time >= '2023-03-25' AND time < '2023-03-26'"))
          .toList();
    }
  }

  /** Gives the number of answers that have rows. */
  private static int compare(List<String> statements) throws IOException {
    return compareAll(statements.stream().map(RandomRequests::plain).toList());
  }

  private static int compareAll(List<RandomRequests.Sent> requests) throws IOException {
    List<String> differences = new ArrayList<>();
    int withRows = 0;
    for (RandomRequests.Sent request : requests) {
      JsonNode expected = request.to(theirs.client());
      JsonNode actual = request.to(ours.client());
      if (request.statement().contains("integral")) {
        // InfluxDB gives the last bucket of each series after all others, in no fixed order.
        inOrder(expected);
        inOrder(actual);
      }
      withRows += expected.at("/results/0/series").isEmpty() ? 0 : 1;
      String difference = firstDifference(expected, actual, "");
      if (difference != null) {
        differences.add("\n" + request + "\n    " + difference);
      }
    }
    assertThat(String.join("", differences)).as("%d differences", differences.size()).isEmpty();
    return withRows;
  }

  private static void inOrder(JsonNode reply) {
    if (reply.at("/results/0/series") instanceof ArrayNode all) {
      List<JsonNode> sorted =
          all.valueStream()
              .sorted(Comparator.comparing(each -> each.path("tags").toString()))
              .toList();
      all.removeAll();
      for (JsonNode series : sorted) {
        JsonNode last = all.path(all.size() - 1);
        if (!all.isEmpty() && last.path("tags").equals(series.path("tags"))) {
          ((ArrayNode) last.get("values")).addAll((ArrayNode) series.get("values"));
        } else {
          all.add(series);
        }
      }
    }
  }

  private static String firstDifference(JsonNode expected, JsonNode actual, String path) {
    if (expected.isNumber() && actual.isNumber()) {
      double size = Math.max(1, Math.abs(expected.asDouble()));
      return Math.abs(expected.asDouble() - actual.asDouble()) <= 1e-8 * size
          ? null
          : path + ": " + expected + " but got " + actual;
    }
    if (expected.isContainer() && expected.getNodeType() == actual.getNodeType()) {
      List<String> names = List.copyOf(expected.propertyNames());
      for (int i = 0; i < Math.min(expected.size(), actual.size()); i++) {
        String inside =
            expected.isArray()
                ? firstDifference(expected.get(i), actual.get(i), path + "/" + i)
                : firstDifference(
                    expected.get(names.get(i)),
                    actual.path(names.get(i)),
                    path + "/" + names.get(i));
        if (inside != null) {
          return expected.isArray() && !expected.get(0).isContainer()
              ? shown(path, expected, actual)
              : inside;
        }
      }
      return expected.size() == actual.size() ? null : shown(path, expected, actual);
    }
    return expected.equals(actual) ? null : shown(path, expected, actual);
  }

  private static String shown(String path, JsonNode expected, JsonNode actual) {
    return "%s: (%d) %.150s but got (%d) %.150s"
        .formatted(path, expected.size(), expected, actual.size(), actual);
  }
}
