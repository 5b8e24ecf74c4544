package io.tallow.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest.Outcome;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Unlike a write, a read that hangs at a former owner is tried again at the next. */
class ReadDeliveryTest {
  private static final Duration MOMENT = Duration.ofMillis(100);

  private final SimulatedGateway cluster = new SimulatedGateway();
  private Route region;
  private CompletableFuture<Boolean> read;

  @BeforeEach
  void askAPausedOwner() {
    cluster.write("m v=0 0");
    region = cluster.coordinator.routes().getFirst();
    cluster.ownerMachine.pause();
    read =
        cluster.router.flush(
            cluster.coordinator.table("m"), List.of(region), false, Duration.ofMinutes(1));
  }

  @Test
  void turnsToAHigherEpochWhileTheFirstCallHangs() {
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(read).isNotDone();
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);

    assertThat(read).isCompletedWithValue(true);
  }

  @Test
  void aLateAnswerToTheFirstTryDoesNotEndTheSecond() {
    cluster.spare.gate = new CompletableFuture<>();
    cluster.world.runFor(MOMENT);
    cluster.coordinator.assign(region, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    cluster.ownerMachine.resume();
    cluster.world.runFor(MOMENT);
    assertThat(read).isNotDone();

    cluster.spare.gate.complete(null);
    cluster.world.runFor(MOMENT);

    assertThat(read).isCompletedWithValue(true);
  }

  @Test
  void whileOneRegionIsAwayRetriesLeaveTheOthersAlone() {
    cluster.ownerMachine.resume();
    cluster.write("n v=0 0");
    Route sound = cluster.coordinator.routes().getLast();
    cluster.coordinator.assign(sound, 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    cluster.owner.answers.addAll(Collections.nCopies(10_000, Outcome.NOT_SERVING));
    cluster.spare.answers.addAll(Collections.nCopies(10, Outcome.DONE));
    Supplier<CompletableFuture<Boolean>> both =
        () ->
            cluster.router.flush(
                cluster.coordinator.table("m"),
                List.of(region, sound),
                false,
                Duration.ofMinutes(1));

    for (int retry = 0; retry < 5; retry++) {
      assertThat(cluster.failureOf(both.get()))
          .hasMessageContaining("region " + region.regionId() + " is");
    }
    assertThat(cluster.spare.answers).hasSize(9);

    cluster.owner.answers.clear();
    cluster.owner.gate = cluster.router.loop().sleep(Duration.ofSeconds(10)).thenAccept(_ -> {});
    assertThat(cluster.world.await(both.get())).isTrue();
    assertThat(cluster.spare.answers).hasSize(8);
  }
}
