package io.tallow.gateway.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ParsingThreadsTest {
  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final ParsingThreads threads = new ParsingThreads(loop, new SharedWorkers(loop, 2));
  private final Job job = Job.unmetered(loop, "north");

  @Test
  void onlyASmallBodyIsParsedOnTheLoop() {
    assertThat(parsesAtOnce(true)).isTrue();
    assertThat(parsesAtOnce(false)).isFalse();
  }

  @Test
  void theLoopRestsAfterParsingForLong() {
    threads.of(job, () -> true).execute(() -> world.runFor(Duration.ofMillis(10)));
    assertThat(parsesAtOnce(true)).isFalse();

    world.runFor(Duration.ofMillis(31));
    assertThat(parsesAtOnce(true)).isTrue();
  }

  private boolean parsesAtOnce(boolean isSmall) {
    return CompletableFuture.runAsync(() -> {}, threads.of(job, () -> isSmall)).isDone();
  }
}
