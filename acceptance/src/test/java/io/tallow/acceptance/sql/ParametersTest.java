package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ParametersTest extends InDatabase {
  @Test
  void parametersHaveTheTypesAndValuesThatTheyHaveInPostgres() throws Exception {
    try (var reference = new ReferencePostgres()) {
      String url = "postgresql://operator@" + cluster.postgresAddress() + "/" + database;

      assertThat(
              Tools.python(
                  "parameter_checks.py", List.of("asyncpg", "psycopg"), url, reference.url()))
          .isEqualTo("all checks passed\n");
    }
  }
}
