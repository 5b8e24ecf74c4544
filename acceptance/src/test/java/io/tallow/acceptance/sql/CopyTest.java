package io.tallow.acceptance.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.Pause;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class CopyTest extends InDatabase {
  private static final String TABLE =
      "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v FLOAT8, n BIGINT, ok BOOLEAN, note TEXT, PRIMARY KEY (k, time))";

  private static final List<String> FORMATS =
      List.of(
          "",
          "(DELIMITER ';', NULL 'none', HEADER)",
          "CSV HEADER",
          "(FORMAT csv, QUOTE 'x', ESCAPE '\\', DELIMITER '|', NULL 'N')",
          "(FORMAT binary)");

  @BeforeEach
  void create() throws SQLException {
    run(TABLE);
  }

  @Test
  void everyFormatIsReadAndWrittenAsByPostgres() throws IOException, SQLException {
    try (var postgres = new ReferencePostgres();
        Connection reference = postgres.connect()) {
      Jdbc.execute(reference, TABLE);
      fill(reference, new Random(7));
      for (String format : FORMATS) {
        String out = "COPY (SELECT * FROM t ORDER BY time) TO STDOUT " + format;
        byte[] expected = copyOut(reference, out);
        run("TRUNCATE t");
        // Messages of seven bytes end within every kind of escape, quote and length.
        assertThat(
                copier(connection)
                    .copyIn("COPY t FROM STDIN " + format, new ByteArrayInputStream(expected), 7))
            .isEqualTo(200);
        assertThat(copyOut(connection, out)).as(format).isEqualTo(expected);
      }
    }
  }

  @Test
  void escapesAndLineEndsSurviveAndNanosecondsDoAsText() throws IOException, SQLException {
    copyIn(
        "COPY t (time, note) FROM STDIN",
        "2026-01-01 00:00:00.123456789Z\t\\101\\x42\\\tq\r\n\\.\r\n");
    copyIn(
        "COPY t (time, k, note) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (k), FORCE_NULL (note))",
        "2026-01-02Z,,\"\"");
    run("SET TIME ZONE 'UTC'");
    assertThat(
            copyOut(
                connection,
                "COPY (SELECT time::text, k, note FROM t ORDER BY 1) TO STDOUT CSV FORCE QUOTE note"))
        .asString(UTF_8)
        .isEqualTo("2026-01-01 00:00:00.123456789+00,,\"AB\tq\"\n2026-01-02 00:00:00+00,\"\",\n");
    assertThat(
            copyOut(
                connection,
                "COPY (SELECT time, time::time, time - '2026-01-01Z', ARRAY[time] FROM t ORDER BY 1 LIMIT 1) TO STDOUT"))
        .asString(UTF_8)
        .as("drivers misread more than six decimals")
        .isEqualTo(
            "2026-01-01 00:00:00.123456+00\t00:00:00.123456\t00:00:00.123457\t{\"2026-01-01 00:00:00.123456+00\"}\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          2026-01-02Z,calm @ line 2: column "v": invalid input
          2026-01-02Z @ line 2: missing data for column "v"
          2026-01-02Z,1,2 @ line 2: extra data
          ,1 @ line 2: null value in column "time"
          2026-01-02Z,"1 @ line 2: unterminated
          """)
  void aBadLineIsNamedAndNothingIsStored(String line, String message) throws SQLException {
    assertThatThrownBy(
            () -> copyIn("COPY t (time, v) FROM STDIN CSV", "2026-01-01Z,1\n" + line + "\n"))
        .hasMessageContaining(message);
    expect("SELECT count(*) FROM t", "[[0]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\\.\n", "a\\.b\n", "\\.b\n", "a\nb\rc\n", "a\rb\n"})
  void aStrayEndMarkerOrCarriageReturnIsRefused(String data) throws SQLException {
    run("CREATE TABLE words (word TEXT PRIMARY KEY)");
    assertThatThrownBy(() -> copyIn("COPY words FROM STDIN", data))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("22P04"));
    expect("SELECT count(*) FROM words", "[[0]]");
  }

  @Test
  void aBackslashAtTheEndOfTheDataIsDropped() throws IOException, SQLException {
    copyIn("COPY t (time, note) FROM STDIN", "2026-01-01Z\ta\\\\.\r2026-01-02Z\tb\\");
    expect("SELECT note FROM t ORDER BY time", "[[a\\.], [b]]");
  }

  @Test
  void aLongCopyIsStoredInPiecesWhileItsTableChanges() throws IOException, SQLException {
    var copy = copier(connection).copyIn("COPY t (time, k, n) FROM STDIN");
    for (int part = 0; part < 30; part++) {
      var lines = new StringBuilder();
      for (int n = part * 10_000; n < (part + 1) * 10_000; n++) {
        lines
            .append(Instant.ofEpochSecond(n))
            .append("\tk")
            .append(n % 7)
            .append('\t')
            .append(n)
            .append('\n');
      }
      byte[] bytes = lines.toString().getBytes(UTF_8);
      copy.writeToCopy(bytes, 0, bytes.length);
      if (part == 10) {
        cluster.http().execute(database, "ALTER TABLE t DROP note");
      }
    }
    assertThat(copy.endCopy()).isEqualTo(300_000);
    expect("SELECT count(*), sum(n) FROM t", "[[300000, 44999850000]]");
  }

  @Test
  void aCopyDoesNotFillAColumnThatAnotherHasReplaced() throws IOException, SQLException {
    var copy = copier(connection).copyIn("COPY t (time, k, n) FROM STDIN");
    cluster.http().execute(database, "ALTER TABLE t RENAME n TO old; ALTER TABLE t ADD n BIGINT");
    byte[] line = "2026-01-01Z\ta\t1\n".getBytes(UTF_8);
    copy.writeToCopy(line, 0, line.length);
    assertThatThrownBy(copy::endCopy).hasMessageContaining("run it again");
    expect("SELECT count(*) FROM t", "[[0]]");
  }

  @Test
  void whatCannotBeCopiedIsRefused() throws SQLException {
    assertThatThrownBy(() -> copyIn("COPY t FROM STDIN", "x".repeat(5 << 20)))
        .hasMessageContaining("longer than");
    var cancelled = copier(connection).copyIn("COPY t (time) FROM STDIN");
    cancelled.writeToCopy("2026-01-01Z\n".getBytes(UTF_8), 0, 12);
    cancelled.cancelCopy();
    expect("SELECT count(*) FROM t", "[[0]]");

    refuse("COPY t FROM 'rows.csv'", "0A000", "\\copy");
    refuse("COPY t TO STDOUT (QUOTE 'x')", "42601", "\"quote\"");
    assertThatThrownBy(() -> cluster.http().execute(database, "COPY t TO STDOUT"))
        .hasMessageContaining("PostgreSQL connection");
    run("SET default_transaction_read_only = on");
    assertThatThrownBy(() -> copyIn("COPY t FROM STDIN", "")).hasMessageContaining("read-only");
  }

  private static void fill(Connection reference, Random random) throws SQLException {
    List<String> parts =
        List.of(
            "", "\\", "\\N", "\\.", "N", "none", "\"", "'", ",", ";", "|", "\t", "\n", "\r\n", "\b",
            " ", "\u00e9", "x");
    Supplier<String> text =
        () ->
            random.ints(random.nextInt(4), 0, parts.size()).mapToObj(parts::get).collect(joining());
    try (var insert =
        reference.prepareStatement("INSERT INTO t VALUES (to_timestamp(?), ?, ?, ?, ?, ?)")) {
      for (int row = 0; row < 200; row++) {
        insert.setDouble(1, row * 86_400.125);
        insert.setString(2, text.get());
        insert.setObject(3, row % 5 == 0 ? null : random.nextGaussian(), Types.DOUBLE);
        insert.setLong(4, random.nextLong());
        insert.setBoolean(5, random.nextBoolean());
        insert.setString(6, row % 7 == 0 ? null : text.get());
        insert.execute();
      }
    }
  }

  private void copyIn(String sql, String data) throws IOException, SQLException {
    copier(connection).copyIn(sql, new ByteArrayInputStream(data.getBytes(UTF_8)));
  }

  private static byte[] copyOut(Connection from, String sql) throws IOException, SQLException {
    var bytes = new ByteArrayOutputStream();
    copier(from).copyOut(sql, bytes);
    return bytes.toByteArray();
  }

  private static CopyManager copier(Connection of) throws SQLException {
    return of.unwrap(PGConnection.class).getCopyAPI();
  }

  @Test
  void aLoadThatANewIndexEndsSaysWhatItHasStored() throws Exception {
    run("CREATE TABLE parts (id BIGINT PRIMARY KEY, number BIGINT, note TEXT)");
    var copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY parts FROM STDIN");
    assertThatThrownBy(
            () -> {
              for (int id = 0; id < 30_000; id++) {
                byte[] line = (id + "\t" + id + "\t" + "x".repeat(500) + "\n").getBytes(UTF_8);
                copy.writeToCopy(line, 0, line.length);
                if (id == 20_000) {
                  copy.flushCopy();
                  Pause.until(
                      "the first rows",
                      Duration.ofMinutes(1),
                      () ->
                          cluster
                                  .http()
                                  .execute(database, "SELECT id FROM parts WHERE id = 15000")
                                  .size()
                              > 0);
                  Pause.until(
                      "the index",
                      Duration.ofMinutes(1),
                      () ->
                          cluster
                                  .http()
                                  .sql(
                                      database,
                                      "CREATE UNIQUE INDEX IF NOT EXISTS numbers ON parts (number)")
                                  .status()
                              == 200);
                }
              }
              copy.endCopy();
            })
        .hasMessageContaining("rows were stored");
  }
}
