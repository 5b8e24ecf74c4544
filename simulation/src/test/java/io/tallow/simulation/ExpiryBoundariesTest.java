package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements agree on which rows and buckets have expired, also if one clock is wrong. */
final class ExpiryBoundariesTest extends SqlStage {
  @Test
  void aViewCountsHistoryThatComesAfterItsTtlWasRaised() {
    run(tableWithTtl("none"), viewWithTtl("30 days"));
    run("ALTER MATERIALIZED VIEW v SET (ttl = '1 year')", days(1, 100));
    assertThat(count("v")).isEqualTo(100);
  }

  @Test
  void aLongerWindowBringsNoExpiredBucketBack() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("1 year"), SHORTEN);
    run("ALTER DATABASE south SET (undrop_window = '10 seconds')");
    run("ALTER MATERIALIZED VIEW v SET (ttl = '50 days')");
    stage.world.runFor(Duration.ofSeconds(11));
    run("ALTER DATABASE south SET (undrop_window = '1 day')");
    run("ALTER MATERIALIZED VIEW v SET (ttl = '1 year')");
    assertThat(count("v")).isEqualTo(50);
  }

  @Test
  void aViewWithARaisedTtlComputesItsDroppedBucketsAgain() {
    run(NO_WINDOW, tableWithTtl("none"), viewWithTtl("30 days"), days(1, 60));
    awaitUpkeep();
    run("ALTER MATERIALIZED VIEW v SET (ttl = '1 year')", days(61, 100));
    assertThat(count("v")).isEqualTo(100);

    run("ALTER TABLE t SET (ttl = '10 days')");
    awaitUpkeep();
    assertThat(count("v")).isEqualTo(100);
  }

  @Test
  void periodsDoNotWaitForADeadStorageNode() {
    run(NO_WINDOW, tableWithTtl("none"), viewWithTtl("30 days"), days(1, 60));
    stage.killForAWhile(stage.cluster.machines(Role.STORAGE).getFirst(), Duration.ofSeconds(90));
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
    awaitUpkeep();
    run("ALTER MATERIALIZED VIEW v SET (ttl = '1 year')");
    assertThat(count("v")).isEqualTo(60);

    awaitUpkeep();
    assertThat(count("v")).isEqualTo(60);
  }

  @Test
  void aRestoreWithoutTtlsComputesExpiredPeriodsAgain(@TempDir Path folder) {
    run(NO_WINDOW, tableWithTtl("none"), viewWithTtl("30 days"), days(1, 60));
    awaitUpkeep();
    stage.run(new Operation.Backup(DATABASE, folder.toString()));
    stage.run(new Operation.Restore("copy", folder.toString(), Operation.Restore.Ttl.NONE));
    assertThat(client.decide("copy", "SELECT n FROM v").rows().rows()).hasSize(60);
  }

  @Test
  void restartedCoordinatorsShowNoExpiredRowWhileHalfTheClocksAreSlow() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN);
    List<Machine> owners = stage.cluster.machines(Role.STORAGE);
    owners
        .subList(2, 4)
        .forEach(owner ->
            stage
                .cluster
                .sameHost(owner)
                .forEach(each -> each.shiftWallClock(Duration.ofDays(-10))));
    stage
        .cluster
        .machines(Role.COORDINATOR)
        .forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(15));
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void aPeriodThatAViewHasLostTakesNoRow() {
    run(
        NO_WINDOW,
        tableWithTtl("100 days"),
        "CREATE MATERIALIZED VIEW v WITH (ttl = '1 day') AS SELECT date_bin('20 days', time, TIMESTAMPTZ '%s') AS period, count(*) FROM t GROUP BY 1"
            .formatted(
                Instant.EPOCH.plusNanos(stage.world.wallNanos()).minus(Duration.ofDays(110))),
        "ALTER MATERIALIZED VIEW v SET (ttl = 'none')",
        days(85, 85));
    assertThat(errorOf(days(95, 95))).contains("could not count the row");
    assertThat(count("v")).isEqualTo(1);
  }

  @Test
  void aViewCountsUpsertedRowsThatExpireOnTheirWay() {
    run(tableWithTtl("30 days"), viewWithTtl("none"));
    long acknowledged = 0;
    for (int margin = 1; margin < 200; margin *= 2) {
      String upsert =
          "INSERT INTO t VALUES (now() - INTERVAL '30 days' + INTERVAL '%d ms', 'k%d', 1) ON CONFLICT DO NOTHING"
              .formatted(margin, margin);
      acknowledged += errorOf(upsert).isEmpty() ? 1 : 0;
    }
    assertThat(count("v")).isPositive().isEqualTo(acknowledged);
  }

  @Test
  void aJoinedUpdateEndsWhileItsRowsExpire() {
    run(
        tableWithTtl("none"),
        "INSERT INTO t SELECT now() - INTERVAL '30 days' + g * INTERVAL '1 ms', 'a', 1 FROM generate_series(1, 3000) g",
        NO_WINDOW,
        SHORTEN,
        "UPDATE t SET n = n * factor FROM (VALUES ('a', 2)) c (k, factor) WHERE c.k = t.k");
    assertThat(count("t WHERE n = 2")).isGreaterThan(1000);
    assertThat(count("t WHERE n <> 2")).isZero();
  }

  @Test
  void aListedDeleteOnASlowGatewayRemovesExpiredBuckets() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 35), viewWithTtl("none"), SHORTEN);
    Instant from = Instant.EPOCH.plusNanos(stage.world.wallNanos()).minus(Duration.ofDays(37));
    setBack(Role.GATEWAY, Duration.ofDays(10));
    run("DELETE FROM t WHERE k = 'a' AND time >= '" + from + "' RETURNING n");
    assertThat(count("v")).isZero();
  }

  @Test
  void aSubqueryOfLiveRowsRemovesOnlyTheExpiredBucketsThatItNames() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"));
    run("INSERT INTO t SELECT time, 'retired', n FROM t WHERE n > 50", SHORTEN);
    run(
        "DELETE FROM t WHERE time NOT IN (SELECT min(time) FROM t GROUP BY date_trunc('hour', time))",
        "DELETE FROM t WHERE (k, time) NOT IN (SELECT k, time FROM t)",
        "DELETE FROM t WHERE time < (SELECT min(time) FROM t)",
        "DELETE FROM t WHERE time < ALL (SELECT time FROM t)",
        "DELETE FROM t WHERE k <> ALL (ARRAY(SELECT k FROM t))",
        "WITH live AS (SELECT k FROM t) DELETE FROM t WHERE k NOT IN (SELECT k FROM live) RETURNING n",
        "DELETE FROM t WHERE time NOT IN (SELECT time FROM t WHERE n > 1)");
    assertThat(count("v")).isEqualTo(149);

    run("DELETE FROM t WHERE k IN (SELECT k FROM t WHERE n = 2)");
    assertThat(count("v")).isEqualTo(50);
  }

  @Test
  void oneSlowHostShowsNoExpiredRow() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN);
    for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
      stage.cluster.sameHost(owner).forEach(each -> each.shiftWallClock(Duration.ofDays(-10)));
      stage.world.runFor(Duration.ofSeconds(5));
      assertThat(count("t")).isEqualTo(30);
      stage.cluster.sameHost(owner).forEach(each -> each.shiftWallClock(Duration.ZERO));
      stage.world.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void aDeleteOnASlowOwnerRemovesAllSealedBuckets() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    awaitUpkeep();
    setBack(Role.STORAGE, Duration.ofDays(10));
    run("DELETE FROM t WHERE k = 'a'");
    assertThat(count("v")).isZero();
  }

  @Test
  void aSlowOwnerShowsNoDeletedRow() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN, NO_WINDOW, "DELETE FROM t WHERE k = 'a'");
    setBack(Role.STORAGE, Duration.ofDays(10));
    assertThat(count("t")).isZero();
  }

  @Test
  void aSlowGatewayRefusesARowOfASealedTimeForGood() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    awaitUpkeep();
    setBack(Role.GATEWAY, Duration.ofDays(10));
    // By that gateway's own clock the row is within the TTL. Its now() goes by the cluster's time.
    Instant time =
        Instant.EPOCH.plusNanos(stage.world.wallNanos()).minus(Duration.ofHours(35 * 24 - 1));
    assertThat(errorOf("INSERT INTO t VALUES ('" + time + "', 'a', 25)"))
        .contains("stored nothing");
  }

  @Test
  void aShorterTtlIsDatedByTheLaterClocks() {
    run(tableWithTtl("1 year"), days(1, 100));
    List<Machine> half =
        stage.cluster.machines(Role.STORAGE).stream()
            .limit(2)
            .flatMap(each -> stage.cluster.sameHost(each).stream())
            .toList();
    stage.cluster.machines().stream()
        .filter(each -> !half.contains(each))
        .forEach(each -> each.shiftWallClock(Duration.ofHours(2)));
    run("ALTER DATABASE south SET (undrop_window = '20 seconds')");
    stage.world.runFor(Duration.ofSeconds(1));
    run(SHORTEN);
    half.forEach(each -> each.shiftWallClock(Duration.ofHours(2)));
    stage.world.runFor(Duration.ofSeconds(1));
    run(RESTORE);
    assertThat(count("t")).isEqualTo(100);
  }

  @Test
  void anUndropRegainsThePeriodsOfAViewWhoseTtlWasRaised() {
    run(tableWithTtl("1 year"), days(1, 100), viewWithTtl("10 days"), "TRUNCATE t");
    run("ALTER MATERIALIZED VIEW v SET (ttl = '10 years')", "UNDROP TABLE t", days(101, 101));
    assertThat(count("v")).isEqualTo(101);
  }

  @Test
  void aShorterTtlCanBeTakenBackAfterAReloadIsUndone() {
    run(tableWithTtl("none"), days(1, 100), "ALTER TABLE t SET (ttl = '3 days')");
    run("BEGIN; TRUNCATE t; " + days(1, 1) + "; COMMIT", SHORTEN, "DELETE FROM t WHERE k = 'a'");
    awaitUpkeep();
    run("UNDROP TABLE t", RESTORE);
    assertThat(count("t")).isEqualTo(100);
  }

  @Test
  void aNewOwnerDeletesExpiredRowsWithoutWaitingForAWindow() {
    run(tableWithTtl("30 seconds"), "INSERT INTO t VALUES (now(), 'a', 1)");
    stage.world.runFor(Duration.ofSeconds(10));
    stage.cluster.machines().forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    assertThat(count("t")).isEqualTo(1);
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(storedBytes()).isZero();
  }

  @Test
  void disksThatRefuseWritesStillRewriteAFileWithSomeLiveRows() {
    run(
        NO_WINDOW,
        tableWithTtl("1 year"),
        "INSERT INTO t SELECT now() - g * INTERVAL '1 hour', 'a', g * g % 1009 FROM generate_series(50, 2400) g");
    awaitUpkeep();
    long before = storedBytes();
    fillDisks();
    run(SHORTEN);
    awaitUpkeep();
    assertThat(storedBytes()).isPositive().isLessThan(before);
  }

  @Test
  void aBlockThatRaisesATtlLosesNoRowThatExpiresOnItsWay() {
    run(tableWithTtl("30 days"));
    stage.hold("commit", true);
    var block =
        client.sql(
            DATABASE,
            "BEGIN; %s; INSERT INTO t VALUES (now() - INTERVAL '30 days' + INTERVAL '1 second', 'a', 1); COMMIT"
                .formatted(RESTORE));
    stage.world.runFor(Duration.ofSeconds(2));
    stage.hold("commit", false);

    assertThat(stage.await(block).error()).contains("TTL");
    assertThat(errorOf(days(40, 40))).contains("past the table's TTL");
  }

  @Test
  void renamingASeriesAsTheManualSaysKeepsItsExpiredBuckets() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    String old =
        "FROM t WHERE k = 'a' AND time >= '%s'"
            .formatted(Instant.EPOCH.plusNanos(stage.world.wallNanos()).minus(Duration.ofDays(29)));
    run("INSERT INTO t SELECT time, 'b', n " + old, "DELETE " + old);
    assertThat(count("v WHERE k = 'a'")).isEqualTo(71);
    assertThat(count("v WHERE k = 'b'")).isEqualTo(29);
  }

  @Test
  void aSealedTimeThatNoClockCallsExpiredCostsOnlyItsOwnLine() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    awaitUpkeep();
    stage.cluster.machines().forEach(each -> each.shiftWallClock(Duration.ofDays(-10)));
    stage.world.runFor(Duration.ofSeconds(5));
    long now = stage.world.wallNanos();
    String lines =
        "t,k=a n=-1i %d\nt,k=a n=-1i %d".formatted(now - Duration.ofHours(850).toNanos(), now);

    assertThat(stage.await(client.write(DATABASE, lines)).error())
        .contains("could not count the row");
    assertThat(count("v WHERE n = -1")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShorterTtlFreesSpaceOnDisksThatTakeNoOtherObject(boolean hasView) {
    run(NO_WINDOW, tableWithTtl("1 year"), days(50, 100));
    if (hasView) {
      run(viewWithTtl("none"));
    }
    awaitUpkeep();
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    disks.forEach(disk -> disk.volume().setFreeBytes(80 << 10));
    awaitUpkeep();
    LongSupplier objects =
        () ->
            disks.stream()
                .flatMap(disk -> disk.volume().paths().stream())
                .filter(path -> path.startsWith("objects"))
                .count();
    long before = objects.getAsLong();

    run(SHORTEN);
    stage.until("the expired rows are deleted", () -> objects.getAsLong() < before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMigrationFillsANewColumnWhileItsRowsExpire(boolean hasView) {
    run(tableWithTtl("30 days"));
    if (hasView) {
      run(viewWithTtl("none"));
    }
    run(
        "INSERT INTO t SELECT now() - INTERVAL '30 days' + g * INTERVAL '0.2 ms', 'a', 1 FROM generate_series(4500, 8500) g");
    stage.world.runFor(Duration.ofSeconds(1));
    run("BEGIN; ALTER TABLE t ADD m BIGINT; UPDATE t SET m = n; COMMIT");
    assertThat(count("t WHERE m = 1")).isPositive();
    assertThat(count("t WHERE m IS NULL")).isZero();
  }

  @Test
  void aFastLeaderKeepsTheRecordOfChanges() {
    run(tableWithTtl("none"));
    long before = count("system.changes");
    stage.leader().shiftWallClock(Duration.ofDays(40));
    run("ALTER TABLE t ADD COLUMN m BIGINT");
    stage.leader().shiftWallClock(Duration.ZERO);
    assertThat(count("system.changes")).isEqualTo(before + 1);
  }

  private void setBack(Role role, Duration lag) {
    stage.cluster.machines(role).forEach(machine -> machine.shiftWallClock(lag.negated()));
  }
}
