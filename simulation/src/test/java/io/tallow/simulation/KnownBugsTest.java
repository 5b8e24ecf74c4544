package io.tallow.simulation;

import static io.tallow.simulation.Stage.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.AlterAction;
import io.tallow.model.ObjectName;
import io.tallow.model.SchemaChange;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scenarios that have broken HBase, GreptimeDB, IoTDB or YugabyteDB. Every answer to the background
 * load is checked throughout. docs/internals/procedures.md lists the bugs, and where the others are
 * tested.
 */
final class KnownBugsTest {
  private static final Duration STALL = Duration.ofSeconds(20);

  private final Stage stage = new Stage(1);
  private final Region region = stage.region();
  private final Machine owner = stage.owner(region);
  private final String other = stage.bystander;

  /** HBASE-20634. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workThatStartsJustAfterItsNodeIsDeclaredDeadFinishes(boolean killed) {
    List<CompletableFuture<?>> started = new ArrayList<>();
    stage.atCommit(
        () -> stage.state().leases().findLive(region.lease()) == null,
        () -> {
          started.add(stage.start(new Operation.MoveRegion(region.id(), other)));
          started.add(stage.change(new SchemaChange.DropTable(DATABASE, "other", false)));
        });
    // Only a silent node is ever seen dead with its regions still unassigned.
    if (killed) {
      owner.kill();
    } else {
      owner.pause();
    }

    stage.until("both start", () -> !started.isEmpty());
    started.forEach(stage::await);
    stage.settle();
    assertThat(stage.ownerName(stage.now(region))).isEqualTo(other);
    assertThat(stage.schema("other")).isNull();
  }

  /** HBASE-28522. */
  @Test
  void aChangeThatIsFrozenForGoodDelaysNoFailover() {
    stage.hold("commit", true);
    stage.change(Stage.alter(new AlterAction.DropColumn("status", false)));
    stage.until("the table is marked", () -> stage.isAt("alter_table", "commit"));
    stage.change(new SchemaChange.DropDatabase(DATABASE, false));

    owner.kill();

    awaitFailover();
    stage.awaitService();
    assertThat(stage.isAt("alter_table", "commit")).isTrue();
    assertThat(stage.isAt("drop_database", "plan")).isTrue();
  }

  /** HBASE-20893. */
  @Test
  void aSourceThatDiesInsteadOfReleasingLosesNothingUnflushed() {
    stage.atCommit(() -> stage.isAt("move_region", "reassign"), owner::losePower);

    stage.run(new Operation.MoveRegion(region.id(), other));

    stage.settle();
    assertThat(stage.results("failover")).hasSize(1);
    assertThat(stage.ownerName(stage.now(region))).isEqualTo(other);
  }

  /** HBASE-21811, GreptimeDB #6162. */
  @Test
  void repeatedAndLateMessagesOfEarlierAttemptsChangeNothing() {
    stage.world.links().disturb(0, 1, 0.05, Duration.ofSeconds(8));
    for (int i = 0; i < 6; i++) {
      stage.run(new Operation.MoveRegion(region.id(), null));
      stage.await(stage.change(Stage.addColumn("added" + i)));
    }
    stage.world.links().disturb(0, 0, 0, Duration.ZERO);
    stage.world.runFor(Duration.ofSeconds(10));

    stage.settle();
    assertThat(stage.schema("fleet").version()).isEqualTo(7);
    assertThat(stage.results("alter_table")).hasSize(6);
  }

  /** HBASE-22365. */
  @Test
  void aSourceThatDiesAsTheTargetOpensDoesNotTakeTheRegionAlong() {
    stage.atCommit(() -> stage.isAt("move_region", "await_open"), owner::kill);

    stage.run(new Operation.MoveRegion(region.id(), other));

    stage.settle();
    assertThat(stage.results("failover")).hasSize(1);
    assertThat(stage.now(region).epoch()).isEqualTo(region.epoch() + 1);
  }

  /** HBASE-28690. */
  @Test
  void aDeposedLeaderWakesWithRepliesQueuedAndDoesNoHarm() {
    Machine leader = stage.leader();
    stage.atCommit(
        () -> stage.isAt("alter_table", "await_marks"),
        () -> stage.world.schedule(Duration.ofNanos(100_000), leader::pause));
    stage.await(stage.change(Stage.addColumn("pitch")));
    assertThat(stage.leader()).isNotSameAs(leader);
    stage.run(new Operation.MoveRegion(region.id(), other));
    stage.world.runFor(STALL);

    leader.resume();
    stage.world.runFor(Duration.ofSeconds(5));

    stage.settle();
    assertThat(stage.schema("fleet").version()).isEqualTo(2);
    assertThat(stage.results("failover")).isEmpty();
  }

  /** HBASE-28366. */
  @Test
  void requestsFromANodesPreviousLifeDoNotReviveIt() {
    Lease old = stage.state().leases().get(region.lease());
    stage.cluster.bootIfDown(killed(owner));
    awaitFailover();
    Segment last = old.lastSegment();
    Segment next = new Segment(last.id() + 1, old.id(), 0, Segment.OPEN, last.replicas());
    var commit =
        new CoordinatorRequest.CommitManifest(
            old.id(),
            region.id(),
            region.epoch(),
            region.contents().placementVersion(),
            stage.now(region).contents().manifest(),
            new ObjectName(region.epoch(), 999),
            999L);

    assertThat(stage.await(stage.ask(new CoordinatorRequest.RollSegment(next))).accepted())
        .isFalse();
    assertThat(stage.await(stage.ask(commit)).accepted()).isFalse();
    stage.await(stage.ask(new CoordinatorRequest.TrimLog(old.id(), Long.MAX_VALUE - 1)));
    stage.await(stage.ask(new CoordinatorRequest.AcquireLease(old.node(), 0)));
    stage.world.runFor(Duration.ofSeconds(5));

    stage.settle();
    assertThat(stage.state().leases().all())
        .filteredOn(Lease::isLive)
        .hasSize(4)
        .noneMatch(lease -> lease.node().equals(old.node()));
  }

  /** GreptimeDB #2289, HBASE-29797. */
  @Test
  void anOwnerThatWakesWithOrdersQueuedCanNeitherFlushNorAcknowledge() {
    owner.pause();
    stage.start(new Operation.MoveRegion(stage.regions("other").getFirst().id(), null));
    stage.change(Stage.createTable("late", 8));
    stage.atCommit(() -> stage.now(region).epoch() > region.epoch(), owner::resume);

    awaitFailover();
    stage.world.runFor(STALL);

    stage.settle();
    assertThat(stage.now(region).contents().manifest().epoch()).isGreaterThan(region.epoch());
    assertThat(stage.state().leases().all()).filteredOn(Lease::isLive).hasSize(4);
  }

  /** HBASE-2312. */
  @Test
  void aNodeThatStallsWhileItsLogRollsLosesNothing() {
    Segment first = stage.state().leases().get(region.lease()).lastSegment();
    stage.atCommit(
        () -> stage.state().leases().get(region.lease()).lastSegment().id() > first.id(),
        () -> {
          owner.pause();
          stage.world.schedule(STALL, owner::resume);
        });

    stage.killForAWhile(stage.world.machine(first.replicas().getFirst().name()), STALL);

    awaitFailover();
    stage.world.runFor(STALL.plusSeconds(2));
    stage.settle();
  }

  /** GreptimeDB #1762. */
  @Test
  void aRegionWhoseOwnerDiesBeforeItsNextHeartbeatIsFailedOver() {
    stage.atCommit(
        () -> stage.schema("new") != null,
        () -> stage.owner(stage.regions("new").getFirst()).losePower());

    stage.await(stage.change(Stage.createTable("new", 1)));

    stage.settle();
    assertThat(stage.regions("new").getFirst().epoch()).isEqualTo(2);
  }

  /** GreptimeDB #4161. */
  @Test
  void aFailoversTargetsMayDieInTurn() {
    for (long epoch : new long[] {region.epoch() + 1, region.epoch() + 2}) {
      stage.atCommit(
          () -> stage.now(region).epoch() == epoch, () -> stage.owner(stage.now(region)).kill());
    }

    owner.kill();

    stage.until("a third owner has it", () -> stage.now(region).epoch() == region.epoch() + 3);
    stage.settle();
  }

  /** HBASE-24117, HBASE-22263. */
  @Test
  void leadersThatComeAndGoRunOneFailoverBetweenThem() {
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    disks.forEach(Machine::pause);
    owner.kill();
    stage.until("the failover waits for its fence", () -> stage.isAt("failover", "fence"));

    for (int i = 0; i < 3; i++) {
      Machine leader = stage.leader();
      String name = stage.consensus.leaderName().orElseThrow();
      stage.run(new Operation.Drain(name));
      stage.until("it hands over", () -> !stage.leader().equals(leader));
      stage.run(new Operation.Undrain(name));
      stage.cluster.bootIfDown(killed(stage.leader()));
    }
    disks.forEach(Machine::resume);

    stage.settle();
    assertThat(stage.results("failover"))
        .filteredOn(result -> result.subject().contains("(lease " + region.lease() + ")"))
        .hasSize(1);
  }

  /** GreptimeDB #6500. */
  @Test
  void idleRegionsReopenAfterTheirLogsAreTrimmed() {
    stage.stopLoad();
    Map<RowHistory.Cell, Long> cells = stage.cells(DATABASE, "fleet");
    for (Machine node : stage.cluster.machines(Role.STORAGE)) {
      stage.world.runFor(STALL);
      stage.cluster.bootIfDown(killed(node));
    }
    stage.world.runFor(STALL);

    assertThat(stage.state().leases().all()).as("no old log is kept").allMatch(Lease::isLive);
    assertThat(stage.cells(DATABASE, "fleet")).isNotEmpty().isEqualTo(cells);
  }

  /** GreptimeDB #5792. */
  @Test
  void optionAndColumnChangesCountVersionsAlike() {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int i = 1; i <= 10; i++) {
      answers.add(stage.change(Stage.addColumn("added" + i)));
      answers.add(stage.change(Stage.alter(new AlterAction.SetTtl(Duration.ofDays(i).toNanos()))));
    }
    answers.forEach(stage::await);

    // Unmarked regions refuse any version but their own, and they can ask no coordinator now.
    stage.world.runFor(Duration.ofMillis(100));
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    stage.awaitService();
    assertThat(stage.schema("fleet").version()).isEqualTo(21);
  }

  /** YugabyteDB #6634. */
  @Test
  void aChangeOutlastsAnyPartition() {
    stage.world.links().allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      for (Machine node : stage.cluster.machines(Role.STORAGE)) {
        stage.world.links().cutBothWays(coordinator.address(), node.address());
      }
    }
    CompletableFuture<?> answer = stage.change(Stage.addColumn("pitch"));
    stage.stopLoad();
    stage.world.runFor(Duration.ofMinutes(2));
    stage.awaitService();
    assertThat(answer).isNotDone();

    stage.world.links().heal();

    stage.await(answer);
    stage.settle();
    assertThat(stage.schema("fleet").column("pitch")).isNotNull();
    assertThat(stage.results("failover")).as("nodes that were only cut off").isEmpty();
  }

  private void awaitFailover() {
    stage.until("the region fails over", () -> stage.now(region).epoch() > region.epoch());
  }

  private static Machine killed(Machine machine) {
    machine.kill();
    return machine;
  }
}
