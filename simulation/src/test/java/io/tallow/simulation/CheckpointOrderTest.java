package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.procedure.Result;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.PauseLog;
import io.tallow.wire.StorageRequest.Resumed;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A client writes one row, waits for the reply, and writes another, just after a checkpoint (S26).
 */
final class CheckpointOrderTest extends SqlStage {
  private static final String ONLY_THE_SECOND = "[[0, 1]]";

  @TempDir Path folder;

  @Test
  void throughOneGatewayItNeverHoldsOnlyTheSecond() {
    assertThat(rowsInBackup(false)).isNotEqualTo(ONLY_THE_SECOND);
  }

  @Test
  void throughTwoGatewaysItNeverHoldsOnlyTheSecond() {
    assertThat(rowsInBackup(true)).isNotEqualTo(ONLY_THE_SECOND);
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "150, 0", "1, 0.1"})
  void backupsAmidWritesInTurnHoldOneMoment(int delayMillis, double loss) {
    writeInTurn(Duration.ofMillis(delayMillis), loss);
    assertThat(leadsInBackups()).isSubsetOf(0L, 1L);
  }

  @Test
  void aPlantedFaultIsCaught() {
    stage.cluster.rewriteStorageRequests(request ->
        request instanceof PauseLog was ? new PauseLog(was.lease(), was.id(), 0) : request);
    stage.cluster.distortStorageReplies(
        reply -> reply instanceof Resumed ? new Resumed(Long.MAX_VALUE) : reply);
    writeInTurn(Duration.ofMillis(20), 0);
    assertThat(leadsInBackups()).contains(-1L);
  }

  @Test
  void aBackupTakesALaterCheckpointIfAnOwnerDidNotWait() {
    stage.cluster.rewriteStorageRequests(request ->
        request instanceof PauseLog was
            ? new PauseLog(was.lease(), was.id(), was.millis() / 20)
            : request);
    writeInTurn(Duration.ofMillis(20), 0);
    assertThat(leadsInBackups()).isSubsetOf(0L, 1L);
  }

  @Test
  void eachRoundOfTheArchiveHoldsOneMoment() {
    writeInTurn(Duration.ofMillis(20), 0);
    var archive = StageArchive.start(stage, folder);
    for (int i = 0; i < 6; i++) {
      archive.awaitRound();
      assertThat(restore("copy" + i, folder, null)).doesNotContain("perhaps");
      assertThat(leadIn("copy" + i)).isIn(0L, 1L);
    }
  }

  @Test
  void noWriteWaitsForASlowOwnerAndTheRestoreSaysWhatItCannotKnow() {
    writeInTurn(Duration.ofMillis(150), 0);
    List<Long> pauses = new ArrayList<>();
    stage
        .world
        .links()
        .watchArrivals(request -> {
          if (request instanceof PauseLog pause) {
            pauses.add(pause.millis());
          }
        });
    StageArchive.start(stage, folder);
    assertThat(pauses).containsOnly(0L);
    assertThat(restore("copy", folder, null)).contains("perhaps some later writes");
  }

  @Test
  @ExpectedToFail("the owners pause only for a round's own checkpoint")
  void aMomentBetweenRoundsNeverHoldsOnlyTheSecond() {
    writeInTurn(Duration.ofMillis(20), 0);
    var archive = StageArchive.start(stage, folder);
    for (int i = 0; i < 6; i++) {
      restore("copy" + i, folder, archive.moment());
      assertThat(leadIn("copy" + i)).isIn(0L, 1L);
    }
  }

  /** Writes to a and b in turn, through two gateways. News reaches b's side late. */
  private void writeInTurn(Duration delay, double loss) {
    ownerOfNew("a", "storage-1");
    Machine unaware = ownerOfNew("b", "storage-2");
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    stage.world.runFor(Duration.ofSeconds(3));
    delayNews(List.of(unaware, gateways.getLast()), unaware, gateways.getLast(), delay, loss);
    write(
        0,
        List.of(
            new TextClient(stage.world, stage.cluster, gateways.getFirst()),
            new TextClient(stage.world, stage.cluster, gateways.getLast())));
  }

  private void write(int number, List<TextClient> clients) {
    var _ =
        clients
            .get(number % 2)
            .write(DATABASE, "ab".charAt(number % 2) + " n=1i " + number)
            .thenAccept(answer ->
                stage.world.schedule(
                    Duration.ofMillis(1),
                    () -> write(answer.succeeded() ? number + 1 : number, clients)));
  }

  private List<Long> leadsInBackups() {
    List<Long> leads = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      Path its = folder.resolve("backup" + i);
      assertThat(stage.run(new Operation.Backup(DATABASE, its.toString())).failure()).isNull();
      restore("copy" + i, its, null);
      leads.add(leadIn("copy" + i));
    }
    assertThat(count("copy7.b")).isGreaterThan(count("copy0.b"));
    return leads;
  }

  /** Gives what the reply says was restored. */
  private String restore(String copy, Path from, Wish wish) {
    Result result =
        stage.run(new Operation.Restore(copy, from.toString(), null, 0, DATABASE, wish, false));
    assertThat(result.failure()).isNull();
    return result.subject();
  }

  /** At any one moment, a has as many rows as b, or one more. */
  private long leadIn(String copy) {
    return count(copy + ".a") - count(copy + ".b");
  }

  private void delayNews(
      List<Machine> to, Machine unaware, Machine second, Duration delay, double loss) {
    for (Machine late : to) {
      stage.cluster.machines().stream()
          .filter(other -> !other.equals(unaware) && !other.equals(second))
          .filter(other -> !stage.cluster.machines(Role.DISK).contains(other))
          .forEach(
              other -> stage.world.links().impair(other.address(), late.address(), delay, loss));
    }
  }

  private String rowsInBackup(boolean changesGateway) {
    Machine aware = ownerOfNew("a", "storage-1");
    Machine unaware = ownerOfNew("b", "storage-2");
    Machine first = stage.cluster.machines(Role.GATEWAY).getFirst();
    Machine second = changesGateway ? stage.cluster.machines(Role.GATEWAY).getLast() : first;
    stage.world.runFor(Duration.ofSeconds(3));

    long backup = stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
    stage.until("the copy", () -> stage.isAt("backup", "copy"));
    delayNews(
        changesGateway ? List.of(unaware, second) : List.of(unaware),
        unaware,
        second,
        Duration.ofMillis(200),
        0);
    long before = stage.state().index();
    stage.until("the checkpoint", () -> aware.stamp().index() > before);
    assertThat(
            stage
                .await(new TextClient(stage.world, stage.cluster, first).write(DATABASE, "a n=1i"))
                .error())
        .isEmpty();
    assertThat(
            stage
                .await(new TextClient(stage.world, stage.cluster, second).write(DATABASE, "b n=1i"))
                .error())
        .isEmpty();
    stage.world.links().repair();
    stage.until("the backup", () -> stage.ledger().result(backup) != null);
    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), null)).failure())
        .isNull();
    return rows("SELECT (SELECT count(*) FROM copy.a), count(*) FROM copy.b").toString();
  }

  private Machine ownerOfNew(String table, String node) {
    run(
        "CREATE TABLE %s (time TIMESTAMPTZ PRIMARY KEY, n BIGINT) WITH (regions = 1)"
            .formatted(table));
    long region =
        (Long)
            rows("SELECT region_id FROM system.regions WHERE table_name = '" + table + "'")
                .getFirst()
                .getFirst();
    stage.run(new Operation.MoveRegion(region, node));
    return stage.world.machine(node);
  }
}
