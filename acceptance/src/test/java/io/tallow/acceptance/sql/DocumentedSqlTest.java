package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SqlCluster.Provider.class)
class DocumentedSqlTest {
  private static final Pattern EXAMPLE = Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL);

  @Test
  void everyExampleRunsAndEveryQueryFindsRows(SqlCluster cluster) throws IOException {
    String page = Files.readString(Tools.repository().resolve("docs/sql.md"));
    List<String> statements =
        EXAMPLE
            .matcher(page)
            .results()
            .flatMap(example -> Stream.of(example.group(1).split(";", -1)))
            .map(String::strip)
            .filter(statement -> !statement.isEmpty())
            .toList();
    assertThat(statements).hasSizeGreaterThan(20);
    String database = cluster.newDatabase();
    for (String statement : statements) {
      Rows result = cluster.http().execute(database, statement);
      if (statement.matches("(?s)(SELECT|WITH|SHOW|DESCRIBE|EXPLAIN).*")) {
        assertThat(result.rows()).as(statement).isNotEmpty();
      }
    }
  }
}
