package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.RefusedTries;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.StatementKeys;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Failure;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveState.Phase;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A hand-over leaves nothing acknowledged out of the archive (S30). */
final class HandOverTest extends SqlStage {
  private static final String REFUSAL = "hands over to another site";
  private static final String TAKEN = "another site has taken over, and";

  @TempDir Path root;
  private StageArchive archive;

  @Test
  void itRefusesEverythingAtOnceThroughRestartsUntilItIsCancelled() {
    assertThat(stage.run(new Operation.HandOver()).failure().message()).contains("archive start");
    begin();
    run(days(11, 20));
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    assertThat(countElsewhere()).isEqualTo(20);
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    assertThat(stage.run(new Operation.StopArchive()).failure().message()).contains("--cancel");
    assertRefusals();

    stage.cluster.machines().forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(20));
    assertRefusals();

    long first = number();
    assertThat(stage.run(new Operation.CancelHandOver(first)).failure()).isNull();
    assertThat(count("t")).isEqualTo(20);
    run(days(21, 21), "ALTER TABLE t ADD m BIGINT");
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    assertThat(stage.run(new Operation.CancelHandOver(first)).failure()).isNotNull();
    assertRefusals();
  }

  /** The refusal was its client's answer, so no copy of that try may land afterwards (S9). */
  @Test
  void aRefusedTryThatArrivesAgainAfterTheCancellationIsNotStored() {
    begin();
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    List<StorageRequest.Write> tries = new ArrayList<>();
    stage.cluster.rewriteStorageRequests(request -> {
      if (request instanceof StorageRequest.Write was && !was.batches().isEmpty()) {
        // A slow link allows it that long on its way.
        tries.add(
            new StorageRequest.Write(was.batches(), was.caller(), was.notAfter(), null, null));
      }
      return request;
    });
    assertThat(stage.await(client.write(DATABASE, "t,k=late n=1i")).error()).contains(REFUSAL);
    StorageRequest.Write refused = tries.getFirst();
    assertThat(stage.run(new Operation.CancelHandOver(number())).failure()).isNull();
    stage.world.runFor(Duration.ofMillis(300));
    assertThat(stage.world.nanoTime()).isLessThan(refused.notAfter());

    var region = stage.state().regions().get(refused.batches().getFirst().target().regionId());
    var network = stage.world.machine("link").boot().network();
    stage.await(network.call(stage.owner(region).address(), refused, Duration.ofSeconds(1)));

    assertThat(count("t WHERE k = 'late'")).isZero();
    assertThat(stage.await(client.write(DATABASE, "t,k=next n=1i")).error()).isEmpty();
  }

  private void assertRefusals() {
    List<Supplier<CompletableFuture<TextClient.Answer>>> requests =
        List.of(
            () -> client.write(DATABASE, "t,k=a n=1i"),
            () -> client.write(DATABASE, "fresh n=1i"),
            () -> client.sql(DATABASE, "SELECT count(*) FROM t"),
            () -> client.sql(DATABASE, days(30, 30)),
            () -> client.sql(DATABASE, "DELETE FROM t WHERE n = 1"),
            () -> client.sql(DATABASE, "ALTER TABLE t ADD other BIGINT"),
            () -> client.sql(DATABASE, "DROP DATABASE south"));
    for (var request : requests) {
      long began = stage.world.nanoTime();
      TextClient.Answer answer = stage.await(request.get());
      assertThat(answer.error()).as("request %d", requests.indexOf(request)).contains(REFUSAL);
      assertThat(answer.status()).isEqualTo(503);
      assertThat(Duration.ofNanos(stage.world.nanoTime() - began))
          .isLessThan(Duration.ofSeconds(1));
    }
  }

  @Test
  void aBlockThatHasCommittedStoresItsRowsFirst() {
    begin();
    var release = stage.cluster.holdStorageRequests(StorageRequest.Write.class::isInstance);
    var _ =
        client.sql(DATABASE, "ALTER TABLE t ADD m BIGINT; INSERT INTO t VALUES (now(), 'b', 5, 5)");
    stage.until(
        "its commit",
        () ->
            stage.ledger().unfinished().stream()
                .anyMatch(each -> each.step().name().equals("store_rows")));
    stage.await(stage.start(new Operation.HandOver()));
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(phase()).isEqualTo(Phase.REFUSES_STATEMENTS);
    release.complete(null);
    stage.until("the hand-over", () -> phase() == Phase.COMPLETE);
    assertThat(countElsewhere()).isEqualTo(11);
  }

  @Test
  void itWaitsForTheFolderAndACancellationDoesNot() throws IOException {
    begin();
    Files.move(archive.folder(), root.resolve("away"));
    long id = stage.await(stage.start(new Operation.HandOver())).id();
    stage.world.runFor(Duration.ofMinutes(1));
    assertThat(phase()).isEqualTo(Phase.REFUSES_WRITES_TOO);
    assertThat(stage.run(new Operation.CancelHandOver(number())).failure()).isNull();
    run(days(11, 11));
    stage.until("its end", () -> stage.ledger().result(id) != null);
    assertThat(stage.ledger().result(id).failure().message()).contains("cancelled");

    long next = stage.await(stage.start(new Operation.HandOver())).id();
    stage.world.runFor(Duration.ofSeconds(5));
    stage.await(stage.ask(new AdminRequest.CancelProcedure(next)));
    run(days(12, 12));
  }

  /** As in a replica of the folder that lags. */
  @Test
  void theNextSiteNoticesThatTheLastRoundIsMissing() throws IOException {
    begin();
    archive.awaitRound();
    run(days(11, 20));
    Wish named = handOver();
    Path marker = lastMarker();
    Files.move(marker, root.resolve("late"));
    var second = new SqlStage(new Stage(2)) {};
    var there = new StageArchive(second.stage, archive.folder());
    assertThat(there.tryRestore("copy", DATABASE, named, Ttl.KEEP, true))
        .contains("lacks the marker of round");

    Files.move(root.resolve("late"), marker);
    there.attach("copy", DATABASE, named, Ttl.KEEP);
    assertThat(second.count("copy.t")).isEqualTo(20);
  }

  @Test
  void aCancellationIsRefusedOnceAnotherSiteHasTakenOver() {
    begin();
    Wish named = handOver();
    var second = new StageArchive(new Stage(2), archive.folder());
    second.restore(DATABASE, DATABASE, named, Ttl.KEEP);

    assertThat(stage.run(new Operation.CancelHandOver(number())).failure().message())
        .contains("another site has taken over");
    assertRefusals();
    assertThat(stage.run(new Operation.CancelHandOver(number(), false, true)).failure().message())
        .contains(TAKEN);
    var forced = stage.run(new Operation.CancelHandOver(number(), true));
    assertThat(forced.failure()).isNull();
    assertThat(forced.subject()).contains("(recorded in the archive; another site had taken over");
    run(days(11, 11));
  }

  @Test
  void noSiteTakesOverOnceItIsCancelled() {
    begin();
    Wish named = handOver();
    var second = new StageArchive(new Stage(2), archive.folder());
    Stage there = second.stage();
    var release = there.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    var restore =
        new Operation.Restore(DATABASE, "" + archive.folder(), Ttl.KEEP, 0, null, named, true);
    long id = there.await(there.start(restore)).id();
    there.until("its copies", () -> there.isAt("restore", "copy"));

    assertThat(stage.run(new Operation.CancelHandOver(number())).failure()).isNull();
    release.complete(null);
    there.until("its end", () -> there.ledger().result(id) != null);
    assertThat(there.ledger().result(id).failure().message()).contains("was cancelled");
    assertThat(second.tryRestore(DATABASE, DATABASE, named, Ttl.KEEP)).contains("was cancelled");
    second.restore(DATABASE, DATABASE, archive.latest(), Ttl.KEEP);
  }

  @Test
  void aSiteThatTakesOverBeforeTheEndAlsoStopsEveryCancellation() {
    begin();
    var _ = stage.cluster.holdStorageRequests(ArchiveRequest.ReadBack.class::isInstance);
    long id = stage.await(stage.start(new Operation.HandOver())).id();
    stage.until("its wait", () -> stage.isAt("hand_over", "await_round"));
    archive.awaitRound();
    new StageArchive(new Stage(2), archive.folder())
        .restore(DATABASE, DATABASE, archive.latest(), Ttl.KEEP);

    assertThat(stage.run(new Operation.CancelHandOver(number())).failure().message())
        .contains("another site has taken over");
    stage.await(stage.ask(new AdminRequest.CancelProcedure(id)));
    stage.until("its end", () -> stage.ledger().result(id) != null);
    assertThat(phase()).isEqualTo(Phase.REFUSES_WRITES_TOO);
  }

  @Test
  void aCancelledHandOversNameDoesNotStandForALaterOne() {
    begin();
    Wish cancelled = handOver();
    assertThat(cancel()).isEmpty();
    var release = stage.cluster.holdStorageRequests(StorageRequest.GateWrites.class::isInstance);
    stage.await(stage.start(new Operation.HandOver()));
    stage.until("its orders", () -> stage.isAt("hand_over", "stop_writes"));
    archive.awaitRound();
    var second = new StageArchive(new Stage(2), archive.folder());
    assertThat(second.tryRestore(DATABASE, DATABASE, cancelled, Ttl.KEEP))
        .contains("was cancelled");

    release.complete(null);
    second.restore(DATABASE, DATABASE, handOver(), Ttl.KEEP);
  }

  @Test
  void aHandOverAtVersion6IsTakenOnceLaterRoundsStillShowIt() {
    Wish named = handOverAtVersion6();
    Stage there = new Stage(2);
    assertThat(restoreWhileTheOldSiteRuns(there, named)).isNull();
    var clients = new TextClient(there.world, there.cluster);
    assertThat(clients.decide(DATABASE, "SELECT n FROM t").rows().rows()).hasSize(10);
  }

  /** A leader of 0.6.0 leaves no trace of a cancellation in the archive until its next round. */
  @Test
  void aCancellationThatWasNotRecordedShowsInLaterRounds() throws IOException {
    Wish named = handOverAtVersion6();
    cancelWithoutATrace();
    assertThat(restoreWhileTheOldSiteRuns(new Stage(2), named))
        .asString()
        .contains("was cancelled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneAmidTheCopiesStopsTheRestoreToo(boolean handsOverAgain) throws IOException {
    Stage there = new Stage(2);
    var release = there.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    long id = startRestore(there, handOverAtVersion6());
    runBothUntil(there, () -> there.isAt("restore", "copy"));
    cancelWithoutATrace();
    if (handsOverAgain) {
      handOver();
    }
    release.complete(null);
    assertThat(endWhileTheOldSiteRuns(there, id)).asString().contains("was cancelled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreThatHasItsRowsWaitsForTheOldSitesNextRound(boolean isGivenUp) {
    Stage there = new Stage(2);
    long id = startRestore(there, handOverAtVersion6());
    runBothUntil(there, () -> there.isAt("restore", "commit"));
    there.world.runFor(Duration.ofMinutes(3));
    assertThat(there.ledger().result(id)).isNull();

    if (isGivenUp) {
      there.await(there.ask(new AdminRequest.CancelProcedure(id)));
      there.until("its end", () -> there.ledger().result(id) != null);
      assertThat(there.ledger().result(id).failure()).asString().contains("cancelled");
    } else {
      assertThat(endWhileTheOldSiteRuns(there, id)).isNull();
    }
  }

  @Test
  void aRestoreThatIsCancelledWhileItWaitsForThatRoundTakesNothingOver() {
    Stage there = new Stage(2);
    long id = startRestore(there, handOverAtVersion6());
    runBothUntil(there, () -> there.isAt("restore", "commit"));
    there.world.runFor(Duration.ofSeconds(1));
    there.await(there.ask(new AdminRequest.CancelProcedure(id)));
    there.until("its end", () -> there.ledger().result(id) != null);

    archive.awaitRound();
    there.world.runFor(Duration.ofSeconds(15));

    assertThat(outcomes()).isEmpty();
    Stage old = archive.stage();
    long number = old.state().archive().handOver().number();
    assertThat(old.run(new Operation.CancelHandOver(number)).failure()).isNull();
  }

  @Test
  void aRoundThatWasUnderWayAtTheCancellationProvesNothing() throws IOException {
    Wish named = handOverAtVersion6();
    archive.awaitRound();
    Path marker = lastMarker();
    Files.move(marker, root.resolve("late"));
    cancelWithoutATrace();
    Stage there = new Stage(2);
    long id = startRestore(there, named);
    there.world.runFor(Duration.ofSeconds(3));
    Files.move(root.resolve("late"), marker);
    there.world.runFor(Duration.ofSeconds(10));
    assertThat(endWhileTheOldSiteRuns(there, id)).asString().contains("was cancelled");
  }

  @Test
  @ExpectedToFail("0.6.0 neither writes nor reads the folder when it cancels")
  void aCancellationJustAfterTheLastRoundStopsTheRestore() throws IOException {
    Stage there = new Stage(2);
    long id = startRestore(there, handOverAtVersion6());
    runBothUntil(there, () -> there.isAt("restore", "commit"));
    there.world.runFor(Duration.ofSeconds(2));
    archive.awaitRound();
    cancelWithoutATrace();
    assertThat(endWhileTheOldSiteRuns(there, id)).isNotNull();
  }

  @Test
  void aLaterHandOverAtVersion6IsNotTakenBeforeItIsComplete() throws IOException {
    Wish cancelled = handOverAtVersion6();
    cancelWithoutATrace();
    Stage old = archive.stage();
    var release = old.cluster.holdStorageRequests(StorageRequest.GateWrites.class::isInstance);
    old.await(old.start(new Operation.HandOver()));
    old.until("its orders", () -> old.isAt("hand_over", "stop_writes"));
    archive.awaitRound();
    assertThat(restoreWhileTheOldSiteRuns(new Stage(2), cancelled)).isNotNull();
    // Release 0.6.0 does not record the round before a hand-over, so any name gets this far.
    Wish amid = Wish.of(archive.history() + "@" + old.state().archive().head().round(), null, 0);
    assertThat(restoreWhileTheOldSiteRuns(new Stage(4), amid))
        .asString()
        .contains("no later round");

    release.complete(null);
    assertThat(restoreWhileTheOldSiteRuns(new Stage(3), handOver())).isNull();
  }

  @Test
  void aHandOverAtVersion6IsTakenAtOnceWithoutItsRound() {
    handOverAtVersion6();
    new StageArchive(new Stage(2), archive.folder())
        .restore(DATABASE, DATABASE, archive.latest(), Ttl.KEEP);
  }

  @Test
  void aForcedCancellationWithoutTheFolderStopsARestoreOnceARoundShowsIt() throws IOException {
    begin();
    Stage there = new Stage(2);
    var release = there.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    long id = startRestore(there, handOver());
    there.until("its copies", () -> there.isAt("restore", "copy"));
    Files.move(archive.folder(), root.resolve("away"));
    assertThat(stage.run(new Operation.CancelHandOver(number(), true, true)).failure()).isNull();
    Files.move(root.resolve("away"), archive.folder());
    archive.awaitRound();
    release.complete(null);
    assertThat(endWhileTheOldSiteRuns(there, id)).asString().contains("was cancelled");
  }

  private void cancelWithoutATrace() throws IOException {
    assertThat(archive.stage().run(new Operation.CancelHandOver(number())).failure()).isNull();
    for (Path outcome : outcomes()) {
      Files.delete(outcome);
    }
  }

  private Path lastMarker() {
    return archive.files().stream()
        .filter(file -> file.toString().contains("/chains/"))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  @Test
  void aHandOverAtVersion6WhoseSiteIsSilentNeedsTheOperatorsWord() {
    Wish named = handOverAtVersion6();
    var second = new StageArchive(new Stage(2), archive.folder());
    Stage there = second.stage();
    var restore =
        new Operation.Restore(DATABASE, "" + archive.folder(), Ttl.KEEP, 0, null, named, true);
    long id = there.await(there.start(restore)).id();
    there.world.runUntil(() -> there.ledger().result(id) != null, Duration.ofMinutes(1));
    assertThat(there.ledger().result(id).failure()).asString().contains("--old-site-stopped");
    second.restore(DATABASE, DATABASE, named.withOldSiteStopped(), Ttl.KEEP);
  }

  private Wish handOverAtVersion6() {
    var old = new SqlStage(Stage.heldAtVersion(6)) {};
    old.run(tableWithTtl("none"), days(1, 10));
    archive = StageArchive.start(old.stage, root.resolve("archive"));
    return handOver();
  }

  private Failure restoreWhileTheOldSiteRuns(Stage there, Wish wish) {
    return endWhileTheOldSiteRuns(there, startRestore(there, wish));
  }

  private long startRestore(Stage there, Wish wish) {
    var restore =
        new Operation.Restore(DATABASE, "" + archive.folder(), Ttl.KEEP, 0, null, wish, true);
    return there.await(there.start(restore)).id();
  }

  private Failure endWhileTheOldSiteRuns(Stage there, long id) {
    runBothUntil(there, () -> there.ledger().result(id) != null);
    return there.ledger().result(id).failure();
  }

  private void runBothUntil(Stage there, BooleanSupplier condition) {
    for (int second = 0; second < 90 && !condition.getAsBoolean(); second++) {
      there.world.runFor(Duration.ofSeconds(1));
      archive.stage().world.runFor(Duration.ofSeconds(1));
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForcedCancellationIsRecordedAfterAPassingError(boolean newSiteStopped) {
    begin();
    Wish named = handOver();
    refuseRecordsFor(Duration.ofSeconds(3));
    var result = stage.run(new Operation.CancelHandOver(number(), true, newSiteStopped));
    assertThat(result.failure()).isNull();
    assertThat(result.subject()).endsWith("(recorded in the archive)");
    assertThat(restoreBeforeTheNextRound(named)).contains("was cancelled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForcedCancellationThatIsNotRecordedLeavesTheServiceToARestore(boolean wasRehearsed) {
    begin();
    Wish named = handOver();
    if (wasRehearsed) {
      assertThat(restoreBeforeTheNextRound(named)).isEmpty();
    }
    refuseRecordsFor(Duration.ofSeconds(20));
    assertThat(stage.run(new Operation.CancelHandOver(number(), true)).failure())
        .asString()
        .contains("SlowDown", "is not recorded", "--new-site-stopped");
    assertThat(restoreBeforeTheNextRound(named)).isEmpty();
    assertRefusals();

    stage.world.runFor(Duration.ofSeconds(20));
    assertThat(cancel()).contains(TAKEN);
  }

  @Test
  void aTakeoverThatCannotBeOverruledIsNamedInTheError() {
    begin();
    assertThat(restoreBeforeTheNextRound(handOver())).isEmpty();
    failUploads(stage, "/overruled-", new IOException("403: AccessDenied"));
    assertThat(stage.run(new Operation.CancelHandOver(number(), true)).failure())
        .asString()
        .contains("another site has taken over", "AccessDenied", "is not recorded");
  }

  private void refuseRecordsFor(Duration outage) {
    failUploads(stage, "/claims/", new IOException("503: SlowDown"));
    stage.world.schedule(outage, () -> stage.leader().reachOutsideBy(work -> work));
  }

  /** Gives the error, or nothing. */
  private String restoreBeforeTheNextRound(Wish wish) {
    return new StageArchive(new Stage(2), archive.folder())
        .tryRestore(DATABASE, DATABASE, wish, Ttl.KEEP);
  }

  @Test
  void aForcedCancellationIsRecordedToo() {
    begin();
    Wish named = handOver();
    assertThat(stage.run(new Operation.CancelHandOver(number(), true)).failure()).isNull();
    assertThat(
            new StageArchive(new Stage(2), archive.folder())
                .tryRestore(DATABASE, DATABASE, named, Ttl.KEEP))
        .contains("was cancelled");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancellationThatOverrulesARehearsalStopsLaterAndRunningRestores(boolean wasRefusedFirst) {
    begin();
    Wish named = handOver();
    new StageArchive(new Stage(2), archive.folder()).restore(DATABASE, DATABASE, named, Ttl.KEEP);
    Stage there = new Stage(3);
    var release = there.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    var restore =
        new Operation.Restore(DATABASE, "" + archive.folder(), Ttl.KEEP, 0, null, named, true);
    long id = there.await(there.start(restore)).id();
    there.until("its copies", () -> there.isAt("restore", "copy"));

    if (wasRefusedFirst) {
      assertThat(cancel()).contains(TAKEN);
    }
    assertThat(stage.run(new Operation.CancelHandOver(number(), true)).failure()).isNull();
    release.complete(null);
    there.until("its end", () -> there.ledger().result(id) != null);
    assertThat(there.ledger().result(id).failure()).asString().contains("was cancelled");
    var second = new StageArchive(there, archive.folder());
    assertThat(second.tryRestore(DATABASE, DATABASE, named, Ttl.KEEP)).contains("was cancelled");

    second.restore(DATABASE, DATABASE, handOver(), Ttl.KEEP);
    assertThat(cancel()).contains(TAKEN);
  }

  @Test
  void aCancellationThatFailedAfterItsUploadSpoilsNoLaterHandOver() {
    begin();
    handOver();
    failToCancel().run();

    Wish named = handOver();
    var second = new StageArchive(new Stage(2), archive.folder());
    assertThat(second.tryRestore(DATABASE, DATABASE, named, Ttl.KEEP)).isEmpty();
    assertThat(cancel()).contains(TAKEN);
  }

  /** The upload lands before the step of that number. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1", "true, 2", "true, 3", "false, 0", "false, 2", "false, 3"})
  void oneSiteServesWheneverAFailedCancellationLands(boolean handsOverAgain, int landsAt) {
    begin();
    handOver();
    Runnable upload = failToCancel();
    var second = new StageArchive(new Stage(2), archive.folder());
    Wish[] wish = {archive.latest()};
    List<Runnable> steps =
        new ArrayList<>(
            List.of(
                () -> wish[0] = handsOverAgain ? handOver() : wish[0],
                () -> second.restore(DATABASE, DATABASE, wish[0], Ttl.KEEP),
                () -> assertThat(cancel()).contains(TAKEN),
                () -> assertThat(cancel()).contains(TAKEN)));
    steps.add(landsAt, upload);
    steps.forEach(Runnable::run);
    assertRefusals();
  }

  @Test
  void aRepeatedHandOverForgetsNoTakeover() {
    begin();
    new StageArchive(new Stage(2), archive.folder())
        .restore(DATABASE, DATABASE, handOver(), Ttl.KEEP);
    assertThat(cancel()).contains(TAKEN);
    handOver();
    assertThat(cancel()).contains(TAKEN);
  }

  @Test
  void aCancellationAfterAFailedOneStopsARestoreThatBeganBetweenThem() {
    begin();
    handOver();
    failToCancel().run();
    Stage there = new Stage(2);
    var release = there.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    var restore =
        new Operation.Restore(
            DATABASE, "" + archive.folder(), Ttl.KEEP, 0, null, archive.latest(), true);
    long id = there.await(there.start(restore)).id();
    there.until("its copies", () -> there.isAt("restore", "copy"));

    assertThat(cancel()).isEmpty();
    release.complete(null);
    there.until("its end", () -> there.ledger().result(id) != null);
    assertThat(there.ledger().result(id).failure()).asString().contains("was cancelled");
  }

  @Test
  void aCancellationThatAHandOverOvertakesFails() {
    begin();
    handOver();
    var release = new CompletableFuture<Void>();
    stage.leader().holdOutsideUntil(release);
    long id = stage.await(stage.start(new Operation.CancelHandOver(number()))).id();
    stage.world.runFor(Duration.ofSeconds(1));
    stage.await(stage.start(new Operation.HandOver()));
    stage.world.runFor(Duration.ofSeconds(1));
    release.complete(null);
    stage.until("its end", () -> stage.ledger().result(id) != null);
    assertThat(stage.ledger().result(id).failure()).asString().contains("another hand-over");
    assertRefusals();
  }

  @Test
  void aCancellationStopsARestoreOfAllThatHasOnlyBeenLookedUp() {
    begin();
    Wish named = handOver();
    Stage there = new Stage(2);
    new TextClient(there.world, there.cluster).decide("north", "DROP DATABASE north");
    String folder = "" + archive.folder();
    var found = there.await(there.ask(new AdminRequest.FindCheckpoint(folder, named)));
    assertThat(cancel()).isEmpty();
    var restore = Operation.RestoreAll.of(found, named, folder, Ttl.KEEP, true);
    assertThat(there.run(restore).failure()).asString().contains("was cancelled");
  }

  @Test
  void aSiteWhoseUploadFailsDoesNotServeBeforeItIsRecorded() {
    begin();
    Wish named = handOver();
    Stage there = new Stage(2);
    failUploads(there, "/hand-over-", new IOException("Input/output error"));
    var restore =
        new Operation.Restore(DATABASE, "" + archive.folder(), Ttl.KEEP, 0, null, named, false);
    long id = there.await(there.start(restore)).id();
    there.world.runFor(Duration.ofSeconds(30));
    assertThat(there.isAt("restore", "commit")).isTrue();

    there.leader().reachOutsideBy(work -> work);
    there.until("its end", () -> there.ledger().result(id) != null);
    assertThat(there.ledger().result(id).failure()).isNull();
    assertThat(cancel()).contains(TAKEN);
  }

  @Test
  void aSiteThatMayOnlyReadTakesOverOnlyOnTheOperatorsWord() {
    begin();
    Wish named = handOver();
    archive = new StageArchive(new Stage(2), archive.folder());
    failUploads(
        archive.stage(), "/claims/", new TallowException(ErrorCode.INVALID_VALUE, "no permission"));
    assertThat(archive.tryRestore(DATABASE, DATABASE, named, Ttl.KEEP))
        .contains("--old-site-stopped");
    assertThat(archive.tryRestore(DATABASE, DATABASE, named.withOldSiteStopped(), Ttl.KEEP, true))
        .contains("leave out --attach");
    archive.restore("copy", DATABASE, named, Ttl.KEEP);
    archive.restore(DATABASE, DATABASE, named.withOldSiteStopped(), Ttl.KEEP);
    assertThat(outcomes()).isEmpty();
  }

  @Test
  void theOperatorsWordNeitherHidesATakeoverNorOverridesACancellation() {
    begin();
    Wish cancelled = handOver().withOldSiteStopped();
    assertThat(cancel()).isEmpty();
    var second = new StageArchive(new Stage(2), archive.folder());
    assertThat(second.tryRestore(DATABASE, DATABASE, cancelled, Ttl.KEEP))
        .contains("was cancelled");
    second.restore(DATABASE, DATABASE, handOver().withOldSiteStopped(), Ttl.KEEP);
    assertThat(cancel()).contains(TAKEN);
  }

  private void failUploads(Stage site, String partOfName, Exception failure) {
    site.leader()
        .reachOutsideBy(work ->
            () -> {
              List<Path> before = archive.files();
              Object result = work.call();
              for (Path file : archive.files()) {
                if (file.toString().contains(partOfName) && !before.contains(file)) {
                  Files.delete(file);
                  throw failure;
                }
              }
              return result;
            });
  }

  /** Gives the upload, which the store has yet to carry out. */
  private Runnable failToCancel() {
    Path late = root.resolve("late");
    Path[] name = {null};
    stage
        .leader()
        .reachOutsideBy(work ->
            () -> {
              Object result = work.call();
              if (!outcomes().isEmpty()) {
                name[0] = outcomes().getFirst();
                Files.move(name[0], late);
                throw new IOException("the store's answer was lost");
              }
              return result;
            });
    assertThat(cancel()).contains("answer was lost");
    stage.leader().reachOutsideBy(work -> work);
    return () ->
        assertThat(Files.exists(name[0]) || late.toFile().renameTo(name[0].toFile())).isTrue();
  }

  private List<Path> outcomes() {
    return archive.files().stream()
        .filter(file -> file.toString().contains("/hand-over-"))
        .toList();
  }

  /** Gives the error, or nothing. */
  private String cancel() {
    Failure failure = stage.run(new Operation.CancelHandOver(number())).failure();
    return failure == null ? "" : failure.message();
  }

  @Test
  void aLeaderWithoutTheMountTakesNothingOver() throws IOException {
    run("DROP DATABASE north", tableWithTtl("none"), days(1, 10));
    var share = new Share(root);
    archive = StageArchive.start(stage, share.archive());
    Wish named = handOver();
    Stage there = new Stage(2);
    var found =
        there.await(there.ask(new AdminRequest.FindCheckpoint("" + share.archive(), named)));
    Path bare = share.newFolder();
    Files.createDirectory(bare.resolve("archive"));
    share.mount(List.of(there.leader()), bare);
    var restore =
        new Operation.RestoreAll(
            found.databases(), "" + share.archive(), 0, Ttl.KEEP, found.point(), true);
    assertThat(there.run(restore).failure().message()).contains("sees no archive");
    assertThat(bare.resolve("archive")).isEmptyDirectory();
  }

  @Test
  void aKeyedInsertThatWasRefusedRunsLater() {
    begin();
    handOver();
    String insert = "INSERT INTO t VALUES (now(), 'b', 1)";
    assertThat(
            stage
                .await(
                    client.sql(
                        DATABASE, insert, insert, () -> CompletableFuture.completedFuture(null)))
                .error())
        .contains(REFUSAL);
    assertThat(stage.run(new Operation.CancelHandOver(number())).failure()).isNull();
    assertThat(keyed(client, insert).error()).isEmpty();
    assertThat(count("t")).isEqualTo(11);
  }

  @Test
  void aKeyedInsertThatAHandOverCutShortDoesNotRunAtTheNextSite() {
    begin();
    var release = stage.cluster.holdStorageRequests(StorageRequest.Write.class::isInstance);
    String insert = "INSERT INTO t VALUES (now(), 'b', 1)";
    var first = client.sql(DATABASE, insert, insert, () -> CompletableFuture.completedFuture(null));
    awaitKey(insert);
    stage.await(stage.start(new Operation.HandOver()));
    stage.until("its wait", () -> stage.isAt("hand_over", "await_round"));
    release.complete(null);
    assertThat(stage.await(first).error()).contains(REFUSAL);

    Stage there = new Stage(2);
    new StageArchive(there, archive.folder()).attach(DATABASE, DATABASE, handOver(), Ttl.KEEP);
    assertThat(keyed(new TextClient(there.world, there.cluster), insert).status()).isEqualTo(409);
  }

  /** Only 0.6.0 logs such a beginning, so the test makes it up for a key that is there. */
  @Test
  void aTryCountsAsRefusedOnlyBetweenTheLastLeasesWordAndACancellation() {
    begin();
    var release = stage.cluster.holdStorageRequests(StorageRequest.GateWrites.class::isInstance);
    var _ = stage.cluster.holdStorageRequests(StorageRequest.Write.class::isInstance);
    String insert = "INSERT INTO t VALUES (now(), 'b', 1)";
    var _ = client.sql(DATABASE, insert, insert, () -> CompletableFuture.completedFuture(null));
    StatementKeys.Key key = awaitKey(insert);
    List<Change> beginning =
        List.of(new Change.StatementTried(key, stage.state().statementKeys().find(key)));
    var refused = new RefusedTries();

    stage.await(stage.start(new Operation.HandOver()));
    stage.until("its orders", () -> stage.isAt("hand_over", "stop_writes"));
    refused.note(stage.state(), stage.ledger(), beginning);
    assertThat(refused.othersOf(stage.state())).anyMatch(each -> each.key().equals(key));

    release.complete(null);
    stage.until("its wait", () -> stage.isAt("hand_over", "await_round"));
    refused.note(stage.state(), stage.ledger(), beginning);
    assertThat(refused.othersOf(stage.state()))
        .isNotEmpty()
        .noneMatch(each -> each.key().equals(key));

    assertThat(cancel()).isEmpty();
    handOver();
    assertThat(refused.othersOf(stage.state())).anyMatch(each -> each.key().equals(key));
  }

  private StatementKeys.Key awaitKey(String text) {
    var key = new StatementKeys.Key(DATABASE, text);
    stage.until("its key", () -> stage.state().statementKeys().find(key) != null);
    return key;
  }

  @Test
  void withoutTheFolderACancellationNeedsTheOperatorsWord() throws IOException {
    begin();
    handOver();
    Files.move(archive.folder(), root.resolve("away"));
    assertThat(stage.run(new Operation.CancelHandOver(number())).failure().message())
        .contains("add --new-site-stopped");
    assertRefusals();

    var attested = stage.run(new Operation.CancelHandOver(number(), false, true));
    assertThat(attested.failure()).isNull();
    assertThat(attested.subject()).contains("(not recorded in the archive", "" + archive.folder());
    run(days(11, 11));
  }

  @Test
  void aTokenIsNotDroppedAtOnlyTheOldSite() {
    begin();
    stage.await(stage.ask(new AdminRequest.CreateToken("leaked", DATABASE, Token.Right.READ, "a")));
    handOver();
    var drop = new CompletableFuture<Object>();
    stage.cluster.onAnyGateway(router ->
        router
            .ask(new AdminRequest.DropToken("leaked", null, null), Duration.ofSeconds(2))
            .handle((reply, failure) -> drop.complete(failure == null ? reply : failure)));
    assertThat(stage.await(drop)).asString().contains(REFUSAL);
    assertThat(stage.state().catalog().tokens()).hasSize(1);
  }

  @Test
  void keyedStatementsTakeNoSecondEffectAtTheNextSites() {
    begin();
    run("CREATE TABLE orders (id BIGSERIAL PRIMARY KEY, item TEXT)");
    List<String> statements =
        List.of(
            "TRUNCATE t",
            "INSERT INTO orders (item) VALUES ('gearbox')",
            "INSERT INTO t SELECT now(), 'a', 1",
            "UPDATE t SET n = n + 10");
    statements.forEach(each -> assertThat(keyed(client, each).error()).isEmpty());
    StageArchive site = archive;
    for (int next = 2; next <= 3; next++) {
      assertThat(site.stage().run(new Operation.HandOver()).failure()).isNull();
      Stage there = new Stage(next);
      new StageArchive(there, archive.folder()).attach(DATABASE, DATABASE, site.latest(), Ttl.KEEP);
      var clients = new TextClient(there.world, there.cluster);
      statements.forEach(each -> assertThat(keyed(clients, each).status()).isIn(200, 409));
      assertThat(clients.decide(DATABASE, "SELECT n FROM t").rows().rows())
          .containsExactly(List.of(11L));
      assertThat(clients.decide(DATABASE, "SELECT id FROM orders").rows().rows()).hasSize(1);
      site = StageArchive.start(there, archive.folder());
    }
  }

  @Test
  void aKeyedCreationDoesNotBringBackATableAtTheNextSite() {
    begin();
    String create = "CREATE TABLE scratch (id BIGINT PRIMARY KEY)";
    keyed(client, create);
    run("DROP TABLE scratch");
    Stage there = new Stage(2);
    new StageArchive(there, archive.folder()).attach(DATABASE, DATABASE, handOver(), Ttl.KEEP);
    var clients = new TextClient(there.world, there.cluster);
    assertThat(keyed(clients, create).status()).isEqualTo(409);
    assertThat(clients.decide(DATABASE, "SELECT * FROM scratch").error())
        .contains("does not exist");

    assertThat(keyed(clients, "DROP DATABASE " + DATABASE).error()).isEmpty();
    assertThat(keyed(clients, "CREATE DATABASE " + DATABASE).error()).isEmpty();
    assertThat(keyed(clients, create).error()).as("in a new database").isEmpty();
  }

  @Test
  void aKeyedCreationThatFailedDoesNotRunAtTheNextSite() {
    begin();
    String create = "CREATE TABLE scratch (id BIGINT PRIMARY KEY)";
    run(create);
    assertThat(keyed(client, create).error()).contains("exists");
    run("DROP TABLE scratch");
    Stage there = new Stage(2);
    new StageArchive(there, archive.folder()).attach(DATABASE, DATABASE, handOver(), Ttl.KEEP);
    assertThat(keyed(new TextClient(there.world, there.cluster), create).status()).isEqualTo(409);
  }

  @Test
  void aKeyedColumnStaysDroppedThroughTwoHandOvers() {
    begin();
    String add = "ALTER TABLE t ADD m BIGINT";
    assertThat(keyed(client, add).error()).isEmpty();
    run("ALTER TABLE t DROP m");
    StageArchive site = archive;
    for (int next = 2; next <= 3; next++) {
      assertThat(site.stage().run(new Operation.HandOver()).failure()).isNull();
      Stage there = new Stage(next);
      new StageArchive(there, archive.folder()).attach(DATABASE, DATABASE, site.latest(), Ttl.KEEP);
      assertThat(keyed(new TextClient(there.world, there.cluster), add).status()).isEqualTo(409);
      site = StageArchive.start(there, archive.folder());
    }
  }

  @Test
  void keysOutliveTheirDatabaseThroughTwoHandOvers() {
    begin();
    List<String> statements =
        List.of(
            "CREATE DATABASE south WITH (auto_create = true)",
            "CREATE TABLE orders (id BIGSERIAL PRIMARY KEY, item TEXT)",
            "ALTER TABLE orders ADD price BIGINT",
            "INSERT INTO orders (item) VALUES ('gearbox')",
            "TRUNCATE orders",
            "DROP DATABASE south");
    run("DROP DATABASE south");
    statements.forEach(each -> assertThat(keyed(client, each).error()).isEmpty());

    TextClient clients = client;
    for (int next = 2; next <= 3; next++) {
      Wish named = handOver();
      Stage there = new Stage(next);
      clients = new TextClient(there.world, there.cluster);
      clients.decide("north", "DROP DATABASE north");
      there.stopLoad();
      String folder = "" + archive.folder();
      var found = there.await(there.ask(new AdminRequest.FindCheckpoint(folder, named)));
      assertThat(there.run(Operation.RestoreAll.of(found, named, folder, Ttl.KEEP, true)).failure())
          .isNull();
      assertThat(keyed(clients, statements.getFirst()).status()).isEqualTo(409);
      archive = StageArchive.start(there, archive.folder());
    }

    assertThat(keyed(clients, "CREATE DATABASE south").error()).isEmpty();
    assertThat(keyed(clients, statements.get(1)).error()).as("in a new database").isEmpty();
    for (String each : statements.subList(2, statements.size())) {
      assertThat(keyed(clients, each).status()).as(each).isEqualTo(409);
    }
  }

  @Test
  void aKeyedCreationDoesNotBringBackADatabaseThatTheNextSiteHasDropped() {
    run("DROP DATABASE south");
    String create = "CREATE DATABASE south WITH (auto_create = true)";
    assertThat(keyed(client, create).error()).isEmpty();
    begin();
    Stage there = new Stage(2);
    new StageArchive(there, archive.folder()).attach(DATABASE, DATABASE, handOver(), Ttl.KEEP);
    var clients = new TextClient(there.world, there.cluster);
    assertThat(keyed(clients, "DROP DATABASE south").error()).isEmpty();
    assertThat(keyed(clients, create).status()).isEqualTo(409);
  }

  private static TextClient.Answer keyed(TextClient through, String statement) {
    return through.untilDecided(() ->
        through.sql(DATABASE, statement, statement, () -> CompletableFuture.completedFuture(null)));
  }

  private Wish handOver() {
    String reply = archive.stage().run(new Operation.HandOver()).subject();
    return Wish.of(reply.replaceAll(".*\\(history (.*)\\)", "$1"), null, 0);
  }

  private void begin() {
    run(tableWithTtl("none"), days(1, 10));
    archive = StageArchive.start(stage, root.resolve("archive"));
  }

  private long countElsewhere() {
    var second = new SqlStage(new Stage(2)) {};
    new StageArchive(second.stage, archive.folder()).attach("copy", DATABASE, null, Ttl.KEEP);
    return second.count("copy.t");
  }

  private long number() {
    return archive.report().handOver().number();
  }

  private Phase phase() {
    return stage.state().archive().handOver().phase();
  }
}
