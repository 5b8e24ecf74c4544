package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Regions that wait for longer than the promises allow. The README lists each. */
final class KnownWaitsTest {
  private Stage stage = new Stage(1);
  private final Region region = stage.region();

  @Test
  void aRegionThatIsBeingMovedServesWhileTheCoordinatorsAreAway() {
    loseCoordinatorsAtTheRelease(new Operation.MoveRegion(region.id(), stage.bystander));

    assertThat(answersWithinTheLimit()).isTrue();
  }

  @Test
  void aRegionThatIsBeingSplitServesWhileTheCoordinatorsAreAway() {
    loseCoordinatorsAtTheRelease(new Operation.SplitRegion(region.id()));

    assertThat(answersWithinTheLimit()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the order to release can name no successor",
      withExceptions = AssertionError.class)
  void beforeVersionFiveARegionThatIsBeingSplitServesToo() {
    stage =
        new Stage(
            1,
            null,
            cluster ->
                cluster.install(
                    cluster.machines(Role.COORDINATOR).getLast(), new VersionRange(2, 4)));
    loseCoordinatorsAtTheRelease(new Operation.SplitRegion(stage.region().id()));
    assertThat(answersWithinTheLimit()).isTrue();
  }

  private void loseCoordinatorsAtTheRelease(Operation operation) {
    stage
        .world
        .links()
        .observeWith((_, _, reply, _) -> {
          if (reply instanceof Applied applied
              && applied.regions().stream()
                  .anyMatch(status -> status.state() == RegionState.RELEASED)) {
            stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
          }
        });
    stage.start(operation);
    stage.world.runFor(Duration.ofSeconds(5));
  }

  @Test
  @ExpectedToFail(
      value = "a restarted replica may have an old disk",
      withExceptions = AssertionError.class)
  void onThreeHostsAFailoverEndsThoughOneReplicaIsSilentAndAnotherHasRestarted() {
    stage.cluster.destroy(stage.world.machine("disk-4"));
    stage.world.runFor(Duration.ofSeconds(3));
    stage.run(new Operation.RemoveNode("disk-4"));
    stage.world.runFor(Duration.ofSeconds(10));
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

    assertThat(answersWithinTheLimit()).isTrue();
  }

  @Test
  void aDatabaseThatIsBeingAlteredServesWhileTheCoordinatorsAreAway() {
    stage.hold("commit", true);
    new TextClient(stage.world, stage.cluster)
        .sql(Stage.DATABASE, "ALTER DATABASE " + Stage.DATABASE + " SET (max_future = '1h')");
    stage.world.runFor(Duration.ofSeconds(1));
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);

    assertThat(answersWithinTheLimit()).isTrue();
  }

  private boolean answersWithinTheLimit() {
    var router = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getFirst());
    long end = stage.world.nanoTime() + Stage.LIMIT.toNanos();
    boolean answered = false;
    while (!answered && stage.world.nanoTime() < end) {
      var table = router.mirror().current().table(Stage.DATABASE, "fleet");
      answered = stage.await(stage.client.read(router, table, true));
    }
    return answered;
  }
}
