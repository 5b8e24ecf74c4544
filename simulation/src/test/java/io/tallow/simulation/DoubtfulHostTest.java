package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Service while a host of seven stays slow or half cut off. All times are simulated. */
final class DoubtfulHostTest {
  private static final String DOUBTED = "host-5";
  private static final String STORAGE = "storage-5";

  private Stage stage;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tallow.cuts", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHostCutFromAnySetOfOthersLeavesNoRegionBlind(long seed) {
    start(seed);
    var random = stage.world.random();
    List<String> hosts = stage.cluster.hosts();
    String struck = hosts.get(random.nextInt(hosts.size()));
    double share = random.nextDouble();
    List<String> others =
        hosts.stream().filter(host -> !host.equals(struck) && random.nextDouble() < share).toList();
    int directions = random.nextInt(3);
    for (String other : others) {
      if (directions != 1) {
        cut(struck, other);
      }
      if (directions != 2) {
        cut(other, struck);
      }
    }

    boolean isolated = others.size() == hosts.size() - 1;
    List<Machine> gateways = isolated ? gatewaysOff(struck) : stage.cluster.machines(Role.GATEWAY);
    assertThat(worstTimeToServe(gateways, Duration.ofSeconds(10)))
        .as("%s cut from %s", struck, others)
        .isLessThan(Duration.ofSeconds(3));
    stage.await(stage.change(Stage.addColumn("pitch")));
    assertThat(stage.results("failover"))
        .allMatch(failover -> failover.subject().startsWith(struck.replace("host", "storage")));
  }

  @Test
  void aHostCutFromTheGatewaysIsNamedAndEmptiedWithoutAFailover() {
    start(1);
    cut(DOUBTED, "host-1");
    cut(DOUBTED, "host-2");

    stage.world.runFor(Duration.ofSeconds(40));

    Reports.Node report = stage.report(STORAGE);
    assertThat(report.state()).isEqualTo("unhealthy");
    assertThat(report.health()).isEqualTo("cut_off");
    assertThat(report.doubt()).startsWith("host-5 is cut from host-1, host-2");
    assertThat(report.regions()).isZero();
    assertThat(stage.results("failover")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Impairment.class)
  void aSlowHostIsAvoidedUntilItHasServedATrialRegion(Impairment impairment) {
    start(2);
    Runnable undo = impair(impairment, DOUBTED);

    stage.world.runFor(Duration.ofSeconds(12));
    assertThat(worstTimeToServe(gatewaysOff(DOUBTED), Duration.ofSeconds(20)))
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
    assertThat(regionsOn(STORAGE)).isZero();

    undo.run();
    stage.world.runUntil(() -> regionsOn(STORAGE) > 0, Duration.ofMinutes(1));
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(regionsOn(STORAGE)).isOne();
    assertThat(stage.report(STORAGE).health()).isEqualTo("probation");
    stage.until("it is given more", () -> regionsOn(STORAGE) > 1);
    assertThat(stage.report(STORAGE).health()).isEqualTo("healthy");
  }

  @ParameterizedTest
  @EnumSource(Impairment.class)
  void aSlowLeaderHandsOverAndGivesUpOnNoOtherHost(Impairment impairment) {
    start(3);
    Machine leader = stage.leader();
    String host = stage.cluster.hostOf(leader);
    impair(impairment, host);

    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.leader()).isNotSameAs(leader);

    Machine successor = stage.leader();
    stage.world.runFor(Duration.ofSeconds(20));
    assertThat(stage.leader()).isSameAs(successor);
    assertThat(stage.results("failover"))
        .allMatch(failover -> failover.subject().startsWith(host.replace("host", "storage")));
  }

  @ParameterizedTest
  @EnumSource(Impairment.class)
  void whenAllAreSlowNobodyIs(Impairment impairment) {
    start(4);
    stage.cluster.hosts().forEach(host -> impair(impairment, host));

    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(stage.results("failover")).isEmpty();
    assertThat(stage.results("move_region")).noneMatch(move -> move.subject().contains("doubt"));
  }

  @Test
  void theFifthHostToFallSilentIsGivenUpAsSoonAsTheFirst() {
    start(5);
    for (String host : List.of("host-7", "host-6", "host-5", "host-4", "host-3")) {
      long next = stage.world.nanoTime() + Duration.ofSeconds(5).toNanos();
      List<Machine> machines = stage.cluster.onHost(host);
      boolean led = machines.contains(stage.leader());
      machines.forEach(Machine::pause);

      assertThat(stage.timeToServe(gatewaysOff(host)))
          .as(host)
          .isBetween(Duration.ofMillis(450), Duration.ofMillis(led ? 1500 : 800));

      stage.world.runFor(Duration.ofSeconds(2));
      machines.forEach(Machine::resume);
      stage.world.runFor(Duration.ofNanos(next - stage.world.nanoTime()));
    }
    assertThat(stage.results("failover")).hasSize(5);
  }

  @Test
  void aRescueAvoidsEveryNodeOfADoubtfulHost() {
    start(6);
    stage.cluster.addNode("storage-8", Role.STORAGE, DOUBTED);
    cut(DOUBTED, "host-1");
    cut(DOUBTED, "host-2");
    stage.world.runFor(Duration.ofSeconds(5));

    stage.world.machine("storage-4").kill();
    stage.world.runFor(Duration.ofSeconds(30));

    assertThat(stage.owners()).doesNotContain("storage-4", STORAGE, "storage-8");
  }

  @Test
  void aGatewaySendsItsClientsAwayOnlyWhenAnotherWouldDoBetter() {
    start(7);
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
        .forEach(host -> cut("host-1", host));
    stage.world.runFor(Duration.ofSeconds(4));
    assertThat(fitness.get()).as("one is cut from everything").containsExactly(false, true);

    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(3));
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::losePower);
    assertThat(stage.world.runUntil(() -> fitness.get().contains(false), Duration.ofSeconds(5)))
        .as("the coordinators are away")
        .isFalse();
  }

  private void start(long seed) {
    stage = new Stage(seed);
    for (int host = 5; host <= 7; host++) {
      stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(1));
    stage.await(stage.change(Stage.createTable("wide", 21)));
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(regionsOn(STORAGE)).isPositive();
  }

  private Runnable impair(Impairment impairment, String host) {
    return impairment.apply(stage.world, stage.cluster.onHost(host), stage.cluster.machines());
  }

  private void cut(String from, String to) {
    for (Machine sender : stage.cluster.onHost(from)) {
      stage.cluster.onHost(to).forEach(m -> stage.world.links().cut(sender.address(), m.address()));
    }
  }

  private List<Machine> gatewaysOff(String host) {
    return stage.cluster.machines(Role.GATEWAY).stream()
        .filter(gateway -> !stage.cluster.hostOf(gateway).equals(host))
        .toList();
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

  private int regionsOn(String node) {
    Lease lease = stage.state().leases().find(stage.state().node(node).lease());
    return lease == null ? 0 : stage.state().regions().countOwnedBy(lease.id());
  }
}
