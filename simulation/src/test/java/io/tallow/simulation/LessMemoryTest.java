package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All storage nodes crash, and come back with too little memory for any region's tail. */
final class LessMemoryTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRegionOpensWithAllItsRowsThoughNodesFailMeanwhile(long seed) {
    var stage = new Stage(seed, Duration.ofMinutes(3));
    stage.until("a manifest", () -> stage.region().contents().manifest() != null);
    List<Machine> owners = stage.cluster.machines(Role.STORAGE);
    stage.cluster.flushBytes = 32 << 20;
    owners.forEach(Machine::kill);
    owners.forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(10));
    var hasCommittedWhileOpening = new AtomicBoolean();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof CoordinatorRequest.CommitManifest commit) {
            for (Region region : stage.state().regions().opening()) {
              hasCommittedWhileOpening.compareAndSet(false, region.id() == commit.regionId());
            }
          }
        });

    owners.forEach(Machine::kill);
    stage.cluster.unflushedLimit = 1024;
    owners.forEach(stage.cluster::bootIfDown);
    assertThat(stage.world.runUntil(hasCommittedWhileOpening::get, Stage.LIMIT)).isTrue();
    List<Machine> victims = stage.cluster.machines(seed % 2 == 0 ? Role.DISK : Role.STORAGE);
    stage.killForAWhile(
        victims.get(stage.world.random().nextInt(victims.size())), Duration.ofSeconds(3));
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.state().regions().opening()).isEmpty();

    stage.cluster.unflushedLimit = 64 << 20;
    owners.forEach(Machine::kill);
    owners.forEach(stage.cluster::bootIfDown);
    stage.settle();
  }
}
