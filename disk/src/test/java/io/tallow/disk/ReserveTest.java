package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.disk.io.DiskCondition;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Who may use how much of a full disk's last 256 MB. */
class ReserveTest {
  private static final int MANIFEST = 2000;

  private final World world = new World(1);
  private final Machine machine = world.machine("disk");
  private final DiskCondition condition =
      new DiskCondition(machine.boot().loop(), machine.volume(), 256 << 20);

  @Test
  void aFailoversCopyLeavesRoomForAManifestThatDropsObjects() {
    measure(62);
    condition.claimRoomForLogTail(48 << 20);
    measure(14);

    assertThatCode(() -> condition.claimRoomForObject(MANIFEST)).doesNotThrowAnyException();
    assertThatThrownBy(() -> condition.claimRoomForObject(1 << 20)).hasMessageContaining("full");
  }

  @Test
  void smallObjectsLeaveRoomForTheNextFailover() {
    measure(62);
    condition.claimRoomForLogTail(48 << 20);
    measure(62);
    measure(30);

    assertThatThrownBy(() -> condition.claimRoomForObject(MANIFEST)).hasMessageContaining("full");
    assertThatCode(() -> condition.claimRoomForLogTail(1 << 20)).doesNotThrowAnyException();
  }

  private void measure(long freeMegabytes) {
    machine.volume().setFreeBytes(freeMegabytes << 20);
    condition.measureFreeSpace();
    world.runFor(Duration.ofSeconds(1));
  }
}
