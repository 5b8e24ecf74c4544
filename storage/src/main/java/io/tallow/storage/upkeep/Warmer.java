package io.tallow.storage.upkeep;

import io.tallow.storage.region.Region;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the hot pages of regions that have opened, one at a time, so that it never competes much
 * with replays and queries.
 */
final class Warmer {
  /** The queries that waited for a region need few of its pages, and must get those first. */
  private static final Duration DELAY = Duration.ofSeconds(3);

  private final Loop loop;
  private final BackgroundBudget budget;
  private final Deque<Cold> waiting = new ArrayDeque<>();
  private boolean isRunning;

  private record Cold(Region region, long due) {}

  Warmer(Loop loop, BackgroundBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  void add(Region region) {
    waiting.add(new Cold(region, loop.nanoTime() + (long) (1e9 * io.tallow.model.K.d("warm.delay",3))));
  }

  void startNext() {
    while (!isRunning && !waiting.isEmpty() && waiting.getFirst().due <= loop.nanoTime()) {
      Region region = waiting.remove().region;
      if (region.state() == RegionState.SERVING) {
        await(region.store().warm(loop.wallNanos(), region.hotFields().at(loop.nanoTime())));
      }
    }
  }

  private void await(CompletableFuture<?> loaded) {
    if (!loaded.isDone()) {
      isRunning = true;
      long began = loop.nanoTime();
      loaded.whenCompleteAsync(
          (_, _) ->
              loop.schedule(
                  budget.restAfter(Background.WARMING, loop.nanoTime() - began), this::goOn),
          loop);
    }
  }

  private void goOn() {
    isRunning = false;
    startNext();
  }
}
