package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.simulated.Links;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The coordinators die just after ordering a region to split (S8), while every answer is checked.
 * It takes {@code -Dtallow.seeds}.
 */
final class AbandonedSplitTest {
  @Test
  void theChildrenServeMeanwhileAndKeepThoseWritesWhicheverOwnerThenDies() {
    assertThat(SimulationTest.failuresOf(SimulationTest.seeds("1-24"), AbandonedSplitTest::abandon))
        .isEmpty();
  }

  private static Stage abandon(long seed) {
    var stage = new Stage(seed, Duration.ofMinutes(3));
    Region parent = stage.region();
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    Duration delay = Duration.ofNanos(stage.world.random().nextLong(8_000_000));
    stage.atCommit(
        () -> stage.now(parent).tenure().isPromised(),
        () -> stage.world.schedule(delay, () -> coordinators.forEach(Machine::kill)));
    // Rows that arrive after the last flush are only in the parent's log.
    stage.slowLoad(Duration.ofMillis(4));
    stage.world.runFor(Duration.ofMillis(100));
    stage.start(new Operation.SplitRegion(parent.id()));
    stage.until("the order to split", () -> coordinators.stream().noneMatch(Machine::isRunning));
    stage.slowLoad(Duration.ofMillis(80));

    assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
        .isLessThan(Duration.ofSeconds(3));

    stage.world.runFor(Duration.ofSeconds(2));
    stage.cluster.machines(Role.STORAGE).stream()
        .filter(_ -> stage.world.random().nextBoolean())
        .forEach(Machine::kill);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.await(stage.change(Stage.addColumn("later")));
    stage.settle();
    assertThat(stage.regions("fleet")).hasSize(4);
    return stage;
  }

  /** Their heirs have then read the parent's log, and take over from those copies (S16). */
  @Test
  void childrenThatHaveNotFlushedFailOver() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-8"), AbandonedSplitTest::failOverUnflushed))
        .isEmpty();
  }

  private static Stage failOverUnflushed(long seed) {
    var stage = new Stage(seed, Duration.ofMinutes(3));
    Region parent = stage.region();
    var links =
        stage.cluster.holdStorageCalls((_, call) -> call instanceof DiskRequest.LinkObjects);
    stage.start(new Operation.SplitRegion(parent.id()));
    stage.world.runFor(Duration.ofSeconds(1));
    stage.cluster.dropStorageCalls((_, call) -> call instanceof DiskRequest.PutObject);
    links.complete(null);
    stage.world.runFor(Duration.ofSeconds(20));
    assertThat(stage.regions("fleet"))
        .filteredOn(each -> !each.contents().replay().isEmpty())
        .hasSize(2);

    stage.world.machine(stage.firstOwner).kill();
    stage.awaitService();
    return stage;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesGoOnThoughAColumnIsBeingAdded(boolean isSplit) {
    var stage = new Stage(1);
    stage.hold("commit", true);
    stage.change(Stage.addColumn("later"));
    abandonAtTheRelease(stage, isSplit);

    for (Machine gateway : stage.cluster.machines(Role.GATEWAY)) {
      Router router = stage.cluster.router(gateway);
      for (int write = 0; write < 20; write++) {
        var table = router.mirror().current().table(Stage.DATABASE, "fleet");
        assertThat(stage.await(stage.client.write(router, table))).isTrue();
      }
    }
  }

  private static void abandonAtTheRelease(Stage stage, boolean isSplit) {
    long id = stage.region().id();
    stage.world.runFor(Duration.ofSeconds(1));
    stage
        .world
        .links()
        .observeWith(
            atEachRelease(() -> stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill)));
    stage.start(
        isSplit ? new Operation.SplitRegion(id) : new Operation.MoveRegion(id, stage.bystander));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.state().regions().get(id).tenure().isPromised()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE fleet", "DROP TABLE fleet"})
  void aChangeThatWasConfirmedBeforeTheOrderCallsTheSplitOff(String statement) {
    var stage = new Stage(1);
    stage.stopLoad();
    Region parent = stage.region();
    var before = stage.cells(Stage.DATABASE, "fleet");
    var client = new TextClient(stage.world, stage.cluster);
    stage.hold("commit", true);
    client.sql(Stage.DATABASE, statement);
    stage.world.runFor(Duration.ofMillis(500));
    stage.cluster.distortConfirmations(status ->
        status.state() == RegionState.RELEASED
            ? new RegionStatus(
                status.regionId(), status.epoch(), status.index(), RegionState.RELEASING, 0)
            : status);
    stage.start(new Operation.SplitRegion(parent.id()));
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(stage.now(parent).tenure().isPromised()).isTrue();

    stage.hold("commit", false);
    stage.until("the change commits", () -> stage.now(parent).hidden());
    stage.cluster.distortConfirmations(status -> status);
    stage.until("all ends", () -> stage.ledger().unfinished().isEmpty());
    stage.await(client.sql(Stage.DATABASE, "UNDROP TABLE fleet"));

    assertThat(stage.regions("fleet")).hasSize(3);
    assertThat(stage.cells(Stage.DATABASE, "fleet").values())
        .containsExactlyInAnyOrderElementsOf(before.values());
  }

  @Test
  void invariantsHoldWhenMovesAndSplitsAreAbandonedAmongRandomFaults() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-40"), AbandonedSplitTest::amongFaults))
        .isEmpty();
  }

  private static Simulation.Summary amongFaults(long seed) {
    var simulation = new Simulation(seed);
    RandomGenerator random = simulation.world.random();
    List<Machine> coordinators = simulation.cluster.machines(Role.COORDINATOR);
    simulation.start();
    long end = simulation.world.nanoTime() + Simulation.FAULTY_TIME.toNanos();
    simulation.alsoObserveWith(
        atEachRelease(() -> {
          if (simulation.world.nanoTime() < end && random.nextBoolean()) {
            coordinators.forEach(Machine::kill);
            simulation.world.schedule(
                Duration.ofMillis(random.nextInt(800, 3000)),
                () -> coordinators.forEach(simulation.cluster::bootIfDown));
          }
        }));
    simulation.disturb();
    while (simulation.world.nanoTime() < end) {
      simulation.operator.reshape();
      simulation.world.runFor(Duration.ofMillis(500));
    }
    return simulation.finish();
  }

  private static Links.Observer atEachRelease(Runnable fault) {
    return (_, _, reply, _) -> {
      if (reply instanceof Applied applied
          && applied.regions().stream()
              .anyMatch(status -> status.state() == RegionState.RELEASED)) {
        fault.run();
      }
    };
  }
}
