package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PythonClientsTest extends WithSampleTables {
  @Test
  void asyncpgWorksThroughAPool() throws IOException {
    assertThat(Tools.python("asyncpg_checks.py", List.of("asyncpg"), url()))
        .endsWith("all checks passed\n");
  }

  @Test
  void sqlalchemyReflectsAndPandasAppends() throws IOException {
    assertThat(
            Tools.python(
                "sqlalchemy_checks.py", List.of("sqlalchemy", "pandas", "psycopg2"), url()))
        .endsWith("all checks passed\n");
  }

  @Test
  void odbcListsATablesKey() throws IOException {
    assertThat(Tools.python("odbc_checks.py", List.of("pyodbc"), url()))
        .endsWith("all checks passed\n");
  }

  @Test
  void adbcWritesAndReadsArrow() throws IOException {
    assertThat(Tools.arrowPython("adbc_checks.py", url())).endsWith("all checks passed\n");
  }

  private String url() throws IOException {
    return "postgresql://operator@" + cluster.postgresAddress() + "/" + database;
  }
}
