package io.tallow.wire.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoresTest {
  private final World world = new World(1);
  private final Cores cores = new Cores(world, 2);
  private final List<Long> endMillis = new ArrayList<>();

  @Test
  void oneLoopUsesOneCore() {
    Loop loop = warmLoop("alone");
    work(loop, 100);
    work(loop, 100);

    assertThat(ends()).containsExactly(200L, 200L);
  }

  @Test
  void moreLoopsThanCoresShareThemEvenly() {
    work(warmLoop("short"), 100);
    for (String name : List.of("a", "b", "c")) {
      work(warmLoop(name), 200);
    }

    assertThat(ends()).containsExactly(200L, 350L, 350L, 350L);
    assertThat(cores.usedNanos()).isCloseTo(700_000_000, within(1_000_000L));
  }

  @Test
  void aLoopKnowsHowLongItWaitedForTheCoresThatNeighboursTook() {
    Loop loop = warmLoop("starved");
    cores.lose(0.75);
    work(loop, 100);

    assertThat(ends()).containsExactly(200L);
    assertThat(loop.coreTimes().waitedNanos()).isCloseTo(100_000_000, within(1_000_000L));
  }

  @Test
  void codeIsColdAfterEachStartUntilItHasRun() {
    Machine machine = world.machine("restarted");
    machine.runOn(cores);
    Loop loop = machine.boot().loop();
    long first = costOnce(loop);
    for (int run = 0; run < 1000; run++) {
      costOnce(loop);
    }

    assertThat(List.of(first, costOnce(loop), costOnce(machine.boot().loop())))
        .containsExactly(50L, 10L, 50L);
  }

  private long costOnce(Loop loop) {
    long start = world.nanoTime() / 1_000_000;
    work(loop, 10);
    return ends().getLast() - start;
  }

  private Loop warmLoop(String name) {
    Machine machine = world.machine(name);
    machine.runOn(cores);
    Loop loop = machine.boot().loop();
    machine.warmUp();
    return loop;
  }

  /** Notes when the task that follows from the work runs. */
  private void work(Loop loop, int millis) {
    loop.execute(() -> {
      world.spend("work", millis * 1_000_000L);
      loop.execute(() -> endMillis.add(world.nanoTime() / 1_000_000));
    });
  }

  private List<Long> ends() {
    world.runFor(Duration.ofSeconds(1));
    return endMillis;
  }
}
