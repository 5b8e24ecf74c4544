package io.tallow.wire.fair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The node is one of many on its host, and runs for a fiftieth of the time. */
class SpareTimeTest {
  private final World world = new World(1);
  private final Cores cores = new Cores(world, 1);
  private final Loop loop = boot();
  private final SpareTime spareTime = new SpareTime(loop);

  @Test
  void anIdleHostLeavesAllItsTime() {
    assertThat(restAfterTenMilliseconds()).isLessThan(Duration.ofMillis(1));
  }

  @Test
  void aFullHostLeavesLittleButSome() {
    cores.lose(0.8);
    assertThat(restAfterTenMilliseconds())
        .isBetween(Duration.ofMillis(300), Duration.ofMillis(600));
  }

  @Test
  void anIdleHostLetsANodeComputeWithoutARest() {
    restAfterTenMilliseconds();
    assertThat(spareTime.restAfterComputing(100_000_000)).isZero();
  }

  @Test
  void eightyNodesOnAHostAtItsPeakComputeOnAboutOneCore() {
    cores.lose(0.5);
    restAfterTenMilliseconds();

    long work = 100_000_000;
    double share = (double) work / (work + spareTime.restAfterComputing(work).toNanos());
    assertThat(80 * share).isBetween(0.5, 2.0);
  }

  private Duration restAfterTenMilliseconds() {
    loop.execute(() -> world.spend("requests", 20_000_000));
    world.runFor(Duration.ofSeconds(1));
    return spareTime.restAfter(loop.nanoTime() - Duration.ofMillis(10).toNanos());
  }

  private Loop boot() {
    Machine machine = world.machine("storage");
    machine.runOn(cores);
    Loop booted = machine.boot().loop();
    machine.warmUp();
    return booted;
  }
}
