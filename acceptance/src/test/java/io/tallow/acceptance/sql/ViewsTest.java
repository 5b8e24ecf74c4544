package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewsTest extends InDatabase {
  @BeforeEach
  void fill() throws SQLException {
    run(
        """
        CREATE TABLE t (time TIMESTAMP, k TEXT, a BIGINT, b BIGINT, c BIGINT, PRIMARY KEY (k, time));
        INSERT INTO t VALUES ('2026-01-01Z', 'x', 1, 2, 3), ('2026-01-02Z', 'y', 4, 5, 6)
        """);
  }

  @Test
  void aViewFollowsRenamesAndSeesNoNewColumn() throws SQLException {
    run(
        "CREATE VIEW whole AS SELECT * FROM t; CREATE VIEW sums (key) AS SELECT k, a + b AS s FROM whole");
    run("ALTER TABLE t RENAME a TO z; ALTER TABLE t ADD a BIGINT; ALTER TABLE t RENAME TO u");
    run("CREATE TABLE t (k TEXT PRIMARY KEY)");

    expect("SELECT key, s FROM sums ORDER BY 1", "[[x, 3], [y, 9]]");
    expect("SELECT * FROM whole WHERE a = 1", "[[2026-01-01T00:00:00Z, x, 1, 2, 3]]");
    expect("DESCRIBE sums", "[[key, text, field, false], [s, bigint, field, false]]");
    expect(
        "SHOW CREATE VIEW sums",
        "[[CREATE VIEW sums (key, s) AS SELECT k, a + b AS s FROM whole]]");
  }

  @Test
  void whatAViewUsesIsDroppedOnlyWithIt() throws SQLException {
    run(
        "CREATE VIEW v AS SELECT k, last FROM (SELECT k, b, last FROM t AS r (time, k, first, b, last)) s");
    run("CREATE VIEW w AS SELECT count(*) AS n FROM v");
    refuse("DROP TABLE t", "2BP01", "view \"v\" depends on table");
    refuse("DROP VIEW v", "2BP01", "view \"w\" depends on view");
    refuse("ALTER TABLE t ADD d BIGINT, DROP b", "2BP01", "depends on column \"b\"");
    refuse("SELECT d FROM t", "42703", "does not exist");

    run("ALTER TABLE t DROP a");
    expect("SELECT * FROM v ORDER BY 1", "[[x, 3], [y, 6]]");
    run("ALTER TABLE t DROP c CASCADE");
    expect("SHOW TABLES", "[[t]]");
    run("CREATE VIEW v AS SELECT 1 AS one FROM t JOIN t u USING (b)");
    refuse("ALTER TABLE t DROP b", "2BP01", "depends on column");
    run("DROP TABLE t CASCADE");
    expect("SHOW TABLES", "[]");
  }

  @Test
  void aReplacementKeepsTheColumnsAndCannotReadItself() throws SQLException {
    run("CREATE VIEW v AS SELECT a FROM t; CREATE VIEW w AS SELECT * FROM v");
    refuse("CREATE VIEW v AS SELECT a FROM t", "42P07", "already exists");
    refuse("CREATE OR REPLACE VIEW v AS SELECT k AS a FROM t", "42P16", "must keep");
    refuse("CREATE OR REPLACE VIEW v AS SELECT a FROM w", "42P16", "would read itself");
    run("CREATE OR REPLACE VIEW v AS SELECT b AS a, k FROM t");
    expect("SELECT * FROM w ORDER BY 1", "[[2], [5]]");
  }

  @Test
  void aTimeoutEndsTheWaitForAChangeWhichThenFinishes() throws IOException, SQLException {
    run("CREATE VIEW v AS SELECT a FROM t");
    cluster.holdCommits(database, true);
    run("SET statement_timeout = '1s'");
    refuse(
        "CREATE OR REPLACE VIEW v AS SELECT b AS a FROM t",
        "57014",
        "1 failed statement may have taken effect");
    run("RESET statement_timeout");
    expect("SELECT min(a) FROM v", "[[1]]");

    cluster.holdCommits(database, false);
    // It waits for the lock of the change before it.
    run("CREATE VIEW later AS SELECT 1");
    expect("SELECT min(a) FROM v", "[[2]]");
  }

  @Test
  void aViewIsNoTable() throws SQLException {
    run("CREATE VIEW v AS SELECT time, k, a FROM t");
    for (String sql :
        List.of(
            "INSERT INTO v VALUES (now(), 'z', 1)",
            "TRUNCATE v",
            "DROP TABLE v",
            "ALTER TABLE v ADD d BIGINT")) {
      refuse(sql, "42809", "is a view");
    }
    refuse("DROP VIEW t", "42809", "is not a view");
    refuse("CREATE VIEW w AS SELECT a, a FROM t", "42701", "more than once");
    assertThatThrownBy(() -> cluster.http().store(database, "v,k=z a=1i"))
        .hasMessageContaining("is a view");
  }

  @Test
  void literalsKeepTheZoneThatTheyWereWrittenIn() throws SQLException {
    run(
        "SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW v AS SELECT k FROM t WHERE time = '2026-01-01 09:00'");
    run("SET TIME ZONE 'UTC'");
    expect("SELECT * FROM v", "[[x]]");
  }

  @Test
  void viewsThatMultiplyAreRefusedEarly() throws SQLException {
    run("CREATE VIEW v0 AS SELECT a FROM t");
    for (int level = 1; level <= 7; level++) {
      run(
          "CREATE VIEW v%d AS SELECT * FROM v%2$d UNION ALL SELECT * FROM v%2$d"
              .formatted(level, level - 1));
    }
    expect("SELECT count(*) FROM v7", "[[256]]");
    refuse("SELECT * FROM v7, v7 again", "54000", "256 places");
  }

  @Test
  void viewsComeBackFromABackup(@TempDir Path folder) throws IOException, SQLException {
    run(
        "CREATE VIEW w AS SELECT k, c FROM "
            + database
            + ".t; CREATE VIEW v AS SELECT sum(c) FROM w");
    cluster.flush(database);
    String url = "--url=" + cluster.http().url();
    Programs.run(Programs.tallow(List.of("backup", url, "--db=" + database, folder.toString())));
    Programs.run(
        Programs.tallow(List.of("restore", url, "--db=" + database + "_copy", folder.toString())));
    run("TRUNCATE t");

    expect("SELECT * FROM " + database + "_copy.v", "[[9]]");
    refuse("CREATE VIEW x AS SELECT * FROM " + database + "_copy.t", "0A000", "another database");
  }

  @Test
  void theTextOfARestoredViewReadsTheCopy(@TempDir Path folder) throws IOException, SQLException {
    run("CREATE VIEW w AS SELECT sum(c) FROM " + database + ".t");
    String copy = database + "_copy";
    String url = "--url=" + cluster.http().url();
    cluster.flush(database);
    Programs.run(Programs.tallow(List.of("backup", url, "--db=" + database, folder.toString())));
    Programs.run(Programs.tallow(List.of("restore", url, "--db=" + copy, folder.toString())));
    run("TRUNCATE t");
    connection.close();
    connection = cluster.connect(copy);

    String shown =
        String.valueOf(Jdbc.query(connection, "SHOW CREATE VIEW w").getFirst().getFirst());
    expect(shown.substring(shown.indexOf("SELECT")), "[[9]]");
  }
}
