package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small hosts that other guests disturb now and then must not keep the cluster moving. */
final class RestlessHostsTest {
  private static final int HOSTS = 8;
  private static final int REGIONS_A_HOST = 24;
  private static final double STOLEN = 0.9;

  private final Map<String, Cores> cores = new TreeMap<>();

  @Test
  void shortSpellsWithoutCoresMoveFewRegionsAndNoneBack() {
    Stage stage = onSmallHosts();
    int before = stage.regionsOn("storage-6");

    starve(stage, Duration.ofSeconds(5));
    stage.world.runFor(Duration.ofSeconds(15));
    assertThat(stage.results("move_region")).isEmpty();
    starve(stage, Duration.ofSeconds(9));
    int left = stage.regionsOn("storage-6");
    stage.world.runFor(Duration.ofSeconds(90));

    assertThat(stage.results("failover")).isEmpty();
    assertThat(left).isLessThan(before);
    assertThat(stage.results("move_region")).hasSizeLessThanOrEqualTo(before / 2);
  }

  @Test
  void aHostThatWasStarvedForLongIsRefilledOnlyMinutesLater() {
    Stage stage = onSmallHosts();
    int before = stage.regionsOn("storage-6");

    starve(stage, Duration.ofSeconds(25));
    int left = stage.regionsOn("storage-6");
    stage.stopLoad();
    stage.world.runFor(Duration.ofMinutes(4));

    assertThat(left).isLessThan(before / 4);
    assertThat(stage.regionsOn("storage-6")).isEqualTo(left);
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(stage.regionsOn("storage-6")).isGreaterThan(before / 2);
  }

  @Test
  void afterABlackoutRegionsLeaveAHostThatIsTooSlowToOpenThem() {
    Stage stage = onSmallHosts();
    Machine slow = stage.world.machine("storage-6");
    List<Region> its = stage.state().regions().ownedBy(stage.state().node("storage-6").lease());
    long lease = its.getFirst().lease();
    stage.cluster.machines().forEach(Machine::kill);
    stage.cluster.dropStorageCalls(
        (caller, request) -> caller.equals(slow) && readsStoredRows(request));

    Machine awaited = stage.world.machine("storage-8");
    stage.cluster.machines().stream()
        .filter(node -> !node.equals(awaited))
        .forEach(stage.cluster::bootIfDown);
    stage.until("it has its regions again", () -> stage.now(its.getFirst()).lease() != lease);
    cores.get("host-6").lose(STOLEN);
    keepWorking(stage, slow, stage.world.nanoTime() + Duration.ofSeconds(9).toNanos());
    stage.world.runFor(Duration.ofSeconds(9));

    assertThat(stage.owners()).contains("storage-8");
    assertThat(its).allMatch(region -> !stage.ownerName(stage.now(region)).equals("storage-6"));
    cores.get("host-6").lose(0);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.results("move_region"))
        .isNotEmpty()
        .allMatch(move -> move.subject().endsWith("does not open"));
    stage.settle();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void regionsThatDoNotOpenAvoidHostsWhereAnotherNodeStillReplays(long seed) {
    Stage stage =
        new Stage(
            seed,
            null,
            cluster -> {
              cores.putAll(cluster.deployOnSingleCores(HOSTS));
              for (int host = 1; host <= HOSTS; host++) {
                cluster
                    .addNode("sibling-" + host, Role.STORAGE, "host-" + host)
                    .runOn(cores.get("host-" + host));
              }
            });
    stage.await(stage.change(Stage.createTable("wide", HOSTS * REGIONS_A_HOST)));
    stage.slowLoad(Duration.ofMillis(400));
    stage.world.runFor(Duration.ofSeconds(35));
    List<Region> all = stage.regions("wide");
    stage.cluster.machines().forEach(Machine::kill);
    // The first node to replay on each of these hosts never finishes.
    List<String> hosts = new ArrayList<>(List.of("host-5", "host-6", "host-7", "host-8"));
    Map<String, Machine> stuck = new TreeMap<>();
    stage.cluster.dropStorageCalls((caller, request) ->
        readsStoredRows(request)
            && hosts.contains(stage.cluster.hostOf(caller))
            && stuck.computeIfAbsent(stage.cluster.hostOf(caller), _ -> caller).equals(caller));
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.until(
        "new owners", () -> all.stream().allMatch(old -> stage.now(old).lease() != old.lease()));
    stage.world.runFor(Duration.ofSeconds(2));
    hosts.retainAll(
        stage.state().regions().opening().stream()
            .filter(Region::isReplaying)
            .map(region -> hostOf(stage, region))
            .toList());
    String slow = hosts.getFirst();
    List<Region> its =
        stage.state().regions().opening().stream()
            .filter(region -> hostOf(stage, region).equals(slow))
            .toList();

    cores.get(slow).lose(STOLEN);
    keepWorking(stage, stuck.get(slow), stage.world.nanoTime() + Duration.ofSeconds(9).toNanos());
    stage.world.runFor(Duration.ofSeconds(9));

    assertThat(its.stream().map(region -> hostOf(stage, stage.now(region))))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(hosts);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aHostThatTheCoordinatorsReachLateIsNotFailedOverForAShortPause(long seed) {
    Stage stage = Stage.onSevenHosts(Stage.withDeputy(seed, true));
    for (int host = 8; host <= 24; host++) {
      stage.cluster.addDisk("disk-" + host, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(10));
    String deputy = stage.cluster.hostOf(stage.cluster.deputyOf(stage.world.machine("storage-5")));
    stage.world.links().allowRelays(false);
    // A network may take long over the first packet between two hosts.
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      for (Machine node : stage.cluster.machines()) {
        String host = stage.cluster.hostOf(node);
        if (!host.equals(deputy) && !host.matches("host-[123]")) {
          stage
              .world
              .links()
              .impair(coordinator.address(), node.address(), Duration.ofSeconds(2), 0);
        }
      }
    }
    List<Machine> host = stage.cluster.onHost(deputy.equals("host-5") ? "host-6" : "host-5");
    stage.world.schedule(Duration.ofSeconds(2), stage.world.links()::repair);

    host.forEach(Machine::pause);
    stage.world.runFor(Duration.ofMillis(350));
    host.forEach(Machine::resume);
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.results("failover")).isEmpty();
  }

  @Test
  void aSilentNodeWithoutRegionsKeepsItsLeaseForHalfAMinute() {
    Stage stage = new Stage(1);
    Machine empty = stage.cluster.addNode("storage-9", Role.STORAGE, "host-9");
    stage.world.runFor(Duration.ofSeconds(40));
    for (Region region : stage.state().regions().ownedBy(stage.state().node("storage-9").lease())) {
      stage.run(new Operation.MoveRegion(region.id(), "storage-1"));
    }
    assertThat(stage.regionsOn("storage-9")).isZero();

    empty.pause();
    stage.world.runFor(Duration.ofSeconds(25));

    assertThat(stage.results("failover")).isEmpty();
    stage.until("its failover", () -> !stage.results("failover").isEmpty());
  }

  private static String hostOf(Stage stage, Region region) {
    return stage.cluster.hostOf(stage.world.machine(stage.ownerName(region)));
  }

  private static boolean readsStoredRows(Object request) {
    return request instanceof DiskRequest.ReadRecords
        || request instanceof DiskRequest.ReadRecordsTogether
        || request instanceof DiskRequest.GetObject;
  }

  private Stage onSmallHosts() {
    Stage stage = new Stage(1, null, cluster -> cores.putAll(cluster.deployOnSingleCores(HOSTS)));
    stage.await(stage.change(Stage.createTable("wide", HOSTS * REGIONS_A_HOST)));
    stage.slowLoad(Duration.ofMillis(400));
    stage.world.runFor(Duration.ofSeconds(35));
    return stage;
  }

  private void starve(Stage stage, Duration time) {
    cores.get("host-6").lose(STOLEN);
    keepWorking(stage, stage.world.machine("storage-6"), stage.world.nanoTime() + time.toNanos());
    stage.world.runFor(time);
    cores.get("host-6").lose(0);
    stage.world.runFor(Duration.ofSeconds(3));
  }

  /** Gives the node work that would be little for a whole core. */
  private static void keepWorking(Stage stage, Machine node, long until) {
    if (stage.world.nanoTime() < until) {
      node.loop()
          .execute(() -> {
            stage.world.spend(World.NATIVE_CODE, Duration.ofMillis(1).toNanos());
            keepWorking(stage, node, until);
          });
    }
  }
}
