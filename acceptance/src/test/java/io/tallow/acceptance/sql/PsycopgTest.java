package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SqlCluster.Provider.class)
class PsycopgTest {

  @ParameterizedTest
  @ValueSource(strings = {"psycopg2", "psycopg"})
  void readsTheQuickStartsRowAndIsToldTheTruth(String driver, SqlCluster cluster) throws Exception {
    String database = cluster.newDatabase();
    // Each line has a time, since a repeat after a 503 would otherwise make a second row.
    cluster
        .http()
        .store(
            database,
            "turbines,farm=marge,turbine=t01 power=817.6 %d123456\nfine v=1 123\nfine v=2 -1"
                .formatted(System.currentTimeMillis()));

    String url = "postgresql://operator@" + cluster.postgresAddress() + "/" + database;
    assertThat(Tools.python("psycopg_checks.py", List.of(driver), driver, url))
        .endsWith("all checks passed\n");
  }
}
