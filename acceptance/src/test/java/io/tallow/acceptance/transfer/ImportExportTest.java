package io.tallow.acceptance.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.acceptance.Relay;
import io.tallow.bench.load.SingleServer;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Programs;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The import and export commands against a real server. */
class ImportExportTest {
  private static final Path DATA = Path.of(System.getProperty("tallow.shared", ""), "data");
  private static final String COLUMNS =
      " (time TIMESTAMP, site TEXT, \"real, x\" DOUBLE PRECISION, whole BIGINT, big UNSIGNED,"
          + " flag BOOLEAN, \"=note\" TEXT, PRIMARY KEY (site, time))";

  @TempDir static Path folder;
  private static SingleServer server;
  private static TallowClient client;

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

  @Test
  void aCsvExportImportsToTheSameRows() throws IOException {
    client.execute("d", "CREATE TABLE odd" + COLUMNS);
    client.execute(
        "d",
        """
        INSERT INTO odd VALUES
          ('1969-12-31T23:59:59.999999999Z', 'a b,c=d', '-0', -9223372036854775807, '18446744073709551615', true, '=1+1'),
          ('2023-01-01T00:00:00Z', 'ends in \\', 'NaN', 7, 1, false, '123'),
          ('2023-01-01T00:00:01Z', NULL, '-Infinity', NULL, NULL, NULL, ''),
          ('2023-01-01T00:00:02Z', '@NA', 5e-324, NULL, NULL, NULL, 'two
        "lines" \\ \u00e9 '),
          ('2023-01-01T00:00:03Z', '007', NULL, NULL, NULL, NULL, NULL),
          ('2023-01-01T00:00:04Z', '5 kW', NULL, NULL, NULL, NULL, 'x;=1+1;'),
          ('2023-01-01T00:00:05Z', 'x', NULL, NULL, NULL, NULL, 'log
        2023-01-02,a'),
          ('2200-01-01T00:00:00Z', 'x', 3, NULL, NULL, NULL, '''-')\
        """);
    Path file = folder.resolve("odd.csv");
    tallow("export", file, "--table=odd");
    assertThat(Files.readString(file)).contains("'=note", "'=1+1", "'@NA", "\"x;'=1+1;\"");
    tallow("import", file, "--table=odd_again", "--tags=site");
    assertThat(all("d", "odd_again")).isEqualTo(all("d", "odd"));
  }

  @Test
  void aNanKeepsItsBits() throws IOException {
    client.execute("d", "CREATE TABLE nans (time TIMESTAMP PRIMARY KEY, x FLOAT8)");
    client.execute(
        "d",
        "INSERT INTO nans VALUES ('2023-01-01', 'NaN'), ('2023-01-02', '-NaN(0x8000000000123)'),"
            + " ('2023-01-03', 'NaN(0x7a2)')");
    Path first = folder.resolve("nans.csv");
    Path second = folder.resolve("nans_again.csv");
    tallow("export", first, "--table=nans");
    tallow("import", first, "--table=nans_again");
    tallow("export", second, "--table=nans_again");
    assertThat(second).content().contains(",NaN()\n", ",-NaN(0x8000000000123)\n", ",NaN(0x7a2)\n");
    assertThat(all("d", "nans_again").rows()).allMatch(row -> "NaN".equals(row.get(1)));
    assertThatThrownBy(() ->
            tallow(
                "export", folder.resolve("nans.lp"), "--table=nans", "--where=time > '2023-01-01'"))
        .hasMessageContaining("export as CSV");
  }

  @Test
  void commandsOutlastAGatewaysRestart() throws IOException {
    Path lines = file("restart.lp", "restart,site=a n=1i 1700000000000000000\n");
    Path exported = folder.resolve("restart.csv");
    throughARestart("POST /write", "import", lines);
    throughARestart("count(*)", "export", exported, "--table=restart");
    throughARestart("GET /admin/procedures/show", "backup", folder.resolve("restart"));
    assertThat(exported).hasContent("time,site,n\n2023-11-14T22:13:20Z,a,1");
  }

  /** From the first request with that text, connections are refused for a second. */
  private static void throughARestart(String request, String command, Path file, String... options)
      throws IOException {
    try (Relay gateway = new Relay(client.url())) {
      gateway.holdAt(request);
      var arguments =
          new ArrayList<>(List.of(command, file.toString(), "--db=d", "--url=" + gateway.url()));
      arguments.addAll(List.of(options));
      Future<String> run = Parallel.start(() -> Programs.run(Programs.tallow(arguments)));
      Pause.until(request, Duration.ofSeconds(60), () -> gateway.held() > 0 || run.isDone());
      assertThat(gateway.held()).isPositive();
      gateway.cut();
      Pause.sleep(Duration.ofSeconds(1));
      gateway.release();
      gateway.mend();
      Parallel.join(run);
    }
  }

  @Test
  void aTableWithoutTimeIsImportedExportedAndRestored() throws IOException {
    Path file = file("assets.csv", "turbine;rated;built\n#1;;\nt02;2050,5;2020-01-01\n");
    tallow("import", file, "--table=assets", "--no-time", "--tags=turbine");
    tallow("import", file("more.csv", "turbine,node\nt02,N1\n"), "--table=assets");
    assertThatThrownBy(() ->
            tallow("import", file("keyless.csv", "turbine,node\nt03,N1\n,N2\n"), "--table=assets"))
        .hasMessageContaining("line 3: a column of its key has no value");
    assertThatThrownBy(() ->
            tallow("import", file("twice.csv", "turbine,node\nt03,N1\nt03,N2\n"), "--table=assets"))
        .hasMessageContaining("lines 2 and 3 differ");

    Path exported = folder.resolve("exported.csv");
    tallow("export", exported, "--table=assets");
    assertThat(exported)
        .hasContent("turbine,rated,built,node\n\"#1\",,,\nt02,2050.5,2020-01-01,N1");
    tallow("import", exported, "--table=assets_again", "--no-time", "--tags=turbine");
    assertThat(all("d", "assets_again")).isEqualTo(all("d", "assets"));

    Path backup = folder.resolve("backup");
    tallow("backup", backup);
    Programs.run(
        Programs.tallow(
            List.of("restore", backup.toString(), "--db=restored", "--url=" + client.url())));
    assertThat(all("restored", "assets")).isEqualTo(all("d", "assets"));
  }

  @Test
  void anExportWithTypesImportsToTheSameTable() throws IOException {
    client.execute(
        "d",
        "CREATE TABLE meters (at TIMESTAMP, unit TEXT, site TEXT, energy BIGINT, big UNSIGNED, unused BOOLEAN, power FLOAT8, PRIMARY KEY (site, unit, at))");
    client.execute("d", "INSERT INTO meters VALUES ('2026-01-01Z', '1', 'a', 7, 8, NULL, 9)");
    Path file = folder.resolve("meters.csv");
    tallow("export", file, "--table=meters", "--with-types");
    tallow("import", file, "--table=meters_again");

    assertThat(all("d", "meters_again")).isEqualTo(all("d", "meters"));
    assertThat(client.execute("d", "DESCRIBE meters_again"))
        .isEqualTo(client.execute("d", "DESCRIBE meters"));
  }

  @Test
  void anEmptyExportWithTypesMakesItsTable() throws IOException {
    client.execute("d", "CREATE TABLE bare1" + COLUMNS);
    client.execute("d", "CREATE TABLE bare2 (turbine TEXT PRIMARY KEY, rated BIGINT)");
    for (String table : List.of("bare1", "bare2")) {
      Path file = folder.resolve(table + ".csv");
      tallow("export", file, "--table=" + table, "--with-types");
      tallow("import", file, "--table=again_" + table);
      assertThat(client.execute("d", "DESCRIBE again_" + table))
          .isEqualTo(client.execute("d", "DESCRIBE " + table));
    }
  }

  @Test
  void aTextOfTwoLinesInATableWithoutATimeImportsAgain() throws IOException {
    client.execute("d", "CREATE TABLE places (turbine TEXT PRIMARY KEY, address TEXT)");
    client.execute("d", "INSERT INTO places VALUES ('t01', '12 Mill Road\nMarge, Norfolk')");
    Path file = folder.resolve("places.csv");
    tallow("export", file, "--table=places", "--with-types");
    assertThatCode(() -> tallow("import", file, "--table=places_again")).doesNotThrowAnyException();
    assertThat(all("d", "places_again")).isEqualTo(all("d", "places"));
  }

  @Test
  void aFieldWithADateForANameImportsAgain() throws IOException {
    String columns = " (time TIMESTAMP PRIMARY KEY, \"2024-01-01\" FLOAT8)";
    client.execute("d", "CREATE TABLE plans" + columns);
    client.execute("d", "CREATE TABLE plans_again" + columns);
    client.execute("d", "INSERT INTO plans VALUES ('2026-01-05Z', 1.5)");
    Path file = folder.resolve("plans.csv");
    tallow("export", file, "--table=plans");
    assertThatCode(() -> tallow("import", file, "--table=plans_again")).doesNotThrowAnyException();
    assertThat(all("d", "plans_again")).isEqualTo(all("d", "plans"));
  }

  @Test
  void aLargeUnevenTableSurvivesLineProtocol() throws IOException {
    var lines = new StringBuilder();
    for (long row = 0; row < 200_000; row++) {
      long time = row < 190_000 ? row : row * row * 1000;
      lines.append(
          "large,site=s\\ %d value=%s,note=\"a\\\"\nb\\\\\" %d\n"
              .formatted(row % 7, row / 3.0, time));
    }
    tallow("import", Files.writeString(folder.resolve("large.lp"), lines));
    Path file = folder.resolve("large.lp.gz");
    assertThat(tallow("export", file, "--table=large")).contains("exported 200,000 rows");
    Programs.run(
        Programs.tallow(List.of("import", file.toString(), "--db=copy", "--url=" + client.url())));
    assertThat(all("copy", "large").equals(all("d", "large"))).isTrue();
  }

  @Test
  void badLinesAreNamedAndTheRestIsStored() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("bad.lp"), "# a \"remark\n\nbad x=1 1\nbad x= 2\nbad x=3 3");
    assertThatThrownBy(() -> tallow("import", file)).hasMessageContaining("line 4:");
    assertThat(all("d", "bad").size()).isEqualTo(2);
  }

  @Test
  void aValueThatDoesNotFitStopsTheImportBeforeItWrites() throws IOException {
    client.store("d", "typed n=1i 1");
    Path file =
        Files.writeString(folder.resolve("typed.csv"), "time,n\n2023-01-01,2\n2023-01-02,2.5\n");
    assertThatThrownBy(() -> tallow("import", file, "--table=typed"))
        .hasMessageContaining("line 3: '2.5' does not fit column 'n'");
    assertThat(all("d", "typed").size()).isEqualTo(1);
  }

  @Test
  void wholeNumbersLeaveRoomForFractions() throws IOException {
    tallow("import", file("calm.csv", "time,x\n2023-01-01,0\n"), "--table=calm");
    tallow("import", file("breeze.csv", "time,x\n2023-01-02,0.25\n"), "--table=calm");
    client.store("d", "calm x=2i 1");
    assertThat(client.execute("d", "SELECT sum(x) FROM calm").real(0, 0)).isEqualTo(2.25);
  }

  @Test
  void aNewTableTakesTheTtlOfItsDatabase() throws IOException {
    client.execute(null, "CREATE DATABASE brief WITH (ttl = '30 days')");
    Path file = file("brief.csv", "time,x\n" + Instant.now() + ",1\n");
    Programs.run(
        Programs.tallow(
            List.of(
                "import", file.toString(), "--db=brief", "--table=t", "--url=" + client.url())));
    assertThat(client.execute("brief", "SHOW CREATE TABLE t").text(0, 0)).contains("30 days");
  }

  @Test
  void damageAfterTheFirstGzipMemberIsRefused() throws IOException {
    var member = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(member)) {
      gzip.write("members x=1 1\n".getBytes(UTF_8));
    }
    byte[] bytes = member.toByteArray();
    Path file = Files.write(folder.resolve("members.lp.gz"), bytes);
    Files.write(file, bytes, StandardOpenOption.APPEND);
    assertThat(tallow("import", file)).contains("imported 2 rows");
    bytes[0] ^= 1;
    Files.write(file, bytes, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> tallow("import", file)).hasMessageContaining("is not whole gzip");
  }

  @Test
  void anInfluxDumpOfOneDatabaseImports() throws IOException {
    String dump =
        """
        # DDL
        CREATE DATABASE "old" WITH NAME autogen
        # DML
        # CONTEXT-DATABASE:old
        dumped x=1 1
        """;
    assertThat(tallow("import", file("dump.lp", dump))).contains("imported 1 rows");
    assertThat(all("d", "dumped").size()).isEqualTo(1);
    Path two = file("two.lp", dump + "# CONTEXT-DATABASE:other\ndumped x=2 1\n");
    assertThatThrownBy(() -> tallow("import", two)).hasMessageContaining("line 6: the rows of");
  }

  @Test
  void aCommentEndsAtAnyLineEnd() throws IOException {
    Path file = file("ends.lp", "# old\rends x=1 1\r\nends x= 2\rends s=\"a\rb\" 3\r");
    assertThatThrownBy(() -> tallow("import", file)).hasMessageContaining("line 3:");
    assertThat(all("d", "ends").size()).isEqualTo(2);
    assertThat(client.execute("d", "SELECT max(s) FROM ends").text(0, 0)).isEqualTo("a\rb");
  }

  @Test
  void secondsAreNotTakenForNanoseconds() throws IOException {
    Path file = file("seconds.lp", "seconds x=1 1700000000\n");
    assertThatThrownBy(() -> tallow("import", file)).hasMessageContaining("give --precision s,");
  }

  @Test
  void anExportRefusesANameThatPromisesSomethingElse() throws IOException {
    client.store("d", "named x=1 1");
    for (Path file : List.of(folder.resolve("h.xlsx"), folder.resolve("h.json.gz"))) {
      assertThatThrownBy(() -> tallow("export", file, "--table=named"))
          .hasMessageContaining("CSV (.csv) or line protocol (.lp)");
      assertThat(file).doesNotExist();
    }
    assertThatThrownBy(() -> tallow("export", Path.of("s3://bucket/h.csv"), "--table=named"))
        .hasMessageContaining("cannot write to a URL");
    tallow("export", folder.resolve("h.dat"), "--table=named", "--format=lines");
    assertThat(folder.resolve("h.dat")).hasContent("named x=1.0 1");
  }

  @Test
  void aReplacedFileKeepsItsModeAndItsLinks() throws IOException {
    client.store("d", "secret x=1 1");
    var mode = PosixFilePermissions.fromString("rw-r-----");
    Path file = Files.setPosixFilePermissions(file("secret.csv", "old"), mode);
    Path link = Files.createSymbolicLink(folder.resolve("latest.csv"), file);
    tallow("export", link, "--table=secret", "--force");
    assertThat(link).isSymbolicLink();
    assertThat(file).content().startsWith("time,x");
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(mode);
  }

  @Test
  void realFilesImportOrSayWhyNot() throws IOException {
    assumeTrue(Files.exists(DATA), DATA + " is absent; set tallow.shared to run this test");
    assertThatThrownBy(
            () -> tallow("import", DATA.resolve("la_haute_borne_wind_power.csv"), "--table=w"))
        .hasMessageContaining("no column holds times");
    Path events = DATA.resolve("kelmarsh_status_head_excerpt.csv");
    assertThatThrownBy(() -> tallow("import", events, "--table=events", "--time=Timestamp start"))
        .hasMessageContaining("They differ in 'Code'");
    tallow("import", events, "--table=events", "--time=Timestamp start", "--tags=Code");
    assertThat(client.execute("d", "SELECT count(*) FROM events").integer(0, 0)).isEqualTo(13);
  }

  @Test
  void aHeadingFindsItsColumnInAnotherCase() throws IOException {
    client.store("d", "cased,turbine=t00 power=1 1");
    for (String turbine : List.of("t01", "t02")) {
      Path file = file("cased.csv", "Time,Turbine,POWER\n2026-01-05," + turbine + ",2\n");
      tallow("import", file, "--table=cased");
    }
    assertThat(all("d", "cased").columnNames()).containsExactly("time", "turbine", "power");
    assertThat(all("d", "cased").size()).isEqualTo(3);
  }

  @Test
  void aFileThatLacksATagOfItsTableIsRefused() throws IOException {
    client.store("d", "tagged,turbine=t00 power=1 1");
    Path file = file("tagged.csv", "time,Turbine no,power\n2026-01-05,t01,2\n");
    assertThatThrownBy(() -> tallow("import", file, "--table=tagged"))
        .hasMessageContaining("give --without-tags 'turbine'");
    assertThat(all("d", "tagged").size()).isEqualTo(1);
    tallow("import", file, "--table=tagged", "--without-tags=turbine");
    assertThat(all("d", "tagged").size()).isEqualTo(2);
  }

  @Test
  void laterRowsWinWhateverTheyHold() throws IOException {
    String rows =
        """
        time,x,y
        2026-01-01,1,inf
        2026-01-02,1,1
        2026-01-03,1,inf
        2026-01-03,2,-inf
        2026-01-01,2,2
        2026-01-02,2,inf
        """;
    tallow("import", file("merged.csv", rows), "--table=merged", "--merge");
    assertThat(client.execute("d", "SELECT sum(x) FROM merged").real(0, 0)).isEqualTo(6);
  }

  @Test
  void aRefusedRequestDoesNotPassForStored() throws IOException {
    Path file = file("unit.lp", "unit x=1 1700000000\n");
    assertThatThrownBy(() -> tallow("import", file, "--precision=sec"))
        .hasMessageContaining("precision")
        .hasMessageNotContaining("has stored");
  }

  @Test
  void anUnclosedStringCostsOnlyItsLineOfAFile() throws IOException {
    var lines = new StringBuilder("cut s=\"open 1\ncut x= 2\n");
    String padding = "p".repeat(1000);
    for (int row = 0; row < 18_000; row++) {
      lines.append("cut,t=%s x=1 %d\n".formatted(padding, row));
    }
    lines.append("cut s=\"" + "y".repeat(9 << 20) + " x=1\ncut s=\" a\nb\" 1\ncut x= 3\n");
    assertThatThrownBy(() -> tallow("import", file("cut.lp", lines.toString())))
        .hasMessageContainingAll("line 1:", "line 2:", "line 18003:", "line 18006:");
    assertThat(client.execute("d", "SELECT count(*) FROM cut").integer(0, 0)).isEqualTo(18_001);
  }

  @Test
  void aNewTablesTtlIsCheckedBeforeAnyRowIsStored() throws IOException {
    client.execute(null, "CREATE DATABASE aging WITH (ttl = '1 day')");
    Path file = file("aged.csv", "time,x\n" + Instant.now() + ",1\n2020-01-01T00:00:00Z,2\n");
    var command = new ArrayList<>(List.of("import", file.toString(), "--db=aging"));
    command.addAll(List.of("--url=" + client.url(), "--table=strict"));
    assertThatThrownBy(() -> Programs.run(Programs.tallow(command)))
        .hasMessageContaining("--skip-bad-rows");
    assertThat(client.execute("aging", "SELECT x FROM strict").size()).isZero();

    command.set(command.size() - 1, "--table=lenient");
    command.add("--skip-bad-rows");
    Programs.run(Programs.tallow(command));
    assertThat(client.execute("aging", "SELECT x FROM lenient").size()).isOne();
  }

  @Test
  void aByteThatIsNoUtf8CostsOnlyItsLine() throws IOException {
    Path file = file("mixed.lp", "mixed,farm=K\u00e4rnten x=1 1\n");
    Files.write(file, "mixed s=\"21\u00b0C\" 2\n".getBytes(ISO_8859_1), StandardOpenOption.APPEND);
    assertThatThrownBy(() -> tallow("import", file)).hasMessageContainingAll("line 2:", "UTF-8");
    assertThat(client.execute("d", "SELECT farm FROM mixed").text(0, 0)).isEqualTo("K\u00e4rnten");

    Files.write(file, "doubled,farm=K\u00e4rnten x=1 1\n".getBytes(UTF_16));
    assertThatThrownBy(() -> tallow("import", file)).hasMessageContaining("--encoding");
    tallow("import", file, "--encoding=UTF-16");
    assertThat(client.execute("d", "SELECT farm FROM doubled").text(0, 0))
        .isEqualTo("K\u00e4rnten");
  }

  @Test
  void anOptionOfAnotherFormatIsRefused() throws IOException {
    Path lines = file("live.lp", "live x=1 1\n");
    assertThatThrownBy(() -> tallow("import", lines, "--table=copy"))
        .hasMessageContaining("line 1 is not for --table");
    assertThatThrownBy(() -> tallow("import", lines, "--zone=UTC"))
        .hasMessageContaining("not apply");
    Path csv = file("live.csv", "time,x\n1700000000,1\n");
    assertThatThrownBy(() -> tallow("import", csv, "--table=live", "--precision=ms"))
        .hasMessageContaining("not apply");
    assertThat(client.sql("d", "SELECT * FROM live").status()).isEqualTo(404);
  }

  @Test
  void aMistypedHeadingIsRefusedWithoutAutoCreate() throws IOException {
    client.execute(null, "CREATE DATABASE settled WITH (auto_create = false)");
    client.execute("settled", "CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, power FLOAT8)");
    Path file = file("typo.csv", "time,pwoer\n2026-01-05T10:00:00Z,817.6\n");
    List<String> command =
        List.of("import", file.toString(), "--db=settled", "--table=t", "--url=" + client.url());

    assertThatThrownBy(() -> Programs.run(Programs.tallow(command)))
        .hasMessageContainingAll("pwoer", "auto_create");
    assertThat(client.execute("settled", "SELECT * FROM t").columnNames()).hasSize(2);
  }

  @Test
  void anImportOfLinesRefusesOnlyThoseThatMayBePartOfAString() throws IOException {
    Path file =
        file(
            "doubt.lp",
            "doubt x=1 1\ndoubt s=\"open\ndoubt x=2 2\nother s=\"\n#4 is hot\"\ndoubt x=3 3\ndoubt x= 4\n");
    assertThatThrownBy(() -> tallow("import", file))
        .hasMessageContainingAll("line 2:", "cut off", "line 5:", "line 7:");
    assertThat(client.execute("d", "SELECT * FROM doubt").columnNames())
        .containsExactly("time", "x");
    assertThat(client.execute("d", "SELECT sum(x)::bigint FROM doubt").integer(0, 0)).isEqualTo(4);
  }

  @Test
  void aTextThatWouldLookCutOffGoesByCsvButNotByLines() throws IOException {
    String text = "time,code\n2026-01-01T00:00:00Z,\"if a\nlet x=\"\n2026-01-02T00:00:00Z,b\n";
    tallow("import", file("code.csv", text), "--table=code");
    assertThat(all("d", "code").rows())
        .extracting(List::getLast)
        .containsExactly("if a\nlet x=", "b");
    assertThatThrownBy(() -> tallow("export", folder.resolve("code.lp"), "--table=code"))
        .hasMessageContaining("export as CSV");
  }

  @Test
  void oddNamesAndLongTextsImportAgain() throws IOException {
    String wide = "n".repeat(300);
    for (String statement :
        List.of(
            "CREATE TABLE odd1 (\"# at\" TIMESTAMP, \" t\" TEXT, \"# of starts\" BIGINT, body TEXT, PRIMARY KEY (\" t\", \"# at\"))",
            "INSERT INTO odd1 VALUES ('2026-01-01Z', 'a', 3, repeat('\u00e9', 40000)), ('2026-01-02Z', repeat('t', 5000), 4, '')",
            "CREATE TABLE odd2 (\"# name\" TEXT PRIMARY KEY, label TEXT)",
            "INSERT INTO odd2 VALUES ('power', 'kW'), ('# name', 'label')",
            "CREATE TABLE odd3 (time TIMESTAMP PRIMARY KEY, " + wide + " BIGINT)",
            "INSERT INTO odd3 VALUES ('2026-01-01Z', 1)")) {
      client.execute("d", statement);
    }
    for (String table : List.of("odd1", "odd2", "odd3")) {
      Path file = folder.resolve(table + ".csv");
      tallow("export", file, "--table=" + table, "--with-types");
      tallow("import", file, "--table=again_" + table);
      assertThat(all("d", "again_" + table)).isEqualTo(all("d", table));
    }
  }

  @Test
  void aNameThatBeginsWithAByteOrderMarkIsAnotherTable() throws IOException {
    client.execute("d", "CREATE TABLE marked (time TIMESTAMPTZ PRIMARY KEY, power BIGINT)");
    Path file =
        Files.writeString(folder.resolve("marked.csv"), "time,power\n2026-01-01T00:00:00Z,2\n");

    // A shell spells the mark, which this process cannot pass on unless its locale is UTF-8.
    var command =
        new ArrayList<>(
            List.of("sh", "-c", "\"$@\" --table=\"$(printf '\\357\\273\\277')marked\"", "sh"));
    command.addAll(
        Programs.tallow(List.of("import", file.toString(), "--db=d", "--url=" + client.url())));
    Programs.run(command);

    assertThat(all("d", "marked").rows()).isEmpty();
    assertThat(all("d", "\"\uFEFFmarked\"").rows()).hasSize(1);
  }

  @Test
  void anExportKeepsTheDigitsOfNumerics() throws IOException {
    client.execute("d", "CREATE VIEW exact AS SELECT 1767607200123456790.5 AS n");
    tallow("export", folder.resolve("exact.csv"), "--table=exact");
    assertThat(folder.resolve("exact.csv")).hasContent("n\n1767607200123456790.5");
  }

  @Test
  void aViewIsExportedInOrderOfTime() throws IOException {
    client.store("d", "falling v=2 1000000000\nfalling v=1 2000000000");
    client.execute("d", "CREATE VIEW turned AS SELECT v, time AS at FROM falling");
    Path file = folder.resolve("turned.csv");
    tallow("export", file, "--table=turned", "--with-types");
    assertThat(Files.readAllLines(file))
        .endsWith("v,at", "2.0,1970-01-01T00:00:01Z", "1.0,1970-01-01T00:00:02Z");

    tallow("import", file, "--table=turned_back");
    assertThat(client.execute("d", "SELECT v FROM turned_back ORDER BY at").rows())
        .containsExactly(List.of(2.0), List.of(1.0));
  }

  @Test
  void theSeriesOfOneMomentAreExportedInPages() throws IOException {
    var lines = new StringBuilder();
    for (int series = 0; series < 110_000; series++) {
      lines.append("moment,%s=%d x=1 1\n".formatted(series % 2 == 0 ? "a" : "b", series));
    }
    client.store("d", lines.toString());
    Path file = folder.resolve("moment.csv");
    whileExporting("md5(", file, "moment", List.of());
    assertThat(Files.readAllLines(file)).hasSize(110_001).doesNotHaveDuplicates();
  }

  @Test
  void anExportFailsIfItsTableChanges() throws IOException {
    String create = "CREATE TABLE %1$s (time TIMESTAMP, x FLOAT8, y FLOAT8, PRIMARY KEY (time))";
    List<List<String>> changes =
        List.of(
            List.of("ALTER TABLE %1$s RENAME TO %1$s_old", create),
            List.of("TRUNCATE %1$s"),
            List.of("ALTER TABLE %1$s DROP COLUMN y", "ALTER TABLE %1$s ADD COLUMN y FLOAT8"),
            List.of("ALTER TABLE %1$s ADD COLUMN t TEXT TAG"));
    for (List<String> change : changes) {
      String table = "moving" + changes.indexOf(change);
      client.store("d", table + " x=1,y=2 1");
      Path file = folder.resolve(table + ".csv");
      assertThatThrownBy(() -> whileExporting("ORDER BY", file, table, change))
          .hasMessageContaining("the export is not whole");
      assertThat(file).doesNotExist();
    }
    client.store("d", "growing x=1 1");
    Path file = folder.resolve("growing.csv");
    whileExporting(
        "ORDER BY",
        file,
        "growing",
        List.of(
            "ALTER DATABASE d SET (max_series = 90000000)",
            "ALTER TABLE %1$s ADD COLUMN z FLOAT8"));
    assertThat(file).content().hasLineCount(2);
  }

  /** Runs statements about the table before an export's first query with that text arrives. */
  private static void whileExporting(String query, Path file, String table, List<String> statements)
      throws IOException {
    try (Relay gateway = new Relay(client.url())) {
      gateway.holdAt(query);
      List<String> arguments =
          List.of(
              "export", file.toString(), "--db=d", "--table=" + table, "--url=" + gateway.url());
      Future<String> run = Parallel.start(() -> Programs.run(Programs.tallow(arguments)));
      Pause.until(query, Duration.ofSeconds(60), () -> gateway.held() > 0 || run.isDone());
      assertThat(gateway.held()).isPositive();
      for (String statement : statements) {
        client.execute("d", statement.formatted(table));
      }
      gateway.release();
      Parallel.join(run);
    }
  }

  private static Path file(String name, String content) throws IOException {
    return Files.writeString(folder.resolve(name), content);
  }

  private static Rows all(String database, String table) throws IOException {
    return client.execute(database, "SELECT * FROM " + table + " ORDER BY 1");
  }

  private static String tallow(String command, Path file, String... options) throws IOException {
    var arguments =
        new ArrayList<>(List.of(command, file.toString(), "--db=d", "--url=" + client.url()));
    arguments.addAll(List.of(options));
    return Programs.run(Programs.tallow(arguments));
  }
}
