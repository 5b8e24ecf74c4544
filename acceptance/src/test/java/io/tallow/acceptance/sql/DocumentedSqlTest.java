package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tallow.client.Rows;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SqlCluster.Provider.class)
class DocumentedSqlTest {
  @ParameterizedTest
  @CsvSource({
    "sql.md, 20",
    "queries.md, 15",
    "schema-design.md, 5",
    "grafana.md, 5",
    "corrections.md, 8",
    "rollups.md, 4",
    "expiry.md, 1",
    "constraints.md, 2"
  })
  void everyExampleRunsAndEveryQueryFindsRows(String name, int moreThan, SqlCluster cluster)
      throws IOException {
    List<String> statements = statementsOf(name);
    assertThat(statements).hasSizeGreaterThan(moreThan);
    String database = cluster.newDatabase();
    for (String statement : statements) {
      Rows result = cluster.http().execute(database, statement);
      if (statement.matches("(?s)(SELECT|WITH|SHOW|DESCRIBE|EXPLAIN).*")) {
        assertThat(result.rows()).as(statement).isNotEmpty();
      }
    }
  }

  /** These need a session, read tables that collectors have made, or list nothing in calm. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "migrations.md",
        "archive.md",
        "alerts.md",
        "locks.md",
        "clients.md",
        "collectors.md",
        "limits.md",
        "operations.md",
        "system-tables.md",
        "health.md",
        "procedures.md"
      })
  void everyExampleRunsInOneSession(String name, SqlCluster cluster)
      throws IOException, SQLException {
    List<String> statements = statementsOf(name);
    assertThat(statements).isNotEmpty();
    String database = cluster.newDatabase();
    cluster
        .http()
        .store(
            database,
            "turbines,farm=marge,turbine=t01 power=817.6,oil=61\nup,job=farm,instance=a value=1\n");

    try (Connection connection = cluster.connect(database);
        Statement session = connection.createStatement()) {
      for (String statement : statements) {
        assertThatCode(() -> session.execute(statement.replace("north", database)))
            .as(statement)
            .doesNotThrowAnyException();
      }
    }
  }

  private static List<String> statementsOf(String page) throws IOException {
    return Manual.examples(page, "sql").stream()
        .flatMap(example -> Manual.statementsOf(withoutMacros(example)).stream())
        .toList();
  }

  /** Expands them as Grafana's PostgreSQL data source does. */
  private static String withoutMacros(String example) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    return example
        .replace(
            "$__timeFilter(time)",
            "time BETWEEN '%s' AND '%s'".formatted(now.minusSeconds(3600), now))
        .replace(
            "$__timeGroupAlias(time, '1m')", "floor(extract(epoch from time)/60)*60 AS \"time\"")
        .replace("$farm", "marge");
  }
}
