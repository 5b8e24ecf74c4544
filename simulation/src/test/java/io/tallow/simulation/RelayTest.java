package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.wire.Address;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts around which a coordinator would be the nearest way, or the only one. */
final class RelayTest {
  private final Set<String> carriedByCoordinators = new TreeSet<>();
  private Stage stage;

  static LongStream seeds() {
    return SimulationTest.seeds("1-3");
  }

  @AfterEach
  void coordinatorsCarriedOnlyPingsAndProbes() {
    assertThat(carriedByCoordinators)
        .isSubsetOf(PeerRequest.Ping.class.getName(), Probe.class.getName());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGatewayThatIsCutFromAllOwnersIsShownOtherRelays(long seed) {
    begin(seed);
    Machine gateway = stage.world.machine("gateway-1");
    stage.cut(List.of(gateway), Role.STORAGE);

    assertThat(stage.timeToServe(List.of(gateway))).isLessThan(Duration.ofSeconds(3));
    assertThat(stage.results("failover")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGatewayThatReachesOnlyCoordinatorsSendsItsClientsAway(long seed) {
    begin(seed);
    Machine gateway = stage.world.machine("gateway-1");
    cutFromAllButCoordinators(List.of(gateway));

    assertThat(
            stage.world.runUntil(
                () -> !stage.cluster.router(gateway).isFit(), Duration.ofSeconds(5)))
        .isTrue();
    assertThat(stage.timeToServe(stage.gatewaysOff("host-1"))).isLessThan(Duration.ofSeconds(1));
    assertThat(stage.results("failover")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHostThatReachesOnlyCoordinatorsLosesItsRegions(long seed) {
    begin(seed);
    cutFromAllButCoordinators(stage.cluster.onHost("host-5"));

    assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
        .isLessThan(Duration.ofSeconds(10));
    for (int second = 0; second < 30; second++) {
      stage.world.runFor(Duration.ofSeconds(1));
      assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
          .isLessThan(Duration.ofSeconds(1));
    }
    assertThat(stage.regionsOn("storage-5")).isZero();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLeaderThatReachesOnlyItsFollowersHandsOverAndGivesUpOnNobody(long seed) {
    begin(seed);
    Machine leader = stage.leader();
    cutFromAllButCoordinators(List.of(leader));

    assertThat(stage.world.runUntil(() -> !stage.leader().equals(leader), Duration.ofSeconds(10)))
        .isTrue();
    stage.await(stage.change(Stage.addColumn("pitch")));
    assertThat(stage.results("failover")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNodeThatStartsWhileItIsCutFromTheLeaderGetsALease(long seed) {
    begin(seed);
    Machine node = stage.world.machine("storage-5");
    long lease = stage.state().node("storage-5").lease();
    stage.world.links().cutBothWays(node.address(), stage.leader().address());
    stage.killForAWhile(node, Duration.ofSeconds(1));

    stage.until("it has a new lease", () -> stage.state().node("storage-5").lease() > lease);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void newNodesJoinWhileTheyAreCutFromTheLeader(long seed) {
    begin(new Stage(seed, null, SimulatedCluster::holdRealElections));
    Machine leader = stage.leader();
    List<String> names = List.of("DISK", "STORAGE", "GATEWAY");
    for (String name : names) {
      stage.world.links().cutBothWays(stage.world.machine(name).address(), leader.address());
      stage.cluster.addNode(name, Role.valueOf(name), "host-8");
    }

    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(stage.leader()).isSameAs(leader);
    assertThat(names).allMatch(name -> stage.state().findNode(name) != null);
    Lease lease = stage.state().leases().findLive(stage.state().node("STORAGE").lease());
    assertThat(lease.segments()).isNotEmpty();
    assertThat(stage.timeToServe(List.of(stage.world.machine("GATEWAY"))))
        .isLessThan(Duration.ofSeconds(1));
  }

  private void begin(long seed) {
    begin(Stage.onSevenHosts(seed));
  }

  private void begin(Stage given) {
    stage = given;
    List<Address> coordinators =
        stage.cluster.machines(Role.COORDINATOR).stream().map(Machine::address).toList();
    stage
        .world
        .links()
        .observeWith((node, request, _, _) -> {
          if (coordinators.contains(node) && request instanceof PeerRequest.Relay relay) {
            carriedByCoordinators.add(relay.request().getClass().getName());
          }
        });
  }

  private void cutFromAllButCoordinators(List<Machine> machines) {
    List<Machine> others = new ArrayList<>(stage.cluster.machines());
    others.removeAll(stage.cluster.machines(Role.COORDINATOR));
    others.removeAll(machines);
    for (Machine one : machines) {
      others.forEach(other -> stage.world.links().cutBothWays(one.address(), other.address()));
    }
  }
}
