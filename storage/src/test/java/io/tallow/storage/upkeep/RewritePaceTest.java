package io.tallow.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class RewritePaceTest {
  private final World world = new World(1);
  private final Cores cores = new Cores(world, 1);
  private final Loop loop;
  private final Executor upkeep;
  private final RewritePace pace;

  RewritePaceTest() {
    Machine machine = world.machine("storage");
    machine.runOn(cores);
    loop = machine.boot().loop();
    machine.warmUp();
    var workers = new SharedWorkers(loop, 1);
    upkeep = workers.forUpkeep();
    pace = new RewritePace(loop, workers, new BackgroundBudget(loop));
  }

  @Test
  void aRewriteDoesNotRestOnAnIdleHost() {
    serveRequests();
    assertThat(millisOfARewrite()).isLessThan(60);
  }

  @Test
  void itRestsBetweenItsTurnsOnAFullOne() {
    fillTheHost();
    assertThat(millisOfARewrite()).isGreaterThan(250);
  }

  @Test
  void butNotWhileAnotherIsAwaited() {
    fillTheHost();
    var awaited = new CompletableFuture<>();
    pace.follow(awaited, true);
    assertThat(millisOfARewrite()).isLessThan(120);

    awaited.complete(null);
    serveRequests();
    assertThat(millisOfARewrite()).isGreaterThan(250);
  }

  @Test
  void norWhileMemoryIsShort() {
    fillTheHost();
    pace.hurry();
    assertThat(millisOfARewrite()).isLessThan(120);
  }

  private void fillTheHost() {
    cores.lose(0.5);
    serveRequests();
  }

  private void serveRequests() {
    loop.execute(() -> world.spend("requests", 100_000_000));
    world.runFor(Duration.ofSeconds(1));
  }

  /** It takes 50 ms of processor time. */
  private long millisOfARewrite() {
    long began = loop.nanoTime();
    var start = new CompletableFuture<Void>();
    CompletableFuture<Void> rewrite = start;
    for (int turn = 0; turn < 50; turn++) {
      rewrite = rewrite.thenRunAsync(() -> world.spend("turn", 1_000_000), upkeep);
    }
    pace.follow(rewrite, false);
    start.complete(null);
    world.await(rewrite);
    return Duration.ofNanos(loop.nanoTime() - began).toMillis();
  }
}
