package io.tallow.gateway.lineprotocol;

import java.util.Optional;

/** The unit of a request's timestamps. */
public enum Precision {
  NANOSECONDS(1L),
  MICROSECONDS(1_000L),
  MILLISECONDS(1_000_000L),
  SECONDS(1_000_000_000L),
  MINUTES(60_000_000_000L),
  HOURS(3_600_000_000_000L),
  /** InfluxDB 3's default: the size of each timestamp tells its unit, from seconds down. */
  AUTO(1L);

  /** Line protocol's bound on either side of the epoch. */
  private static final long MAX_NANOS = Long.MAX_VALUE - 1;

  /** In seconds this is the year 2128. From here on, InfluxDB 3 takes the next smaller unit. */
  private static final long MOST_SECONDS = 5_000_000_000L;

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
          case "auto" -> AUTO;
          default -> null;
        });
  }

  public boolean canScale(long timestamp) {
    long most = unitOf(timestamp).maxTimestamp;
    return timestamp <= most && timestamp >= -most;
  }

  public long toNanos(long timestamp) {
    return timestamp * unitOf(timestamp).nanos;
  }

  private Precision unitOf(long timestamp) {
    if (this != AUTO) {
      return this;
    }
    long size = Math.abs(timestamp / MOST_SECONDS);
    return size == 0
        ? SECONDS
        : size < 1_000 ? MILLISECONDS : size < 1_000_000 ? MICROSECONDS : NANOSECONDS;
  }

  /** Drops the part of a time that this unit cannot express. */
  public long truncate(long timeNanos) {
    return timeNanos - Math.floorMod(timeNanos, nanos);
  }
}
