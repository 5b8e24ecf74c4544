package io.tallow.model;

import java.time.Duration;

/** A pause that grows with each failure in a row, up to a limit. */
public record Backoff(Duration first, Duration longest, boolean doubles) {
  public static Backoff doubling(Duration first, Duration longest) {
    return new Backoff(first, longest, true);
  }

  /** For waits that users feel, and that should stay short for longer. */
  public static Backoff linear(Duration step, Duration longest) {
    return new Backoff(step, longest, false);
  }

  /** No failure means no pause, and one means the first. */
  public Duration after(int failures) {
    if (failures <= 0) {
      return Duration.ZERO;
    }
    double factor = doubles ? Math.scalb(1.0, failures - 1) : failures;
    return Duration.ofNanos((long) Math.min(first.toNanos() * factor, (double) longest.toNanos()));
  }
}
