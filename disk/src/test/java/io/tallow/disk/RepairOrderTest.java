package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ObjectName;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Placement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disk 3 fetches two regions: one that the three others hold, and one that only disk 0 does. */
class RepairOrderTest {
  private static final long MOVING = 1;
  private static final long ENDANGERED = 2;
  private static final int OBJECTS = 48;

  private DiskCluster cluster = new DiskCluster(3, 4);

  @Test
  void lastCopiesGoAheadOfMovesThatWereAskedForEarlier() {
    store(MOVING, 0, 1, 2);
    store(ENDANGERED, 0);
    cluster.place(MOVING, 3, 0, 1, 2);
    cluster.place(ENDANGERED, 3, 0);

    cluster.world.runUntil(() -> fetched(ENDANGERED) == OBJECTS, Duration.ofSeconds(20));

    assertThat(fetched(ENDANGERED)).isEqualTo(OBJECTS);
    assertThat(fetched(MOVING)).isLessThanOrEqualTo(8);
  }

  @Test
  void aNodeStopsFetchingARegionThatWasDropped() {
    cluster = new DiskCluster(3, 4, DiskSettings.SMALL.repairingAt(1 << 20));
    store(MOVING, 0, 1, 2);
    keepSyncsSlow(Duration.ofMillis(200));
    cluster.place(MOVING, 3, 0, 1, 2);
    cluster.world.runUntil(() -> fetched(MOVING) > 0, Duration.ofSeconds(20));
    long small = 3;
    cluster.world.await(
        cluster.objects.put(
            cluster.place(small, 0, 1, 2), small, new ObjectName(1, 0), new byte[1]));
    cluster.place(small, 3, 0, 1, 2);

    cluster.coordinator.regions.remove(MOVING);
    cluster.run(20_000);

    assertThat(fetched(MOVING)).isZero();
    assertThat(fetched(small)).isOne();
  }

  @Test
  void slowSyncsSlowMovesButNotLastCopies() {
    store(MOVING, 0, 1, 2);
    store(ENDANGERED, 0);
    keepSyncsSlow(Duration.ofMillis(30));

    double moves = secondsToFetch(MOVING, 3, 0, 1, 2);
    double lastCopies = secondsToFetch(ENDANGERED, 3, 0);

    double atTheFullRate = (double) (OBJECTS << 20) / DiskSettings.SMALL.repairBytesPerSecond();
    assertThat(lastCopies).isLessThan(1.1 * atTheFullRate);
    assertThat(moves).isGreaterThan(2 * lastCopies);
  }

  private void keepSyncsSlow(Duration longest) {
    cluster.disk(3).slowDisk(longest);
    cluster.disk(2).kill();
    LogWriter writer = cluster.openWriter();
    cluster.restart(2);
    assertThat(cluster.openReplicas()).contains(cluster.identity(3).name());
    keepWriting(writer);
    cluster.run(1000);
  }

  private void keepWriting(LogWriter writer) {
    DiskCluster.append(writer, "x");
    cluster.world.schedule(Duration.ofMillis(20), () -> keepWriting(writer));
  }

  private double secondsToFetch(long region, int... disks) {
    long start = cluster.world.nanoTime();
    Placement sources = cluster.place(region, disks);
    cluster.ask(3, new DiskRequest.RestoreRegions(List.of(new RegionDuty(region, sources)), null));
    return (cluster.world.nanoTime() - start) / 1e9;
  }

  private void store(long region, int... disks) {
    Placement placement = cluster.place(region, disks);
    for (int sequence = 0; sequence < OBJECTS; sequence++) {
      cluster.world.await(
          cluster.objects.put(placement, region, new ObjectName(1, sequence), new byte[1 << 20]));
    }
    cluster.run(100);
  }

  private int fetched(long region) {
    return cluster.files(3, "objects/" + region + "/").size();
  }
}
