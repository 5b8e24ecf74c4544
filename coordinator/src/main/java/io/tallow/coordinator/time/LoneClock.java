package io.tallow.coordinator.time;

import io.tallow.model.ClusterTime;
import java.time.Duration;

/**
 * Moves the time of a cluster on one host, where no second clock can expose a wrong one.
 *
 * <p>A clock that is ahead looks just like a long time switched off. So the time goes on from where
 * it was stored, by monotonic time, and any gap between that and the clock is a jump. A believed
 * jump may hide and delete live rows, while an ignored one only keeps rows longer.
 */
final class LoneClock {
  /** How far the time may run past the stored one. A restart may skip that much. */
  static final Duration LEAD = Duration.ofSeconds(10);

  /** As long as a restart takes. */
  static final Duration BELIEVED_AT_ONCE = Duration.ofMinutes(1);

  /** A larger jump counts only once an operator has confirmed it. */
  static final Duration BELIEVED_LATER = Duration.ofHours(1);

  private static final Duration WAIT = Duration.ofDays(1);

  /** Two clocks cannot be read at one instant. */
  private static final Duration JITTER = Duration.ofMillis(200);

  /** From monotonic time to what the clock would say, had it made no jump that is in doubt. */
  private long steadyOffset;

  private long jumpedOffset;
  private long jumpedAt;

  /** Goes on from a time that has come, at a monotonic time. */
  LoneClock(long nanos, long now) {
    steadyOffset = nanos - now;
    jumpedOffset = steadyOffset;
    jumpedAt = now;
  }

  /** Returns a stored time, moved to the latest that nodes may have hidden rows by. */
  static ClusterTime resumed(ClusterTime stored, long wallNanos) {
    long reached = limitOf(stored);
    long from = wallNanos >= stored.nanos() ? Math.min(wallNanos, reached) : reached;
    return stored.until(reached).after(from - stored.nanos());
  }

  /** Returns the latest time that nodes may use while this one is stored. */
  static long limitOf(ClusterTime stored) {
    return Math.min(stored.untilNanos(), stored.nanos() + LEAD.toNanos());
  }

  /**
   * Returns the time after a look at the clock. It never goes back, which would show what is left
   * of deleted rows. If the clock is behind, the time stands at its limit until the clock is there.
   */
  ClusterTime next(ClusterTime time, long wallNanos, long now) {
    long offset = wallNanos - now;
    if (Math.abs(offset - jumpedOffset) > BELIEVED_AT_ONCE.toNanos()) {
      jumpedOffset = offset;
      jumpedAt = now;
    }
    Duration believed = now - jumpedAt > WAIT.toNanos() ? BELIEVED_LATER : BELIEVED_AT_ONCE;
    if (Math.abs(offset - steadyOffset) <= believed.toNanos()) {
      steadyOffset = offset;
    }
    long proven = Math.min(wallNanos, now + steadyOffset);
    if (proven < time.nanos() - JITTER.toNanos()) {
      return time;
    }
    long nanos = Math.max(proven, time.nanos());
    return time.movedTo(nanos).until(nanos + LEAD.toNanos());
  }
}
