package io.tallow.coordinator.raft;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How long a member may be silent before the others give it up.
 *
 * <p>A short wait replaces a dead leader quickly. But the work that follows an election can hold up
 * each new leader in turn, and replacing that leader only begins the work again. So the wait grows
 * by a step whenever a leader lives to see itself deposed, and shrinks by a step in each calm half
 * minute. The price is that a real silence soon after several such elections is noticed later.
 */
final class Patience {
  /** With a poll's period, it is shorter than Ratis's time-out, which could split the vote. */
  static final Duration USUAL = Duration.ofMillis(400);

  /** By the number of steps. A single pause of a leader changes nothing. */
  private static final List<Duration> WAITS =
      IntStream.of(1, 1, 4, 8, 16, 30).mapToObj(USUAL::multipliedBy).toList();

  private static final int STEPS_AT_START = 2;
  private static final int STEPS_BEFOREHAND = 4;
  private static final long STEP_NANOS = Duration.ofSeconds(30).toNanos();

  private final LongSupplier clock;

  /** When the last step will have worn off. Read on any thread. */
  private volatile long calmAt;

  private @Nullable Long deposedAt;

  Patience(LongSupplier clock) {
    this.clock = clock;
    calmAt = clock.getAsLong();
  }

  Duration current() {
    return WAITS.get(steps());
  }

  /** A member that has just started has yet to hear whether its leader expects a full link. */
  Duration atStart() {
    return WAITS.get(Math.max(steps(), STEPS_AT_START));
  }

  /** This member has lost the leadership without giving it away. */
  void deposed() {
    deposedAt = clock.getAsLong();
  }

  /** Takes the steps that would otherwise cost an election each. */
  void raiseBeforehand() {
    calmAt = clock.getAsLong() + Math.max(nanosUntilCalm(), STEPS_BEFOREHAND * STEP_NANOS);
  }

  long nanosUntilCalm() {
    return Math.max(0, calmAt - clock.getAsLong());
  }

  /** Counts from the question, so that members cannot prolong the wait by echoing each other. */
  void heard(long askedAt, long nanosUntilCalm) {
    if (askedAt + nanosUntilCalm - calmAt > 0) {
      calmAt = askedAt + nanosUntilCalm;
    }
    // A leader that was held up may have missed earlier steps, so it adds its own only now.
    if (deposedAt != null && askedAt - deposedAt >= 0) {
      deposedAt = null;
      calmAt = clock.getAsLong() + Math.min(steps() + 1, WAITS.size() - 1) * STEP_NANOS;
    }
  }

  private int steps() {
    return Math.clamp(Math.ceilDiv(nanosUntilCalm(), STEP_NANOS), 0, WAITS.size() - 1);
  }
}
