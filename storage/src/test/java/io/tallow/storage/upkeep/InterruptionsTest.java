package io.tallow.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InterruptionsTest {
  private final World world = new World(1);
  private final Cores cores = new Cores(world, 1);
  private final Loop loop = boot();
  private CompletableFuture<Boolean> compaction;
  private final Interruptions interruptions =
      new Interruptions(loop, () -> compaction.complete(false));

  @Test
  void everyFourthCompactionEndsUnderSteadyCorrections() {
    List<Boolean> committed = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      beginAndHurry();
      world.runFor(Duration.ofSeconds(1));
      committed.add(compaction.complete(true));
    }
    assertThat(committed).containsExactly(false, false, false, true, false);
  }

  @Test
  void theRewriteAfterAQuickCompactionIsLeftAlone() {
    beginAndHurry();
    compaction.complete(true);
    compaction = new CompletableFuture<>();
    world.runFor(Duration.ofSeconds(1));
    assertThat(compaction).isNotDone();
  }

  private void beginAndHurry() {
    compaction = new CompletableFuture<>();
    var _ = interruptions.watch(compaction);
    loop.execute(interruptions::request);
    world.runFor(Duration.ofMillis(1));
  }

  private Loop boot() {
    Machine machine = world.machine("storage");
    machine.runOn(cores);
    Loop booted = machine.boot().loop();
    machine.warmUp();
    return booted;
  }
}
