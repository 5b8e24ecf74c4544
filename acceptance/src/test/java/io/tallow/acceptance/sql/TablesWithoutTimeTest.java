package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SqlCluster.Provider.class)
class TablesWithoutTimeTest {
  private final SqlCluster cluster;
  private final String database;

  TablesWithoutTimeTest(SqlCluster cluster) throws IOException {
    this.cluster = cluster;
    database = cluster.newDatabase();
    run("ALTER DATABASE " + database + " SET (ttl = '1 day')");
    run("CREATE TABLE assets (turbine TEXT PRIMARY KEY NOT NULL, rated FLOAT8, node TEXT)");
    run("INSERT INTO assets VALUES ('a1', 2050, 'N1'), ('b1', NULL, NULL)");
  }

  @Test
  void aKeyHasOneRowThroughFlushesAndCompactions() throws IOException {
    cluster.flush(database);
    run("INSERT INTO assets (turbine, node) VALUES ('a1', 'N2')");
    cluster.flush(database);
    cluster.compact(database);
    run("ALTER TABLE assets ADD COLUMN time TEXT");

    assertThat(run("SELECT * FROM assets ORDER BY 1"))
        .isEqualTo("[[a1, 2050.0, N2, null], [b1, null, null, null]]");
    assertThat(run("SELECT count(*) FROM assets")).isEqualTo("[[2]]");
    assertThat(run("SHOW CREATE TABLE assets"))
        .contains("PRIMARY KEY (turbine)")
        .doesNotContain("TIMESTAMP");
  }

  @Test
  void whatNeedsATimeOrBreaksTheKeyIsRefused() {
    assertThatThrownBy(() -> run("INSERT INTO assets (rated) VALUES (1)"))
        .hasMessageContaining("not-null");
    assertThatThrownBy(() -> run("SELECT time FROM assets")).hasMessageContaining("does not exist");
    assertThatThrownBy(() -> run("ALTER TABLE assets SET (ttl = '1 day')"))
        .hasMessageContaining("cannot have a ttl");
    assertThatThrownBy(() -> run("ALTER TABLE assets ADD farm TEXT TAG"))
        .hasMessageContaining("cannot grow");
    assertThatThrownBy(() -> cluster.http().store(database, "assets,turbine=c1 rated=1"))
        .hasMessageContaining("no time column");
  }

  private String run(String sql) throws IOException {
    return cluster.http().execute(database, sql).rows().toString();
  }
}
