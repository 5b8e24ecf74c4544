package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.DiskSettings;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's command meets a disk node that is silent for a while. */
class LastCopyTest {
  @Test
  void aDrainOfTheOnlyCopyWaitsForItsSilentNode() {
    Stage stage = new Stage(1, Duration.ofSeconds(1), cluster -> cluster.copies = 1);
    stage.world.runFor(Duration.ofSeconds(3));
    stage.stopLoad();
    String name = stage.region().contents().disks().getFirst();
    Machine disk = stage.world.machine(name);
    stage.atCommit(() -> stage.state().regions().countPlacedOn(name) == 0, disk::pause);

    long drain = stage.await(stage.start(new Operation.Drain(name))).id();
    stage.world.runFor(Duration.ofSeconds(60));
    assertThat(disk.isAwake()).isFalse();
    assertThat(stage.ledger().result(drain)).isNull();

    disk.resume();
    stage.until("the drain ends", () -> stage.ledger().result(drain) != null);
    stage.cluster.destroy(disk);
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(stage.run(new Operation.RemoveNode(name)).failure()).isNull();
    stage.settle();
  }

  @Test
  void aDiskIsDrainedOnlyOnceItCanBeSwitchedOff() {
    Stage stage =
        new Stage(
            1,
            Duration.ofSeconds(1),
            cluster -> {
              cluster.copies = 1;
              cluster.diskSettings = DiskSettings.SMALL.repairingAt(1000);
            });
    stage.world.runFor(Duration.ofSeconds(3));
    stage.stopLoad();
    String disk = stage.region().contents().disks().getFirst();

    stage.await(stage.start(new Operation.Drain(disk)));
    for (int polls = 0; !stage.report(disk).state().equals("drained"); polls++) {
      assertThat(polls).as("polls until it is drained").isLessThan(20_000);
      stage.world.runFor(Duration.ofMillis(5));
    }
    stage.cluster.destroy(stage.world.machine(disk));
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);

    stage.awaitService();
  }

  @Test
  void forceSealWaitsForASurvivorThatHasJustStalled() {
    Stage stage = new Stage(1, Duration.ofHours(1));
    stage.stopLoad();
    long lease = stage.region().lease();
    List<Machine> replicas =
        stage.state().leases().get(lease).lastSegment().replicas().stream()
            .map(NodeIdentity::name)
            .map(stage.world::machine)
            .toList();
    replicas.get(0).kill();
    replicas.get(1).kill();
    stage.owner(stage.region()).kill();
    stage.world.runFor(Duration.ofSeconds(40));

    replicas.get(2).pause();
    long seal = stage.await(stage.start(new Operation.ForceSeal(lease))).id();
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.ledger().result(seal)).isNull();

    replicas.get(2).resume();
    stage.until("the seal", () -> stage.ledger().result(seal) != null);
    assertThat(stage.ledger().result(seal).failure()).isNull();
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.settle();
  }

  @Test
  void oneOfThreeHostsIsNotDrainedEvenWhileItIsSilent() {
    Stage stage = new Stage(1);
    assertThat(stage.run(new Operation.Drain("disk-4")).failure()).isNull();
    stage.world.machine("disk-3").pause();
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(stage.run(new Operation.Drain("disk-3")).failure())
        .asString()
        .contains("add one first");
  }

  @ParameterizedTest
  @CsvSource({"2, false", "1, false", "2, true", "1, true"})
  void aDiskLeavesAfterFewerCopiesAreWanted(int copies, boolean dead) {
    Stage stage = new Stage(1);
    stage.cluster.copies = copies;
    stage.cluster.machines().forEach(Machine::kill);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(15));
    stage.settle();
    String disk = stage.region().contents().disks().getFirst();
    if (dead) {
      stage.world.machine(disk).kill();
      stage.world.runFor(Duration.ofSeconds(35));
    }

    Operation leave = dead ? new Operation.RemoveNode(disk) : new Operation.Drain(disk);
    assertThat(stage.run(leave).failure()).isNull();

    assertThat(stage.state().regions().countPlacedOn(disk)).isZero();
    stage.settle();
  }

  @Test
  void aDiskWithAnOnlyCopyIsNotUpOnceMoreCopiesAreWanted() {
    Stage stage = new Stage(1, null, cluster -> cluster.copies = 1);
    stage.stopLoad();
    stage.cluster.copies = 3;
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage.cluster.restartAs(coordinator, VersionRange.OF_THIS_BUILD);
    }
    // With the others away, no batch of repair can give the region more disks.
    String holder = stage.region().contents().disks().getFirst();
    stage.cluster.machines(Role.DISK).stream()
        .filter(disk -> !disk.equals(stage.world.machine(holder)))
        .forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.report(holder).state()).isEqualTo("catching_up");

    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.until("it is up", () -> stage.report(holder).state().equals("up"));
    assertThat(stage.region().contents().disks()).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
  void onceAllAreUpWithMoreCopiesTheOldLogSurvivesItsDisk(long seed, boolean ownersRestart) {
    Stage stage = new Stage(seed, Duration.ofHours(1), cluster -> cluster.copies = 1);
    stage.stopLoad();
    var client = new TextClient(stage.world, stage.cluster);
    assertThat(client.decide(null, "CREATE DATABASE south WITH (regions = 1)").error()).isEmpty();
    assertThat(client.untilDecided(() -> client.write("south", "t n=7i 1")).error()).isEmpty();
    long database = stage.state().catalog().database("south").id();
    var lease = stage.state().leases().get(stage.state().regionsOf(database).getFirst().lease());
    Machine holder = stage.world.machine(lease.lastSegment().replicas().getFirst().name());
    stage.cluster.copies = 3;
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    if (ownersRestart) {
      stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    }
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);

    for (int polls = 0; !allDisksAreUp(stage); polls++) {
      assertThat(polls).as("polls until all are up").isLessThan(1000);
      stage.world.runFor(Duration.ofMillis(50));
    }
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    holder.kill();
    holder.replaceVolume(new SimulatedVolume());
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);

    stage.settle();
    assertThat(client.decide("south", "SELECT n FROM t").rows().integer(0, 0)).isEqualTo(7);
  }

  private static boolean allDisksAreUp(Stage stage) {
    return stage.await(stage.ask(new AdminRequest.ListNodes())).nodes().stream()
        .filter(node -> node.role() == Role.DISK)
        .allMatch(node -> node.state().equals("up"));
  }
}
