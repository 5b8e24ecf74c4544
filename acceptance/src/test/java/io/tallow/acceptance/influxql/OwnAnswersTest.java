package io.tallow.acceptance.influxql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Json;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What InfluxDB cannot be asked: the listed differences, the refusals, and tables made by SQL. */
class OwnAnswersTest {
  private static final int MANY = 1_500_000;

  private static LocalCluster cluster;
  private static TallowClient client;
  private static InfluxQl own;

  @BeforeAll
  static void start() throws IOException {
    cluster = LocalCluster.start(new ClusterShape(1, 1, 2, 1, 1));
    client = cluster.client();
    own = new InfluxQl(client, "own");
    client.execute(null, "CREATE DATABASE own WITH (regions = 3)");
    client.store(
        "own",
        """
        m,k=a v=1,n=-3i,u=5u 0
        m,k=a v=3,n=2i,u=18446744073709551615u 10000000000
        m,k=a v=7,n=2i,u=4u 30000000000
        m,k=b v=10,n=-3i 0
        m,k=c v=20 90000000000
        """);
    client.store("own", "n,k=a v=16 0");
    client.execute(null, "CREATE DATABASE \"own/raw\"");
    client.store("own/raw", "m,k=raw v=1 0");
    client.execute("own", "CREATE TABLE dated (ts TIMESTAMPTZ, v FLOAT8, PRIMARY KEY (ts))");
    client.execute("own", "CREATE VIEW shown AS SELECT * FROM m");
    client.execute("own", "CREATE TABLE assets (k TEXT PRIMARY KEY, rated BIGINT)");
    client.store("own", Farms.lines());
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT derivative(v, 10s), difference(v) FROM m WHERE k = 'a' ORDER BY time DESC | [[30,2,4],[10,2,2]]
          SELECT non_negative_derivative(max(v)) FROM m WHERE k = 'a' AND time >= 0 AND time < 40s GROUP BY time(10s) ORDER BY time DESC | [[30,2],[10,2]]
          SELECT integral(v) FROM m WHERE k = 'a' ORDER BY time DESC | [[0,120]]
          SELECT top(v, 2) FROM m ORDER BY time DESC | [[90,20],[0,10]]
          SELECT sum(x) FROM (SELECT last(v) AS x FROM m GROUP BY time(10s), k fill(previous)) WHERE time >= 0 AND time < 40s GROUP BY time(10s) | [[0,11],[10,13],[20,13],[30,17]]
          SELECT sum(v) FROM (SELECT v FROM m GROUP BY k LIMIT 1) | [[0,31]]
          SELECT max(n), max(v) FROM m GROUP BY time(30s) fill(none) LIMIT 2 OFFSET 1 | [[30,2,7],[90,null,20]]
          SELECT max(v) FROM m WHERE time > 60s GROUP BY k SLIMIT 1 | [[90,20]]
          SELECT count(power) * 0 FROM grid WHERE time >= '2023-03-25 08:00:00' AND time < '2023-03-27' GROUP BY time(24h, 8h) tz('Europe/Berlin') | [[1679727600,0],[1679810400,0]]
          SELECT max(x) FROM (SELECT n / 4 AS x FROM m) | [[10,0.5]]
          SELECT percentile(v, 20) FROM m WHERE time >= 0 AND time < 120s GROUP BY time(60s) ORDER BY time DESC | [[60,null],[0,1]]
          SELECT abs(n), ln(v - 1) FROM m WHERE k = 'a' LIMIT 1 | [[0,3,null]]
          SELECT mode(n) FROM m | [[0,-3]]
          SELECT derivative(max(v)) FROM m WHERE k = 'a' AND time < 40s GROUP BY time(10s) | [[10,2],[30,2]]
          SELECT max(u), min(u), first(u), count(u) FROM m WHERE u > -1 | [[0,18446744073709551615,4,5,3]]
          SELECT non_negative_difference(u) FROM m | [[10,18446744073709551610]]
          SELECT sum(x) FROM (SELECT max(v) AS x FROM m GROUP BY time(20s)) WHERE time >= 5s AND time < 40s | [[5,10]]
          SELECT count(x) FROM (SELECT sqrt(v - 5) AS x FROM m) | [[0,3]]
          SELECT count(v) FROM (SELECT power AS v, maker FROM turbines WHERE turbine = 't2' LIMIT 3) WHERE maker = '' | [[0,3]]
          SELECT count(v) FROM (SELECT meter AS v, ok FROM turbines WHERE turbine = 't2' LIMIT 2) WHERE ok = true OR ok = false | [[0,1]]
          SELECT v FROM m WHERE k = 'a' OFFSET 1 | [[10,3],[30,7]]
          SELECT top(v, 3) FROM m WHERE k = 'a' LIMIT 1 | [[0,1]]
          SELECT last(v), k FROM m WHERE k = 'c' AND time >= 0 AND time < 120s GROUP BY time(60s), k | [[0,null,"c"],[60,20,"c"]]
          SHOW SERIES FROM m WHERE k != absent LIMIT 1 | [["m,k=a"]]
          SHOW SERIES FROM raw.m | [["m,k=raw"]]
          SHOW MEASUREMENTS WHERE v > 15 AND k != 'raw' AND time < 100s | [["n"]]
          SHOW TAG VALUES FROM m WITH KEY = k WHERE time > 60s | [["k","c"]]
          SHOW MEASUREMENTS WITH MEASUREMENT =~ /^(m$)/ | [["m"]]
          """)
  void aListedDifferenceHasTheRightAnswer(String statement, String rows) throws IOException {
    assertThat(own.values(statement)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT v INTO other FROM m | INSERT ... SELECT
          CREATE CONTINUOUS QUERY q ON own BEGIN SELECT max(v) INTO x FROM m GROUP BY time(1h) END | CREATE MATERIALIZED VIEW
          CREATE RETENTION POLICY raw ON own DURATION 1d REPLICATION 1 | CREATE DATABASE "north/raw"
          CREATE DATABASE other WITH DURATION 1d | WITH (ttl
          DELETE FROM m | DELETE is not supported
          DROP MEASUREMENT m | DROP TABLE
          SHOW SERIES CARDINALITY | count(DISTINCT
          SHOW USERS | tallow tokens
          SELECT holt_winters(mean(v), 2, 0) FROM m GROUP BY time(1s) | holt_winters() is not supported
          SELECT v FROM m WHERE time < 5s OR time > 20s | OR between bounds on time
          SELECT v FROM m WHERE (k = 'a' AND time < 5s) OR (k = 'b' AND time > 20s) | OR between bounds on time
          SELECT v FROM shown | is a view
          SELECT rated FROM assets | is a table without a time
          SELECT v FROM dated WHERE ts > '2023-03-24' | "ts" is the time of "dated"
          SELECT ts, v FROM m, dated | "ts" is the time of "dated"
          SELECT max(v) FROM (SELECT v FROM dated) GROUP BY ts | "ts" is the time of "dated"
          SHOW SERIES FROM dated WHERE ts > 0 | "ts" is the time of "dated"
          SELECT count(_name) FROM m | _name outside WHERE
          SHOW TAG KEYS WHERE _tagKey = 'k' | _tagKey
          SELECT u + 1 FROM m | out of range
          CREATE DATABASE never; DROP SERIES FROM m | DROP SERIES is not supported
          """)
  void whatIsLeftOutIsRefusedByName(String statement, String refusal) throws IOException {
    assertThat(own.error(statement)).contains(refusal);
    assertThat(own.values("SHOW DATABASES")).doesNotContain("other", "never");
  }

  @Test
  void anErrorStandsInItsResultAndEndsTheRequest() throws IOException {
    assertThat(
            own.send(
                    "SELECT v FROM m LIMIT 1; SELECT v FROM absent..m; SELECT v FROM m", "&epoch=s")
                .text())
        .endsWith(
            """
            "values":[[0,1]]}]},{"statement_id":1,"error":"database not found: \\"absent\\""},\
            {"statement_id":2,"error":"not executed"}]}
            """);
    Reply csv =
        new InfluxQl(client.withHeader("Accept", "text/csv"), "own")
            .send("SELECT v FROM shown", "");
    assertThat(csv.status()).isEqualTo(400);
  }

  @Test
  void aKeptPlanRefusesTheTimeColumnsOwnNameToo() throws IOException {
    assertThat(own.error("SELECT max(v) FROM dated WHERE v > 0")).isEmpty();
    assertThat(own.error("SELECT max(v) FROM dated WHERE ts > 0")).contains("calls time");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--cut\r\nContent-Disposition: form-data; name=q\r\n\r\nCREATE DATABASE never",
        "--cut\r\nContent-Disposition: form-data; name=q\r\n\r\nCREATE DATABASE never\r\n--cu",
        "--cut\r\nContent-Disposition: form-data\r\n\r\nCREATE DATABASE never\r\n--cut--\r\n",
        "--cut\r\nContent-Disposition: form-data; name=q\r\n\r\nCREATE DATABASE never\r\n--cut\r\nContent-Disposition: form-data; name=rp\r\n\r\nra",
        "q=CREATE+DATABASE+never"
      })
  void aBrokenMultipartFormRunsNothing(String body) throws IOException {
    Reply reply =
        client
            .withHeader("Content-Type", "multipart/form-data; boundary=cut")
            .post("/query", body.getBytes(UTF_8));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(own.values("SHOW DATABASES")).doesNotContain("never");
  }

  @Test
  void declaredTypesAndDefaultsAreReadAsLinesWriteThem() throws IOException {
    client.execute(
        "own",
        """
        CREATE TABLE declared (at TIMESTAMPTZ, unit INTEGER, small SMALLINT, price NUMERIC(6, 2), level REAL,
          day DATE, seen TIMESTAMPTZ, pause INTERVAL, id UUID, PRIMARY KEY (unit, at))\
        """);
    client.execute(
        "own",
        """
        INSERT INTO declared VALUES (to_timestamp(5), 7, 3, 1.25, 0.5, '1970-01-03', to_timestamp(1), '1 day',
          '00000000-0000-0000-0000-000000000001')\
        """);
    client.execute("own", "ALTER TABLE declared ADD added BIGINT DEFAULT 9");

    assertThat(own.values("SELECT * FROM declared WHERE unit = '7' AND small = 3 AND added = 9"))
        .isEqualTo(
            "[[5,9,2,\"00000000-0000-0000-0000-000000000001\",0.5,\"1 day\",1.25,1000000000,3,\"7\"]]");
    assertThat(own.values("SELECT sum(*) FROM declared"))
        .isEqualTo("[[0,9,2,0.5,1.25,1000000000,3]]");
    assertThat(own.values("SELECT last(added) FROM declared GROUP BY unit")).isEqualTo("[[5,9]]");
  }

  @Test
  void aSampleHasItsSizeAndOnlyStoredRows() throws IOException {
    JsonNode all = Json.MAPPER.readTree(own.values("SELECT power FROM turbines"));
    JsonNode sample = Json.MAPPER.readTree(own.values("SELECT sample(power, 20) FROM turbines"));

    assertThat(sample).hasSize(20).doesNotHaveDuplicates().isSubsetOf(all);
    assertThat(own.values("SELECT sample(power, 20) FROM turbines"))
        .isNotEqualTo(sample.toString());
  }

  @Test
  void aLargeResultComesWholeAndALateErrorIsShown() throws IOException {
    for (int part = 0; part < 3; part++) {
      client.store(
          "own",
          IntStream.range(part * MANY / 3, (part + 1) * MANY / 3)
              .mapToObj(i -> "large,k=" + i % 7 + " n=" + i + "i " + i)
              .collect(Collectors.joining("\n")));
    }
    client.store("own", "later n=9223372036854775807i 1");

    long sum = 0;
    List<String> series = new ArrayList<>();
    for (String line :
        own.send("SELECT n FROM large GROUP BY k", "&chunked=true").text().lines().toList()) {
      JsonNode chunk = Json.MAPPER.readTree(line).at("/results/0/series/0");
      sum += chunk.get("values").valueStream().mapToLong(row -> row.get(1).asLong()).sum();
      if (!chunk.has("partial")) {
        series.add(chunk.at("/tags/k").asString());
      }
    }
    assertThat(sum).isEqualTo((long) MANY * (MANY - 1) / 2);
    assertThat(series).containsExactly("0", "1", "2", "3", "4", "5", "6");
    JsonNode failed = own.ask("SELECT n + 1 FROM large, later").at("/results/0");
    assertThat(failed.get("series")).isNotEmpty();
    assertThat(failed.get("error").asString()).contains("out of range");
  }

  /** Words of two statements are swapped, which reaches the shapes that no user would write. */
  @Test
  void noMangledStatementIsAnInternalError() throws IOException {
    long seed = Long.getLong("tallow.seed", 1);
    var statements = new RandomStatements(seed);
    Random random = new Random(seed);
    List<String> failures = new ArrayList<>();
    for (int i = 0; i < Integer.getInteger("tallow.queries", 2500); i++) {
      List<String> words = new ArrayList<>(List.of(statements.next().split("\\b", -1)));
      String[] others = statements.next().split("\\W+", -1);
      for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
        int place = random.nextInt(words.size());
        if (words.get(place).matches("\\w+") || random.nextInt(8) == 0) {
          words.set(
              place,
              random.nextBoolean()
                  ? others[random.nextInt(others.length)]
                  : STRANGERS.get(random.nextInt(STRANGERS.size())));
        }
      }
      String statement = String.join("", words);
      Reply reply = own.send(statement, "");
      if (reply.status() != 200 && reply.status() != 400) {
        failures.add("\n" + statement + "\n    " + reply.text().strip());
      }
    }
    assertThat(String.join("", failures)).isEmpty();
  }

  private static final List<String> STRANGERS =
      List.of(
          "turbine",
          "note",
          "ok",
          "absent",
          "time",
          "*",
          "/a/",
          "top",
          "sample",
          "distinct",
          "mode",
          "integral",
          "elapsed",
          "percentile",
          "first",
          "0",
          "9223372036854775807",
          "0s",
          "15000w",
          "true",
          "'x'",
          "now()",
          "max(power)",
          "u",
          "m",
          "(SELECT * FROM m GROUP BY *)");
}
