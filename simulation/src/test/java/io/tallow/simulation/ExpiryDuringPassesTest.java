package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows expire while a cluster at version 5 makes a backup by passes. */
final class ExpiryDuringPassesTest extends SqlStage {
  ExpiryDuringPassesTest() {
    super(Stage.heldAtVersion(5));
  }

  @Test
  void aBackupHoldsTheRowsThatExpireWhileItRuns(@TempDir Path folder) {
    run(
        tableWithTtl("20 seconds"),
        "INSERT INTO t SELECT now() - g * INTERVAL '1 second', 'a', g FROM generate_series(1, 10) g");
    long id = stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
    stage.until("it has begun", () -> !stage.isAt("backup", "plan"));
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(id, true)));
    awaitUpkeep();
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(id, false)));
    stage.until("the backup ends", () -> !stage.results("backup").isEmpty());

    stage.run(new Operation.Restore("copy", folder.toString(), Operation.Restore.Ttl.NONE));
    assertThat(client.decide("copy", "SELECT n FROM t").rows().rows()).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "5 seconds"})
  void aBackupHoldsTheRowsThatALaterTtlHides(String window, @TempDir Path folder) {
    run(
        "ALTER DATABASE south SET (undrop_window = '" + window + "')",
        tableWithTtl("none"),
        days(1, 100));
    suspendBackupOf(DATABASE, folder);
    run(SHORTEN);
    awaitUpkeep();
    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t").rows().rows()).hasSize(100);
  }

  @ParameterizedTest
  @CsvSource({
    "none, TABLE t, 30 days",
    "5 seconds, TABLE t, 30 days",
    "none, MATERIALIZED VIEW v, 30 days",
    "1 hour, TABLE t, 30 days",
    "none, TABLE t, 2 years"
  })
  void aBackupKeepsItsRowsThroughARewriteUnderAnotherTtl(
      String window, String altered, String ttl, @TempDir Path folder) {
    run("ALTER DATABASE south SET (undrop_window = '" + window + "')");
    run(tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"));
    suspendBackupOf(DATABASE, folder);
    run("ALTER %s SET (ttl = '%s')".formatted(altered, ttl));
    awaitUpkeep();
    run(days(1, 1));
    awaitUpkeep();

    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT DISTINCT n FROM t").rows().rows()).hasSize(100);
  }

  @Test
  void aBackupHoldsTheRowsThatExpireBeforeALongerTtl(@TempDir Path folder) {
    run(tableWithTtl("20 seconds"), "INSERT INTO t VALUES (now(), 'a', 1)");
    suspendBackupOf(DATABASE, folder);
    awaitUpkeep();
    run(RESTORE);
    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t").rows().rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RESTORE,
        "ALTER TABLE t SET (ttl = '10 days')",
        "ALTER DATABASE south SET (undrop_window = '6 seconds')",
        "ALTER MATERIALIZED VIEW v SET (ttl = 'none')"
      })
  void aBackupHoldsItsRowsAndBucketsAfterASecondChange(String change, @TempDir Path folder) {
    run(tableWithTtl("1 year"), days(1, 120), viewWithTtl("110 days"), NO_WINDOW);
    run("ALTER TABLE t SET (ttl = '100 days')");
    suspendBackupOf(DATABASE, folder);
    run("ALTER MATERIALIZED VIEW v SET (ttl = '50 days')");
    shortenWithWindow();
    run(change);
    stage.cluster.machines().forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    awaitUpkeep();
    assertThat(count("t WHERE n > 30")).isZero();
    assertThat(count("v")).isEqualTo(50);

    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t").rows().rows()).hasSize(100);
    assertThat(client.decide("copy", "SELECT n FROM v").rows().rows()).hasSize(110);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE n % 2 = 0",
        "UPDATE t SET n = 0 WHERE n % 2 = 0",
        RESTORE + "; UPDATE t SET n = 0 WHERE n % 2 = 0",
        "UPDATE t SET n = n + 0 / (n - 99); DELETE FROM t WHERE n % 2 = 0"
      })
  void aCorrectionCoversTheExpiredRowsThatABackupHolds(String statements, @TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100));
    suspendBackupOf(DATABASE, folder);
    run(SHORTEN);
    run(statements.split("; "));
    assertThat(count("t WHERE n > 0")).isEqualTo(15);

    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t WHERE n > 0").rows().rows()).hasSize(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE n NOT IN (SELECT n FROM t)",
        "DELETE FROM t WHERE time < (SELECT min(time) FROM t)",
        "UPDATE t SET n = CASE WHEN n IN (SELECT n FROM t) THEN n ELSE 0 END",
        "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM t u WHERE u.n >= t.n) RETURNING n",
        "UPDATE t SET n = n + 0 / (n - 99) RETURNING n"
      })
  void aBackupFailsIfACorrectionCannotJudgeItsExpiredRows(String statement, @TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100));
    suspendBackupOf(DATABASE, folder);
    shortenWithWindow();
    run(statement);
    assertBackupFailsAsUncorrected();
  }

  @Test
  void aBackupKeepsTheRowsWhosePartnersHaveExpiredToo(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100));
    suspendBackupOf(DATABASE, folder);
    shortenWithWindow();
    run(
        "BEGIN; ALTER TABLE t ADD m BIGINT; DELETE FROM t WHERE n NOT IN (SELECT n FROM t); COMMIT");
    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t WHERE n > 0").rows().rows()).hasSize(100);
  }

  @Test
  void aCorrectionCoversABackupsRowsThatExpiredWithoutAChangeOfTtl(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("20 seconds"), "INSERT INTO t VALUES (now(), 'a', 1)");
    suspendBackupOf(DATABASE, folder);
    awaitUpkeep();
    run("UPDATE t SET n = 2");
    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t").rows().rows()).hasToString("[[2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE n % 2 = 0 RETURNING n",
        RESTORE + "; UPDATE t SET n = 0 WHERE n % 2 = 0 RETURNING n",
        "CREATE TABLE c (r BIGINT PRIMARY KEY); INSERT INTO c VALUES (0); DELETE FROM t USING c WHERE n % 2 = r"
      })
  void aListedCorrectionCoversTheExpiredRowsThatABackupHolds(
      String statements, @TempDir Path folder) {
    aCorrectionCoversTheExpiredRowsThatABackupHolds(statements, folder);
  }

  @Test
  void aListedCorrectionReturnsNoRowThatOnlyABackupHolds(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100));
    suspendBackupOf(DATABASE, folder);
    run(SHORTEN);
    assertThat(rows("DELETE FROM t WHERE n % 2 = 0 RETURNING n")).hasSize(15);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = 2 RETURNING n",
        "DELETE FROM t USING t u WHERE t.n = u.n",
        "BEGIN; ALTER TABLE t ADD m BIGINT; UPDATE t SET m = n; COMMIT"
      })
  void aBackupFailsIfAListedCorrectionPassesOverRowsThatExpiredMeanwhile(
      String statement, @TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("20 seconds"), "INSERT INTO t VALUES (now(), 'a', 1)");
    suspendBackupOf(DATABASE, folder);
    awaitUpkeep();
    run("INSERT INTO t VALUES (now(), 'b', 1)", statement);
    assertBackupFailsAsUncorrected();
  }

  @Test
  void aBackupFailsIfACorrectionBesideAViewPassesOverItsExpiredRows(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"));
    suspendBackupOf(DATABASE, folder);
    run(SHORTEN, "DELETE FROM t WHERE n % 2 = 0");
    assertBackupFailsAsUncorrected();
  }

  @ParameterizedTest
  @CsvSource({"n = 10, 1 year", "time > now() - INTERVAL '11 days' AND n = 10, 30 days"})
  void aCorrectionThatPassesOverNoRowOfABackupLeavesItWhole(
      String condition, String ttl, @TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("2 years"), days(1, 100), viewWithTtl("none"));
    suspendBackupOf(DATABASE, folder);
    run("ALTER TABLE t SET (ttl = '" + ttl + "')", "DELETE FROM t WHERE " + condition);
    run("UPDATE t SET n = 0 WHERE " + condition.replace("= 10", "= 9") + " RETURNING n");
    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t WHERE n > 0").rows().rows()).hasSize(98);
  }

  private void assertBackupFailsAsUncorrected() {
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(stage.running("backup").id(), false)));
    stage.until("the backup ends", () -> !stage.results("backup").isEmpty());
    assertThat(stage.results("backup")).singleElement().asString().contains("\"t\"", "had expired");
  }

  @Test
  void aWriteToExpiredTimesWaitsForTheBackupThatHoldsTheirRows(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100));
    suspendBackupOf(DATABASE, folder);
    run(SHORTEN, RESTORE);
    String line = "t,k=b n=0i " + (stage.world.wallNanos() - Duration.ofDays(50).toNanos());
    assertThat(stage.await(client.write(DATABASE, line)).status()).isEqualTo(503);

    finishBackupAndRestore(folder);
    assertThat(client.decide("copy", "SELECT n FROM t").rows().rows()).hasSize(100);
    awaitUpkeep();
    assertThat(stage.await(client.write(DATABASE, line)).error()).isEmpty();
    assertThat(count("t")).isEqualTo(31);
  }

  @Test
  void aBackupKeepsNoRowsOfOtherDatabases(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(50, 100));
    suspendBackupOf(Stage.DATABASE, folder);
    shortenWithWindow();
    assertThat(storedBytes()).isZero();
  }

  @Test
  void aSuspendedBackupGivesWayOnFullDisks(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(50, 100));
    suspendBackupOf(DATABASE, folder);
    shortenWithWindow();
    assertThat(storedBytes()).isPositive();

    fillDisks();
    awaitUpkeep();
    assertThat(stage.results("backup")).singleElement().asString().contains("the disks are full");
    // Regions that have long had nothing to do are looked at seldom.
    stage.world.runFor(Duration.ofMinutes(4));
    assertThat(storedBytes()).isZero();
  }

  private void suspendBackupOf(String database, Path folder) {
    long id = stage.await(stage.start(new Operation.Backup(database, folder.toString()))).id();
    stage.until("it has begun", () -> !stage.isAt("backup", "plan"));
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(id, true)));
  }

  private void finishBackupAndRestore(Path folder) {
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(stage.running("backup").id(), false)));
    stage.until("the backup ends", () -> !stage.results("backup").isEmpty());
    stage.run(new Operation.Restore("copy", folder.toString(), Operation.Restore.Ttl.NONE));
  }

  @Test
  void aBackupThatCannotFlushGivesWayToAShorterTtl(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(50, 100));
    awaitUpkeep();
    run(days(1, 1));
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(80 << 10));
    awaitUpkeep();
    stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString())));
    awaitUpkeep();
    assertThat(stage.results("backup")).isEmpty();
    long before = storedBytes();

    shortenWithWindow();
    assertThat(stage.results("backup")).singleElement().asString().contains("the disks are full");
    assertThat(storedBytes()).isLessThan(before);
  }
}
