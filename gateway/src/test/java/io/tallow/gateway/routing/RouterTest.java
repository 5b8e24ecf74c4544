package io.tallow.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RouterTest {
  private static final Duration MOMENT = Duration.ofMillis(100);

  private final SimulatedGateway cluster = new SimulatedGateway();
  private Route region;

  @BeforeEach
  void makeTable() {
    cluster.write("m v=0 0");
    cluster.owner.received.clear();
    region = cluster.coordinator.routes().getFirst();
  }

  @Test
  void repeatsAWriteAfterADefiniteRefusal() {
    cluster.owner.answers.addAll(List.of(Outcome.NOT_SERVING, Outcome.BUSY));

    assertThat(cluster.write("m v=1 1").regions()).hasSize(1);
    assertThat(cluster.owner.received).hasSize(3);
  }

  @Test
  void aWriteWhoseClientHasGoneIsCancelledAtItsOwner() {
    cluster.owner.gate = new CompletableFuture<>();
    Job job = Job.unmetered(cluster.router.loop(), "north");
    cluster.send(job, "m v=1 1");
    cluster.world.runFor(MOMENT);

    job.close();
    cluster.world.runFor(MOMENT);

    assertThat(cluster.owner.lastReply).isCancelled();
  }

  @Test
  void aWriteLeavesABusyOwnerAlone() {
    cluster.owner.answers.addAll(Collections.nCopies(100, Outcome.BUSY));

    assertThat(cluster.failureOf(cluster.send("north", "m v=1 1")).code().httpStatus())
        .isEqualTo(503);
    assertThat(cluster.owner.received).hasSizeLessThan(10);
  }

  @Test
  void anOwnerThatIsStuckGetsNoMoreThanItsCredit() {
    cluster.owner.gate = new CompletableFuture<>();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      writes.add(cluster.send("north", "m v=1 " + i));
    }

    cluster.world.runFor(Duration.ofSeconds(3));

    assertThat(cluster.owner.received).hasSize(32);
    assertThat(writes).allMatch(write -> cluster.failureOf(write).code().httpStatus() == 503);
  }

  @Test
  void aResendKeepsItsIdAndNamesTheFirstUnansweredTry() {
    cluster.owner.answers.addAll(List.of(Outcome.BUSY, Outcome.UNKNOWN, Outcome.UNKNOWN));

    cluster.write("m v=1 1");

    var tries = cluster.owner.received;
    assertThat(tries).hasSize(4).allMatch(batch -> batch.id().equals(tries.getFirst().id()));
    assertThat(tries).noneMatch(batch -> batch.firstInEpoch());
    assertThat(tries.get(1).unanswered()).isNull();
    assertThat(tries.get(3).unanswered()).isNotNull().isEqualTo(tries.get(2).unanswered());
  }

  @Test
  void onlyTheFirstResendInAnEpochSaysThatItIs() {
    cluster.ownerMachine.pause();
    cluster.spare.answers.add(Outcome.UNKNOWN);
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.await(write);

    assertThat(cluster.spare.received)
        .extracting(batch -> batch.firstInEpoch())
        .containsExactly(true, false);
  }

  @Test
  void aFinalErrorDoesNotEndAWriteWhoseEarlierTryMayStillLand() {
    var firstReply = new CompletableFuture<Void>();
    cluster.owner.gate = firstReply;
    cluster.owner.answers.add(Outcome.UNKNOWN);
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.owner.gate =
        CompletableFuture.failedFuture(new TallowException(ErrorCode.INTERNAL, "a bug"));
    firstReply.complete(null);
    cluster.world.runFor(Duration.ofSeconds(3));

    assertThat(write).isNotDone();
    assertThat(cluster.failureOf(write).code().httpStatus()).isEqualTo(503);
  }

  @Test
  void turnsToAHigherEpochWhileTheFirstCallHangs() {
    cluster.ownerMachine.pause();
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(Duration.ofSeconds(2));
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);

    assertThat(write.resultNow().regions()).extracting(Target::epoch).containsExactly(2L);
    assertThat(cluster.spare.received.getFirst().unanswered().epoch()).isEqualTo(1);
  }

  @Test
  void aLateAnswerToTheFirstTryDoesNotEndTheSecond() {
    cluster.ownerMachine.pause();
    cluster.spare.gate = new CompletableFuture<>();
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    cluster.ownerMachine.resume();
    cluster.world.runFor(MOMENT);

    assertThat(cluster.owner.received).hasSize(1);
    assertThat(write).isNotDone();
  }

  @Test
  void onlyARequestThatMetAChangeOfOwnerSaysSo() {
    Job before = Job.unmetered(cluster.router.loop(), "north");
    cluster.world.await(cluster.send(before, "m v=1 1"));
    cluster.ownerMachine.pause();
    Job during = Job.unmetered(cluster.router.loop(), "north");
    var write = cluster.send(during, "m v=2 2");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.await(write);

    assertThat(before.hasWaitedForOwner()).isFalse();
    assertThat(during.hasWaitedForOwner()).isTrue();
  }

  @Test
  void waitsThroughAFailoverWithoutAnOwner() {
    cluster.ownerMachine.kill();
    cluster.coordinator.assign(region, 1, null);
    var write = cluster.send("north", "m v=1 1");
    var flush = flush();
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);

    assertThat(write).isCompleted();
    assertThat(flush).isCompletedWithValue(true);
  }

  @Test
  void aReadGoesOnAtANodeThatLosesOnlySomeOfItsRegions() {
    cluster.write("other v=0 0");
    cluster.ownerMachine.pause();
    cluster.spare.answers.add(Outcome.STALE_SCHEMA);
    var read =
        cluster.router.flush(
            cluster.coordinator.table("m"),
            cluster.coordinator.routes(),
            false,
            Duration.ofMinutes(1));
    cluster.world.runFor(MOMENT);

    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    cluster.ownerMachine.resume();

    assertThat(cluster.world.await(read)).isTrue();
    assertThat(cluster.spare.answers).hasSize(1);
  }

  @Test
  void goesOnWithoutACoordinator() {
    cluster.coordinatorMachine.kill();
    cluster.world.runFor(Duration.ofMinutes(1));

    assertThat(cluster.write("m v=1 1").regions()).hasSize(1);
    assertThat(cluster.world.await(flush())).isTrue();
  }

  @Test
  void givesUpOnANodeOnlyWhileItCannotBeReached() {
    cluster.world.links().cut(cluster.gatewayMachine.address(), cluster.ownerMachine.address());

    assertThat(cluster.failureOf(flush()).code()).isEqualTo(ErrorCode.UNAVAILABLE);

    cluster.world.links().heal();
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.world.await(flush())).isTrue();
  }

  @Test
  void aReadOfAChangedTableAsksForANewPlan() {
    cluster.owner.answers.add(Outcome.STALE_SCHEMA);

    assertThat(cluster.world.await(flush())).isFalse();
  }

  @Test
  void aReadLeavesABusyNodeAloneEvenWhenTheCatalogChanges() {
    cluster.owner.answers.add(Outcome.BUSY);
    var read = flush();
    cluster.world.runFor(MOMENT);
    cluster.coordinator.addDatabase("wakes_the_router", Database.Options.DEFAULT);
    cluster.world.runFor(MOMENT.multipliedBy(5));

    assertThat(read).isNotDone();
    assertThat(cluster.world.await(read)).isTrue();
  }

  @Test
  void aReadGivesUpOnANodeThatStaysBusy() {
    for (int i = 0; i < 6; i++) {
      cluster.owner.answers.add(Outcome.BUSY);
    }

    assertThat(cluster.failureOf(flush()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private CompletableFuture<Boolean> flush() {
    return cluster.router.flush(
        cluster.coordinator.table("m"), List.of(region), false, Duration.ofMinutes(1));
  }
}
