package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.procedure.Result;
import io.tallow.simulation.CheckpointsUnderFaultsTest.Fault;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup holds one moment, whatever happens while it is copied (S26). */
final class CheckpointsTest extends SqlStage {
  private static final String SUMS = "SELECT count(*), sum(n)::bigint FROM ";

  @TempDir Path folder;

  private long backup;
  private CompletableFuture<Void> release;

  /** Some of the rows are in objects, and some only in the log. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        SHORTEN,
        SHORTEN + "; " + RESTORE + "; INSERT INTO t VALUES (now(), 'b', 1)",
        SHORTEN + "; DELETE FROM t WHERE n % 2 = 0",
        SHORTEN + "; UPDATE t SET n = 0 WHERE n NOT IN (SELECT 1) RETURNING n",
        "ALTER MATERIALIZED VIEW v SET (ttl = '1 day')",
        "BEGIN; ALTER TABLE t ADD m BIGINT; UPDATE t SET m = n, n = 0; COMMIT",
        "TRUNCATE t PURGE",
        "DROP TABLE t CASCADE PURGE",
        "DROP DATABASE south"
      })
  void laterStatementsNeitherWaitNorShow(String statements) {
    run(NO_WINDOW, tableWithTtl("1 year"), viewWithTtl("none"), days(1, 60));
    awaitUpkeep();
    run(days(61, 100));
    beginAndHold(RegionRequest.Rebuild.class);

    for (String statement :
        statements.startsWith("BEGIN") ? List.of(statements) : List.of(statements.split("; "))) {
      long began = stage.world.nanoTime();
      run(statement);
      assertThat(stage.world.nanoTime() - began)
          .as(statement)
          .isLessThan(TimeUnit.SECONDS.toNanos(5));
    }
    stage.world.runFor(Duration.ofMinutes(3));

    finishAndRestore(null);
    assertThat(inCopy(SUMS + "t")).isEqualTo("[[100, 5050]]");
    assertThat(inCopy(SUMS + "v")).isEqualTo("[[100, 5050]]");
  }

  @ParameterizedTest
  @ValueSource(classes = {RegionRequest.FindLogEnd.class, RegionRequest.Rebuild.class})
  void rowsThatMoveToAnotherTableMeanwhileAreWhereTheyWere(Class<? extends Request<?>> request) {
    run(tableWithTtl("none").replace("TABLE t", "TABLE older"), tableWithTtl("none"), days(1, 100));
    beginAndHold(request);
    run("INSERT INTO older SELECT * FROM t", "TRUNCATE t");

    finishAndRestore(null);
    assertThat(inCopy(SUMS + "t")).isEqualTo("[[100, 5050]]");
    assertThat(inCopy("SELECT count(*) FROM older")).isEqualTo("[[0]]");
  }

  @Test
  void itNamesItsMomentAndHoldsExactlyTheRowsThatWereLiveThen() {
    run(tableWithTtl("20 seconds"), "INSERT INTO t VALUES (now(), 'a', 1)");
    stage.world.runFor(Duration.ofSeconds(25));
    run("INSERT INTO t VALUES (now(), 'a', 2)");
    long moment = TimeUnit.NANOSECONDS.toMillis(stage.world.wallNanos());
    beginAndHold(RegionRequest.Rebuild.class);
    awaitUpkeep();
    assertThat(count("t")).isZero();

    finishAndRestore(Ttl.NONE);
    assertThat(inCopy("SELECT n FROM t")).isEqualTo("[[2]]");
    assertThat(
            stage
                .await(stage.ask(new AdminRequest.ListBackups(folder.toString())))
                .backups()
                .getFirst()
                .startedAtMillis())
        .isBetween(moment, moment + 200);
  }

  @Test
  void rowsThatAShorterTtlHadHiddenStayOut() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN);
    beginAndHold(RegionRequest.Rebuild.class);
    run(RESTORE);

    finishAndRestore(Ttl.NONE);
    assertThat(inCopy("SELECT count(*) FROM t")).isEqualTo("[[30]]");
  }

  @ParameterizedTest
  @CsvSource({", 10", "LOGS_ARE_NOT_CUT, 11"})
  void aWriteThatFollowsALaterChangeIsLeftOutThoughTheLogHasIt(Fault fault, int rows) {
    plant(fault);
    run(tableWithTtl("none"), days(1, 10));
    beginAndHold(RegionRequest.FindLogEnd.class);
    run("ALTER TABLE t ADD m BIGINT", "INSERT INTO t VALUES (now(), 'b', 1, 1)");

    finishAndRestore(null);
    assertThat(inCopy("SELECT count(*) FROM t")).isEqualTo("[[" + rows + "]]");
  }

  @ParameterizedTest
  @CsvSource({
    "false, , 30",
    "true, , 30",
    "false, SUCCESSORS_LOGS_ARE_LEFT_OUT, 10",
    "true, SUCCESSORS_LOGS_ARE_LEFT_OUT, 10"
  })
  void itHoldsWhatASuccessorTookBeforeTheLeaderKnew(boolean splits, Fault fault, int rows) {
    plant(fault);
    run(tableWithTtl("none").replace("WITH (", "WITH (regions = 1, "));
    run("INSERT INTO t SELECT now(), 'a' || g, g FROM generate_series(1, 10) g");
    Region region =
        stage.state().regionsOf(stage.state().catalog().database(DATABASE).id()).getFirst();
    stage.cluster.distortConfirmations(status ->
        status.state() == RegionState.RELEASED
            ? new RegionStatus(
                status.regionId(), status.epoch(), status.index(), RegionState.RELEASING, 0)
            : status);
    stage.start(
        splits
            ? new Operation.SplitRegion(region.id())
            : new Operation.MoveRegion(region.id(), null));
    stage.until("the promise", () -> stage.now(region).tenure().isPromised());
    stage.world.runFor(Duration.ofSeconds(2));
    run("INSERT INTO t SELECT now(), 'b' || g, g FROM generate_series(1, 20) g");

    beginAndHold(RegionRequest.Rebuild.class);
    assertThat(stage.now(region).tenure().isPromised()).isTrue();
    stage.cluster.distortConfirmations(status -> status);
    finishAndRestore(null);
    assertThat(inCopy("SELECT count(*) FROM t")).isEqualTo("[[" + rows + "]]");
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE t SET n = 0 WHERE n > 1, publish, , 1",
    "UPDATE t SET n = 0 WHERE n > 1, publish, STAGES_ARE_ALWAYS_DISCARDED, 55",
    "'ALTER TABLE t ADD m BIGINT; INSERT INTO t VALUES (now(), ''b'', 5, 5)', store_rows, , 60",
    "'ALTER TABLE t ADD m BIGINT; INSERT INTO t VALUES (now(), ''b'', 5, 5)', store_rows, BLOCKS_ROWS_ARE_NOT_STORED_AGAIN, 55"
  })
  void itHoldsAllOfAStatementThatHasCommittedAndReachedNoRegion(
      String statement, String step, Fault fault, int sum) {
    plant(fault);
    run(tableWithTtl("none"), days(1, 10));
    release =
        stage.cluster.holdStorageRequests(request ->
            request instanceof RegionRequest.SettleCorrection
                || request instanceof StorageRequest.Write);
    var _ = client.sql(DATABASE, statement);
    stage.until(
        "its commit",
        () ->
            stage.ledger().unfinished().stream().anyMatch(each -> each.step().name().equals(step)));

    backup = stage.run(new Operation.Backup(DATABASE, folder.toString())).id();
    finishAndRestore(null);
    assertThat(inCopy("SELECT sum(n)::bigint FROM t")).isEqualTo("[[" + sum + "]]");
  }

  @Test
  void disksWithoutRoomDeleteAllTheSameAndTheBackupTakesALaterMoment() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100));
    awaitUpkeep();
    beginAndHold(RegionRequest.Rebuild.class);
    run(SHORTEN);
    awaitUpkeep();
    long pinned = objectsOnDisks();

    fillDisks();
    assertThat(objectsOnDisks()).isLessThan(pinned);

    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(1L << 40));
    finishAndRestore(Ttl.NONE);
    assertThat(inCopy("SELECT count(*) FROM t")).isEqualTo("[[30]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasPinnedGoesOnceTheBackupOrItsLeaderHasEnded(boolean isCancelled) {
    run(tableWithTtl("none"), days(1, 100));
    awaitUpkeep();
    long before = objectsOnDisks();
    beginAndHold(RegionRequest.Rebuild.class);
    run("DROP TABLE t PURGE");
    awaitUpkeep();
    assertThat(objectsOnDisks()).isGreaterThanOrEqualTo(before);

    if (isCancelled) {
      stage.await(stage.ask(new AdminRequest.CancelProcedure(backup)));
    } else {
      stage.await(stage.ask(new AdminRequest.SuspendProcedure(backup, true)));
      stage.killForAWhile(stage.leader(), Duration.ofSeconds(5));
    }
    awaitUpkeep();
    assertThat(objectsOnDisks()).isLessThan(before);
  }

  @Test
  void manyTablesAreCopiedSideBySide() {
    List<String> lines = new ArrayList<>();
    for (int table = 0; table < 300; table++) {
      run(
          "CREATE TABLE t%d (time TIMESTAMP, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (regions = 1, ttl = '1 day')"
              .formatted(table));
      lines.add("t%d,k=a n=%1$di".formatted(table));
    }
    assertThat(stage.await(client.write(DATABASE, String.join("\n", lines))).error()).isEmpty();
    stage.cluster.machines().stream()
        .filter(machine -> !stage.cluster.machines(Role.DISK).contains(machine))
        .forEach(machine -> machine.slowDisk(Duration.ofMillis(60)));
    long began = stage.world.nanoTime();

    beginAndHold(RegionRequest.Rebuild.class);
    finishAndRestore(null);

    // One file at a time would take 30 ms for each of over 2,000.
    assertThat(stage.world.nanoTime() - began).isLessThan(TimeUnit.SECONDS.toNanos(30));
    for (int table : List.of(0, 255, 256, 299)) {
      assertThat(inCopy("SELECT n FROM t" + table)).isEqualTo("[[" + table + "]]");
    }
  }

  @Test
  void aStampFromAnotherHistoryFailsTheBackup() {
    run(tableWithTtl("none"));
    stage.cluster.machines(Role.STORAGE).getFirst().stamp().hear(stage.state().index() + 1000);

    assertThat(stage.run(new Operation.Backup(Stage.DATABASE, folder.toString())).failure())
        .asString()
        .contains("a copy of this cluster");
  }

  /** The records keep that stamp until their regions have flushed. */
  @Test
  void afterARestartItHoldsTheRowsThatWereLoggedUnderSuchAStamp() {
    writeUnderAStampFromAnotherHistory();

    stage.cluster.machines().forEach(Machine::kill);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    assertThat(count("t")).isEqualTo(10);
    beginAndHold(RegionRequest.Rebuild.class);

    finishAndRestore(null);
    assertThat(inCopy(SUMS + "t")).isEqualTo("[[10, 55]]");
  }

  /** It takes its checkpoint while the regions still have their former owners. */
  @Test
  void oneThatRunsThroughTheRestartFindsTheStampInTheLog() {
    writeUnderAStampFromAnotherHistory();
    List<Machine> all = stage.cluster.machines();
    stage.atCommit(() -> stage.isAt("backup", "copy"), () -> all.forEach(Machine::kill));
    stage.start(new Operation.Backup(DATABASE, folder.toString()));
    stage.until("its start", () -> all.stream().noneMatch(Machine::isRunning));
    backup = stage.running("backup").id();

    var leases =
        stage.cluster.holdStorageCalls(
            (_, request) -> request instanceof CoordinatorRequest.AcquireLease);
    all.forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(5));
    leases.complete(null);

    stage.until("the backup", () -> stage.ledger().result(backup) != null);
    assertThat(stage.ledger().result(backup).failure())
        .asString()
        .contains("a copy of this cluster");
  }

  private void writeUnderAStampFromAnotherHistory() {
    run(tableWithTtl("none"));
    long ahead = stage.state().index() + 1000;
    stage.stamps.committedElsewhere(ahead);
    stage.cluster.machines(Role.STORAGE).forEach(node -> node.stamp().hear(ahead));
    run(days(1, 10));
  }

  private void plant(Fault fault) {
    if (fault != null) {
      stage.cluster.rewriteStorageRequests(fault::plantIn);
    }
  }

  private void beginAndHold(Class<? extends Request<?>> request) {
    boolean[] isHeld = {false};
    release =
        stage.cluster.holdStorageRequests(each -> {
          isHeld[0] |= request.isInstance(each);
          return request.isInstance(each);
        });
    backup = stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
    stage.until("the checkpoint", () -> isHeld[0]);
  }

  private void finishAndRestore(Ttl ttl) {
    release.complete(null);
    stage.until("the backup", () -> stage.ledger().result(backup) != null);
    Result result = stage.ledger().result(backup);
    assertThat(result.failure()).isNull();
    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), ttl)).failure()).isNull();
  }

  private String inCopy(String query) {
    TextClient.Answer answer = client.decide("copy", query);
    assertThat(answer.error()).isEmpty();
    return answer.rows().rows().toString();
  }

  private long objectsOnDisks() {
    return stage.cluster.machines(Role.DISK).stream()
        .flatMap(disk -> disk.volume().paths().stream())
        .filter(path -> path.startsWith("objects"))
        .count();
  }
}
