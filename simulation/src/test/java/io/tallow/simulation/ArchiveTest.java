package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.coordinator.procedures.ChangeArchive;
import io.tallow.coordinator.state.Region;
import io.tallow.procedure.Failure;
import io.tallow.simulation.CheckpointsUnderFaultsTest.Fault;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The continuous archive: its moments, its lag, its pins and its histories (S27, S28). */
final class ArchiveTest extends SqlStage {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @TempDir Path root;
  private StageArchive archive;
  private int copies;

  @Test
  void everyMomentComesBackThoughItsObjectsAndLogsAreLongGone() {
    run(NO_WINDOW, tableWithTtl("none"));
    start(Duration.ofDays(1));
    Map<Wish, Long> sums = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      run(
          days(10 * i + 1, 10 * i + 10),
          i % 4 == 3 ? "TRUNCATE t PURGE" : "UPDATE t SET n = n + 1");
      run(days(500 + i, 500 + i));
      if (i % 5 == 1) {
        stage.run(new Operation.SplitRegion(regions().getFirst().id()));
      }
      sums.put(archive.moment(), sum());
      stage.world.runFor(Duration.ofSeconds(7L * i + 15));
    }
    run("DROP DATABASE south");
    awaitUpkeep();
    sums.forEach((moment, sum) -> assertThat(sumAt(moment)).isEqualTo(sum));
    assertThat(archive.histories()).singleElement().matches(each -> each.stretches().size() == 1);
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE t SET n = 0 WHERE n > 1, publish, , 1",
    "UPDATE t SET n = 0 WHERE n > 1, publish, STAGES_ARE_ALWAYS_DISCARDED, 55",
    "'ALTER TABLE t ADD m BIGINT; INSERT INTO t VALUES (now(), ''b'', 5, 5)', store_rows, , 60",
    "'ALTER TABLE t ADD m BIGINT; INSERT INTO t VALUES (now(), ''b'', 5, 5)', store_rows, BLOCKS_ROWS_ARE_NOT_STORED_AGAIN, 55"
  })
  void itHoldsAllOfAStatementThatHasCommittedAndReachedNoRegion(
      String statement, String step, Fault fault, long sum) {
    begin(Duration.ofDays(1));
    if (fault != null) {
      stage.cluster.rewriteStorageRequests(fault::plantIn);
    }
    var release =
        stage.cluster.holdStorageRequests(request ->
            request instanceof RegionRequest.SettleCorrection
                || request instanceof StorageRequest.Write);
    var _ = client.sql(DATABASE, statement);
    stage.until(
        "its commit",
        () ->
            stage.ledger().unfinished().stream().anyMatch(each -> each.step().name().equals(step)));
    Wish moment = archive.moment();
    release.complete(null);
    assertThat(sumAt(moment)).isEqualTo(sum);
  }

  @ParameterizedTest
  @CsvSource({", 55", "LOGS_ARE_NOT_CUT, 210"})
  void aLaterWriteIsLeftOutThoughItsRoundHasIt(Fault fault, long sum) {
    begin(Duration.ofDays(1));
    if (fault != null) {
      stage.cluster.rewriteStorageRequests(fault::plantIn);
    }
    Wish moment = archive.moment();
    run(days(11, 20));
    assertThat(sumAt(moment)).isEqualTo(sum);
  }

  @Test
  void anyHostMayFailWithoutAGap() {
    begin(Duration.ofDays(1));
    Map<Wish, Long> sums = new LinkedHashMap<>();
    long worst = 0;
    for (String host : stage.cluster.hosts()) {
      stage
          .cluster
          .onHost(host)
          .forEach(machine -> stage.killForAWhile(machine, Duration.ofSeconds(20)));
      run(days(100 + sums.size(), 100 + sums.size()));
      sums.put(archive.moment(), sum());
      for (int second = 0; second < 40; second++) {
        stage.world.runFor(Duration.ofSeconds(1));
        worst = Math.max(worst, archive.report().lagMillis());
      }
    }
    assertThat(worst).isLessThan(25_000);
    assertThat(archive.histories()).singleElement().matches(each -> each.stretches().size() == 1);
    sums.forEach((moment, sum) -> assertThat(sumAt(moment)).isEqualTo(sum));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void whileTheFolderIsAwayTheLagGrowsAndAfterFiveMinutesThePinsEnd(int minutes)
      throws IOException {
    begin(Duration.ofDays(1));
    run(
        "CREATE TABLE u (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)",
        "INSERT INTO u VALUES (now(), 1)");
    awaitUpkeep();
    Set<Long> ofU = regions("u").stream().map(Region::id).collect(Collectors.toSet());
    Path away = Files.move(archive.folder(), root.resolve("away"));
    run("DROP TABLE u PURGE", days(11, 20));
    Wish meanwhile = archive.moment();
    run(days(21, 30));
    stage.world.runFor(Duration.ofMinutes(minutes));
    assertThat(archive.report().lagMillis()).isGreaterThan(minutes * 60_000L);
    assertThat(archive.report().error()).contains(archive.folder().toString());
    assertThat(holdObjectsOf(ofU)).isEqualTo(minutes < 5);

    Files.move(away, archive.folder());
    archive.awaitRound();
    assertThat(archive.report().lagMillis()).isLessThan(5000);
    assertThat(archive.report().error()).isNull();
    assertThat(sumAt(null)).isEqualTo(465);
    if (minutes < 5) {
      assertThat(sumAt(meanwhile)).isEqualTo(210);
    } else {
      assertThat(errorAt(meanwhile)).contains("has a gap from");
      assertThat(archive.histories().getFirst().stretches()).hasSize(2);
    }
    awaitUpkeep();
    assertThat(holdObjectsOf(ofU)).isFalse();
  }

  @Test
  void disksThatRunShortGiveUpTheirPinsAndTheArchiveLeavesAGap() {
    begin(Duration.ofDays(1));
    var release = stage.cluster.holdStorageRequests(ArchiveRequest.class::isInstance);
    run(days(11, 20));
    awaitUpkeep();
    Wish meanwhile = archive.moment();
    Set<Long> former = regions().stream().map(Region::id).collect(Collectors.toSet());
    run("TRUNCATE t PURGE", days(1, 3));
    awaitUpkeep();
    assertThat(holdObjectsOf(former)).isTrue();
    fillDisks();
    assertThat(holdObjectsOf(former)).isFalse();
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(1L << 40));
    release.complete(null);
    archive.awaitRound();
    assertThat(sumAt(null)).isEqualTo(6);
    assertThat(errorAt(meanwhile)).contains("has a gap from");
  }

  @Test
  void aFileThatIsMissingOrDamagedIsNamedAndNeverGivesFewerRows() throws IOException {
    begin(Duration.ofDays(1));
    awaitUpkeep();
    run(days(11, 20));
    Wish moment = archive.moment();
    run(days(21, 30));
    archive.awaitRound();
    archive.awaitRound();
    archive.stop();
    int named = 0;
    for (Path file : archive.files()) {
      byte[] sound = Files.readAllBytes(file);
      for (boolean isMissing : List.of(true, false)) {
        if (isMissing) {
          Files.delete(file);
        } else {
          Files.write(file, new byte[sound.length]);
        }
        // Coordinators and storage nodes keep what they have read for a while.
        stage.world.runFor(Duration.ofSeconds(61));
        String error = errorAt(moment);
        if (error.isEmpty()) {
          assertThat(sumIn("copy" + copies)).as("without %s", file).isEqualTo(210);
          client.decide(DATABASE, "DROP DATABASE copy" + copies);
        } else {
          String name = file.getFileName().toString();
          assertThat(error)
              .containsAnyOf(
                  name,
                  "the marker of round " + name.substring(0, name.indexOf('-')) + " is missing");
          assertThat(stage.state().catalog().findDatabase("copy" + copies)).isNull();
          named++;
        }
        Files.write(file, sound);
      }
    }
    assertThat(named).isGreaterThan(20);
  }

  @Test
  void aRestoreAsksAboutRowsThatHaveExpiredSinceThoughOnlyTheLogHadThem() {
    run(tableWithTtl("30 seconds"));
    start(Duration.ofDays(1));
    run("INSERT INTO t VALUES (now(), 'a', 7)");
    Wish moment = archive.moment();
    awaitUpkeep();
    assertThat(archive.tryRestore("copy", DATABASE, moment, null)).contains("have passed its TTL");
    assertThat(sumAt(moment)).isEqualTo(7);
  }

  @Test
  void momentsThatItLacksAreRefused() {
    begin(Duration.ofDays(1));
    long now = archive.moment().atMillis();
    assertThat(errorAt(new Wish(null, now - 60_000, 0))).contains("begins only at");
    assertThat(errorAt(new Wish(null, now + 600_000, 0))).contains("reaches only to");
    assertThat(errorAt(new Wish(null, null, 1))).contains("begins only after");
    assertThat(errorAt(new Wish(null, null, 99_999))).contains("ends before any commit");
    assertThat(errorAt(new Wish("0123456789ab", null, 0))).contains("no rounds of history");

    archive.stop();
    run("DELETE FROM t WHERE n > 1");
    long delete = stage.state().history().all().getLast().procedureId();
    start(Duration.ofDays(1));
    assertThat(errorAt(new Wish(null, null, delete))).contains("has a gap until");
    assertThat(sumAt(null)).isEqualTo(1);
  }

  @Test
  void itSharesNoFolderWithOtherFiles() throws IOException {
    run(tableWithTtl("none"));
    String backups = root.resolve("backups").toString();
    assertThat(stage.run(new Operation.Backup(DATABASE, backups)).failure()).isNull();
    assertThat(stage.run(new Operation.StartArchive(backups, 60_000)).failure().message())
        .contains("neither empty nor an archive");
    assertThat(
            new StageArchive(stage, Path.of(backups))
                .tryRestore("copy", DATABASE, Wish.LATEST, null))
        .contains("no archive");
    start(MINUTE);
    assertThat(
            stage
                .run(new Operation.Backup(DATABASE, archive.folder().toString()))
                .failure()
                .message())
        .contains("not empty");
    assertThat(
            stage
                .run(new Operation.StartArchive(root.resolve("other").toString(), 60_000))
                .failure()
                .message())
        .contains("already archives to");
    assertThat(root.resolve("other")).doesNotExist();
  }

  @Test
  void pruningKeepsWhatTheKeptMomentsNeedAndTheFolderStopsGrowing() {
    begin(Duration.ofMinutes(2));
    Wish first = archive.moment();
    Deque<Map.Entry<Wish, Long>> sums = new ArrayDeque<>();
    List<Integer> files = new ArrayList<>();
    run(
        "CREATE TABLE idle (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)",
        "INSERT INTO idle VALUES (now(), 1)");
    for (int i = 0; i < 30; i++) {
      run(days(11, 20 + i), "DELETE FROM t WHERE n > " + (15 + i));
      if (i % 10 == 4) {
        stage.run(new Operation.SplitRegion(regions().getLast().id()));
      }
      sums.add(Map.entry(archive.moment(), sum()));
      stage.world.runFor(Duration.ofSeconds(25));
      files.add(archive.files().size());
      if (sums.size() > 3) {
        var oldest = sums.remove();
        assertThat(sumAt(oldest.getKey())).isEqualTo(oldest.getValue());
        assertThat(client.decide("copy" + copies, "SELECT n FROM idle").rows().rows()).hasSize(1);
        run("DROP DATABASE copy" + copies);
      }
    }
    assertThat(errorAt(first)).contains("begins only at");
    assertThat(archive.report().error()).isNull();
    assertThat(archive.report().toMillis() - archive.report().fromMillis())
        .isBetween(105_000L, 220_000L);
    assertThat(Collections.max(files.subList(20, 30)))
        .isLessThan(Collections.max(files.subList(5, 12)) * 3 / 2);
  }

  @Test
  void logRecordsOutliveTheirRoundUntilTheyAreFlushed() {
    var slow = new SqlStage(new Stage(1, Duration.ofHours(1))) {};
    slow.run(tableWithTtl("none"), days(1, 10));
    var its = StageArchive.start(slow.stage, root, MINUTE);
    long first = its.report().fromMillis();
    slow.stage.world.runFor(Duration.ofMinutes(3));
    assertThat(its.report().fromMillis()).isGreaterThan(first);
    its.restore("copy", DATABASE, null, null);
    assertThat(slow.count("copy.t")).isEqualTo(10);
  }

  @Test
  void theFloorWaitsForARunningRestore() {
    begin(MINUTE);
    Wish moment = archive.moment();
    run("TRUNCATE t PURGE");
    archive.awaitRound();
    var release = stage.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    long id =
        stage
            .await(
                stage.start(
                    new Operation.Restore(
                        "copy", archive.folder().toString(), Ttl.NONE, 0, DATABASE, moment, false)))
            .id();
    stage.world.runFor(Duration.ofMinutes(5));
    release.complete(null);
    stage.until("the restore", () -> stage.ledger().result(id) != null);
    assertThat(stage.ledger().result(id).failure()).isNull();
    assertThat(sumIn("copy")).isEqualTo(55);
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(errorAt(moment)).contains("begins only at");
  }

  @Test
  void aClockThatLeapsAheadPrunesNothing() {
    begin(Duration.ofMinutes(10));
    long from = archive.report().fromMillis();
    stage.world.runFor(Duration.ofMinutes(4));
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(Duration.ofDays(365)));
    stage.world.runFor(Duration.ofMinutes(6));
    assertThat(archive.report().fromMillis()).isEqualTo(from);
    assertThat(sumAt(new Wish(null, from, 0))).isEqualTo(55);
  }

  @Test
  void afterABlackoutANewHistoryBorrowsTheObjectsAndPrunesOnlyOnceTheOldIsForgotten() {
    begin(MINUTE);
    awaitUpkeep();
    String old = archive.history();
    Wish before = archive.moment();
    archive.awaitRound();
    List<Machine> others = new ArrayList<>(stage.cluster.machines());
    others.removeAll(stage.cluster.machines(Role.COORDINATOR));
    RebootedCoordinatorsTest.reboot(stage, others);
    stage.world.runFor(Duration.ofMinutes(4));
    assertThat(archive.history()).isNotEqualTo(old);
    assertThat(archive.report().otherClaims()).containsExactly(old);
    assertThat(errorAt(null)).contains(old, archive.history(), "--history");
    assertThat(errorAt(before)).contains(old, archive.history(), "--history");
    assertThat(sumAt(new Wish(old, before.atMillis(), 0))).isEqualTo(55);
    assertThat(forget(archive.history())).contains("is writing");
    assertThat(forget(archive.history() + "@3")).contains("is writing");
    assertThat(forget("0123456789ab")).contains("no history");

    assertThat(forget(old + "@3")).as("as a hand-over names it").isEmpty();
    stage.world.runFor(Duration.ofMinutes(3));
    assertThat(archive.histories())
        .extracting(Reports.History::id)
        .containsExactly(archive.history());
    assertThat(archive.files()).anyMatch(file -> file.toString().contains(old + "/files"));
    assertThat(sumAt(null)).isEqualTo(55);
  }

  @Test
  void anotherClustersClaimStopsPruningAndForgettingItWhileItRunsChangesNothing() {
    begin(MINUTE);
    Wish early = new Wish(archive.history(), archive.moment().atMillis(), 0);
    var second = StageArchive.start(new Stage(2), archive.folder());
    stage.world.runFor(Duration.ofMinutes(4));
    assertThat(archive.report().otherClaims()).containsExactly(second.history());
    assertThat(sumAt(early)).isEqualTo(55);

    assertThat(forget(second.history())).isEmpty();
    second.stage().world.runFor(Duration.ofSeconds(15));
    assertThat(second.report().error()).isNull();
    assertThat(second.report().lagMillis()).isLessThan(15_000);
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(sumAt(early)).isEqualTo(55);

    assertThat(forget(second.history())).isEmpty();
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(errorAt(early)).contains("begins only at");
    assertThat(sumAt(null)).isEqualTo(55);

    String pruned = second.history();
    second.stage().world.runFor(Duration.ofSeconds(30));
    assertThat(second.history()).isNotEqualTo(pruned);
    archive.restore("other", Stage.DATABASE, second.latest(), Ttl.NONE);
  }

  @Test
  void aMomentThatItsOwnHistoryLacksIsNotTakenFromAnotherCluster() {
    begin(Duration.ofDays(1));
    var second = StageArchive.start(new Stage(2), archive.folder());
    archive.stop();
    Wish moment = archive.moment();
    run("DELETE FROM t WHERE n > 1");
    long delete = stage.state().history().all().getLast().procedureId();
    for (int i = 0; i <= delete; i++) {
      second.stage().run(new Operation.StartArchive(archive.folder().toString(), 86_400_000));
    }
    second.stage().world.runFor(Duration.ofMinutes(2));

    for (Wish wish : List.of(moment, new Wish(null, null, delete))) {
      assertThat(errorAt(wish)).contains(archive.history(), second.history(), "--history");
    }

    second.stop();
    assertThat(forget(second.history())).isEmpty();
    assertThat(errorAt(moment)).contains(archive.history() + " reaches only to");
    assertThat(errorAt(new Wish(null, null, delete))).contains(archive.history() + " ends before");
  }

  @Test
  void aClusterThatNeverArchivedThereGuessesNoHistory() {
    begin(Duration.ofDays(1));
    Wish moment = archive.moment();
    run("DELETE FROM t WHERE n > 1");
    long delete = stage.state().history().all().getLast().procedureId();
    archive.awaitRound();
    var site = new StageArchive(new Stage(2), archive.folder());
    assertThat(site.tryRestore("a", DATABASE, new Wish(null, null, delete), Ttl.NONE))
        .contains("--history", archive.history());
    site.restore("a", DATABASE, new Wish(archive.history(), null, delete), Ttl.NONE);
    var restore =
        new Operation.Restore("b", "" + archive.folder(), Ttl.NONE, 0, DATABASE, moment, false);
    String[] subject = site.stage().run(restore).subject().split(", at |, and |\\)", -1);
    assertThat(subject[0]).endsWith("history " + archive.history());
    assertThat(Instant.parse(subject[1]).toEpochMilli() - moment.atMillis()).isBetween(0L, 1100L);

    // Only the first history has that moment, but the second may be the one that is meant.
    Stage third = new Stage(3);
    third.world.runFor(MINUTE);
    String later = StageArchive.start(third, archive.folder()).history();
    assertThat(site.tryRestore("c", DATABASE, moment, Ttl.NONE))
        .contains("--history", archive.history(), later);
  }

  @Test
  void aStampFromAnotherHistoryHoldsUpTheRounds() {
    begin(Duration.ofDays(1));
    long ahead = stage.state().index() + 100_000;
    stage.stamps.committedElsewhere(ahead);
    stage.cluster.machines(Role.STORAGE).forEach(node -> node.stamp().hear(ahead));
    run(days(11, 20));
    stage.world.runFor(Duration.ofSeconds(30));
    assertThat(archive.report().error()).contains("a copy of this cluster");
    stage.cluster.machines().forEach(Machine::kill);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    archive.awaitRound();
    assertThat(sumAt(archive.latest())).isEqualTo(210);
  }

  @Test
  void aHistoryThatIsForgottenBeforeItsFirstRoundDoesNotGoOnBelowItsFloor() throws IOException {
    run(tableWithTtl("none"), days(1, 10));
    var release = stage.cluster.holdStorageRequests(ArchiveRequest.class::isInstance);
    archive = new StageArchive(stage, root.resolve("archive"));
    stage.run(new Operation.StartArchive(archive.folder().toString(), 60_000));
    archive.stop();
    release.complete(null);
    stage.world.runFor(MINUTE);
    String forgotten = archive.history();
    // As another cluster leaves it, which has pruned all of it.
    Path floors =
        Files.createDirectories(
            archive.folder().resolve("data/histories/" + forgotten + "/floors"));
    Files.createFile(floors.resolve("999999999999999999"));
    assertThat(forget(forgotten)).isEmpty();
    start(MINUTE);
    assertThat(archive.history()).isNotEqualTo(forgotten);
    assertThat(sumAt(null)).isEqualTo(55);
  }

  @Test
  void aStartThatARebootInterruptsTakesAnotherHistory() {
    List<Machine> all = stage.cluster.machines();
    stage.atCommit(
        () -> stage.isAt("start_archive", "claim"), () -> all.forEach(Machine::losePower));
    stage.start(new Operation.StartArchive(root.toString(), 60_000));
    stage.until("the blackout", () -> all.stream().noneMatch(Machine::isRunning));
    String chosen = ((ChangeArchive.Claim) stage.running("start_archive").step()).history();
    RebootedCoordinatorsTest.reboot(stage, all);
    assertThat(stage.state().archive().history()).isNotEqualTo(chosen);
  }

  @Test
  void coordinatorsThatRestartInTurnLeaveTheWorkToOneThatHasTheChanges() throws IOException {
    begin(Duration.ofDays(1));
    Path away = Files.move(archive.folder(), root.resolve("away"));
    Wish meanwhile = archive.moment();
    stage.world.runFor(MINUTE);
    for (Machine each : stage.cluster.machines(Role.COORDINATOR)) {
      if (!each.equals(stage.leader())) {
        stage.killForAWhile(each, Duration.ofSeconds(1));
        stage.world.runFor(Duration.ofSeconds(5));
      }
    }
    Files.move(away, archive.folder());
    archive.awaitRound();
    assertThat(sumAt(meanwhile)).isEqualTo(55);
  }

  @Test
  void anArchivistThatCannotReachAWriterGivesWay() {
    begin(Duration.ofDays(1));
    Machine archivist =
        stage.cluster.machines(Role.COORDINATOR).stream()
            .filter(each -> !each.equals(stage.leader()))
            .findFirst()
            .orElseThrow();
    for (Machine node : stage.cluster.machines()) {
      if (!stage.cluster.machines(Role.COORDINATOR).contains(node)) {
        stage.world.links().cutBothWays(archivist.address(), node.address());
      }
    }
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(archive.report().lagMillis()).isLessThan(15_000);
  }

  @Test
  void damageInPartOfALargeObjectIsNamed() throws IOException {
    run(
        NO_WINDOW,
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, note TEXT, PRIMARY KEY (k, time)) WITH (regions = 1)",
        "INSERT INTO t SELECT now() - g * INTERVAL '1 ms', 'a', 1, md5(g::text) FROM generate_series(1, 20000) g");
    awaitUpkeep();
    start(Duration.ofDays(1));
    run("INSERT INTO t VALUES (now(), 'a', 1, '')");
    archive.awaitRound();
    assertThat(sumAt(null)).isEqualTo(20_001);
    archive.stop();
    Path largest =
        archive.files().stream()
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(largest);
    assertThat(bytes.length).isGreaterThan(200_000);
    Arrays.fill(bytes, 10_000, bytes.length - 100, (byte) 7);
    Files.write(largest, bytes);
    stage.world.runFor(MINUTE);
    assertThat(errorAt(null)).contains(largest.getFileName() + " is damaged");
  }

  @Test
  void theNextArchivistGoesOnWithAFirstRoundAndCopiesNothingTwice() {
    run(tableWithTtl("none"), days(1, 10));
    awaitUpkeep();
    long held = stage.region().id();
    List<Long> asked = new ArrayList<>();
    var release =
        stage.cluster.holdStorageRequests(request -> {
          if (!(request instanceof ArchiveRequest.ArchiveRegions copy)) {
            return false;
          }
          List<Long> ids = copy.regions().stream().map(ArchiveRequest.Wanted::regionId).toList();
          if (ids.contains(held)) {
            return true;
          }
          asked.addAll(ids);
          return false;
        });
    archive = new StageArchive(stage, root.resolve("archive"));
    stage.run(new Operation.StartArchive(archive.folder().toString(), 600_000));
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(asked).isNotEmpty();
    stage
        .cluster
        .machines(Role.COORDINATOR)
        .forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(10));
    release.complete(null);
    archive.awaitRound();
    assertThat(asked).doesNotHaveDuplicates();
    assertThat(sumAt(null)).isEqualTo(55);
  }

  @Test
  void atVersion5ItIsRefused() {
    Stage older = Stage.heldAtVersion(5);
    assertThatThrownBy(() -> older.run(new Operation.StartArchive(root.toString(), 60_000)))
        .hasMessageContaining("needs cluster version 6");
  }

  private void begin(Duration keep) {
    run(NO_WINDOW, tableWithTtl("none"), days(1, 10));
    start(keep);
  }

  private void start(Duration keep) {
    archive = StageArchive.start(stage, root.resolve("archive"), keep);
  }

  private String forget(String history) {
    Failure failure =
        stage.run(new Operation.ForgetHistory(archive.folder().toString(), history)).failure();
    return failure == null ? "" : failure.message();
  }

  private String errorAt(Wish moment) {
    return archive.tryRestore("copy" + ++copies, DATABASE, moment, Ttl.NONE);
  }

  private long sumAt(Wish moment) {
    assertThat(errorAt(moment)).isEmpty();
    return sumIn("copy" + copies);
  }

  private long sum() {
    return sumIn(DATABASE);
  }

  private long sumIn(String database) {
    TextClient.Answer answer = client.decide(database, "SELECT coalesce(sum(n), 0)::bigint FROM t");
    assertThat(answer.error()).isEmpty();
    return (Long) answer.rows().rows().getFirst().getFirst();
  }

  private List<Region> regions() {
    return regions("t");
  }

  private List<Region> regions(String table) {
    var catalog = stage.state().catalog();
    return stage
        .state()
        .regions()
        .ofTable(catalog.findTable(catalog.database(DATABASE).id(), table).id());
  }

  private boolean holdObjectsOf(Set<Long> regionIds) {
    return stage.cluster.machines(Role.DISK).stream()
        .flatMap(disk -> disk.volume().paths().stream())
        .anyMatch(path ->
            regionIds.stream().anyMatch(id -> path.matches("objects/(.*/)?0*" + id + "/.+")));
  }
}
