package io.tallow.gateway.ingest;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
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

  /**
   * Says whether a row may be stored: its series is active already, or there is room for it.
   *
   * @param added takes the series if it is new, for {@link #withdraw}
   */
  synchronized boolean admit(long tableId, long seriesKey, long nowNanos, LongList added) {
    long room = room(nowNanos);
    long series = seriesKey + tableId * ODD_MULTIPLIER;
    if (!lastWritten.containsKey(series)) {
      if (room <= 0) {
        return false;
      }
      added.add(series);
    }
    lastWritten.put(series, nowNanos);
    return true;
  }

  /** Frees series whose rows will not be stored, unless another request has written them since. */
  synchronized void withdraw(LongList added, long admittedAt) {
    added.forEach((long series) -> lastWritten.remove(series, admittedAt));
  }

  synchronized boolean holds(long tableId, long seriesKey) {
    return lastWritten.containsKey(seriesKey + tableId * ODD_MULTIPLIER);
  }

  /** How many more series may become active. */
  synchronized long room(long nowNanos) {
    if (Math.abs(nowNanos - sweptAt) >= SWEEP_PERIOD) {
      sweptAt = nowNanos;
      lastWritten.long2LongEntrySet().removeIf(entry -> nowNanos - entry.getLongValue() > WINDOW);
    }
    return quota - lastWritten.size();
  }
}
