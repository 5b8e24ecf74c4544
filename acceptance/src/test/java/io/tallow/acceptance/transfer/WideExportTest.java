package io.tallow.acceptance.transfer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.load.SingleServer;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An export's memory does not grow with its texts. */
class WideExportTest {
  @TempDir static Path folder;
  private static SingleServer server;

  @BeforeAll
  static void start() throws IOException {
    server = SingleServer.start(folder, List.of(), "");
    execute("CREATE DATABASE d");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"spread, i", "at_once, 0"})
  void longTextsAreExportedOnASmallHeap(String table, String second) throws IOException {
    execute(
        "CREATE TABLE %s (time TIMESTAMP, k TEXT, note TEXT, PRIMARY KEY (k, time))"
            .formatted(table));
    for (int first = 1; first < 3000; first += 100) {
      execute(
          "INSERT INTO %s SELECT to_timestamp(%s), 'k' || i, repeat('x', 40000) FROM generate_series(%d, %d) i"
              .formatted(table, second, first, first + 99));
    }

    assertThat(exportedLines(table)).isEqualTo(3001);
  }

  @Test
  void aTableWithoutAKeyIsExportedOnASmallHeap() throws IOException {
    execute("CREATE TABLE keyless (n BIGINT, note TEXT)");
    for (int part = 0; part < 30; part++) {
      execute("INSERT INTO keyless SELECT i, repeat('x', 40000) FROM generate_series(1, 100) i");
    }

    assertThat(exportedLines("keyless")).isEqualTo(3001);
  }

  @Test
  void aRowOfManyTextsIsExported() throws IOException {
    String columns =
        IntStream.range(0, 4000).mapToObj(i -> "c" + i + " TEXT").collect(joining(", "));
    execute("CREATE TABLE wide (time TIMESTAMP, %s, PRIMARY KEY (time))".formatted(columns));
    execute("INSERT INTO wide VALUES (now()%s)".formatted(", repeat('x', 1060)".repeat(4000)));

    assertThat(exportedLines("wide")).isEqualTo(2);
  }

  private static void execute(String statement) throws IOException {
    server.client().execute("d", statement);
  }

  private static long exportedLines(String table) throws IOException {
    Path file = folder.resolve(table + ".csv");
    String url = "--url=" + server.client().url();
    var command = new ArrayList<>(List.of("env", "TALLOW_JAVA_OPTIONS=-Xmx256m"));
    command.addAll(
        Programs.tallow(List.of("export", file.toString(), "--db=d", "--table=" + table, url)));
    Programs.run(command);
    try (Stream<String> lines = Files.lines(file)) {
      return lines.count();
    }
  }
}
