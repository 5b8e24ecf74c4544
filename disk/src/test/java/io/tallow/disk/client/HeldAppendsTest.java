package io.tallow.disk.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.LogWriter;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class HeldAppendsTest {
  private final World world = new World(1);
  private final Loop loop = world.machine("owner").boot().loop();
  private final HeldAppends held = new HeldAppends(loop);
  private final long began = loop.nanoTime();
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void anEntryWaitsForItsLatestAppendAndForEarlierEntries() {
    add(4, 0);
    add(5, 0);
    add(5, 3);
    add(LogWriter.WITHDRAWN, 0);
    add(7, 9);
    held.release();
    world.runFor(Duration.ofMillis(20));
    assertThat(outcomes).containsExactly("4 at 0", "5 at 3", "5 at 3", "-1 at 3", "7 at 9");
  }

  private void add(long outcome, long dueMillis) {
    var result = new CompletableFuture<Long>();
    var _ =
        result.thenAccept(entry ->
            outcomes.add(entry + " at " + Duration.ofNanos(loop.nanoTime() - began).toMillis()));
    held.add(result, outcome, began + Duration.ofMillis(dueMillis).toNanos());
  }
}
