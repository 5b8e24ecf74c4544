package io.tallow.wire.runtime;

import java.time.Duration;
import java.util.function.Supplier;

/** What some threads have lately had of their host's cores. Use it on the loop. */
public final class CoreGauge {
  /** Threads that have hardly run say little, so they count as having run for this long. */
  private static final long LEAST_RUN_NANOS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final Supplier<CoreTimes> totals;
  private final long periodNanos;
  private CoreTimes total = CoreTimes.UNKNOWN;
  private CoreTimes lately = CoreTimes.UNKNOWN;
  private long readAt;
  private long elapsed;

  public CoreGauge(Loop loop, Supplier<CoreTimes> totals, Duration period) {
    this.loop = loop;
    this.totals = totals;
    periodNanos = period.toNanos();
    elapsed = periodNanos;
    readAt = loop.nanoTime();
  }

  /** Reads the totals again if a period has passed, and says whether it did. */
  public boolean renew() {
    long now = loop.nanoTime();
    if (now - readAt < periodNanos) {
      return false;
    }
    CoreTimes next = totals.get();
    lately = next.since(total);
    total = next;
    elapsed = now - readAt;
    readAt = now;
    return true;
  }

  /** The times between the last two readings. */
  public CoreTimes lately() {
    return lately;
  }

  /** One of those times as a share of all that passed. */
  public double shareOf(long nanos) {
    return (double) nanos / elapsed;
  }

  /**
   * How long the threads wait for a core, for each second that they run. It is near 0 on an idle
   * host, about 1 on a host at its peak, and 3 or more on a host that is behind. Being a ratio, it
   * means the same for one large node as for each of eighty small ones.
   */
  public double crowding() {
    renew();
    return (double) lately.waitedNanos() / Math.max(LEAST_RUN_NANOS, lately.ranNanos());
  }

  /** The share of the time in which they run. */
  public double use() {
    renew();
    return shareOf(lately.ranNanos());
  }
}
