package io.tallow.coordinator.raft;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Fits an election's waits to how long votes really take. A voter syncs before it answers, so on
 * slow disks or links every vote would otherwise come too late, round after round.
 */
final class SlowVotes {
  /** Ratis's own waits suffice for a vote that is quicker. */
  private static final long SLOW_NANOS = RatisSettings.ELECTION_WAIT.toNanos();

  private static final long SLOWEST_NANOS = Duration.ofSeconds(4).toNanos();

  private final Loop loop;
  private final Voter self;
  private boolean areSlow;
  private long slowest;
  private long restUntil;

  SlowVotes(Loop loop, Voter self) {
    this.loop = loop;
    this.self = self;
  }

  /** Times a vote that this member asks for or gives. */
  <T> CompletableFuture<T> timed(CompletableFuture<T> vote) {
    long began = loop.nanoTime();
    return vote.thenApply(reply -> {
      took(Math.min(loop.nanoTime() - began, SLOWEST_NANOS));
      return reply;
    });
  }

  /** Whether a new round would cut short another member's, or split the vote with it. */
  boolean isResting() {
    return areSlow && loop.nanoTime() - restUntil < 0;
  }

  void leaderElected() {
    if (areSlow) {
      areSlow = false;
      self.waitForVotesAsUsual();
    }
  }

  /** Call it as each round begins, since Ratis forgets the wait whenever a round is lost. */
  void roundBegins() {
    if (areSlow) {
      self.waitForVotes(Duration.ofNanos(2 * slowest));
    }
  }

  private void took(long nanos) {
    if (nanos > SLOW_NANOS && self.leader().isEmpty()) {
      slowest = areSlow ? Math.max(slowest, nanos) : nanos;
      areSlow = true;
      restUntil = loop.nanoTime() + loop.random().nextLong(nanos, 4 * nanos);
    }
  }
}
