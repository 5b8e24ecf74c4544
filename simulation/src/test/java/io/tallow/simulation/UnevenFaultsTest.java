package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Hosts fail in part, or one after another, where the guarantees still promise service. */
final class UnevenFaultsTest {
  @Test
  void flushesGoOnBesideADiskThatAnswersProbesButReceivesNoObjects() {
    Stage stage = new Stage(1, Duration.ofSeconds(1));
    String deaf = stage.region().contents().disks().getFirst();
    stage.cluster.dropStorageCalls(
        (_, request) -> request instanceof DiskRequest.PutObject put && deaf.equals(put.to()));

    for (int round = 0; round < 4; round++) {
      stage.world.runFor(Duration.ofSeconds(12));
      var before = stage.region().contents().manifest();
      stage.until("a flush", () -> !Objects.equals(before, stage.region().contents().manifest()));
    }
  }

  @Test
  void fourHostsServeWithoutOneAfterABlackoutThatBeganWithAnother() {
    Stage stage = new Stage(1);
    stage.cluster.onHost("host-2").forEach(Machine::losePower);
    stage.world.runFor(Duration.ofSeconds(4));
    stage.cluster.machines().forEach(Machine::losePower);

    for (String host : List.of("host-1", "host-2", "host-3")) {
      stage.cluster.onHost(host).forEach(stage.cluster::bootIfDown);
    }

    stage.awaitService();
  }

  @Test
  void logsLeaveTheirWritersHostForDisksOnProbation() {
    Stage stage = SecondFailureTest.onSixHosts(1);
    stage.slowLoad(Duration.ofMillis(400));
    List<Machine> shaky = List.of(stage.world.machine("disk-1"), stage.world.machine("disk-2"));
    for (int death = 0; death < 7; death++) {
      shaky.forEach(disk -> stage.killForAWhile(disk, Duration.ofSeconds(2)));
      stage.world.runFor(Duration.ofSeconds(4));
    }
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.report("disk-1").health()).isEqualTo("probation");
    assertThat(stage.state().leases().all())
        .filteredOn(Lease::isLive)
        .allSatisfy(lease ->
            assertThat(lease.lastSegment().replicas())
                .map(NodeIdentity::host)
                .hasSize(4)
                .doesNotContain(lease.node().host()));
  }

  @Test
  void sixHostsWithFourDiskNodesAreToldOfTheirRisk() {
    Stage stage = new Stage(1);
    stage.cluster.addNode("storage-5", Role.STORAGE, "host-5");
    stage.cluster.addNode("storage-6", Role.STORAGE, "host-6");
    stage.world.runFor(Duration.ofSeconds(3));

    assertThat(stage.await(stage.ask(new AdminRequest.ListNodes())).secondFailureRisks())
        .anyMatch(risk -> risk.startsWith("4 of 6 logs have a replica on their writer's host"));
  }
}
