package io.tallow.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.wire.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What becomes of batches whose owner does not answer (S9). */
class UnansweredBatchesTest {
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
  void aWriteInDoubtDoesNotFailWhileAnotherOfItsBatchesCanStillLand() {
    cluster.write("other v=0 0");
    cluster.coordinator.assign(cluster.coordinator.routes().getLast(), 2, cluster.spareNode);
    cluster.world.runFor(MOMENT);
    cluster.ownerMachine.pause();
    cluster.spare.gate = new CompletableFuture<>();
    var write = cluster.send("north", "m v=1 1\nother v=1 1");
    cluster.world.runFor(MOMENT);
    cluster.coordinator.drop("m");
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

    assertThat(cluster.spare.received).hasSize(40);
    assertThat(writes).allMatch(write -> write.state() == Future.State.SUCCESS);
  }
}
