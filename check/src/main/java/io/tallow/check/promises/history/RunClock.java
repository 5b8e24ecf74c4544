package io.tallow.check.promises.history;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;

/** Microseconds since 1970 that never jump, so that the order of recorded times can be trusted. */
public final class RunClock {
  public static final long SECOND = 1_000_000;

  @SuppressWarnings("TimeInStaticInitializer") // the wall clock is read once, on purpose
  private static final long ORIGIN = micros(Instant.now());

  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final DateTimeFormatter TIME_OF_DAY =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  private RunClock() {}

  public static long now() {
    return ORIGIN + (System.nanoTime() - ORIGIN_NANOS) / 1000;
  }

  public static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  public static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public static double seconds(long micros) {
    return micros / (double) SECOND;
  }

  public static String format(long micros) {
    return TIME_OF_DAY.format(instant(micros));
  }
}
