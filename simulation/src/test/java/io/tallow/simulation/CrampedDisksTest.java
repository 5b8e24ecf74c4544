package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.DiskSettings;
import io.tallow.wire.Placement;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Regions leave full disks only for disks with room, and stay readable if those fill too. */
final class CrampedDisksTest {
  private static final long RESERVE = DiskSettings.SMALL.reserveBytes();

  private final Stage stage = new Stage(1, Duration.ofSeconds(1));

  @Test
  void aRegionStaysOnFullDisksIfNoOtherHasRoomForIt() {
    List<String> holders = flushAmongSixDisks();
    others(holders).forEach(disk -> disk.volume().setFreeBytes(RESERVE * 11 / 10));
    stage.world.runFor(Duration.ofSeconds(3));

    fill(holders);

    assertThat(Placement.regular(stage.region().contents().disks())).isEqualTo(holders);
  }

  @Test
  void aRegionKeepsTwoWholeCopiesWhileEachNewDiskFills() {
    List<String> holders = flushAmongSixDisks();
    for (Machine disk : others(holders)) {
      stage.atCommit(
          () -> regularDisks().contains(disk.address().host()),
          () -> {
            disk.volume().setFreeBytes(1);
            stage.killForAWhile(disk, Duration.ofMillis(100));
          });
    }

    fill(holders);

    assertThat(regularDisks()).filteredOn(holders::contains).hasSize(2);
  }

  @Test
  void theBalancerGivesNothingToADiskThatIsNearlyFull() {
    stage.await(stage.change(Stage.createTable("wide", 16)));
    stage.stopLoad();
    fill(List.of("disk-4"));
    assertThat(stage.state().regions().countPlacedOn("disk-4")).isZero();

    stage.world.machine("disk-4").volume().setFreeBytes(RESERVE * 11 / 10);
    stage.world.runFor(Duration.ofSeconds(60));

    assertThat(stage.state().regions().countPlacedOn("disk-4")).isZero();
    assertThat(stage.results("restore_copies")).hasSizeLessThan(5);
  }

  private List<String> flushAmongSixDisks() {
    stage.cluster.addDisk("disk-5", "host-5");
    stage.cluster.addDisk("disk-6", "host-6");
    stage.stopLoad();
    stage.world.runFor(Duration.ofSeconds(20));
    return regularDisks();
  }

  private List<String> regularDisks() {
    return Placement.regular(stage.region().contents().disks());
  }

  private List<Machine> others(List<String> holders) {
    return stage.cluster.machines(Role.DISK).stream()
        .filter(disk -> !holders.contains(disk.address().host()))
        .toList();
  }

  private void fill(List<String> disks) {
    disks.forEach(disk -> stage.world.machine(disk).volume().setFreeBytes(RESERVE * 9 / 10));
    stage.world.runFor(Duration.ofSeconds(30));
  }
}
