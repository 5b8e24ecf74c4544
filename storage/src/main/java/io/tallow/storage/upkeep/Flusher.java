package io.tallow.storage.upkeep;

import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** Flushes the regions that have unflushed rows, each when the {@link FlushPolicy} says so. */
final class Flusher {
  /** A survey looks at every such region, so it is repeated only once for so many of them. */
  private static final int REGIONS_SURVEYED_PER_EVENT = 32;

  private final Services services;
  private final FlushPolicy policy;
  private final RewritePace pace;
  private final LogTrimmer trimmer;
  private final Regions regions;
  private final Function<Region, Rewriter> rewriters;
  private final Map<Region, Unflushed> watched = new LinkedHashMap<>();

  /** As of the last survey, in the order of {@link Unflushed#rank}. */
  private final Deque<Unflushed> due = new ArrayDeque<>();

  private long nextTurn;
  private long restNanos;
  private int running;
  private int eventsSinceSurvey;
  private boolean isWaking;
  private boolean stopped;

  private final class Unflushed {
    final Region region;
    final double patience = Housekeeper.jitter(services.loop());
    long since = services.loop().nanoTime();
    long restUntil = Long.MIN_VALUE;

    Unflushed(Region region) {
      this.region = region;
    }

    boolean isDue(long now) {
      return region.state() == RegionState.SERVING
          && region.tail().isDirty()
          && now >= restUntil
          && policy.isDue(region, now - since, patience)
          && (!rewriters.apply(region).isBusy()
              || (rewriters.apply(region).rollupStep().isSlow() && isPressing(now)));
    }

    boolean isPressing(long now) {
      return policy.isUrgent(region) || policy.isLate(region, now - since);
    }

    /**
     * The smallest region can keep the whole log from being trimmed, and then goes first. Other
     * urgent flushes free memory, so the longest tail is next. Equals go by how long they waited.
     */
    long rank(long now) {
      if (policy.holdsUpTrimming(region, now - since)) {
        return Long.MIN_VALUE;
      }
      return policy.isUrgent(region) ? -1 - region.tail().bytes() : 0;
    }

    boolean isOver() {
      return region.state() == RegionState.CLOSED
          || (!region.tail().isDirty() && !rewriters.apply(region).isBusy());
    }
  }

  Flusher(
      Services services,
      FlushPolicy policy,
      RewritePace pace,
      LogTrimmer trimmer,
      Regions regions,
      Function<Region, Rewriter> rewriters) {
    this.services = services;
    this.policy = policy;
    this.pace = pace;
    this.trimmer = trimmer;
    this.regions = regions;
    this.rewriters = rewriters;
    nextTurn = services.loop().nanoTime();
  }

  void stop() {
    stopped = true;
  }

  /** Must be told of every region that takes rows, since the log is trimmed by these alone. */
  void watch(Region region) {
    if (region.tail().isDirty()) {
      if (!watched.containsKey(region)) {
        watched.put(region, new Unflushed(region));
      }
      if (policy.isUrgent(region)) {
        pace.hurry();
        if (running < services.config().parallelRewrites()) {
          wake();
        }
      }
    }
  }

  /** No flush may start inside an append's completion, when an entry may be half applied. */
  private void wake() {
    if (!isWaking) {
      isWaking = true;
      services
          .loop()
          .execute(() -> {
            isWaking = false;
            if (++eventsSinceSurvey * REGIONS_SURVEYED_PER_EVENT >= watched.size()) {
              survey();
            } else {
              startDue();
            }
          });
    }
  }

  void survey() {
    if (stopped) {
      return;
    }
    eventsSinceSurvey = 0;
    watched.values().removeIf(Unflushed::isOver);
    LogPosition needed = firstNeeded();
    policy.weigh(watched.keySet());
    long now = services.loop().nanoTime();
    due.clear();
    watched.values().stream()
        .filter(each -> each.isDue(now))
        .sorted(
            Comparator.comparingLong((Unflushed each) -> each.rank(now))
                .thenComparingLong(each -> Math.max(each.since, each.restUntil)))
        .forEach(due::add);
    startDue();
    trimmer.trimBefore(needed);
  }

  /** Released regions count too, until the coordinator has recorded their tails and closed them. */
  private LogPosition firstNeeded() {
    LogPosition needed = regions.logEnd();
    for (Region region : watched.keySet()) {
      LogPosition first = region.tail().firstNeeded();
      if (first != null && first.entry() < needed.entry()) {
        needed = first;
      }
    }
    return needed;
  }

  private void startDue() {
    long now = services.loop().nanoTime();
    while (!stopped && running < services.config().parallelRewrites() && !due.isEmpty()) {
      Unflushed next = due.remove();
      if (next.isDue(now) && (policy.isUrgent(next.region) || takeTurn(next, now))) {
        running++;
        Rewriter rewriter = rewriters.apply(next.region);
        (policy.isUrgent(next.region)
                ? rewriter.flushUnlessHeld()
                : rewriter.flushForAge(next.isPressing(now)))
            .thenAccept(committed -> ended(next, now, committed));
      }
    }
  }

  /**
   * Spreads out the flushes that no write waits for, since regions that opened together fall due
   * together. A late one does not wait for the budget, or the log would grow without end.
   */
  private boolean takeTurn(Unflushed next, long now) {
    boolean isLate = policy.isLate(next.region, now - next.since);
    long overdue = now - nextTurn - (isLate ? 0 : restNanos);
    if (overdue < 0) {
      return false;
    }
    BackgroundBudget budget = services.background();
    long gap = policy.gapNanos(next.region, watched.size(), budget.hasIdleCores());
    nextTurn = now - Math.min(overdue, Housekeeper.PERIOD.toNanos()) + gap;
    restNanos = budget.restAfter(Background.FLUSH, gap).toNanos();
    return true;
  }

  private void ended(Unflushed flushed, long began, boolean committed) {
    running--;
    if (committed) {
      flushed.since = began;
    } else {
      flushed.restUntil = services.loop().nanoTime() + Housekeeper.PERIOD.toNanos();
    }
    wake();
  }
}
