package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.procedure.Result;
import io.tallow.simulation.CheckpointsUnderFaultsTest.Fault;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.ClockReading;
import io.tallow.wire.StorageRequest.ShareTime;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
  void aCutByStampsAloneIsCaught() {
    stage.cluster.rewriteStorageRequests(Fault.LOGS_ARE_CUT_BY_STAMPS_ALONE::plantIn);
    writeInTurn(Duration.ofMillis(20), 0);
    assertThat(leadsAtMoments(20)).contains(-1L);
  }

  /** The leader hears a's owner late, so that owner's upper bound is far ahead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerWaitsOutItsDoubt(boolean plantsFault) {
    Duration delay = Duration.ofMillis(40);
    writeInTurn(Duration.ZERO, 0);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage
          .world
          .links()
          .impair(stage.world.machine("storage-1").address(), coordinator.address(), delay, 0);
    }
    if (plantsFault) {
      stage.cluster.rewriteStorageRequests(request ->
          request instanceof ShareTime(long lease, LeaderTime sentAt, long until, var echo)
                  && stage.state().leases().get(lease).node().name().equals("storage-1")
              ? new ShareTime(
                  lease,
                  new LeaderTime(sentAt.clock(), sentAt.nanos() + delay.toNanos() * 9 / 10),
                  until,
                  echo)
              : request);
    }
    assertThat(leadsAtMoments().stream().anyMatch(lead -> lead < 0)).isEqualTo(plantsFault);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 150})
  void eachRoundOfTheArchiveHoldsOneMoment(int delayMillis) {
    writeInTurn(Duration.ofMillis(delayMillis), 0);
    var archive = StageArchive.start(stage, folder);
    for (int i = 0; i < 6; i++) {
      archive.awaitRound();
      restore("copy" + i, folder, null);
      assertThat(leadIn("copy" + i)).isIn(0L, 1L);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "150, 0", "1, 0.1"})
  void aMomentBetweenRoundsNeverHoldsOnlyTheSecond(int delayMillis, double loss) {
    writeInTurn(Duration.ofMillis(delayMillis), loss);
    assertThat(leadsAtMoments()).isSubsetOf(0L, 1L);
  }

  @Test
  void theMomentBeforeAStatementHasEveryEarlierWriteInOrder() {
    writeInTurn(Duration.ofMillis(20), 0);
    StageArchive.start(stage, folder);
    for (int i = 0; i < 6; i++) {
      long acknowledged = count("a");
      restore("copy" + i, folder, new Wish(null, null, deleteFromOtherTable()));
      assertThat(leadIn("copy" + i)).isIn(0L, 1L);
      assertThat(count("copy" + i + ".a")).isGreaterThanOrEqualTo(acknowledged);
      assertThat(count("copy" + i + ".other")).isOne();
    }
  }

  @Test
  void noWriteWaitsForAnotherOwner() {
    ownerOfNew("a", "storage-1");
    Machine slow = ownerOfNew("b", "storage-2");
    delayNews(List.of(slow), slow, slow, Duration.ofMillis(150), 0);
    StageArchive.start(stage, folder);
    var client =
        new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getFirst());
    for (long end = stage.world.nanoTime() + Duration.ofSeconds(12).toNanos();
        stage.world.nanoTime() < end; ) {
      long began = stage.world.nanoTime();
      assertThat(stage.await(client.write(DATABASE, "a n=1i")).error()).isEmpty();
      assertThat(Duration.ofNanos(stage.world.nanoTime() - began))
          .isLessThan(Duration.ofMillis(30));
    }
  }

  @Test
  void whileAnOwnerLacksTheLeadersTimeOnlyAStatementsMomentIsRefused() {
    writeInTurn(Duration.ofMillis(20), 0);
    var archive = StageArchive.start(stage, folder);
    keepTheLeadersTimeFromAnOwner();
    Wish earlier = archive.moment();
    long statement = deleteFromOtherTable();
    Wish later = archive.moment();
    stage.cluster.rewriteStorageRequests(request -> request);
    archive.awaitRound();

    restore("later", folder, later);
    assertThat(leadIn("later")).isIn(0L, 1L);
    String refusal = archive.tryRestore("copy", DATABASE, new Wish(null, null, statement), null);
    assertThat(archive.tryRestore("copy", DATABASE, earlier, null)).isEqualTo(refusal);
    Matcher nearest = Pattern.compile("no moment between (\\S+) and (\\S+),").matcher(refusal);
    assertThat(nearest.find()).as(refusal).isTrue();
    for (int i = 1; i <= 2; i++) {
      restore(
          "copy" + i, folder, new Wish(null, Instant.parse(nearest.group(i)).toEpochMilli(), 0));
      assertThat(leadIn("copy" + i)).isIn(0L, 1L);
    }
  }

  @Test
  @ExpectedToFail(
      value = "without that owner's promise, the logs have no cut for that moment",
      withExceptions = AssertionError.class)
  void suchAStatementCanBeUndone() {
    run(tableWithTtl("none"), days(1, 10));
    var archive = StageArchive.start(stage, folder);
    keepTheLeadersTimeFromAnOwner();
    long statement = deleteFromOtherTable();
    stage.cluster.rewriteStorageRequests(request -> request);
    archive.awaitRound();

    assertThat(archive.tryRestore("copy", DATABASE, new Wish(null, null, statement), null))
        .isEmpty();
  }

  private void keepTheLeadersTimeFromAnOwner() {
    long deaf =
        stage.state().leases().all().stream().filter(Lease::isLive).findFirst().orElseThrow().id();
    stage.cluster.rewriteStorageRequests(request ->
        request instanceof ShareTime was && was.lease() == deaf
            ? new ShareTime(0, was.sentAt(), was.until(), was.echo())
            : request);
    stage.world.runFor(Duration.ofSeconds(6));
  }

  /** The statement waits for the next leader, and so comes before the owners' first promises. */
  @Test
  void aStatementAmidAnElectionCanBeUndone() {
    run(tableWithTtl("none"), days(1, 10));
    var archive = StageArchive.start(stage, folder);
    var release = stage.cluster.holdStorageRequests(ShareTime.class::isInstance);
    long drop = stage.ledger().results().stream().mapToLong(Result::id).max().orElseThrow() + 1;
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(5));
    var dropped = client.sql(DATABASE, "DROP TABLE t");
    stage.until(
        "its start",
        () -> stage.ledger().find(drop) != null || stage.ledger().result(drop) != null);
    stage.world.schedule(Duration.ofMillis(200), () -> release.complete(null));
    assertThat(stage.await(dropped).error()).isEmpty();
    archive.awaitRound();

    archive.restore("copy", DATABASE, new Wish(null, null, drop), null);
    assertThat(count("copy.t")).isEqualTo(10);
  }

  @Test
  void aClockThatLeapsIsSharedAnew() {
    writeInTurn(Duration.ofMillis(20), 0);
    StageArchive.start(stage, folder);
    stage.cluster.distortStorageReplies(reply ->
        reply instanceof ClockReading was
            ? new ClockReading(was.nanos() + Duration.ofSeconds(1).toNanos(), was.fits())
            : reply);
    stage.world.runFor(Duration.ofSeconds(1));
    stage.cluster.distortStorageReplies(reply -> reply);
    assertThat(leadsAtMoments()).isSubsetOf(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTimeDaemonTearsAMoment(boolean plantsFault) {
    writeInTurn(Duration.ofMillis(20), 0);
    StageArchive.start(stage, folder);
    var daemons = new TimeDaemons(stage.world, Duration.ofSeconds(1));
    if (plantsFault) {
      daemons.slewsSteadyClocks = true;
      stage.cluster.distortStorageReplies(
          reply -> reply instanceof ClockReading was ? new ClockReading(was.nanos(), true) : reply);
    }
    daemons.runOn(stage.cluster.machines());

    List<Long> leads = leadsBeforeStatements(folder, 20);
    assertThat(leads.stream().allMatch(lead -> lead == 0 || lead == 1)).isEqualTo(!plantsFault);
  }

  /** As on a system that has no steady clock, or under libfaketime. */
  @ParameterizedTest
  @CsvSource({"storage-1, 1.08", "storage-2, 0.92", "storage-1, 1.01", "leader, 0.9"})
  void norDoesAnyLastingRateOfAllClocks(String node, double rate) {
    writeInTurn(Duration.ofMillis(20), 0);
    Machine machine = node.equals("leader") ? stage.leader() : stage.world.machine(node);
    machine.slew(rate);
    machine.setSteadyRate(rate);

    assertThat(leadsInBackups()).isSubsetOf(0L, 1L);
    StageArchive.start(stage, folder.resolve("archive"));
    assertThat(leadsBeforeStatements(folder.resolve("archive"), 8)).isSubsetOf(0L, 1L);
  }

  private List<Long> leadsBeforeStatements(Path archive, int count) {
    List<Long> statements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      stage.world.runFor(Duration.ofMillis(130));
      statements.add(deleteFromOtherTable());
    }
    // After a step of the leader's clock, a restore may not wait for the next round.
    stage.world.runFor(Duration.ofSeconds(20));
    List<Long> leads = new ArrayList<>();
    for (long statement : statements) {
      restore("before" + statement, archive, new Wish(null, null, statement));
      leads.add(leadIn("before" + statement));
    }
    return leads;
  }

  /** Gives the procedure's id. */
  private long deleteFromOtherTable() {
    run(
        "CREATE TABLE IF NOT EXISTS other (k BIGINT PRIMARY KEY)",
        "INSERT INTO other VALUES (1)",
        "DELETE FROM other");
    return (Long)
        rows("SELECT max(procedure_id) FROM system.changes WHERE statement LIKE 'DELETE%'")
            .getFirst()
            .getFirst();
  }

  private List<Long> leadsAtMoments() {
    return leadsAtMoments(6);
  }

  private List<Long> leadsAtMoments(int moments) {
    var archive = StageArchive.start(stage, folder);
    List<Long> leads = new ArrayList<>();
    for (int i = 0; i < moments; i++) {
      restore("copy" + i, folder, archive.moment());
      leads.add(leadIn("copy" + i));
    }
    assertThat(count("copy5.b")).isGreaterThan(count("copy0.b"));
    return leads;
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

  private void restore(String copy, Path from, Wish wish) {
    Result result =
        stage.run(new Operation.Restore(copy, from.toString(), null, 0, DATABASE, wish, false));
    assertThat(result.failure()).isNull();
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
