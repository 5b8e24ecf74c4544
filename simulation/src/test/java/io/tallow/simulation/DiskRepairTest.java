package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Placement;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disk nodes come and go under load, while every answer is checked. */
class DiskRepairTest {
  private Simulation simulation;
  private SimulatedCluster cluster;
  private World world;
  private int operations;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void survivesTheDestructionOfEveryFirstDisk(int seed) {
    start(seed);
    List<Machine> first = cluster.machines(Role.DISK);
    for (int i = 0; i < first.size(); i++) {
      Machine victim = first.get(i);
      cluster.destroy(victim);
      cluster.addDisk("new-" + i, "host-" + (i + 1));
      world.runFor(Duration.ofSeconds(1));
      assertThat(ask(new AdminRequest.ListNodes()).nodes())
          .filteredOn(node -> node.missingCopies() > 0)
          .extracting(Reports.Node::node)
          .containsExactly(nameOf(victim));
      if (i % 2 == 0) {
        // Nobody asks for this repair.
        await("the repair", () -> state().regions().countPlacedOn(nameOf(victim)) == 0);
      }
      assertThat(run(new Operation.RemoveNode(nameOf(victim))).state()).isEqualTo("succeeded");
      awaitAllUp();
      assertThreeHosts();
    }
    simulation.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void survivesTheEmptyingOfEveryDiskInTurn(int seed) {
    start(seed);
    for (Machine disk : cluster.machines(Role.DISK)) {
      disk.replaceVolume(new SimulatedVolume());
      world.runFor(Duration.ofSeconds(1));
      cluster.bootIfDown(disk);
      awaitAllUp();
    }
    simulation.finish();
  }

  @Test
  void aDrainedDiskHoldsNoObjectsAndIsNeededByNothing() {
    start(1);
    Machine disk = world.machine("disk-2");
    assertThat(objectsOn(disk)).isNotEmpty();
    assertThat(run(new Operation.Drain("disk-2")).state()).isEqualTo("succeeded");
    assertThat(objectsOn(disk)).isEmpty();
    assertThat(state().isNeeded(state().node("disk-2"))).isFalse();
    assertThreeHosts();
    assertThat(run(new Operation.Drain("disk-3")).error()).contains("add one first");

    cluster.destroy(disk);
    world.runFor(Duration.ofSeconds(3));
    run(new Operation.RemoveNode("disk-2"));
    world.machine("disk-1").replaceVolume(new SimulatedVolume());
    simulation.finish();
  }

  @Test
  void withTwoHostsLeftRegionsKeepTwoCopiesUntilAThirdComes() {
    start(1);
    for (String name : List.of("disk-3", "disk-4")) {
      cluster.destroy(world.machine(name));
      world.runFor(Duration.ofSeconds(3));
      assertThat(run(new Operation.RemoveNode(name)).state()).isEqualTo("succeeded");
      awaitAllUp();
    }
    assertThat(state().regions().all()).allMatch(region -> region.contents().disks().size() == 2);

    cluster.addDisk("new", "host-5");
    await(
        "the third copies",
        () -> state().regions().countPlacedOn("new") == state().regions().all().size());
    awaitAllUp();
    assertThat(objectsOn(world.machine("new"))).isNotEmpty();
    simulation.finish();
  }

  @Test
  void aNewDiskGetsItsShareAndThenNothingMoves() {
    start(1);
    while (state().regions().all().size() < 24) {
      List<Region> regions = List.copyOf(state().regions().all());
      run(new Operation.SplitRegion(regions.get(world.random().nextInt(regions.size())).id()));
    }
    cluster.addDisk("new", "host-5");
    world.runFor(Duration.ofSeconds(20));
    List<Integer> shares =
        cluster.machines(Role.DISK).stream()
            .map(disk -> state().regions().countPlacedOn(nameOf(disk)))
            .toList();
    assertThat(Collections.max(shares) - Collections.min(shares))
        .as("%s", shares)
        .isLessThanOrEqualTo(3);
    assertThreeHosts();

    List<Placement> settled = placements();
    world.runFor(Duration.ofSeconds(20));
    assertThat(placements()).isEqualTo(settled);
    simulation.finish();
  }

  @Test
  void aFullDiskIsRelievedOfItsRegions() {
    start(1);
    Machine disk = world.machine("disk-1");
    disk.volume().setFreeBytes(1 << 19);
    await("the relief", () -> state().regions().countPlacedOn("disk-1") == 0);
    disk.volume().setFreeBytes(1L << 40);
    awaitAllUp();
    simulation.finish();
  }

  @Test
  void queriesGoOnWhileEveryDiskIsFullAlsoAfterARestart() {
    start(1);
    cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(1 << 19));
    world.runFor(Duration.ofSeconds(10));
    assertOnlyQueriesSucceed();
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::bootIfDown);
    world.runFor(Duration.ofSeconds(30));
    assertOnlyQueriesSucceed();

    cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(1L << 40));
    awaitAllUp();
    simulation.finish();
  }

  private void assertOnlyQueriesSucceed() {
    Simulation.Summary before = simulation.summary();
    world.runFor(Duration.ofSeconds(10));
    assertThat(simulation.summary().acknowledgedWrites()).isEqualTo(before.acknowledgedWrites());
    assertThat(simulation.summary().checkedAnswers()).isGreaterThan(before.checkedAnswers() + 30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aFailoverWaitsUntilItIsForcedAndLosesOnlyWhatTheLastDiskNeverHad(int seed) {
    LogCopies copies = new LogCopies();
    simulation = new Simulation(seed);
    simulation.alsoObserveWith(copies);
    start();
    long lease = state().regions().all().iterator().next().lease();
    assertThat(run(new Operation.ForceSeal(lease)).error()).contains("no failover is waiting");

    Segment open = state().leases().get(lease).lastSegment();
    List<NodeIdentity> replicas = open.replicas();
    world.machine(state().leases().get(lease).node().name()).pause();
    world.runFor(Duration.ofMillis(100));
    world.machine(replicas.get(0).name()).kill();
    world.machine(replicas.get(1).name()).kill();
    world.runFor(Duration.ofSeconds(15));
    assertThat(state().regions().countOwnedBy(lease)).isPositive();

    simulation.history.acceptLossOf(copies.batchesMissingOn(replicas.get(2), open));
    assertThat(run(new Operation.ForceSeal(lease)).state()).isEqualTo("succeeded");
    await("the failover", () -> state().regions().countOwnedBy(lease) == 0);
    simulation.finish();
  }

  private void start(long seed) {
    simulation = new Simulation(seed);
    start();
  }

  private void start() {
    cluster = simulation.cluster;
    world = simulation.world;
    simulation.start();
    world.runFor(Duration.ofSeconds(15));
  }

  private Reports.Procedure run(Operation operation) {
    long id = ask(new AdminRequest.StartOperation(operation, "repair" + operations++)).id();
    await(
        operation.toString(),
        () -> ask(new AdminRequest.AwaitProcedure(id, 0)).finishedAtMillis() > 0);
    return ask(new AdminRequest.AwaitProcedure(id, 0));
  }

  private void awaitAllUp() {
    world.runFor(Duration.ofSeconds(1));
    await(
        "all nodes to be up",
        () ->
            ask(new AdminRequest.ListNodes()).nodes().stream()
                .allMatch(node -> node.state().equals("up")));
  }

  private void await(String what, BooleanSupplier condition) {
    simulation.eventually(
        () -> "waiting for " + what,
        () -> CompletableFuture.completedFuture(condition.getAsBoolean()));
  }

  private <R> R ask(CoordinatorRequest<R> request) {
    return world.await(simulation.operator.ask(request));
  }

  private void assertThreeHosts() {
    for (Placement placement : placements()) {
      assertThat(placement.disks())
          .extracting(NodeIdentity::host)
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }

  private List<Placement> placements() {
    return state().regions().all().stream().map(state()::placement).toList();
  }

  private ClusterState state() {
    return cluster.committedState();
  }

  private static List<String> objectsOn(Machine disk) {
    return disk.volume().paths().stream().filter(path -> path.startsWith("objects/")).toList();
  }

  private static String nameOf(Machine machine) {
    return machine.address().host();
  }
}
