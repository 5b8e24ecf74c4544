package io.tallow.coordinator.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Notices when failovers may be causing failovers. Taking over regions loads a host, and an
 * overloaded host falls silent, so quick verdicts can feed themselves until nothing serves.
 */
final class CascadeBrake {
  private static final long MEMORY_NANOS = Duration.ofSeconds(15).toNanos();

  /** Time limits are promised for one failed host, so the second gets a quick verdict too. */
  private static final int HOSTS = 2;

  private final Map<String, Long> lastVerdicts = new HashMap<>();

  void gaveUpOn(String host, long now) {
    lastVerdicts.put(host, now);
  }

  /** Whether trouble that began at this time came after several hosts were given up. */
  boolean holds(long troubleSince, long now) {
    lastVerdicts.values().removeIf(time -> now - time > MEMORY_NANOS);
    return lastVerdicts.size() >= HOSTS
        && lastVerdicts.values().stream().filter(time -> time <= troubleSince).count() >= HOSTS;
  }
}
