package io.tallow.disk;

import static io.tallow.disk.DiskCluster.append;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The host of the writer and of disk 0 loses its large packets. */
class LostLargePacketsTest {
  private static final int LARGEST_MESSAGE = 1400;

  private final DiskCluster cluster = new DiskCluster(1, 5);
  private final LogWriter writer = cluster.openWriter();
  private final String large = "x".repeat(2 * LARGEST_MESSAGE);

  @Test
  void aWriterThatRollsInVainSaysThatItReachesNoDisks() {
    loseLargePackets(cluster.writerMachine);
    CompletableFuture<Long> appended = append(writer, large);
    cluster.run(4000);
    assertThat(cluster.world.runUntil(writer::reachesDisks, Duration.ofSeconds(10))).isFalse();

    cluster.world.links().repair();
    cluster.world.await(appended);
    assertThat(writer.reachesDisks()).isTrue();
  }

  @Test
  void anUnacknowledgedTailThatCannotBeCopiedIsLeftOut() {
    cluster.write(writer, "a");
    loseLargePackets(cluster.writerMachine);
    loseLargePackets(cluster.disk(0));
    CompletableFuture<Long> appended = append(writer, large);
    cluster.run(500);
    assertThat(appended).isNotDone();
    letDiskZeroAnswerFirst();

    assertThat(cluster.sealAndReplay()).containsExactly("a");
  }

  @Test
  void aTailThatMayBeAcknowledgedHoldsUpTheSeal() {
    acknowledgeWithoutDiskTwo();
    cluster.disk(1).pause();

    assertTheSealWaitsForDiskZero();
  }

  @Test
  void soDoesOneThatAReplicaWithAnOldDiskLacks() {
    SimulatedVolume old = cluster.disk(1).volume().copy();
    acknowledgeWithoutDiskTwo();
    cluster.restartWith(1, old);

    assertTheSealWaitsForDiskZero();
  }

  @Test
  void andOneWhoseOtherCopyIsDamaged() {
    acknowledgeWithoutDiskTwo();
    cluster.damage(1, large);
    cluster.disk(0).pause();
    assertThatThrownBy(() -> cluster.replay(DiskCluster.REGION, DiskCluster.EPOCH, 0, 1));
    cluster.disk(0).resume();

    assertTheSealWaitsForDiskZero();
  }

  private void acknowledgeWithoutDiskTwo() {
    cluster.cut(cluster.writerMachine, cluster.disk(2));
    cluster.write(writer, large);
    cluster.writerMachine.kill();
    loseLargePackets(cluster.disk(0));
  }

  private void assertTheSealWaitsForDiskZero() {
    assertThatThrownBy(cluster::sealAndReplay).hasMessageContaining("too few disk nodes hold");

    cluster.world.links().repair();
    cluster.disk(1).resume();
    assertThat(cluster.sealAndReplay()).containsExactly(large);
  }

  private void loseLargePackets(Machine machine) {
    for (int disk = 1; disk < 5; disk++) {
      cluster
          .world
          .links()
          .loseLargerThan(LARGEST_MESSAGE, machine.address(), cluster.disk(disk).address());
    }
  }

  private void letDiskZeroAnswerFirst() {
    for (int disk = 1; disk < 3; disk++) {
      cluster.disk(disk).pause();
      cluster.world.schedule(Duration.ofMillis(20), cluster.disk(disk)::resume);
    }
  }
}
