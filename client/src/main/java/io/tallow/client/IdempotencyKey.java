package io.tallow.client;

import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A random key, whose repeats give their age, since only the gateway knows how long keys last. */
final class IdempotencyKey {
  private final String key = UUID.randomUUID().toString();
  private final InstantSource wallClock;
  private @Nullable Instant firstSent;
  private long firstSentNanos;

  IdempotencyKey(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  synchronized void addTo(HttpRequest.Builder request) {
    request.setHeader("Idempotency-Key", key);
    if (firstSent == null) {
      firstSent = wallClock.instant();
      firstSentNanos = System.nanoTime();
      return;
    }
    // Only the wall clock runs while a machine sleeps, and only the other never goes back.
    long age =
        Math.max(
            Duration.between(firstSent, wallClock.instant()).toMillis(),
            Duration.ofNanos(System.nanoTime() - firstSentNanos).toMillis());
    request.setHeader("Tallow-Key-Age", Long.toString(age));
  }
}
