package io.tallow.wire.runtime;

import java.time.Duration;

/** What a node has lately had of its host's cores. Use it on the loop. */
public final class CoreGauge {
  /** A loop that has hardly run says little, so it counts as having run for this long. */
  private static final long LEAST_RUN_NANOS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final long periodNanos;
  private CoreTimes total = CoreTimes.UNKNOWN;
  private CoreTimes lately = CoreTimes.UNKNOWN;
  private long readAt;
  private long elapsed;

  public CoreGauge(Loop loop, Duration period) {
    this.loop = loop;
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
    CoreTimes next = loop.coreTimes();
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
   * How long the loop waits for a core, for each second that it runs. It is near 0 on an idle host,
   * about 1 on a host at its peak, and 3 or more on a host that is behind. Being a ratio, it means
   * the same for one large node as for each of eighty small ones.
   */
  public double crowding() {
    renew();
    return (double) lately.waitedNanos() / Math.max(LEAST_RUN_NANOS, lately.ranNanos());
  }

  /** The share of the time in which the loop runs. */
  public double use() {
    renew();
    return shareOf(lately.ranNanos());
  }
}
