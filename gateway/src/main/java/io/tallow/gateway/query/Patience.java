package io.tallow.gateway.query;

import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * Until when a statement may wait for regions and coordinators. The waits of a short statement
 * share one limit, so that its client hears within 4 s. One that has worked for longer gets a fresh
 * limit whenever it gets anywhere, since a refusal would waste that work.
 */
final class Patience {
  /** So that a wait which ends at the last moment was not in vain. */
  private static final long LEAST_NANOS = Duration.ofMillis(400).toNanos();

  private static final long FULL_NANOS = Router.PATIENCE.toNanos();

  private final Loop loop;
  private final Job job;
  private long since;
  private long costBefore;
  private long until;

  Patience(Loop loop, Job job) {
    this.loop = loop;
    this.job = job;
    restart();
  }

  Deadline deadline() {
    return new Deadline(loop, until);
  }

  void restart() {
    since = loop.nanoTime();
    costBefore = cost();
    until = since + FULL_NANOS;
  }

  /** Counts a wait that came before the restart. */
  void spend(long nanos) {
    since -= nanos;
    until -= nanos;
  }

  /** Gives back the time that went into work. */
  void renew() {
    long passed = loop.nanoTime() - since;
    long waited = passed - Math.min(passed, cost() - costBefore);
    long left = passed > FULL_NANOS + LEAST_NANOS ? FULL_NANOS : FULL_NANOS - waited;
    until = loop.nanoTime() + Math.max(LEAST_NANOS, left);
  }

  private long cost() {
    return job.usedNanos() + job.usedElsewhereNanos();
  }
}
