package io.tallow.model;

import io.tallow.model.version.Since;

/**
 * Only 0.5.1 stores this. It marks a table's {@code expiredBefore} as set by a clock that may have
 * been ahead, so that the rows under that limit may be live.
 *
 * @param limit the {@code expiredBefore} that this applies to
 * @param atNanos the clock's time at the change
 * @param earlierTtlNanos the TTL before the change, or 0 for none
 * @param lowest no row from this time on was deleted
 */
@Since(value = 5, hint = true)
public record ProvisionalExpiry(long limit, long atNanos, long earlierTtlNanos, long lowest) {
  /** Returns the limit that the change would have set at another time. */
  public long limitAt(long nanos) {
    if (nanos >= atNanos) {
      return limit;
    }
    return earlierTtlNanos == 0 ? lowest : Math.clamp(nanos - earlierTtlNanos, lowest, limit);
  }
}
