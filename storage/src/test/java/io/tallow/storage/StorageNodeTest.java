package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ObjectName;
import io.tallow.wire.CoordinatorRequest.CheckVersions;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.CoordinatorRequest.TrimLog;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec.Goal;
import io.tallow.wire.RegionSpec.Mark;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StorageNodeTest {
  private final Bench bench = new Bench(64 << 20);
  private final World world = bench.world;

  @Test
  void aLateCommandDoesNotReopenAClosedRegion() {
    bench.serve(10);
    bench.closeRegion(20);

    assertThat(bench.serve(15).state()).isEqualTo(RegionState.CLOSED);
    assertThat(world.await(bench.write(1, 1))).isEqualTo(Outcome.NOT_SERVING);
  }

  @Test
  void aLateCommandDoesNotRemoveAMark() {
    world.await(bench.command(20, Goal.SERVE, Mark.FULL));
    bench.currentVersion = 2;

    assertThat(bench.serve(10).index()).isEqualTo(20);
    assertThat(world.await(bench.write(1, 1))).isEqualTo(Outcome.STALE_SCHEMA);
  }

  @Test
  void aWriteThatIsCancelledWhileItWaitsNeverReachesTheLog() {
    world.await(bench.command(10, Goal.SERVE, Mark.FULL));
    bench.coordinatorAnswers = new CompletableFuture<>();
    CompletableFuture<Outcome> write = bench.write(1, 1);
    world.runFor(Duration.ofMillis(50));

    write.cancel(false);
    world.runFor(Duration.ofMillis(50));
    bench.coordinatorAnswers.complete(Done.DONE);

    assertThat(world.await(bench.write(1, 1))).isEqualTo(Outcome.DONE);
    assertThat(bench.entries).isOne();
  }

  /** A gateway of 0.4.0 takes the refusal of a copy as definite only from the owner's process. */
  @Test
  void everyAnswerToAWriteNamesTheProcessThatGaveIt() {
    bench.serve(10);

    var refused = world.await(bench.sendWrite(2, 1));
    var stored = world.await(bench.sendWrite(1, 1));

    assertThat(refused.outcomes()).containsExactly(Outcome.NOT_SERVING);
    assertThat(stored.outcomes()).containsExactly(Outcome.DONE);
    assertThat(refused.bootId()).isEqualTo(stored.bootId()).isEqualTo(Bench.BOOT_ID);
  }

  @Test
  void otherEpochsAreRefused() {
    bench.serve(10);

    assertThat(world.await(bench.write(2, 1))).isEqualTo(Outcome.NOT_SERVING);
    assertThat(world.await(bench.write(1, 1))).isEqualTo(Outcome.DONE);
  }

  @Test
  void aRegionCatchesUpWithANewerVersionAndThenRefusesTheOld() {
    bench.serve(10);
    bench.currentVersion = 2;

    assertThat(world.await(bench.write(1, 2))).isEqualTo(Outcome.DONE);
    assertThat(bench.asked(CheckVersions.class)).hasSize(1);
    assertThat(world.await(bench.write(1, 1))).isEqualTo(Outcome.STALE_SCHEMA);
    assertThat(world.await(bench.scan(1))).isEqualTo(Outcome.STALE_SCHEMA);
  }

  @Test
  void underAnAdditiveMarkOnlyScansAskTheCoordinator() {
    world.await(bench.command(10, Goal.SERVE, Mark.ADDITIVE));
    bench.currentVersion = 2;

    assertThat(world.await(bench.write(1, 1))).isEqualTo(Outcome.DONE);
    assertThat(world.await(bench.scan(1))).isEqualTo(Outcome.STALE_SCHEMA);
    assertThat(world.await(bench.scan(2))).isEqualTo(Outcome.DONE);
  }

  @Test
  void aScanThatIsVouchedForOutlivesACommitUntilTheRegionKnowsOfIt() {
    world.await(bench.command(10, Goal.SERVE, Mark.FULL));
    bench.currentVersion = 2;
    bench.vouched = true;
    assertThat(world.await(bench.scan(1))).isEqualTo(Outcome.DONE);

    assertThat(world.await(bench.write(1, 2))).isEqualTo(Outcome.DONE);

    assertThat(world.await(bench.scan(1))).isEqualTo(Outcome.STALE_SCHEMA);
  }

  @Test
  void noScanOutlivesACommitThatMayHaveRaisedTheTtl() {
    bench.ttlNanos = 1;
    world.await(bench.command(10, Goal.SERVE, Mark.FULL));
    bench.currentVersion = 2;
    bench.vouched = true;

    assertThat(world.await(bench.scan(1))).isEqualTo(Outcome.STALE_SCHEMA);
  }

  @Test
  void aClockThatNoOtherHasConfirmedHidesNoRow() {
    bench.ttlNanos = Duration.ofDays(1).toNanos();
    bench.serve(10);
    world.await(bench.write(1, 1));
    var stored = world.await(bench.countRows(1));

    world.machine("storage").shiftWallClock(Duration.ofDays(365));
    assertThat(world.await(bench.countRows(1))).usingRecursiveComparison().isEqualTo(stored);

    bench.confirmTime(Duration.ofDays(365));
    assertThat(world.await(bench.countRows(1))).usingRecursiveComparison().isNotEqualTo(stored);
  }

  @Test
  void aScanThatWaitedIsNotAnsweredUnderALaterVersionsTtl() {
    world.await(bench.command(10, Goal.SERVE, Mark.FULL));
    bench.coordinatorAnswers = new CompletableFuture<>();
    CompletableFuture<Outcome> scan = bench.scan(1);
    world.runFor(Duration.ofMillis(50));

    bench.commandedVersion = 2;
    bench.ttlNanos = 1;
    bench.serve(11);
    bench.coordinatorAnswers.complete(Done.DONE);

    assertThat(world.await(scan)).isEqualTo(Outcome.STALE_SCHEMA);
  }

  @Test
  void aReleaseWaitsForWritesThatAreInTheLog() {
    bench.serve(10);
    bench.disksAnswer = new CompletableFuture<>();
    CompletableFuture<Outcome> inFlight = bench.write(1, 1);

    assertThat(world.await(bench.command(11, Goal.RELEASE, Mark.NONE)).state())
        .isEqualTo(RegionState.RELEASING);
    assertThat(world.await(bench.write(1, 1))).isEqualTo(Outcome.NOT_SERVING);

    bench.disksAnswer.complete(Done.DONE);
    StorageRequest.RegionStatus released = world.await(bench.command(11, Goal.RELEASE, Mark.NONE));
    assertThat(world.await(inFlight)).isEqualTo(Outcome.DONE);
    assertThat(released.state()).isEqualTo(RegionState.RELEASED);
    assertThat(released.endEntry()).isEqualTo(1);
  }

  @Test
  void aReleasedRegionPinsTheLogUntilItIsClosed() {
    bench.serve(10);
    world.await(bench.write(1, 1));
    world.await(bench.command(11, Goal.RELEASE, Mark.NONE));
    world.runFor(Duration.ofMinutes(10));
    assertThat(bench.asked(TrimLog.class)).isEmpty();

    bench.closeRegion(12);
    world.runFor(Duration.ofMinutes(1));
    assertThat(bench.asked(TrimLog.class)).containsExactly(new TrimLog(1, 1));
  }

  @Test
  void theLogIsTrimmedOnlyAfterAFlushCommits() {
    bench.serve(10);
    world.await(bench.write(1, 1));
    bench.acceptsCommit = _ -> false;
    world.runFor(Duration.ofMinutes(5));
    assertThat(bench.asked(CommitManifest.class)).isNotEmpty();
    assertThat(bench.asked(TrimLog.class)).isEmpty();

    bench.acceptsCommit = _ -> true;
    world.runFor(Duration.ofMinutes(1));
    assertThat(bench.asked(TrimLog.class)).containsExactly(new TrimLog(1, 1));
  }

  /** A split and a backup take only the objects, so a flush must not pass over replayed rows. */
  @Test
  void aRegionWithEarlierOwnersLogsFlushesWithoutANewWrite() {
    bench.replay = List.of(new LogSpan(0, 0, 1, List.of()));
    bench.serve(10);

    assertThat(bench.flush()).isEqualTo(Outcome.DONE);
    assertThat(bench.asked(CommitManifest.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0", "FULL, 1"})
  void noRowExpiresWhileAChangeMayHaveRaisedTheTtl(Mark mark, int objectsWithRows) {
    bench.ttlNanos = Duration.ofSeconds(1).toNanos();
    world.await(bench.command(10, Goal.SERVE, mark));
    world.await(bench.write(1, 1));
    world.runFor(Duration.ofSeconds(2));
    bench.confirmTime();

    assertThat(bench.flush()).isEqualTo(Outcome.DONE);
    bench.objects.remove(bench.asked(CommitManifest.class).getLast().manifest());
    assertThat(bench.objects).hasSize(objectsWithRows);
  }

  @Test
  void aRefusedCommitDeletesNothingSinceAnEarlierTryMayHaveBeenAccepted() {
    bench.serve(10);
    world.await(bench.write(1, 1));
    assertThat(bench.flush()).isEqualTo(Outcome.DONE);
    world.await(bench.write(1, 1));
    bench.acceptsCommit = _ -> false;

    assertThat(bench.flush()).isEqualTo(Outcome.BUSY);
    ObjectName inDoubt = bench.asked(CommitManifest.class).getLast().manifest();
    world.runFor(Duration.ofMinutes(3));
    assertThat(bench.objects).containsKey(inDoubt);
  }

  @Test
  void aRewriteThatRunsOutOfDiskGivesBackOnlyItsOwnObjects() {
    bench.serve(10);
    world.await(bench.write(1, 1));
    assertThat(bench.flush()).isEqualTo(Outcome.DONE);
    world.await(bench.write(1, 1));
    bench.acceptsCommit = _ -> false;
    assertThat(bench.flush()).isEqualTo(Outcome.BUSY);
    List<ObjectName> committedOrInDoubt = List.copyOf(bench.objects.keySet());
    bench.roomForObjects = committedOrInDoubt.size() + 1;

    assertThat(bench.flush()).isEqualTo(Outcome.BUSY);

    assertThat(bench.objects.keySet()).containsExactlyElementsOf(committedOrInDoubt);
  }

  @Test
  void aRewriteThatCanNeverBeCommittedGivesItsObjectsBack() {
    bench.serve(10);
    world.await(bench.write(1, 1));
    assertThat(bench.flush()).isEqualTo(Outcome.DONE);
    List<ObjectName> committed = List.copyOf(bench.objects.keySet());
    world.await(bench.write(1, 1));
    bench.acceptsCommit = _ -> false;
    bench.neverAccepted = true;

    assertThat(bench.flush()).isEqualTo(Outcome.BUSY);

    assertThat(bench.objects.keySet()).containsExactlyElementsOf(committed);
  }

  @Test
  void aMoveThatAsksAgainGetsTheFlushThatIsUnderWay() {
    bench.serve(10);
    world.await(bench.write(1, 1));
    var target = new StorageRequest.Target(Bench.REGION, 1, Bench.schema(1).id(), 1);
    var request = new StorageRequest.Flush(List.of(target), false, true);
    var commit = new CompletableFuture<Done>();
    bench.acceptsCommit =
        _ -> {
          bench.coordinatorAnswers = commit;
          return true;
        };
    bench.send(request);
    world.runFor(Duration.ofSeconds(1));
    world.await(bench.write(1, 1));

    CompletableFuture<Outcome> again = bench.send(request);
    world.runFor(Duration.ofMillis(100));
    commit.complete(Done.DONE);

    assertThat(world.await(again)).isEqualTo(Outcome.DONE);
    assertThat(bench.asked(CommitManifest.class).stream().distinct()).hasSize(1);
  }

  @Test
  void aFencedNodeAnswersNothingAndRejoins() {
    bench.serve(10);
    bench.disksAnswer = new CompletableFuture<>();
    CompletableFuture<Outcome> write = bench.write(1, 1);
    CompletableFuture<Outcome> scan = bench.scan(1);
    world.runFor(Duration.ofSeconds(1));
    assertThat(scan).isNotDone();

    bench.close();
    assertThat(world.await(write)).isEqualTo(Outcome.UNKNOWN);
    assertThat(world.await(scan)).isEqualTo(Outcome.NOT_SERVING);
    assertThat(world.runUntil(() -> bench.lease == 2, Duration.ofSeconds(1))).isTrue();
  }

  @Test
  void aFullNodeRefusesWritesUntilItHasFlushed() {
    Bench small = new Bench(16);
    small.serve(10);
    small.acceptsCommit = _ -> false;
    assertThat(small.world.await(small.write(1, 1))).isEqualTo(Outcome.DONE);
    small.world.runFor(Duration.ofSeconds(2));
    assertThat(small.world.await(small.write(1, 1))).isEqualTo(Outcome.BUSY);

    small.acceptsCommit = _ -> true;
    small.world.runFor(Duration.ofSeconds(3));
    assertThat(small.world.await(small.write(1, 1))).isEqualTo(Outcome.DONE);
  }
}
