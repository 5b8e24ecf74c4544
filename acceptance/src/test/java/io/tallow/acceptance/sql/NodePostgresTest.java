package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SqlCluster.Provider.class)
class NodePostgresTest {
  private static final String PACKAGE = "pg@8.16.3";

  @Test
  void runsParameterisedAndPreparedQueries(SqlCluster cluster) throws Exception {
    Path node = Tools.require("node", "nodejs");
    Path folder = Files.createDirectories(Path.of("target", "node-postgres").toAbsolutePath());
    if (!Files.exists(folder.resolve("node_modules/pg"))) {
      String npm = Tools.require("npm", "npm").toString();
      try {
        Programs.run(
            List.of(
                npm, "install", "--ignore-scripts", "--no-audit", "--prefix=" + folder, PACKAGE));
      } catch (IOException offline) {
        throw Tools.skipped("cannot install " + PACKAGE + ": " + offline.getMessage());
      }
    }
    String script = Path.of(getClass().getResource("node-postgres.js").toURI()).toString();
    String url = "postgresql://operator@" + cluster.postgresAddress() + "/" + cluster.newDatabase();
    ProcessBuilder program = new ProcessBuilder(node.toString(), script, url);
    program.environment().put("NODE_PATH", folder.resolve("node_modules").toString());
    // A client outside UTC is the one that notices a time without a zone.
    program.environment().put("TZ", "Europe/Berlin");
    assertThat(Programs.run(program)).endsWith("all checks passed\n");
  }
}
