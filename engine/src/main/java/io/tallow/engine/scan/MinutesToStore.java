package io.tallow.engine.scan;

import static io.tallow.model.scan.MinuteStates.MINUTE;

import io.tallow.engine.object.StoredMinutes;
import io.tallow.engine.series.BufferedSource;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.TagMatcher;
import java.util.List;

/**
 * The minutes of some aggregates that a flush can store. It reads no row: each series gets what is
 * still exact of its summaries in memory, and of those that were stored before.
 */
public final class MinutesToStore {
  /** The last hour, for as long as it is no more than a few minutes old. */
  private static final int LEAST_KEPT_MINUTES = 65;

  private final MinuteSummaries summaries;
  private final RegionView view;
  private final StoredMinutes earlier;
  private final MinuteRows rows;
  private final long from;
  private final long leastEnd;

  /**
   * @param view of exactly the rows that the region's runs will hold after the flush
   * @param from rows before this time may have been deleted
   * @param leastEnd series whose minutes end sooner are left out
   */
  MinutesToStore(
      MinuteSummaries summaries,
      RegionView view,
      StoredMinutes earlier,
      int width,
      long from,
      long leastEnd) {
    this.summaries = summaries;
    this.view = view;
    this.earlier = earlier;
    this.from = from;
    this.leastEnd = leastEnd;
    rows = new MinuteRows(width);
  }

  /** Selects every series that is being flushed or has stored minutes. */
  public Tile tile() {
    var all =
        new Selection(view.range(), Long.MIN_VALUE, Long.MAX_VALUE, rows.fields(), TagMatcher.ANY);
    return Tile.of(view, earlier.objects(), all);
  }

  /** Takes a merger over a slice of the {@link #tile}, and gives the rows to store. */
  public SeriesMerger rowsOf(SeriesMerger series) {
    Selection part = series.selection();
    boolean hasWholeSeries = part.minTime() == Long.MIN_VALUE && part.maxTime() == Long.MAX_VALUE;
    return new SeriesMerger(part, hasWholeSeries ? List.of(new Source(series)) : List.of());
  }

  private final class Source extends BufferedSource {
    private final SeriesMerger series;

    Source(SeriesMerger series) {
      super(rows.columns, rows.columns[0]);
      this.series = series;
    }

    @Override
    public boolean next() {
      if (!series.nextSeries()) {
        return false;
      }
      SeriesSource current = series.series();
      setSeries(current.key(), current.tagBytes(), current.tagOffset(), current.tagLength());
      rows.read(series, earlier, view.earliestUnflushed(series));
      int most = LEAST_KEPT_MINUTES;
      SeriesMinutes known = summaries.find(view, current, earlier.name());
      if (known != null) {
        synchronized (known) {
          rows.extend(known.states, known.exactBefore(view, series));
        }
        most = Math.max(most, known.states.minutes());
      }
      boolean isWanted = rows.size() > 0 && rows.end() >= leastEnd;
      rows.keepBetween(
          isWanted ? Math.max(from, rows.end() - most * MINUTE) : Long.MAX_VALUE, Long.MAX_VALUE);
      return true;
    }
  }
}
