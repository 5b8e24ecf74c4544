package io.tallow.storage.upkeep;

import io.tallow.storage.region.Region;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Watches a region's steps for its materialized views. A tenant's expressions can make one take any
 * time, so a slow step gives way to whatever waits for it.
 */
final class RollupStep {
  private static final Duration USUAL_TIME = Duration.ofSeconds(2);

  private final Loop loop;
  private final Region region;

  private boolean isSlow;
  private int waiting;

  RollupStep(Loop loop, Region region) {
    this.loop = loop;
    this.region = region;
  }

  /** Takes a step that has begun, and gives its outcome. */
  CompletableFuture<Boolean> watch(CompletableFuture<Boolean> step, Runnable whenSlow) {

    Loop.Timer timer =
        loop.schedule(
            USUAL_TIME,
            () -> {
              isSlow = true;
              whenSlow.run();
              stopIfInTheWay();
            });
    return step.whenComplete((_, _) -> {
      timer.cancel();
      isSlow = false;
      stopIfInTheWay();
    });
  }

  boolean isSlow() {
    return isSlow;
  }

  /** Notes that other work on the region waits for its turn, and gives that turn. */
  CompletableFuture<Boolean> giveWayUntil(CompletableFuture<Boolean> turn) {
    waiting++;
    if (isSlow) {
      stopIfInTheWay();
    }
    return turn.whenComplete((_, _) -> waiting--);
  }

  /** Call it also when the table has changed, since the step's view may be gone. */
  void stopIfInTheWay() {
    if (region.state() == RegionState.CLOSED) {
      return;
    }
    region.store().stopDroppedRollups(region.schema());
    if (isSlow && waiting > 0) {
      region.store().interruptRewrite();
    }
  }
}
