package io.tallow.acceptance.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.acceptance.sql.Tools;
import io.tallow.bench.load.SingleServer;
import io.tallow.client.Programs;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results as CSV, Parquet and Arrow, and Parquet's import, checked against PyArrow. */
class ResultFilesTest {
  @TempDir static Path folder;
  private static SingleServer server;
  private static TallowClient client;

  @BeforeAll
  static void start() throws IOException {
    server = SingleServer.start(folder, List.of(), "");
    client = server.client().withHeader("Tallow-NaN", "bits");
    client.execute(null, "CREATE DATABASE d");
    client.execute(
        "d",
        "CREATE TABLE odd (at TIMESTAMP, site TEXT, unit TEXT, x FLOAT8, n BIGINT, u UNSIGNED,"
            + " flag BOOLEAN, note TEXT, PRIMARY KEY (unit, site, at))");
    client.execute(
        "d",
        """
        INSERT INTO odd VALUES
          ('1969-12-31T23:59:59.999999999Z', 'a,b', 'u', '-0', -9223372036854775807, '18446744073709551615', true, '=1+1'),
          ('1970-01-01T00:00:01Z', NULL, 'u', 'NaN(0x7a2)', NULL, NULL, NULL, ''),
          ('1970-01-01T00:00:02Z', '\u00e9"', 'u', NULL, 7, 1, false, NULL)\
        """);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "arrow"})
  void everyTypeKeepsItsValue(String format) throws IOException {
    assertThat(read(format, "SELECT * FROM odd ORDER BY at"))
        .containsExactly(
            "at timestamp[ns, tz=UTC]; site string; unit string; x double; n int64; u uint64; flag bool; note string",
            "[-1, \"a,b\", \"u\", -0.0, -9223372036854775807, 18446744073709551615, true, \"=1+1\"]",
            "[1000000000, null, \"u\", NaN, null, null, null, \"\"]",
            "[2000000000, \"\\u00e9\\\"\", \"u\", null, 7, 1, false, null]");
    assertThat(
            read(
                format,
                "SELECT 1::int AS a, 0.5::real AS a, DATE '1970-01-03' AS a_1, TIME '00:00:01' AS t,"
                    + " 1.50 AS n, ARRAY[1, 2] AS l, INTERVAL '1 day' AS i"))
        .containsExactly(
            "a int32; a_2 float; a_1 date32[day]; t time64[ns]; n string; l string; i string",
            "[1, 0.5, 2, 1000000000, \"1.50\", \"{1,2}\", \"1 day\"]");
    assertThat(read(format, "SELECT x FROM odd WHERE n = 99")).containsExactly("x double");
    assertThat(fetch(format, "SELECT DATE 'infinity'").error()).contains("an infinite date");
  }

  /** The texts first repeat and then do not, so that a dictionary is given up half-way. */
  @ParameterizedTest
  @ValueSource(strings = {"parquet", "arrow"})
  void aLongResultIsWhole(String format) throws IOException {
    List<String> lines =
        read(
            format,
            "SELECT nullif(n, 7), CASE WHEN n < 50000 THEN 'same' ELSE 'v' || n END,"
                + " md5(n::text) || md5((-n)::text) FROM generate_series(1, 200000) AS n");
    assertThat(lines.stream().skip(1).map(line -> line.replaceFirst(", \"\\w{64}\"]", "")).toList())
        .isEqualTo(
            IntStream.rangeClosed(1, 200_000)
                .mapToObj(n ->
                    "[%s, \"%s\"".formatted(n == 7 ? "null" : n, n < 50_000 ? "same" : "v" + n))
                .toList());
  }

  @Test
  void csvTellsNullFromEmptyAndRunsNoFormula() throws IOException {
    assertThat(
            new String(fetch("csv", "SELECT at, site, x, note FROM odd ORDER BY 1").body(), UTF_8))
        .isEqualTo(
            """
            at,site,x,note
            1969-12-31T23:59:59.999999999Z,"a,b",-0.0,'=1+1
            1970-01-01T00:00:01Z,,NaN,""
            1970-01-01T00:00:02Z,"\u00e9\""",,
            """);
    assertThat(fetch("csv&formulas=keep", "SELECT '=1' AS f").body())
        .asString(UTF_8)
        .isEqualTo("f\n=1\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet", "arrow"})
  void aResultThatFailsLateNeverLooksWhole(String format) {
    String query =
        "SELECT md5(n::text) || md5((-n)::text), 1 / (300000 - n) FROM generate_series(1, 300000) AS n";
    TallowClient browser = client.withHeader("Tallow-Late-Error", "inline");
    assertThatThrownBy(() -> browser.post("/sql?format=" + format, query.getBytes(UTF_8)))
        .isInstanceOf(IOException.class);
  }

  @Test
  void norDoesItOverHttp10() throws IOException {
    String query = "SELECT md5(n::text), 1 / (300000 - n) FROM generate_series(1, 300000) AS n";
    try (var socket = new Socket(client.url().getHost(), client.url().getPort())) {
      String head = "POST /sql?format=csv HTTP/1.0\r\nContent-Length: " + query.length();
      socket.getOutputStream().write((head + "\r\n\r\n" + query).getBytes(UTF_8));
      assertThatThrownBy(() -> socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(SocketException.class);
    }
  }

  @Test
  void anExportThatFailsLateSaysWhyAndLeavesNoFile() {
    Path file = folder.resolve("late.csv");
    assertThatThrownBy(() ->
            tallow(
                "export",
                file,
                "--query=SELECT md5(n::text), 1 / (300000 - n) FROM generate_series(1, 300000) n"))
        .hasMessageContaining("division by zero");
    assertThat(file).doesNotExist();
  }

  @Test
  void anExportRefusesAChangeThatBeginsLikeAQuery() throws IOException {
    client.store("d", "kept v=1");
    assertThatThrownBy(
            () -> tallow("export", Path.of("-"), "--query=WITH w AS (SELECT 1) DELETE FROM kept"))
        .hasMessageContaining("takes a query, and no change");
    assertThat(client.execute("d", "SELECT v FROM kept").size()).isOne();
  }

  @Test
  void aParquetExportImportsToTheSameTable() throws IOException {
    Path file = folder.resolve("odd.parquet");
    assertThat(tallow("export", file, "--table=odd")).contains("exported 3 rows");
    tallow("import", file, "--table=again");
    for (String query : List.of("DESCRIBE %s", "SELECT * FROM %s ORDER BY at")) {
      assertThat(fetch("json", query.formatted("again")).body())
          .asString(UTF_8)
          .isEqualTo(new String(fetch("json", query.formatted("odd")).body(), UTF_8));
    }
    Path cut =
        Files.write(folder.resolve("cut.parquet"), Arrays.copyOf(Files.readAllBytes(file), 200));
    assertThatThrownBy(() -> tallow("import", cut, "--table=cut"))
        .hasMessageContaining("cannot be read as Parquet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "gzip"})
  void anotherProgramsParquetIsImported(String compression) throws IOException {
    Path file = folder.resolve(compression + ".parquet");
    python("write", file.toString(), compression);
    assertThatThrownBy(() -> tallow("import", file, "--table=" + compression))
        .hasMessageContaining("rows 1 and 2 differ");
    tallow("import", file, "--table=" + compression, "--tags=turbine", "--zone=Europe/Berlin");
    assertThat(
            tallow("export", Path.of("-"), "--query=SELECT * FROM " + compression + " ORDER BY 2"))
        .isEqualTo(
            """
            time,turbine,power,count,small,price
            2023-11-14T21:13:20.123Z,t1,0.5,4294967295,-3,41.25
            2023-11-14T21:13:20.123Z,t2,,1,,
            """);
  }

  @Test
  void timesAsInt96AreInTheZoneThatIsGiven() throws IOException {
    Path file = folder.resolve("int96.parquet");
    python("write_int96", file.toString());
    tallow("import", file, "--table=int96", "--zone=Europe/Berlin");
    assertThat(fetch("csv", "SELECT time FROM int96").text()).endsWith("2024-07-01T10:00:00Z\n");
  }

  @Test
  void durationsDecimalsAndNullsKeepTheirValues() throws IOException {
    Path file = folder.resolve("stops.parquet");
    python("write_exact", file.toString());
    client.execute(
        "d",
        "CREATE TABLE stops (time TIMESTAMP PRIMARY KEY, stop INTERVAL, quality BIGINT DEFAULT 192)");
    tallow("import", file, "--table=stops");
    assertThat(fetch("csv", "SELECT stop, lag, wh, quality FROM stops").text())
        .endsWith("\n00:10:00,-00:00:01.5,1234567890123.456789,\n");
  }

  @Test
  void parametersStayValues() throws IOException {
    String body =
        """
        {"sql": "SELECT $1, n FROM odd WHERE at > $2 AND site = ANY($3) AND n > $4 AND flag = $5 LIMIT $6",
         "params": ["'; --", "1970-01-01T00:00:01Z", ["\u00e9\\"", null], 6.5, false, 1]}
        """;
    assertThat(fetch("csv&formulas=keep", body).body())
        .asString(UTF_8)
        .isEqualTo("?column?,n\n\"'; --\",7\n");
    for (String bad :
        List.of("{", "{\"sql\": \"SELECT $1\"}", "{\"sql\": \"SELECT $1\", \"params\": [{}]}")) {
      assertThat(fetch("json", bad).status()).as(bad).isEqualTo(400);
    }
  }

  @Test
  void aKeyHoldsOnlyForItsOwnParameters() throws IOException {
    client.store("d", "keyed v=0 0");
    TallowClient keyed = client.withNewKey();
    for (int value : List.of(1, 1, 2)) {
      String body =
          "{\"sql\": \"INSERT INTO keyed (time, v) VALUES (now(), $1)\", \"params\": ["
              + value
              + "]}";
      TallowClient.retrying(() -> keyed.post("/sql?db=d", body.getBytes(UTF_8))).orThrow();
    }
    assertThat(client.execute("d", "SELECT sum(v)::bigint FROM keyed").integer(0, 0)).isEqualTo(3);
  }

  private static Reply fetch(String format, String body) throws IOException {
    return client.post("/sql?db=d&format=" + format, body.getBytes(UTF_8));
  }

  private static List<String> read(String format, String query) throws IOException {
    Path file =
        Files.write(folder.resolve("result." + format), fetch(format, query).orThrow().body());
    return python("read", file.toString()).lines().toList();
  }

  private static String python(String... arguments) throws IOException {
    Path script =
        Path.of(URI.create(String.valueOf(ResultFilesTest.class.getResource("files.py"))));
    var command = new ArrayList<>(List.of(Tools.pythonWithArrow(), script.toString()));
    command.addAll(List.of(arguments));
    return Programs.run(command);
  }

  private static String tallow(String command, Path file, String... options) throws IOException {
    var arguments =
        new ArrayList<>(List.of(command, file.toString(), "--db=d", "--url=" + client.url()));
    arguments.addAll(List.of(options));
    return Programs.run(Programs.tallow(arguments));
  }
}
