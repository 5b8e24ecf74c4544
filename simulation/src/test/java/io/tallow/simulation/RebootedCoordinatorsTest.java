package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.version.VersionRange;
import io.tallow.procedure.Result;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that cannot tell a reboot from a copy of their folders (S17). */
final class RebootedCoordinatorsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anOwnerKeepsServingThoughItsLogCouldNotBeSealed(long seed) {
    var stage = new Stage(seed);
    Lease lease = stage.state().leases().get(stage.region().lease());
    List<NodeIdentity> replicas = lease.segments().getLast().replicas();
    stage.world.machine(replicas.get(0).name()).losePower();

    reboot(stage, List.of(stage.world.machine(replicas.get(1).name())));

    assertThat(stage.state().leases().findLive(lease.id())).isNotNull();
    stage.awaitService();
  }

  @Test
  void aNodeThatDoesNotCallIsForgottenAndLosesItsLease() {
    var stage = new Stage(1);
    long lease = stage.region().lease();
    Machine owner = stage.owner(stage.region());
    owner.pause();

    reboot(stage, List.of());

    assertThat(stage.state().node(stage.firstOwner).identity().address().port()).isZero();
    assertThat(stage.state().leases().findLive(lease)).isNull();
    owner.resume();
    stage.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aBackupEndsAfterABlackout(int version) {
    var stage = atVersion(version);
    stage.stopLoad();
    var backup = new Operation.Backup(Stage.DATABASE, folder.toString(), false, 0);

    assertThat(withABlackoutAt(version == 5 ? "write_schemas" : "copy", backup, stage).failure())
        .isNull();

    assertThat(stage.state().version()).isEqualTo(version);
    var restore = new Operation.Restore("restored", folder.toString(), null, 0, null);
    assertThat(stage.run(restore).failure()).isNull();
    assertThat(stage.cells("restored", "fleet"))
        .isNotEmpty()
        .isEqualTo(stage.cells(Stage.DATABASE, "fleet"));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aBackupThatBeganAgainSharesNoObjectAndTheNextPrunesIt(int version) throws IOException {
    var stage = Stage.heldAtVersion(version);

    Result result = secondBackupWithABlackoutAt(version == 5 ? "write_schemas" : "copy", stage);

    assertThat(result.failure()).isNull();
    assertThat(stage.run(restoreOf(1)).failure()).isNull();
    List<Long> ids = stage.state().regions().all().stream().map(Region::id).toList();
    List<Long> apart = regionsWithObjects().stream().filter(id -> !ids.contains(id)).toList();
    assertThat(apart).isNotEmpty();
    assertThat(folder).isDirectoryNotContaining("glob:**/adding-*");

    assertThat(stage.run(backupKeepingOne()).failure()).isNull();
    assertThat(regionsWithObjects()).doesNotContainAnyElementsOf(apart);
    assertThat(stage.run(restoreOf(2)).failure().message()).contains("no backup number 2");
    assertThat(stage.run(restoreOf(3)).failure()).isNull();
    assertThat(stage.cells("restored3", "fleet")).isEqualTo(stage.cells(Stage.DATABASE, "fleet"));
  }

  @Test
  void aBackupThatHadNotBegunFailsAndDeletesNothing() {
    var stage = new Stage(1);

    Result result = secondBackupWithABlackoutAt("plan", stage);

    assertThat(result.failure()).isNotNull();
    assertThat(result.failure().message()).contains("run it again");
    assertThat(stage.run(restoreOf(1)).failure()).isNull();
    assertThat(stage.run(backupKeepingOne()).failure()).isNull();
  }

  @Test
  void aCompleteBackupLeavesItsPruningToTheNext() {
    var stage = new Stage(1);

    Result result = secondBackupWithABlackoutAt("prune", stage);

    assertThat(result.failure()).isNull();
    assertThat(stage.run(restoreOf(1)).failure()).isNull();
    assertThat(stage.run(backupKeepingOne()).failure()).isNull();
    assertThat(stage.run(restoreOf(2)).failure().message()).contains("no backup number 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aCopyFromTheMiddleOfASplitAsksNothingOfTheOriginalsNodes(int version) {
    var stage = Stage.heldAtVersion(version);
    Region region = stage.region();
    List<Machine> originals = stage.cluster.machines(Role.COORDINATOR);
    // With rows to flush, the owner would wait for its own coordinators and not answer.
    stage.stopLoad();
    // The next thing that a leader does is to ask the owner for its objects.
    stage.atCommit(
        () -> stage.isAt("split_region", "hand_down"), () -> originals.forEach(Machine::kill));
    stage.start(new Operation.SplitRegion(region.id()));
    stage.until("its middle", () -> originals.stream().noneMatch(Machine::isRunning));
    stage.world.runFor(Duration.ofSeconds(1));
    List<Request<?>> asked = new ArrayList<>();
    stage.world.links().observeWith((_, request, _, _) -> asked.add(request));

    new LookAlikes(stage.world, stage.cluster, stage.consensus, stage.violations).startACopy();
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(asked).noneMatch(RegionRequest.class::isInstance);
  }

  @Test
  void aCloneThatRaftHasNotTakenGetsNoCoordinatorsName() {
    var stage = new Stage(1);
    String name = stage.consensus.leaderName().orElseThrow();
    NodeIdentity member = stage.state().node(name).identity();
    Machine machine = stage.world.machine("clone");
    var clone = new NodeIdentity(name, Role.COORDINATOR, member.host(), machine.address(), 1);

    var reply =
        machine
            .boot()
            .network()
            .call(member.address(), new CoordinatorRequest.Register(clone), Duration.ofSeconds(1));
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(reply).isCompletedExceptionally();
    assertThat(stage.state().node(name).identity()).isEqualTo(member);
  }

  private Result secondBackupWithABlackoutAt(String step, Stage stage) {
    stage.stopLoad();
    assertThat(stage.run(backupKeepingOne()).failure()).isNull();
    return withABlackoutAt(step, backupKeepingOne(), stage);
  }

  private static Result withABlackoutAt(String step, Operation backup, Stage stage) {
    List<Machine> all = stage.cluster.machines();
    stage.atCommit(() -> stage.isAt("backup", step), () -> all.forEach(Machine::losePower));
    stage.start(backup);
    stage.until("the blackout", () -> all.stream().noneMatch(Machine::isRunning));
    long id = stage.running("backup").id();

    reboot(stage, all);

    stage.until("the backup's end", () -> stage.ledger().result(id) != null);
    return stage.ledger().result(id);
  }

  static Stage atVersion(int version) {
    String name = "coordinator-3";
    var stage =
        new Stage(
            1,
            null,
            cluster -> cluster.install(cluster.world.machine(name), new VersionRange(5, 5)));
    stage.cluster.restartAs(stage.world.machine(name), VersionRange.OF_THIS_BUILD);
    stage.world.runFor(Duration.ofSeconds(3));
    stage.await(stage.ask(new AdminRequest.RaiseVersion(version)));
    return stage;
  }

  private List<Long> regionsWithObjects() throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("data/regions"))) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> Long.valueOf(file.getParent().getFileName().toString()))
          .toList();
    }
  }

  private Operation backupKeepingOne() {
    return new Operation.Backup(Stage.DATABASE, folder.toString(), true, 1);
  }

  private Operation restoreOf(int number) {
    return new Operation.Restore("restored" + number, folder.toString(), null, number, null);
  }

  /** The coordinators lose power for 5 s, and some others with them. */
  static void reboot(Stage stage, List<Machine> others) {
    List<Machine> machines = new ArrayList<>(stage.cluster.machines(Role.COORDINATOR));
    machines.addAll(others);
    machines.forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(5));
    stage.cluster.inNewPlaces = true;
    machines.forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(10));
  }
}
