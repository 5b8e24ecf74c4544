package io.tallow.engine.scan;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.MinuteStates;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One series' {@link MinuteStates}, which are exact as of one position in the region's writes.
 * Flushes and compactions change no row, so they outlive both. Scans use it under its lock.
 */
final class SeriesMinutes {
  /** Before every position. */
  private static final long UNKNOWN = -1;

  private static final int OWN_BYTES = 200;

  final MinuteStates states;
  final LeadingRows leading;

  /** A guess at the next series' summaries. Threads may overwrite each other's. */
  volatile @Nullable SeriesMinutes next;

  volatile long lookedUpFor;
  volatile boolean isEvicted;

  private final byte[] tagSet;
  private long position = UNKNOWN;

  /** Between this position and the present one, no row before {@link #changedFrom} was written. */
  private long earlierPosition;

  private long changedFrom;

  /** The same further back, for a scan that has been overtaken by several. */
  private long flushedPosition;

  private long unflushedFrom;

  SeriesMinutes(byte[] tagSet, List<Aggregate> aggregates, int minutes) {
    this.tagSet = tagSet;
    states = new MinuteStates(aggregates, minutes);
    leading = new LeadingRows(aggregates);
  }

  /** One that is still in use must not keep a whole chain of evicted ones in memory. */
  void evict() {
    isEvicted = true;
    next = null;
  }

  /**
   * Forgets what a flush's rows have changed, while those can still be told apart by series.
   * Afterwards it would have to forget all from the region's earliest flushed row on.
   */
  void catchUpWith(RegionView flushed, SeriesMerger series) {
    if (position != UNKNOWN && position < flushed.stamp().position()) {
      states.forgetFrom(noteChanges(flushed, series));
      position = flushed.stamp().position();
    }
  }

  boolean isOf(SeriesSource series) {
    return series.compareSeries(series.key(), tagSet, 0, tagSet.length) == 0;
  }

  boolean suits(SeriesSource series, MinuteSummaries.Span span) {
    return isOf(series) && states.minutes() >= span.minutes();
  }

  long heapBytes() {
    return OWN_BYTES + tagSet.length + states.heapBytes() + leading.heapBytes();
  }

  /** Tells whether it would have to start a span from nothing. */
  boolean lacksStartOf(RegionView view, MinuteSummaries.Span span) {
    return position == UNKNOWN
        || view.stamp().position() < flushedPosition
        || !reaches(span.start())
        || states.through() < span.start();
  }

  /** Makes it hold a span of the merger's current series, exactly as a view has it. */
  void update(
      RegionView view,
      SeriesMerger series,
      MinuteSummaries.Span span,
      SeriesFeeder feeder,
      @Nullable StoredMinutesReader stored) {
    long since = position;
    long exactBefore = noteChanges(view, series);
    // If reading fails halfway, the next scan starts afresh.
    position = UNKNOWN;
    if (exactBefore <= states.through() && !addLateRows(view, series, since, exactBefore, feeder)) {
      states.forgetFrom(exactBefore);
    }
    if (!leading.hasOverflowed() && !leading.holds(span.first(), span.start() - 1)) {
      leading.restart(span.first(), span.start() - 1);
      series.restrictTo(span.first(), span.start() - 1);
      feeder.feedWindows(series, leading);
    }
    makeRoom(span);
    if (stored != null && states.through() < span.start()) {
      states.restartAt(span.start());
      stored.fill(
          series.series(), states, Math.min(view.earliestUnflushed(series), span.last() + 1));
    }
    if (states.through() < span.last()) {
      series.restrictTo(states.through() + 1, span.last());
      feeder.feedWindows(series, states);
    }
    position = view.stamp().position();
  }

  /** Returns the time before which it counts just the rows that a view has of the series. */
  long exactBefore(RegionView view, SeriesMerger series) {
    long wanted = view.stamp().position();
    if (position == UNKNOWN) {
      return Long.MIN_VALUE;
    }
    if (wanted >= position) {
      return wanted == position ? Long.MAX_VALUE : view.earliestWrittenSince(position, series);
    }
    // A scan with a later snapshot has overtaken this one.
    return wanted >= earlierPosition
        ? changedFrom
        : wanted >= flushedPosition ? unflushedFrom : Long.MIN_VALUE;
  }

  /**
   * Adds the rows that came after a position and belong among those that it has. Returns false if
   * one of them may replace an earlier row, whose values cannot be taken out again.
   */
  private boolean addLateRows(
      RegionView view, SeriesMerger series, long since, long earliest, SeriesFeeder feeder) {
    Selection read = series.selection();
    long through = states.through();
    if (since == UNKNOWN
        || since > view.stamp().position()
        || earliest < Math.max(states.start(), read.minTime())
        || through > read.maxTime()
        || view.earliestWrittenElsewhere(since, read) <= through) {
      return false;
    }
    series.readOnlyWrittenSince(since);
    series.restrictTo(earliest, through);
    boolean areNew = true;
    while (areNew && feeder.nextWindow(series)) {
      areNew = states.lacksAll(series.rowTimes());
      if (areNew) {
        feeder.feedWindow(series, states);
      }
    }
    series.readOnlyWrittenSince(UNKNOWN);
    return areNew;
  }

  /** Returns the time from which the states may differ from a view. */
  private long noteChanges(RegionView view, SeriesMerger series) {
    long wanted = view.stamp().position();
    if (wanted == position) {
      return Long.MAX_VALUE;
    }
    long exactBefore = exactBefore(view, series);
    if (position == UNKNOWN || wanted < earlierPosition) {
      earlierPosition = wanted;
      changedFrom = Long.MAX_VALUE;
    } else if (wanted > position && exactBefore != Long.MAX_VALUE) {
      earlierPosition = position;
      changedFrom = exactBefore;
    }
    leading.forgetFrom(exactBefore);
    flushedPosition = view.flushedPosition();
    unflushedFrom = view.earliestUnflushed(series);
    return exactBefore;
  }

  private boolean reaches(long minute) {
    return minute >= states.start() && minute - 1 <= states.through();
  }

  private void makeRoom(MinuteSummaries.Span span) {
    if (!reaches(span.start())) {
      states.restartAt(span.start());
      return;
    }
    int past = (int) ((span.start() - states.start()) / MinuteStates.MINUTE);
    int lacking = past + span.minutes() - states.minutes();
    if (lacking > 0) {
      // No more than is needed, since another query may reach further back than this one.
      states.advance(lacking);
    }
  }
}
