package io.tallow.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopShareTest {
  private final World world = new World(1);
  private final Environment machine = world.machine("leader").boot();

  /** Simulated tasks take no time, so the loop's clock also counts this. */
  private long workedNanos;

  private final Term term =
      new Term(new Environment(slowLoop(), machine.network(), machine.volume()), () -> {});

  @Test
  void aFloodOfTasksRunsInOrderAndTakesItsShare() {
    var share = new LoopShare(term, () -> 10);
    List<Integer> ran = new ArrayList<>();
    long start = term.nanoTime();
    long[] end = {0};
    for (int i = 0; i < 1000; i++) {
      int number = i;
      share.run(() -> {
        work(Duration.ofMillis(1));
        ran.add(number);
        end[0] = term.nanoTime();
      });
    }
    assertThat(ran).hasSizeBetween(1, 10);

    world.runFor(Duration.ofSeconds(20));
    assertThat(ran).hasSize(1000).isSorted();
    assertThat(Duration.ofNanos(end[0] - start))
        .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(11));
  }

  @Test
  void aPauseOfTheProcessIsNotPaidBackInFull() {
    var share = new LoopShare(term, () -> 10);
    List<String> ran = new ArrayList<>();
    Runnable next = () -> ran.add("next");
    share.run(() -> work(Duration.ofSeconds(20)));
    share.run(next);
    share.run(next);
    assertThat(ran).isEmpty();

    world.runFor(Duration.ofSeconds(1));
    assertThat(ran).containsExactly("next");
  }

  private void work(Duration time) {
    workedNanos += time.toNanos();
  }

  private Loop slowLoop() {
    return (Loop)
        Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, arguments) ->
                method.getName().equals("nanoTime")
                    ? machine.loop().nanoTime() + workedNanos
                    : method.invoke(machine.loop(), arguments));
  }
}
