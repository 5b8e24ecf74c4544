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
    Path node = Tools.require("node", "nodejs");
    String script = Path.of(getClass().getResource("node-postgres.js").toURI()).toString();
    String url = "postgresql://operator@" + cluster.postgresAddress() + "/" + cluster.newDatabase();
    ProcessBuilder program = new ProcessBuilder(node.toString(), script, url);
    program.environment().put("NODE_PATH", Tools.nodeModules(Tools.NODE_POSTGRES).toString());
    // A client outside UTC is the one that notices a time without a zone.
    program.environment().put("TZ", "Europe/Berlin");
    assertThat(Programs.run(program)).endsWith("all checks passed\n");
  }
}
