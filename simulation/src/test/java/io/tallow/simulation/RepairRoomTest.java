package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.DiskSettings;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of four disks has room for a tenth more objects, and a lost one's would add a third. */
final class RepairRoomTest {
  private final Stage stage = new Stage(1, Duration.ofSeconds(1));
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final List<Machine> disks = stage.cluster.machines(Role.DISK);
  private final Map<Machine, Long> capacities = new HashMap<>();

  @BeforeEach
  void fillTheDisks() throws IOException {
    stage.world.runFor(Duration.ofSeconds(10));
    stage.stopLoad();
    stage.world.runFor(Duration.ofSeconds(30));
    for (Machine disk : disks) {
      capacities.put(disk, objectBytes(disk) * 11 / 10 + DiskSettings.SMALL.reserveBytes());
    }
  }

  @Test
  void theDisksHaveRoomForWrites() throws IOException {
    assertThat(statusOfAWriteAMinuteLater()).isEqualTo(204);
  }

  @Test
  void writesGoOnAfterOneIsLost() throws IOException {
    disks.getFirst().kill();

    assertThat(statusOfAWriteAMinuteLater()).isEqualTo(204);
  }

  @Test
  void anAddedHostTakesTheCopiesThatWaitForRoom() throws IOException {
    disks.getFirst().kill();
    assertThat(statusOfAWriteAMinuteLater()).isEqualTo(204);
    assertThat(missingCopies()).isPositive();

    stage.cluster.addDisk("disk-5", "host-5");

    assertThat(statusOfAWriteAMinuteLater()).isEqualTo(204);
    assertThat(missingCopies()).isZero();
  }

  private long missingCopies() {
    return Stream.of("disk-2", "disk-3", "disk-4")
        .mapToLong(disk -> stage.report(disk).missingCopies())
        .sum();
  }

  private int statusOfAWriteAMinuteLater() throws IOException {
    for (int second = 0; second < 60; second++) {
      for (Machine disk : disks) {
        disk.volume().setFreeBytes(capacities.get(disk) - objectBytes(disk));
      }
      stage.world.runFor(Duration.ofSeconds(1));
    }
    return stage.await(client.write(Stage.DATABASE, "fleet,farm=new power=1i 1")).status();
  }

  private static long objectBytes(Machine disk) throws IOException {
    long bytes = 0;
    for (String path : disk.volume().paths()) {
      if (path.startsWith("objects/")) {
        try (var file = disk.volume().open(path)) {
          bytes += file.size();
        }
      }
    }
    return bytes;
  }
}
