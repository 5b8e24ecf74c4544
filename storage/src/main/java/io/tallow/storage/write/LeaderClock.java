package io.tallow.storage.write;

import io.tallow.wire.LeaderTime;
import io.tallow.wire.StorageRequest.ClockReading;
import io.tallow.wire.StorageRequest.ShareTime;
import io.tallow.wire.runtime.ClockRates;
import org.jspecify.annotations.Nullable;

/**
 * What an owner knows of the leader's steady time: a lower and an upper bound, which drift apart
 * between the leader's calls. A record gets the upper bound as its time, and shows only once the
 * lower bound has reached that. So its time lies between its logging and its acknowledgement (S26).
 *
 * <p>The wait is as long as the bounds are apart, and runs beside the log's sync. No record's time
 * is later than the last at which the leader may take a checkpoint, so the waits end by themselves
 * when its calls do.
 */
public final class LeaderClock {
  /** A new record's time, and for how long the record must stay unseen. */
  record Mark(LeaderTime time, long holdNanos) {}

  private RateGauge rate = new RateGauge();
  private long clock;
  private long lastHeardAt;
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
      rate = new RateGauge();
    } else if (call.sentAt().clock() < clock || sentAt < lastSentAt) {
      return new ClockReading(now, false);
    }
    ShareTime.Echo echo = call.echo();
    if (echo != null && echo.reading() == lastHeardAt) {
      rate.add(lastHeardAt, lastSentAt, echo.arrivedAt());
    }
    lastHeardAt = now;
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

  boolean isShared() {
    return clock != 0;
  }

  /** Call it once the time is shared. Times never fall, so a cut splits the log. */
  Mark mark(long now) {
    long latest = upper == null ? until : Math.min(until, atMost(upper, now - boundsAt));
    lastMark = Math.max(lastMark, latest);
    long ahead = Math.max(0, lastMark - lowerAt(now));
    // The lower bound also loses while the record waits, and the timer's clock may be slewed.
    double pace = (1 - rate.drift()) * (1 - ClockRates.MOST_SLEW / 2);
    return new Mark(new LeaderTime(clock, lastMark), (long) Math.ceil(ahead / pace));
  }

  private long lowerAt(long now) {
    return lower + (now - boundsAt) - driftIn(now - boundsAt);
  }

  private long atMost(long then, long elapsed) {
    return then + elapsed + driftIn(elapsed);
  }

  private long driftIn(long elapsed) {
    return (long) Math.ceil(elapsed * rate.drift());
  }
}
