package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What drivers, pools and loaders send without being asked. */
class ToolStatementsTest extends InDatabase {
  @BeforeEach
  void fill() throws SQLException {
    run("CREATE TABLE t (k TEXT PRIMARY KEY, v BIGINT); INSERT INTO t VALUES ('a', 5), ('b', 7)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ANALYZE",
        "ANALYSE VERBOSE t (k, v), public.t",
        "VACUUM",
        "VACUUM FULL FREEZE VERBOSE ANALYZE t",
        "VACUUM (ANALYZE, PARALLEL 2, SKIP_LOCKED true) t",
        "DISCARD PLANS; DISCARD SEQUENCES; DISCARD TEMP; DISCARD TEMPORARY"
      })
  void upkeepLeavesRowsAndSettingsAlone(String statement) throws SQLException {
    run("SET application_name = 'loader'");
    run(statement);
    expect("SELECT sum(v), current_setting('application_name') FROM t", "[[12, loader]]");
  }

  @Test
  void upkeepChecksItsTablesAndWorksOverHttp() throws IOException {
    cluster.http().execute(database, "ANALYZE t");
    refuse("ANALYZE t, missing", "42P01", "missing");
    refuse("VACUUM missing", "42P01", "missing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'+00:00' HOUR TO MINUTE | 12:00",
        "'+05:30' HOUR TO MINUTE | 17:30",
        "'-03:30' HOUR TO MINUTE | 08:30",
        "'-00:30' | 11:30",
        "'2 hours' | 14:00",
        "'-8' HOUR | 04:00",
        "'1.5' HOUR | 13:00",
        "'120' HOUR TO MINUTE | 14:00",
        "'90' MINUTE | 13:30"
      })
  void anIntervalIsAZoneEastOfGreenwich(String interval, String atNoon) throws SQLException {
    run("SET TIME ZONE INTERVAL " + interval);
    expect("SELECT to_char(timestamptz '2026-01-01 12:00Z', 'HH24:MI')", "[[" + atNoon + "]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 day", "1 month", "90 seconds", "19 hours"})
  void anIntervalThatIsNoZoneIsRefused(String interval) {
    refuse("SET TIME ZONE INTERVAL '" + interval + "'", "22023", "whole minutes");
  }

  @Test
  void eachSessionHasTheProcessIdThatItsDriverWasTold() throws IOException, SQLException {
    try (Connection other = cluster.connect(database)) {
      for (Connection each : new Connection[] {connection, other}) {
        assertThat(Jdbc.query(each, "SELECT pg_backend_pid() FROM t WHERE k = 'a'"))
            .hasToString("[[" + each.unwrap(PGConnection.class).getBackendPID() + "]]");
      }
    }
  }

  @Test
  void setConfigActsAsSetDoes() throws SQLException {
    expect("SELECT set_config('TimeZone', 'Europe/Oslo', false)", "[[Europe/Oslo]]");
    run("BEGIN");
    expect("SELECT set_config('application_name', 'a, b' || ' c', true)", "[[a, b c]]");
    expect("SHOW application_name", "[[a, b c]]");
    run("COMMIT");
    expect("SELECT current_setting('application_name') = 'a, b c'", "[[false]]");
    run("SELECT set_config('timezone', 'UTC', false) FROM t WHERE k = 'none'");
    expect("SHOW timezone", "[[Europe/Oslo]]");
    run("SET statement_timeout = '5s'");
    expect("SELECT set_config('statement_timeout', NULL, false)", "[[0]]");
    refuse(
        "SELECT set_config('timezone', 'Asia/Tokyo', false), now()::text", "0A000", "set_config");
    refuse("SELECT set_config('work_mem', '1GB', false)", "42704", "work_mem");
  }

  @Test
  void aViewIsRenamedWithThoseBuiltOnIt() throws SQLException {
    run("CREATE VIEW draft AS SELECT v FROM t; CREATE VIEW total AS SELECT sum(v) FROM draft");
    run("ALTER VIEW draft RENAME TO ready");
    expect("SELECT max(v), (SELECT * FROM total) FROM ready", "[[7, 12]]");
    run("ALTER VIEW IF EXISTS draft RENAME TO other");
    refuse("ALTER VIEW draft RENAME TO other", "42P01", "draft");
    refuse("ALTER VIEW t RENAME TO other", "42809", "is not a view");
  }
}
