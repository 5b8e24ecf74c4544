package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.procedure.Result;
import io.tallow.procedure.Status;
import io.tallow.wire.Operation;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node that was taken for dead answers again while it is being removed. */
class WokenRemovalTest {
  @Test
  void onThreeHostsTheRemovalEnds() {
    assertRolledBack(3);
  }

  @Test
  void onFourHostsTheNodeIsUsedAgain() {
    assertRolledBack(4);
  }

  private static void assertRolledBack(int hosts) {
    Stage stage = new Stage(1);
    if (hosts == 3) {
      stage.cluster.destroy(stage.world.machine("disk-4"));
      stage.world.runFor(Duration.ofSeconds(3));
      assertThat(stage.run(new Operation.RemoveNode("disk-4")).failure()).isNull();
    }
    Machine disk = stage.world.machine("disk-3");
    disk.pause();
    stage.world.runFor(Duration.ofSeconds(3));
    stage.atCommit(() -> stage.running("drain_disk") != null, disk::resume);

    Result removal = stage.run(new Operation.RemoveNode("disk-3"));

    assertThat(removal.status()).isEqualTo(Status.ROLLED_BACK);
    assertThat(removal.failure().message()).contains("disk-3 is running");
    assertThat(stage.state().node("disk-3").draining()).isFalse();
    stage.until(
        "every region has three copies",
        () ->
            stage.state().regions().all().stream()
                .allMatch(region -> region.contents().disks().size() == 3));
    stage.settle();
  }
}
