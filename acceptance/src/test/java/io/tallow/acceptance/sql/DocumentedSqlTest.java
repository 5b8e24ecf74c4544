package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SqlCluster.Provider.class)
class DocumentedSqlTest {
  private static final Pattern EXAMPLE = Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL);

  @ParameterizedTest
  @CsvSource({
    "sql.md, 20",
    "queries.md, 15",
    "schema-design.md, 5",
    "grafana.md, 5",
    "from-influxdb.md, 2"
  })
  void everyExampleRunsAndEveryQueryFindsRows(String name, int moreThan, SqlCluster cluster)
      throws IOException {
    String page = withoutMacros(Files.readString(Tools.repository().resolve("docs", name)));
    List<String> statements =
        EXAMPLE
            .matcher(page)
            .results()
            .flatMap(example -> Stream.of(example.group(1).split(";", -1)))
            .map(String::strip)
            .filter(statement -> !statement.isEmpty())
            .toList();
    assertThat(statements).hasSizeGreaterThan(moreThan);
    String database = cluster.newDatabase();
    for (String statement : statements) {
      Rows result = cluster.http().execute(database, statement);
      if (statement.matches("(?s)(SELECT|WITH|SHOW|DESCRIBE|EXPLAIN).*")) {
        assertThat(result.rows()).as(statement).isNotEmpty();
      }
    }
  }

  /** Expands them as Grafana's PostgreSQL data source does. */
  private static String withoutMacros(String page) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    return page.replace(
            "$__timeFilter(time)",
            "time BETWEEN '%s' AND '%s'".formatted(now.minusSeconds(3600), now))
        .replace(
            "$__timeGroupAlias(time, '1m')", "floor(extract(epoch from time)/60)*60 AS \"time\"")
        .replace("$farm", "marge");
  }
}
