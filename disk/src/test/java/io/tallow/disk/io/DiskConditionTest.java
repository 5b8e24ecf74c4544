package io.tallow.disk.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskConditionTest {
  @ParameterizedTest
  @CsvSource({"10, false", "5000, true"})
  void aFailedWriteShowsABrokenDiskOnlyIfItHasRoom(long freeBytes, boolean broken) {
    World world = new World(1);
    Machine machine = world.machine("disk");
    machine.volume().setFreeBytes(freeBytes);
    var condition = new DiskCondition(machine.boot().loop(), machine.volume(), 1000);
    condition.measureFreeSpace();
    world.runFor(Duration.ofSeconds(1));

    var _ = condition.failed(new IOException("a write failed"));

    assertThat(condition.isHealthy()).isFalse();
    assertThat(condition.isBroken()).isEqualTo(broken);
  }
}
