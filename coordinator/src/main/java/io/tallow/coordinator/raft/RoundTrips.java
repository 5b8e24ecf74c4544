package io.tallow.coordinator.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * How long an answer may take for the link's sake alone. No fixed wait suits every link, so polls
 * are timed even when their answers come too late to count.
 */
final class RoundTrips {
  /** A link that is slower counts as broken. */
  static final Duration LONGEST = Duration.ofSeconds(2);

  /** One for the poll, one for a lost packet and one to spare. */
  private static final int TRIPS_TO_WAIT = 3;

  private record Timings(long latest, long before, long answeredAt) {
    /** One late answer shows only that either end has paused. */
    long allowance() {
      return TRIPS_TO_WAIT * Math.min(Math.min(latest, before), LONGEST.toNanos());
    }
  }

  private final LongSupplier clock;
  private final Map<String, Timings> peers = new HashMap<>();

  RoundTrips(LongSupplier clock) {
    this.clock = clock;
  }

  void answered(String peer, long askedAt) {
    long now = clock.getAsLong();
    Timings last = peers.get(peer);
    peers.put(peer, new Timings(now - askedAt, last == null ? 0 : last.latest(), now));
  }

  /** It is zero for a peer that has stopped answering. */
  Duration allowanceFor(String peer) {
    Timings timings = peers.get(peer);
    return Duration.ofNanos(timings != null && isCurrent(timings) ? timings.allowance() : 0);
  }

  /** The least allowance within which so many peers answer, or zero if too few answer at all. */
  Duration allowanceForAny(int count) {
    return Duration.ofNanos(
        peers.values().stream()
            .filter(this::isCurrent)
            .mapToLong(Timings::allowance)
            .sorted()
            .skip(count - 1)
            .findFirst()
            .orElse(0));
  }

  private boolean isCurrent(Timings timings) {
    return clock.getAsLong() - timings.answeredAt()
        < Patience.USUAL.toNanos() + timings.allowance();
  }
}
