package io.tallow.storage.upkeep;

import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * Has a node's flushes and compactions rest between their turns, while nothing waits for any of
 * them. They share their threads, so all run at full speed as soon as one has to.
 */
final class RewritePace {
  private final Loop loop;
  private final SharedWorkers workers;
  private final BackgroundBudget budget;
  private int awaited;
  private int unawaited;
  private long hurriedUntil;

  RewritePace(Loop loop, SharedWorkers workers, BackgroundBudget budget) {
    this.loop = loop;
    this.workers = workers;
    this.budget = budget;
    hurriedUntil = loop.nanoTime();
  }

  /** Counts a rewrite, from when it is asked for until it ends. */
  void follow(CompletableFuture<?> rewrite, boolean isAwaited) {
    if (!rewrite.isDone()) {
      count(isAwaited, 1);
      rewrite.whenComplete((_, _) -> count(isAwaited, -1));
    }
  }

  private void count(boolean isAwaited, int change) {
    awaited += isAwaited ? change : 0;
    unawaited += isAwaited ? 0 : change;
    renew();
  }

  /** Something waits for whichever rewrites are under way, as writes do when memory is short. */
  void hurry() {
    hurriedUntil = loop.nanoTime() + 2 * Housekeeper.PERIOD.toNanos();
    workers.restUpkeep(0);
  }

  void renew() {
    boolean mayRest = awaited == 0 && unawaited > 0 && loop.nanoTime() - hurriedUntil >= 0;
    workers.restUpkeep(mayRest ? budget.restWithinSteps() : 0);
  }
}
