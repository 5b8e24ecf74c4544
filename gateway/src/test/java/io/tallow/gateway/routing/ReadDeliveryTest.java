package io.tallow.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.wire.Route;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
}
