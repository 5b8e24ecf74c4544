package io.tallow.engine.scan;

import com.github.benmanes.caffeine.cache.Cache;
import io.tallow.engine.object.Caches;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Per-minute partial aggregates of fast series, made from stored rows when a scan first needs them.
 *
 * <p>An entry belongs to one list of objects, which never changes. Scans add unflushed rows on top,
 * and go back to the rows themselves from where one replaces a stored row. So no write has to find
 * or correct a summary.
 */
final class MinuteSummaries {
  static final long MINUTE = TimeUnit.MINUTES.toNanos(1);

  private static final int FEWEST_MINUTES = 3;
  private static final int MOST_MINUTES = 180;
  private static final int ENTRY_BYTES = 300;

  private final Cache<Key, Entry> entries;

  /** Leaves the version out, so that a flush's new summaries take the place of the old. */
  record Key(long region, long seriesKey, String aggregates) {}

  record Entry(long version, byte[] tagSet, Span span, ScanResult.Partial minutes) {}

  /**
   * Whole minutes, up to but without {@code end}, in which no stored row is after {@code lastTime}.
   */
  record Span(long start, long end, long lastTime) {}

  MinuteSummaries(long capacity) {
    entries = Caches.weighing(capacity, MinuteSummaries::weight);
  }

  private static int weight(Entry entry) {
    int bytes = ENTRY_BYTES + entry.tagSet.length + entry.minutes.keyOfGroup().length * 12;
    for (ScanResult.State state : entry.minutes.states()) {
      bytes += state.cells().length * Long.BYTES;
    }
    return bytes;
  }

  /** Returns the minutes of a selection that are worth summarizing, if any. */
  static @Nullable Span spanOf(List<RegionView.Indexed> objects, Selection selection) {
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    boolean isFast = false;
    for (RegionView.Indexed object : objects) {
      Extent extent = object.object().extent();
      minTime = Math.min(minTime, Math.max(extent.minTime(), selection.minTime()));
      maxTime = Math.max(maxTime, Math.min(extent.maxTime(), selection.maxTime()));
      isFast |= extent.isFast();
    }
    // Rounding inwards cannot overflow once there are minutes between the two.
    long first = Math.ceilDiv(minTime, MINUTE);
    long end =
        Math.min(Math.floorDiv(maxTime, MINUTE) + 1, Math.floorDiv(selection.maxTime(), MINUTE));
    boolean pays = isFast && end - first >= FEWEST_MINUTES && end - first <= MOST_MINUTES;
    return pays
        ? new Span(first * MINUTE, end * MINUTE, Math.min(maxTime, end * MINUTE - 1))
        : null;
  }

  /** Returns summaries of a series' stored rows that cover at least the span. */
  ScanResult.Partial of(
      RegionView view,
      SeriesSource series,
      String aggregates,
      Span span,
      Supplier<ScanResult.Partial> summarize) {
    Key key = new Key(view.stamp().region(), series.key(), aggregates);
    Entry entry = entries.getIfPresent(key);
    if (entry == null
        || entry.version != view.stamp().version()
        || entry.span.start > span.start
        || entry.span.end < span.end
        || series.compareSeries(series.key(), entry.tagSet, 0, entry.tagSet.length) != 0) {
      entry = new Entry(view.stamp().version(), series.copyOfTags(), span, summarize.get());
      entries.put(key, entry);
    }
    return entry.minutes;
  }
}
