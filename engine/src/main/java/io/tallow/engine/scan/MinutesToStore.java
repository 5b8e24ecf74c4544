package io.tallow.engine.scan;

import static io.tallow.model.scan.MinuteStates.MINUTE;

import io.tallow.engine.object.StoredMinutes;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.BufferedSource;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.scan.Samples;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The minutes that a flush can store. It reads no row: each series gets what is still exact of its
 * summaries in memory, and of those that were stored before.
 */
public final class MinutesToStore {
  /** The last hour, for as long as it is no more than a few minutes old. */
  private static final int LEAST_KEPT_MINUTES = 65;

  private final MinuteSummaries summaries;
  private final RegionView view;
  private final StoredMinutes earlier;
  private final List<Output> outputs;
  private final long from;
  private final long leastEnd;

  /**
   * Takes over what the region has been asked for.
   *
   * @param view of exactly the rows that the region's runs will hold after the flush
   * @param from rows before this time may have been deleted
   * @param leastEnd a series' minutes are left out if they end sooner
   */
  MinutesToStore(MinuteSummaries summaries, RegionView view, long from, long leastEnd) {
    this.summaries = summaries;
    this.view = view;
    this.from = from;
    this.leastEnd = leastEnd;
    earlier = view.manifest().minutes();
    outputs = view.stamp().asked().takeWith(earlier).stream().map(Output::new).toList();
  }

  /** Selects every series that is being flushed or has stored minutes. */
  public Tile tile() {
    int[] fields = StoredMinutes.fieldsOf(earlier.parts());
    return Tile.of(
        view,
        earlier.objects(),
        new Selection(view.range(), Long.MIN_VALUE, Long.MAX_VALUE, fields, TagMatcher.ANY));
  }

  /** Takes a merger over a slice of the {@link #tile}, and gives the rows to store. */
  public SeriesMerger rowsOf(SeriesMerger series) {
    Selection read = series.selection();
    boolean hasWholeSeries = read.minTime() == Long.MIN_VALUE && read.maxTime() == Long.MAX_VALUE;
    int[] fields = StoredMinutes.fieldsOf(outputs.stream().map(each -> each.part).toList());
    return new SeriesMerger(
        new Selection(read.keys(), read.minTime(), read.maxTime(), fields, TagMatcher.ANY),
        hasWholeSeries ? List.of(new Source(series)) : List.of());
  }

  /** Describes the objects that were made of those rows. */
  public StoredMinutes storedIn(List<StoredObject> objects) {
    var parts = outputs.stream().filter(each -> each.hasAny).map(each -> each.part).toList();
    return new StoredMinutes(parts, objects, from, Long.MAX_VALUE);
  }

  /** One list of aggregates. */
  private final class Output {
    final StoredMinutes.Part part;
    final StoredMinutes.@Nullable Part earlierPart;
    final MinuteRows rows;
    boolean hasAny;

    Output(StoredMinutes.Part part) {
      this.part = part;
      earlierPart = earlier.partOf(part.name());
      rows = new MinuteRows(part.width());
    }

    void moveTo(SeriesMerger series) {
      rows.clear();
      if (earlierPart != null) {
        rows.read(series, earlierPart.firstCell(), earlier, view.earliestUnflushed(series));
      }
      int most = LEAST_KEPT_MINUTES;
      SeriesMinutes known = summaries.find(view, series.series(), part.name());
      if (known != null) {
        synchronized (known) {
          known.catchUpWith(view, series);
          rows.extend(known.states, known.exactBefore(view, series));
        }
        most = Math.max(most, known.states.minutes());
      }
      if (rows.size() == 0 || rows.end() < leastEnd) {
        rows.clear();
      } else {
        rows.keepBetween(Math.max(from, rows.end() - most * MINUTE), Long.MAX_VALUE);
      }
      hasAny |= rows.size() > 0;
    }
  }

  private final class Source extends BufferedSource {
    private final SeriesMerger series;
    private final MinuteRows[] byStart =
        outputs.stream().map(each -> each.rows).toArray(MinuteRows[]::new);

    Source(SeriesMerger series) {
      super(
          outputs.stream()
              .flatMap(each -> Arrays.stream(each.rows.columns))
              .toArray(Samples[]::new),
          new Samples(Samples.Holds.ONLY_TIMES));
      this.series = series;
    }

    @Override
    public boolean next() {
      if (!series.nextSeries()) {
        return false;
      }
      SeriesSource current = series.series();
      setSeries(current.key(), current.tagBytes(), current.tagOffset(), current.tagLength());
      outputs.forEach(output -> output.moveTo(series));
      Arrays.sort(byStart, Comparator.comparingLong(MinuteRows::start));
      rowTimes.size = 0;
      for (MinuteRows rows : byStart) {
        Samples times = rows.columns[0];
        int first = rowTimes.size == 0 ? 0 : times.firstAfter(rowTimes.times[rowTimes.size - 1]);
        rowTimes.append(times, first, times.size);
      }
      return true;
    }
  }
}
