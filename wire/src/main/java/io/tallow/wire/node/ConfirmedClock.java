package io.tallow.wire.node;

import io.tallow.wire.Probe;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The time by which rows expire, as the leader's probes tell it. Rows are hidden once most hosts'
 * clocks say so, and deleted once this node's does too. One wrong clock thus loses no row, and
 * shows none that has expired.
 */
public final class ConfirmedClock {
  /** How long a reading outweighs earlier times, so that one slow node does not turn it back. */
  private static final Duration PRECEDENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private long reading = Probe.UNKNOWN_TIME;
  private long readAt;
  private Probe.@Nullable Retention retention;
  private final SettledClock settled = new SettledClock();
  private final long startedAt;

  public ConfirmedClock(Loop loop) {
    this.loop = loop;
    startedAt = loop.nanoTime();
  }

  public void confirm(Probe probe) {
    long wallNanos = probe.wallNanos();
    retention = probe.retention();
    long now = loop.nanoTime();
    long age = now - readAt;
    if (wallNanos != Probe.UNKNOWN_TIME
        && (reading == Probe.UNKNOWN_TIME
            || wallNanos >= reading + age
            || age > PRECEDENCE.toNanos())) {
      reading = wallNanos;
      readAt = now;
      settled.note(wallNanos(), now);
    }
  }

  /**
   * Returns the time by which rows may be deleted: see {@link SettledClock}.
   *
   * @param mayPredateStart whether the rows may be older than this process, which cannot know
   *     whether the clock leapt before its start
   */
  public long settledNanos(Duration undropWindow, boolean mayPredateStart) {
    long wallNanos = wallNanos();
    long now = loop.nanoTime();
    if (wallNanos == Probe.UNKNOWN_TIME
        || (mayPredateStart && now - startedAt < SettledClock.delayFor(undropWindow))) {
      return Probe.UNKNOWN_TIME;
    }
    settled.note(wallNanos, now);
    return settled.wallNanos(now, undropWindow);
  }

  /** Returns the time by which rows are hidden, and writes refused. */
  public long agreedNanos() {
    return retention == null || retention.isOnOneHost() ? wallNanos() : leadersNanos();
  }

  /** Returns the leader's time, which stays ahead for a day if a lone host's clock is set back. */
  public long leadersNanos() {
    return reading == Probe.UNKNOWN_TIME ? reading : reading + (loop.nanoTime() - readAt);
  }

  /** Returns a time from which on a backup may need every row that was live. */
  public long deletableNanos(long databaseId) {
    return retention == null
        ? Long.MAX_VALUE
        : retention.holds().stream()
            .filter(hold -> hold.databaseId() == databaseId)
            .mapToLong(Probe.Hold::sinceNanos)
            .reduce(retention.deletableNanos(), Math::min);
  }

  /** Returns how long this process has run, which no wall clock affects. */
  public long runningNanos() {
    return loop.nanoTime() - startedAt;
  }

  public boolean isOnOneHost() {
    return retention != null && retention.isOnOneHost();
  }

  /**
   * Returns the time that both this node's clock and the leader's reading have reached. Until there
   * is a reading, this is {@link Probe#UNKNOWN_TIME}, by which nothing has expired.
   */
  public long wallNanos() {
    return reading == Probe.UNKNOWN_TIME
        ? Probe.UNKNOWN_TIME
        : Math.min(loop.wallNanos(), leadersNanos());
  }
}
