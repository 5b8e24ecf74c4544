package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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
        "id SERIAL PRIMARY KEY, k TEXT NOT NULL UNIQUE, n NUMERIC(5, 2), at TIMESTAMPTZ DEFAULT now()",
        "time TIMESTAMPTZ DEFAULT now(), k TEXT, n INT, PRIMARY KEY (k, time)"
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

  @Test
  void aViewCountsThemAgain() {
    run(tableWithTtl("none"), days(1, 100).replace("'a'", "'k' || g % 5"), viewWithTtl("none"));
    run("BEGIN; ALTER TABLE t ADD m INT; DELETE FROM t; COMMIT", "UNDROP TABLE t");
    assertThat(count("v")).isEqualTo(100);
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
