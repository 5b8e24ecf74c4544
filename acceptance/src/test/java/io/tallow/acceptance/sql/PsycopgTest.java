package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SqlCluster.Provider.class)
class PsycopgTest {
  /** Debian installs its modules for this Python, and not for another on the path. */
  private static final String PYTHON = "/usr/bin/python3";

  @ParameterizedTest
  @ValueSource(strings = {"psycopg2", "psycopg"})
  void readsTheQuickStartsRowAndIsToldTheTruth(String driver, SqlCluster cluster) throws Exception {
    try {
      Programs.run(List.of(PYTHON, "-c", "import " + driver));
    } catch (IOException missing) {
      throw Tools.skipped(driver + " is missing: install the package python3-" + driver);
    }
    String database = cluster.newDatabase();
    cluster
        .http()
        .store(database, "turbines,farm=marge,turbine=t01 power=817.6\nfine v=1 123\nfine v=2 -1");
    String script = Path.of(getClass().getResource("psycopg_checks.py").toURI()).toString();
    String url = "postgresql://operator@" + cluster.postgresAddress() + "/" + database;
    assertThat(Programs.run(List.of(PYTHON, script, driver, url))).endsWith("all checks passed\n");
  }
}
