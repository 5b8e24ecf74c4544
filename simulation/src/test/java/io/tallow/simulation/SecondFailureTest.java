package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.disk.DiskSettings;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** Two hosts fail at once, while every answer is checked. It takes {@code -Dtallow.seeds}. */
final class SecondFailureTest {
  @Test
  void logsLeaveTheirWritersHostsOnceThereAreOthers() {
    Stage stage = onSixHosts(1);
    assertThat(logs(stage))
        .allSatisfy(log ->
            assertThat(log.lastSegment().replicas())
                .extracting(NodeIdentity::host)
                .hasSize(4)
                .doesNotHaveDuplicates()
                .doesNotContain(log.node().host()));

    List<Segment> settled = logs(stage).stream().map(Lease::lastSegment).toList();
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(logs(stage)).map(Lease::lastSegment).isEqualTo(settled);
  }

  @Test
  void onlyAClusterOfThreeHostsAcknowledgesOnTwoSyncsAndTheStatusSaysSo() {
    Stage stage = new Stage(1);
    awaitSyncs(stage, 3);

    stage.cluster.destroy(stage.world.machine("disk-4"));
    stage.world.runFor(Duration.ofSeconds(5));
    stage.awaitService();
    assertThat(logs(stage)).allMatch(log -> log.lastSegment().syncsNeeded() == 3);
    assertThat(risks(stage))
        .contains("4 of 4 logs have no spare replica, since only 3 hosts have usable disk nodes");

    assertThat(stage.run(new Operation.RemoveNode("disk-4")).failure()).isNull();
    awaitSyncs(stage, 2);
    stage.awaitService();
    assertThat(risks(stage))
        .contains(
            "4 of 4 logs acknowledge a write on two disks, since only 3 hosts have usable disk nodes");

    stage.cluster.addDisk("disk-5", "host-4");
    awaitReplicas(stage, 4);
    awaitSyncs(stage, 3);
    assertThat(risks(stage)).noneMatch(risk -> risk.contains("logs"));
  }

  @Test
  void logsTakeTheirFourthReplicaAgainWhenItReturnsWithAnOldDisk() {
    Stage stage = new Stage(1);
    awaitSyncs(stage, 3);
    Machine disk = stage.world.machine("disk-4");
    SimulatedVolume old = disk.volume().copy();
    stage.world.runFor(Duration.ofSeconds(3));

    disk.losePower();
    awaitReplicas(stage, 3);
    stage.awaitService();

    disk.replaceVolume(old);
    stage.cluster.bootIfDown(disk);
    awaitReplicas(stage, 4);
    assertThat(logs(stage)).allMatch(log -> log.lastSegment().syncsNeeded() == 3);
    assertThat(risks(stage)).noneMatch(risk -> risk.contains("logs"));
    stage.owner(stage.region()).kill();
    stage.settle();
  }

  @Test
  void allServesAfterABlackoutWithOneHostAbsentAndOneOldDisk() {
    assertThat(SimulationTest.failuresOf(SimulationTest.seeds("1-12"), SecondFailureTest::blackout))
        .isEmpty();
  }

  /**
   * Such a node cannot record its boot at once, and without that record it passes for a new disk.
   */
  @Test
  void soItDoesIfTheDiskNodesLastStartedOnFullDisks() {
    Stage stage = onSixHosts(1);
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    for (Machine disk : disks) {
      disk.volume().setFreeBytes(0);
      stage.killForAWhile(disk, Duration.ofMillis(100));
    }
    stage.world.runFor(Duration.ofSeconds(3));
    disks.forEach(disk -> disk.volume().setFreeBytes(1L << 40));
    stage.world.runFor(Duration.ofSeconds(15));
    awaitSyncs(stage, 3);

    blackout(stage, 1);
  }

  private static Stage blackout(long seed) {
    return blackout(onSixHosts(seed), seed);
  }

  private static Stage blackout(Stage stage, long seed) {
    List<Machine> disks = shuffledDisks(stage);
    SimulatedVolume old = seed % 2 == 0 ? new SimulatedVolume() : disks.get(1).volume().copy();
    stage.world.runFor(Duration.ofMillis(stage.world.random().nextInt(4000)));

    stage.cluster.machines().forEach(Machine::losePower);
    stage.cluster.sameHost(disks.get(0)).forEach(stage.cluster::destroy);
    disks.get(1).replaceVolume(old);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    long restart = stage.world.nanoTime();
    // The gateways must have the catalog, and the absent host's is not asked.
    stage.world.runFor(Duration.ofSeconds(3));
    stage.timeToServe(stage.cluster.machines(Role.GATEWAY));
    assertThat(Duration.ofNanos(stage.world.nanoTime() - restart))
        .isLessThan(Duration.ofSeconds(6));
    return stage;
  }

  @Test
  void twoDestroyedHostsLoseNothingAndAllServesWithinThreeSeconds() {
    assertThat(
            SimulationTest.failuresOf(SimulationTest.seeds("1-12"), SecondFailureTest::destroyTwo))
        .isEmpty();
  }

  /**
   * For a while beforehand no other disk gets new objects, so a flush to two copies would be lost.
   */
  private static Stage destroyTwo(long seed) {
    Stage stage = onSixHosts(seed);
    // The ideal log has three members, so at most one of the two may hold a coordinator.
    List<Machine> doomed =
        List.of(stage.world.machine("disk-" + (1 + seed % 4)), stage.world.machine("disk-5"));
    stage.cluster.dropStorageCalls((_, request) ->
        request instanceof DiskRequest.PutObject put
            && !doomed.contains(stage.world.machine(put.to())));
    stage.world.runFor(Duration.ofMillis(stage.world.random().nextInt(2000)));

    stage.cluster.dropStorageCalls((_, _) -> false);
    doomed.forEach(disk -> stage.cluster.sameHost(disk).forEach(stage.cluster::destroy));
    assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
        .isLessThan(Duration.ofSeconds(3));
    return stage;
  }

  @Test
  void invariantsHoldWhenTwoHostsFailAmongSchemaChangesMovesAndSplits() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-20"), SecondFailureTest::amongProcedures))
        .isEmpty();
  }

  private static Simulation.Summary amongProcedures(long seed) {
    Simulation simulation = new Simulation(seed);
    SimulatedCluster cluster = simulation.cluster;
    RandomGenerator random = simulation.world.random();
    RunLog.attach(simulation.world, Assertions::fail);
    addTwoHosts(cluster);
    simulation.start();
    simulation.world.runFor(Duration.ofSeconds(5));
    for (int step = random.nextInt(30); step >= 0; step--) {
      simulation.operator.changeSchema();
      simulation.operator.reshape();
      simulation.world.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(12))));
    }
    List<String> hosts =
        new ArrayList<>(List.of("host-" + random.nextInt(1, 5), "host-" + random.nextInt(5, 7)));
    Collections.shuffle(hosts, random);
    cluster.onHost(hosts.getFirst()).forEach(cluster::destroy);
    if (random.nextBoolean()) {
      cluster.onHost(hosts.getLast()).forEach(cluster::destroy);
    } else {
      cluster.machines().forEach(Machine::losePower);
      simulation
          .world
          .machine(hosts.getLast().replace("host", "disk"))
          .replaceVolume(new SimulatedVolume());
    }
    // The last check cuts all power, which would be a third failure before the logs have rolled.
    cluster.machines().forEach(cluster::bootIfDown);
    simulation.world.runFor(Duration.ofSeconds(5));
    return simulation.finish();
  }

  @Test
  void aDiskThatIsLostWhileOthersAreBalancedIsSoonRepaired() {
    assertThat(
            SimulationTest.failuresOf(
                SimulationTest.seeds("1-4"), SecondFailureTest::loseADiskWhileBalancing))
        .isEmpty();
  }

  private static Stage loseADiskWhileBalancing(long seed) {
    Stage stage = onSixHosts(seed);
    Machine lost = shuffledDisks(stage).getFirst();
    // Under more load, compaction would soon replace all that the new disk has to fetch.
    stage.slowLoad(Duration.ofSeconds(20));
    stage.cluster.diskSettings = DiskSettings.SMALL.repairingAt(5);
    stage.cluster.addDisk("disk-7", "host-7");
    stage.until("balancing", () -> stage.state().regions().countPlacedOn("disk-7") > 0);
    String name = lost.address().host();
    List<Region> endangered = stage.state().regions().placedOn(name);

    stage.cluster.destroy(lost);
    stage.world.runFor(Duration.ofSeconds(30 + 35));

    assertThat(stage.report("disk-7").missingCopies()).as("balancing goes on").isPositive();
    assertThat(stage.state().regions().countPlacedOn(name)).isZero();
    assertThat(endangered)
        .anyMatch(region ->
            stage.now(region).contents().disks().stream()
                .filter(disk -> !region.contents().disks().contains(disk))
                .flatMap(disk -> stage.world.machine(disk).volume().paths().stream())
                .anyMatch(path -> path.startsWith("objects/" + region.id() + "/")));
    stage.awaitService();
    return stage;
  }

  @Test
  void aHostThatRebootsInFiveMinutesCopiesOnlyWhatItMissed() {
    assertThat(SimulationTest.failuresOf(SimulationTest.seeds("1-3"), SecondFailureTest::reboot))
        .isEmpty();
  }

  private static Stage reboot(long seed) {
    Stage stage = onSixHosts(seed);
    stage.slowLoad(Duration.ofSeconds(20));
    stage.world.runFor(Duration.ofSeconds(20));
    Machine disk = shuffledDisks(stage).getFirst();
    Map<Machine, Set<String>> before = objects(stage);
    Set<String> copied = new TreeSet<>();

    stage.cluster.sameHost(disk).forEach(Machine::losePower);
    for (int second = 0; second < 340; second++) {
      if (second == 300) {
        stage.cluster.machines().forEach(stage.cluster::bootIfDown);
      }
      stage.world.runFor(Duration.ofSeconds(1));
      objects(stage)
          .forEach((other, now) ->
              now.stream()
                  .filter(
                      path -> before.get(disk).contains(path) && !before.get(other).contains(path))
                  .forEach(copied::add));
    }

    assertThat(before.get(disk)).isNotEmpty();
    assertThat(copied).isEmpty();
    assertThat(stage.report(disk.address().host()).state()).isEqualTo("up");
    stage.settle();
    return stage;
  }

  private static Map<Machine, Set<String>> objects(Stage stage) {
    return stage.cluster.machines(Role.DISK).stream()
        .collect(
            Collectors.toMap(
                disk -> disk,
                disk ->
                    disk.volume().paths().stream()
                        .filter(path -> path.startsWith("objects/"))
                        .collect(Collectors.toSet())));
  }

  private static void addTwoHosts(SimulatedCluster cluster) {
    for (int host = 5; host <= 6; host++) {
      cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
    cluster.addNode("gateway-3", Role.GATEWAY, "host-6");
  }

  static Stage onSixHosts(long seed) {
    Stage stage = new Stage(seed, Duration.ofSeconds(1));
    addTwoHosts(stage.cluster);
    stage.world.runFor(Duration.ofSeconds(1));
    stage.await(stage.change(Stage.createTable("wide", 12)));
    stage.world.runFor(Duration.ofSeconds(10));
    return stage;
  }

  private static List<Machine> shuffledDisks(Stage stage) {
    List<Machine> disks = new ArrayList<>(stage.cluster.machines(Role.DISK));
    Collections.shuffle(disks, stage.world.random());
    return disks;
  }

  private static void awaitReplicas(Stage stage, int replicas) {
    stage.until(
        "every log has " + replicas + " replicas",
        () ->
            logs(stage).stream().allMatch(log -> log.lastSegment().replicas().size() == replicas));
  }

  private static void awaitSyncs(Stage stage, int syncs) {
    stage.until(
        "every log needs " + syncs + " syncs",
        () -> logs(stage).stream().allMatch(log -> log.lastSegment().syncsNeeded() == syncs));
  }

  private static List<Lease> logs(Stage stage) {
    return stage.state().leases().all().stream().filter(Lease::isLive).toList();
  }

  private static List<String> risks(Stage stage) {
    return stage.await(stage.ask(new AdminRequest.ListNodes())).secondFailureRisks();
  }
}
