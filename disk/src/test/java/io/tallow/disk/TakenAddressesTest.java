package io.tallow.disk;

import static io.tallow.disk.DiskCluster.REGION;
import static io.tallow.disk.DiskCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ObjectName;
import io.tallow.wire.Placement;
import io.tallow.wire.simulated.SimulatedVolume;
import org.junit.jupiter.api.Test;

/** Disk 3 comes to the address of disk 1, which a region's placement still gives. */
class TakenAddressesTest {
  private static final ObjectName NAME = new ObjectName(1, 1);

  private final DiskCluster cluster = new DiskCluster(1, 5);

  @Test
  void itsCopyOfAnObjectDoesNotCount() {
    Placement placement = cluster.place(REGION, 0, 1, 2);
    takeTheAddress();
    cluster.disk(2).kill();

    var put = cluster.objects.put(placement, REGION, NAME, bytes("rows"));
    cluster.run(20_000);

    assertThat(put).isCompletedExceptionally();
  }

  @Test
  void aFormerDiskDeletesNothingOnItsWord() {
    cluster.world.await(cluster.objects.put(cluster.place(REGION, 4), REGION, NAME, bytes("rows")));
    cluster.place(REGION, 1);
    takeTheAddress();

    cluster.run(60_000);

    assertThat(cluster.files(4, "objects/")).hasSize(1);
  }

  @Test
  void anEmptiedDiskHasNotCaughtUpByComparingWithIt() {
    cluster.place(REGION, 0, 1);
    takeTheAddress();

    cluster.restartWith(0, new SimulatedVolume());
    cluster.run(10_000);

    assertThat(cluster.node(0).isReady()).isFalse();
  }

  private void takeTheAddress() {
    cluster.disk(3).kill();
    cluster.disk(1).replaceVolume(cluster.disk(3).volume());
    cluster.world.await(cluster.bootAt(3, cluster.disk(1)));
  }
}
