package io.tallow.acceptance.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.acceptance.Relay;
import io.tallow.bench.load.SingleServer;
import io.tallow.client.Programs;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file goes into a table with types and constraints as the same rows, or nothing is written. */
class DeclaredTablesTest {
  private static final String COLUMNS =
      "time TIMESTAMPTZ, meter INTEGER, day DATE, id UUID, code VARCHAR(3), small SMALLINT, wide NUMERIC(20, 6),"
          + " narrow NUMERIC(8, 2), free NUMERIC, due DATE, ended TIMESTAMPTZ, clock TIME, took INTERVAL, x FLOAT8, note TEXT";
  private static final String KEY = ", PRIMARY KEY (day, meter, time)";
  private static final String ROWS =
      """
      ('2027-01-01Z', 9, '2027-01-31', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '007', -7, 1234567890123.456789,
       -0.1, 1e400, '0001-01-01', '2027-01-31 10:00:00.123456789Z', '1970-01-01 10:00:00.123456789'::timestamp::time,
       '-1 mon 2 days -00:00:01.5', 5e-324, ' 1,5 kW'),
      ('2027-01-02Z', -10, '9999-12-31', NULL, '', 0, 0, 999999.99, 1.50, '9999-12-31', '1677-12-31Z', '00:00', '0', '-0', 'NULL')
      """;

  @TempDir static Path folder;
  private static SingleServer server;
  private static TallowClient client;
  private static int tables;

  @BeforeAll
  static void start() throws IOException {
    server = SingleServer.start(folder, List.of(), "");
    client = server.client();
    client.execute(null, "CREATE DATABASE d");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"csv, true", "parquet, true", "csv, false", "parquet, false"})
  void anExportMakesTheSameTable(String format, boolean hasKey) throws IOException {
    String table = create(COLUMNS + (hasKey ? KEY : ""));
    sql("INSERT INTO " + table + " VALUES " + ROWS + ", " + ROWS);
    sql(
        "INSERT INTO "
            + table
            + " (time, free, x) VALUES ('2027-01-03Z', 'NaN', 'NaN'), ("
            + (hasKey ? "'2027-01-04Z'" : "NULL")
            + ", NULL, NULL)");
    Path file = export(table, format);
    load(file, table + "_again");
    assertThat(dump(table + "_again")).isEqualTo(dump(table));
    assertThat(sql("SHOW CREATE TABLE " + table + "_again").text(0, 0).replace("_again", ""))
        .isEqualTo(sql("SHOW CREATE TABLE " + table).text(0, 0));
  }

  @Test
  void aViewOfDaysImportsWithItsTimeOrWithoutAKey() throws IOException {
    sql(
        "CREATE VIEW days AS SELECT DATE '2027-01-31' AS day, 1.5 AS mwh FROM generate_series(1, 2)");
    Path file = export("days", "csv");
    assertThatThrownBy(() -> load(file, "days_again"))
        .hasMessageContaining("lines 3 and 4 are equal");
    load(file, "days_again", "--no-time");
    assertThat(dump("days_again")).isEqualTo(dump("days"));
  }

  @Test
  void linesOfEveryTypeImportAgain() throws IOException {
    String table = create(COLUMNS + KEY);
    sql("INSERT INTO " + table + " VALUES " + ROWS);
    String before = dump(table);
    Path file = export(table, "lp");
    sql("TRUNCATE " + table);
    load(file, table);
    assertThat(dump(table)).isEqualTo(before);
  }

  @Test
  void aNullDoesNotBecomeTheDefault() throws IOException {
    String columns =
        "time TIMESTAMPTZ, site TEXT DEFAULT 'a', x FLOAT8, quality BIGINT DEFAULT 192, unused BIGINT DEFAULT 1, PRIMARY KEY (site, time)";
    String table = create(columns);
    sql(
        "INSERT INTO "
            + table
            + " VALUES ('2027-01-01Z', 'b', 1, NULL, NULL), ('2027-01-02Z', NULL, 2, 24, NULL)");
    for (String format : List.of("csv", "parquet")) {
      String again = create(columns);
      load(export(table, format), again);
      assertThat(dump(again)).isEqualTo(dump(table));
    }
    assertThatThrownBy(() -> export(table, "lp"))
        .hasMessageContaining("NULL in place of a default");
  }

  @Test
  void aQuerysCsvImportsToTheSameValues() throws IOException {
    String table = create("note TEXT, x FLOAT8");
    sql("INSERT INTO " + table + " VALUES ('', 'NaN'), (' a ', 1), ('#1', 2), (NULL, NULL)");
    Path file = folder.resolve("query.csv");
    tallow("export", file, "--url=" + client.url(), "--query=SELECT * FROM " + table);
    Files.writeString(file, ",\n", StandardOpenOption.APPEND);
    String again = create("note TEXT, x FLOAT8");
    load(file, again);
    assertThat(dump(again)).isEqualTo(dump(table));
  }

  @Test
  void numbersOfEveryTypeFollowTheFilesStyle() throws IOException {
    String table = create("meter INTEGER PRIMARY KEY, kwh NUMERIC(12, 3), wind FLOAT8");
    load(csv("meter;kwh;wind\n1.001;1.817;-9.999,0\n07;NaN;9,5\n"), table, "--missing=-9999");
    assertThat(dump(table)).contains("[[7,null,9.5],[1001,1817.000,null]]");
  }

  /** The good rows before the last fill several statements. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NUMERIC(10, 2)  | %d         | 0,Bad              | line 5002: 'Bad' does not fit
          NUMERIC(10, 2)  | %d         | 0,123456789        | line 5002: '123456789' does not fit
          SMALLINT        | %d         | 0,40000            | line 5002: '40000' does not fit
          VARCHAR(4)      | %d         | 0,seven            | line 5002: 'seven' does not fit
          DATE            | 2027-01-31 | 0,2027-02-30       | write a date as
          INTERVAL        | %d s       | 0,600              | write an interval with its unit
          BIGINT NOT NULL | %d         | 0,                 | line 5002: column 'v' has no value
          BIGINT          | %d         | 07,1               | lines 8 and 5002 differ
          INTERVAL UNIQUE | %d hours   | 0,1 day            | lines 25 and 5002 have the same 'v'
          NUMERIC UNIQUE  | %d         | 0,7.0              | lines 8 and 5002 have the same 'v'
          """)
  void aBadRowStopsTheImportBeforeItWrites(String type, String good, String last, String message)
      throws IOException {
    String table = create("k INTEGER PRIMARY KEY, v " + type);
    Path file = csv("k,v\n" + lines(row -> row + "," + good.formatted(row)) + last);
    assertThatThrownBy(() -> load(file, table)).hasMessageContaining(message);
    assertThat(sql("SELECT * FROM " + table).size()).isZero();
  }

  @Test
  void aClashWithStoredRowsStopsTheImportBeforeItWrites() throws IOException {
    String table = create("k INTEGER PRIMARY KEY, v TEXT NOT NULL UNIQUE, x FLOAT8");
    load(csv("k,v\n" + lines(row -> row + ",v" + row)), table);
    String before = dump(table);
    assertThatThrownBy(() -> load(csv("k,v\n" + lines(row -> -row + ",w" + row) + "0,v7"), table))
        .hasMessageContaining("line 5002 has the same 'v' as another row");
    assertThatThrownBy(() -> load(csv("k,x\n" + lines(row -> row + ",1") + "0,1"), table))
        .hasMessageContaining("line 5002 is a new row");
    assertThat(dump(table)).isEqualTo(before);

    load(csv("k,v\n1,v2\n2,v1\n"), table);
    load(csv("k,x\n1,5\n"), table);
    assertThat(sql("SELECT x FROM " + table + " WHERE v = 'v2'").real(0, 0)).isEqualTo(5);
  }

  @Test
  void anIntervalClashesWithAStoredOneOfItsLength() throws IOException {
    String table = create("k INTEGER PRIMARY KEY, v INTERVAL UNIQUE");
    load(csv("k,v\n1,1 month\n2,-1 day 2 hours\n"), table);
    assertThatThrownBy(() -> load(csv("k,v\n3,30 days\n"), table))
        .hasMessageContaining("line 2 has the same 'v' as another row");
  }

  @Test
  void rowsPastTheTtlAreLeftOutOnlyOnRequest() throws IOException {
    sql("CREATE TABLE brief (time TIMESTAMPTZ PRIMARY KEY, x FLOAT8) WITH (ttl = '1 day')");
    Path file = csv("time,x\n" + Instant.now() + ",1\n2020-01-01T00:00:00Z,2\n");
    assertThatThrownBy(() -> load(file, "brief")).hasMessageContainingAll("line 3", "TTL");
    assertThat(sql("SELECT * FROM brief").size()).isZero();
    assertThat(load(file, "brief", "--skip-bad-rows")).contains("imported 1 rows");
  }

  @Test
  void rowsAtATimeThatAViewHasClosedAreLeftOutOnlyOnRequest() throws IOException {
    sql("CREATE TABLE closed (time TIMESTAMPTZ PRIMARY KEY, x FLOAT8) WITH (ttl = '10 days')");
    sql("CREATE MATERIALIZED VIEW sums AS SELECT time::date, sum(x) FROM closed GROUP BY 1");
    sql("ALTER TABLE closed SET (ttl = '100 days')");
    Path file = csv("time,x\n%s,1\n%s,2\n".formatted(inDays(-8), inDays(-40)));

    assertThatThrownBy(() -> load(file, "closed")).hasMessageContaining("materialized view");
    assertThat(sql("SELECT * FROM closed").size()).isZero();
    assertThat(load(file, "closed", "--skip-bad-rows")).contains("imported 1 rows");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsPastMaxFutureAreLeftOutOnlyOnRequest(boolean exists) throws IOException {
    String database = "near_" + exists;
    client.execute(null, "CREATE DATABASE " + database + " WITH (max_future = '2 days')");
    if (exists) {
      client.execute(database, "CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, x FLOAT8)");
    }
    Path file = csv("time,x\n%s,1\n%s,2\n".formatted(inDays(1), inDays(3)));
    String db = "--db=" + database;

    assertThatThrownBy(() -> load(file, "t", db)).hasMessageContainingAll("line 3", "max_future");
    assertThat(client.execute(database, "SELECT * FROM t").size()).isZero();
    assertThat(load(file, "t", db, "--skip-bad-rows")).contains("imported 1 rows");
  }

  private static Instant inDays(int days) {
    return Instant.now().plus(Duration.ofDays(days));
  }

  @ParameterizedTest
  @ValueSource(strings = {"n BIGINT", "id SERIAL, n BIGINT UNIQUE"})
  void aLostReplyAddsNoRowToATableWithoutAKey(String columns) throws IOException {
    String table = create(columns);
    var replies = new AtomicInteger();
    try (Relay gateway = new Relay(client.url())) {
      gateway.rewriteReplies(piece ->
          piece.contains("INSERT 0") && replies.incrementAndGet() % 2 == 1
              ? piece.replace("200 OK", "503 No")
              : piece);
      tallow(
          "import",
          csv("n\n" + lines(Integer::toString)),
          "--table=" + table,
          "--url=" + gateway.url());
    }
    assertThat(replies).hasValueGreaterThan(2);
    assertThat(sql("SELECT count(*), count(DISTINCT n) FROM " + table).rows())
        .containsExactly(List.of(5000, 5000));
  }

  @Test
  void numberedRowsOverwriteOnlyThemselves() throws IOException {
    String table = create("n BIGINT");
    byte[] insert = ("INSERT INTO " + table + " VALUES (1), (1)").getBytes(UTF_8);
    for (String numbers :
        List.of("a&row=0", "a&row=0", "b&row=0", "a&row=1048575", "a&row=1048575")) {
      client.post("/sql/load?db=d&load=" + numbers, insert).orThrow();
    }
    assertThat(sql("SELECT * FROM " + table).size()).isEqualTo(6);
    assertThat(client.post("/sql/load?db=d&load=a&row=-1", insert).status()).isEqualTo(400);
    byte[] copy = "INSERT INTO %1$s SELECT * FROM %1$s".formatted(table).getBytes(UTF_8);
    assertThat(client.post("/sql/load?db=d&load=c&row=0", copy).status()).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SERIAL                         | (n) VALUES (7)
          UUID DEFAULT gen_random_uuid() | (n) VALUES (7)
          TIMESTAMPTZ DEFAULT now()      | (n) VALUES (7)
          TIMESTAMPTZ                    | VALUES (now(), 7)
          """)
  void aTableWithAKeyRefusesNumberedRows(String type, String values) throws IOException {
    String table = create("id " + type + " PRIMARY KEY, n BIGINT");
    byte[] insert = ("INSERT INTO " + table + " " + values).getBytes(UTF_8);
    assertThatThrownBy(() -> client.post("/sql/load?db=d&load=a&row=0", insert).orThrow())
        .hasMessageContaining("without a primary key");
    assertThat(sql("SELECT * FROM " + table).size()).isZero();
  }

  @Test
  void textInParquetFillsAnIntegerTag() throws IOException {
    String columns = "time TIMESTAMPTZ, turbine %s, x FLOAT8, PRIMARY KEY (turbine, time)";
    String table = create(columns.formatted("TEXT"));
    sql("INSERT INTO " + table + " VALUES ('2027-01-01Z', '7', 1.5)");
    String typed = create(columns.formatted("INTEGER"));
    load(export(table, "parquet"), typed);
    assertThat(dump(typed)).contains(",7,1.5]");
  }

  @Test
  void aCorrectionFreesAUniqueValueForLaterRows() throws IOException {
    String table = create("k INTEGER PRIMARY KEY, u INTEGER UNIQUE");
    assertThatThrownBy(() -> load(csv("k,u\n1,5\n1,6\n2,5\n3,5\n"), table, "--merge"))
        .hasMessageContaining("lines 4 and 5 have the same");
    assertThat(sql("SELECT * FROM " + table).size()).isZero();
    load(csv("k,u\n1,5\n1,6\n2,5\n"), table, "--merge");
    assertThat(dump(table)).contains("[[1,6],[2,5]]");
  }

  @Test
  void aValueThatIsFreedTooLateStopsTheImportBeforeItWrites() throws IOException {
    String table = create("k INTEGER PRIMARY KEY, u INTEGER UNIQUE");
    sql("INSERT INTO " + table + " VALUES (5000, 3000)");
    assertThatThrownBy(() -> load(csv("k,u\n" + lines(row -> row + "," + row)), table))
        .hasMessageContaining("put line 5001 first");
    assertThat(dump(table)).contains("[[5000,3000]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k INTEGER PRIMARY KEY, lacking TEXT DEFAULT 'it''s'",
        "k INTEGER PRIMARY KEY, lacking NUMERIC(5, 2) DEFAULT 1.5",
        "k INTEGER PRIMARY KEY, lacking TIMESTAMPTZ DEFAULT now()",
        "k INTEGER, lacking DATE DEFAULT current_date",
        "k INTEGER, lacking BOOLEAN DEFAULT true"
      })
  void aUniqueIsCheckedWithTheDefaultsOfColumnsThatTheFileLacks(String columns) throws IOException {
    String table = create(columns + ", u INTEGER, UNIQUE (lacking, u)");
    String good = "k,u\n" + lines(row -> row + "," + row);
    assertThatThrownBy(() -> load(csv(good + "0,1"), table))
        .hasMessageContaining("lines 2 and 5002 have the same");
    assertThat(sql("SELECT * FROM " + table).size()).isZero();
    assertThat(load(csv(good), table)).contains("imported 5,000 rows");
  }

  @Test
  void andWithTheirStoredValues() throws IOException {
    String table =
        create("k INTEGER PRIMARY KEY, farm INTEGER DEFAULT 0, u INTEGER, UNIQUE (farm, u)");
    sql("INSERT INTO " + table + " SELECT g, g % 4999, -g FROM generate_series(1, 5000) g");
    String before = dump(table);
    assertThatThrownBy(() -> load(csv("k,u\n" + lines(row -> row + ",7")), table))
        .hasMessageContaining("lines 2 and 5001 have the same");
    assertThatThrownBy(() -> load(csv("k,u\n" + lines(row -> -row + "," + -row)), table))
        .hasMessageContaining("line 5000 has the same");
    assertThat(dump(table)).isEqualTo(before);
    assertThat(load(csv("k,u\n1,7\n2,7\n0,7\n"), table)).contains("imported 3 rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UUID DEFAULT gen_random_uuid()", "SERIAL", "TEXT"})
  void aLackingColumnThatDiffersByRowOrIsNullMakesNoClash(String type) throws IOException {
    String table = create("k INTEGER PRIMARY KEY, u INTEGER, own " + type + ", UNIQUE (own, u)");
    assertThat(load(csv("k,u\n1,7\n2,7\n"), table)).contains("imported 2 rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "parquet | k INTEGER PRIMARY KEY, d DATE | (1, '0044-03-15 BC'), (2, '12345-01-01'), (3, '0001-12-31 BC')",
        "csv | time TIMESTAMPTZ PRIMARY KEY | ('2027-01-01 08:00Z'), ('2027-01-01 09:00Z')"
      })
  void anOddTableComesBackFromAPlainExport(String format, String columns, String rows)
      throws IOException {
    String table = create(columns);
    String copy = create(columns);
    sql("INSERT INTO " + table + " VALUES " + rows);
    Path file = folder.resolve(table + "." + format);
    tallow("export", file, "--url=" + client.url(), "--table=" + table);
    load(file, copy);
    assertThat(dump(copy)).isEqualTo(dump(table));
  }

  @Test
  void aColumnWithoutValuesErasesNothing() throws IOException {
    String table = create("k INTEGER PRIMARY KEY, rated INTEGER, hub INTEGER");
    sql("INSERT INTO " + table + " VALUES (1, 2000, 80)");
    assertThat(load(csv("k,rated,hub\n1,,85\n2,,95\n"), table)).contains("no values: 'rated'");
    assertThat(dump(table)).contains("[[1,2000,85],[2,null,95]]");
  }

  private static String lines(IntFunction<String> line) {
    return IntStream.rangeClosed(1, 5000).mapToObj(line).collect(joining("\n", "", "\n"));
  }

  private static String create(String columns) throws IOException {
    String table = "t" + ++tables;
    sql("CREATE TABLE " + table + " (" + columns + ")");
    return table;
  }

  private static Rows sql(String statement) throws IOException {
    return client.execute("d", statement);
  }

  private static String dump(String table) throws IOException {
    return client.replyTo("d", "SELECT * FROM " + table + " ORDER BY 1").orThrow().text();
  }

  private static Path csv(String text) throws IOException {
    return Files.writeString(folder.resolve("given.csv"), text);
  }

  private static Path export(String table, String format) throws IOException {
    Path file = folder.resolve(table + "." + format);
    tallow("export", file, "--url=" + client.url(), "--table=" + table, "--with-types");
    return file;
  }

  private static String load(Path file, String table, String... options) throws IOException {
    var all =
        Stream.concat(Stream.of("--url=" + client.url(), "--table=" + table), Stream.of(options));
    return tallow("import", file, all.toArray(String[]::new));
  }

  private static String tallow(String command, Path file, String... options) throws IOException {
    var arguments = new ArrayList<>(List.of(command, file.toString()));
    arguments.addAll(List.of(options));
    if (arguments.stream().noneMatch(argument -> argument.startsWith("--db="))) {
      arguments.add("--db=d");
    }
    return Programs.run(Programs.tallow(arguments));
  }
}
