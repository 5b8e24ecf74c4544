package io.tallow.wire.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Follows a wall clock, but takes a leap forward only once it has stood for a while. Rows are
 * deleted by this time, so a clock that is mended meanwhile has cost none.
 */
public final class SettledClock {
  /** Otherwise a node that restarts more often than a long window would never free any space. */
  private static final long LONGEST_DELAY_NANOS = Duration.ofDays(1).toNanos();

  private static final long LEAST_LEAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** The wall clock was this far from the monotonic one, until some monotonic time. */
  private record Reading(long offset, long lastAt) {}

  /** Offsets and times both ascend, so the first that is recent enough is the least. */
  private final Deque<Reading> readings = new ArrayDeque<>();

  /** Returns how long a leap must stand, in nanoseconds. */
  public static long delayFor(Duration undropWindow) {
    return Math.min(undropWindow.toNanos(), LONGEST_DELAY_NANOS);
  }

  void note(long wallNanos, long now) {
    long offset = wallNanos - now;
    long least = offset;
    while (!readings.isEmpty() && readings.getLast().offset > offset - LEAST_LEAP_NANOS) {
      least = Math.min(least, readings.removeLast().offset);
    }
    readings.add(new Reading(least, now));
    while (now - readings.getFirst().lastAt > LONGEST_DELAY_NANOS) {
      readings.removeFirst();
    }
  }

  /** A reading must have been noted at this very time. */
  long wallNanos(long now, Duration undropWindow) {
    long delay = delayFor(undropWindow);
    return now
        + readings.stream()
            .filter(each -> now - each.lastAt <= delay)
            .findFirst()
            .orElseThrow()
            .offset;
  }
}
