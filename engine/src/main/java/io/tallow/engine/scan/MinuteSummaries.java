package io.tallow.engine.scan;

import static io.tallow.model.scan.MinuteStates.MINUTE;

import com.github.benmanes.caffeine.cache.Cache;
import io.tallow.engine.memtable.MemtableView;
import io.tallow.engine.object.CacheRoom;
import io.tallow.engine.object.Caches;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.expression.Expression;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link SeriesMinutes}. A scan makes one when it first needs it, and later scans bring it
 * up to date, so no write has to find or correct one.
 */
final class MinuteSummaries {
  private static final int FEWEST_MINUTES = 3;
  private static final int MOST_MINUTES = 180;
  private static final int FEWEST_ROWS_PER_MINUTE = 4;

  /** A series is summarized without a pause, which faster ones would make too long. */
  private static final int MOST_ROWS_PER_MINUTE = 6000;

  /** From here on, making summaries adds so little to a scan that the first one does it. */
  private static final int AMPLE_ROWS_PER_MINUTE = 15;

  private static final int MOST_FIRST_SCANS_BYTES = 1 << 20;
  private static final int FIRST_SCAN_BYTES = 200;

  /** A window that slides touches one minute more or less, and clients' clocks differ. */
  private static final int SPARE_MINUTES = 4;

  /** Keeps sums of times and minutes from overflowing. */
  private static final long FURTHEST_TIME = Long.MAX_VALUE - 2 * MOST_MINUTES * MINUTE;

  private final Cache<Key, SeriesMinutes> entries;

  /** The first scan that asked a region for some aggregates, under the series key 0. */
  private final Cache<Key, Reservation> firstScans =
      Caches.weighing(MOST_FIRST_SCANS_BYTES, _ -> FIRST_SCAN_BYTES);

  /** The quick compiler does not inline the methods that a record would be given. */
  private record Key(long region, long seriesKey, String aggregates) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && seriesKey == key.seriesKey
          && region == key.region
          && aggregates.equals(key.aggregates);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(seriesKey + 31 * region) ^ aggregates.hashCode();
    }
  }

  /**
   * The times in which a selection can have rows, both included.
   *
   * @param start the start of the first minute that it selects whole
   */
  record Span(long first, long start, long last, boolean hasAmpleRows) {
    int minutes() {
      return (int) ((last - start) / MINUTE) + 1;
    }
  }

  MinuteSummaries(CacheRoom room, long capacity) {
    entries = room.newCache(capacity, SeriesMinutes::heapBytes, SeriesMinutes::evict);
  }

  /**
   * Aggregates of plain columns are the same if their functions, column ids and types are.
   * Manifests hold such names.
   */
  static String nameOf(List<Aggregate> aggregates) {
    StringBuilder name = new StringBuilder();
    for (Aggregate aggregate : aggregates) {
      name.append(aggregate.function());
      name.append(aggregate.input() instanceof Expression.Column column ? column.id() : -1);
      name.append(aggregate.inputType()).append(' ');
    }
    return name.toString();
  }

  /**
   * Tells whether a plan spans about as many of the newest stored minutes as summaries can hold.
   */
  static boolean suit(ScanPlan plan, Manifest manifest) {
    return (double) manifest.maxTime() - plan.minTime() <= (double) MOST_MINUTES * MINUTE;
  }

  /** Returns the part of a selection that is worth summarizing, if any. */
  static @Nullable Span spanOf(RegionView view, List<Tile.Indexed> objects, Selection selection) {
    if (!view.stamp().isLasting()) {
      return null;
    }
    List<Extent> extents = new ArrayList<>();
    objects.forEach(object -> extents.add(object.object().extent()));
    for (MemtableView memtable : view.memtables()) {
      extents.add(memtable.extent());
    }
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    double rowsPerMinute = 0;
    for (Extent extent : extents) {
      if (selection.overlaps(extent)) {
        minTime = Math.min(minTime, extent.minTime());
        maxTime = Math.max(maxTime, Math.min(extent.maxTime(), selection.maxTime()));
        rowsPerMinute = Math.max(rowsPerMinute, extent.rowsPerSeriesMinute());
      }
    }
    long first =
        Math.max(Math.floorDiv(minTime, MINUTE), Math.ceilDiv(selection.minTime(), MINUTE));
    long minutes = Math.floorDiv(maxTime, MINUTE) - first + 1;
    boolean pays =
        rowsPerMinute >= FEWEST_ROWS_PER_MINUTE
            && rowsPerMinute <= MOST_ROWS_PER_MINUTE
            && minutes >= FEWEST_MINUTES
            && minutes <= MOST_MINUTES;
    return pays && minTime > -FURTHEST_TIME && maxTime < FURTHEST_TIME
        ? new Span(
            Math.max(selection.minTime(), (first - 1) * MINUTE),
            first * MINUTE,
            maxTime,
            rowsPerMinute >= AMPLE_ROWS_PER_MINUTE)
        : null;
  }

  /** Tells whether a scan should use summaries. Those of few rows wait for a second scan. */
  @SuppressWarnings("ReferenceEquality") // A scan is known by its account.
  boolean areDue(RegionView view, String name, Span span, Reservation scan) {
    return span.hasAmpleRows
        || firstScans.get(new Key(view.stamp().region(), 0, name), _ -> scan) != scan;
  }

  /**
   * Returns a series' summaries, with room for a span. They may be out of date, or empty.
   *
   * <p>A look-up costs as much as using them, so it first tries those that last followed the
   * previous series' ones. It still looks each up once a minute, which tells the cache that they
   * are in use.
   */
  SeriesMinutes of(
      RegionView view,
      SeriesSource series,
      String name,
      List<Aggregate> aggregates,
      Span span,
      @Nullable SeriesMinutes previous) {
    SeriesMinutes entry = previous == null ? null : previous.next;
    if (entry == null
        || entry.isEvicted
        || entry.lookedUpFor != span.start
        || !entry.suits(series, span)) {
      entry = lookUp(view, series, name, aggregates, span);
      entry.lookedUpFor = span.start;
      if (previous != null && !previous.isEvicted) {
        previous.next = entry.isEvicted ? null : entry;
      }
    }
    return entry;
  }

  private SeriesMinutes lookUp(
      RegionView view, SeriesSource series, String name, List<Aggregate> aggregates, Span span) {
    Key key = new Key(view.stamp().region(), series.key(), name);
    SeriesMinutes entry = entries.getIfPresent(key);
    if (entry != null && entry.suits(series, span)) {
      return entry;
    }
    // Scans that come together get the same one, and only the first to lock it reads the rows.
    return entries
        .asMap()
        .compute(
            key,
            (_, other) ->
                other != null && other.suits(series, span)
                    ? other
                    : new SeriesMinutes(
                        series.copyOfTags(), aggregates, span.minutes() + SPARE_MINUTES));
  }

  /** Looks without counting as a use. */
  @Nullable SeriesMinutes find(RegionView view, SeriesSource series, String name) {
    SeriesMinutes entry =
        entries.policy().getIfPresentQuietly(new Key(view.stamp().region(), series.key(), name));
    return entry != null && entry.isOf(series) ? entry : null;
  }
}
