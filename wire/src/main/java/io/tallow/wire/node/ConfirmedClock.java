package io.tallow.wire.node;

import io.tallow.wire.Probe;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * The wall time that both this node's clock and another node's have reached. Rows expire by it, so
 * that one clock which is ahead loses none.
 */
public final class ConfirmedClock {
  /** How long a reading outweighs earlier times, so that one slow node does not turn it back. */
  private static final Duration PRECEDENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private long reading = Probe.UNKNOWN_TIME;
  private long readAt;
  private final SettledClock settled = new SettledClock();
  private final long startedAt;

  public ConfirmedClock(Loop loop) {
    this.loop = loop;
    startedAt = loop.nanoTime();
  }

  public void confirm(long wallNanos) {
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

  /**
   * Until another node confirms it, this is {@link Probe#UNKNOWN_TIME}, by which nothing has
   * expired.
   */
  public long wallNanos() {
    return reading == Probe.UNKNOWN_TIME
        ? Probe.UNKNOWN_TIME
        : Math.min(loop.wallNanos(), reading + (loop.nanoTime() - readAt));
  }
}
