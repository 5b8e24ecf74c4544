package io.tallow.cli.common;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Lets the same warning or error through once in ten seconds. A lasting fault, such as a lack of
 * open files, would otherwise bury its own first line and fill the disk.
 */
final class RepeatedWarnings {
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MOST_REMEMBERED = 1000;

  private final LongSupplier clock;

  /** The oldest first. */
  private final SequencedMap<String, Long> loggedAt = new LinkedHashMap<>();

  RepeatedWarnings(LongSupplier nanoClock) {
    clock = nanoClock;
  }

  synchronized boolean isRepeat(String text) {
    long now = clock.getAsLong();
    while (!loggedAt.isEmpty()
        && (loggedAt.size() > MOST_REMEMBERED
            || now - loggedAt.firstEntry().getValue() >= QUIET_NANOS)) {
      loggedAt.pollFirstEntry();
    }
    return loggedAt.putIfAbsent(text, now) != null;
  }
}
