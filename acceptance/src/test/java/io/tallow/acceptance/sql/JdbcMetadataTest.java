package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class JdbcMetadataTest extends WithSampleTables {
  @Test
  void listsTablesColumnsAndKeys() throws SQLException {
    DatabaseMetaData about = connection.getMetaData();
    assertThat(cells(about.getCatalogs(), "TABLE_CAT")).contains(database);
    assertThat(cells(about.getSchemas(), "TABLE_SCHEM"))
        .containsExactly("information_schema", "pg_catalog", "public");
    assertThat(
            cells(
                about.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}),
                "TABLE_NAME",
                "TABLE_TYPE"))
        .containsExactly("assets TABLE", "readings TABLE", "busy VIEW");
    assertThat(
            cells(
                about.getColumns(database, "public", "readings", "%"),
                "ORDINAL_POSITION",
                "COLUMN_NAME",
                "TYPE_NAME",
                "IS_NULLABLE"))
        .containsExactly(
            "1 time timestamptz NO",
            "2 farm text YES",
            "3 turbine text YES",
            "4 power float8 YES",
            "5 status int8 YES");
    assertThat(
            cells(
                about.getPrimaryKeys(null, "public", "readings"),
                "KEY_SEQ",
                "COLUMN_NAME",
                "PK_NAME"))
        .containsExactly("1 farm readings_pkey", "2 turbine readings_pkey", "3 time readings_pkey");
    assertThat(cells(about.getIndexInfo(null, "public", "readings", true, true), "COLUMN_NAME"))
        .containsExactly("farm", "turbine", "time");
    assertThat(cells(about.getBestRowIdentifier(null, "public", "assets", 0, true), "COLUMN_NAME"))
        .containsExactly("turbine");
    assertThat(cells(about.getTablePrivileges(null, "public", "assets"), "PRIVILEGE"))
        .contains("SELECT");
    assertThat(cells(about.getColumnPrivileges(null, "public", "assets", "rated"), "PRIVILEGE"))
        .contains("SELECT");
    assertThat(cells(about.getTypeInfo(), "TYPE_NAME")).contains("float8", "timestamptz");
    assertThat(about.getSQLKeywords()).contains("ilike");
    assertThat(about.getMaxTableNameLength()).isPositive();
    assertThat(about.getDefaultTransactionIsolation())
        .isEqualTo(java.sql.Connection.TRANSACTION_READ_COMMITTED);
  }

  @Test
  void whatTallowLacksIsListedAsEmpty() throws SQLException {
    DatabaseMetaData about = connection.getMetaData();
    for (ResultSet rows :
        List.of(
            about.getImportedKeys(null, "public", "readings"),
            about.getExportedKeys(null, "public", "assets"),
            about.getFunctions(null, "public", "%"),
            about.getProcedures(null, "public", "%"),
            about.getProcedureColumns(null, "public", "%", "%"),
            about.getUDTs(null, "public", "%", null))) {
      assertThat(Jdbc.rows(rows)).isEmpty();
    }
  }

  private static List<String> cells(ResultSet result, String... columns) throws SQLException {
    try (result) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner(" ");
        for (String column : columns) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }
}
