package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A writer under random faults, until its lease is revoked at a random moment. The sealed log must
 * hold all that was ever acknowledged, and no round that began after the seal may succeed.
 */
class LogFaultsTest {
  private static final int DISKS = 5;
  private static final String BROKEN = "the sync was made to fail";

  private final List<String> sent = new ArrayList<>();
  private final Set<String> acknowledged = new HashSet<>();
  private final Set<String> withdrawn = new HashSet<>();
  private int staleConfirmations;
  private boolean sealed;
  private DiskCluster cluster;
  private RandomGenerator random;
  private LogWriter writer;
  private SimulatedVolume oldDisk;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 300));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsEveryAcknowledgedEntry(int seed) {
    cluster = new DiskCluster(seed, 3 + seed % (DISKS - 2));
    run();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsEveryEntryThatThreeOfFourAcknowledged(int seed) {
    cluster = new DiskCluster(seed, 4 + seed % (DISKS - 2));
    cluster.coordinator.copies = 4;
    run();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsEveryEntryThoughOnlyOneStretchIsIndexed(int seed) {
    cluster = new DiskCluster(seed, 3 + seed % (DISKS - 2), DiskCluster.withIndexOf(0));
    run();
  }

  private void run() {
    random = cluster.world.random();
    writer = cluster.openWriter();
    oldDisk = new SimulatedVolume();
    cluster.world.links().disturb(0.02, 0.05, 0.1, Duration.ofMillis(200));
    int revocation = random.nextInt(150);
    for (int step = 0; step < revocation; step++) {
      step();
    }
    for (int attempt = 0; !sealed; attempt++) {
      assertThat(attempt).as("attempts to seal").isLessThan(20);
      if (attempt == 5) {
        endFaults();
      }
      CompletableFuture<?> seal = cluster.startSeal().thenRun(() -> sealed = true);
      while (!seal.isDone()) {
        if (attempt < 5) {
          step();
        } else {
          work();
        }
      }
    }
    for (int step = 0; step < 30; step++) {
      step();
    }
    endFaults();
    cluster.world.await(writer.ended());

    List<String> replayed = cluster.replay();
    assertThat(replayed).containsAll(acknowledged);
    sent.removeAll(withdrawn);
    assertThat(replayed).isEqualTo(sent.subList(0, replayed.size()));
    assertThat(staleConfirmations).isZero();
    IntStream.range(0, cluster.coordinator.disks.size()).forEach(cluster::awaitCaughtUp);
  }

  private void step() {
    if (random.nextInt(4) == 0) {
      injectFault();
    }
    work();
  }

  private void work() {
    String payload = sent.size() + "x".repeat(random.nextInt(3000));

    sent.add(payload);
    DiskCluster.append(writer, payload)
        .thenAccept(
            entry -> (entry == LogWriter.WITHDRAWN ? withdrawn : acknowledged).add(payload));
    if (sealed) {
      writer.confirmOpen().thenRun(() -> staleConfirmations++);
    }
    cluster.run(random.nextBoolean() ? random.nextInt(3) : random.nextInt(300));
  }

  /** Only disk 0 is ever emptied or rolled back, as the fault model allows. */
  private void injectFault() {
    int number = random.nextInt(cluster.coordinator.disks.size());
    Machine disk = cluster.disk(number);
    switch (random.nextInt(13)) {
      case 0 -> disk.kill();
      case 1 -> disk.losePower();
      case 2, 3 -> cluster.boot(number);
      case 4 -> disk.pause();
      case 5 -> cluster.cut(cluster.writerMachine, disk);
      case 6 ->
          cluster
              .world
              .links()
              .cut(cluster.coordinatorMachine.address(), cluster.writerMachine.address());
      case 7 -> oldDisk = cluster.disk(0).volume().copy();
      case 8 -> {
        cluster.disk(0).replaceVolume(oldDisk.copy());
        cluster.boot(0);
      }
      case 9 ->
          disk.volume()
              .beforeEachSync(() -> {
                throw new IOException(BROKEN);
              });
      default -> repair();
    }
  }

  private void repair() {
    cluster.world.links().heal();
    cluster.world.links().disturb(0.02, 0.05, 0.1, Duration.ofMillis(200));
    for (int number = 0; number < cluster.coordinator.disks.size(); number++) {
      Machine disk = cluster.disk(number);
      disk.volume().beforeEachSync(() -> {});
      disk.resume();
      if (!disk.isRunning() || cluster.failedToStart(number, BROKEN)) {
        cluster.boot(number);
      }
    }
  }

  private void endFaults() {
    repair();
    cluster.run(1000);
    // A node whose sync failed while it started exits, and needs starting again.
    repair();
    cluster.world.links().disturb(0, 0, 0, Duration.ZERO);
    cluster.run(1000);
  }
}
