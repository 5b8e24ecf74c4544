package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LoopAllowanceTest {
  private final World world = new World(1);
  private final LoopAllowance allowance = new LoopAllowance(world.machine("node").boot().loop());

  @Test
  void afterASlowScanOthersGoToTheWorkersForAWhile() {
    allowance.start(() -> {
      world.runFor(Duration.ofMillis(100));
      return instant();
    });

    CompletableFuture<String> next = allowance.start(LoopAllowanceTest::instant);
    assertThat(next).isNotDone();
    assertThat(world.await(next)).isEqualTo("done");

    world.runFor(Duration.ofMillis(300));
    assertThat(allowance.start(LoopAllowanceTest::instant)).isDone();
  }

  @Test
  void scansThatUsuallyTakeMillisecondsLeaveTheLoopUntilTheyAreQuickAgain() {
    for (int i = 0; i < 4; i++) {
      world.runFor(Duration.ofSeconds(1));
      allowance.start(() -> {
        world.runFor(Duration.ofMillis(3));
        return instant();
      });
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(allowance.start(LoopAllowanceTest::instant)).isNotDone();

    for (int i = 0; i < 4; i++) {
      world.await(allowance.start(LoopAllowanceTest::instant));
    }
    assertThat(allowance.start(LoopAllowanceTest::instant)).isDone();
  }

  private static CompletableFuture<String> instant() {
    return CompletableFuture.completedFuture("done");
  }
}
