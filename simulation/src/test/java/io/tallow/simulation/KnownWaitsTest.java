package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Regions that wait for longer than the promises allow. The README lists each. */
final class KnownWaitsTest {
  /** The only failure that is expected, so that a broken setup cannot pass for a known wait. */
  private static final class StillWaiting extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private Stage stage = new Stage(1);
  private final Region region = stage.region();

  @Test
  void aRegionThatIsBeingMovedServesWhileTheCoordinatorsAreAway() {
    loseCoordinatorsAtTheRelease(new Operation.MoveRegion(region.id(), stage.bystander));

    requireAnAnswerWithinTheLimit();
  }

  @Test
  void aRegionThatIsBeingSplitServesWhileTheCoordinatorsAreAway() {
    loseCoordinatorsAtTheRelease(new Operation.SplitRegion(region.id()));

    requireAnAnswerWithinTheLimit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoBothWhileALoneCoordinatorIsAway(boolean split) {
    stage = new Stage(1, null, SimulatedCluster::keepOneCoordinator);
    long id = stage.region().id();
    loseCoordinatorsAtTheRelease(
        split ? new Operation.SplitRegion(id) : new Operation.MoveRegion(id, stage.bystander));

    requireAnAnswerWithinTheLimit();
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.settle();
  }

  private void loseCoordinatorsAtTheRelease(Operation operation) {
    stage.atRelease(() -> stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill));
    stage.start(operation);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.cluster.machines(Role.COORDINATOR)).noneMatch(Machine::isRunning);
  }

  @Test
  @ExpectedToFail(
      value = "a restarted replica may have an old disk",
      withExceptions = StillWaiting.class)
  void onThreeHostsAFailoverEndsThoughOneReplicaIsSilentAndAnotherHasRestarted() {
    stage.cluster.destroy(stage.world.machine("disk-4"));
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(stage.run(new Operation.RemoveNode("disk-4")).failure()).isNull();
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.state().leases().get(region.lease()).lastSegment().syncsNeeded()).isEqualTo(2);
    assertFailoverWithOneReplicaSilentAndOneRestarted();
  }

  @Test
  void aFailoverEndsThoughOneReplicaIsSilentAndAnotherHasRestarted() {
    assertFailoverWithOneReplicaSilentAndOneRestarted();
  }

  private void assertFailoverWithOneReplicaSilentAndOneRestarted() {
    List<NodeIdentity> replicas =
        stage.state().leases().get(region.lease()).segments().getLast().replicas();
    stage.owner(region).kill();
    stage.world.machine(replicas.get(0).name()).pause();
    stage.killForAWhile(stage.world.machine(replicas.get(1).name()), Duration.ofSeconds(1));

    requireAnAnswerWithinTheLimit();
  }

  @Test
  void aDatabaseThatIsBeingAlteredServesWhileTheCoordinatorsAreAway() {
    stage.hold("commit", true);
    new TextClient(stage.world, stage.cluster)
        .sql(Stage.DATABASE, "ALTER DATABASE " + Stage.DATABASE + " SET (max_future = '1h')");
    stage.world.runFor(Duration.ofSeconds(1));
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);

    requireAnAnswerWithinTheLimit();
  }

  private void requireAnAnswerWithinTheLimit() {
    var router = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getFirst());
    long end = stage.world.nanoTime() + Stage.LIMIT.toNanos();
    boolean answered = false;
    while (!answered && stage.world.nanoTime() < end) {
      var table = router.mirror().current().table(Stage.DATABASE, "fleet");
      answered = stage.await(stage.client.read(router, table, true));
    }
    if (!answered) {
      throw new StillWaiting();
    }
  }
}
