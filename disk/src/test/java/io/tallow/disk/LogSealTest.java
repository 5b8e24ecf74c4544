package io.tallow.disk;

import static io.tallow.disk.DiskCluster.LEASE;
import static io.tallow.disk.DiskCluster.append;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.wire.DiskRequest.AppendStatus;
import io.tallow.wire.DiskRequest.ConfirmOpen;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.SimulatedVolume;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rule S12. */
class LogSealTest {
  private final DiskCluster cluster = new DiskCluster(2, 3);
  private final LogWriter writer = cluster.openWriter();

  @Test
  void aStalledReplicaDelaysNeitherTheSealNorTheReplay() {
    cluster.write(writer, "a", "b");
    cluster.disk(0).pause();
    long start = cluster.world.nanoTime();
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");
    assertThat(Duration.ofNanos(cluster.world.nanoTime() - start))
        .isLessThan(Duration.ofMillis(50));
  }

  @Test
  void takesTheLongestAndPutsItsTailOnASecondDisk() {
    writeWithoutDiskTwo();
    cluster.disk(0).pause();
    cluster.world.await(cluster.startSeal());
    cluster.disk(1).losePower();
    cluster.disk(2).losePower();
    cluster.restart(2);
    assertThat(cluster.replay()).containsExactly("a", "b");
  }

  @Test
  void aRolledBackReplicaCannotShortenTheLog() {
    SimulatedVolume old = cluster.disk(1).volume().copy();
    writeWithoutDiskTwo();
    cluster.disk(0).pause();
    cluster.restartWith(1, old);
    assertThatThrownBy(cluster::sealAndReplay).hasMessageContaining("no answer from [disk-0]");

    cluster.disk(0).resume();
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");
  }

  @Test
  void otherNodesAtTheReplicasAddressesDoNotAnswerForThem() {
    writeWithoutDiskTwo();
    List<SimulatedVolume> own =
        List.of(cluster.disk(0).volume().copy(), cluster.disk(1).volume().copy());
    cluster.coordinatorMachine.pause();
    for (int disk = 0; disk < 2; disk++) {
      cluster.disk(disk).replaceVolume(new SimulatedVolume());
      cluster.world.await(cluster.bootAt(disk + 3, cluster.disk(disk)));
    }
    assertThatThrownBy(cluster::sealAndReplay)
        .hasMessageContaining("no answer from [disk-0, disk-1]");

    cluster.restartWith(0, own.get(0));
    cluster.restartWith(1, own.get(1));
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");
  }

  @Test
  void sealsAfterEveryReplicaHasLostPower() {
    writeWithoutDiskTwo();
    for (int disk = 0; disk < 3; disk++) {
      cluster.disk(disk).losePower();
    }
    cluster.restartWith(0, new SimulatedVolume());
    cluster.restart(1);
    cluster.restart(2);
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");
  }

  @Test
  void anOperatorCanSealWithFewer() {
    writeWithoutDiskTwo();
    cluster.disk(0).kill();
    cluster.disk(1).kill();
    assertThatThrownBy(cluster::sealAndReplay).hasMessageContaining("too few disk nodes");
    Segment open = cluster.log().segments.getLast();
    assertThat(
            cluster.world.await(cluster.recovery.sealByForce(open, 0, open.replicas())).endEntry())
        .isEqualTo(1);
  }

  @Test
  void forceSealsNothingAwayOnSilenceAlone() {
    writeWithoutDiskTwo();
    Segment open = cluster.log().segments.getLast();
    cluster.disk(0).kill();
    cluster.disk(1).pause();
    List<NodeIdentity> killed = List.of(cluster.identity(0));
    assertThatThrownBy(() -> cluster.world.await(cluster.recovery.sealByForce(open, 0, killed)))
        .hasMessageContaining("disk-1");
    cluster.disk(2).pause();
    assertThatThrownBy(
            () -> cluster.world.await(cluster.recovery.sealByForce(open, 0, open.replicas())))
        .hasMessageContaining("too few disk nodes");

    cluster.disk(1).resume();
    cluster.disk(2).resume();
    assertThat(cluster.world.await(cluster.recovery.sealByForce(open, 0, killed)).endEntry())
        .isEqualTo(2);
  }

  @Test
  @ExpectedToFail("they look the same when it was acknowledged and one of them was rolled back")
  void aDamagedEntryThatTwoRestartedReplicasLackIsLeftOut() {
    damageAnUnacknowledgedEntry();
    cluster.restart(1);
    cluster.restart(2);
    assertThat(cluster.sealAndReplay()).containsExactly("a");
  }

  /** Leaves "a" on all disks, and a damaged entry after it on disk 0. */
  private void damageAnUnacknowledgedEntry() {
    cluster.write(writer, "a");
    cluster.feedThirdReplica();
    cluster.cut(cluster.writerMachine, cluster.coordinatorMachine);
    cluster.cut(cluster.writerMachine, cluster.disk(1));
    cluster.cut(cluster.writerMachine, cluster.disk(2));
    append(writer, "never acknowledged");
    cluster.run(500);
    cluster.writerMachine.kill();
    cluster.damage(0, "never acknowledged");
    assertThatThrownBy(() -> cluster.replay(DiskCluster.REGION, DiskCluster.EPOCH, 1, 2));
  }

  @Test
  void aDamagedEntryThatTwoUnrestartedReplicasLackIsLeftOut() {
    damageAnUnacknowledgedEntry();
    // The damaged replica's answer comes first.
    cluster.disk(2).pause();
    cluster.disk(1).pause();
    CompletableFuture<Segment> sealed = cluster.startSeal();
    cluster.run(50);
    cluster.disk(1).resume();
    cluster.disk(2).resume();
    assertThat(cluster.world.await(sealed).endEntry()).isEqualTo(1);
  }

  @Test
  void aSegmentOfTwoIsSealedOntoASpare() {
    cluster.disk(2).kill();
    cluster.run(3000);
    cluster.write(writer, "a");
    cluster.writerMachine.losePower();
    cluster.disk(0).losePower();
    cluster.restart(2);
    assertThat(cluster.world.await(cluster.startSeal()).replicas())
        .extracting(NodeIdentity::name)
        .contains("disk-2");
    cluster.disk(1).kill();
    assertThat(cluster.replay()).containsExactly("a");
  }

  @Test
  void aFullDiskTakesOnlyTheEndThatMayLackAQuorum() {
    cluster.disk(2).volume().setFreeBytes(60 << 10);
    cluster.run(3000);
    String large = "x".repeat(40 << 10);
    cluster.write(writer, large, large, large, "acknowledged");
    cluster.run(3000);
    cluster.disk(0).losePower();
    append(writer, "on one disk");
    cluster.run(50);
    cluster.writerMachine.losePower();

    List<String> served = cluster.sealAndReplay();
    assertThat(served).containsExactly(large, large, large, "acknowledged", "on one disk");

    // The only whole copy is lost, and no row that a query has seen goes with it.
    cluster.disk(1).losePower();
    cluster.restart(0);
    assertThat(cluster.replay()).isEqualTo(served);
  }

  @Test
  void aRestartForgetsTheFenceButNeverReopensTheSegment() {
    cluster.write(writer, "a");
    cluster.writerMachine.pause();
    cluster.sealAndReplay();
    cluster.restart(0);
    cluster.restart(1);
    cluster.restart(2);
    cluster.writerMachine.resume();
    CompletableFuture<Long> appended = append(writer, "b");
    cluster.world.await(writer.ended());
    assertThat(appended).isCompletedExceptionally();
  }

  @Test
  void aFenceOutlivesTheLog() {
    cluster.write(writer, "a");
    cluster.sealAndReplay();
    cluster.coordinator.logs.clear();
    cluster.run(10_000);
    assertThat(cluster.ask(0, new ConfirmOpen(LEASE, cluster.identity(0).bootId())))
        .isEqualTo(AppendStatus.FENCED);
  }

  @Test
  void aFenceCountsAnAppendThatIsStillBeingSynced() {
    cluster.disk(0).slowDisk(Duration.ofMillis(900));
    cluster.write(writer, "a");
    cluster.feedThirdReplica();
    assertThat(cluster.ask(0, new FenceLog(LEASE, 0)).intactEnd()).isEqualTo(1);
  }

  /** Leaves "a" on all disks and "b" on disks 0 and 1, and kills the writer. */
  private void writeWithoutDiskTwo() {
    cluster.write(writer, "a");
    cluster.feedThirdReplica();
    cluster.cut(cluster.writerMachine, cluster.disk(2));
    cluster.write(writer, "b");
    cluster.writerMachine.kill();
  }
}
