package io.tallow.sql.api;

import io.tallow.model.expression.Timestamps;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a query's windows reach to the present, when its {@code now()} lies in the past
 * (S31): only its latest do. One that the query reads beyond is there for comparison, and keeps its
 * end.
 *
 * <p>Windows and scans come one at a time, and a scan does not say whether its end has moved. So
 * the first run is a <em>survey</em>, which moves no end that lies before {@code now()}. If it has
 * met such an end, the query runs again with the same object.
 */
public final class WindowEnds {
  /** Bounds at the same time differ by their rounding to microseconds. */
  private static final long ROUNDING_NANOS = Duration.ofMillis(1).toNanos();

  private final long now;

  /** An end before this has a later window after it. */
  private long horizon = Long.MIN_VALUE;

  private long latestEnd = Long.MIN_VALUE;
  private boolean isSurvey = true;
  private boolean hasEarlyEnd;

  private boolean hasTotal;
  private boolean isComputingBound;

  public WindowEnds(long now) {
    this.now = now;
  }

  public void noteStart(long start) {
    horizon = Math.clamp(Math.min(start, now) + ROUNDING_NANOS, horizon, now);
  }

  /**
   * Takes the last time that a scan reads. Any of its rows may be why the alarm fires, so no end
   * may move over those that are dated up to {@code now()}.
   */
  public void noteScan(long last) {
    if (isSurvey && !isComputingBound) {
      horizon = Math.max(horizon, Math.min(last, now) - ROUNDING_NANOS);
    }
  }

  /**
   * Says whether the scans from here on only compute a window's bound, as from a table of delays.
   * No window is compared with their rows, so they keep no end in its place.
   */
  public void setComputingBound(boolean isComputing) {
    isComputingBound = isComputing;
  }

  /** Notes an aggregate that grows with its window, as a sum does. */
  public void noteTotal() {
    hasTotal = true;
  }

  public boolean hasTotal() {
    return hasTotal;
  }

  /** Takes a window's end, and gives whether it moves on with the clock. */
  public boolean moves(long end) {
    if (!isSurvey) {
      return end >= horizon;
    }
    horizon = Math.clamp(end - ROUNDING_NANOS, horizon, now);
    latestEnd = Math.max(latestEnd, end);
    hasEarlyEnd |= isEarly(end);
    return !isEarly(end);
  }

  private boolean isEarly(long end) {
    return end < now - ROUNDING_NANOS;
  }

  /**
   * Where the window that moves had ended, if that was before {@code now()}. A time-weighted
   * aggregate carries no value past it, just as it carries none past {@code now()}.
   */
  public @Nullable Long formerEnd() {
    if (isSurvey || !isEarly(latestEnd) || !moves(latestEnd)) {
      return null;
    }
    // A window that ends before some time lasts up to that time.
    return (latestEnd + 1) % Timestamps.MICROSECOND == 0 ? latestEnd + 1 : latestEnd;
  }

  public boolean isSurvey() {
    return isSurvey;
  }

  /** Ends the survey, and gives whether the query must run again before its result counts. */
  public boolean endSurvey() {
    boolean isOpen = isSurvey && hasEarlyEnd;
    isSurvey = false;
    return isOpen;
  }
}
