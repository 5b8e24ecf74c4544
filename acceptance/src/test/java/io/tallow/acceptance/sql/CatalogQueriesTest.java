package io.tallow.acceptance.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The kinds of query by which Grafana, DBeaver and Metabase find tables. PostgreSQL has the right
 * answers.
 */
class CatalogQueriesTest extends WithSampleTables {
  @Test
  void aGuardKeepsAMissingTableFromAPrivilegeCheck() throws SQLException {
    try (var statement = connection.createStatement();
        var rows =
            statement.executeQuery(
                "SELECT CASE WHEN to_regclass('none') IS NULL THEN false ELSE has_table_privilege('none', 'select') END")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBoolean(1)).isFalse();
    }
  }

  @Test
  void theAnswersArePostgresOwn() throws IOException, SQLException {
    String script;
    try (InputStream file = getClass().getResourceAsStream("catalog-queries.sql")) {
      script = new String(file.readAllBytes(), UTF_8);
    }
    String odd = "CREATE TABLE \"Odd.one\" (\"select\" TEXT PRIMARY KEY, ok BOOLEAN)";
    run(odd);
    try (var postgres = new ReferencePostgres();
        Connection reference = postgres.connect()) {
      Jdbc.execute(reference, STATEMENTS + odd);
      var softly = new SoftAssertions();
      for (String query : script.strip().split(";", 0)) {
        softly
            .assertThatCode(() ->
                assertThat(Jdbc.query(connection, query))
                    .hasToString(Jdbc.query(reference, query).toString()))
            .as(query)
            .doesNotThrowAnyException();
      }
      softly.assertAll();
    }
  }

  @Test
  void theCatalogFollowsChangesAndHoldsOnlyThisDatabase() throws IOException, SQLException {
    cluster.http().execute(cluster.newDatabase(), "CREATE TABLE elsewhere (k TEXT PRIMARY KEY)");
    Object oid = Jdbc.query(connection, "SELECT 'assets'::regclass::oid").getFirst().getFirst();
    run(
        "ALTER TABLE assets RENAME TO plant; DROP VIEW busy; ALTER TABLE readings SET (ttl = '1000 days')");

    expect(
        "SELECT " + oid + "::regclass, to_regclass('assets'), to_regclass('elsewhere')",
        "[[plant, null, null]]");
    expect(
        "SELECT table_name, ttl FROM information_schema.tables ORDER BY 1",
        "[[plant, null], [readings, 1000 days]]");
    refuse("SELECT 'assets'::regclass", "42P01", "does not exist");
    refuse("INSERT INTO pg_catalog.pg_class VALUES (1)", "0A000", "system table");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT oid::regclass FROM pg_class WHERE relname = 'assets')",
        "coalesce(to_regclass('none'), 'assets'::regclass)",
        "CASE WHEN now() > '2020-01-01' THEN 'assets'::regclass END",
        "x FROM (SELECT 'assets'::regclass UNION SELECT 'assets'::regclass) s (x)",
        "x FROM (VALUES (NULL), ('assets'::regclass)) s (x) WHERE x IS NOT NULL"
      })
  void aRegclassStaysANameOnItsWayToAText(String source) throws SQLException {
    run("CREATE TABLE names (name TEXT PRIMARY KEY)");
    run("INSERT INTO names SELECT " + source);
    expect("SELECT name FROM names", "[[assets]]");
    expect("SELECT " + source, "[[assets]]");
  }

  @Test
  void anArrayOfRegclassShowsNames() throws SQLException {
    expect("SELECT ARRAY['assets'::regclass]::text", "[[{assets}]]");
  }

  @Test
  void aRegclassKeepsItsNameThroughARecursiveQuery() throws SQLException {
    expect(
        """
        WITH RECURSIVE w(x, n) AS (
          SELECT 'assets'::regclass, 1 UNION ALL SELECT x, n + 1 FROM w WHERE n < 2)
        SELECT x::text FROM w\
        """,
        "[[assets], [assets]]");
  }

  @Test
  void nobodyHasRightsToWhatDoesNotExist() {
    refuse("SELECT has_table_privilege('none', 'select')", "42P01", "does not exist");
    refuse("SELECT has_column_privilege('assets', 'none', 'select')", "42703", "does not exist");
    refuse(
        "SELECT * FROM assets WHERE rated < 0 OR has_table_privilege('none', 'select')",
        "42P01",
        "does not exist");
    refuse("SELECT has_schema_privilege('none', 'usage')", "42704", "does not exist");
    refuse("SELECT has_database_privilege('none', 'connect')", "3D000", "does not exist");
    refuse("SELECT has_table_privilege('nobody', 'assets', 'select')", "42704", "does not exist");
  }

  @Test
  void aCollectorsTableHidesOneOfTheCatalog() throws IOException, SQLException {
    cluster.http().store(database, "pg_settings,name=work_mem bytes=4096i");
    expect("SELECT name, bytes FROM pg_settings", "[[work_mem, 4096]]");
    expect(
        "SELECT setting FROM pg_catalog.pg_settings WHERE name = 'server_version_num'",
        "[[150000]]");
  }
}
