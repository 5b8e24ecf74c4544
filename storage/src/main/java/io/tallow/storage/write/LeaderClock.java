package io.tallow.storage.write;

import static io.tallow.wire.runtime.ClockRates.driftIn;

import io.tallow.wire.LeaderTime;
import io.tallow.wire.StorageRequest.ClockReading;
import io.tallow.wire.StorageRequest.ShareTime;
import org.jspecify.annotations.Nullable;

/**
 * What an owner knows of the leader's time: a lower and an upper bound, which drift apart between
 * the leader's calls. A record gets the upper bound as its time, and shows only once the lower
 * bound has reached that. So its time lies between its logging and its acknowledgement (S26).
 *
 * <p>The wait is as long as the bounds are apart, and runs beside the log's sync. No record's time
 * is later than the last at which the leader may take a checkpoint, so the waits end by themselves
 * when its calls do.
 */
public final class LeaderClock {
  /** A new record's time, and for how long the record must stay unseen. */
  record Mark(LeaderTime time, long holdNanos) {}

  private long clock;
  private long lastSentAt;
  private long until;
  private long lastMark;
  private boolean isContradicted;

  /** The bounds are as of this time on the owner's clock. */
  private long boundsAt;

  private long lower;
  private @Nullable Long upper;

  public ClockReading hear(ShareTime call, long now) {
    long sentAt = call.sentAt().nanos();
    if (call.sentAt().clock() > clock) {
      clock = call.sentAt().clock();
      lastSentAt = sentAt;
      lastMark = sentAt;
      boundsAt = now;
      lower = sentAt;
      upper = null;
      isContradicted = false;
    } else if (call.sentAt().clock() < clock || sentAt < lastSentAt) {
      return new ClockReading(now, false);
    }
    lastSentAt = sentAt;
    until = call.until();
    narrow(call, now);
    return new ClockReading(now, !isContradicted);
  }

  private void narrow(ShareTime call, long now) {
    lower = Math.max(lowerAt(now), call.sentAt().nanos());
    upper = upper == null ? null : atMost(upper, now - boundsAt);
    boundsAt = now;
    ShareTime.Echo echo = call.echo();
    if (echo != null) {
      long fresh = atMost(echo.arrivedAt(), now - echo.reading());
      upper = upper == null ? fresh : Math.min(upper, fresh);
      isContradicted |= upper < lower;
    }
  }

  /** Gives null until a leader has shared its time. Times never fall, so a cut splits the log. */
  @Nullable Mark mark(long now) {
    if (clock == 0) {
      return null;
    }
    long latest = upper == null ? until : Math.min(until, atMost(upper, now - boundsAt));
    lastMark = Math.max(lastMark, latest);
    long ahead = Math.max(0, lastMark - lowerAt(now));
    // The lower bound also loses while the record waits.
    return new Mark(new LeaderTime(clock, lastMark), ahead + 2 * driftIn(ahead));
  }

  private long lowerAt(long now) {
    return lower + (now - boundsAt) - driftIn(now - boundsAt);
  }

  private static long atMost(long then, long elapsed) {
    return then + elapsed + driftIn(elapsed);
  }
}
