package io.tallow.bench.load;

import io.tallow.client.Pause;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Microseconds since 1970. Comparable between hosts, and unaffected if the wall clock is set. */
public final class Clock {
  public static final long SECOND = 1_000_000;

  @SuppressWarnings("TimeInStaticInitializer") // Any moment will do as the anchor.
  private static final long START = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

  @SuppressWarnings("TimeInStaticInitializer")
  private static final long START_TICKS = System.nanoTime();

  private Clock() {}

  public static long now() {
    return START + (System.nanoTime() - START_TICKS) / 1000;
  }

  public static long second() {
    return now() / SECOND;
  }

  public static double secondsSince(long start) {
    return (now() - start) / 1e6;
  }

  public static void sleepUntil(long time) throws InterruptedIOException {
    long left = time - now();
    if (left > 0) {
      Pause.sleep(Duration.of(left, ChronoUnit.MICROS));
    }
  }
}
