package io.tallow.wire.node;

import io.tallow.model.ClusterTime;
import io.tallow.model.Expiry;
import io.tallow.wire.Probe;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the {@link ClusterTime}, as the leader's probes tell it. Rows are hidden by that
 * time alone, and deleted once this node's clock has reached it too.
 */
public final class ConfirmedClock {
  /** How long a reading outweighs earlier times, so that one late probe does not turn it back. */
  private static final Duration PRECEDENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private ClusterTime reading = ClusterTime.UNKNOWN;
  private long readAt;
  private Probe.@Nullable Retention retention;
  private boolean leaderKnowsTime;
  private long latestRecorded = Probe.UNKNOWN_TIME;
  private long latestRow = Probe.UNKNOWN_TIME;

  /** What a lone host's leader knows of the time before it has started from the regions' data. */
  private long leastFirstTime = Probe.UNKNOWN_TIME;

  /** By how much a lone host's clock was ahead of the reading. */
  private long lagNanos;

  public ConfirmedClock(Loop loop) {
    this.loop = loop;
  }

  public void confirm(Probe probe) {
    retention = probe.retention();
    leaderKnowsTime = probe.wallNanos() != Probe.UNKNOWN_TIME;
    ClusterTime sent = retention == null ? null : retention.time();
    long told = sent == null ? probe.wallNanos() : sent.nanos();
    if (isOnOneHost() && !leaderKnowsTime) {
      leastFirstTime = told;
      return;
    }
    leastFirstTime = Probe.UNKNOWN_TIME;
    long now = loop.nanoTime();
    long age = now - readAt;
    boolean mayGoBack = leaderKnowsTime && age > PRECEDENCE.toNanos();
    if (told == Probe.UNKNOWN_TIME || (told < reading.nanosAfter(age) && !mayGoBack)) {
      return;
    }
    if (sent != null) {
      reading = sent;
    } else {
      reading =
          reading.isKnown() ? reading.after(age).movedTo(told) : ClusterTime.startingAt(told, true);
    }
    readAt = now;
    lagNanos = isOnOneHost() ? Math.max(0, loop.wallNanos() - told) : 0;
  }

  /** Notes the time that a region's last flush recorded, and that of its newest row. */
  public void regionHasSeen(long recordedNanos, long rowNanos) {
    latestRecorded = Math.max(latestRecorded, recordedNanos);
    latestRow = Math.max(latestRow, rowNanos);
  }

  /** A row may have been dated by a clock in doubt, so it counts only where nothing better does. */
  private long latestInRegions() {
    return retention != null && retention.isTimeLost()
        ? latestRecorded
        : Math.max(latestRecorded, latestRow);
  }

  /** Returns the time by which rows are hidden, and writes refused. */
  public long agreedNanos() {
    return Math.max(reportedNanos(), leastFirstTime);
  }

  /**
   * Returns the time that the node tells its leader. A lone host that has stored no time yet goes
   * by its regions' data, and its leader then starts from that.
   */
  public long reportedNanos() {
    long told = reading.nanosAfter(loop.nanoTime() - readAt);
    return isOnOneHost() && !leaderKnowsTime
        ? Math.max(told, Math.min(loop.wallNanos(), latestInRegions()))
        : told;
  }

  public Expiry expiry(Duration undropWindow) {
    return time().expiry(undropWindow);
  }

  /** Returns the time by which rows may be deleted, unless a backup needs them. */
  public long settledNanos(Duration undropWindow) {
    return Math.min(time().deletableNanos(undropWindow), loop.wallNanos());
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

  public boolean isOnOneHost() {
    return retention != null && retention.isOnOneHost();
  }

  /**
   * Returns the time that says which rows are recent, for compactions and views. Nothing expires by
   * it. On a lone host it follows the clock, as new rows do, however far the cluster's time lags.
   * Until there is a reading, it is {@link Probe#UNKNOWN_TIME}.
   */
  public long wallNanos() {
    return Math.min(loop.wallNanos(), reading.nanosAfter(loop.nanoTime() - readAt)) + lagNanos;
  }

  private ClusterTime time() {
    return reading.after(loop.nanoTime() - readAt);
  }
}
