package io.tallow.coordinator.balance;

import io.tallow.coordinator.state.Lease;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Keeps regions from nodes that have just come up, for longer each time that a node fails. */
final class Probation {
  private static final Duration FIRST = Duration.ofSeconds(10);
  private static final int MOST_DOUBLINGS = 6;

  /** A lease that has lasted this long clears its node's record. */
  private static final Duration FORGIVENESS = Duration.ofMinutes(30);

  private record Life(long lease, long since, int failures) {}

  private final Map<String, Life> lives = new HashMap<>();

  /** Notes the node's present lease, and says whether it has lasted long enough. */
  boolean isOver(Lease lease, long now) {
    Life life = lives.get(lease.node().name());
    if (life == null || life.lease() != lease.id()) {
      boolean clean = life == null || now - life.since() > FORGIVENESS.toNanos();
      int failures = life == null || clean ? 0 : life.failures() + 1;
      life = new Life(lease.id(), now, failures);
      lives.put(lease.node().name(), life);
    }
    return now - life.since() >= FIRST.toNanos() << Math.min(life.failures(), MOST_DOUBLINGS);
  }
}
