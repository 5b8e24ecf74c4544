package io.tallow.gateway.ingest;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;

/**
 * The series that one database has written through this gateway in the last hour, up to its quota.
 * Those are what fills the storage nodes' memory. It is thread-safe.
 */
final class ActiveSeries {
  private static final long WINDOW = Duration.ofHours(1).toNanos();
  private static final long SWEEP_PERIOD = Duration.ofMinutes(1).toNanos();
  private static final long ODD_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final long quota;
  private final Long2LongOpenHashMap lastWritten = new Long2LongOpenHashMap();
  private long sweptAt;

  ActiveSeries(long quota) {
    this.quota = quota;
  }

  long quota() {
    return quota;
  }

  /** Says whether a row may be stored: its series is active already, or there is room for it. */
  synchronized boolean admit(long tableId, long seriesKey, long nowNanos) {
    long series = seriesKey + tableId * ODD_MULTIPLIER;
    if (Math.abs(nowNanos - sweptAt) >= SWEEP_PERIOD) {
      sweptAt = nowNanos;
      lastWritten.long2LongEntrySet().removeIf(entry -> nowNanos - entry.getLongValue() > WINDOW);
    }
    if (lastWritten.size() >= quota && !lastWritten.containsKey(series)) {
      return false;
    }
    lastWritten.put(series, nowNanos);
    return true;
  }
}
