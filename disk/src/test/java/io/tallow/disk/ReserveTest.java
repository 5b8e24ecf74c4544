package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.DiskCondition.Need;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.io.IOException;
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
    condition.claimRoomForLog(48 << 20, Need.FAILOVER);
    measure(14);

    assertThatCode(() -> condition.claimRoomForObject(MANIFEST)).doesNotThrowAnyException();
    assertThatThrownBy(() -> condition.claimRoomForObject(1 << 20)).hasMessageContaining("full");
  }

  @Test
  void smallObjectsLeaveRoomForTheNextFailover() {
    measure(62);
    condition.claimRoomForLog(48 << 20, Need.FAILOVER);
    measure(62);
    measure(30);

    assertThatThrownBy(() -> condition.claimRoomForObject(MANIFEST)).hasMessageContaining("full");
    assertThatCode(() -> condition.claimRoomForLog(1 << 20, Need.FAILOVER))
        .doesNotThrowAnyException();
  }

  @Test
  void overdueEntriesGetTheReservedFilesRoomAndNoMore() throws IOException {
    measure(1000);
    measure(0);
    condition.makeClaimedRoom();
    assertThat(machine.volume().paths()).containsExactly("spare-room");

    condition.claimRoomForLog(3 << 20, Need.OVERDUE);
    condition.makeClaimedRoom();

    assertThat(machine.volume().paths()).isEmpty();
    assertThatThrownBy(() -> condition.claimRoomForLog(3 << 20, Need.OVERDUE))
        .hasMessageContaining("full");
    measure(1000);
    condition.makeClaimedRoom();
    assertThat(machine.volume().paths()).containsExactly("spare-room");
  }

  private void measure(long freeMegabytes) {
    machine.volume().setFreeBytes(freeMegabytes << 20);
    condition.measureFreeSpace();
    world.runFor(Duration.ofSeconds(1));
  }
}
