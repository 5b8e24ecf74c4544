package io.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.common.Output;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CommandLineTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          clustre                                                      | 2 | Did you mean: tallow cluster
          server --dir D                                               | 2 | --role
          server --dir D --role boss                                   | 2 | 'boss'
          server --dir D --role disk                                   | 1 | one or three different addresses
          server --dir D --role disk --coordinators a:1,b:1            | 1 | one or three different addresses
          server --dir D --role disk --coordinators db1                | 2 | 'db1' is not an address
          server --dir D --role coordinator --coordinators localhost:9 | 1 | not among --coordinators
          server --dir D --role all --port 70000                       | 2 | not a port
          server --dir D --role all --silence soon                     | 2 | a time such as 500ms
          server --dir D --role all --copies 5                         | 1 | 1, 2 or 3
          server --dir D --role all --listen 0.0.0.0                   | 1 | without credentials
          server --dir D --role all --credentials D                    | 1 | `tallow credentials` makes it
          server --dir D --role all --config D                         | 2 | cannot read the config file
          host --dir D --listen 0.0.0.0 --coordinators localhost:9     | 1 | without credentials
          cluster up --dir D --coordinators 2                          | 1 | must be 1 or 3
          cluster up --dir D --racks 4                                 | 1 | from 0 to the 3 hosts
          host --dir D --rack= --coordinators localhost:9              | 2 | a rack needs a name
          cluster up --dir D --storage 0                               | 1 | at least one storage node
          cluster up --dir D --disk 2 --copies 3                       | 1 | 3 copies need disk nodes on as many hosts
          cluster up --dir D --memory lots                             | 2 | a size such as 512m
          backup --db q gs://bucket/q                                  | 2 | not at other URLs
          restore --db q backups@host:/q                               | 2 | not at other URLs
          restore --db q --ttl some D                                  | 2 | 'some'
          cluster status --dir D                                       | 1 | there is no cluster in
          """)
  void aMistakeIsNamedAndStartsNothing(String line, int status, String message) {
    String errors = failureOf(status, line.replace(" D", " " + folder.resolve("node")).split(" "));

    assertThat(errors).contains(message).doesNotContain("\tat ");
    assertThat(folder.resolve("node/cluster.json")).doesNotExist();
  }

  @Test
  void aConfigFileSuppliesOptionsAndFlagsOverrideIt() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("conf"),
            "role = disk\ndir = %s\ncopies = 7\n".formatted(folder.resolve("node")));

    assertThat(failureOf(1, "server", "--config=" + file)).contains("--copies must be");
    assertThat(failureOf(1, "server", "--copies=2", "--config=" + file)).contains("--coordinators");
  }

  @Test
  void aMisspelledSettingIsRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("conf"), "prot = 4000\n");

    assertThat(failureOf(2, "server", "--config=" + file)).contains("'prot'");
  }

  @Test
  void everyCommandHasHelp() {
    assertHelp(Tallow.commandLine());
  }

  @Test
  void noHelpShowsASecretFromTheEnvironment() throws IOException {
    var java =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            AllHelp.class.getName());
    java.environment().put("TALLOW_TOKEN", "hunter2");
    java.environment().put("TALLOW_URL", "http://me:hunter2@127.0.0.1:4000");

    assertThat(java.redirectErrorStream(true).start().getInputStream())
        .asString(StandardCharsets.UTF_8)
        .contains("tallow bench fleet", "--token")
        .doesNotContain("hunter2");
  }

  static final class AllHelp {
    static void main() {
      print(Tallow.commandLine());
    }

    private static void print(CommandLine command) {
      command.usage(System.out);
      command.getSubcommands().values().forEach(AllHelp::print);
    }
  }

  @Test
  void tablesAlignAndKeepControlCharactersOutOfTheTerminal() {
    String table =
        Output.table(
            List.of("name", "count"), List.of(List.of("a\033[2J\n", 7), Arrays.asList(null, 1234)));

    assertThat(table.lines())
        .containsExactly(
            "name          count",
            "------------  -----",
            "a\\x1b[2J\\x0a      7",
            "               1234");
  }

  private static void assertHelp(CommandLine command) {
    assertThat(command.getUsageMessage()).contains("--help");
    assertThat(command.getCommandSpec().usageMessage().description())
        .as(command.getCommandName())
        .isNotEmpty();
    command.getSubcommands().values().forEach(CommandLineTest::assertHelp);
  }

  private static String failureOf(int status, String... arguments) {
    var errors = new StringWriter();
    int actual = Tallow.commandLine(arguments).setErr(new PrintWriter(errors)).execute(arguments);
    assertThat(actual).as(errors.toString()).isEqualTo(status);
    return errors.toString();
  }
}
