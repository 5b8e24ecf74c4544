package io.tallow.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.gateway.StandInStorage;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Before cluster version 5, a batch that gets no answer cannot be sent again (S9). */
class BatchesWithoutIdsTest {
  private static final Duration MOMENT = Duration.ofMillis(100);

  private final SimulatedGateway cluster = new SimulatedGateway(4);
  private Route region;

  @BeforeEach
  void makeTable() {
    cluster.write("m v=0 0");
    cluster.owner.received.clear();
    region = cluster.coordinator.routes().getFirst();
  }

  @Test
  void neverRepeatsAWriteOfUnknownFateAtTheSameEpoch() {
    cluster.owner.answers.add(Outcome.UNKNOWN);
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.addDatabase("wakes_the_router", Database.Options.DEFAULT);

    assertThat(cluster.failureOf(write).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.owner.received).hasSize(1);
  }

  @Test
  void neverRepeatsAWriteWhoseConnectionBroke() {
    cluster.owner.gate = new CompletableFuture<>();
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(MOMENT);
    var restarted = new StandInStorage(cluster.ownerMachine.boot().network());

    assertThat(cluster.failureOf(write).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(restarted.received).isEmpty();
  }

  @Test
  void aWriteOfUnknownFateFailsOnceItsRegionHasAHigherEpoch() {
    cluster.ownerMachine.pause();
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(write).isNotDone();
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);

    assertThat(write).isDone();
    assertThat(cluster.failureOf(write).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.spare.received).isEmpty();
    assertThat(cluster.write("m v=1 1").regions()).extracting(Target::epoch).containsExactly(2L);
  }

  @Test
  void aWriteInDoubtDoesNotFailWhileAnotherOfItsBatchesCanStillLand() {
    cluster.write("other v=0 0");
    cluster.coordinator.assign(cluster.coordinator.routes().getLast(), 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    cluster.ownerMachine.pause();
    cluster.spare.gate = new CompletableFuture<>();
    var write = cluster.send("north", "m v=1 1\nother v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(write).isNotDone();

    cluster.spare.gate.complete(null);
    cluster.world.runFor(MOMENT);

    assertThat(write).isCompletedExceptionally();
  }

  @Test
  void writesThatWaitedForCreditGoToTheNewOwner() {
    cluster.owner.gate = new CompletableFuture<>();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      writes.add(cluster.send("north", "m v=1 " + i));
    }
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(cluster.owner.received).hasSize(32);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(Duration.ofSeconds(1));

    assertThat(cluster.spare.received).hasSize(8);
    assertThat(writes).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(32);
  }

  @Test
  void aWriteThatAFormerOwnerLeavesInDoubtSaysThatItMetAChangeOfOwner() {
    cluster.owner.gate = new CompletableFuture<>();
    cluster.owner.answers.add(Outcome.UNKNOWN);
    Job job = Job.unmetered(cluster.router.loop(), "north");
    var write = cluster.send(job, "m v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    cluster.owner.gate.complete(null);

    assertThat(cluster.failureOf(write).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.spare.received).isEmpty();
    assertThat(job.hasWaitedForOwner()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"DONE, 1", "NOT_SERVING, 2"})
  void theLastWordOfAFormerOwnerDecides(Outcome word, long storedUnder) {
    cluster.owner.gate = new CompletableFuture<>();
    cluster.owner.answers.add(word);
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    assertThat(cluster.spare.received).isEmpty();
    cluster.owner.gate.complete(null);
    cluster.world.runFor(MOMENT);

    assertThat(write.resultNow().regions()).extracting(Target::epoch).containsExactly(storedUnder);
    assertThat(cluster.spare.received).hasSize(word == Outcome.DONE ? 0 : 1);
  }
}
