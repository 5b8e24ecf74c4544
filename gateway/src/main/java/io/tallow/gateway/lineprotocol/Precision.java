package io.tallow.gateway.lineprotocol;

import java.util.Optional;

/** The unit of a request's timestamps. */
public enum Precision {
  NANOSECONDS(1L),
  MICROSECONDS(1_000L),
  MILLISECONDS(1_000_000L),
  SECONDS(1_000_000_000L),
  MINUTES(60_000_000_000L),
  HOURS(3_600_000_000_000L);

  /** Line protocol's bound on either side of the epoch. */
  private static final long MAX_NANOS = Long.MAX_VALUE - 1;

  private final long nanos;
  private final long maxTimestamp;

  Precision(long nanos) {
    this.nanos = nanos;
    this.maxTimestamp = MAX_NANOS / nanos;
  }

  /** Accepts the spellings of all InfluxDB versions, since clients mix them. */
  public static Optional<Precision> named(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "", "n", "ns", "nanosecond" -> NANOSECONDS;
          case "u", "us", "µs", "microsecond" -> MICROSECONDS;
          case "ms", "millisecond" -> MILLISECONDS;
          case "s", "second" -> SECONDS;
          case "m" -> MINUTES;
          case "h" -> HOURS;
          default -> null;
        });
  }

  public boolean canScale(long timestamp) {
    return timestamp <= maxTimestamp && timestamp >= -maxTimestamp;
  }

  public long toNanos(long timestamp) {
    return timestamp * nanos;
  }

  /** Drops the part of a time that this unit cannot express. */
  public long truncate(long timeNanos) {
    return timeNanos - Math.floorMod(timeNanos, nanos);
  }
}
