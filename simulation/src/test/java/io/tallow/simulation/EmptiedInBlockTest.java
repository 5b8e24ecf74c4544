package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** UNDROP undoes a DELETE of all rows that has waited for its block's commit. */
final class EmptiedInBlockTest extends SqlStage {
  private static final String KEPT = "system.dropped_tables WHERE database = 'south'";
  private static final String ALL = "SELECT * FROM t ORDER BY n";

  private void load(String columns) {
    run(
        "CREATE TABLE t (" + columns + ")",
        "INSERT INTO t (k, n) SELECT 'k' || i, i FROM generate_series(1, 50) i");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k TEXT PRIMARY KEY, n INT",
        "k TEXT, n INT",
        "id SERIAL PRIMARY KEY, k TEXT NOT NULL UNIQUE, n NUMERIC(5, 2), at TIMESTAMPTZ DEFAULT now()"
      })
  void theRowsComeBack(String columns) {
    load(columns);
    run(
        "ALTER TABLE t ADD m INT DEFAULT 5",
        "UPDATE t SET m = NULL WHERE n > 40",
        "ALTER TABLE t ALTER m SET DEFAULT 6");
    var before = rows(ALL);
    run("BEGIN; ALTER TABLE t RENAME m TO mark; DELETE FROM t; COMMIT");
    assertThat(count("t")).isZero();
    run("UNDROP TABLE t");
    assertThat(rows(ALL)).isEqualTo(before);
    run("INSERT INTO t (k, n) VALUES ('new', 51)");
    assertThat(count("t")).isEqualTo(51);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t; INSERT INTO t VALUES ('new', 0)",
        "UPDATE t SET n = 0; DELETE FROM t; INSERT INTO t VALUES ('new', 0); DELETE FROM t",
        "DELETE FROM t; ALTER TABLE t DROP n; ALTER TABLE t ADD m INT NOT NULL",
        "ALTER TABLE t ALTER n TYPE BIGINT; DELETE FROM t",
        "ALTER TABLE t ALTER n TYPE FLOAT8; DELETE FROM t",
        "ALTER TABLE t ALTER n TYPE NUMERIC; DELETE FROM t",
        "ALTER TABLE t ADD m INT DEFAULT 3; DELETE FROM t WHERE n < 9; DELETE FROM t",
        "DELETE FROM t; TRUNCATE t",
        "DELETE FROM t; DROP TABLE t"
      })
  void theCommittedRowsAreKeptOnce(String block) {
    load("k TEXT PRIMARY KEY, n INT");
    var before = rows(ALL);
    run("BEGIN; " + block + "; COMMIT");
    assertThat(count(KEPT)).isOne();
    run("UNDROP TABLE t AS old");
    assertThat(rows("SELECT * FROM old ORDER BY n")).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP n; DELETE FROM t",
        "ALTER TABLE t ALTER n TYPE NUMERIC; ALTER TABLE t DROP n; DELETE FROM t",
        "DELETE FROM t WHERE n < 9; ALTER TABLE t DROP n; DELETE FROM t"
      })
  void aColumnThatWasDroppedFirstStaysDropped(String block) {
    load("k TEXT PRIMARY KEY, n INT NOT NULL UNIQUE, m INT DEFAULT 7");
    var before = rows("SELECT k, m FROM t ORDER BY k");
    run("BEGIN; " + block + "; COMMIT", "UNDROP TABLE t AS old");
    assertThat(rows("SELECT * FROM old ORDER BY k")).isEqualTo(before);
  }

  @Test
  void theCopyUsesNoQuota() {
    run("ALTER DATABASE south SET (max_series = 60, max_samples_per_second = 12)");
    load("k TEXT PRIMARY KEY, n INT");
    String reload = "INSERT INTO t SELECT 'k' || i, -i FROM generate_series(1, 50) i";
    assertThat(
            stage
                .await(client.sql(DATABASE, "BEGIN; DELETE FROM t; " + reload + "; COMMIT"))
                .error())
        .isEmpty();
    run("UNDROP TABLE t AS old");
    assertThat(count("old WHERE n > 0")).isEqualTo(50);
  }

  @Test
  void aRowThatAnotherClientAddsMeanwhileStays() {
    load("k TEXT PRIMARY KEY, n INT");
    var connection = client.connect(DATABASE);
    assertThat(connection.apply("BEGIN").error() + connection.apply("DELETE FROM t").error())
        .isEmpty();
    run("INSERT INTO t VALUES ('new', 0)");
    assertThat(connection.apply("COMMIT").error()).isEmpty();

    run("UNDROP TABLE t AS old");
    assertThat(List.of(count("t"), count("old"))).containsExactly(1L, 50L);
  }

  @Test
  void aDeleteThatIsRolledBackToASavepointKeepsNothing() {
    load("k TEXT PRIMARY KEY, n INT");
    var connection = client.connect(DATABASE);
    for (String statement :
        List.of(
            "BEGIN",
            "UPDATE t SET n = 0",
            "SAVEPOINT s",
            "DELETE FROM t",
            "ROLLBACK TO s",
            "COMMIT")) {
      assertThat(connection.apply(statement).error()).isEmpty();
    }
    assertThat(List.of(count("t"), count(KEPT))).containsExactly(50L, 0L);
  }

  @Test
  void itWorksBeforeAnUpgradeIsTurnedOn() {
    var site = new SqlStage(Stage.heldAtVersion(6, 1)) {};
    site.run("CREATE TABLE t (k INT PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    site.run("BEGIN; DELETE FROM t; COMMIT", "UNDROP TABLE t");
    assertThat(site.count("t")).isOne();
  }

  @Test
  void noNewRowIsReplaced() {
    load("k TEXT PRIMARY KEY, n INT");
    run("BEGIN; DELETE FROM t; INSERT INTO t (k) VALUES ('k1'); COMMIT");
    assertThat(errorOf("UNDROP TABLE t")).contains("has new rows");
  }

  @Test
  void aFailedBlockKeepsNothing() {
    load("k TEXT PRIMARY KEY, n INT");
    long regions = count("system.regions");
    assertThat(errorOf("BEGIN; DELETE FROM t; INSERT INTO t VALUES ('k', 1 / 0); COMMIT"))
        .contains("division by zero");
    awaitUpkeep();
    assertThat(count(KEPT)).isZero();
    assertThat(count("system.regions")).isEqualTo(regions);
  }
}
