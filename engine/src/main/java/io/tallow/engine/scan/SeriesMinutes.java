package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.MinuteStates;
import java.util.List;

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

  private final byte[] tagSet;
  private long position = UNKNOWN;

  /** Between this position and the present one, no row before {@link #changedFrom} was written. */
  private long earlierPosition;

  private long changedFrom;

  SeriesMinutes(byte[] tagSet, List<Aggregate> aggregates, int minutes) {
    this.tagSet = tagSet;
    states = new MinuteStates(aggregates, minutes);
    leading = new LeadingRows(aggregates);
  }

  boolean isOf(SeriesSource series) {
    return series.compareSeries(series.key(), tagSet, 0, tagSet.length) == 0;
  }

  long heapBytes() {
    return OWN_BYTES + tagSet.length + states.heapBytes() + leading.heapBytes();
  }

  /** Makes it hold a span of the merger's current series, exactly as a view has it. */
  void update(
      RegionView view, SeriesMerger series, MinuteSummaries.Span span, SeriesFeeder feeder) {
    forgetChanges(view, series);
    // If reading fails halfway, the next scan starts afresh.
    position = UNKNOWN;
    if (!leading.hasOverflowed() && !leading.holds(span.first(), span.start() - 1)) {
      leading.restart(span.first(), span.start() - 1);
      series.restrictTo(span.first(), span.start() - 1);
      feeder.feedWindows(series, leading);
    }
    makeRoom(span);
    if (states.through() < span.last()) {
      series.restrictTo(states.through() + 1, span.last());
      feeder.feedWindows(series, states);
    }
    position = view.stamp().position();
  }

  private void forgetChanges(RegionView view, SeriesMerger series) {
    long wanted = view.stamp().position();
    if (position == UNKNOWN || wanted < earlierPosition) {
      forgetFrom(Long.MIN_VALUE);
      earlierPosition = wanted;
      changedFrom = Long.MAX_VALUE;
    } else if (wanted < position) {
      // A scan with a later snapshot has overtaken this one.
      forgetFrom(changedFrom);
    } else if (wanted > position) {
      long earliest =
          Math.min(
              series.earliestWrittenSince(position),
              view.earliestWrittenElsewhere(position, series.selection()));
      if (earliest != Long.MAX_VALUE) {
        forgetFrom(earliest);
        earlierPosition = position;
        changedFrom = earliest;
      }
    }
  }

  private void forgetFrom(long time) {
    states.forgetFrom(time);
    leading.forgetFrom(time);
  }

  private void makeRoom(MinuteSummaries.Span span) {
    if (span.start() < states.start() || span.start() - 1 > states.through()) {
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
