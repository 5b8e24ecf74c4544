package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The leader's traffic while other guests keep taking the processors of all hosts. */
final class StolenTimeTest {
  private static final int HOSTS = 72;
  private static final int SECONDS = 30;

  private final Stage stage = new Stage(1);
  private final Set<Address> deputies = new HashSet<>();
  private int probes;
  private int relayedPings;
  private int reports;

  @Test
  void shortPausesLeaveMostNodesToTheirDeputies() {
    watchWhileHostsPause(Duration.ofMillis(100), Duration.ofMillis(200));

    assertThat(probes / SECONDS).isLessThan(400);
    assertThat(stage.results("failover")).isEmpty();
  }

  @Test
  void longPausesNeitherUnseatDeputiesNorSetAllNodesOnTheLeader() {
    watchWhileHostsPause(Duration.ofMillis(900), Duration.ofMillis(450));

    assertThat(relayedPings / SECONDS).isLessThan(20);
    assertThat(deputies).hasSizeLessThanOrEqualTo(stage.state().sites().countCells() + 1);
  }

  @Test
  void thousandsOfBusyNodesReportAboutOnceASecond() {
    Network pulses = stage.world.machine("pulses").boot().network();
    for (int node = 0; node < 3000; node++) {
      keepReporting(pulses, stage.leader().address());
    }
    stage.world.runFor(Duration.ofSeconds(1));
    reports = 0;

    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(reports / 2).isBetween(3000, 4500);
  }

  /** As a pulse does while its loop is stuck. */
  private void keepReporting(Network pulses, Address leader) {
    pulses
        .call(leader, new CoordinatorRequest.Busy("storage-1", 0), Duration.ofSeconds(1))
        .thenRun(() -> {
          reports++;
          stage.world.schedule(Duration.ofMillis(100), () -> keepReporting(pulses, leader));
        });
  }

  private void watchWhileHostsPause(Duration longestPause, Duration longestRun) {
    stage.slowLoad(Duration.ofSeconds(1));
    for (int host = 5; host <= HOSTS; host++) {
      stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
      stage.cluster.addNode("second-" + host, Role.STORAGE, "host-" + host);
    }
    stage.until("there are three cells", () -> stage.state().sites().countCells() >= 3);
    stage.world.runFor(Duration.ofSeconds(3));
    stage.await(stage.change(Stage.createTable("wide", 2 * HOSTS)));
    stage.world.runFor(Duration.ofSeconds(30));
    for (int host = 5; host <= HOSTS; host++) {
      keepPausing(stage.cluster.onHost("host-" + host), longestPause, longestRun);
    }
    Address leader = stage.leader().address();
    stage
        .world
        .links()
        .tapWith((from, to, request) -> {
          probes += from.equals(leader) && request instanceof Probe ? 1 : 0;
          relayedPings +=
              to.equals(leader) && !from.equals(to) && request instanceof PeerRequest.Relay ? 1 : 0;
          if (request instanceof DeputyRequest.WatchCell) {
            deputies.add(to);
          }
        });
    stage.world.runFor(Duration.ofSeconds(SECONDS));
  }

  /** Most pauses are short. */
  private void keepPausing(List<Machine> host, Duration longestPause, Duration longestRun) {
    RandomGenerator random = stage.world.random();
    long pause = (long) (longestPause.toNanos() * Math.pow(random.nextDouble(), 3));
    stage.world.schedule(
        Duration.ofNanos(random.nextLong(longestRun.toNanos())),
        () -> {
          host.forEach(Machine::pause);
          stage.world.schedule(
              Duration.ofNanos(pause),
              () -> {
                host.forEach(Machine::resume);
                keepPausing(host, longestPause, longestRun);
              });
        });
  }
}
