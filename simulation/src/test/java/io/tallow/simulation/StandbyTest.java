package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Heirs rebuild a silent node's regions before the verdict. The stage checks every answer. */
final class StandbyTest {
  private final Stage stage = new Stage(3);
  private final Region region = stage.region();
  private final Machine owner = stage.owner(region);

  @Test
  void anHeirOpensARegionWithoutReadingFromTheDisksAgain() {
    owner.pause();
    stage.atCommit(
        () -> stage.now(region).epoch() > region.epoch(), () -> disks().forEach(Machine::pause));
    stage.until("the region is reassigned", () -> stage.now(region).epoch() > region.epoch());
    stage.world.runFor(Duration.ofMillis(300));

    assertThat(stage.now(region).contents().replay()).isNotEmpty();
    assertThat(stage.now(region).tenure().isConfirmed()).isTrue();
    disks().forEach(Machine::resume);
    owner.resume();
    stage.settle();
  }

  @Test
  void rowsWrittenAfterAFalseAlarmSurviveAFailureSoonAfterIt() {
    owner.pause();
    stage.world.runFor(Duration.ofSeconds(1));
    owner.resume();
    stage.world.runFor(Duration.ofSeconds(1));
    owner.kill();
    stage.until("the region is reassigned", () -> stage.now(region).epoch() > region.epoch());

    assertThat(stage.now(region).epoch()).isEqualTo(region.epoch() + 1);
    stage.settle();
  }

  private Stream<Machine> disks() {
    return stage.state().nodes(Role.DISK).stream().map(node -> stage.world.machine(node.name()));
  }
}
