package io.tallow.disk;

import static io.tallow.disk.DiskCluster.REGION;
import static io.tallow.disk.DiskCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ObjectName;
import io.tallow.wire.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A region moves from disk 2 to disk 3, which is short of room but not full. */
class ThirdCopiesTest {
  private static final long RESERVE = DiskSettings.SMALL.reserveBytes();
  private static final ObjectName NAME = new ObjectName(1, 1);

  private final DiskCluster cluster = new DiskCluster(3, 4);
  private final Placement first = cluster.place(REGION, 0, 1, 2);

  @Test
  void aThirdCopyWaitsForRoom() {
    replaceALostDisk();
    assertThat(objectsOn(3)).isEmpty();
    assertThat(cluster.node(3).isReady()).isFalse();

    cluster.disk(3).volume().setFreeBytes(3 * RESERVE);
    cluster.awaitCaughtUp(3);
    assertThat(objectsOn(3)).hasSize(1);
  }

  @Test
  void aSecondCopyWaitsOnlyForARestart() {
    replaceALostDisk();
    cluster.disk(1).kill();
    cluster.run(20_000);
    assertThat(objectsOn(3)).isEmpty();

    cluster.run(25_000);
    assertThat(objectsOn(3)).hasSize(1);
  }

  @Test
  void aDiskThatReturnsKeepsWhatItCannotHandOver() {
    replaceALostDisk();
    cluster.restart(2);
    cluster.run(30_000);

    assertThat(objectsOn(3)).isEmpty();
    assertThat(objectsOn(2)).hasSize(1);
  }

  @Test
  void aDamagedCopyIsReplacedAllTheSame() {
    cluster.world.await(cluster.objects.put(first, REGION, NAME, bytes("precious")));
    cluster.disk(2).volume().setFreeBytes(RESERVE * 3 / 2);
    cluster.run(5000);
    String path = objectsOn(2).getFirst();
    byte[] sound = cluster.contents(2, path);
    cluster.damage(2, "precious");
    cluster.run(30_000);

    assertThat(cluster.contents(2, path)).isEqualTo(sound);
  }

  @Test
  void aLargeRepairLeavesMoreRoom() {
    for (int i = 0; i < 200; i++) {
      var name = new ObjectName(1, i);
      cluster.world.await(cluster.objects.put(first, REGION, name, new byte[100_000]));
    }
    cluster.disk(2).kill();
    long free = 19 * RESERVE;
    cluster.disk(3).volume().setFreeBytes(free);
    cluster.run(2000);
    cluster.place(REGION, 0, 1, 3);
    for (int millis = 0; millis < 30_000; millis += 5) {
      cluster.run(5);
      free = 19 * RESERVE - 100_000L * objectsOn(3).size();
      cluster.disk(3).volume().setFreeBytes(free);
    }

    assertThat(free).isBetween(RESERVE * 5 / 2, RESERVE * 7 / 2);
  }

  private void replaceALostDisk() {
    cluster.world.await(cluster.objects.put(first, REGION, NAME, bytes("a")));
    cluster.disk(3).volume().setFreeBytes(RESERVE * 3 / 2);
    cluster.run(2000);
    cluster.disk(2).kill();
    cluster.place(REGION, 0, 1, 3);
    cluster.run(30_000);
  }

  private List<String> objectsOn(int disk) {
    return cluster.files(disk, "objects/");
  }
}
