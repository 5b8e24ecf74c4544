package io.tallow.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeScanPacerTest {
  /** A job counts the bytes that it receives as work, at 8 ns each. */
  private static final int BYTES_IN_A_MILLISECOND = 125_000;

  @ParameterizedTest
  @CsvSource({
    "true, 35, true, 0.25, 30",
    "true, 35, true, 0.01, 40",
    "true, 35, true, 1, 0",
    "true, 35, false, 0.25, 0",
    "true, 10, true, 0.25, 0",
    "false, 35, true, 0.25, 0",
    "false, 300, true, 0.5, 10"
  })
  void aLargeScanRestsOnlyBesideLiveWorkOnFullCores(
      boolean isWide, long usedMillis, boolean hasLiveWork, double spareShare, long restMillis) {
    World world = new World(1);
    Loop loop = world.machine("storage").boot().loop();
    var pacer = new LargeScanPacer(loop, new SharedWorkers(loop, 2), () -> spareShare);
    Job job = Job.unmetered(loop, "north");
    Executor turns = pacer.of(job, isWide);
    job.received(usedMillis * BYTES_IN_A_MILLISECOND);
    world.await(CompletableFuture.supplyAsync(loop::nanoTime, turns));
    if (hasLiveWork) {
      pacer.noteLiveRequest();
    }
    job.received(10 * BYTES_IN_A_MILLISECOND);
    long askedAt = loop.nanoTime();
    long ranAt = world.await(CompletableFuture.supplyAsync(loop::nanoTime, turns));
    assertThat(Duration.ofNanos(ranAt - askedAt).toMillis()).isBetween(restMillis, restMillis + 3);
  }
}
