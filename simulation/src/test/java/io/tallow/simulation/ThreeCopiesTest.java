package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.LogQuorum;
import io.tallow.disk.DiskSettings;
import io.tallow.wire.CoordinatorRequest.NoteMissedCopies;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster of four or more hosts looks healthy only once everything has three copies (S14). It
 * takes {@code -Dtallow.seeds}.
 */
final class ThreeCopiesTest {
  private static final long ROOMY = 1L << 40;

  @Test
  void twoDisksThatWereFullHaveCaughtUpBeforeTheOtherTwoFail() {
    Stage stage = new Stage(1, Duration.ofSeconds(1));
    fillForAWhile(stage, List.of("disk-1", "disk-3"));
    CopyCount.checkOnceHealthy(stage);

    stage.cluster.machines().forEach(Machine::losePower);
    stage.cluster.onHost("host-4").forEach(stage.cluster::destroy);
    stage.world.machine("disk-2").replaceVolume(new SimulatedVolume());
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.awaitService();
  }

  @Test
  void rowsThatWereLoggedOnTwoDisksGetAThirdCopy() {
    Stage stage = new Stage(1, Duration.ofMinutes(3));
    fillForAWhile(stage, List.of("disk-1", "disk-3"));
    CopyCount.checkOnceHealthy(stage);
  }

  @Test
  void threeOfThreeIsHealthyOnlyWithThreeCopies() {
    Stage stage =
        new Stage(
            1,
            Duration.ofSeconds(1),
            cluster -> {
              cluster.logQuorum = LogQuorum.THREE_OF_THREE;
              compareSeldom(cluster);
            });
    stage.cluster.destroy(stage.world.machine("disk-4"));
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(stage.run(new Operation.RemoveNode("disk-4")).failure()).isNull();

    fillForAWhile(stage, List.of("disk-3"));

    CopyCount.checkOnceHealthy(stage);
  }

  /** A peer that is back cannot vouch for its disk while the other is down. */
  @ParameterizedTest(name = "one is back: {0}")
  @ValueSource(booleans = {false, true})
  void aDiskThatCannotCheckItsMissIsNotUpWhilePeersAreDown(boolean oneIsBack) {
    Stage stage = new Stage(1, Duration.ofSeconds(1), ThreeCopiesTest::compareSeldom);
    // With these, no log is left with too few replicas.
    stage.cluster.addDisk("disk-5", "host-5");
    stage.cluster.addDisk("disk-6", "host-6");
    stage.stopLoad();
    CopyCount.checkOnceHealthy(stage);
    List<String> disks = stage.region().contents().disks();
    disks.stream().skip(1).map(stage.world::machine).forEach(Machine::kill);
    if (oneIsBack) {
      stage.cluster.bootIfDown(stage.world.machine(disks.getLast()));
      stage.world.runFor(Duration.ofSeconds(1));
    }

    stage.await(stage.ask(new NoteMissedCopies(List.of(disks.getFirst()), false)));
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.report(disks.getFirst()).state()).isEqualTo("catching_up");
  }

  @Test
  void theOtherDisksStayUpWhileAHostIsAway() {
    Stage stage = new Stage(1);
    stage.cluster.onHost("host-4").forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(3));
    // Its failover ends a segment that needed two syncs.
    stage.world.machine("storage-1").kill();
    stage.world.runFor(Duration.ofSeconds(6));

    assertThat(List.of("disk-1", "disk-2", "disk-3"))
        .map(disk -> stage.report(disk).state())
        .containsOnly("up");
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    CopyCount.checkOnceHealthy(stage);
  }

  @ParameterizedTest
  @EnumSource(names = {"THREE_OF_FOUR", "THREE_OF_THREE"})
  void aDiskThatMissedOnlyObjectsLooksForThem(LogQuorum quorum) {
    Stage stage =
        new Stage(
            1,
            Duration.ofMinutes(3),
            cluster -> {
              cluster.logQuorum = quorum;
              compareSeldom(cluster);
            });
    stage.cluster.addDisk("disk-5", "host-5");
    stage.stopLoad();
    CopyCount.checkOnceHealthy(stage);

    // Logs keep their four replicas, and the flush before the split gets a stand-in.
    Machine silent = stage.world.machine(stage.region().contents().disks().getFirst());
    silent.pause();
    stage.cluster.dropStorageCalls((_, request) ->
        request instanceof DiskRequest.Addressed named
            && silent.address().host().equals(named.to()));
    stage.world.runFor(Duration.ofSeconds(4));
    stage.run(new Operation.SplitRegion(stage.region().id()));
    assertThat(stage.regions("fleet")).hasSize(4);
    stage.cluster.dropStorageCalls((_, _) -> false);
    silent.resume();
    stage.until(
        "the stand-in is let go",
        () ->
            stage.regions("fleet").stream().allMatch(each -> each.contents().disks().size() == 3));
    CopyCount.checkOnceHealthy(stage);
  }

  private static void compareSeldom(SimulatedCluster cluster) {
    DiskSettings small = DiskSettings.SMALL;
    cluster.diskSettings =
        new DiskSettings(
            small.journalFileBytes(),
            small.queueBytes(),
            small.indexBytes(),
            small.reserveBytes(),
            small.repairBytesPerSecond(),
            small.scrubBytesPerSecond(),
            Duration.ofMinutes(10),
            small.scrubPeriod());
  }

  @Test
  void soDoesEverythingAfterAnyFaults() {
    assertThat(SimulationTest.failuresOf(SimulationTest.seeds("1-12"), ThreeCopiesTest::strike))
        .isEmpty();
  }

  private static Stage strike(long seed) {
    Stage stage = seed % 3 == 0 ? SecondFailureTest.onSixHosts(seed) : new Stage(seed);
    stage.slowLoad(Duration.ofMillis(400));
    RandomGenerator random = stage.world.random();
    var faults = new Faults(stage.world, stage.cluster, stage.consensus, _ -> {});
    for (int round = random.nextInt(1, 4); round > 0; round--) {
      var _ = stage.start(new Operation.SplitRegion(stage.region().id()));
      for (int fault = random.nextInt(3); fault > 0; fault--) {
        stage.world.schedule(Duration.ofMillis(random.nextInt(4000)), faults::inject);
      }
      fillForAWhile(
          stage, random.ints(random.nextInt(3), 1, 5).mapToObj(disk -> "disk-" + disk).toList());
    }
    faults.stop();
    // The leader needs a probe to learn of the latest fault.
    stage.world.runFor(Duration.ofSeconds(1));
    CopyCount.checkOnceHealthy(stage);
    return stage;
  }

  private static void fillForAWhile(Stage stage, List<String> disks) {
    disks.forEach(disk -> stage.world.machine(disk).volume().setFreeBytes(1));
    stage.world.runFor(Duration.ofSeconds(5));
    disks.forEach(disk -> stage.world.machine(disk).volume().setFreeBytes(ROOMY));
  }
}
