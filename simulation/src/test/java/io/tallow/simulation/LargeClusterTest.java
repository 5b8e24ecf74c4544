package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.placement.HeirChooser;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What must not grow with the cluster. */
final class LargeClusterTest {
  private final Stage stage = new Stage(3);

  @Test
  void aTenantStaysOnSomeNodesThroughAFailover() {
    growTo(100);
    stage.await(stage.change(Stage.createTable("wide", 200)));
    List<Long> owners = owners();
    assertThat(owners).hasSize(60);

    stage.owner(stage.regions("wide").getFirst()).kill();
    stage.world.runFor(Duration.ofMillis(500));

    assertThat(owners()).hasSize(59).isSubsetOf(owners);
  }

  @Test
  void aTenantThatFillsItsNodesTakesMore() {
    growTo(100);
    stage.await(stage.change(Stage.createTable("wide", 3000)));

    double average = stage.state().regions().all().size() / 100.0;
    assertThat(owners())
        .hasSizeGreaterThan(64)
        .allMatch(lease -> stage.state().regions().countOwnedBy(lease) <= 1.25 * average + 9);
  }

  @Test
  void aStorageNodesRegionsAreOnFewDisks() {
    growTo(100);
    stage.await(stage.change(Stage.createTable("wide", 1024)));

    for (long owner : owners()) {
      assertThat(
              stage.regions("wide").stream()
                  .filter(region -> region.lease() == owner)
                  .flatMap(region -> region.contents().disks().stream())
                  .distinct())
          .hasSizeBetween(3, 24);
    }
  }

  @Test
  void anOwnerHasFewHeirsAndAHostsRegionsHaveMany() {
    growTo(57);
    for (int i = 1; i <= 3; i++) {
      stage.cluster.addNode("neighbour-" + i, Role.STORAGE, "host-1");
    }
    stage.world.runFor(Duration.ofSeconds(2));
    stage.await(stage.change(Stage.createTable("wide", 2850)));
    stage.world.runFor(Duration.ofSeconds(3));

    ClusterState state = stage.state();
    List<Long> heirsOfHost = new ArrayList<>();
    for (Lease owner : state.leases().all()) {
      List<Long> heirs = state.regions().ownedBy(owner.id()).stream().map(Region::heir).toList();
      assertThat(heirs.stream().distinct())
          .hasSizeBetween(4, HeirChooser.MOST_HEIRS_OF_AN_OWNER)
          .noneMatch(heir -> state.leases().get(heir).node().host().equals(owner.node().host()));
      assertThat(state.regions().leftTo(owner.id()).stream().map(Region::lease).distinct())
          .hasSizeLessThanOrEqualTo(2 * HeirChooser.MOST_HEIRS_OF_AN_OWNER);
      heirsOfHost.addAll(owner.node().host().equals("host-1") ? heirs : List.of());
    }
    assertThat(heirsOfHost.stream().distinct()).hasSizeGreaterThan(24);
  }

  @Test
  void gatewaysAreSentOnlyTheColumnsThatChanged() {
    AlterAction[] many =
        IntStream.range(0, 50)
            .mapToObj(index -> new AlterAction.AddColumn(Stage.field("signal_" + index), false))
            .toArray(AlterAction[]::new);
    long twoBehind = stage.state().index();
    stage.await(stage.change(Stage.alter(many)));
    TableSchema known = stage.schema("fleet");
    long oneBehind = stage.state().index();

    stage.await(stage.change(Stage.alter(new AlterAction.RenameColumn("signal_20", "pitch"))));

    TableSchema latest = stage.schema("fleet");
    CatalogDelta delta = stage.cluster.committedSince(oneBehind);
    assertThat(delta.tables()).isEmpty();
    assertThat(delta.revisions().getFirst().outline().columns())
        .extracting(Column::name)
        .containsExactly("pitch");
    assertThat(delta.schemas(_ -> known)).containsExactly(latest);
    assertThat(delta.schemas(_ -> latest)).containsExactly(latest);
    assertThat(stage.cluster.committedSince(twoBehind).tables()).containsExactly(latest);
  }

  @Test
  void aSilentNodeIsTriedByFollowersAndByItsOwnCell() {
    growTo(60);
    Machine silent = stage.world.machine("storage-40");
    List<Address> observers = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((node, request, _, _) -> {
          if (request instanceof PeerRequest.Relay relay
              && relay.to().equals(silent.address())
              && relay.timeoutMillis() < 1_000) {
            observers.add(node);
          }
        });

    for (int i = 0; i < 10; i++) {
      silent.pause();
      stage.world.runFor(Duration.ofMillis(500));
      silent.resume();
      stage.world.runFor(Duration.ofSeconds(1));
    }

    assertThat(stage.state().nodes())
        .filteredOn(node ->
            node.role() != Role.COORDINATOR && observers.contains(node.identity().address()))
        .isNotEmpty()
        .allMatch(node -> node.cell() == stage.state().cellOf("storage-40"));
  }

  /** Leading itself may be what slows a host, but it does not slow one disk more than its peers. */
  @ParameterizedTest
  @CsvSource({"DELAY, true", "DISK, false"})
  void aLateLeaderOfSeveralCellsStaysUnlessItsDiskIsSlow(Impairment impairment, boolean stays) {
    growTo(30);
    Machine leader = stage.leader();
    impairment.apply(stage.world, List.of(leader), stage.cluster.machines());

    assertThat(stage.world.runUntil(() -> !stage.leader().equals(leader), Duration.ofSeconds(15)))
        .isNotEqualTo(stays);
    assertThat(stage.results("failover")).isEmpty();
    stage.owner(stage.region()).kill();
    stage.awaitService();
  }

  private void growTo(int hosts) {
    stage.stopLoad();
    for (int host = stage.cluster.machines(Role.STORAGE).size() + 1; host <= hosts; host++) {
      stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(2));
  }

  private List<Long> owners() {
    return stage.state().regions().all().stream().map(Region::lease).distinct().toList();
  }
}
