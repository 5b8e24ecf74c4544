package io.tallow.coordinator.health;

import io.tallow.coordinator.consensus.Term;
import java.time.Duration;

/**
 * The time during which the leader has been listening. It stands still while the leader is paused
 * or too busy to keep its own timers, since silence then says nothing about anyone else.
 */
final class AttentiveClock {
  /** The most that the clock moves between two ticks, however late the second one is. */
  private static final long LONGEST_STEP_NANOS = Duration.ofMillis(100).toNanos();

  private final Term term;
  private long lastTick;
  private long lost;

  AttentiveClock(Term term) {
    this.term = term;
    lastTick = term.nanoTime();
  }

  long now() {
    return Math.min(term.nanoTime(), lastTick + LONGEST_STEP_NANOS) - lost;
  }

  void tick() {
    long time = term.nanoTime();
    lost += Math.max(0, time - lastTick - LONGEST_STEP_NANOS);
    lastTick = time;
  }
}
