package io.tallow.disk;

import static io.tallow.disk.DiskCluster.REGION;
import static io.tallow.disk.DiskCluster.bytes;
import static io.tallow.disk.DiskCluster.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.ObjectName;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.GetObject;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.simulated.SimulatedVolume;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule S14, and the repair of objects. */
class ObjectStoreTest {
  private static final ObjectName FIRST = new ObjectName(1, 1);
  private static final ObjectName SECOND = new ObjectName(1, 2);
  private static final ObjectName THIRD = new ObjectName(2, 1);

  private final DiskCluster cluster = new DiskCluster(3, 4);
  private Placement placement = cluster.place(REGION, 0, 1, 2);

  @Test
  void readsAnyRange() {
    RandomGenerator random = cluster.world.random();
    byte[] object = new byte[100_000];
    random.nextBytes(object);
    cluster.world.await(cluster.objects.put(placement, REGION, FIRST, object));
    for (int i = 0; i < 200; i++) {
      int offset = i % 4 == 0 ? (i % 7) << 14 : random.nextInt(object.length + 1);
      int length = i % 5 == 0 ? 0 : random.nextInt(object.length - offset + 1);
      assertThat(get(FIRST, offset, length))
          .isEqualTo(Arrays.copyOfRange(object, offset, offset + length));
    }
    assertThat(get(FIRST, 99_000, -1)).isEqualTo(Arrays.copyOfRange(object, 99_000, 100_000));
    assertThatThrownBy(() -> get(FIRST, 99_000, 1001)).hasMessageContaining("outside");
    put(SECOND, "");
    assertThat(get(SECOND)).isEmpty();
  }

  @Test
  void aPutNeedsTwoSyncedCopies() {
    cluster.disk(0).kill();
    put(FIRST, "kept");
    cluster
        .disk(1)
        .volume()
        .beforeEachSync(() -> {
          throw new IOException("broken");
        });
    assertThatThrownBy(() -> put(SECOND, "refused")).hasMessageContaining("too few disk nodes");

    cluster.disk(1).kill();
    cluster.disk(2).losePower();
    cluster.restart(2);
    assertThat(get(FIRST)).isEqualTo("kept");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aStalledReplicaDelaysNoRead(int stalled) {
    put(FIRST, "a");
    cluster.run(50);
    cluster.disk(stalled).pause();
    CompletableFuture<byte[]> read = cluster.objects.get(placement, REGION, FIRST, 0, -1);
    cluster.run(30);
    assertThat(read).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aReplicaThatMissedAPutHidesNothingAndFetchesIt(int away) {
    cluster.disk(away).kill();
    put(FIRST, "a");
    cluster.restart(away);
    assertThat(get(FIRST)).isEqualTo("a");
    cluster.awaitCaughtUp(away);
    assertThat(getFrom(away, FIRST)).isEqualTo("a");
  }

  @Test
  void noFlippedBitIsServed() {
    put(FIRST, "precious");
    cluster.run(50);
    cluster.coordinatorMachine.kill();
    String path = cluster.files(0, "objects/").getFirst();
    SimulatedVolume sound = cluster.disk(0).volume().copy();
    for (int position = 0; position < cluster.contents(0, path).length; position++) {
      SimulatedVolume damaged = sound.copy();
      damaged.flipBit(path, position);
      cluster.restartWith(0, damaged);
      assertThatThrownBy(() -> getFrom(0, FIRST)).hasMessageContaining("damaged");
      assertThat(get(FIRST)).isEqualTo("precious");
    }
  }

  @Test
  void theScrubGetsADamagedCopyReplaced() {
    put(FIRST, "precious");
    cluster.run(5000);
    cluster.damage(1, "precious");
    cluster.run(30_000);
    assertThat(getFrom(1, FIRST)).isEqualTo("precious");
  }

  @Test
  void theScrubReachesTheLastObjectThoughRestartsCutEachPassShort() {
    // They take three seconds to read, and the node reads for under two in each life.
    for (int i = 0; i < 24; i++) {
      put(new ObjectName(1, i), "x".repeat(1 << 20));
    }
    var last = new ObjectName(2, 0);
    put(last, "precious");
    cluster.run(5000);
    cluster.damage(1, "precious");

    for (int life = 0; life < 6; life++) {
      cluster.disk(1).kill();
      cluster.restart(1);
      cluster.run(2800);
      if (!cluster.node(1).isReady()) {
        cluster.awaitCaughtUp(1);
      }
    }

    assertThat(getFrom(1, last)).isEqualTo("precious");
  }

  @Test
  void aRolledBackDiskIsNotReadyUntilEveryPeerHasAnswered() {
    SimulatedVolume old = cluster.disk(0).volume().copy();
    cluster.disk(2).kill();
    put(FIRST, "a");
    cluster.disk(1).pause();
    cluster.restart(2);
    cluster.restartWith(0, old);
    cluster.run(20_000);
    assertThat(cluster.node(0).isReady()).isFalse();
    cluster.disk(1).resume();
    cluster.awaitCaughtUp(0);
    assertThat(getFrom(0, FIRST)).isEqualTo("a");
  }

  @Test
  void aReplacedDiskHandsOverTheLastCopyBeforeItDeletesIt() {
    cluster.disk(2).kill();
    put(FIRST, "a");
    cluster.disk(0).pause();
    cluster.restartWith(1, new SimulatedVolume());
    cluster.restart(2);
    placement = cluster.place(REGION, 3, 1, 2);
    cluster.run(20_000);
    cluster.disk(0).resume();
    cluster.run(20_000);
    assertThat(cluster.files(0, "objects/")).isEmpty();
    for (int disk = 1; disk <= 3; disk++) {
      assertThat(getFrom(disk, FIRST)).isEqualTo("a");
    }
  }

  @Test
  void garbageIsDeletedAlsoFromADiskThatWasAwayAndNeverComesBack() {
    put(FIRST, "garbage");
    put(SECOND, "live");
    put(THIRD, "not yet committed");
    cluster.run(50);
    cluster.disk(0).kill();
    cluster.world.await(cluster.objects.retain(placement, REGION, List.of(SECOND), THIRD));
    cluster.restart(0);
    cluster.run(20_000);
    for (int disk = 0; disk < 3; disk++) {
      assertThat(cluster.files(disk, "objects/"))
          .containsExactly("objects/11/1-2", "objects/11/2-1");
    }
  }

  @Test
  void aDroppedRegionIsDeletedAlsoFromADiskThatWasAway() {
    put(FIRST, "a");
    cluster.run(50);
    cluster.disk(0).kill();
    cluster.coordinator.regions.clear();
    cluster.run(10_000);
    cluster.restart(0);
    cluster.run(10_000);
    for (int disk = 0; disk < 3; disk++) {
      assertThat(cluster.files(disk, "objects/")).isEmpty();
    }
  }

  @Test
  void oldDutiesDoNotDeleteWhatWasPutSince() {
    placement = cluster.place(REGION, 3, 1, 2);
    cluster.ask(0, new DiskRequest.PutObject(REGION, FIRST, bytes("a"), null));
    // Disk 0 learns that it is no longer the region's, but its handover hangs.
    cluster.disk(3).pause();
    cluster.run(7000);
    placement = cluster.place(REGION, 0, 1, 2);
    put(SECOND, "b");
    cluster.run(50);
    cluster.coordinatorMachine.kill();
    cluster.disk(3).resume();
    cluster.run(5000);
    assertThat(getFrom(0, SECOND)).isEqualTo("b");
  }

  @Test
  void aChildKeepsLinkedObjectsAfterItsParentIsGone() {
    cluster.disk(0).kill();
    put(FIRST, "a");
    cluster.restart(0);
    cluster.disk(1).kill();
    long child = REGION + 1;
    cluster.place(child, 0, 1, 2);
    cluster.world.await(cluster.objects.link(placement, REGION, child, List.of(FIRST)));
    cluster.coordinator.regions.remove(REGION);
    cluster.restart(1);
    cluster.run(20_000);
    for (int disk = 0; disk < 3; disk++) {
      assertThat(cluster.files(disk, "objects/")).containsExactly("objects/12/1-1");
      assertThat(text(cluster.ask(disk, new GetObject(child, FIRST, 0, -1)))).isEqualTo("a");
    }
  }

  @Test
  void anAcknowledgedCopySurvivesAPowerLoss() {
    cluster.coordinatorMachine.kill();
    for (int sequence = 0; sequence < 20; sequence++) {
      ObjectName name = new ObjectName(1, sequence);
      cluster.ask(0, new DiskRequest.PutObject(REGION, name, bytes("a"), null));
      cluster.disk(0).losePower();
      cluster.restart(0);
      assertThat(getFrom(0, name)).isEqualTo("a");
    }
  }

  @Test
  void anAcknowledgedLinkSurvivesAPowerLoss() {
    put(FIRST, "a");
    cluster.run(50);
    cluster.coordinatorMachine.kill();
    for (long child = REGION + 1; child <= REGION + 20; child++) {
      cluster.ask(0, new DiskRequest.LinkObjects(REGION, child, List.of(FIRST), List.of(), null));
      cluster.disk(0).losePower();
      cluster.restart(0);
      assertThat(text(cluster.ask(0, new GetObject(child, FIRST, 0, -1)))).isEqualTo("a");
    }
  }

  @Test
  void repairKeepsToItsRate() {
    int objects = 32;
    for (int sequence = 0; sequence < objects; sequence++) {
      put(new ObjectName(1, sequence), "x".repeat(1 << 20));
    }
    long start = cluster.world.nanoTime();
    cluster.restartWith(0, new SimulatedVolume());
    cluster.awaitCaughtUp(0);
    double seconds = (cluster.world.nanoTime() - start) / 1e9;
    assertThat(cluster.files(0, "objects/")).hasSize(objects);
    assertThat((objects << 20) / seconds)
        .isLessThanOrEqualTo((double) DiskSettings.SMALL.repairBytesPerSecond());
  }

  @Test
  void putsBeyondTheQueueAreRefusedUntilItDrains() {
    IntStream.range(0, 3).forEach(disk -> cluster.disk(disk).slowDisk(Duration.ofSeconds(1)));
    byte[] megabyte = new byte[1 << 20];
    List<CompletableFuture<Done>> puts =
        IntStream.range(0, 20)
            .mapToObj(sequence ->
                cluster.objects.put(placement, REGION, new ObjectName(1, sequence), megabyte))
            .toList();
    cluster.run(10);
    assertThatThrownBy(() -> puts.getLast().getNow(null)).hasMessageContaining("too far behind");
    cluster.run(10_000);
    assertThat(puts.getFirst()).isCompleted();
    put(THIRD, "a");
  }

  private void put(ObjectName name, String contents) {
    cluster.world.await(cluster.objects.put(placement, REGION, name, bytes(contents)));
  }

  private byte[] get(ObjectName name, int offset, int length) {
    return cluster.world.await(cluster.objects.get(placement, REGION, name, offset, length));
  }

  private String get(ObjectName name) {
    return text(get(name, 0, -1));
  }

  private String getFrom(int disk, ObjectName name) {
    return text(cluster.ask(disk, new GetObject(REGION, name, 0, -1)));
  }
}
