package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.Metric;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the leader reports of an outage that it could not watch. */
final class OutageReportTest {
  private static final Duration AWAY = Duration.ofSeconds(20);

  private Stage stage;

  static LongStream seeds() {
    return SimulationTest.seeds("1-6");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFailoverCountsTheTimeInWhichTheCoordinatorsWereAway(long seed) {
    stage = new Stage(seed);
    List<Machine> away = stallAMajority();
    stage.world.machine(stage.firstOwner).kill();
    stage.world.runFor(AWAY);
    away.forEach(Machine::resume);

    assertThat(failover().silentMillis()).isBetween(AWAY.toMillis() - 500, AWAY.toMillis() + 5000);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLeaderDoesNotCallARegionOpenBeforeItHasHeardItsOwner(long seed) {
    stage = new Stage(seed);
    List<Machine> away = stallAMajority();
    stage.world.machine(stage.firstOwner).pause();
    stage.world.runFor(AWAY);
    away.forEach(Machine::resume);

    List<CompletableFuture<Reports.Regions>> reports =
        IntStream.range(0, 40)
            .mapToObj(_ -> {
              stage.world.runFor(Duration.ofMillis(50));
              return stage.ask(new AdminRequest.ListRegions(null));
            })
            .toList();

    assertThat(reports.stream().flatMap(report -> stage.await(report).regions().stream()))
        .noneMatch(
            region -> stage.firstOwner.equals(region.node()) && region.state().equals("open"))
        .noneMatch(region ->
            stage.bystander.equals(region.node()) && region.state().equals("unavailable"));
  }

  @Test
  void theMetricCountsSilentOwnersButNotTheLeadersOwnLag() {
    stage = new Stage(1, null, SimulatedCluster::keepOneCoordinator);
    Machine leader = stage.leader();
    leader.pause();
    stage.world.runFor(Duration.ofMillis(1200));
    assertThat(unavailableRegions(leader)).isZero();

    leader.resume();
    stage.cluster.machines(Role.STORAGE).forEach(Machine::pause);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(unavailableRegions(leader)).isEqualTo(7);
  }

  private double unavailableRegions(Machine leader) {
    return stage.cluster.coordinator(leader).metrics().stream()
        .filter(metric -> metric.name().equals("tallow_regions"))
        .filter(metric -> metric.labels().containsValue("unavailable"))
        .mapToDouble(Metric::value)
        .sum();
  }

  @Test
  void afterABlackoutTheSilenceIsNotKnown() {
    stage = new Stage(1);
    stage.cluster.machines().forEach(Machine::kill);
    stage.world.runFor(AWAY);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);

    assertThat(failover().silenceKnown()).isFalse();
  }

  @Test
  void aWatchedKillHasAShortAndKnownSilence() {
    stage = new Stage(1);
    stage.world.machine(stage.firstOwner).kill();

    assertThat(failover().silenceKnown()).isTrue();
    assertThat(failover().silentMillis()).isLessThan(200);
  }

  private List<Machine> stallAMajority() {
    Machine leader = stage.leader();
    Machine follower =
        stage.cluster.machines(Role.COORDINATOR).stream()
            .filter(other -> !other.equals(leader))
            .findFirst()
            .orElseThrow();
    leader.pause();
    follower.pause();
    return List.of(leader, follower);
  }

  private Reports.Failover failover() {
    stage.world.runFor(Duration.ofSeconds(10));
    return stage.await(stage.ask(new AdminRequest.ListFailovers())).failovers().stream()
        .filter(failover -> failover.node().equals(stage.firstOwner))
        .findFirst()
        .orElseThrow();
  }
}
