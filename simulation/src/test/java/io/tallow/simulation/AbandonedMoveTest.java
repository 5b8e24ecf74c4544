package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.Operation;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * The coordinators die within milliseconds of ordering a release (S8), while every answer is
 * checked. It takes {@code -Dtallow.seeds}.
 */
final class AbandonedMoveTest {
  @Test
  void theRegionServesMeanwhileAndKeepsThoseWritesWhicheverEndThenDies() {
    assertThat(SimulationTest.failuresOf(SimulationTest.seeds("1-24"), AbandonedMoveTest::abandon))
        .isEmpty();
  }

  private static Stage abandon(long seed) {
    var stage = new Stage(seed, Duration.ofMinutes(3));
    RandomGenerator random = stage.world.random();
    Region region = stage.region();
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    stage.atCommit(
        () -> stage.now(region).tenure().goal() == RegionSpec.Goal.RELEASE,
        () ->
            stage.world.schedule(
                Duration.ofNanos(random.nextLong(8_000_000)),
                () -> coordinators.forEach(Machine::kill)));
    // Rows that arrive after the move's flush are only in the owner's log.
    stage.slowLoad(Duration.ofMillis(4));
    stage.world.runFor(Duration.ofMillis(100));
    stage.start(new Operation.MoveRegion(region.id(), stage.bystander));

    stage.until("the release", () -> coordinators.stream().noneMatch(Machine::isRunning));
    stage.slowLoad(Duration.ofMillis(80));

    assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
        .isLessThan(Duration.ofSeconds(3));
    stage.world.runFor(Duration.ofSeconds(2));

    if (seed % 2 == 1) {
      stage.world.machine(stage.firstOwner).kill();
    }
    if (seed % 4 >= 2) {
      stage.world.machine(stage.bystander).kill();
    }
    if (seed % 3 == 0) {
      stage.world.machine(stage.firstOwner).pause();
      stage.world.schedule(Duration.ofSeconds(3), stage.world.machine(stage.firstOwner)::resume);
    }

    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.await(stage.change(Stage.addColumn("later")));
    stage.settle();
    return stage;
  }

  @Test
  void aDeadSuccessorsLogIsKeptUntilItHasGotTheRegion() {
    var stage = new Stage(1, Duration.ofMinutes(3));
    Region region = stage.region();
    long successor = stage.state().node(stage.bystander).lease();
    stage.atCommit(
        () -> stage.now(region).tenure().successor() == successor,
        () -> {
          stage.world.machine(stage.firstOwner).pause();
          stage.world.machine(stage.bystander).kill();
        });
    stage.start(new Operation.MoveRegion(region.id(), stage.bystander));
    stage.until(
        "its own regions have left", () -> stage.state().regions().countOwnedBy(successor) == 0);

    Lease log = stage.state().leases().get(successor);
    assertThat(stage.now(region).epoch()).isEqualTo(region.epoch());
    assertThat(stage.state().retainedFrom(log)).isEqualTo(log.flushedBefore());
    assertThat(stage.running("failover")).isNotNull();
    stage.settle();
  }
}
