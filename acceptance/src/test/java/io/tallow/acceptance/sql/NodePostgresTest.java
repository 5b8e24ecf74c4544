package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SqlCluster.Provider.class)
class NodePostgresTest {
  @Test
  void runsParameterisedAndPreparedQueries(SqlCluster cluster) throws Exception {
    runScript(cluster, "node-postgres.js", Tools.NODE_POSTGRES);
  }

  @Test
  void sequelizeMakesAndUsesItsOwnTables(SqlCluster cluster) throws Exception {
    runScript(cluster, "sequelize.js", "sequelize@6.37.7", Tools.NODE_POSTGRES);
  }

  private void runScript(SqlCluster cluster, String name, String... packages) throws Exception {
    Path node = Tools.require("node", "nodejs");
    String script = Path.of(getClass().getResource(name).toURI()).toString();
    String url = "postgresql://operator@" + cluster.postgresAddress() + "/" + cluster.newDatabase();
    ProcessBuilder program = new ProcessBuilder(node.toString(), script, url);
    program.environment().put("NODE_PATH", Tools.nodeModules(packages).toString());
    // A client outside UTC is the one that notices a time without a zone.
    program.environment().put("TZ", "Europe/Berlin");
    assertThat(Programs.run(program)).endsWith("all checks passed\n");
  }
}
