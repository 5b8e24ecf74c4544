package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.SimulatedVoters;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two cells whose nodes all need the coordinators at once. */
final class FullLinkTest {
  private static final int HOSTS = 30;
  private Stage stage;
  private SimulatedVoters voters;
  private boolean hasStruck;

  static LongStream seeds() {
    return SimulationTest.seeds("1-2");
  }

  /** The loss stands for the traffic of many more hosts than are simulated. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aBlackoutCostsNoSoundNodeItsLeaseAndTheLeaderStays(long seed) {
    begin(seed);
    stage.cluster.machines().forEach(Machine::losePower);
    long firstNewLease = stage.state().nextId();
    int leaders = voters.leaders().size();
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      for (Machine other : stage.cluster.machines()) {
        if (!other.equals(coordinator)) {
          double loss = stage.cluster.machines(Role.COORDINATOR).contains(other) ? 0.05 : 0.25;
          stage.world.links().impair(coordinator.address(), other.address(), Duration.ZERO, loss);
          stage.world.links().impair(other.address(), coordinator.address(), Duration.ZERO, loss);
        }
      }
    }

    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(40));
    stage.world.links().repair();
    stage.settle();

    assertThat(stage.state().nodes(Role.STORAGE))
        .allMatch(node -> node.attempt() == 0, "it has the first lease of its life")
        .map(node -> stage.state().leases().findLive(node.lease()))
        .doesNotContainNull()
        .map(Lease::id)
        .allMatch(id -> id >= firstNewLease);
    assertThat(voters.leaders()).hasSize(leaders + 1);
  }

  @ParameterizedTest(name = "deputies fail: {0}")
  @ValueSource(booleans = {false, true})
  void afterABlackoutEachCellIsSentATablesColumnsOnce(boolean deputiesFail) {
    begin(1);
    long table = stage.schema("wide").id();
    List<Address> sentTo = new ArrayList<>();
    Set<Address> owners = new HashSet<>();
    stage.cluster.machines().forEach(Machine::losePower);
    stage
        .world
        .links()
        .observeWith((node, request, _, _) -> {
          if (request instanceof DeputyRequest.Order order) {
            for (DeputyRequest.Columns each : order.columns()) {
              if (each.tableId() == table) {
                owners.add(order.owner());
                sentTo.addAll(each.columns() == null ? List.of() : List.of(node));
              }
            }
          }
        });
    if (deputiesFail) {
      stage.cluster.rewriteStorageRequests(request -> {
        if (request instanceof StorageRequest.ApplyRegions && !hasStruck) {
          hasStruck = true;
          stage.cluster.machines(Role.STORAGE).stream()
              .map(stage.cluster::deputyOf)
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow()
              .pause();
        }
        return request;
      });
    }
    long firstNewLease = stage.state().nextId();

    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stage.state().regions().all())
        .allMatch(region -> region.lease() >= firstNewLease && region.tenure().confirmedAt() != 0);
    if (!deputiesFail) {
      assertThat(owners).hasSize(HOSTS);
      // Once to each life of a deputy, which may be chosen before its restart is on record.
      assertThat(sentTo).hasSizeBetween(2, 4);
    }
    stage.awaitService();
  }

  @Test
  void whileThereIsNoLeaderOnlyDeputiesAndGatewaysCall() {
    begin(1);
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    List<Address> addresses = coordinators.stream().map(Machine::address).toList();
    List<Long> leases = leases();
    coordinators.forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(2));
    List<CoordinatorRequest<?>> direct = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((node, request, _, _) -> {
          if (addresses.contains(node)
              && (request instanceof CoordinatorRequest.FetchDuties
                  || (request instanceof CoordinatorRequest.Register register
                      && register.node().role() == Role.STORAGE))) {
            direct.add((CoordinatorRequest<?>) request);
          }
        });

    // S17: they keep only the nodes that call them.
    stage.cluster.inNewPlaces = true;
    stage.cluster.bootIfDown(coordinators.getFirst());
    stage.world.runFor(Duration.ofSeconds(8));
    assertThat(direct).isEmpty();
    coordinators.forEach(stage.cluster::bootIfDown);
    stage.await(stage.change(Stage.addColumn("pitch")));

    assertThat(leases()).isEqualTo(leases);
  }

  private List<Long> leases() {
    return stage.state().leases().all().stream().filter(Lease::isLive).map(Lease::id).toList();
  }

  private void begin(long seed) {
    stage = new Stage(seed, null, cluster -> voters = cluster.holdRealElections());
    stage.slowLoad(Duration.ofSeconds(2));
    for (int host = 5; host <= HOSTS; host++) {
      stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
    stage.until("there are two cells", () -> stage.state().sites().countCells() == 2);
    stage.world.runFor(Duration.ofSeconds(2));
    stage.await(stage.change(Stage.createTable("wide", 2 * HOSTS)));
    stage.world.runFor(Duration.ofSeconds(3));
  }
}
