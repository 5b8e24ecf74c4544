package io.tallow.storage.upkeep;

import io.tallow.storage.region.Region;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps asking the leader about each correction that stays staged (S20).
 *
 * <p>A rollback does not wait for a region without an owner. What it leaves behind holds up
 * compaction, and can hold up queries and writes.
 */
final class AbandonedStages {
  private static final Duration PERIOD = Duration.ofSeconds(3);

  private final Loop loop;
  private final Function<Region, Rewriter> rewriters;
  private final Set<Region> watched = new HashSet<>();

  AbandonedStages(Loop loop, Function<Region, Rewriter> rewriters) {
    this.loop = loop;
    this.rewriters = rewriters;
  }

  void watch(Region region) {
    if (hasStage(region) && watched.add(region)) {
      loop.schedule(PERIOD, () -> ask(region));
    }
  }

  private void ask(Region region) {
    if (!hasStage(region)) {
      watched.remove(region);
      return;
    }
    var _ =
        rewriters
            .apply(region)
            .discardStageIfAbandoned()
            .thenRun(() -> {
              watched.remove(region);
              watch(region);
            });
  }

  private static boolean hasStage(Region region) {
    return region.state() == RegionState.SERVING && region.store().stagedCorrection().isPresent();
  }
}
