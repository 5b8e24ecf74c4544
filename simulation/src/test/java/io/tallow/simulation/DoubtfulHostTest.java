package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Service while a host of seven stays slow or half cut off. All times are simulated. */
@ParameterizedClass(name = "with a deputy: {0}")
@ValueSource(booleans = {false, true})
final class DoubtfulHostTest {
  private static final String DOUBTED = "host-5";
  private static final String STORAGE = "storage-5";

  private final boolean withDeputy;
  private Stage stage;

  DoubtfulHostTest(boolean withDeputy) {
    this.withDeputy = withDeputy;
  }

  /** {@code -Dtallow.seeds=FIRST-LAST} picks others. */
  static LongStream seeds() {
    return SimulationTest.seeds("1-10");
  }

  static LongStream fewSeeds() {
    return SimulationTest.seeds("1-2");
  }

  static Stream<Arguments> impairments() {
    return SimulationTest.seeds("1-4")
        .boxed()
        .flatMap(seed -> Stream.of(Impairment.values()).map(kind -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHostCutFromAnySetOfOthersLeavesNoRegionBlind(long seed) {
    stage = onSevenHosts(seed);
    var random = stage.world.random();
    List<String> hosts = stage.cluster.hosts();
    String struck = hosts.get(random.nextInt(hosts.size()));
    double share = random.nextDouble();
    List<String> others =
        hosts.stream().filter(host -> !host.equals(struck) && random.nextDouble() < share).toList();
    int directions = random.nextInt(3);
    for (String other : others) {
      if (directions != 1) {
        stage.cut(struck, other);
      }
      if (directions != 2) {
        stage.cut(other, struck);
      }
    }

    boolean isolated = others.size() == hosts.size() - 1;
    List<Machine> gateways =
        isolated ? stage.gatewaysOff(struck) : stage.cluster.machines(Role.GATEWAY);
    assertThat(worstTimeToServe(gateways, Duration.ofSeconds(10)))
        .as("%s cut from %s", struck, others)
        .isLessThan(Duration.ofSeconds(3));
    stage.await(stage.change(Stage.addColumn("pitch")));
    assertThat(stage.results("failover"))
        .allMatch(failover -> failover.subject().startsWith(struck.replace("host", "storage")));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoSetsOfHostsCutFromEachOtherAreServedThroughTheRest(long seed) {
    stage = onSevenHosts(seed);
    var random = stage.world.random();
    List<String> hosts = new ArrayList<>(stage.cluster.hosts());
    Collections.shuffle(hosts, random);
    int middle = random.nextInt(1, hosts.size() - 1);
    int end = random.nextInt(middle + 1, hosts.size());
    boolean bothWays = random.nextBoolean();
    for (String one : hosts.subList(0, middle)) {
      for (String other : hosts.subList(middle, end)) {
        stage.cut(one, other);
        if (bothWays) {
          stage.cut(other, one);
        }
      }
    }

    assertThat(worstTimeToServe(stage.cluster.machines(Role.GATEWAY), Duration.ofSeconds(10)))
        .as("%s cut from %s", hosts.subList(0, middle), hosts.subList(middle, end))
        .isLessThan(Duration.ofSeconds(10));
    stage.await(stage.change(Stage.addColumn("pitch")));
    stage.world.machine(stage.ownerName(stage.region())).kill();
    // The node that died may have been some gateway's only way through.
    stage.world.runFor(Duration.ofSeconds(5));
    List<Machine> fit =
        stage.cluster.machines(Role.GATEWAY).stream()
            .filter(gateway -> stage.cluster.router(gateway).isFit())
            .toList();
    assertThat(fit).isNotEmpty();
    assertThat(stage.timeToServe(fit)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void aHostCutFromAllButTheCoordinatorsHostsIsEmptiedAndGivenNothing() {
    stage = onSevenHosts(8);
    for (String other : List.of("host-4", "host-6", "host-7")) {
      stage.cut(DOUBTED, other);
      stage.cut(other, DOUBTED);
    }
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);

    assertThat(worstTimeToServe(gateways, Duration.ofSeconds(10)))
        .isLessThan(Duration.ofSeconds(1));
    for (int second = 0; second < 60; second++) {
      assertThat(stage.regionsOn(STORAGE)).as("after %d s", 10 + second).isZero();
      assertThat(worstTimeToServe(gateways, Duration.ofSeconds(1)))
          .isLessThan(Duration.ofSeconds(1));
    }
  }

  @Test
  void aHostCutFromTheGatewaysIsNamedAndEmptiedWithoutAFailover() {
    stage = onSevenHosts(1);
    stage.cut(DOUBTED, "host-1");
    stage.cut(DOUBTED, "host-2");

    assertThat(worstTimeToServe(stage.cluster.machines(Role.GATEWAY), Duration.ofSeconds(40)))
        .isLessThan(Duration.ofSeconds(1));

    Reports.Node report = stage.report(STORAGE);
    assertThat(report.state()).isEqualTo("unhealthy");
    assertThat(report.health()).isEqualTo("cut_off");
    assertThat(report.doubt()).startsWith("host-5 is cut from host-1, host-2");
    assertThat(report.regions()).isZero();
    assertThat(stage.results("failover")).isEmpty();
  }

  /** The faults of {@code tallow check stalled-node}, in which no other storage node has a part. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aStorageNodeIsNotEmptiedForItsNeighboursCuts(long seed) {
    stage = Stage.withDeputy(seed, withDeputy);
    Machine stalled = stage.world.machine("storage-4");
    stage.cut(List.of(stage.world.machine("gateway-2"), stalled), Role.COORDINATOR);
    stalled.pause();
    stage.world.schedule(Duration.ofSeconds(20), stalled::resume);

    for (int second = 0; second < 30; second++) {
      stage.world.runFor(Duration.ofSeconds(1));
      assertThat(stage.owners())
          .as("after %d s", second + 1)
          .contains("storage-1", "storage-2", "storage-3");
    }
  }

  @ParameterizedTest
  @MethodSource("impairments")
  void aSlowHostIsAvoidedUntilItsProbationIsOver(Impairment impairment, long seed) {
    stage = onSevenHosts(seed);
    Runnable undo = impair(impairment, DOUBTED);

    stage.world.runFor(Duration.ofSeconds(12));
    assertThat(worstTimeToServe(stage.gatewaysOff(DOUBTED), Duration.ofSeconds(20)))
        .isLessThan(Duration.ofMillis(100));
    assertThat(stage.state().leases().all())
        .filteredOn(lease -> lease.isLive() && !lease.node().host().equals(DOUBTED))
        .flatMap(lease -> lease.lastSegment().replicas())
        .noneMatch(disk -> ((NodeIdentity) disk).host().equals(DOUBTED));
    stage.await(stage.change(Stage.createTable("later", 14)));
    assertThat(stage.regions("later")).noneMatch(r -> r.contents().disks().contains("disk-5"));
    assertThat(stage.results("failover")).allMatch(result -> result.subject().startsWith(STORAGE));
    if (impairment == Impairment.DISK) {
      return;
    }
    assertThat(stage.regionsOn(STORAGE)).isZero();

    undo.run();
    for (int second = 0; !stage.report(STORAGE).health().equals("probation"); second++) {
      assertThat(second).isLessThan(60);
      stage.world.runFor(Duration.ofSeconds(1));
    }
    for (int tenth = 0; ; tenth++) {
      Reports.Node report = stage.report(STORAGE);
      if (!report.health().equals("probation")) {
        assertThat(tenth).as("tenths of a second on probation").isGreaterThanOrEqualTo(30);
        break;
      }
      assertThat(report.regions()).isZero();
      assertThat(tenth).isLessThan(300);
      stage.world.runFor(Duration.ofMillis(100));
    }
    stage.until("it is given regions", () -> stage.regionsOn(STORAGE) > 1);
    assertThat(stage.report(STORAGE).health()).isEqualTo("healthy");
  }

  /** Four pings in five are on time, and no request goes there once the host is empty. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void aHostThatKeepsLosingPacketsNeverPassesItsProbation(long seed) {
    stage = onSevenHosts(seed);
    stage.slowLoad(Duration.ofMillis(500));
    for (int i = 0; i < 5; i++) {
      stage.cluster.addNode(STORAGE + "-" + i, Role.STORAGE, DOUBTED);
    }
    stage.cluster.addNode("gateway-5", Role.GATEWAY, DOUBTED);
    stage.world.runFor(Duration.ofSeconds(2));
    impair(Impairment.PACKET_LOSS, DOUBTED);
    stage.world.runFor(Duration.ofSeconds(15));

    for (int second = 0; second < 60; second++) {
      stage.world.runFor(Duration.ofSeconds(1));
      for (String node : List.of(STORAGE, STORAGE + "-4", "disk-5", "gateway-5")) {
        assertThat(stage.report(node).health())
            .as("%s after %d s", node, second)
            .isNotEqualTo("healthy");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("impairments")
  void aSlowLeaderHandsOverAndGivesUpOnNoOtherHost(Impairment impairment, long seed) {
    stage = onSevenHosts(seed);
    Machine leader = stage.leader();
    String host = stage.cluster.hostOf(leader);
    impair(impairment, host);

    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.leader()).isNotSameAs(leader);

    Machine successor = stage.leader();
    stage.world.runFor(Duration.ofSeconds(20));
    assertThat(stage.leader()).isSameAs(successor);
    assertThat(timeToChangeASchema(stage.gatewaysOff(host).getFirst()))
        .isLessThan(Duration.ofMillis(100));
    assertThat(stage.results("failover"))
        .allMatch(failover -> failover.subject().startsWith(host.replace("host", "storage")));
  }

  @Test
  void leadershipStopsMovingWhenLeadingIsWhatMakesAHostSlow() {
    stage = onSevenHosts(1);
    List<Machine> leaders = new ArrayList<>();
    for (int second = 0; second < 50; second++) {
      if (leaders.isEmpty() || !leaders.getLast().equals(stage.leader())) {
        leaders.add(stage.leader());
        stage.world.links().repair();
        impair(Impairment.DELAY, stage.cluster.hostOf(stage.leader()));
      }
      stage.world.runFor(Duration.ofSeconds(1));
    }

    assertThat(leaders).hasSizeBetween(2, 4);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void aLeaderThatReachesOnlyVotersHoldsNoFailoverUp(long seed) {
    stage = onSevenHosts(seed);
    long lease = stage.state().node(STORAGE).lease();
    Machine leader = stage.leader();

    Stream.of(Role.DISK, Role.STORAGE, Role.GATEWAY)
        .forEach(role -> stage.cut(List.of(leader), role));
    stage.cluster.onHost(DOUBTED).forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(stage.state().regions().countOwnedBy(lease)).isZero();
    stage.awaitService();
    assertThat(stage.results("failover")).hasSize(1);
  }

  @Test
  void leadershipSlowsDownWhenLeadingIsWhatCutsAHostOff() {
    assertThat(cutOffEachLeaderForFiveMinutes()).hasSizeBetween(2, 10);
    stage.owner(stage.region()).kill();
    stage.awaitService();
  }

  @Test
  void leadershipGoesRoundOnlyOnceWhenLeadingIsWhatCutsAHostOff() {
    assertThat(cutOffEachLeaderForFiveMinutes()).hasSizeLessThanOrEqualTo(4);
  }

  private List<Machine> cutOffEachLeaderForFiveMinutes() {
    stage = onSevenHosts(1);
    stage.slowLoad(Duration.ofSeconds(2));
    List<Machine> leaders = new ArrayList<>();
    for (int second = 0; second < 300; second++) {
      if (leaders.isEmpty() || !leaders.getLast().equals(stage.leader())) {
        leaders.add(stage.leader());
        stage.world.links().heal();
        stage.cut(List.of(stage.leader()), Role.STORAGE);
      }
      stage.world.runFor(Duration.ofSeconds(1));
    }
    return leaders;
  }

  @ParameterizedTest
  @MethodSource("impairments")
  void whenAllAreSlowNobodyIs(Impairment impairment, long seed) {
    stage = onSevenHosts(seed);
    stage.cluster.hosts().forEach(host -> impair(impairment, host));

    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(stage.results("failover")).isEmpty();
    assertThat(stage.results("move_region")).noneMatch(move -> move.subject().contains("doubt"));
  }

  /** No other host waits for this one's answers, so only its own complaints tell of it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4})
  void aHostThatIsSlowOnlyToTheDisksIsEmptied(long seed) {
    stage = onSevenHosts(seed);
    String host = seed % 2 == 0 ? DOUBTED : stage.cluster.hostOf(stage.leader());
    List<Machine> slowed = stage.cluster.onHost(host);
    for (Machine disk : stage.cluster.machines(Role.DISK)) {
      for (Machine machine : slowed.contains(disk) ? List.<Machine>of() : slowed) {
        stage.world.links().impair(machine.address(), disk.address(), Duration.ofMillis(900), 0);
      }
    }
    stage.world.runFor(Duration.ofSeconds(15));
    assertThat(worstTimeToServe(stage.gatewaysOff(host), Duration.ofSeconds(30)))
        .isLessThan(Duration.ofMillis(100));
    assertThat(stage.results("failover"))
        .allMatch(failover -> failover.subject().startsWith(host.replace("host", "storage")));
  }

  @Test
  void theFifthHostToFallSilentIsGivenUpAsSoonAsTheFirst() {
    stage = onSevenHosts(5);
    for (String host : List.of("host-7", "host-6", "host-5", "host-4", "host-3")) {
      long next = stage.world.nanoTime() + Duration.ofSeconds(5).toNanos();
      List<Machine> machines = stage.cluster.onHost(host);
      boolean led = machines.contains(stage.leader());
      machines.forEach(Machine::pause);

      assertThat(stage.timeToServe(stage.gatewaysOff(host)))
          .as(host)
          .isBetween(Duration.ofMillis(450), Duration.ofMillis(led ? 1500 : 800));

      stage.world.runFor(Duration.ofSeconds(2));
      machines.forEach(Machine::resume);
      stage.world.runFor(Duration.ofNanos(next - stage.world.nanoTime()));
    }
    assertThat(stage.results("failover")).hasSize(5);
  }

  @Test
  void theThirdProcessToStallIsGivenUpAsSoonAsTheFirst() {
    stage = onSevenHosts(9);
    for (String node : List.of("storage-7", "storage-6", STORAGE)) {
      stage.world.machine(node).pause();
      assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
          .as(node)
          .isLessThan(Duration.ofSeconds(1));
      stage.world.runFor(Duration.ofSeconds(3));
      stage.world.machine(node).resume();
      stage.world.runFor(Duration.ofMillis(700));
    }
    assertThat(stage.results("failover")).hasSize(3);
  }

  @ParameterizedTest(name = "seed {0}, with their disk nodes: {1}")
  @CsvSource({"1, false", "2, false", "1, true", "2, true", "3, true", "4, true"})
  void hostsThatKeepPausingTogetherDoNotPutOffAnothersFailover(long seed, boolean withDisks) {
    stage = onSevenHosts(seed);
    List<Machine> pausing = new ArrayList<>();
    for (int host = 8; host <= 10; host++) {
      pausing.add(stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host));
    }
    stage.world.runFor(Duration.ofSeconds(2));
    long lease = stage.state().findNode(STORAGE).lease();
    if (withDisks) {
      stage.state().leases().get(lease).lastSegment().replicas().stream()
          .filter(disk -> !disk.host().equals(DOUBTED))
          .forEach(disk -> pausing.add(stage.world.machine(disk.name())));
    }

    stage.cluster.onHost(DOUBTED).forEach(Machine::pause);
    for (int pause = 0; pause < 6; pause++) {
      pausing.forEach(Machine::pause);
      stage.world.runFor(Duration.ofSeconds(4));
      pausing.forEach(Machine::resume);
      stage.world.runFor(Duration.ofMillis(500));
    }

    assertThat(stage.state().regions().countOwnedBy(lease)).isZero();
  }

  /** Logs lie where chance puts them, so it goes on to a run in which one can be sealed. */
  @Test
  void aSplitFromMostHostsIsWaitedOutForHalfAMinute() {
    assertThat(LongStream.range(10, 20).anyMatch(this::failsOverAfterALongSplit)).isTrue();
  }

  private boolean failsOverAfterALongSplit(long seed) {
    stage = onSevenHosts(seed);
    Runnable split =
        () -> {
          for (String most : List.of("host-4", "host-5", "host-6", "host-7")) {
            for (String few : List.of("host-1", "host-2", "host-3")) {
              stage.cut(most, few);
              stage.cut(few, most);
            }
          }
        };
    split.run();
    stage.change(Stage.addColumn("pitch"));
    stage.world.runFor(Duration.ofSeconds(20));
    stage.world.links().heal();
    assertThat(stage.timeToServe(stage.cluster.machines(Role.GATEWAY)))
        .isLessThan(Duration.ofSeconds(3));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.results("failover")).isEmpty();

    split.run();
    stage.world.runFor(Duration.ofSeconds(35));
    Set<String> heard = stage.cluster.hosts().stream().limit(3).collect(Collectors.toSet());
    assertThat(stage.state().leases().all())
        .filteredOn(lease -> !heard.contains(lease.node().host()))
        .allSatisfy(lease -> {
          Stream<NodeIdentity> replicas = lease.lastSegment().replicas().stream();
          boolean canBeSealed = replicas.filter(disk -> !heard.contains(disk.host())).count() <= 1;
          assertThat(lease.phase()).isEqualTo(canBeSealed ? Lease.Phase.SEALED : Lease.Phase.LIVE);
        });
    boolean anySealed =
        stage.state().leases().all().stream()
            .anyMatch(lease -> lease.phase() == Lease.Phase.SEALED);
    boolean failedOver = !stage.results("failover").isEmpty();
    assertThat(failedOver || !anySealed).as("a sealed log's regions fail over").isTrue();
    return failedOver;
  }

  @Test
  void probationIsHeldAgainstAThirdOfTheNodesAtMost() {
    stage = onSevenHosts(11);
    List<String> returned = List.of(STORAGE, "storage-6", "storage-7");
    returned.forEach(
        node -> stage.killForAWhile(stage.world.machine(node), Duration.ofMillis(500)));
    stage.world.runFor(Duration.ofMillis(900));
    assertThat(returned).allMatch(node -> stage.report(node).health().equals("probation"));

    stage.await(stage.change(Stage.createTable("later", 14)));

    assertThat(stage.owners()).containsAll(returned);
  }

  @Test
  void aRescueAvoidsEveryNodeOfADoubtfulHost() {
    stage = onSevenHosts(6);
    stage.cluster.addNode("storage-8", Role.STORAGE, DOUBTED);
    stage.cut(DOUBTED, "host-1");
    stage.cut(DOUBTED, "host-2");
    stage.world.runFor(Duration.ofSeconds(5));

    stage.world.machine("storage-4").kill();
    stage.world.runFor(Duration.ofSeconds(30));

    assertThat(stage.owners()).doesNotContain("storage-4", STORAGE, "storage-8");
  }

  @Test
  void aGatewayThatIsCutOffTogetherWithTheLeaderSendsItsClientsAwayAtOnce() {
    stage = onSevenHosts(12);
    String host = stage.cluster.hostOf(stage.leader());
    Machine gateway = stage.cluster.addNode("gateway-3", Role.GATEWAY, host);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(stage.cluster.router(gateway).isFit()).isTrue();

    stage.cluster.hosts().stream()
        .filter(other -> !other.equals(host))
        .forEach(other -> stage.cut(other, host));
    stage.world.runFor(Duration.ofMillis(1300));

    assertThat(stage.cluster.router(gateway).isFit()).isFalse();
  }

  @Test
  void aGatewaySendsItsClientsAwayOnlyWhenAnotherWouldDoBetter() {
    stage = onSevenHosts(7);
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    Supplier<List<Boolean>> fitness =
        () -> gateways.stream().map(gateway -> stage.cluster.router(gateway).isFit()).toList();

    Runnable undo = impair(Impairment.DELAY, "host-2");
    stage.world.runFor(Duration.ofSeconds(8));
    assertThat(fitness.get()).as("one is slow").containsExactly(true, false);

    undo.run();
    stage.world.runFor(Duration.ofSeconds(10));
    stage.cluster.hosts().stream()
        .filter(host -> !host.equals("host-1"))
        .forEach(host -> stage.cut("host-1", host));
    stage.world.runFor(Duration.ofSeconds(4));
    assertThat(fitness.get()).as("one is cut from everything").containsExactly(false, true);

    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(3));
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::losePower);
    assertThat(stage.world.runUntil(() -> fitness.get().contains(false), Duration.ofSeconds(5)))
        .as("the coordinators are away")
        .isFalse();
  }

  private Stage onSevenHosts(long seed) {
    return Stage.onSevenHosts(Stage.withDeputy(seed, withDeputy));
  }

  private Runnable impair(Impairment impairment, String host) {
    return impairment.apply(stage.world, stage.cluster.onHost(host), stage.cluster.machines());
  }

  private Duration worstTimeToServe(List<Machine> gateways, Duration during) {
    long end = stage.world.nanoTime() + during.toNanos();
    long worst = 0;
    while (stage.world.nanoTime() < end) {
      worst = Math.max(worst, stage.timeToServe(gateways).toNanos());
      stage.world.runFor(Duration.ofMillis(400));
    }
    return Duration.ofNanos(worst);
  }

  private Duration timeToChangeASchema(Machine gateway) {
    Router router = stage.cluster.router(gateway);
    long start = stage.world.nanoTime();
    stage.await(
        CompletableFuture.completedFuture(Stage.addColumn("pitch"))
            .thenComposeAsync(
                change -> router.changeSchema(change, "pitch", Router.PATIENCE), router.loop()));
    return Duration.ofNanos(stage.world.nanoTime() - start);
  }
}
