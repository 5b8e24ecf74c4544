package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After a fault, the cluster goes back to how it was, and adds no work of its own on the way. */
final class RecoveryTest {
  private Stage stage;

  static LongStream seeds() {
    return SimulationTest.seeds("1-6");
  }

  @Test
  void afterABlackoutRegionsWaitForNodesThatStartSlowly() {
    stage = Stage.onSevenHosts(1);
    List<String> before = stage.owners();

    blackOutAndStartAllButStorage();
    stage.world.runFor(Duration.ofSeconds(15));
    for (Machine storage : stage.cluster.machines(Role.STORAGE)) {
      stage.cluster.bootIfDown(storage);
      stage.world.runFor(Duration.ofSeconds(4));
    }

    assertNothingMovedFrom(before);
  }

  @Test
  void afterABlackoutTheNextLeaderWaitsForThemToo() {
    stage = Stage.onSevenHosts(2);
    List<String> before = stage.owners();

    blackOutAndStartAllButStorage();
    stage.cluster.bootIfDown(stage.world.machine("storage-1"));
    stage.world.runFor(Duration.ofSeconds(4));
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
    stage.world.runFor(Duration.ofSeconds(4));
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);

    assertNothingMovedFrom(before);
  }

  @Test
  void afterABlackoutTheFirstNodeIsNotGivenEverythingForHavingBeenLate() {
    stage = Stage.onSevenHosts(2);
    List<String> before = stage.owners();
    Machine first = stage.world.machine("storage-1");

    blackOutAndStartAllButStorage();
    stage.cluster.bootIfDown(first);
    stage.world.runFor(Duration.ofSeconds(2));
    first.pause();
    stage.world.runFor(Duration.ofSeconds(1));
    first.resume();
    stage.world.runFor(Duration.ofSeconds(2));
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);

    assertNothingMovedFrom(before);
  }

  @Test
  void afterABlackoutANodeThatStaysAwayLosesItsRegions() {
    stage = Stage.onSevenHosts(3);

    blackOutAndStartAllButStorage();
    stage.cluster.machines(Role.STORAGE).subList(1, 7).forEach(stage.cluster::bootIfDown);

    stage.settle();
    assertThat(stage.owners()).doesNotContain("storage-1");
  }

  @Test
  void afterABlackoutAHostThatStaysDownTakesNoSlowStartersRegionsWithIt() {
    stage = Stage.onSevenHosts(3);
    Machine slow = stage.world.machine("storage-6");
    List<Long> before = regionsOf("storage-6");
    stage.stopLoad();
    stage.cluster.machines().forEach(Machine::kill);
    var log =
        stage.cluster.holdStorageCalls((caller, request) ->
            caller.equals(slow) && request instanceof CoordinatorRequest.RollSegment);

    stage.cluster.machines().stream()
        .filter(machine -> !stage.cluster.hostOf(machine).equals("host-7"))
        .forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(6));

    assertThat(stage.owners()).doesNotContain("storage-7");
    assertThat(regionsOf("storage-6")).isNotEmpty().isEqualTo(before);
    log.complete(null);
    stage.settle();
  }

  @Test
  void afterABlackoutTheLastFewStartersAreNotAwaitedForLong() {
    stage = Stage.onSevenHosts(3);
    for (int node = 8; node <= 20; node++) {
      stage.cluster.addNode("storage-" + node, Role.STORAGE, "host-" + (1 + node % 7));
    }
    stage.stopLoad();
    Machine straggler = stage.world.machine("storage-6");
    stage.cluster.machines().forEach(Machine::kill);

    stage.cluster.machines().stream()
        .filter(machine -> !machine.equals(straggler))
        .forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(stage.owners()).contains("storage-6");
    stage.world.runFor(Duration.ofSeconds(4));

    assertThat(stage.owners()).doesNotContain("storage-6");
    stage.cluster.bootIfDown(straggler);
    stage.until("it has regions again", () -> stage.regionsOn("storage-6") > 0);
    stage.settle();
  }

  @Test
  void regionsThatOpenSlowlyOnEveryNodeAreNotMoved() {
    stage = Stage.onSevenHosts(4);
    List<String> before = stage.owners();

    blackOutAndStartAllButStorage();
    stage.cluster.distortConfirmations(status ->
        new RegionStatus(
            status.regionId(), status.epoch(), status.index(), RegionState.OPENING, 0));
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(40));
    assertThat(stage.state().regions().unconfirmed()).isNotEmpty();
    stage.cluster.distortConfirmations(status -> status);

    assertNothingMovedFrom(before);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSplitRevokesNoLeaseInVainAndServiceReturnsSoonAfterItsHeal(long seed) {
    stage = Stage.onSevenHosts(seed);
    List<String> hosts = new ArrayList<>(stage.cluster.hosts());
    Collections.shuffle(hosts, stage.world.random());
    int few = 2 + (int) seed % 2;
    for (String one : hosts.subList(0, few)) {
      for (String other : hosts.subList(few, hosts.size())) {
        stage.cut(one, other);
        stage.cut(other, one);
      }
    }

    stage.world.runFor(Duration.ofSeconds(12));
    assertThat(stage.state().leases().all()).noneMatch(l -> l.phase() == Lease.Phase.REVOKED);
    int failovers = stage.state().failovers().size();
    stage.world.links().heal();

    assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
        .isLessThan(Duration.ofSeconds(2));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.state().failovers()).hasSize(failovers);
  }

  @Test
  void aSilentNodeKeepsItsLeaseWhileItsLogCannotBeSealed() {
    stage = Stage.onSevenHosts(5);
    long lease = stage.state().node("storage-5").lease();
    List<Machine> paused = new ArrayList<>(List.of(stage.world.machine("storage-5")));
    stage.state().leases().get(lease).lastSegment().replicas().stream()
        .limit(2)
        .map(NodeIdentity::name)
        .forEach(disk -> paused.add(stage.world.machine(disk)));

    paused.forEach(Machine::pause);
    stage.world.runFor(Duration.ofSeconds(12));
    assertThat(stage.state().leases().findLive(lease)).isNotNull();

    paused.getLast().resume();
    stage.until("it is failed over", () -> !stage.owners().contains("storage-5"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void hostsThatRestartInTurnEachGetTheirRegionsBack(long seed) {
    stage = Stage.onSevenHosts(seed);
    List<String> before = stage.owners();

    for (String host : stage.cluster.hosts()) {
      stage.cluster.onHost(host).forEach(m -> stage.killForAWhile(m, Duration.ofSeconds(3)));
      stage.world.runFor(Duration.ofSeconds(2));
      assertThat(stage.owners()).doesNotContain(host.replace("host", "storage"));
      stage.world.runFor(Duration.ofSeconds(4));
      assertThat(stage.owners()).as("3 s after %s has started", host).isEqualTo(before);
    }
    stage.settle();
  }

  @Test
  void aFailoverSendsARegionHomeIfItsNodeIsBackAndWarm() {
    stage = Stage.onSevenHosts(1);
    stage.stopLoad();
    Machine home = stage.owner(stage.region());
    String name = stage.ownerName(stage.region());
    stage.killForAWhile(home, Duration.ofSeconds(5));
    stage.world.runFor(Duration.ofSeconds(4));
    stage.cluster.dropStorageCalls((_, request) -> request instanceof StorageRequest.Brief);
    // A host counts as cold for 30 s after a restart.
    stage.world.runFor(Duration.ofMillis(32_500));
    assertThat(stage.ownerName(stage.region())).isNotEqualTo(name);

    stage.owner(stage.region()).kill();
    stage.world.runFor(Duration.ofMillis(300));

    assertThat(stage.ownerName(stage.region())).isEqualTo(name);
  }

  @Test
  void aDiskThatWasAwayGetsItsShareOfTheLogsAgain() {
    stage = Stage.onSevenHosts(1);
    stage.killForAWhile(stage.world.machine("disk-5"), Duration.ofSeconds(5));
    stage.world.runFor(Duration.ofSeconds(50));

    assertThat(stage.state().leases().all())
        .filteredOn(Lease::isLive)
        .flatMap(lease -> lease.lastSegment().replicas())
        .filteredOn(disk -> ((NodeIdentity) disk).name().equals("disk-5"))
        .hasSizeBetween(2, 4);
  }

  @Test
  void theNextLeaderKnowsWhichRegionsToHandBack() {
    stage = Stage.onSevenHosts(6);
    stage.stopLoad();
    List<String> before = stage.owners();

    stage.killForAWhile(stage.world.machine("storage-5"), Duration.ofSeconds(30));
    stage.world.runFor(Duration.ofSeconds(20));
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
    stage.world.runFor(Duration.ofSeconds(13));

    assertThat(stage.owners()).isEqualTo(before);
  }

  private List<Long> regionsOf(String node) {
    return stage.state().regions().all().stream()
        .filter(region -> stage.ownerName(region).equals(node))
        .map(Region::id)
        .toList();
  }

  /** Without load the balancer counts only regions, and so has no cause to move one. */
  private void blackOutAndStartAllButStorage() {
    stage.stopLoad();
    stage.cluster.machines().forEach(Machine::kill);
    for (Role role : List.of(Role.COORDINATOR, Role.DISK, Role.GATEWAY)) {
      stage.cluster.machines(role).forEach(stage.cluster::bootIfDown);
    }
  }

  private void assertNothingMovedFrom(List<String> owners) {
    stage.settle();
    stage.world.runFor(Duration.ofSeconds(20));
    assertThat(stage.owners()).isEqualTo(owners);
    assertThat(stage.results("move_region")).isEmpty();
  }
}
