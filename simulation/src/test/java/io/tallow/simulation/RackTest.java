package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.placement.Cells;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole racks fail, while every answer is checked. It takes {@code -Dtallow.seeds}. */
final class RackTest {
  private static final List<String> RACKS = List.of("rack-1", "rack-2", "rack-3");

  /** The first rack has five of the eleven hosts, and each has a coordinator. */
  private static final int HOSTS = 11;

  private static String rackOf(String host) {
    int number = Integer.parseInt(host.substring("host-".length()));
    return RACKS.get(number > 9 ? 0 : (number - 1) % RACKS.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"rack-1", "rack-2", "rack-3"})
  void aSilentRackFailsOverAsOneWithinThreeSeconds(String rack) {
    Stage stage = stage(cluster -> cluster.rackOfHost = RackTest::rackOf);
    assertThat(risks(stage)).isEmpty();
    List<Machine> silent = machinesOf(stage.cluster, rack);

    silent.forEach(Machine::pause);

    assertThat(stage.timeToServe(gatewaysBeside(stage, silent))).isLessThan(Duration.ofSeconds(3));
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(stage.state().failovers())
        .isNotEmpty()
        .allMatch(failover -> rackOf(failover.host()).equals(rack));
    silent.forEach(Machine::resume);
    stage.settle();
  }

  /** Sixty hosts have two storage nodes each, and a tenant's seven tables move together. */
  @Test
  void aRacksRegionsSpreadEvenlyOverTheOtherHosts() {
    Stage stage =
        new Stage(
            1,
            null,
            cluster ->
                cluster.rackOfHost = host -> "rack-" + Integer.parseInt(host.substring(5)) % 6);
    stage.stopLoad();
    addHosts(stage.cluster, 60);
    for (int host = 1; host <= 60; host++) {
      stage.cluster.addNode("second-" + host, Role.STORAGE, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(3));
    List<ColumnDefinition> columns = Stage.createTable("", 0).columns();
    for (int tenant = 1; tenant <= 30; tenant++) {
      String name = "tenant_" + tenant;
      stage.await(
          stage.change(new SchemaChange.CreateDatabase(name, Database.Options.DEFAULT, false)));
      for (int table = 0; table < 7; table++) {
        stage.await(
            stage.change(
                new SchemaChange.CreateTable(
                    name, "t" + table, columns, "farm", 160 / tenant, 0, false)));
      }
    }
    stage.until("all have heirs", () -> stage.state().regions().countLeftTo(0) == 0);

    Map<List<String>, Integer> byRackAndHeir = new HashMap<>();
    for (Region region : stage.state().regions().all()) {
      String rack = stage.state().leases().get(region.lease()).node().rack();
      String heir = stage.state().leases().get(region.heir()).node().host();
      byRackAndHeir.merge(List.of(rack, heir), 1, Integer::sum);
    }
    int even = stage.state().regions().countOwned() / 6 / 50;
    assertThat(Collections.max(byRackAndHeir.values())).isLessThan(5 * even / 2);
  }

  @Test
  void storedDataMovesWhenHostsAreRestartedWithLabels() {
    Stage stage = stage(_ -> {});
    assertThat(risks(stage)).isEmpty();
    stage.cluster.rackOfHost = RackTest::rackOf;
    for (String host : stage.cluster.hosts()) {
      stage.cluster.onHost(host).forEach(machine -> stage.killForAWhile(machine, Duration.ZERO));
      stage.world.runFor(Duration.ofSeconds(1));
    }

    loseEachRackInTurn(stage);
  }

  @Test
  void tooFewRacksAndCoordinatorsThatShareOneAreReported() {
    Stage stage =
        new Stage(
            1, null, cluster -> cluster.rackOfHost = host -> host.equals("host-2") ? "b" : "a");

    assertThat(risks(stage))
        .containsExactly(
            "3 copies need disk nodes in as many racks, and they are in 2;"
                + " until then copies are only kept on different hosts",
            "coordinator-1 and coordinator-3 share the rack a,"
                + " whose loss would stop failovers and schema changes");
    assertThat(stage.region().contents().disks()).hasSize(3);
  }

  @Test
  void theLastDiskOfARackThatIsNeededIsNotDrained() {
    Stage stage = new Stage(1, null, cluster -> cluster.rackOfHost = RackTest::rackOf);

    assertThat(stage.run(new Operation.Drain("disk-2")).failure().message())
        .contains("3 copies need disk nodes on as many racks");
    assertThat(stage.run(new Operation.Drain("disk-4")).failure()).isNull();
  }

  @Test
  void aStorageNodeThatReportsItsRackFirstStillGetsANewLease() {
    Stage stage = new Stage(1, null, cluster -> cluster.rackOfHost = RackTest::rackOf);
    Node old = stage.state().node("storage-4");
    NodeIdentity restarted = old.identity().withBootId(old.identity().bootId() + 1);
    stage.world.machine("storage-4").losePower();

    stage.ask(new CoordinatorRequest.Register(restarted));
    stage.world.runFor(Duration.ofMillis(100));

    assertThat(stage.await(stage.ask(new CoordinatorRequest.AcquireLease(restarted, 0))).id())
        .isNotEqualTo(old.lease());
  }

  @Test
  void invariantsHoldWhileRacksFailAmongRandomFaults() {
    assertThat(SimulationTest.failuresOf(SimulationTest.seeds("1-10"), RackTest::runWithRackFaults))
        .isEmpty();
  }

  /**
   * Only the rack of the disk that may forget anyway loses its disks, as the fault model says. Some
   * clusters also grow until they split into cells.
   */
  private static Simulation.Summary runWithRackFaults(long seed) {
    Simulation simulation = new Simulation(seed);
    SimulatedCluster cluster = simulation.cluster;
    World world = simulation.world;
    cluster.rackOfHost = RackTest::rackOf;
    RunLog.attach(world, Assertions::fail);
    addHosts(cluster, 7);
    simulation.start();
    simulation.disturb();
    for (int fault = 0; fault < 4; fault++) {
      if (fault == 1 && seed % 5 == 0) {
        addHosts(cluster, Cells.MOST_DISKS + 2);
      }
      world.runFor(Duration.ofMillis(world.random().nextInt(7000)));
      List<Machine> any = machinesOf(cluster, RACKS.get(world.random().nextInt(RACKS.size())));
      switch (world.random().nextInt(4)) {
        case 0 -> any.forEach(Machine::pause);
        case 1 -> any.forEach(Machine::losePower);
        default ->
            machinesOf(cluster, rackOf(cluster.hostOf(simulation.faults.forgetful)))
                .forEach(RackTest::destroy);
      }
      world.runFor(Duration.ofMillis(world.random().nextInt(3000)));
      any.forEach(Machine::resume);
      cluster.machines().forEach(cluster::bootIfDown);
    }
    return simulation.finish();
  }

  /** Each comes back empty, and is refilled before the next is lost. */
  private static void loseEachRackInTurn(Stage stage) {
    for (String rack : RACKS) {
      awaitWhole(stage);
      List<Machine> lost = machinesOf(stage.cluster, rack);
      lost.forEach(RackTest::destroy);
      stage.timeToServe(gatewaysBeside(stage, lost));
      stage.world.runFor(Duration.ofSeconds(2));
      lost.forEach(stage.cluster::bootIfDown);
    }
    stage.settle();
  }

  private static void awaitWhole(Stage stage) {
    Reports.Nodes report;
    int tries = 0;
    do {
      stage.world.runFor(Duration.ofSeconds(3));
      report = stage.await(stage.ask(new AdminRequest.ListNodes()));
      assertThat(++tries).as("%s", report).isLessThan(20);
    } while (!report.rackRisks().isEmpty()
        || !report.nodes().stream().allMatch(node -> node.state().equals("up")));
  }

  private static void destroy(Machine machine) {
    machine.losePower();
    machine.replaceVolume(new SimulatedVolume());
  }

  private static Stage stage(Consumer<SimulatedCluster> beforeBoot) {
    Stage stage = new Stage(1, Duration.ofSeconds(4), beforeBoot);
    addHosts(stage.cluster, HOSTS);
    stage.world.runFor(Duration.ofSeconds(1));
    stage.await(stage.change(Stage.createTable("wide", 3 * HOSTS)));
    stage.world.runFor(Duration.ofSeconds(6));
    return stage;
  }

  private static void addHosts(SimulatedCluster cluster, int hosts) {
    for (int host = cluster.hosts().size() + 1; host <= hosts; host++) {
      cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
  }

  private static List<String> risks(Stage stage) {
    return stage.await(stage.ask(new AdminRequest.ListNodes())).rackRisks();
  }

  private static List<Machine> machinesOf(SimulatedCluster cluster, String rack) {
    return cluster.machines().stream()
        .filter(machine -> rackOf(cluster.hostOf(machine)).equals(rack))
        .toList();
  }

  private static List<Machine> gatewaysBeside(Stage stage, List<Machine> struck) {
    return stage.cluster.machines(Role.GATEWAY).stream()
        .filter(gateway -> !struck.contains(gateway))
        .toList();
  }
}
