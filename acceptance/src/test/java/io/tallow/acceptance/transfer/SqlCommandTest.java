package io.tallow.acceptance.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.bench.load.SingleServer;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sql command passes statements and results on unchanged. */
class SqlCommandTest {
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
  void aStatementInANestedCommentIsNotRun() throws IOException {
    client.store("d", "kept x=1 1");
    String script = "\uFEFF/* /* old */ TRUNCATE kept PURGE; */ SELECT $$a;b$$ FROM kept;";
    assertThat(sql("< \"$0\"", script.getBytes(UTF_8))).contains("a;b");
  }

  @Test
  void bytesThatAreNotTextAreRefused() throws IOException {
    client.execute("d", "CREATE TABLE farms (farm TEXT PRIMARY KEY)");
    byte[] script = "INSERT INTO farms VALUES ('H\u00f6rn')".getBytes(ISO_8859_1);
    assertThatThrownBy(() -> sql("< \"$0\"", script)).hasMessageContaining("byte 29 ");
    assertThatThrownBy(() -> sql("\"$(cat \"$0\")\"", script)).hasMessageContaining("holds bytes");
    assertThat(client.execute("d", "SELECT * FROM farms").size()).isZero();
  }

  @Test
  void numericsKeepEveryDigit() throws IOException {
    String digits = "1." + "3".repeat(1500);
    byte[] query =
        "SELECT 1767607200123456790.50, ARRAY[0.0000000001], '-0'::float8, '%s'::numeric"
            .formatted(digits)
            .getBytes(UTF_8);
    for (String words : List.of("< \"$0\"", "--json < \"$0\"")) {
      assertThat(sql(words, query))
          .contains("1767607200123456790.50", "[0.0000000001]", "-0.0", digits);
    }
  }

  @Test
  void outputThatCannotBeWrittenFailsTheCommand() {
    assumeTrue(Files.exists(Path.of("/dev/full")));
    assertThatThrownBy(() -> sql("< \"$0\" > /dev/full", "SELECT 1".getBytes(UTF_8)))
        .hasMessageContaining("the output could not be written");
  }

  /** Runs the command with some words of a shell, in which $0 is a file of these bytes. */
  private static String sql(String words, byte[] content) throws IOException {
    Path file = Files.write(folder.resolve("script.sql"), content);
    var command =
        new ArrayList<>(List.of("sh", "-c", "LC_ALL=C.UTF-8 \"$@\" " + words, file.toString()));
    command.addAll(Programs.tallow(List.of("sql", "--db=d", "--url=" + client.url())));
    return Programs.run(command);
  }
}
