package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Node;
import io.tallow.model.AlterAction;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Who talks to the leader for a cell. */
final class DeputiesTest {
  private static Stage withADeputy(long seed) {
    Stage stage = Stage.onSevenHosts(Stage.withDeputy(seed, true));
    stage.world.runFor(Duration.ofSeconds(2));
    return stage;
  }

  /** What can happen to a deputy alone. */
  enum Mishap {
    KILLED,
    PAUSED,
    CUT_FROM_COORDINATORS,
    CUT_FROM_ALL,
    LOSES_PACKETS;

    void strike(Stage stage, Machine deputy) {
      switch (this) {
        case KILLED -> deputy.kill();
        case PAUSED -> deputy.pause();
        case CUT_FROM_COORDINATORS -> stage.cut(List.of(deputy), Role.COORDINATOR);
        case CUT_FROM_ALL ->
            stage.cluster.machines().stream()
                .filter(other -> !other.equals(deputy))
                .forEach(
                    other -> stage.world.links().cutBothWays(deputy.address(), other.address()));
        case LOSES_PACKETS ->
            Impairment.PACKET_LOSS.apply(stage.world, List.of(deputy), stage.cluster.machines());
      }
    }
  }

  static Stream<Arguments> mishaps() {
    return SimulationTest.seeds("1-2")
        .boxed()
        .flatMap(seed -> Stream.of(Mishap.values()).map(kind -> Arguments.of(kind, seed)));
  }

  /** Returns a host with neither a voter nor the deputy. */
  private static String anotherHost(Stage stage) {
    return stage.cluster.hostOf(deputies(stage).getFirst()).equals("host-5") ? "host-6" : "host-5";
  }

  private static String storageOn(String host) {
    return host.replace("host", "storage");
  }

  private static List<Machine> deputies(Stage stage) {
    return stage.cluster.machines(Role.STORAGE).stream()
        .map(stage.cluster::deputyOf)
        .distinct()
        .toList();
  }

  @Test
  void aSingleCellHasNone() {
    Stage stage = new Stage(1, null, cluster -> cluster.deputiesAlways = false);
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(deputies(stage)).containsOnlyNulls();
  }

  @Test
  void thereIsNoneAtVersionFive() {
    Stage stage =
        new Stage(
            1,
            null,
            cluster -> {
              cluster.deputiesAlways = true;
              cluster.install(cluster.machines(Role.COORDINATOR).getLast(), new VersionRange(5, 5));
            });
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(deputies(stage)).containsOnlyNulls();
  }

  @Test
  void aSilentDeputyIsReplaced() {
    Stage stage = withADeputy(1);
    assertThat(deputies(stage)).hasSize(1).doesNotContainNull();
    Machine first = deputies(stage).getFirst();

    first.losePower();
    stage.world.runFor(Duration.ofMillis(1500));

    assertThat(deputies(stage)).hasSize(1).doesNotContainNull().doesNotContain(first);
  }

  @Test
  void aCalmNodeIsProbedOnlyByItsDeputy() {
    Stage stage = withADeputy(1);
    Machine storage = stage.world.machine("storage-1");
    stage.stopLoad();
    stage.world.runFor(Duration.ofSeconds(10));
    int[] probes = {0};
    List<Integer> withheld = new ArrayList<>();
    int[] reports = {0};
    stage
        .world
        .links()
        .observeWith((node, request, _, _) -> {
          probes[0] += request instanceof Probe && node.equals(storage.address()) ? 1 : 0;
          if (request instanceof DeputyRequest.WatchCell orders) {
            reports[0]++;
            withheld.addAll(orders.withheld());
          }
        });

    stage.world.runFor(Duration.ofSeconds(10));

    // Each is held for about 100 ms.
    assertThat(reports[0]).isBetween(90, 110);
    assertThat(probes[0]).isBetween(100, 130);
    assertThat(withheld).isEmpty();
    assertThat(stage.report("storage-1").health()).isEqualTo("healthy");
  }

  @ParameterizedTest
  @MethodSource("mishaps")
  void aDeputysMishapCountsAgainstNoOtherHost(Mishap mishap, long seed) {
    Stage stage = withADeputy(seed);
    Machine deputy = deputies(stage).getFirst();
    List<String> others =
        stage.state().nodes().stream()
            .filter(node -> !node.identity().host().equals(stage.cluster.hostOf(deputy)))
            .map(Node::name)
            .toList();

    mishap.strike(stage, deputy);
    for (int second = 0; second < 15; second++) {
      stage.world.runFor(Duration.ofSeconds(1));
      assertThat(others)
          .allSatisfy(node -> assertThat(stage.report(node).health()).isIn("healthy", "suspect"));
    }

    assertThat(stage.results("failover")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("mishaps")
  void aNodeThatFallsSilentAmidADeputysMishapIsGivenUpSoon(Mishap mishap, long seed) {
    Stage stage = withADeputy(seed);
    String host = anotherHost(stage);
    long lease = stage.state().node(storageOn(host)).lease();

    mishap.strike(stage, deputies(stage).getFirst());
    stage.world.machine(storageOn(host)).pause();
    stage.world.runFor(Duration.ofMillis(1200));

    assertThat(stage.state().leases().findLive(lease)).isNull();
    stage.awaitService();
    assertThat(stage.results("failover")).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("mishaps")
  void aSlowHostIsEmptiedAmidADeputysMishap(Mishap mishap, long seed) {
    Stage stage = withADeputy(seed);
    String host = anotherHost(stage);

    mishap.strike(stage, deputies(stage).getFirst());
    Impairment.DELAY.apply(stage.world, stage.cluster.onHost(host), stage.cluster.machines());
    stage.world.runFor(Duration.ofSeconds(12));

    assertThat(stage.regionsOn(storageOn(host))).isZero();
    assertThat(stage.results("failover"))
        .allMatch(result -> result.subject().startsWith(storageOn(host)));
  }

  @Test
  void anElectionMovesNoDeputy() {
    Stage stage = withADeputy(1);
    stage.world.runFor(Duration.ofSeconds(31));
    List<Machine> before = deputies(stage);

    stage.leader().kill();
    stage.world.runFor(Duration.ofSeconds(3));

    assertThat(deputies(stage)).isEqualTo(before);
  }

  /** S24. */
  @Test
  void aDeputyWhoseHostIsAheadHidesAndDeletesNothing() {
    Stage stage = withADeputy(1);
    stage.await(stage.change(Stage.alter(new AlterAction.SetTtl(Duration.ofDays(30).toNanos()))));
    stage.world.runFor(Duration.ofSeconds(31));
    stage.stopLoad();
    var written = stage.cells(Stage.DATABASE, "fleet");

    stage
        .cluster
        .sameHost(deputies(stage).getFirst())
        .forEach(machine -> machine.shiftWallClock(Duration.ofDays(365)));
    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(stage.cells(Stage.DATABASE, "fleet")).isNotEmpty().isEqualTo(written);
  }

  /** S24. The leader probes three of the seven hosts itself. */
  @Test
  void theClocksOfDelegatedHostsOutvoteTheCoordinatorsHosts() {
    Stage stage = withADeputy(1);
    stage.await(stage.change(Stage.alter(new AlterAction.SetTtl(Duration.ofDays(30).toNanos()))));
    stage.stopLoad();
    var written = stage.cells(Stage.DATABASE, "fleet");

    Stream.of("host-1", "host-2", "host-3")
        .flatMap(host -> stage.cluster.onHost(host).stream())
        .forEach(machine -> machine.shiftWallClock(Duration.ofDays(365)));
    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(stage.cells(Stage.DATABASE, "fleet")).isNotEmpty().isEqualTo(written);
  }

  @Test
  void aDeputyStopsProbingWhenThereIsNoLeader() {
    Stage stage = withADeputy(1);
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(1));
    List<Request<?>> requests = new ArrayList<>();
    stage.world.links().observeWith((_, request, _, _) -> requests.add(request));

    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(requests).isNotEmpty().noneMatch(Probe.class::isInstance);
  }
}
