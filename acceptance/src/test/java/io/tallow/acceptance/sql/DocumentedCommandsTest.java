package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the manual's shell examples, with only the gateway and the database's name changed. */
@ExtendWith(SqlCluster.Provider.class)
class DocumentedCommandsTest {
  /** Without --fail, curl would succeed on an error's reply. */
  private static final String COMMANDS =
      """
      curl() { command curl --fail --silent --show-error --retry 5 "$@"; }
      tallow() { "$LAUNCHER" "$@"; }
      """;

  @ParameterizedTest
  @CsvSource({"http.md, turbines.parquet, 1", "import-export.md, peaks.parquet, 2"})
  void everyCommandSucceeds(
      String page, String output, int rows, SqlCluster cluster, @TempDir Path folder)
      throws IOException {
    String database = cluster.newDatabase();
    String url = cluster.http().url().toString();
    String script =
        String.join("", Manual.examples(page, "sh"))
            .replace("http://127.0.0.1:4000", url)
            .replace("north", database);
    var shell = new ProcessBuilder("bash", "-ec", COMMANDS + script).directory(folder.toFile());
    shell.environment().put("LAUNCHER", System.getProperty("tallow.launcher"));
    shell.environment().put("TALLOW_URL", url);

    Programs.run(shell);

    assertThat(folder.resolve(output)).isNotEmptyFile();
    assertThat(cluster.http().execute(database, "SELECT power FROM turbines").rows()).hasSize(rows);
  }
}
