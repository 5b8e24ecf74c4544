package io.tallow.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NarrowScansTest {
  private final World world = new World(1);
  private final Cores cores = new Cores(world, 1);
  private final Loop loop = boot();
  private final NarrowScans scans = new NarrowScans(loop, new BackgroundBudget(loop), 2);

  @ParameterizedTest
  @CsvSource({"0, false", "0.6, false", "0.85, true"})
  void theyTakeTurnsOnlyFarPastThePeak(double othersLoad, boolean takeTurns) {
    cores.lose(othersLoad);
    loop.execute(() -> world.spend("requests", 20_000_000));
    world.runFor(Duration.ofSeconds(1));

    assertThat(scans.mustTakeTurns()).isEqualTo(takeTurns);
  }

  @Test
  void theNextBeginsWhenOneIsDone() {
    List<CompletableFuture<Runnable>> entered = enterForTenants(5);
    assertThat(entered).filteredOn(CompletableFuture::isDone).hasSize(3);

    entered.getFirst().join().run();
    assertThat(entered).filteredOn(CompletableFuture::isDone).hasSize(4);
  }

  @Test
  void thoseThatAreStuckMakeRoom() {
    List<CompletableFuture<Runnable>> entered = enterForTenants(5);
    world.runFor(Duration.ofMillis(1100));

    assertThat(entered).allSatisfy(each -> assertThat(each).isCompleted());
  }

  private List<CompletableFuture<Runnable>> enterForTenants(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> scans.enter(Job.unmetered(loop, "tenant " + i), Duration.ofSeconds(3)))
        .toList();
  }

  private Loop boot() {
    Machine machine = world.machine("storage");
    machine.runOn(cores);
    Loop booted = machine.boot().loop();
    machine.warmUp();
    return booted;
  }
}
