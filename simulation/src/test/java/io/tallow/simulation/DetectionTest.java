package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the leader gives up on a node, and when it does not. All times are simulated. */
@ParameterizedClass(name = "with a deputy: {0}")
@ValueSource(booleans = {false, true})
final class DetectionTest {
  private final boolean withDeputy;
  private Stage stage;
  private final Region region;
  private final Machine owner;

  DetectionTest(boolean withDeputy) {
    this.withDeputy = withDeputy;
    stage = Stage.withDeputy(2, withDeputy);
    region = stage.region();
    owner = stage.owner(region);
  }

  @Test
  void shortPausesOfAProcessCauseNoFailover() {
    for (int i = 0; i < 40; i++) {
      Machine paused = i % 4 == 0 ? stage.leader() : owner;
      paused.pause();
      stage.world.runFor(Duration.ofMillis(600));
      paused.resume();
      stage.world.runFor(Duration.ofMillis(stage.world.random().nextInt(300, 700)));
    }
    assertThat(stage.results("failover")).isEmpty();
  }

  @Test
  void shortPausesOfAHostCauseNoFailover() {
    for (int i = 0; i < 40; i++) {
      List<Machine> paused = stage.cluster.onHost("host-" + (1 + i % 4));
      paused.forEach(Machine::pause);
      stage.world.runFor(Duration.ofMillis(400));
      paused.forEach(Machine::resume);
      stage.world.runFor(Duration.ofMillis(stage.world.random().nextInt(300, 4000)));
    }

    assertThat(stage.results("failover")).isEmpty();
  }

  /** {@code -Dtallow.seeds=FIRST-LAST} picks others. */
  static LongStream seeds() {
    return SimulationTest.seeds("1-12");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSilentLeadersHostIsJudgedDuringTheElection(long seed) {
    stage = Stage.withDeputy(seed, withDeputy);
    assertJudgedOnceAFollowerLeads(() -> stage.world.runFor(Duration.ofMillis(600)));
  }

  @Test
  void aSilentLeadersHostIsJudgedDuringASlowElection() {
    // The next probe is due within 148 ms, and the silence counts from then.
    assertJudgedOnceAFollowerLeads(() -> stage.consensus.delayElection(Duration.ofMillis(500)));
  }

  private void assertJudgedOnceAFollowerLeads(Runnable afterThePause) {
    List<Machine> host = besideTheLeader();
    int live = liveLeases();
    List<Machine> followers = new ArrayList<>(stage.cluster.machines(Role.COORDINATOR));
    followers.removeAll(host);

    host.forEach(Machine::pause);
    afterThePause.run();
    stage.until("a follower leads", () -> followers.contains(stage.leader()));
    stage.world.runFor(Duration.ofMillis(50));

    assertThat(liveLeases()).isLessThan(live);
  }

  @Test
  void aQuickElectionDoesNotPutOffTheVerdictOnTheLeadersHost() {
    List<Machine> host = besideTheLeader();
    int live = liveLeases();

    host.forEach(Machine::pause);
    // A probe's hold, the host's silence and one review.
    stage.world.runFor(Duration.ofMillis(148 + 500 + 50));

    assertThat(liveLeases()).isLessThan(live);
  }

  @Test
  void aLeaderThatStallsAloneTakesNoNeighbourWithIt() {
    besideTheLeader();
    stage.leader().pause();
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stage.results("failover")).isEmpty();
  }

  @Test
  void aKilledProcessIsFailedOverWithoutWaitingForItsSilence() {
    owner.kill();
    stage.world.runFor(Duration.ofMillis(200));
    assertThat(stage.now(region).epoch()).isEqualTo(region.epoch() + 1);
  }

  @Test
  void oneEntryRevokesAKilledProcessAndAssignsItsRegions() {
    CompletableFuture<Long> epoch = new CompletableFuture<>();
    stage.atCommit(
        () -> stage.state().leases().findLive(region.lease()) == null,
        () -> epoch.complete(stage.now(region).epoch()));

    owner.kill();

    assertThat(stage.await(epoch)).isEqualTo(region.epoch() + 1);
    stage.settle();
  }

  @Test
  void aRollThatOvertakesTheFenceOfAKilledProcessIsFencedToo() {
    Segment open = stage.state().leases().get(region.lease()).lastSegment();
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    disks.forEach(Machine::pause);
    owner.kill();
    stage.world.runFor(Duration.ofMillis(100));
    var next =
        new Segment(open.id() + 1, open.lease(), open.firstEntry(), Segment.OPEN, open.replicas());
    assertThat(stage.await(stage.ask(new CoordinatorRequest.RollSegment(next))).accepted())
        .isTrue();
    disks.forEach(Machine::resume);

    stage.until("it has a new owner", () -> stage.now(region).epoch() > region.epoch());

    assertThat(stage.state().leases().get(open.lease()).lastSegment().id()).isEqualTo(next.id());
    stage.settle();
  }

  @Test
  void aHostsSilentNodesAreGivenUpTogetherAndItsOthersAreNot() {
    String host = stage.state().leases().get(region.lease()).node().host();
    Machine neighbour = stage.cluster.addNode("storage-5", Role.STORAGE, host);
    stage.cluster.addNode("storage-6", Role.STORAGE, host);
    stage.world.runFor(Duration.ofMillis(2_130));
    int live = liveLeases();

    owner.pause();
    neighbour.pause();
    stage.until("a lease is revoked", () -> liveLeases() < live);

    assertThat(liveLeases()).isEqualTo(live - 2);
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(stage.results("failover")).hasSize(2);
  }

  @Test
  void aNodeThatReachesNoDiskLosesItsRegions() {
    stage.cut(List.of(owner), Role.DISK);
    awaitAnotherOwner();
  }

  @Test
  void aNodeThatNoGatewayReachesLosesItsRegions() {
    stage.cut(List.of(owner), Role.GATEWAY);
    awaitAnotherOwner();
  }

  @Test
  void aLeaderThatHearsNoStorageNodeHandsOverAndFencesNobody() {
    Machine leader = stage.leader();
    stage.cut(List.of(leader), Role.STORAGE);
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.leader()).isNotSameAs(leader);
    assertThat(stage.results("failover")).isEmpty();
  }

  @Test
  void aLeaderThatNoGatewayReachesHandsOver() {
    Machine leader = stage.leader();
    stage.cut(List.of(leader), Role.GATEWAY);

    var change = stage.change(Stage.addColumn("pitch"));
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(change).isCompleted();
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stage.leader()).isNotSameAs(leader);
    stage.settle();
  }

  @Test
  void aGatewayThatMissesOnlyTheLeaderLearnsNewOwnersFromAFollower() {
    Machine leader = stage.leader();
    stage.world.links().cutBothWays(leader.address(), stage.world.machine("gateway-1").address());
    owner.kill();
    stage.world.runFor(Duration.ofSeconds(2));

    Set<Long> epochs = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      stage.cluster.onAnyGateway(router ->
          epochs.add(
              router
                  .mirror()
                  .current()
                  .databases()
                  .get(Stage.DATABASE)
                  .tables()
                  .get("fleet")
                  .routes()
                  .getFirst()
                  .epoch()));
    }
    stage.world.runFor(Duration.ofMillis(10));

    assertThat(stage.leader()).isSameAs(leader);
    assertThat(epochs).containsExactly(region.epoch() + 1);
  }

  @Test
  void afterAColdStartRegionsWaitForTheirOwnNodes() {
    List<String> before = stage.owners();
    stage.cluster.machines().forEach(Machine::kill);
    for (Machine machine : stage.cluster.machines()) {
      stage.cluster.bootIfDown(machine);
      stage.world.runFor(Duration.ofSeconds(1));
    }
    stage.settle();
    assertThat(stage.owners()).isEqualTo(before);
  }

  @Test
  void nodesThatFailedWithTheLeaderGetNoWholeNewPeriod() {
    Machine leader = stage.leader();
    stage.cluster.sameHost(leader).forEach(Machine::losePower);
    long start = stage.world.nanoTime();

    stage.until("a lease is revoked", () -> stage.running("failover") != null);

    assertThat(Duration.ofNanos(stage.world.nanoTime() - start))
        .isBetween(Duration.ofMillis(500), Duration.ofMillis(1300));
  }

  @Test
  void aNodeThatHasJustLostItsLeaseIsPassedOverAlthoughItIsEmptiest() {
    owner.pause();
    stage.world.runFor(Duration.ofSeconds(3));
    owner.resume();
    stage.world.runFor(Duration.ofMillis(600));
    assertThat(stage.state().leases().all()).filteredOn(Lease::isLive).hasSize(4);

    stage.world.machine(stage.bystander).kill();
    stage.world.runFor(Duration.ofMillis(300));

    assertThat(stage.owners()).doesNotContain(stage.firstOwner, stage.bystander);
  }

  @Test
  void aNodeThatKeepsLosingItsLeaseIsPassedOverForSeconds() {
    keepLosingTheLease();

    stage.world.machine(stage.bystander).kill();
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(stage.owners()).doesNotContain(stage.firstOwner, stage.bystander);
  }

  @Test
  void aRegionDoesNotGoHomeToANodeThatKeepsLosingItsLease() {
    keepLosingTheLease();

    stage.owner(stage.now(region)).kill();
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(stage.owners()).doesNotContain(stage.firstOwner);
  }

  private void keepLosingTheLease() {
    for (int death = 0; death < 3; death++) {
      stage.killForAWhile(owner, Duration.ofMillis(500));
      stage.world.runFor(Duration.ofSeconds(1));
    }
    owner.pause();
    stage.world.runFor(Duration.ofSeconds(3));
    owner.resume();
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(stage.state().leases().all()).filteredOn(Lease::isLive).hasSize(4);
  }

  /** Six disk nodes are needed for a node to keep its log and reach none of a region's copies. */
  @Test
  void aRegionThatItsOwnerCannotOpenGoesToAnother() {
    stage.world.links().allowRelays(false);
    stage.cluster.addDisk("disk-5", "host-5");
    stage.cluster.addDisk("disk-6", "host-6");
    stage.stopLoad();
    stage.world.runFor(Duration.ofSeconds(20));
    // The heir holds the manifest, and would open the region without its disks.
    String stranger =
        stage.state().leases().all().stream()
            .filter(lease -> lease.id() != stage.now(region).lease())
            .filter(lease -> lease.id() != stage.now(region).heir())
            .map(lease -> lease.node().name())
            .min(Comparator.naturalOrder())
            .orElseThrow();
    Machine target = stage.world.machine(stranger);
    for (String disk : stage.now(region).contents().disks()) {
      stage.world.links().cutBothWays(target.address(), stage.world.machine(disk).address());
      stage.world.runFor(Duration.ofSeconds(5));
    }
    long epoch = stage.now(region).epoch();

    stage.run(new Operation.MoveRegion(region.id(), stranger));

    assertThat(stage.now(region).epoch()).isEqualTo(epoch + 2);
    assertThat(stage.ownerName(stage.now(region))).isNotEqualTo(stranger);
    assertThat(stage.now(region).tenure().isConfirmed()).isTrue();
    assertThat(stage.results("failover")).isEmpty();
  }

  /** The machines of the leader's host, with a storage node among them. */
  private List<Machine> besideTheLeader() {
    String host =
        stage.state().findNode(stage.consensus.leaderName().orElseThrow()).identity().host();
    stage.cluster.addNode("storage-5", Role.STORAGE, host);
    stage.world.runFor(Duration.ofSeconds(2));
    return stage.cluster.onHost(host);
  }

  private int liveLeases() {
    return (int) stage.state().leases().all().stream().filter(Lease::isLive).count();
  }

  private void awaitAnotherOwner() {
    stage.until("another node has it", () -> !stage.owner(stage.now(region)).equals(owner));
    stage.settle();
  }
}
