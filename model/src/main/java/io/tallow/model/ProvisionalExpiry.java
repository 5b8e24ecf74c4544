package io.tallow.model;

import io.tallow.model.version.Since;
import java.time.Duration;
import java.util.stream.LongStream;

/**
 * Marks a table's {@code expiredBefore} as set by a clock that its regions doubted.
 *
 * <p>Once a correction has passed over hidden rows, a change of TTL must keep them hidden. On a
 * lone host whose clock is ahead, those rows are live. So the regions go on deleting them only by
 * the time that they can prove, and the leader lowers the limit if the clock goes back. The table
 * then shows the rows that it would have shown without the change of TTL.
 *
 * @param limit the {@code expiredBefore} that this applies to
 * @param atNanos the clock's time at the change
 * @param earlierTtlNanos the TTL before the change, or 0 for none
 * @param lowest the limit by the time that the regions could prove then
 */
@Since(value = 5, hint = true)
public record ProvisionalExpiry(long limit, long atNanos, long earlierTtlNanos, long lowest) {
  /** A right clock is also set back now and then, but by less. */
  public static final Duration LEAST_SETBACK = Duration.ofMinutes(1);

  /** Returns the limit that the change would have set at another time. */
  public long limitAt(long nanos) {
    if (nanos >= atNanos) {
      return limit;
    }
    return earlierTtlNanos == 0 ? lowest : Math.clamp(nanos - earlierTtlNanos, lowest, limit);
  }

  /** Joins two changes by the same clock. A row that either TTL had expired stays gone. */
  public ProvisionalExpiry after(ProvisionalExpiry earlier) {
    long shorter =
        LongStream.of(earlierTtlNanos, earlier.earlierTtlNanos)
            .filter(ttl -> ttl != 0)
            .min()
            .orElse(0);
    return new ProvisionalExpiry(limit, Math.max(atNanos, earlier.atNanos), shorter, lowest);
  }

  /** A clock that is behind even the expired rows, as after a reset to 1970, refutes nothing. */
  public boolean isRefutedAt(long nowNanos) {
    return lowest <= nowNanos && nowNanos < atNanos - LEAST_SETBACK.toNanos();
  }
}
