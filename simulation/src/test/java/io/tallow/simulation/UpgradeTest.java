package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.coordinator.state.Node;
import io.tallow.model.version.Feature;
import io.tallow.model.version.Tagged;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mixes this build's nodes with those of the last release, under checked writes and queries. */
final class UpgradeTest {
  private static final VersionRange THIS = VersionRange.OF_THIS_BUILD;
  private static final VersionRange LAST = new VersionRange(THIS.oldest(), THIS.oldest());

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nodesGoForthAndBackUntilTheLastOneLetsTheVersionRise(long seed) {
    Stage stage = foundedByTheLastRelease(seed);
    List<Machine> machines = new ArrayList<>(stage.cluster.machines());
    Collections.shuffle(machines, stage.world.random());
    machines.subList(0, 6).forEach(machine -> install(stage, machine, THIS));
    machines.subList(0, 3).forEach(machine -> install(stage, machine, LAST));
    for (Machine machine : machines.reversed()) {
      assertThatThrownBy(() -> raise(stage)).hasMessageContaining("cannot turn on version");
      install(stage, machine, THIS);
    }
    assertThat(stage.state().version()).isEqualTo(LAST.newest());
    assertThat(stage.cluster.isOn(Feature.STAMPS)).containsOnly(false);
    raise(stage);
    stage.world.runFor(Duration.ofSeconds(1));
    stage.settle();
    assertThat(stage.cluster.isOn(Feature.STAMPS)).containsOnly(true);
    assertThat(stage.state().version()).isEqualTo(THIS.newest());
  }

  /** {@code -Dtallow.seeds=FIRST-LAST} picks other seeds. */
  @Test
  void nothingNewIsSentOrStoredBeforeTheVersionIsOn() {
    assertThat(
            SimulationTest.failuresOf(SimulationTest.seeds("1-8"), UpgradeTest::runBeforeTheRise))
        .isEmpty();
  }

  private static Simulation.Summary runBeforeTheRise(long seed) {
    var simulation = new Simulation(seed);
    simulation
        .cluster
        .machines(Role.COORDINATOR)
        .forEach(machine -> simulation.cluster.install(machine, LAST));
    simulation.start();
    simulation
        .cluster
        .machines(Role.COORDINATOR)
        .forEach(machine -> simulation.cluster.restartAs(machine, THIS));
    Set<String> early = new TreeSet<>();
    simulation
        .world
        .links()
        .observeWith((_, request, reply, _) -> {
          if (Tagged.versionNeededBy(Arrays.asList(request, reply)) > LAST.newest()) {
            early.add(request.getClass().getSimpleName());
          }
        });
    simulation.disturb();
    simulation.world.runFor(Simulation.FAULTY_TIME);
    Simulation.Summary summary = simulation.finish();
    assertThat(early).isEmpty();
    assertThat(Tagged.versionNeededBy(simulation.cluster.committed().snapshot()))
        .isLessThanOrEqualTo(LAST.newest());
    return summary;
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage-1", "disk-1", "gateway-1"})
  void aNodeThatAnswersAsRelease050DoesNotJoin(String name) {
    Stage stage = foundedByTheLastRelease(4);
    stage.cluster.machines().forEach(machine -> install(stage, machine, THIS));
    Machine machine = stage.world.machine(name);
    stage.cluster.skipsSnapshotOrders.add(machine);

    stage.cluster.restartAs(machine, LAST);
    stage.world.runFor(Duration.ofSeconds(10));

    Node node = stage.state().node(name);
    assertThat(stage.state().versionsOf(node.identity())).isNotEqualTo(LAST);
    assertThat(stage.state().leases().findLive(node.lease())).isNull();
    stage.cluster.skipsSnapshotOrders.clear();
    install(stage, machine, LAST);
    stage.settle();
  }

  @Test
  void aNewLeaderTakesTheLeaseOfSuchANode() {
    Stage stage = foundedByTheLastRelease(4);
    stage.cluster.skipsSnapshotOrders.add(stage.world.machine(stage.firstOwner));

    stage.cluster.machines(Role.COORDINATOR).forEach(machine -> install(stage, machine, THIS));
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stage.state().leases().findLive(stage.state().node(stage.firstOwner).lease()))
        .isNull();
    stage.settle();
  }

  @Test
  void anOlderNodeGetsNoLeaseOnceTheVersionHasRisen() {
    Stage stage = foundedByTheLastRelease(4);
    stage.cluster.machines().forEach(machine -> install(stage, machine, THIS));
    raise(stage);
    stage.cluster.restartAs(stage.world.machine(stage.firstOwner), LAST);
    stage.world.runFor(Duration.ofSeconds(10));
    stage.settle();
    assertThat(stage.state().leases().findLive(stage.state().node(stage.firstOwner).lease()))
        .isNull();
  }

  @Test
  void anOlderGatewayAnswers503OnceTheVersionHasRisen() {
    Stage stage = foundedByTheLastRelease(4);
    stage.cluster.machines().forEach(machine -> install(stage, machine, THIS));
    raise(stage);
    stage.stopLoad();
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    stage.cluster.restartAs(gateway, LAST);
    stage.world.runFor(Duration.ofSeconds(10));

    var client = new TextClient(stage.world, stage.cluster, gateway);
    assertThat(stage.await(client.write(Stage.DATABASE, "t n=1i 1")).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-1", "coordinator-2", "coordinator-3"})
  void aNewClusterWithOneOlderCoordinatorRunsAtItsVersion(String older) {
    Stage stage = foundedByThisBuildExcept(older);
    stage.settle();
    assertThat(stage.state().version()).isEqualTo(LAST.newest());
  }

  @Test
  void aNewClusterOfOneBuildRunsAtItsNewestVersion() {
    assertThat(foundedByThisBuildExcept("nobody").state().version()).isEqualTo(THIS.newest());
  }

  @Test
  void aNewClusterTakesNoDatabaseBeforeItHasRisen() {
    var world = new World(6);
    var consensus = new IdealConsensus(world, new Invariant.Violations(world));
    var cluster = new SimulatedCluster(world, consensus);
    Machine late = cluster.machines(Role.COORDINATOR).getLast();
    cluster.machines().stream().filter(each -> !each.equals(late)).forEach(cluster::bootIfDown);
    world.schedule(Duration.ofSeconds(10), () -> cluster.bootIfDown(late));
    world.runFor(Duration.ofSeconds(2));

    assertThat(new TextClient(world, cluster).decide(null, "CREATE DATABASE d").error()).isEmpty();

    assertThat(cluster.committed().cluster().version()).isEqualTo(THIS.newest());
  }

  @Test
  void aNewClusterRefusesNoFeatureThatItIsAboutToHave() {
    var world = new World(6);
    var consensus = new IdealConsensus(world, new Invariant.Violations(world));
    var cluster = new SimulatedCluster(world, consensus);
    Machine late = cluster.machines(Role.COORDINATOR).getLast();
    cluster.machines().stream().filter(each -> !each.equals(late)).forEach(cluster::bootIfDown);
    world.runFor(Duration.ofSeconds(2));
    Machine gateway = cluster.machines(Role.GATEWAY).getFirst();

    var required = cluster.router(gateway).require(Feature.ARCHIVE, "an archive");
    world.runFor(Duration.ofMillis(500));
    assertThat(required.exceptionNow()).hasMessageContaining("waits for all its coordinators");
    cluster.bootIfDown(late);
    world.runFor(Duration.ofSeconds(3));

    assertThat(cluster.router(gateway).require(Feature.ARCHIVE, "an archive")).isCompleted();
  }

  @Test
  void anUpgradedClusterRefusesAFeatureUntilItIsTurnedOn() {
    Stage stage = foundedByThisBuildExcept("coordinator-1");
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();

    var required = stage.cluster.router(gateway).require(Feature.ARCHIVE, "an archive");
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(required.exceptionNow()).hasMessageContaining("--turn-on");
  }

  @Test
  void aNewClusterRisesEvenIfItsFirstLeaderDies() {
    var world = new World(6);
    var consensus = new IdealConsensus(world, new Invariant.Violations(world));
    var cluster = new SimulatedCluster(world, consensus);
    consensus.afterEachCommit(() -> {
      Machine first = world.machine(consensus.leaderName().orElseThrow());
      first.kill();
      world.schedule(Duration.ofSeconds(2), () -> cluster.bootIfDown(first));
      consensus.afterEachCommit(() -> {});
    });
    cluster.machines().forEach(cluster::bootIfDown);
    world.runFor(Duration.ofSeconds(6));
    assertThat(cluster.committed().cluster().version()).isEqualTo(THIS.newest());
  }

  private static Stage foundedByThisBuildExcept(String older) {
    return new Stage(
        5,
        null,
        cluster ->
            cluster.machines().stream()
                .filter(machine -> machine.address().host().equals(older))
                .forEach(machine -> cluster.install(machine, LAST)));
  }

  private static Stage foundedByTheLastRelease(long seed) {
    return new Stage(
        seed,
        null,
        cluster -> cluster.machines().forEach(machine -> cluster.install(machine, LAST)));
  }

  private static void raise(Stage stage) {
    stage.await(stage.ask(new AdminRequest.RaiseVersion(THIS.newest())));
  }

  private static void install(Stage stage, Machine machine, VersionRange build) {
    stage.cluster.restartAs(machine, build);
    stage.world.runFor(Duration.ofMillis(500));
    stage.until(
        "it reports its build",
        () ->
            stage.state().nodes().stream()
                .map(Node::identity)
                .filter(node -> node.address().equals(machine.address()))
                .anyMatch(node -> build.equals(stage.state().versionsOf(node))));
    stage.awaitService();
  }
}
