package io.tallow.disk;

import static io.tallow.disk.DiskCluster.append;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.DiskRequest;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rules S10, S11 and S13, as a writer keeps them. */
class LogWriterTest {
  private final DiskCluster cluster = new DiskCluster(1, 4);
  private final LogWriter writer = cluster.openWriter();

  @Test
  void acknowledgesOnlyAfterTwoSyncs() {
    cluster.coordinatorMachine.kill();
    cluster.disk(1).pause();
    cluster.disk(2).pause();
    CompletableFuture<Long> appended = append(writer, "a");
    cluster.run(5000);
    assertThat(appended).isNotDone();
    assertThat(writer.reachesDisks()).isFalse();
    assertThat(writer.pendingBytes()).isPositive();

    cluster.disk(2).resume();
    assertThat(cluster.world.await(appended)).isZero();
    assertThat(writer.pendingBytes()).isZero();
  }

  @Test
  void neverWaitsForTheSlowest() {
    cluster.disk(0).pause();
    CompletableFuture<Long> appended = append(writer, "a");
    CompletableFuture<Done> confirmed = writer.confirmOpen();
    cluster.run(50);
    assertThat(appended).isCompleted();
    assertThat(confirmed).isCompleted();
  }

  @Test
  void theThirdReplicaGetsEveryEntryButFewMessages() {
    List<Object> messages = watch(DiskRequest.class);
    for (int i = 0; i < 100; i++) {
      cluster.write(writer, "a");
      cluster.world.await(writer.confirmOpen());
    }
    cluster.feedThirdReplica();
    assertThat(messages).hasSizeBetween(400, 450);
    for (int disk = 0; disk < 3; disk++) {
      assertThat(cluster.ask(disk, new DiskRequest.FenceLog(DiskCluster.LEASE, 0)).intactEnd())
          .isEqualTo(100);
    }
  }

  @Test
  void whicheverReplicaStallsCostsOneShortWait() {
    for (int disk = 0; disk < 3; disk++) {
      cluster.disk(disk).pause();
      for (int i = 0; i < 5; i++) {
        CompletableFuture<?> request = i % 2 == 0 ? writer.confirmOpen() : append(writer, "a");
        cluster.run(20);
        assertThat(request).isCompleted();
      }
      cluster.disk(disk).resume();
      cluster.run(100);
    }
  }

  @Test
  void aFailedSyncIsNeverAcknowledged() {
    cluster.coordinatorMachine.kill();
    cluster.write(writer, "a");
    cluster.run(100);
    for (int disk = 1; disk <= 2; disk++) {
      cluster
          .disk(disk)
          .volume()
          .beforeEachSync(() -> {
            throw new IOException("broken");
          });
    }
    CompletableFuture<Long> appended = append(writer, "b");
    cluster.run(5000);
    assertThat(appended).isNotDone();

    cluster.disk(1).volume().beforeEachSync(() -> {});
    cluster.world.await(appended);
    cluster.disk(1).losePower();
    cluster.restart(1);
    assertThat(cluster.ask(1, new DiskRequest.FenceLog(DiskCluster.LEASE, 0)).intactEnd())
        .isEqualTo(2);
  }

  @Test
  void aFullDiskLeavesTheSegmentAndRecoversByItself() {
    cluster.disk(0).volume().setFreeBytes(0);
    cluster.write(writer, "a");
    cluster.run(3000);
    assertThat(cluster.openReplicas()).containsExactlyInAnyOrder("disk-1", "disk-2", "disk-3");
    assertThat(cluster.node(0).isReady()).isFalse();

    cluster.disk(0).volume().setFreeBytes(1L << 40);
    cluster.awaitCaughtUp(0);
  }

  @Test
  void aDiskThatHangsButStillConfirmsLeavesTheSegment() {
    cluster.disk(0).slowDisk(Duration.ofHours(1));
    cluster.write(writer, "a");
    cluster.run(3000);
    assertThat(cluster.openReplicas()).doesNotContain("disk-0").hasSize(3);
  }

  @Test
  void anIdleWriterRollsWhenAReplicaRestarts() {
    cluster.write(writer, "a");
    cluster.restart(1);
    cluster.run(3000);
    Segment open = cluster.log().segments.getLast();
    assertThat(open.firstEntry()).isEqualTo(1);
    assertThat(cluster.coordinator.disks.values()).containsAll(open.replicas());
    assertThat(open.replicas()).hasSize(3);
  }

  @Test
  void pendingEntriesGoToTheNextSegmentInOrder() {
    cluster.write(writer, "a");
    cluster.disk(0).kill();
    cluster.disk(1).losePower();
    append(writer, "b");
    cluster.run(1);
    cluster.write(writer, "c");
    assertThat(cluster.openReplicas()).containsExactlyInAnyOrder("disk-2", "disk-3");
    cluster.restart(0);
    cluster.restart(1);
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b", "c");
  }

  @Test
  void aSegmentOfTwoGrowsBackToThree() {
    cluster.disk(0).kill();
    cluster.disk(3).kill();
    cluster.run(3000);
    assertThat(cluster.openReplicas()).hasSize(2);
    cluster.restart(3);
    cluster.run(3000);
    assertThat(cluster.openReplicas()).hasSize(3);
  }

  @Test
  void leavesADiskThatIsDraining() {
    cluster.coordinator.draining.add("disk-1");
    cluster.run(4000);
    assertThat(cluster.openReplicas()).containsExactlyInAnyOrder("disk-0", "disk-2", "disk-3");
  }

  @Test
  void carriesOnWithTwoReplicasWhileTheCoordinatorIsAway() {
    cluster.coordinatorMachine.kill();
    cluster.disk(0).kill();
    for (int second = 0; second < 60; second++) {
      CompletableFuture<Long> appended = append(writer, "a");
      CompletableFuture<Done> confirmed = writer.confirmOpen();
      cluster.run(1000);
      assertThat(appended).isCompleted();
      assertThat(confirmed).isCompleted();
    }
  }

  @Test
  void goesOnWritingWhenTheAnswerToARollIsLost() {
    loseAnswerToNextRoll();
    cluster.write(writer, "b");
    assertThat(cluster.log().segments).hasSize(2);
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");
  }

  @Test
  void aRollInDoubtNeedsAQuorumOfTheNewSegmentToo() {
    loseAnswerToNextRoll();
    // Disks 0 and 1 are a quorum of the old segment, but only disk 1 is in the new one.
    cluster.cut(cluster.writerMachine, cluster.disk(2));
    cluster.cut(cluster.writerMachine, cluster.disk(3));
    CompletableFuture<Long> appended = append(writer, "b");
    CompletableFuture<Done> confirmed = writer.confirmOpen();
    cluster.run(5000);
    assertThat(appended).isNotDone();
    assertThat(confirmed).isNotDone();
  }

  @Test
  void aRollInDoubtNeedsAQuorumOfTheOldSegmentToo() {
    loseAnswerToNextRoll();
    cluster.cut(cluster.writerMachine, cluster.disk(0));
    cluster.cut(cluster.writerMachine, cluster.disk(1));
    CompletableFuture<Long> appended = append(writer, "b");
    CompletableFuture<Done> confirmed = writer.confirmOpen();
    cluster.run(5000);
    assertThat(appended).isNotDone();
    assertThat(confirmed).isNotDone();
  }

  @Test
  void aWriterThatWakesAfterTheSealConfirmsAndAcknowledgesNothing() {
    cluster.write(writer, "a");
    cluster.writerMachine.pause();
    assertThat(cluster.sealAndReplay()).containsExactly("a");
    cluster.writerMachine.resume();
    CompletableFuture<Done> confirmed = writer.confirmOpen();
    CompletableFuture<Long> appended = append(writer, "b");
    cluster.world.await(writer.ended());
    assertThat(confirmed).isCompletedExceptionally();
    assertThat(appended).isCompletedExceptionally();
  }

  @Test
  void repliesToAnEarlierRoundDoNotConfirmALaterQuery() {
    CompletableFuture<Done> earlier = writer.confirmOpen();
    cluster.writerMachine.pause();
    cluster.run(50);
    cluster.sealAndReplay();
    CompletableFuture<Done> later = writer.confirmOpen();
    cluster.writerMachine.resume();
    cluster.world.await(writer.ended());
    assertThat(earlier).isCompleted();
    assertThat(later).isCompletedExceptionally();
  }

  @Test
  void disksThatAreAllBusySlowTheWriterAndCauseNoRoll() {
    for (int disk = 0; disk < 4; disk++) {
      cluster.disk(disk).slowDisk(Duration.ofMillis(200));
    }
    List<Throwable> refusals = new ArrayList<>();
    cluster
        .world
        .links()
        .observeWith((_, _, _, failure) -> {
          if (failure != null) {
            refusals.add(failure);
          }
        });
    CompletableFuture<Long> last = null;
    for (int i = 0; i < 24; i++) {
      last = append(writer, "x".repeat(3 << 20));
    }
    assertThat(cluster.world.await(last)).isEqualTo(23);
    assertThat(refusals).isNotEmpty();
    assertThat(cluster.log().segments).hasSize(1);
  }

  @Test
  void disksThatAllTakeSecondsCauseNoRoll() {
    for (int disk = 0; disk < 4; disk++) {
      cluster.disk(disk).slowDisk(Duration.ofMillis(1500));
      cluster.disk(disk).pause();
    }
    append(writer, "a");
    cluster.run(2500);
    for (int disk = 0; disk < 4; disk++) {
      cluster.disk(disk).resume();
      cluster.run(100);
    }
    cluster.write(writer, "b");

    assertThat(cluster.log().segments).hasSize(1);
  }

  @Test
  void leavesReplicasThatAllStaySilent() {
    cluster.restart(4);
    for (int disk = 0; disk < 3; disk++) {
      cluster.disk(disk).pause();
    }

    cluster.write(writer, "a");

    assertThat(cluster.openReplicas()).containsExactlyInAnyOrder("disk-3", "disk-4");
  }

  @Test
  void theThirdReplicaAlsoRestsWhenAllAreBusy() {
    for (int disk = 0; disk < 4; disk++) {
      cluster.disk(disk).slowDisk(Duration.ofMillis(30));
    }
    List<Object> appends = watch(DiskRequest.AppendEntries.class);

    for (int i = 0; i < 100; i++) {
      cluster.write(writer, "a");
    }

    assertThat(appends).hasSizeBetween(200, 225);
  }

  @Test
  void manyReplaysOnSlowDisksAllEndAndNoneTimesOut() {
    cluster.write(writer, "a");
    cluster.world.await(cluster.startSeal());
    for (int disk = 0; disk < 4; disk++) {
      cluster.disk(disk).slowDisk(Duration.ofMillis(30));
    }
    var span = new LogSpan(DiskCluster.EPOCH, 0, 1, List.copyOf(cluster.log().segments));
    List<Object> reads = new ArrayList<>();
    cluster
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof DiskRequest.ReadRecordsTogether together) {
            reads.addAll(together.reads());
          } else if (request instanceof DiskRequest.ReadRecords) {
            reads.add(request);
          }
        });

    var pages =
        IntStream.range(0, 2000)
            .mapToObj(_ -> cluster.reader.read(DiskCluster.REGION, span, 1 << 20))
            .toList();
    cluster.run(30_000);

    assertThat(reads.size()).isBetween(2000, 2200);
    assertThat(pages).allMatch(page -> page.resultNow().payloads().size() == 1);
  }

  @Test
  void theFewAppendsOfEachBurstDoNotWaitForTheEntryUnderWay() {
    for (int disk = 0; disk < 4; disk++) {
      cluster.disk(disk).slowDisk(Duration.ofMillis(30));
    }
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    for (int i = 1; i <= 30; i++) {
      appends.add(append(writer, "a".repeat(2000)));
      cluster.run(i % 6 == 0 ? 1000 : 1);
    }

    assertThat(appends).map(CompletableFuture::resultNow).doesNotHaveDuplicates();
  }

  @Test
  void smallAppendsThatQueueShareAnEntry() {
    for (int disk = 0; disk < 4; disk++) {
      cluster.disk(disk).slowDisk(Duration.ofMillis(30));
    }
    List<String> payloads = IntStream.range(0, 200).mapToObj(Integer::toString).toList();

    for (String payload : payloads) {
      append(writer, payload);
      cluster.run(1);
    }

    assertThat(cluster.world.await(append(writer, "last"))).isLessThan(20);
    assertThat(cluster.sealAndReplay().subList(0, 200)).isEqualTo(payloads);
  }

  @Test
  void anUnusedLogSendsLittleAndStillLeavesASilentReplica() {
    cluster.run(20_000);
    List<Object> checks = watch(DiskRequest.ConfirmOpen.class);
    cluster.run(10_000);
    assertThat(checks).hasSizeBetween(20, 30);

    cluster.disk(1).pause();
    cluster.run(3000);

    assertThat(cluster.openReplicas()).containsExactlyInAnyOrder("disk-0", "disk-2", "disk-3");
  }

  private List<Object> watch(Class<?> type) {
    List<Object> messages = new ArrayList<>();
    cluster
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (type.isInstance(request)) {
            messages.add(request);
          }
        });
    return messages;
  }

  private void loseAnswerToNextRoll() {
    cluster.write(writer, "a");
    cluster.coordinator.beforeRoll =
        () -> cluster.cut(cluster.writerMachine, cluster.coordinatorMachine);
    cluster.coordinator.draining.add("disk-0");
    cluster.run(4000);
    assertThat(cluster.openReplicas()).containsExactlyInAnyOrder("disk-1", "disk-2", "disk-3");
  }
}
