package io.tallow.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanTurnsTest {
  /** A job counts the bytes that it receives as work, at 8 ns each. */
  private static final int BYTES_IN_A_MILLISECOND = 125_000;

  @ParameterizedTest
  @CsvSource({
    "true, 35, true, 0.3, 9",
    "true, 35, true, 0.8, 39",
    "true, 35, true, 0, 0",
    "true, 35, false, 0.5, 0",
    "true, 10, true, 0.5, 0",
    "false, 35, true, 0.5, 0",
    "false, 300, true, 0.5, 39"
  })
  void aLargeScanRestsOnlyBesideLiveWorkOnFullCores(
      boolean isWide, long usedMillis, boolean hasLiveWork, double othersLoad, long restMillis) {
    World world = new World(1);
    Cores cores = new Cores(world, 1);
    Machine machine = world.machine("storage");
    machine.runOn(cores);
    Loop loop = machine.boot().loop();
    machine.warmUp();
    cores.lose(othersLoad);
    var budget = new BackgroundBudget(loop);
    loop.execute(() -> world.spend("requests", 5_000_000));
    loop.workers().execute(() -> world.spend("scan", 900_000_000));
    world.runFor(Duration.ofSeconds(5));

    Job job = Job.unmetered(loop, "north");
    Executor turns = new ScanTurns(loop, loop.workers(), budget, job, isWide);
    job.received(usedMillis * BYTES_IN_A_MILLISECOND);
    world.await(CompletableFuture.supplyAsync(loop::nanoTime, turns));
    if (hasLiveWork) {
      budget.noteLiveRequest();
    }
    job.received(10 * BYTES_IN_A_MILLISECOND);
    long askedAt = loop.nanoTime();
    long ranAt = world.await(CompletableFuture.supplyAsync(loop::nanoTime, turns));
    assertThat(Duration.ofNanos(ranAt - askedAt).toMillis()).isBetween(restMillis, restMillis + 3);
  }
}
